"""Before `upgrade finalize`, a gateway needs the nodes to tell it whether a restore has superseded its catalog.

From feature level 7 the catalog's lease replaces this check. Needs scripts/build-old-release 0.6.
"""

import urllib.error
import urllib.request

from cluster import BINARY, OLDEST_BINARY, expect_error, start_cluster, wait_until
from raw_client import RawClient


def spawn_upgraded_process(cluster, process):
    cluster.spawn_process(process | {"command": [BINARY, *process["command"][1:]]})


def wait_for_unconfirmed_catalog(gateway):
    def read_problems():
        try:
            response = urllib.request.urlopen(gateway["metrics_url"].replace("/metrics", "/health/ready"), timeout=5)
        except urllib.error.HTTPError as error:
            response = error
        except OSError:
            return b""
        with response:
            return response.read()

    wait_until(lambda: b"too few nodes confirm" in read_problems(), "the gateway's problem")


def test_gateway_answers_only_after_three_operators_have_confirmed_its_catalog():
    with start_cluster(binary=OLDEST_BINARY) as cluster:
        s3, bucket, gateway = cluster.create_client(), cluster.create_bucket(), cluster.get_gateway()
        nodes = cluster.list_processes(role="node")
        for process in [gateway, *nodes[:4]]:
            cluster.stop_process(process)
        spawn_upgraded_process(cluster, gateway)
        wait_for_unconfirmed_catalog(gateway)
        with expect_error("ServiceUnavailable"):
            s3.list_objects_v2(Bucket=bucket)
        cluster.run_gateway_command("access-key", "create", "--read", "*")
        cluster.start_process(nodes[0])
        assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
        wait_until(lambda: cluster.is_ready(gateway), "readiness of the gateway")


def test_gateway_without_nodes_names_the_problem_and_is_not_ready():
    with start_cluster(binary=OLDEST_BINARY) as cluster:
        gateway = cluster.get_gateway()
        for process in [gateway, *cluster.list_processes(role="node")]:
            cluster.stop_process(process)
        spawn_upgraded_process(cluster, gateway)
        wait_for_unconfirmed_catalog(gateway)
        assert RawClient(cluster).send_signed("GET", "/").status == 503
        assert not cluster.is_ready(gateway)
