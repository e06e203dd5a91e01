"""A catalog query must not be hedged while its response is arriving, or concurrent listings all get 503.

The gateway's downlink has RATE_MBIT. The pages need 6 s of it, and their five copies exceed the 10 s timeout.
--control sends the same listings in sequence over the same link.
"""

import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from full_catalog_support import LOCATION_DOCUMENT
from harness import find_tag, log_message, run_case
from known_support import (
    IS_CONTROL,
    enter_network_namespace,
    map_keys,
    require_condition,
    require_ready,
    require_success,
    run_program,
    set_filter_rules,
)
from partition_support import GROUP_ID, SETTINGS, GroupCluster

RATE_MBIT = 100
LISTING_COUNT = 32
METADATA_SIZE = 1900


def run_tc(command):
    return run_program("tc", *command.split()).stdout


def get_sent_bytes():
    return int(re.search(r"Sent (\d+)", run_tc("-s class show dev lo")).group(1))


def put_object(client, index):
    headers = {"x-amz-meta-report": "x" * METADATA_SIZE}
    require_success(client, "PUT", f"/scans/{'1.2.840.' * 20}{index}", b"x", headers=headers)


def run_scenario():
    enter_network_namespace()
    run_program("ip", "link", "set", "lo", "mtu", 1500)
    run_tc("qdisc add dev lo root handle 1: htb")
    run_tc(f"class add dev lo parent 1: classid 1:1 htb rate {RATE_MBIT}mbit burst 64k cburst 64k")
    run_tc(f"qdisc add dev lo parent 1:1 bfifo limit {RATE_MBIT * 6000}")
    set_filter_rules(
        [f"meta skgid {GROUP_ID} tcp flags == syn ct mark set 1", "ct mark 1 ct direction reply meta priority set 1:1"]
    )
    with GroupCluster("hedged-listings", settings=SETTINGS) as cluster:
        require_success(cluster.create_client(), "PUT", "/scans/", LOCATION_DOCUMENT.format("plain-names").encode())
        map_keys(cluster, range(1000), put_object)
        cluster.restart_process("gateway0")
        require_ready(cluster, ["gateway0"])

        def list_objects(_):
            status, body, _ = cluster.create_client().send_request("GET", "/scans/")
            return status, find_tag("Message", body)

        failure_count = 0
        for _ in range(2):
            start, start_bytes = time.monotonic(), get_sent_bytes()
            with ThreadPoolExecutor(1 if IS_CONTROL else LISTING_COUNT) as pool:
                results = Counter(pool.map(list_objects, range(LISTING_COUNT)))
            sent_bytes = get_sent_bytes() - start_bytes
            log_message(f"{dict(results)} elapsed_s={time.monotonic() - start:.1f} sent_bytes={sent_bytes}")
            require_condition(sent_bytes > 0, "the downlink is not limited")
            failure_count += LISTING_COUNT - results[200, None]
            time.sleep(2)
        return failure_count > 0


run_case(run_scenario)
