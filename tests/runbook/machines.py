"""Machines on a bridge. Each is a network namespace and a directory, so the manual's ports apply unchanged.

A script's absolute paths are moved into the machine's directory, and its host names become addresses. No service
has its own user or unit: `stubs/` stands in for `systemctl`, `sudo` and `coravel-create-user`.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from cluster import BINARY, REPOSITORY, is_running, run_command, wait_until

CLIENT_ADDRESS = "192.0.2.1"
SYSTEM_PATH_PATTERN = r"(?<![\w./])/(etc/coravel|mnt|srv|usr/share/coravel|var)\b"
HOST_NAME_PATTERN = r"[a-z0-9]+\.[a-z]+\.example\b"


class Machine:
    def __init__(self, network: "Network", name: str) -> None:
        self.network, self.name, self.address = network, name, network.get_address(name)
        self.root = network.directory / name
        for path in ["/etc/coravel", "/mnt/backup", "/root", "/run", "/var/backups/coravel", "/var/log"]:
            self.get_path(path).mkdir(parents=True)
        for example in (REPOSITORY / "deploy/config").iterdir():
            self.write_file(f"/usr/share/coravel/config/{example.name}", self.localize_text(example.read_text()))
        self.environment = {
            "CORAVEL_ROOT": str(self.root),
            "PATH": f"{Path(__file__).parent / 'stubs'}:{network.directory / 'bin'}:{os.environ['PATH']}",
        }
        # The namespace lives as long as this process, which ends with its standard input.
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self.holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        link = f"veth{self.address.rsplit('.', 1)[1]}"
        run_command("ip", "link", "add", link, "type", "veth", "peer", "name", "eth0", "netns", self.holder.pid)
        run_command("ip", "link", "set", link, "master", "bridge0", "up")
        self.run_script(f"ip link set lo up; ip address add {self.address}/24 dev eth0; ip link set eth0 up")

    def get_path(self, path: str) -> Path:
        """Return the location of one of the machine's paths. A relative one is in root's home directory."""
        return self.root / Path("/root", path).relative_to("/")

    def localize_text(self, text: str) -> str:
        text = re.sub(HOST_NAME_PATTERN, lambda match: self.network.get_address(match[0]), text)
        return re.sub(SYSTEM_PATH_PATTERN, lambda match: f"{self.root}{match[0]}", text)

    def write_file(self, path: str, text: str) -> None:
        self.get_path(path).parent.mkdir(parents=True, exist_ok=True)
        self.get_path(path).write_text(text)

    def fetch_file(self, source: "Machine", path: str, destination: str | None = None) -> None:
        self.write_file(destination or path, "")
        self.get_path(destination or path).write_bytes(source.get_path(path).read_bytes())

    def replace_directory(self, path: str) -> None:
        """Put an empty directory at `path`, as mounting a new disk does."""
        shutil.rmtree(self.get_path(path), ignore_errors=True)
        self.get_path(path).mkdir(parents=True)

    def execute_script(self, script: str) -> subprocess.CompletedProcess[str]:
        shell = ["bash", "-euo", "pipefail", "-c", self.localize_text(script)]
        return subprocess.run(
            ["nsenter", f"--target={self.holder.pid}", "--net", *shell],
            cwd=self.get_path("."),
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=300,
        )

    def run_script(self, script: str) -> str:
        """Assert that `script` succeeds, and return its standard output."""
        result = self.execute_script(script)
        assert result.returncode == 0, f"{self.name}: {script}\n{result.stdout}{result.stderr}"
        return result.stdout

    def wait_for_success(self, script: str, timeout_s: int = 120) -> None:
        wait_until(lambda: self.execute_script(script).returncode == 0, f"{self.name}: {script}", timeout_s)

    def kill_processes(self) -> None:
        """Kill every service. The files stay."""
        pids = []
        for path in self.get_path("/run").glob("*.pid"):
            pid = int(path.read_text())
            with contextlib.suppress(OSError):
                if f"{self.root}/" in Path(f"/proc/{pid}/cmdline").read_text():
                    os.kill(pid, signal.SIGKILL)
                    pids.append(pid)
        wait_until(lambda: not any(map(is_running, pids)), f"the processes of {self.name} to end")


class Network:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.addresses: dict[str, str] = {}
        self.machines: list[Machine] = []
        (directory / "bin").mkdir()
        (directory / "bin/coravel").symlink_to(BINARY)

    def get_address(self, name: str) -> str:
        return self.addresses.setdefault(name, f"192.0.2.{len(self.addresses) + 2}")

    def add_machine(self, name: str) -> Machine:
        self.machines.append(Machine(self, name))
        return self.machines[-1]

    def collect_logs(self) -> str:
        paths = sorted(self.directory.glob("*/var/log/coravel-*.log"))
        return "".join(f"{path}: {line[:250]}\n" for path in paths for line in path.read_text().splitlines()[-2:])


@contextlib.contextmanager
def create_network(directory: Path) -> Iterator[Network]:
    links = run_command("ip", "--brief", "link", "show", "up")
    assert not links.strip(), "run scripts/test-runbook, which creates an empty network namespace"
    script = f"link set lo up;link add bridge0 up type bridge;address add {CLIENT_ADDRESS}/24 dev bridge0"
    run_command("ip", "-batch", "-", input=script.replace(";", "\n"))
    network = Network(directory)
    try:
        yield network
    finally:
        for machine in network.machines:
            machine.kill_processes()
            machine.holder.communicate()
