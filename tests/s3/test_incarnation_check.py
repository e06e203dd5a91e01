"""A gateway needs the nodes to tell it whether a restore has superseded its catalog."""

from cluster import expect_error, start_cluster


def test_gateway_answers_only_after_three_operators_have_confirmed_its_catalog():
    with start_cluster() as cluster:
        s3, bucket, gateway = cluster.create_client(), cluster.create_bucket(), cluster.get_gateway()
        nodes = cluster.list_processes(role="node")
        for process in [gateway, *nodes[:4]]:
            cluster.stop_process(process)
        cluster.start_process(gateway)
        with expect_error("ServiceUnavailable"):
            s3.list_objects_v2(Bucket=bucket)
        cluster.run_gateway_command("access-key", "create", "--read", "*")
        cluster.start_process(nodes[0])
        assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
