"""A date condition must not confirm an object that was overwritten 3 s after the dated version.

The catalog's clocks are corrected by -10 s between the writes, and the second gateway's clock is 5 s slow.
In the control, the catalog's clocks stay 10 s fast.
In the second run, the gateways have the catalog's clock instead, as with one time source.
"""

import os
import time
from email.utils import formatdate

from harness import log_message, run_case
from known_support import (
    IS_CONTROL,
    create_cluster,
    find_faketime_library,
    require_ready,
    require_success,
    stop_process,
)

KEY_COUNT = 10


def test_date_conditions(has_shared_clock):
    with create_cluster("leader-clock-step", "--gateways", "2") as cluster:
        library = find_faketime_library()
        clock_file = cluster.directory / "clock"

        def set_clock_offset(offset):
            clock_file.with_suffix(".new").write_text(offset)
            os.replace(clock_file.with_suffix(".new"), clock_file)

        def restart_with_clock(name, *variables):
            stop_process(cluster, name)
            cluster.processes[name]["command"][:0] = [
                "env",
                f"LD_PRELOAD={library}",
                "DONT_FAKE_MONOTONIC=1",
                *variables,
            ]
            cluster.start_process(name)
            require_ready(cluster, [name])

        def put_through_slow_gateway(path, body):
            # A gateway refuses writes while it is behind both the catalog and the client, so this client is slow too.
            headers = {"Date": formatdate(time.time() - 5, usegmt=True), "User-Agent": "slow"}
            require_success(slow_client, "PUT", path, body, headers={} if has_shared_clock else headers)

        set_clock_offset("+10")
        for name in cluster.list_names("catalog") + cluster.list_names("gateway") * has_shared_clock:
            restart_with_clock(name, f"FAKETIME_TIMESTAMP_FILE={clock_file}", "FAKETIME_NO_CACHE=1")
        if not has_shared_clock:
            restart_with_clock("gateway1", "FAKETIME=-5")
        client, slow_client = cluster.create_client("gateway0"), cluster.create_client("gateway1")
        require_success(client, "PUT", "/scans/")
        put_through_slow_gateway("/scans/other", b"other")
        dates = {}
        for path in (f"/scans/study{index}" for index in range(KEY_COUNT)):
            require_success(client, "PUT", path, b"first")
            dates[path] = require_success(client, "GET", path)[2]["last-modified"]
        set_clock_offset("+10" if IS_CONTROL else "+0")
        time.sleep(3)
        for path in dates:
            put_through_slow_gateway(path, b"SECOND")
        outcomes = [
            tuple(
                client.send_request("GET", path, headers={name: date, **range_headers})[0]
                for range_headers in ({"Range": "bytes=2-"}, {})
                for name in ("If-Unmodified-Since", "If-Modified-Since")
            )
            for path, date in dates.items()
        ]
        wrong_count = sum(outcome != (412, 206, 412, 200) for outcome in outcomes)
        log_message(f"{wrong_count=} of {KEY_COUNT}, outcomes={set(outcomes)}, expected (412, 206, 412, 200)")
        return wrong_count > 0


run_case(lambda: test_date_conditions(False) or test_date_conditions(True))
