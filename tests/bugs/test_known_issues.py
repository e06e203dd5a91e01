"""Runs each script in cases/. Those in KNOWN_ISSUES are in docs/known-issues.md, and are expected to fail.

A script takes the binary's path, and exits with 1 if its bug shows, 0 if not, 2 if its set-up fails, and 77 if
the machine lacks a capability that it names. Only the last is a skip: a crash or a timeout fails, in a known issue too.
"""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
CASES = sorted(path.stem for path in DIRECTORY.glob("cases/*.py"))
KNOWN_ISSUES = {"full_catalog_with_sealed_keys"}
EXPECTED_FAILURE = pytest.mark.xfail(reason="known issue", raises=AssertionError, strict=False)
MISSING_CAPABILITY_EXIT_STATUS = 77
CORES_PER_CASE = 4
PARALLEL_COUNT = max(1, len(os.sched_getaffinity(0)) // CORES_PER_CASE)
TIMEOUT_S = 300


def run_case(name):
    """Return the exit status, the end of the output and the duration in seconds."""
    started_at = time.monotonic()
    with tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as directory:
        os.chmod(directory, 0o755)
        environment = os.environ | {
            "AWS_EC2_METADATA_DISABLED": "true",
            "PYTHONPATH": str(DIRECTORY / "support"),
            # The cases run concurrently, so each claims its own ports.
            "STRESS_BASE_PORT": "",
            "STRESS_DIRECTORY": directory,
        }
        command = ["timeout", "--kill-after=30", str(TIMEOUT_S), sys.executable, DIRECTORY / f"cases/{name}.py"]
        log_path = Path(directory, "output.log")
        with log_path.open("w") as log:
            result = subprocess.run(
                [*command, os.environ["CORAVEL_BINARY"]],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        return result.returncode, log_path.read_text(errors="replace")[-4000:], time.monotonic() - started_at


@pytest.fixture(scope="module")
def results(request):
    names = [item.callspec.params["name"] for item in request.session.items if "results" in item.fixturenames]
    with ThreadPoolExecutor(PARALLEL_COUNT) as pool:
        yield {name: pool.submit(run_case, name) for name in names}


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=EXPECTED_FAILURE if name in KNOWN_ISSUES else ()) for name in CASES]
)
def test_known_issue(results, name):
    exit_status, output, duration_s = results[name].result()
    print(f"duration_s={duration_s:.0f}")
    if exit_status == MISSING_CAPABILITY_EXIT_STATUS:
        pytest.skip(output.splitlines()[-1])
    if exit_status not in (0, 1) or (exit_status == 1 and "Traceback (most recent call last)" in output):
        pytest.fail(f"{name} crashed or timed out, exit_status={exit_status}: {output}")
    assert exit_status == 0, output
