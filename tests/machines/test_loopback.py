"""Runs every step of the harness, with a loopback address for each machine."""

import json
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import BINARY, run_command, wait_until
from member import Member
from rounds import PAUSE_DELAY_SECONDS

DIRECTORY = Path(__file__).parent
MACHINE_COUNT = 14
# A helper of slot 2, which no round replaces or pauses, and the target of round 1.
RESTARTED_INDEXES = [10, 12]


def test_rounds_rebuild_every_object_through_a_pause_and_a_restart(tmp_path):
    network, bundle = f"127.{random.randrange(1, 255)}.{random.randrange(256)}", tmp_path / "bundle"
    run_command(
        *(sys.executable, DIRECTORY / "prepare_bundle.py", "--binary", BINARY, "--bundle", bundle),
        *("--nodes-per-operator", 2, "--nodes-per-machine", 2, "--groups-per-node", 8),
        *("--gb-per-node", 0.03, "--base-port", 5600),
        *("--listen-on-host-address", "--hosts", *(f"{network}.{index + 1}" for index in range(MACHINE_COUNT))),
    )

    def start_step(*arguments, indexes=range(MACHINE_COUNT)):
        return [
            subprocess.Popen(
                [sys.executable, DIRECTORY / "run_step.py", f"--bundle={bundle}", f"--index={index}"]
                + [f"--work-directory={tmp_path}/work/{index}", f"--output-directory={tmp_path}/output/{index}"]
                + [str(argument) for argument in arguments]
            )
            for index in indexes
        ]

    def finish_step(processes):
        assert [process.wait() for process in processes] == [0] * len(processes)

    try:
        finish_step(start_step("probe", f"--start-time={time.time() + 5}", "--seconds=3"))
        # At this rate each rebuild is still running when its fault starts.
        finish_step(start_step("start", "--set=node.repair.max_bytes_per_second=8000000"))
        for step in ["form", "preload", "settle"]:
            finish_step(start_step(step))
        options = ["--healthy-seconds=2", "--rebuild-seconds=45", "--load-ratio=0.5"]
        faults = ["--pause-seconds=3", "--leader-loss-seconds=8"]
        finish_step(start_step("round", 0, f"--start-time={time.time() + 3}", *faults, *options))
        finish_step(start_step("settle"))

        processes = start_step("round", 1, f"--start-time={time.time() + 3}", *options)
        time.sleep(11)
        for index in reversed(RESTARTED_INDEXES):
            processes.pop(index).kill()
            member = Member(bundle, index, tmp_path / f"work/{index}", tmp_path)
            for server in [*member.servers.values(), member.sampler]:
                server.send_signal(signal.SIGKILL)
                wait_until(lambda server=server: not server.find_pid(), "the end of the process")
        time.sleep(1)
        finish_step(start_step("start", indexes=RESTARTED_INDEXES) + processes)
        stages = ["seconds=3,hot_read_rate=1", "seconds=3,tiny_write_rate=5"]
        finish_step(start_step("load", *stages, f"--start-time={time.time() + 3}"))
        for step in ["settle", "stop-two-operators", "verify"]:
            finish_step(start_step(step))
    finally:
        finish_step(start_step("stop"))

    lines = run_command(sys.executable, DIRECTORY / "summary.py", tmp_path / "output").splitlines()
    summaries = [json.loads(line) for line in lines]
    rounds = [summary for summary in summaries if summary["step"].startswith("round")]
    assert [summary["interrupted_machines"] for summary in rounds] == [[], RESTARTED_INDEXES]
    assert rounds[0]["seconds"] > PAUSE_DELAY_SECONDS
    for summary in rounds:
        assert summary["is_complete"] and summary["mb_per_second_per_node"] > 0, summary
        assert summary["requests"]["healthy"]["small_reads"]["failed"] == 0, summary
        assert 0 < summary["phases"]["first_byte"][-1] <= summary["phases"]["end"][-1], summary
        assert 0 < max(summary["limit_seconds"].values()) < summary["seconds"], summary
        limit = summary["large_read_limit"]
        assert not summary["requests"]["rebuild"]["large_reads"]["count"] or limit["p99_ms"] > 0, summary
        assert abs(sum(summary["utilization"]["helpers"]["core_percent"].values()) - 100) < 1, summary
    assert summaries[-1]["requests"]["tiny_writes"]["count"] > 0, summaries[-1]
