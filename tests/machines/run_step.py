"""Runs this machine's part of one step of a measurement, and exits.

docs/internals/separate-machines.md has the method.
Run each step on every machine, and wait for all of them before the next.
"""

import argparse
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, fields
from pathlib import Path

from layout import SMALL_SIZE
from member import Member
from probes import measure_machine
from processes import sleep_until, wait_until
from records import Record, export_record
from rounds import Schedule, run_round
from stages import list_stored_objects, parse_stage, run_stages

PRELOAD_RETRY_COUNT = 3
# Refused uploads leave thousands of short ranges, and each takes a process.
SHORT_RANGE_PROCESS_COUNT = 4


def form_cluster(member: Member, timeout: float) -> None:
    layout = member.layout
    if member.machine.role != "admin":
        for service in member.servers:
            wait_until(lambda name=service: member.is_ready(name), f"the readiness of {service}", timeout)
        if member.machine.role == "gateway":
            wait_until(member.create_client, "the creation of an access key", timeout)
        return
    for name, _, options in layout.list_operators():
        files = ("--request", member.bundle / f"parties/{name}.request", "--output", member.work_directory / "answer")
        command = ("operator", "enrol", name, *options, *files)
        wait_until(lambda words=command: member.run_admin_command(*words), f"the enrolment of {name}", timeout)

    def count_up_nodes() -> int:
        return sum(operator["up_node_count"] for operator in member.get_status()["operators"])

    node_count = layout.nodes_per_operator * len(layout.list_operators())
    wait_until(lambda: count_up_nodes() == node_count, f"node_count={node_count}", timeout)
    group_count = layout.groups_per_node * layout.nodes_per_operator
    member.run_admin_command("trust", "place-groups", "--group-count", group_count)
    wait_until(lambda: member.get_status()["writable"], "a writable cluster", timeout)


def visit_objects(member: Member, mode: str, retry_count: int) -> Record:
    start_time = time.time()
    client, ranges = member.create_client(), list_stored_objects(member)
    counts = [client.count_failures(mode, objects, retry_count) for objects in ranges if objects.size >= SMALL_SIZE]
    with ThreadPoolExecutor(SHORT_RANGE_PROCESS_COUNT) as pool:
        tiny_ranges = (objects for objects in ranges if objects.size < SMALL_SIZE)
        counts += pool.map(lambda objects: client.count_failures(mode, objects, retry_count), tiny_ranges)
    failed_request_count, failed_object_count = map(sum, zip(*counts, strict=True))
    size_bytes = sum(objects.count_bytes() for objects in ranges)
    if failed_request_count:
        print(f"{mode}: {size_bytes=} {failed_request_count=} {failed_object_count=}")
    return {
        "start_time": start_time,
        "end_time": time.time(),
        "size_bytes": size_bytes,
        "failed_request_count": failed_request_count,
        "failed_object_count": failed_object_count,
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--bundle", type=Path, required=True, help="from prepare_bundle.py")
    add("--index", type=int, required=True, help="of this machine in the bundle's hosts")
    add("--work-directory", type=Path, required=True, help="holds this machine's keys and data")
    add("--output-directory", type=Path, required=True, help="gets its results and samples")
    add("--timeout", type=float, default=300.0, help="seconds for each condition that a step waits for")
    steps = parser.add_subparsers(dest="step", required=True)
    start_time = {"type": float, "required": True, "help": "one Unix time for all machines, a few seconds ahead"}
    add = steps.add_parser("probe", help="measure the links, disks and cores").add_argument
    add("--start-time", **start_time)
    add("--seconds", type=float, default=16.0, help="for the links")
    start = steps.add_parser("start", help="start the servers, also after a power loss")
    start.add_argument("--set", action="append", default=[], metavar="TOML", help="such as node.reserve_bytes=0")
    steps.add_parser("form", help="enrol the operators, place the groups and wait until every server is ready")
    steps.add_parser("preload", help="write the objects")
    steps.add_parser("settle", help="wait for full redundancy")
    add = steps.add_parser("round", help="lose and replace operators under load").add_argument
    add("round_indexes", type=int, nargs="+", help="two lose two operators at once")
    add("--start-time", **start_time)
    add("--healthy-seconds", type=float, default=20.0, help="of load before the loss")
    add("--rebuild-seconds", type=float, default=120.0, help="of load after it; a longer rebuild is incomplete")
    add("--pause-seconds", type=float, default=0.0, help="pauses the helpers of slot 0 during the rebuild")
    add("--leader-loss-seconds", type=float, help="kills the catalog's leader this long after the loss")
    add("--load-ratio", type=float, default=1.0, help="to the design load per node")
    add("--small-read-rate", type=float, default=2.0, help="4 MB reads per second and gateway, within that load")
    add = steps.add_parser("load", help="run stages of load without a fault").add_argument
    add("stages", type=parse_stage, nargs="+", help="such as seconds=30,load_ratio=2,hot_read_rate=1")
    add("--start-time", **start_time)
    steps.add_parser("export", help="export the samples of a machine whose last step was interrupted")
    steps.add_parser("stop-two-operators", help="kill slots 0 and 1, so that `verify` needs every rebuilt slot")
    steps.add_parser("verify", help="read and compare every acknowledged object")
    steps.add_parser("stop", help="kill the servers")
    return parser.parse_args()


def run_step(member: Member, arguments: argparse.Namespace) -> tuple[str, Record]:
    """Returns the name and the content of this machine's result."""
    name, result = arguments.step, {}
    match arguments.step, member.machine.role:
        case "probe", "gateway" | "storage":
            result = measure_machine(member, arguments.start_time, arguments.seconds)
        case "start", _:
            member.start_servers(arguments.set)
        case "form", _:
            form_cluster(member, arguments.timeout)
        case "preload", "gateway":
            result = visit_objects(member, "preload", PRELOAD_RETRY_COUNT)
        case "settle", "admin":
            wait_until(lambda: member.get_status()["full_redundancy"], "full redundancy", arguments.timeout)
        case "round", _:
            schedule = Schedule(**{field.name: getattr(arguments, field.name) for field in fields(Schedule)})
            rounds = [member.layout.list_rounds()[index] for index in arguments.round_indexes]
            name, result = f"round{rounds[0].index}", run_round(member, rounds, schedule)
        case "load", role:
            name = f"load{arguments.start_time:.0f}"
            if role == "gateway":
                result = run_stages(member, arguments.start_time, arguments.stages)
            elif role == "admin":
                result = {"start_time": arguments.start_time, "stages": list(map(asdict, arguments.stages))}
            sleep_until(arguments.start_time + sum(stage.seconds for stage in arguments.stages))
        case "stop-two-operators", "storage" if member.machine.slot in (0, 1):
            for service in member.layout.list_nodes(f"op{member.machine.slot}"):
                member.lose_server(service)
        case "verify", "gateway":
            result = visit_objects(member, "verify", 1)
        case "stop", _:
            for server in [*member.servers.values(), member.sampler]:
                server.send_signal(signal.SIGKILL)
    return name, result


def main() -> None:
    arguments = parse_arguments()
    work_directory, output_directory = arguments.work_directory.resolve(), arguments.output_directory.resolve()
    for directory in [work_directory / "sampler", output_directory]:
        directory.mkdir(parents=True, exist_ok=True)
    member = Member(arguments.bundle.resolve(), arguments.index, work_directory, output_directory)
    name, result = run_step(member, arguments)
    export_record(member, name, result)
    if result.get("failed_object_count"):
        sys.exit(1)


if __name__ == "__main__":
    main()
