"""Runs this machine's part of one step of a measurement, and exits. docs/separate-machines.md has the method.

Run each step on every machine, and wait for all of them before the next.
"""

import argparse
import json
import signal
import sys
from dataclasses import fields
from pathlib import Path

from member import Member
from processes import wait_until
from rounds import Schedule, list_stored_objects, run_round

PRELOAD_RETRY_COUNT = 3


def form_cluster(member: Member, timeout: float) -> None:
    layout = member.layout
    if member.machine.role != "admin":
        for service in member.servers:
            wait_until(lambda name=service: member.is_ready(name), f"the readiness of {service}", timeout)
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


def visit_objects(member: Member, mode: str, retry_count: int) -> None:
    client, ranges = member.create_client(), list_stored_objects(member)
    counts = [client.count_failures(mode, objects, retry_count) for objects in ranges]
    failed_request_count, failed_object_count = map(sum, zip(*counts, strict=True))
    size_bytes = sum(objects.count_bytes() for objects in ranges)
    print(f"{mode}: {size_bytes=} {failed_request_count=} {failed_object_count=}")
    if failed_object_count:
        sys.exit(1)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--bundle", type=Path, required=True, help="from prepare_bundle.py")
    add("--index", type=int, required=True, help="of this machine in the bundle's hosts")
    add("--work-directory", type=Path, required=True, help="holds this machine's keys and data")
    add("--output-directory", type=Path, required=True, help="gets its logs and its record of each round")
    add("--timeout", type=float, default=300.0, help="seconds for each condition that a step waits for")
    steps = parser.add_subparsers(dest="step", required=True)
    start = steps.add_parser("start", help="start the servers, also after a power loss")
    start.add_argument("--set", action="append", default=[], metavar="TOML", help="such as node.reserve_bytes=0")
    steps.add_parser("form", help="enrol the operators, place the groups and wait until every server is ready")
    steps.add_parser("preload", help="write the objects")
    steps.add_parser("settle", help="wait for full redundancy")
    add = steps.add_parser("round", help="lose and replace one operator under load").add_argument
    add("round_index", type=int)
    add("--start-time", type=float, required=True, help="one Unix time for all machines, a few seconds ahead")
    add("--healthy-seconds", type=float, default=20.0, help="of load before the loss")
    add("--rebuild-seconds", type=float, default=120.0, help="of load after it; a longer rebuild is incomplete")
    add("--pause-seconds", type=float, default=0.0, help="pauses the helpers of slot 0 during the rebuild")
    add("--load-ratio", type=float, default=1.0, help="to the design load per node")
    add("--small-read-rate", type=float, default=2.0, help="4 MB reads per second and gateway, within that load")
    steps.add_parser("stop-two-operators", help="kill slots 0 and 1, so that `verify` needs every rebuilt slot")
    steps.add_parser("verify", help="read and compare every acknowledged object")
    steps.add_parser("stop", help="kill the servers")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    work_directory, output_directory = arguments.work_directory.resolve(), arguments.output_directory.resolve()
    for directory in [work_directory, output_directory]:
        directory.mkdir(parents=True, exist_ok=True)
    member = Member(arguments.bundle.resolve(), arguments.index, work_directory, output_directory)
    match arguments.step, member.machine.role:
        case "start", _:
            member.start_servers(arguments.set)
        case "form", _:
            form_cluster(member, arguments.timeout)
        case "preload", "gateway":
            visit_objects(member, "preload", PRELOAD_RETRY_COUNT)
        case "settle", "admin":
            wait_until(lambda: member.get_status()["full_redundancy"], "full redundancy", arguments.timeout)
        case "round", _:
            schedule = Schedule(**{field.name: getattr(arguments, field.name) for field in fields(Schedule)})
            record = run_round(member, member.layout.list_rounds()[arguments.round_index], schedule)
            (output_directory / f"round{arguments.round_index}.json").write_text(json.dumps(record))
        case "stop-two-operators", "storage" if member.machine.slot in (0, 1):
            member.lose_server(f"op{member.machine.slot}")
        case "verify", "gateway":
            visit_objects(member, "verify", 1)
        case "stop", _:
            for server in member.servers.values():
                server.send_signal(signal.SIGKILL)


if __name__ == "__main__":
    main()
