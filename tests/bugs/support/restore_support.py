"""Helpers of the catalog restore, salvage and keyring scripts."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, reserve_port, wait_until

IS_CONTROL = "--control" in sys.argv[2:]
THREAD_SETTINGS = {"runtime.foreground_thread_count": 2, "runtime.background_thread_count": 2}
# A restored catalog waits for the expiry of the previous lease.
SHORT_LEASE_SETTINGS = {"catalog.replication.lease_duration": '"6s"'}


class PreconditionError(Exception):
    pass


def check_precondition(condition, message):
    if condition is None or condition is False:
        raise PreconditionError(message)


class RestoreCluster(Cluster):
    def __init__(self, name, *options, settings=None):
        super().__init__(name, *options, settings={**THREAD_SETTINGS, **(settings or {})})

    def run_unchecked(self, *arguments):
        """Return (exit_status, stdout + stderr)."""
        result = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=120)
        return result.returncode, (result.stdout + result.stderr).strip()

    def write_backup(self, file_name):
        self.run_admin_command("catalog", "backup", "--output", self.directory / file_name)
        return self.directory / file_name

    def wipe_replicas(self, names=None):
        names = names or self.list_names("catalog")
        for name in names:
            with contextlib.suppress(OSError):
                if str(self.directory) in Path(f"/proc/{self.get_pid(name)}/cmdline").read_text():
                    self.send_signal(name, signal.SIGSTOP)
        for name in names:
            self.kill_process(name)
            shutil.rmtree(self.processes[name]["data_dir"], ignore_errors=True)

    def run_restore(self, name, *paths, options=()):
        sources = [value for path in paths for value in ("--from", path)]
        return self.run_unchecked(
            "catalog", "restore", *sources, *options, "--config", self.processes[name]["config_file"]
        )

    def accept_lost_head(self):
        """Run the `catalog accept-loss` command that the status advises, if there is one."""
        admin_options = ["--config", self.description["admin_config"]]
        _, status = self.run_unchecked("status", "--json", *admin_options)
        if advice := re.search(r"accept-loss \d+ --through \d+", status):
            self.run_unchecked("catalog", *advice[0].split(), *admin_options)

    def start_replicas(self, names=None):
        names = names or self.list_names("catalog")
        for name in names:
            self.start_process(name)

        def has_voters():
            self.accept_lost_head()
            status = self.get_status()
            return sum(it["is_voter"] for it in status["catalog"]["replicas"]) == len(names) and status["writable"]

        check_precondition(wait_until(has_voters, 120), "the restored catalog is not writable after 120 s")

    def restore_catalog(self, *paths, options=()):
        """Perform steps 1 to 3 of docs/operations/catalog-restore.md."""
        self.wipe_replicas()
        exit_status, output = self.run_restore("catalog0", *paths, options=options)
        check_precondition(exit_status == 0, output)
        self.start_replicas()
        return output

    def put_objects(self, keys, size=20_000, gateway="gateway0"):
        client, objects = self.create_client(gateway), {key: os.urandom(size) for key in keys}
        client.send_request("PUT", "/scans/")
        for key, body in objects.items():
            is_stored = wait_until(
                lambda key=key, body=body: client.send_request("PUT", f"/scans/{key}", body)[0] == 200, 30
            )
            check_precondition(is_stored, f"PUT of key={key} failed for 30 s")
        return objects

    def list_failed_reads(self, objects, gateway="gateway0"):
        """Return {key: status} for each object whose GET does not return its bytes."""

        def read_object(key):
            status, body, _ = self.create_client(gateway, 30).send_request("GET", f"/scans/{key}")
            return key, None if (status, body) == (200, objects[key]) else status

        with ThreadPoolExecutor(64) as pool:
            return {key: status for key, status in pool.map(read_object, objects) if status}


def add_catalog_hosts(cluster, hosts):
    """Configure new hosts in place of hosts 2 to 4, as docs/operations/catalog-replica.md describes."""
    addresses = {host: cluster.processes[f"catalog{host}"]["listen_address"] for host in (0, 1)}
    addresses |= {host: f"127.0.0.1:{reserve_port()}" for host in hosts}
    section = "[catalog_addresses]\n" + "".join(f'{host} = "{address}"\n' for host, address in addresses.items())
    for host in hosts:
        directory = cluster.directory / f"catalog{host}"
        directory.mkdir()
        cluster.run_command(
            "certificate",
            "issue",
            "catalog",
            host,
            "--authority",
            cluster.directory / "root",
            "--dir",
            directory / "credentials",
        )
        (directory / "log").touch()
        (directory / "config.toml").write_text(
            f'credentials_dir = "credentials"\n[catalog]\ndata_dir = "data"\n'
            f'listen_address = "{addresses[host]}"\n{section}'
        )
        cluster.processes[f"catalog{host}"] = {
            "role": "catalog",
            "pid": 0,
            "log_file": directory / "log",
            "config_file": directory / "config.toml",
            "command": [cluster.binary, "catalog", "--config", str(directory / "config.toml")],
        }
    for path in [
        cluster.description["admin_config"],
        *(cluster.processes[f"catalog{host}"]["config_file"] for host in (0, 1)),
    ]:
        Path(path).write_text(re.sub(r'\[catalog_addresses\]\n(\d+ = ".*"\n)+', section, Path(path).read_text()))
