"""aws-cli, mc, rclone, restic and s3cmd with default settings, over HTTP and HTTPS."""

import hashlib
import json
import os
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import pytest

import clients
from clients import create_environment, run_rclone
from cluster import run_command
from samples import generate_bytes, list_keys, load_dicom_files

TOOL_BUCKETS = ["aws-cli", "minio-client", "rclone", "restic", "s3cmd"]


def hash_files(directory: Path) -> dict[Path, str]:
    files = [path for path in directory.rglob("*") if path.is_file()]
    return {path.relative_to(directory): hashlib.sha256(path.read_bytes()).hexdigest() for path in files}


@pytest.fixture(scope="module")
def source_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    (directory / "study 1+ü").mkdir()
    for name, content in load_dicom_files().items():
        (directory / "study 1+ü" / name).write_bytes(content)
    (directory / "large").write_bytes(generate_bytes(60_000_000))
    (directory / "empty").touch()
    return directory


@pytest.fixture(autouse=True)
def check_audit_log(each_cluster):
    """The tools retry or work around errors, which only the gateway's log then shows."""
    yield
    records = [record for record in each_cluster.read_audit_records() if record["bucket"] in TOOL_BUCKETS]
    assert records
    assert [record for record in records if record["status"] not in [200, 204, 206, 404, None]] == []


def list_ca_arguments(cluster, option):
    ca_file = cluster.description["s3"]["ca_file"]
    return [option, ca_file] if ca_file else []


def test_aws_cli(each_cluster, source_directory, tmp_path):
    def run_aws(*arguments):
        options = ["--endpoint-url", each_cluster.get_gateway()["s3_endpoint"]]
        options += list_ca_arguments(each_cluster, "--ca-bundle")
        return run_command("aws", *options, *arguments, env=create_environment(each_cluster))

    run_aws("s3", "mb", "s3://aws-cli")
    run_aws("s3", "sync", source_directory, "s3://aws-cli/a")
    # aws-cli 2 verifies the download against the CRC64NVME that the gateway combined from the parts.
    response = json.loads(run_aws("s3api", "get-object", "--bucket", "aws-cli", "--key", "a/large", os.devnull))
    assert "ChecksumCRC64NVME" in response or "ChecksumCRC32" in response
    run_aws("s3", "mv", "--recursive", "s3://aws-cli/a", "s3://aws-cli/b")
    run_aws("s3", "sync", "s3://aws-cli/b", tmp_path)
    assert hash_files(tmp_path) == hash_files(source_directory)
    # aws-cli truncates a download's mtime to seconds, so a listed date with milliseconds would never equal it.
    assert run_aws("s3", "sync", "--exact-timestamps", "s3://aws-cli/b", tmp_path) == ""
    run_aws("s3", "rb", "--force", "s3://aws-cli")


def test_rclone(each_cluster, source_directory, tmp_path):
    run_rclone(each_cluster, "copy", source_directory, "store:rclone/a")
    run_rclone(each_cluster, "check", source_directory, "store:rclone/a")
    run_rclone(each_cluster, "move", "store:rclone/a", "store:rclone/b")
    run_rclone(each_cluster, "touch", "store:rclone/b/empty")
    run_rclone(each_cluster, "copy", "store:rclone/b", tmp_path)
    assert hash_files(tmp_path) == hash_files(source_directory)
    run_rclone(each_cluster, "purge", "store:rclone")
    assert "rclone" not in run_rclone(each_cluster, "lsd", "store:")


def test_restic(each_cluster, source_directory, tmp_path):
    environment = create_environment(
        each_cluster,
        RESTIC_REPOSITORY=f"s3:{each_cluster.get_gateway()['s3_endpoint']}/restic",
        RESTIC_PASSWORD="test",
        RESTIC_CACHE_DIR=str(tmp_path / "cache"),
    )

    def run_restic(*arguments):
        options = list_ca_arguments(each_cluster, "--cacert")
        return run_command("restic", *options, *arguments, env=environment, cwd=source_directory)

    run_restic("init")
    run_restic("backup", ".")
    run_restic("check", "--read-data")
    run_restic("restore", "latest", "--target", tmp_path / "restored")
    assert hash_files(tmp_path / "restored") == hash_files(source_directory)
    assert not [key for key in list_keys(each_cluster.create_client(), "restic") if key.startswith("locks/")]


def test_mc(each_cluster, source_directory, tmp_path):
    run_mc, output_directory = partial(clients.run_mc, each_cluster), tmp_path / "output"
    run_mc("mb", "store/minio-client")
    run_mc("mirror", "--preserve", source_directory, "store/minio-client/a")
    run_mc("mv", "--recursive", "store/minio-client/a/", "store/minio-client/b/")
    run_mc("mirror", "--preserve", "store/minio-client/b", output_directory)
    assert hash_files(output_directory) == hash_files(source_directory)
    run_mc("rm", "--recursive", "--force", "store/minio-client")
    assert list_keys(each_cluster.create_client(), "minio-client") == []


def test_s3cmd(each_cluster, source_directory, tmp_path):
    endpoint = urlsplit(each_cluster.get_gateway()["s3_endpoint"])
    options = ["--config", os.devnull, "--host", endpoint.netloc, "--host-bucket", endpoint.netloc]
    options += list_ca_arguments(each_cluster, "--ca-certs") or ["--no-ssl"]

    def run_s3cmd(*arguments):
        return run_command("s3cmd", *options, *arguments, env=create_environment(each_cluster))

    run_s3cmd("mb", "s3://s3cmd")
    run_s3cmd("sync", f"{source_directory}/", "s3://s3cmd/a/")
    assert "FULL_CONTROL" in run_s3cmd("info", "s3://s3cmd/a/large")
    run_s3cmd("mv", "--recursive", "s3://s3cmd/a/", "s3://s3cmd/b/")
    run_s3cmd("sync", "s3://s3cmd/b/", f"{tmp_path}/")
    assert hash_files(tmp_path) == hash_files(source_directory)
    run_s3cmd("del", "--recursive", "--force", "s3://s3cmd")
    run_s3cmd("rb", "s3://s3cmd")
