"""A new host must join when it replaces the running leader. --control replaces a follower."""

import os
import re
from pathlib import Path

from catalog_support import CatalogCluster
from harness import UNUSED_PID, log_message, run_case, wait_until
from known_support import IS_CONTROL, require_condition

NEW_HOST = 5


def find_bug():
    with CatalogCluster("replace-leader") as cluster:
        require_condition(cluster.wait_until_ready() is not None, "the replicas are not ready")
        old_host = (cluster.find_leader() + IS_CONTROL) % 5
        old, directory = cluster.processes[f"catalog{old_host}"], cluster.directory / f"catalog{NEW_HOST}"
        address, metrics_address = (f"127.0.0.1:{int(os.environ['STRESS_BASE_PORT']) + offset}" for offset in (80, 81))
        directory.mkdir()
        cluster.run_command(
            "certificate",
            "issue",
            "catalog",
            NEW_HOST,
            "--authority",
            cluster.directory / "root",
            "--dir",
            directory / "credentials",
        )
        text = Path(old["config_file"]).read_text().replace(f"/catalog{old_host}/", f"/catalog{NEW_HOST}/")
        text = text.replace(old["listen_address"], address).replace(old["metrics_address"], metrics_address)
        (directory / "config.toml").write_text(re.sub(rf'(?m)^{old_host} = "127', f'{NEW_HOST} = "127', text))
        cluster.run_admin_command("catalog", "replace-host", old_host, "--with", NEW_HOST, "--address", address)
        cluster.processes[f"catalog{NEW_HOST}"] = {
            "role": "catalog",
            "pid": UNUSED_PID,
            "log_file": directory / "log",
            "metrics_address": metrics_address,
            "command": [cluster.binary, "catalog", "--config", str(directory / "config.toml")],
        }
        cluster.start_process(f"catalog{NEW_HOST}")
        ready_s = wait_until(lambda: cluster.is_ready(NEW_HOST), 30)
        log_message(f"{old_host=} {ready_s=} leader={cluster.find_leader()}", cluster.read_log(f"catalog{NEW_HOST}", 1))
        return ready_s is None


run_case(find_bug)
