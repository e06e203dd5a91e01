"""One machine's configuration and processes."""

import json
import os
import shutil
import signal
import sys
import urllib.request
from pathlib import Path
from typing import Any

from layout import Layout
from load import LoadClient
from processes import Server, run_coravel

LOST_MARKER_NAME = "lost"


class Member:
    def __init__(self, bundle: Path, index: int, work_directory: Path, output_directory: Path) -> None:
        self.bundle, self.work_directory, self.output_directory = bundle, work_directory, output_directory
        self.binary, self.layout = bundle / "coravel", Layout.load(bundle)
        self.machine = self.layout.list_machines()[index]
        self.server_role = "node" if self.machine.role == "storage" else self.machine.role
        services = self.layout.list_services(self.machine)
        self.servers = {name: Server((self.binary, self.server_role), work_directory / name) for name in services}
        self.sampler = Server((sys.executable, Path(__file__).with_name("sampling.py")), work_directory / "sampler")
        self.local_ip = self.layout.get_local_ip(self.machine)

    def get_metrics_address(self, service: str) -> str:
        return f"{self.local_ip}:{self.layout.get_ports(self.machine, service)[1]}"

    def is_ready(self, service: str) -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.get_metrics_address(service)}/health/ready", timeout=2):
            return True

    def format_config(self, service: str, settings: list[str]) -> str:
        """Each of `settings` is a line of TOML with a dotted key that starts with a role."""
        role, host = self.server_role, self.machine.host
        port = self.layout.get_ports(self.machine, service)[0]
        is_local = role == "gateway" or self.layout.listens_on_host_address
        values: dict[str, Any] = {
            "credentials_dir": "keys",
            "metrics_address": self.get_metrics_address(service),
            f"{role}.data_dir": "data",
            f"{role}.listen_address": f"{self.local_ip if is_local else '0.0.0.0'}:{port}",
        }
        for number, address in enumerate(self.layout.list_catalog_addresses()):
            values[f"catalog_addresses.{number}"] = address
        if role == "node":
            values |= {"node.host": host, "node.advertised_address": f"{host}:{port}"}
        elif role == "gateway":
            values |= {
                "gateway.keyring_file": "keys/keyring",
                "gateway.audit_log_file": "audit.jsonl",
                "gateway.allow_plain_http": True,
            }
        lines = [f"{key} = {json.dumps(value)}" for key, value in values.items()]
        return "\n".join(lines + [line for line in settings if line.startswith((f"{role}.", "runtime."))]) + "\n"

    def start_servers(self, settings: list[str]) -> None:
        """Also restarts them after a power loss. A file keeps the settings of its first start."""
        if self.machine.role == "admin" and not (self.work_directory / "trust").exists():
            copy_private_directory(self.bundle / "trust", self.work_directory / "trust")
        for service, server in self.servers.items():
            if not server.config_path.exists():
                copy_private_directory(
                    self.bundle / f"machines/{self.machine.index}/{service}", server.directory / "keys"
                )
                server.config_path.write_text(self.format_config(service, settings))
                if self.server_role == "catalog":
                    run_coravel(self.binary, "catalog", "init", "--config", server.config_path)
                os.sync()
            if not (server.directory / LOST_MARKER_NAME).exists():
                server.start_process()
        self.sampler.config_path.write_text(
            "".join(f'{service} = "{self.get_metrics_address(service)}"\n' for service in self.servers)
        )
        self.sampler.start_process()

    def lose_server(self, service: str) -> None:
        """Kills the process, so that `start_servers` does not restart it."""
        server = self.servers[service]
        server.send_signal(signal.SIGKILL)
        with (server.directory / LOST_MARKER_NAME).open("w") as marker:
            os.fsync(marker.fileno())

    def run_admin_command(self, *arguments: object) -> str:
        return run_coravel(self.binary, *arguments, "--config", self.work_directory / "trust/admin.toml")

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_admin_command("status", "--json")))

    def create_client(self) -> LoadClient:
        """Returns a client of this machine's gateway. The first call creates its access key."""
        path = self.work_directory / "access-key.json"
        if not path.exists():
            options = ("--read=*", "--write=*", "--config", self.servers["gateway"].config_path)
            path.write_text(run_coravel(self.binary, "access-key", "create", *options))
        endpoint = f"http://{self.local_ip}:{self.layout.get_ports(self.machine, 'gateway')[0]}"
        return LoadClient(self.binary, endpoint, json.loads(path.read_text()), self.work_directory / "load.log")


def copy_private_directory(source: Path, destination: Path) -> None:
    """The bundle's modes may not have survived its transfer."""
    shutil.copytree(source, destination, dirs_exist_ok=True)
    for path in [destination, *destination.rglob("*")]:
        path.chmod(0o700 if path.is_dir() else 0o600)
