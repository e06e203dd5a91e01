"""A delayed overwrite is dated at its commit, although its gateway's clock steps 600 s forward meanwhile."""

import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import parsedate_to_datetime

from harness import log_message, run_case
from known_support import (
    enter_network_namespace,
    find_faketime_library,
    find_leader,
    require_condition,
    require_ready,
    require_success,
    set_filter_rules,
    stop_process,
)
from partition_support import GROUP_ID, SETTINGS, GroupCluster


def set_clock_offset(cluster, name, offset_s):
    path = cluster.directory / f"{name}.new"
    path.write_text(f"{offset_s:+}\n")
    path.replace(path.with_suffix(".clock"))


def restart_with_faketime(cluster, name):
    set_clock_offset(cluster, name, 0)
    library = find_faketime_library()
    stop_process(cluster, name)
    cluster.processes[name]["command"][:0] = [
        "env",
        f"LD_PRELOAD={library}",
        "DONT_FAKE_MONOTONIC=1",
        f"FAKETIME_TIMESTAMP_FILE={cluster.directory}/{name}.clock",
        "FAKETIME_NO_CACHE=1",
    ]
    cluster.start_process(name)
    require_ready(cluster, [name])


def run_scenario():
    enter_network_namespace()
    with GroupCluster("delayed-commit-clocks", "--gateways", "2", settings=SETTINGS) as cluster:
        restart_with_faketime(cluster, "gateway0")
        writer, reader = cluster.create_client("gateway0"), cluster.create_client("gateway1")
        require_success(reader, "PUT", "/scans/")
        require_success(writer, "PUT", "/scans/report", b"old")
        time.sleep(3)
        cluster.drop_packets(find_leader(cluster))
        overwrite = ThreadPoolExecutor(1).submit(writer.send_request, "PUT", "/scans/report", b"new")
        time.sleep(0.5)
        ports = [cluster.processes[it]["listen_address"].rsplit(":", 1)[1] for it in cluster.list_names("catalog")]
        set_filter_rules([f"meta skgid {GROUP_ID} tcp dport {port} drop" for port in ports])
        time.sleep(0.5)
        set_clock_offset(cluster, "gateway0", 600)
        # After this outage the commit usually reaches a replica before the next position query.
        time.sleep(3.3)
        read_unix_s = int(time.time())
        require_condition(require_success(reader, "GET", "/scans/report")[1] == b"old", "the commit was not delayed")
        set_filter_rules([])
        status = overwrite.result()[0]
        require_condition(status == 200, f"the overwrite got {status}")

        def read_modified_unix_s():
            headers = {
                name.lower(): value for name, value in require_success(reader, "GET", "/scans/report")[2].items()
            }
            return parsedate_to_datetime(headers["last-modified"]).timestamp()

        modified_unix_s = read_modified_unix_s()
        log_message(f"Last-Modified minus the time of a read of the old version: {modified_unix_s - read_unix_s:+} s")
        require_success(reader, "PUT", "/scans/report", b"next")
        log_message(f"next version through gateway1: {read_modified_unix_s() - read_unix_s:+} s")
        return not read_unix_s <= modified_unix_s <= time.time() + 2


run_case(run_scenario)
