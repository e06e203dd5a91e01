"""Concurrent reads of one key do not each transfer its manifest from the catalog."""

from contextlib import ExitStack

from raw_client import RawClient, read_response


def test_concurrent_reads_of_a_new_version_transfer_at_most_four_manifests(cluster, s3, bucket):
    client, path, reader_count = RawClient(cluster), f"/{bucket}/key", 64
    metric_name = "coravel_client_manifest_cache_hits_total"
    for body in [b"uncached", b"overwritten"]:
        s3.put_object(Bucket=bucket, Key="key", Body=body)
        hit_count = cluster.get_metric(metric_name)
        request = client.encode_head("GET", path, client.sign_v4("GET", path, {}))
        with ExitStack() as stack:
            connections = [stack.enter_context(client.open_connection()) for _ in range(reader_count)]
            with cluster.pause_processes([cluster.get_gateway()]):
                for connection in connections:
                    connection.sendall(request)
            assert {read_response(connection).body for connection in connections} == {body}
        assert cluster.get_metric(metric_name) - hit_count >= reader_count - 4
