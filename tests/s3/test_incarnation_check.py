"""A gateway needs the nodes to tell it whether a restore has superseded its catalog."""

import urllib.parse

from cluster import expect_error, is_listening, start_cluster, wait_until


def test_gateway_answers_only_after_three_operators_have_confirmed_its_catalog():
    with start_cluster() as cluster:
        s3, bucket, gateway = cluster.create_client(), cluster.create_bucket(), cluster.get_gateway()
        nodes = cluster.list_processes(role="node")
        for process in [gateway, *nodes[:4]]:
            cluster.stop_process(process)
        cluster.spawn_process(gateway)
        wait_until(lambda: is_listening(urllib.parse.urlsplit(s3.meta.endpoint_url).port), "the gateway's start")
        with expect_error("ServiceUnavailable"):
            s3.list_objects_v2(Bucket=bucket)
        assert not cluster.is_ready(gateway)
        cluster.run_gateway_command("access-key", "create", "--read", "*")
        cluster.start_process(nodes[0])
        wait_until(lambda: cluster.is_ready(gateway), "readiness")
        assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
