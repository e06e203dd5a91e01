"""A gateway whose cache is on a failed disk."""

import fcntl
import os
import shutil
import signal
import struct
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import run_command, start_cluster, wait_until
from samples import check_object, generate_bytes

FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2


@contextmanager
def mount_xfs(mount):
    image = mount.with_suffix(".image")
    run_command("truncate", "-s", "320M", image)
    run_command("mkfs.xfs", "-q", image)
    run_command("mount", "-o", "loop", image, mount)
    try:
        yield
    finally:
        run_command("umount", "--lazy", mount)
        image.unlink()


@pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("mkfs.xfs") or not Path("/dev/loop-control").exists(),
    reason="needs root, mkfs.xfs and loop devices",
)
def test_gateway_starts_with_a_failed_cache_disk_and_uses_its_replacement(tmp_path):
    mount, content = tmp_path / "mount", generate_bytes(100_000)
    mount.mkdir()
    settings = ["--set=gateway.cache.disk_bytes=100000000", f"--set=gateway.cache.directory={mount}/cache"]
    with mount_xfs(mount), start_cluster(*settings) as cluster:
        s3, bucket, gateway = cluster.create_client(), cluster.create_bucket(), cluster.get_gateway()
        s3.put_object(Bucket=bucket, Key="k", Body=content)
        # XFS does the same after an I/O error of its log. Every later access gets EIO.
        with open(mount / "file", "wb") as file:
            fcntl.ioctl(file, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        cluster.stop_process(gateway, signal.SIGTERM)
        cluster.start_process(gateway)
        s3 = cluster.create_client()
        check_object(s3, bucket, "k", content)

        run_command("umount", "--lazy", mount)
        check_object(s3, bucket, "k", content)
        with pytest.raises(AssertionError, match="is not mounted"):
            cluster.run_gateway_command("cache", "prefetch", f"s3://{bucket}")
        assert list(mount.iterdir()) == []
        run_command("mount", "-t", "tmpfs", "tmpfs", mount)
        check_object(s3, bucket, "k", content)
        wait_until(lambda: list(mount.glob("cache/*.stripes")), "a cached segment")
