"""One machine's part of a round. The machines exchange nothing: each acts at the times in its arguments."""

import json
import math
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace
from typing import Any

from layout import DESIGN_NODE_COUNT, DESIGN_READ_RATE, DESIGN_WRITE_RATE, LARGE_SIZE, SMALL_SIZE, Round
from load import ObjectRange, finish_load, get_large_objects, get_small_objects
from member import Member
from processes import sleep_until, wait_until
from sampling import Sampler

PAUSED_SLOT = 0
PAUSE_DELAY_SECONDS = 3
# Lets every gateway start its load before the healthy interval.
LOAD_START_SECONDS = 4
WRITTEN_INDEXES_FILE_NAME = "written-indexes.json"


@dataclass(frozen=True)
class Schedule:
    start_time: float
    healthy_seconds: float
    rebuild_seconds: float
    pause_seconds: float
    load_ratio: float
    small_read_rate: float

    @property
    def loss_time(self) -> float:
        return self.start_time + LOAD_START_SECONDS + self.healthy_seconds

    @property
    def end_time(self) -> float:
        return self.loss_time + self.rebuild_seconds

    @property
    def pause_interval(self) -> tuple[float, float] | None:
        start_time = self.loss_time + PAUSE_DELAY_SECONDS
        return (start_time, start_time + self.pause_seconds) if self.pause_seconds else None


def list_written_indexes(member: Member) -> list[int]:
    """Returns the large objects whose writes this gateway has had acknowledged in earlier rounds."""
    path = member.work_directory / WRITTEN_INDEXES_FILE_NAME
    return list(json.loads(path.read_text())) if path.exists() else []


def list_stored_objects(member: Member) -> list[ObjectRange]:
    large_objects = get_large_objects(member.layout)
    written = [replace(large_objects, start=index, end=index + 1) for index in list_written_indexes(member)]
    return [get_small_objects(member.layout), large_objects, *written]


def replace_operator(member: Member, round_: Round, schedule: Schedule) -> dict[str, Any]:
    def get_final_status() -> dict[str, Any] | None:
        status = member.get_status()
        standby = next(operator for operator in status["operators"] if operator["name"] == round_.standby)
        return status if standby["slot"] is not None and not standby["rebuilding"] else None

    sleep_until(schedule.loss_time)
    member.run_admin_command("operator", "replace", f"op{round_.replaced_slot}", "--with", round_.standby)
    try:
        status = wait_until(get_final_status, "the rebuild", schedule.end_time - time.time())
    except TimeoutError:
        status = None
    return {
        "round": asdict(round_),
        "machine_count": len(member.layout.hosts),
        "nodes_per_operator": member.layout.nodes_per_operator,
        "healthy_time": schedule.loss_time - schedule.healthy_seconds,
        "loss_time": schedule.loss_time,
        "end_time": time.time(),
        "pause_interval": schedule.pause_interval,
        "status": status,
    }


def run_load(member: Member, schedule: Schedule) -> dict[str, Any]:
    layout, client, stored_objects = member.layout, member.create_client(), list_stored_objects(member)
    ratio = schedule.load_ratio * len(layout.list_machines("storage")) / DESIGN_NODE_COUNT
    ratio /= len(layout.list_machines("gateway"))
    large_rate = max(ratio * DESIGN_READ_RATE - schedule.small_read_rate * SMALL_SIZE / LARGE_SIZE, 0)
    small_objects, large_objects = stored_objects[:2]
    used_indexes = replace(large_objects, end=max(objects.end for objects in stored_objects[1:]))
    sleep_until(schedule.start_time)
    processes = {
        "small_reads": client.start_load("read", small_objects, schedule.small_read_rate),
        "large_reads": client.start_load("read", large_objects, large_rate),
        "writes": client.start_load("write", used_indexes, ratio * DESIGN_WRITE_RATE),
    }
    sleep_until(schedule.end_time)
    with ThreadPoolExecutor() as pool:
        requests = dict(zip(processes, pool.map(finish_load, processes.values()), strict=True))
    indexes = [index for _, index, latency_ms in requests["writes"] if math.isfinite(latency_ms)]
    path = member.work_directory / WRITTEN_INDEXES_FILE_NAME
    path.write_text(json.dumps(list_written_indexes(member) + indexes))
    return requests | {"stored_bytes": sum(objects.count_bytes() for objects in stored_objects)}


def inject_faults(member: Member, round_: Round, schedule: Schedule) -> None:
    service = f"op{member.machine.slot}"
    if member.machine.slot == round_.replaced_slot:
        sleep_until(schedule.loss_time)
        member.lose_server(service)
    elif member.machine.slot == PAUSED_SLOT and schedule.pause_interval:
        for unix_time, number in zip(schedule.pause_interval, [signal.SIGSTOP, signal.SIGCONT], strict=True):
            sleep_until(unix_time)
            member.servers[service].send_signal(number)


def run_round(member: Member, round_: Round, schedule: Schedule) -> dict[str, Any]:
    """Returns this machine's record."""
    machine = member.machine
    if machine.role == "admin":
        return asdict(machine) | replace_operator(member, round_, schedule)
    is_target = machine.slot == round_.replaced_slot
    running = [service for service, server in member.servers.items() if server.find_pid()]
    if not running:
        raise RuntimeError(f"machine {machine.index} runs no server; run the step `start`")
    sampler = Sampler(member.get_metrics_address(round_.standby if is_target else running[0]), 0.5 if is_target else 2)
    faults = threading.Thread(target=inject_faults, args=[member, round_, schedule])
    faults.start()
    record = run_load(member, schedule) if machine.role == "gateway" else {}
    sleep_until(schedule.end_time)
    faults.join()
    return asdict(machine) | record | {"samples": sampler.finish_sampling()}
