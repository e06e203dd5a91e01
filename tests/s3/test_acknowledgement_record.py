"""The gateway's record of acknowledged mutations, without which the catalog keeps discarded parts."""

import time
from datetime import UTC, datetime, timedelta
from email.utils import format_datetime
from pathlib import Path

from cluster import start_cluster, wait_until
from raw_client import RawClient


def test_gateway_writes_a_record_that_it_could_not_open_at_its_start():
    with start_cluster("--gateways", 1) as cluster:
        gateway = cluster.get_gateway()
        cluster.stop_process(gateway)
        [path] = Path(gateway["config_file"]).parent.rglob("acknowledged-*")
        path.unlink()
        path.mkdir()
        cluster.start_process(gateway)
        cluster.create_bucket()
        path.rmdir()
        wait_until(lambda: path.exists() and path.stat().st_size > 0, "a written record")


def test_new_record_does_not_confirm_a_restart_of_the_catalog():
    with start_cluster("--gateways", 2) as cluster:
        s3, bucket, gateway = cluster.create_client(), cluster.create_bucket(), cluster.get_gateway()
        s3.put_object(Bucket=bucket, Key="scan", Body=b"scan")
        date = s3.head_object(Bucket=bucket, Key="scan")["LastModified"] + timedelta(seconds=1)
        wait_until(lambda: datetime.now(UTC) > date + timedelta(seconds=1), "a later second")

        def get_conditional_status():
            headers = {"if-modified-since": format_datetime(date.astimezone(UTC), usegmt=True)}
            return RawClient(cluster, 1).send_signed("GET", f"/{bucket}/scan", headers).status

        assert get_conditional_status() == 304
        replicas = cluster.list_processes(role="catalog")
        for process in [gateway, *replicas]:
            cluster.stop_process(process)
        [path] = Path(gateway["config_file"]).parent.rglob("acknowledged-*")
        path.unlink()
        for replica in replicas:
            cluster.spawn_process(replica)
        cluster.start_process(gateway)
        # Each gateway reports once a second.
        time.sleep(3)
        assert get_conditional_status() == 200
