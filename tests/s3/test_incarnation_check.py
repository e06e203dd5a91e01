"""A gateway needs the nodes to tell it whether a restore has superseded its catalog."""

import urllib.error
import urllib.request

from cluster import expect_error, start_cluster, wait_until


def read_problems(process):
    """Return the body of a failed readiness check, or no bytes."""
    try:
        urllib.request.urlopen(process["metrics_url"].replace("/metrics", "/health/ready"), timeout=5).close()
    except urllib.error.HTTPError as error:
        with error:
            return error.read()
    except OSError:
        pass
    return b""


def test_gateway_answers_only_after_three_operators_have_confirmed_its_catalog():
    with start_cluster() as cluster:
        s3, bucket, gateway = cluster.create_client(), cluster.create_bucket(), cluster.get_gateway()
        nodes = cluster.list_processes(role="node")
        for process in [gateway, *nodes[:4]]:
            cluster.stop_process(process)
        cluster.spawn_process(gateway)
        wait_until(lambda: b"too few nodes confirm" in read_problems(gateway), "the gateway's problem")
        with expect_error("ServiceUnavailable"):
            s3.list_objects_v2(Bucket=bucket)
        cluster.run_gateway_command("access-key", "create", "--read", "*")
        cluster.start_process(nodes[0])
        assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
        wait_until(lambda: cluster.is_ready(gateway), "readiness of the gateway")
