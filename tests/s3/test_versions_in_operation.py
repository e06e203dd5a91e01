"""Versions and locks through aws-cli and mc, during a rebuild, and across an upgrade."""

import json
import shutil
import signal
from datetime import UTC, datetime, timedelta
from functools import partial

import pytest

import clients
from cluster import BINARY, SEGMENT_SIZE, expect_error, run_command, start_cluster, wait_until
from recorded_cluster import start_level_6_cluster, upgrade_with_full_stop
from samples import check_object, generate_bytes, list_versions, put_version, set_versioning

DATE = f"{datetime.now(UTC) + timedelta(days=30):%FT%TZ}"


def check_aws_cli(cluster, path):
    run_aws = partial(clients.run_s3api, cluster, "aws-cli")
    run_aws("create-bucket", "--object-lock-enabled-for-bucket")
    path.write_text("first")
    version = ["--key", "k", "--version-id", run_aws("put-object", "--key", "k", "--body", path)["VersionId"]]
    run_aws("put-object-retention", *version, "--retention", f"Mode=GOVERNANCE,RetainUntilDate={DATE}")
    assert run_aws("delete-object", "--key", "k")["DeleteMarker"]
    path.unlink()
    assert run_aws("get-object", *version, path)["ObjectLockMode"] == "GOVERNANCE"
    assert path.read_text() == "first"
    with pytest.raises(AssertionError, match="AccessDenied"):
        run_aws("delete-object", *version)
    run_aws("delete-object", *version, "--bypass-governance-retention")
    assert "Versions" not in run_aws("list-object-versions")


def check_mc(cluster, path):
    run_mc = partial(clients.run_mc, cluster)
    bucket, name = "store/minio-client", "store/minio-client/k"
    run_mc("mb", "--with-lock", bucket)
    run_mc("version", "enable", bucket)
    run_mc("retention", "set", "--default", "governance", "1d", bucket)
    for content in ["first", "second"]:
        path.write_text(content)
        run_mc("cp", path, name)
    run_mc("rm", name)
    entries = [json.loads(line) for line in run_mc("ls", "--versions", "--json", name).splitlines()]
    assert [entry.get("isDeleteMarker", False) for entry in entries] == [True, False, False]
    old = ["--version-id", entries[2]["versionId"], name]
    assert run_mc("cat", *old) == "first"
    run_mc("undo", name)
    assert run_mc("cat", name) == "second"
    run_mc("legalhold", "set", *old)
    with pytest.raises(AssertionError, match="legal hold protects"):
        run_mc("rm", "--bypass", *old)
    run_mc("legalhold", "clear", *old)
    run_mc("retention", "set", "governance", "2d", name)
    assert "GOVERNANCE" in run_mc("retention", "info", name)
    run_mc("rm", "--bypass", "--versions", "--recursive", "--force", bucket)
    run_mc("rb", bucket)


def test_old_versions_are_rebuilt_and_salvaged_while_tools_use_locks(tmp_path):
    with start_cluster("--gateways", 1) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        contents = [generate_bytes(SEGMENT_SIZE + 1, seed) for seed in range(3)]
        versions = [put_version(s3, bucket, "k", contents[0])]
        set_versioning(s3, bucket)
        versions += [put_version(s3, bucket, "k", content) for content in contents[1:]]
        s3.delete_object(Bucket=bucket, Key="k")
        cluster.wait_for_full_redundancy()
        status = cluster.get_status()
        assert (status["object_count"], status["noncurrent_version_count"]) == (0, 3)

        run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", "new", "--nodes", 1)
        [lost_node], new_nodes = cluster.list_processes(operator="op0"), cluster.list_processes(operator="new")
        cluster.stop_process(lost_node)
        shutil.rmtree(lost_node["data_dir"])
        cluster.run_admin_command("operator", "replace", "op0", "--with", "new")
        check_aws_cli(cluster, tmp_path / "file")
        check_mc(cluster, tmp_path / "file")
        cluster.wait_for_full_redundancy()

        # Every read and the salvage now need the rebuilt projections.
        for operator in ["op1", "op2"]:
            cluster.stop_process(*cluster.list_processes(operator=operator))
        for version_id, content in zip(versions, contents, strict=True):
            check_object(s3, bucket, "k", content, VersionId=version_id)
        cluster.stop_process(*new_nodes)
        wait_until(
            lambda: (
                set(versions) <= {entry.get("version_id") for entry in cluster.get_status()["unrecoverable_objects"]}
            ),
            "the IDs of the unreadable versions",
        )
        nodes = [node for slot in (3, 4, 5) for node in cluster.list_processes(operator=f"op{slot}")]
        for node in nodes:
            cluster.stop_process(node, signal.SIGTERM)
        keyring = cluster.get_gateway_file(cluster.get_gateway_config()["keyring_file"])
        # The status is 1, because only the catalog knows which version is current.
        with pytest.raises(AssertionError):
            directories = [node["data_dir"] for node in new_nodes + nodes]
            run_command(BINARY, "salvage", "--keyring", keyring, "--output", tmp_path / "output", *directories)
        candidates = sorted((tmp_path / "output").glob(f"candidates/*/**/{bucket}/k"), reverse=True)
        assert [contents.index(path.read_bytes()) for path in candidates] == [0, 1, 2]


def test_upgraded_cluster_has_its_old_objects_as_null_versions():
    with start_level_6_cluster() as cluster:
        bucket = cluster.create_bucket()
        for key in ["k", "deleted"]:
            put_version(cluster.create_client(), bucket, key, b"old")
        upgrade_with_full_stop(cluster)
        rights = ["--read", "*", "--write", "*", "--configure", "*"]
        key = json.loads(cluster.run_gateway_command("access-key", "create", *rights))
        s3 = cluster.create_client(0, key)
        with expect_error("NoSuchVersion"):
            s3.get_object(Bucket=bucket, Key="k", VersionId="0" * 48)
        s3.delete_object(Bucket=bucket, Key="deleted", VersionId="null")

        cluster.run_admin_command("upgrade", "finalize")
        wait_until(lambda: cluster.is_ready(cluster.get_gateway()), "readiness of the gateway")
        set_versioning(s3, bucket)
        version_id = put_version(s3, bucket, "k", b"new")
        assert list_versions(s3, bucket) == [("k", version_id), ("k", "null")]
        check_object(s3, bucket, "k", b"old", VersionId="null")
