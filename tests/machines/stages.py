"""A gateway's open-loop load, and the list of the objects that it has stored."""

import json
import math
import resource
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace

from layout import DESIGN_NODE_COUNT, DESIGN_READ_RATE, DESIGN_WRITE_RATE, LARGE_SIZE, SLOT_COUNT, SMALL_SIZE
from load import ObjectRange, finish_load, get_large_objects, get_small_objects, get_tiny_objects, merge_indexes
from member import Member
from processes import sleep_until
from records import Record

WRITTEN_OBJECTS_FILE_NAME = "written-objects.json"
# Stages overlap while their last requests end, so each writes its own range of indexes.
INDEXES_PER_STAGE = 1_000_000


@dataclass(frozen=True)
class Stage:
    """Rates are per second and gateway. The small reads are a part of the design load, and the others add to it."""

    seconds: float
    load_ratio: float = 1.0
    small_read_rate: float = 2.0
    hot_read_rate: float = 0.0
    tiny_write_rate: float = 0.0


def parse_stage(text: str) -> Stage:
    """Parses FIELD=VALUE,FIELD=VALUE."""
    return Stage(**{name: float(value) for name, value in (pair.split("=") for pair in text.split(","))})


def list_written_objects(member: Member) -> list[ObjectRange]:
    """Returns the objects whose writes this gateway has had acknowledged since the preload."""
    path = member.work_directory / WRITTEN_OBJECTS_FILE_NAME
    return [ObjectRange(**values) for values in json.loads(path.read_text())] if path.exists() else []


def list_stored_objects(member: Member) -> list[ObjectRange]:
    layout, index = member.layout, member.machine.role_index
    preloaded = [get_small_objects(layout, index), get_large_objects(layout, index), get_tiny_objects(layout, index)]
    return preloaded + list_written_objects(member)


def list_workloads(member: Member, stage: Stage, first_index: int) -> dict[str, tuple[str, ObjectRange, float]]:
    """Returns the mode, the objects and the rate of each kind of request. A hospital has one hot object."""
    layout, index = member.layout, member.machine.role_index
    ratio = stage.load_ratio * SLOT_COUNT * layout.nodes_per_operator / DESIGN_NODE_COUNT
    ratio /= len(layout.list_machines("gateway"))
    large_objects, hot_objects = (get_large_objects(layout, item) for item in (index, index % layout.hospital_count))
    large_rate = ratio * DESIGN_READ_RATE - stage.small_read_rate * SMALL_SIZE / LARGE_SIZE
    workloads = {
        "small_reads": ("read", get_small_objects(layout, index), stage.small_read_rate),
        "large_reads": ("read", large_objects, large_rate),
        "hot_reads": ("read", replace(hot_objects, end=1), stage.hot_read_rate),
        "writes": ("write", replace(large_objects, end=first_index), ratio * DESIGN_WRITE_RATE),
        "tiny_writes": ("write", replace(get_tiny_objects(layout, index), end=first_index), stage.tiny_write_rate),
    }
    return {kind: workload for kind, workload in workloads.items() if workload[2] > 0}


def run_stages(member: Member, start_time: float, stages: list[Stage]) -> Record:
    """Returns the requests of each kind."""
    client, stored_objects = member.create_client(), list_stored_objects(member)
    first_index, loads = max(objects.end for objects in stored_objects), []
    with ThreadPoolExecutor(max_workers=64) as pool:
        sleep_until(start_time)
        for number, stage in enumerate(stages):
            workloads = list_workloads(member, stage, first_index + number * INDEXES_PER_STAGE)
            processes = {kind: client.start_load(*workload) for kind, workload in workloads.items()}
            start_time += stage.seconds
            sleep_until(start_time)
            loads += [(kind, workloads[kind], pool.submit(finish_load, item)) for kind, item in processes.items()]
    written, requests = list_written_objects(member), {}
    for kind, (mode, objects, _), future in loads:
        requests.setdefault(kind, []).extend(future.result())
        if mode == "write":
            written += merge_indexes(objects, [index for _, index, ms in future.result() if math.isfinite(ms)])
    (member.work_directory / WRITTEN_OBJECTS_FILE_NAME).write_text(json.dumps(list(map(asdict, written))))
    return {
        "requests": requests,
        "stored_bytes": sum(objects.count_bytes() for objects in stored_objects),
        "client_cpu_seconds": sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]),
    }
