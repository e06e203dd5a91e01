"""A `coravel dev` cluster, controlled as an administrator would."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = str(Path(os.environ.get("CORAVEL_BINARY", REPOSITORY / "target/release/coravel")).resolve())
PREVIOUS_BINARY = str(os.environ.get("CORAVEL_0_9_BINARY", REPOSITORY / "target/tools/release-0.9/coravel"))
# Runs the suite with plain names as the gateways' default.
SEALS_NAMES = not os.environ.get("CORAVEL_TEST_PLAIN_NAMES")
STRIPE_SIZE = 256 << 10
SEGMENT_SIZE = 16 << 20
MIN_PART_SIZE = 5 << 20
PRINTED_LINE_COUNT = 12


def wait_until(condition: Callable[[], Any], description: str, timeout_s: float = 30) -> Any:
    """Return the first true value of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"{description}: not reached in {timeout_s} s"
        time.sleep(0.02)
    return value


@contextlib.contextmanager
def expect_error(*codes: str) -> Iterator[None]:
    with pytest.raises(ClientError) as raised:
        yield
    assert raised.value.response["Error"]["Code"] in codes, raised.value.response


def run_command(*arguments: object, **options: Any) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False, **options)
    assert result.returncode == 0, f"{command} exited {result.returncode}: {result.stdout}{result.stderr}"
    return result.stdout


def read_process_state(pid: int) -> str:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]


def is_running(pid: int) -> bool:
    """The main thread can be a zombie while other threads still hold the process's locks."""
    try:
        return read_process_state(pid) != "Z" or len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.restarted: dict[str, subprocess.Popen[bytes]] = {}

    @property
    def description(self) -> dict[str, Any]:
        return json.loads((self.directory / "cluster.json").read_text())

    def list_processes(self, **fields: str) -> list[dict[str, Any]]:
        return [process for process in self.description["processes"] if fields.items() <= process.items()]

    def get_gateway(self, index: int = 0) -> dict[str, Any]:
        return self.list_processes(role="gateway")[index]

    def get_gateway_config(self, index: int = 0) -> dict[str, Any]:
        return tomllib.loads(Path(self.get_gateway(index)["config_file"]).read_text())["gateway"]

    def get_gateway_file(self, path: str, index: int = 0) -> Path:
        """Resolve a path from a gateway's configuration."""
        return Path(self.get_gateway(index)["config_file"]).parent / path

    def create_client(self, gateway_index: int = 0, key: dict[str, str] | None = None, **options: Any) -> Any:
        """Create a boto3 client whose settings, apart from `options`, are the defaults."""
        settings = self.description["s3"] | (key or {})
        return boto3.client(
            "s3",
            endpoint_url=self.get_gateway(gateway_index)["s3_endpoint"],
            aws_access_key_id=settings["access_key"],
            aws_secret_access_key=settings["secret_key"],
            region_name=settings["region"],
            verify=settings["ca_file"],
            config=Config(**options),
        )

    def create_bucket(self) -> str:
        bucket = f"bucket-{uuid.uuid4().hex}"
        self.create_client().create_bucket(Bucket=bucket)
        return bucket

    def run_admin_command(self, *arguments: object) -> str:
        return run_command(BINARY, *arguments, "--config", self.description["admin_config"])

    def run_gateway_command(self, *arguments: object) -> str:
        return run_command(BINARY, *arguments, "--config", self.get_gateway()["config_file"])

    def create_key(self, *arguments: object) -> dict[str, Any]:
        return json.loads(self.run_gateway_command("access-key", "create", *arguments))

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.run_admin_command("status", "--json"))

    def wait_for_full_redundancy(self) -> None:
        wait_until(lambda: self.get_status()["full_redundancy"], "full redundancy", timeout_s=60)

    def get_pid(self, process: dict[str, Any]) -> int:
        child = self.restarted.get(process["name"])
        return child.pid if child else process["pid"]

    def stop_process(self, process: dict[str, Any], signal_number: int = signal.SIGKILL) -> None:
        os.kill(self.get_pid(process), signal_number)
        self.wait_for_exit(process)

    @contextlib.contextmanager
    def pause_processes(self, processes: list[dict[str, Any]]) -> Iterator[Callable[[], None]]:
        """Pause `processes` during the block. Yield a function that resumes them earlier."""

        def send_signal(signal_number: int) -> None:
            for process in processes:
                os.kill(self.get_pid(process), signal_number)

        send_signal(signal.SIGSTOP)
        try:
            # Other threads keep running until the main thread has taken the signal.
            wait_until(lambda: all(read_process_state(self.get_pid(it)) == "T" for it in processes), "the pause")
            yield lambda: send_signal(signal.SIGCONT)
        finally:
            send_signal(signal.SIGCONT)

    def wait_for_exit(self, process: dict[str, Any]) -> None:
        wait_until(lambda: not is_running(self.get_pid(process)), f"exit of {process['name']}")

    def spawn_process(self, process: dict[str, Any]) -> None:
        with open(process["log_file"], "ab") as log:
            self.restarted[process["name"]] = subprocess.Popen(process["command"], stdout=log, stderr=log)

    def start_process(self, process: dict[str, Any]) -> None:
        self.spawn_process(process)
        wait_until(lambda: self.is_ready(process), f"readiness of {process['name']}")

    def is_ready(self, process: dict[str, Any]) -> bool:
        url = process["metrics_url"].replace("/metrics", "/health/ready")
        try:
            with urllib.request.urlopen(url, timeout=5):
                return True
        except OSError:
            return False

    def get_metric(self, name: str, gateway_index: int = 0) -> float:
        with urllib.request.urlopen(self.get_gateway(gateway_index)["metrics_url"], timeout=5) as response:
            samples = [line.rsplit(" ", 1) for line in response.read().decode().splitlines()]
        return sum(float(sample[1]) for sample in samples if sample[0] == name)

    def read_audit_records(self, gateway_index: int = 0) -> list[dict[str, Any]]:
        path = self.get_gateway_file(self.get_gateway_config(gateway_index)["audit_log_file"], gateway_index)
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [json.loads(line) for line in lines]


def print_logs(directory: Path) -> None:
    """Add the end of each process's log to a failed test's output, before the directory is removed."""
    for path in sorted(directory.glob("*/log")):
        print(f"{path}:", *path.read_text(errors="replace").splitlines()[-PRINTED_LINE_COUNT:], sep="\n")


@contextlib.contextmanager
def start_cluster(*arguments: object, nodes_per_operator: int = 1, binary: str = BINARY) -> Iterator[Cluster]:
    if not SEALS_NAMES and binary == BINARY and "seal_new_buckets" not in str(arguments):
        arguments += ("--set", "gateway.seal_new_buckets=false")
    with tempfile.TemporaryDirectory(prefix="coravel-s3-") as directory:
        cluster = Cluster(Path(directory) / "cluster")
        try:
            run_command(
                *(binary, "dev", "up", "--dir", cluster.directory, "--detach"),
                *("--nodes-per-operator", nodes_per_operator, *arguments),
            )
            yield cluster
        except Exception:
            print_logs(cluster.directory)
            raise
        finally:
            if (cluster.directory / "cluster.json").exists():
                run_command(binary, "dev", "down", "--dir", cluster.directory)
            for child in cluster.restarted.values():
                child.kill()
                child.wait()
