"""The long tests of docs/known-issues.md, which scripts/test-long runs. Each is expected to fail."""

import json
import socket
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import BINARY, PREVIOUS_BINARY, run_command, start_cluster, wait_until
from test_mixed_releases import install_binary


class KnownIssueError(Exception):
    """Distinguishes the issue from a failed set-up."""


pytestmark = pytest.mark.xfail(reason="known issue", raises=KnownIssueError, strict=False)


def check_outcome(is_correct, message):
    if not is_correct:
        raise KnownIssueError(message)


def run_program(*arguments):
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=300, check=False)


@contextmanager
def reserve_address():
    """Yield an address on which only a server with SO_REUSEADDR can listen."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


def test_finalization_accounts_for_an_old_issuer():
    """`upgrade finalize` must refuse, or the issuer must work, exit or become unready."""
    if not Path(PREVIOUS_BINARY).exists():
        pytest.skip("needs release 0.9.0, which `scripts/build-old-release 0.9` builds")
    with start_cluster(binary=PREVIOUS_BINARY) as cluster, reserve_address() as address, reserve_address() as metrics:
        root = cluster.directory / "issuer"
        authority, request, answer = root / "authority", root / "request", root / "answer.pem"
        root.mkdir()
        run_command(PREVIOUS_BINARY, "certificate", "request", "--dir", authority, "--output", request)
        cluster.run_admin_command("operator", "enrol", "new", "--request", request, "--output", answer)
        run_command(PREVIOUS_BINARY, "certificate", "install", answer, "--dir", authority)
        run_command(
            *(PREVIOUS_BINARY, "issuer", "init", "--authority", authority, "--address", address, "--no-start"),
            *("--catalog", ",".join(replica["listen_address"] for replica in cluster.list_processes(role="catalog"))),
            *("--root", root, "--set", f"metrics_address={metrics}"),
        )
        command = [PREVIOUS_BINARY, "issuer", "--config", root / "etc/coravel/issuer.toml"]
        issuer = {
            "name": "issuer",
            "command": command,
            "log_file": root / "log",
            "metrics_url": f"http://{metrics}/metrics",
        }
        cluster.start_process(issuer)

        def join_machine(name):
            machine = cluster.directory / name
            (machine / "disk").mkdir(parents=True)
            token = run_command(PREVIOUS_BINARY, "issuer", "token", "--root", root).strip()
            options = ["--address", "127.0.0.1", "--root", machine, "--no-start", "--retry-for", "10s"]
            return run_program("join", token, *options, "--disk", machine / "disk")

        install_binary(cluster, cluster.list_processes(), BINARY)
        result = join_machine("before")
        assert result.returncode == 0, result.stderr
        wait_until(lambda: cluster.get_status()["available_feature_level"] > 9, "the reports of all processes", 60)
        result = run_program("upgrade", "finalize", "--config", cluster.description["admin_config"])
        if result.returncode != 0:
            assert "issuer" in result.stderr
            return
        time.sleep(15)
        if cluster.is_ready(issuer):
            result = join_machine("after")
            check_outcome(result.returncode == 0 or not cluster.is_ready(issuer), result.stderr)


@pytest.mark.parametrize(
    "arguments",
    [
        pytest.param("gateway --clients 64", id="gateway"),
        pytest.param("node --gateways 8 --sync-delay-ms 20 --clients 400", id="nodes"),
        pytest.param("catalog --gateways 16 --clients 2048", id="catalog"),
        pytest.param("catalog --gateways 16 --clients 2048 --zipf-key-count 10000", id="hot_keys"),
    ],
)
def test_write_overload_keeps_goodput_and_refuses_quickly(arguments):
    command = [sys.executable, Path(__file__).with_name("measure_overload.py"), BINARY, *arguments.split()]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=600, check=True).stdout
    print(output)
    figures = json.loads(output)
    _, refusal_p99_ms, _ = figures["refusal_p50_p99_max_ms"]
    is_stable = figures["election_count"] == 0 and figures["recovery_s"] <= 5
    check_outcome(figures["goodput_percent"] >= 90 and float(refusal_p99_ms) <= 1000 and is_stable, output)
