"""Makes the scan of a bucket slow without a large bucket."""

import signal
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cluster import is_running
from proxy import start_delay_proxy
from samples import set_versioning


def put_long_delete_markers(cluster, bucket, batch_count):
    """Each batch adds 1 MB to a scan of `bucket`."""
    s3 = cluster.create_client()
    set_versioning(s3, bucket)
    for batch in range(batch_count):
        objects = [{"Key": f"other/{batch}/{index}".ljust(1024, "x")} for index in range(1000)]
        assert "Errors" not in s3.delete_objects(Bucket=bucket, Delete={"Objects": objects, "Quiet": True})


@contextmanager
def throttle_catalog_link(cluster, gateway, delay_s=0, bytes_per_second=None):
    """Restart `gateway` with a proxy to each catalog replica."""
    config = Path(gateway["config_file"])
    with ExitStack() as proxies:
        for replica in cluster.list_processes(role="catalog"):
            address = proxies.enter_context(start_delay_proxy(replica["listen_address"], delay_s, bytes_per_second))
            config.write_text(config.read_text().replace(f'"{replica["listen_address"]}"', f'"{address}"'))
        if is_running(cluster.get_pid(gateway)):
            cluster.stop_process(gateway, signal.SIGTERM)
        cluster.start_process(gateway)
        yield
