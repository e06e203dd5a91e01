"""The long tests of docs/known-issues.md, which scripts/test-long runs. Each is expected to fail."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import BINARY


class KnownIssueError(Exception):
    """Distinguishes the issue from a failed set-up."""


pytestmark = pytest.mark.xfail(reason="known issue", raises=KnownIssueError, strict=False)


def check_outcome(is_correct, message):
    if not is_correct:
        raise KnownIssueError(message)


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
