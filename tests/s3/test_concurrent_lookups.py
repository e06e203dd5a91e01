"""Concurrent reads of one key do not each transfer its manifest from the catalog, if it has over 256 segments."""

from contextlib import ExitStack

from cluster import start_cluster
from raw_client import RawClient, read_response

SEGMENT_SIZE, SEGMENT_COUNT = 2048, 300


def test_concurrent_reads_of_a_new_version_transfer_at_most_four_manifests():
    options = [f"--set=gateway.client.{name}={SEGMENT_SIZE}" for name in ("segment_size", "stripe_data_size")]
    with start_cluster("--gateways", 1, *options) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        client, path, reader_count = RawClient(cluster), f"/{bucket}/key", 64
        metric_name = "coravel_client_manifest_cache_hits_total"
        for prefix in [b"uncached", b"overwritten"]:
            s3.put_object(Bucket=bucket, Key="key", Body=prefix.ljust(SEGMENT_SIZE * SEGMENT_COUNT))
            hit_count = cluster.get_metric(metric_name)
            headers = client.sign_v4("GET", path, {"range": f"bytes=0-{len(prefix) - 1}"})
            request = client.encode_head("GET", path, headers)
            with ExitStack() as stack:
                connections = [stack.enter_context(client.open_connection()) for _ in range(reader_count)]
                with cluster.pause_processes([cluster.get_gateway()]):
                    for connection in connections:
                        connection.sendall(request)
                assert {read_response(connection).body for connection in connections} == {prefix}
            assert cluster.get_metric(metric_name) - hit_count >= reader_count - 4
