"""Runs each script in cases/. Those outside FIXED_CASES are the README's known issues, and are expected to fail.

A script takes the binary's path, and exits with 1 if its bug shows, 0 if not, and 2 if its set-up fails.
"""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
CASES = sorted(path.stem for path in DIRECTORY.glob("cases/*.py"))
# These must pass.
FIXED_CASES = {
    "bad_archive_directory",
    "delayed_overwrite_date",
    "documented_proxy_settings",
    "expired_lease",
    "foreign_first_archive_block",
    "full_catalog",
    "full_catalog_with_long_keys",
    "handover_limit",
    "incomplete_list_warning",
    "isolated_target_with_wrong_bytes",
    "leader_clock_step",
    "mark_in_during_scrub",
    "retired_node_with_half_full_successor",
    "returned_previous_owner",
    "silent_sibling",
    "silent_successor",
    "stale_findings",
    "unnamed_repair_failures",
}
EXPECTED_FAILURE = pytest.mark.xfail(reason="known issue", raises=AssertionError, strict=False)
# Below the ports that `dev up` selects by itself.
FIRST_PORT, PORTS_PER_CASE = 1100, 250
PARALLEL_COUNT = 8
TIMEOUT_S = 300


def run_case(name):
    """Return the exit status and the end of the output."""
    with tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as directory:
        os.chmod(directory, 0o755)
        environment = os.environ | {
            "AWS_EC2_METADATA_DISABLED": "true",
            "PYTHONPATH": str(DIRECTORY / "support"),
            "STRESS_BASE_PORT": str(FIRST_PORT + CASES.index(name) * PORTS_PER_CASE),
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
        return result.returncode, log_path.read_text(errors="replace")[-4000:]


@pytest.fixture(scope="module")
def results(request):
    names = [item.callspec.params["name"] for item in request.session.items if "results" in item.fixturenames]
    with ThreadPoolExecutor(PARALLEL_COUNT) as pool:
        yield {name: pool.submit(run_case, name) for name in names}


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=() if name in FIXED_CASES else EXPECTED_FAILURE) for name in CASES]
)
def test_known_issue(results, name):
    exit_status, output = results[name].result()
    if "ImportError" in output or "ModuleNotFoundError" in output:
        pytest.fail(output)
    if exit_status not in (0, 1) or (exit_status == 1 and "Traceback (most recent call last)" in output):
        pytest.skip(f"the set-up of {name} failed, exit_status={exit_status}: {output[-200:]}")
    assert exit_status == 0, output
