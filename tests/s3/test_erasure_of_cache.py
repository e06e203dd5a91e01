"""A receipt covers the cached segments that the catalog does not list."""

import os

from cluster import BINARY, start_cluster, wait_until
from test_erasure import COMPLETE, LATE_RECEIPT, collect_receipt
from test_mixed_releases import install_binary

SEGMENT_FILE_PATTERN = "*.stripes"


def test_receipt_waits_for_the_first_sweep_of_the_gateways_cache():
    """Such files remain of a lost write, or of an erasure while the gateway was down for days."""
    with start_cluster("--set", "gateway.cache.disk_bytes=100MiB") as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        directory = cluster.get_gateway_file(cluster.get_gateway_config()["data_dir"]) / "cache"
        s3.put_object(Bucket=bucket, Key="scan", Body=os.urandom(1000))
        s3.get_object(Bucket=bucket, Key="scan")["Body"].read()
        wait_until(lambda: list(directory.glob(SEGMENT_FILE_PATTERN)), "the cached segment")
        [cached] = directory.glob(SEGMENT_FILE_PATTERN)
        collect_receipt(cluster, COMPLETE, f"s3://{bucket}/absent", *LATE_RECEIPT)
        # The names differ in the segment's counter. Their sweep takes 8 s.
        for counter in range(1000, 6000):
            cached.with_stem(f"{cached.stem[:-8]}{counter:08x}").write_bytes(b"stripes")
        install_binary(cluster, [cluster.get_gateway()], BINARY)
        collect_receipt(cluster, COMPLETE, f"s3://{bucket}/absent", *LATE_RECEIPT)
        assert list(directory.glob(SEGMENT_FILE_PATTERN)) == [cached]
