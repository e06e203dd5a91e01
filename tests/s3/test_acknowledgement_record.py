"""The gateway's record of acknowledged mutations, without which the catalog keeps discarded parts."""

from pathlib import Path

from cluster import start_cluster, wait_until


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
