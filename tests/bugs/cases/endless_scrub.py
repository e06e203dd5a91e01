"""MON-10: `scrub start --wait` must exit with 1 if a node has more irreparable projections than it parks (4,096).

The projections of three operators are damaged. --control stores 3,000 objects.
"""

import re
import subprocess

from harness import log_message, run_case
from known_support import list_extents, put_objects, require_redundancy
from restore_support import IS_CONTROL, RestoreCluster

OBJECT_COUNT = 3000 if IS_CONTROL else 8000
# Six times the 10 s without progress after which a node stops waiting.
TIMEOUT_S = 60


def find_bug():
    with RestoreCluster("endless-scrub") as cluster:
        put_objects(cluster, [f"study{index}" for index in range(OBJECT_COUNT)], 8000)
        require_redundancy(cluster)
        for path in [path for index in range(3) for path in list_extents(cluster, f"op{index}-node0")]:
            with open(path, "r+b") as file:
                for match in re.finditer(b"CORAVELP", path.read_bytes()):
                    file.seek(match.start() + 1024)
                    file.write(bytes(2560))
        command = [cluster.binary, "scrub", "start", "--wait", "--config", cluster.description["admin_config"]]
        log_message("starting the scrub")
        try:
            return subprocess.run(command, timeout=TIMEOUT_S).returncode != 1
        except subprocess.TimeoutExpired:
            log_message(f"no exit after {TIMEOUT_S} s:", cluster.get_status()["repair"])
            return True


run_case(find_bug)
