"""Runs the commands and the servers of one machine."""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")


def wait_until(get_result: Callable[[], T | None], description: str, timeout: float) -> T:
    """Polls until `get_result` returns a true value. A failed command or connection counts as false."""
    deadline, last_error = time.time() + timeout, None
    while time.time() < deadline:
        try:
            if result := get_result():
                return result
        except (OSError, RuntimeError) as error:
            last_error = error
        time.sleep(0.25)
    raise TimeoutError(f"{description}: timeout={timeout} s, last_error={last_error}")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(unix_time - time.time(), 0))


def run_coravel(binary: Path, *arguments: object) -> str:
    result = subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"command={arguments[0]} returncode={result.returncode}: {result.stderr[-500:]}")
    return result.stdout


@dataclass(frozen=True)
class Server:
    """A process whose configuration, data, log and PID file are in `directory`."""

    program: tuple[str | Path, ...]
    directory: Path

    @property
    def config_path(self) -> Path:
        return self.directory / "config.toml"

    @property
    def log_path(self) -> Path:
        return self.directory / "log"

    def find_pid(self) -> int | None:
        """The recorded PID counts only while its command line names this server's configuration."""
        with suppress(OSError, ValueError):
            pid = int((self.directory / "pid").read_text())
            if str(self.config_path) in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                return pid
        return None

    def start_process(self) -> None:
        """Does nothing if the process runs."""
        if self.find_pid():
            return
        with self.log_path.open("ab") as log:
            command = [*self.program, "--config", self.config_path]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
        (self.directory / "pid").write_text(str(process.pid))

    def send_signal(self, number: signal.Signals) -> None:
        if pid := self.find_pid():
            with suppress(ProcessLookupError):
                os.kill(pid, number)
