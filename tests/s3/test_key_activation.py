"""No gateway that has an activated key seals a new object under the superseded one."""

import contextlib
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import BINARY, run_command, start_cluster, wait_until
from proxy import start_delay_proxy
from raw_client import RawClient


def test_first_writes_of_a_gateway_with_a_pending_key_use_that_key(tmp_path):
    with start_cluster("--gateways", 2) as cluster, ThreadPoolExecutor(8) as pool:
        bucket, gateway = cluster.create_bucket(), cluster.get_gateway(1)
        cluster.create_client().put_object(Bucket=bucket, Key="before", Body=b"scan")
        keyring = cluster.get_gateway_file(cluster.get_gateway_config()["keyring_file"])
        backup, old_keyring = cluster.directory / "backup", shutil.copy(keyring, tmp_path / "old")
        key_id = int(run_command(BINARY, "keyring", "add-key", "--file", keyring).split()[2])
        run_command(BINARY, "keyring", "backup", "--file", keyring, "--output", backup)
        config, pending_keyring = Path(gateway["config_file"]), shutil.copy(keyring, tmp_path / "pending")
        config.write_text(re.sub("keyring_file = .*", f'keyring_file = "{pending_keyring}"', config.read_text()))
        run_command(BINARY, "keyring", "activate-key", key_id, "--file", keyring, "--backup", backup)
        wait_until(lambda: cluster.get_metric("coravel_keyring_sealing_key_id") == key_id, "activation")

        def put_object(key):
            client, deadline = RawClient(cluster, 1), time.monotonic() + 60
            while time.monotonic() < deadline:
                try:
                    if client.send_signed("PUT", f"/{bucket}/{key}", body=b"scan").status == 200:
                        return True
                except OSError:
                    time.sleep(0.001)
            return False

        for restart_index in range(5):
            cluster.stop_process(gateway)
            cluster.spawn_process(gateway)
            assert all(pool.map(put_object, [f"after-{restart_index}-{index}" for index in range(8)]))
        output_directory = tmp_path / "salvaged"
        data_directories = [node["data_dir"] for node in cluster.list_processes(role="node")]
        arguments = ["--keyring", old_keyring, "--output", output_directory, *data_directories]
        # The segments under the new key make it fail.
        subprocess.run([BINARY, "salvage", *arguments], capture_output=True, timeout=120, check=False)
        names = {path.name for path in output_directory.rglob("*")}
        assert "before" in names
        assert [name for name in names if name.startswith("after")] == []


def test_distant_gateway_with_a_pending_key_overwrites():
    with start_cluster("--gateways", 2) as cluster, contextlib.ExitStack() as proxies:
        path, gateway = f"/{cluster.create_bucket()}/key", cluster.get_gateway(1)
        keyring = cluster.get_gateway_file(cluster.get_gateway_config()["keyring_file"])
        run_command(BINARY, "keyring", "add-key", "--file", keyring)
        config = Path(gateway["config_file"])
        for replica in cluster.list_processes(role="catalog"):
            # One round trip is within the 100 ms in which a write must know a position, and two are not.
            address = proxies.enter_context(start_delay_proxy(replica["listen_address"], 0.052))
            config.write_text(config.read_text().replace(f'"{replica["listen_address"]}"', f'"{address}"'))
        cluster.stop_process(gateway)
        cluster.start_process(gateway)

        results = []

        def overwrite_through_both_gateways():
            # No delay between writes: an idle gateway queries its position anyway, which hides the bug.
            results.append(all(RawClient(cluster, index).send_signed("PUT", path).status == 200 for index in [0, 1]))
            return results.count(True) - results.count(False) >= 16

        # A stall of the machine can cause a refusal with the fix, and prevent one without it.
        wait_until(overwrite_through_both_gateways, "16 more overwrites than refusals", 60)
