"""A gateway that is 600 s behind four replicas must date no version in the past (docs/client.md).

Each replica in turn is as slow as the gateway. In the control, none is.
"""

import os
import time
from email.utils import parsedate_to_datetime

from harness import log_message, run_case
from known_support import IS_CONTROL, create_cluster, require_ready, require_success, run_program, stop_process


def test_modification_time():
    with create_cluster("slow-replica") as cluster:
        library = run_program("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD").stdout.strip()
        replicas, client, ages_s = cluster.list_names("catalog"), cluster.create_client(), {}

        def set_clock_offset(name, offset):
            (cluster.directory / "clock.new").write_text(offset)
            os.replace(cluster.directory / "clock.new", cluster.directory / f"{name}.clock")

        for name in [*replicas, "gateway0"]:
            set_clock_offset(name, "-600" if name == "gateway0" else "+0")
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
        require_success(client, "PUT", "/scans/")
        for name in replicas:
            set_clock_offset(name, "+0" if IS_CONTROL else "-600")
            time.sleep(1)
            require_success(client, "PUT", f"/scans/{name}", b"scan")
            date = require_success(client, "HEAD", f"/scans/{name}")[2]["last-modified"]
            ages_s[name] = round(time.time() - parsedate_to_datetime(date).timestamp())
            set_clock_offset(name, "+0")
        log_message(f"{ages_s=}, expected below 10")
        return max(ages_s.values()) >= 10


run_case(test_modification_time)
