"""The first block of an earlier incarnation's log in one archive must not change a restore from all five.

A lost or misdirected write leaves such a block. Each earlier log file with the same index is tried.
--control writes zeros instead.
"""

import collections
import re
import shutil
import time

from harness import log_message, run_case
from restore_support import IS_CONTROL, SHORT_LEASE_SETTINGS, RestoreCluster, check_precondition

SETTINGS = {"catalog.archive.directory": '"../archives"', "catalog.archive.log_interval": '"200ms"'}
DAMAGE_SIZES, RESTORE_COUNT = [512, 1024, 2048, 4096], 3


def find_bug():
    with RestoreCluster("foreign-first-block", settings=SETTINGS | SHORT_LEASE_SETTINGS) as cluster:
        archives = cluster.directory / "archives"

        def list_last_logs():
            return [max(archives.glob(f"host-{host}/*/log/*.log")) for host in range(5)]

        def restore_archives(*options):
            """Return the restored commit index, or the first words of the error."""
            shutil.rmtree(cluster.processes["catalog0"]["data_dir"], ignore_errors=True)
            exit_status, output = cluster.run_restore("catalog0", archives, options=options)
            if exit_status == 0:
                return int(re.findall(r"log entries, through commit index (\d+)", output)[-1])
            return re.sub(r"/\S+|\d+", "*", output.splitlines()[0])[:50]

        earlier_logs = []
        for round_index in range(RESTORE_COUNT):
            earlier_logs += [(path.name[:20], path.read_bytes()) for path in (list_last_logs() if round_index else [])]
            time.sleep(0 if round_index else 3)
            cluster.restore_catalog(archives)
            cluster.put_objects([f"study-{round_index}-{index}" for index in range(100)], 100)
            time.sleep(2)
        cluster.wipe_replicas()
        expected = restore_archives()
        check_precondition(isinstance(expected, int), expected)
        results = collections.Counter()
        for path in list_last_logs():
            original = path.read_bytes()
            for earlier in {content for index, content in earlier_logs if path.name.startswith(index)}:
                for size in DAMAGE_SIZES:
                    path.write_bytes((bytes(size) if IS_CONTROL else earlier[:size]) + original[size:])
                    results[restore_archives(), restore_archives("--accept-loss")] += 1
            path.write_bytes(original)
        check_precondition(bool(results), "no earlier log file has the index of a current one")
        log_message(f"{expected=} results without and with --accept-loss: {dict(results)}")
        return set(results) != {(expected, expected)}


run_case(find_bug)
