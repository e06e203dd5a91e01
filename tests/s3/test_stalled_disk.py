"""A node that answers while its disk does not."""

from concurrent.futures import ThreadPoolExecutor

from cluster import start_cluster, wait_until
from measure_overload import restart_with_slow_disks
from samples import check_object


def test_uploads_avoid_a_stalled_disk_while_an_operator_is_lost():
    """An upload that waited for that disk would outlast its client's timeout."""
    with start_cluster("--set", "gateway.client.stall_timeout=10min", nodes_per_operator=2) as cluster:
        bucket, stalled_node = cluster.create_bucket(), cluster.list_processes(operator="op2")[0]
        flag_file = restart_with_slow_disks(cluster, [stalled_node], 600_000)
        for node in cluster.list_processes(operator="op0"):
            cluster.stop_process(node)
        wait_until(lambda: cluster.get_status()["writable"], "a writable cluster")
        s3 = cluster.create_client(retries={"total_max_attempts": 1}, read_timeout=40, max_pool_connections=4)
        keys = [f"study{index}/scan" for index in range(24)]
        flag_file.touch()
        try:
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(lambda key: s3.put_object(Bucket=bucket, Key=key, Body=key.encode()), keys))
        finally:
            cluster.stop_process(stalled_node)
        for key in keys:
            check_object(s3, bucket, key, key.encode())
