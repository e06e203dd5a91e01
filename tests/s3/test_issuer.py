"""An issuer through an upgrade."""

import contextlib
import socket
import subprocess

from cluster import BINARY, PREVIOUS_BINARY, run_command, start_cluster
from recorded_cluster import start_level_6_cluster
from test_mixed_releases import install_binary


@contextlib.contextmanager
def reserve_address():
    """Yield an address on which only a server with SO_REUSEADDR can listen."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


def create_issuer(cluster, binary, address, metrics_address):
    """Enrol the operator `new`, and return the description of its issuer's process."""
    root = cluster.directory / "issuer"
    authority, request, answer = root / "authority", root / "request", root / "answer.pem"
    root.mkdir()
    run_command(binary, "certificate", "request", "--dir", authority, "--output", request)
    run_command(
        *(binary, "operator", "enrol", "new", "--request", request, "--output", answer),
        *("--config", cluster.description["admin_config"]),
    )
    run_command(binary, "certificate", "install", answer, "--dir", authority)
    run_command(
        *(binary, "issuer", "init", "--authority", authority, "--address", address, "--no-start"),
        *("--catalog", ",".join(replica["listen_address"] for replica in cluster.list_processes(role="catalog"))),
        *("--root", root, "--set", f"metrics_address={metrics_address}"),
    )
    return {
        "name": "issuer",
        "command": [binary, "issuer", "--config", root / "etc/coravel/issuer.toml"],
        "log_file": root / "log",
        "metrics_url": f"http://{metrics_address}/metrics",
    }


def join_machine(cluster, name):
    machine = cluster.directory / name
    (machine / "disk").mkdir(parents=True)
    token = run_command(BINARY, "issuer", "token", "--root", cluster.directory / "issuer").strip()
    options = ["--address", "127.0.0.1", "--root", machine, "--no-start", "--disk", machine / "disk"]
    run_command(BINARY, "join", token, *options)


def test_finalization_waits_for_an_issuer_of_the_previous_release():
    with start_cluster(binary=PREVIOUS_BINARY) as cluster, reserve_address() as address, reserve_address() as metrics:
        issuer = create_issuer(cluster, PREVIOUS_BINARY, address, metrics)
        install_binary(cluster, cluster.list_processes(), BINARY)
        cluster.start_process(issuer)
        # A join needs the cluster map, so the issuer's stream is open afterwards.
        join_machine(cluster, "before")
        for binary in [BINARY, PREVIOUS_BINARY]:
            command = [binary, "upgrade", "finalize", "--config", cluster.description["admin_config"]]
            result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
            assert result.returncode != 0, result.stdout
            assert "the issuer of operator new" in result.stderr
        install_binary(cluster, [issuer], BINARY)
        join_machine(cluster, "upgraded")
        assert "from 9 to 10" in cluster.run_admin_command("upgrade", "finalize")
        join_machine(cluster, "after")


def test_issuer_exits_at_an_unsupported_level():
    with start_level_6_cluster() as cluster, reserve_address() as address, reserve_address() as metrics:
        issuer = create_issuer(cluster, PREVIOUS_BINARY, address, metrics)
        cluster.spawn_process(issuer | {"command": [BINARY, *issuer["command"][1:]]})
        cluster.wait_for_exit(issuer)
        assert "serves feature level 6" in issuer["log_file"].read_text()
