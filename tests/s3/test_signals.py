"""Signals during the start of a server."""

import os
import resource
import signal
import subprocess

from cluster import BINARY


def test_sighup_before_the_credentials_are_loaded_does_not_end_the_process(tmp_path):
    config = tmp_path / "gateway.toml"
    os.mkfifo(config)
    with subprocess.Popen([BINARY, "gateway", "--config", config], stderr=subprocess.PIPE, text=True) as process:
        with config.open("w"):
            process.send_signal(signal.SIGHUP)
        assert "gateway.toml" in process.communicate(timeout=30)[1]
    assert process.returncode == 1


def test_abort_writes_no_core_dump(tmp_path):
    """At a limit of 1 byte, Linux also pipes no dump to a program."""
    config = tmp_path / "gateway.toml"
    os.mkfifo(config)
    command = ["bash", "-c", 'ulimit -c hard && exec "$@"', "bash", BINARY, "gateway", "--config", config]
    with subprocess.Popen(command, cwd=tmp_path) as process, config.open("w"):
        limit, _ = resource.prlimit(process.pid, resource.RLIMIT_CORE)
        process.send_signal(signal.SIGABRT)
        assert os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT).si_code == os.CLD_KILLED
    assert limit <= 1
