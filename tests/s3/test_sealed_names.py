"""Buckets whose object keys the catalog cannot read."""

import fcntl
import json
import random
import re
import shutil
import signal
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

import pytest

from clients import run_mc, run_s3api
from cluster import BINARY, SEALS_NAMES, expect_error, run_command, start_cluster, wait_until
from raw_client import RawClient, read_response
from samples import check_object, list_keys, list_versions, put_version, set_versioning, upload_in_parts
from test_erasure import erase_immediately, salvage_contents
from test_forms import post_form
from test_keyring import get_keyring_path, rotate_key
from test_object_restore import read_time
from test_queued_writes import create_earlier_client
from test_status_after_restore import restore_catalog

PATIENT = "patient-4711-Mustermann"
# Above the 15 s after which a gateway starts the response of a waiting listing.
READ_TIMEOUT_S = 20


def create_bucket(s3, option="sealed-names", bucket=None, **options):
    bucket = bucket or f"bucket-{uuid.uuid4().hex}"
    s3.create_bucket(Bucket=bucket, CreateBucketConfiguration={"LocationConstraint": option}, **options)
    return bucket


def is_sealed(s3, bucket):
    headers = s3.head_bucket(Bucket=bucket)["ResponseMetadata"]["HTTPHeaders"]
    return headers.get("x-amz-bucket-location-name") == "sealed-names"


def find_files_with(directory, text):
    """Also find `text` as a table key, in which the catalog adds 1 to each byte."""
    patterns = [text.encode(), bytes(byte + 1 for byte in text.encode())]
    arguments = [argument for pattern in patterns for argument in ("-e", pattern.decode())]
    return run_command("sh", "-c", 'grep -rlF -D skip "$@"; true', "sh", *arguments, directory).splitlines()


def get_index_path(cluster, gateway_index):
    return cluster.get_gateway_file(cluster.get_gateway_config(gateway_index)["data_dir"], gateway_index) / "name-index"


@contextmanager
def block_index_file(cluster):
    """The first gateway's `open` blocks until the file lease ends. This process ignores SIGURG."""
    with get_index_path(cluster, 0).open("rb") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        yield


def count_rescans(cluster, gateway_index):
    return Path(cluster.get_gateway(gateway_index)["log_file"]).read_text().count("the feed has a gap")


def test_location_selects_the_form_of_a_new_bucket(s3, bucket):
    assert is_sealed(s3, bucket) == SEALS_NAMES
    sealed = create_bucket(s3, "eu-west-2:sealed-names", ObjectLockEnabledForBucket=True)
    plain = create_bucket(s3, "plain-names")
    assert (is_sealed(s3, sealed), is_sealed(s3, plain)) == (True, False)
    create_bucket(s3, "sealed-names", sealed)
    s3.create_bucket(Bucket=sealed)
    for option, existing in [("plain-names", sealed), ("sealed-names", plain)]:
        with expect_error("InvalidBucketState"):
            create_bucket(s3, option, existing)
    for option in ["sealed", "sealed_names", "Sealed-Names", "seeled-names"]:
        with expect_error("InvalidLocationConstraint"):
            create_bucket(s3, option)
    version_id = put_version(s3, sealed, "k", ObjectLockLegalHoldStatus="ON")
    with expect_error("AccessDenied"):
        s3.delete_object(Bucket=sealed, Key="k", VersionId=version_id)


def list_pages(s3, operation, bucket, page_size, options):
    """Return each page without the fields that differ between two buckets with the same content."""
    pages = s3.get_paginator(operation).paginate(Bucket=bucket, PaginationConfig={"PageSize": page_size}, **options)
    kinds = ["Contents", "Versions", "DeleteMarkers", "Uploads", "CommonPrefixes"]
    fields = ["Key", "Prefix", "ETag", "Size", "IsLatest"]
    return [[[list(map(entry.get, fields)) for entry in page.get(kind, [])] for kind in kinds] for page in pages]


def test_listings_equal_those_of_a_plain_bucket_on_every_gateway(cluster, s3):
    clients, generator = [s3, cluster.create_client(1)], random.Random(1)
    buckets = [create_bucket(s3, "plain-names"), create_bucket(s3)]

    def draw_text(min_size, max_size):
        return "".join(generator.choices("ab/é😀", k=generator.randint(min_size, max_size)))

    def change_key(client, bucket, key, action, body):
        if action < 4:
            client.put_object(Bucket=bucket, Key=key, Body=body)
        elif action < 6:
            client.delete_object(Bucket=bucket, Key=key)
        elif action < 8:
            client.create_multipart_upload(Bucket=bucket, Key=key)
        elif action == 8:
            for upload in client.list_multipart_uploads(Bucket=bucket, Prefix=key, MaxUploads=2).get("Uploads", []):
                client.abort_multipart_upload(Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"])
        else:
            for version in client.list_object_versions(Bucket=bucket, Prefix=key, MaxKeys=3).get("Versions", []):
                client.delete_object(Bucket=bucket, Key=version["Key"], VersionId=version["VersionId"])

    for round_index in range(24):
        for bucket in buckets if round_index in (6, 18) else []:
            set_versioning(s3, bucket, "Enabled" if round_index == 6 else "Suspended")
        for _ in range(12):
            change = "k" + draw_text(0, 3), generator.randrange(10), generator.randbytes(4)
            client = generator.choice(clients)
            for bucket in buckets:
                change_key(client, bucket, *change)
        for operation, marker in [
            ("list_objects_v2", "StartAfter"),
            ("list_object_versions", "KeyMarker"),
            ("list_multipart_uploads", "KeyMarker"),
        ]:
            options = {"Prefix": "k" + draw_text(0, 1), "Delimiter": draw_text(0, 1), marker: "k" + draw_text(0, 2)}
            options = {name: value for name, value in options.items() if value and generator.random() < 0.6}
            client, page_size = generator.choice(clients), generator.choice([1, 2, 7, 1000])
            expected, actual = (list_pages(client, operation, bucket, page_size, options) for bucket in buckets)
            assert actual == expected, (round_index, operation, page_size, options)


def test_listing_is_one_point_in_time_while_another_gateway_writes(cluster, s3):
    """The writer adds each key before it deletes the previous one, under a new common prefix."""
    bucket, reader, is_done = create_bucket(s3), cluster.create_client(1), threading.Event()
    s3.put_object(Bucket=bucket, Key="0000/k")
    last_indexes = [0]

    def move_key():
        try:
            for index in range(1, 200):
                s3.put_object(Bucket=bucket, Key=f"{index:04}/k")
                last_indexes.append(index)
                s3.delete_object(Bucket=bucket, Key=f"{index - 1:04}/k")
        finally:
            is_done.set()

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(move_key)
        while not is_done.is_set():
            min_index = last_indexes[-1]
            page = reader.list_objects_v2(Bucket=bucket, Delimiter="/")
            indexes = [int(entry["Prefix"][:4]) for entry in page["CommonPrefixes"]]
            assert indexes in ([indexes[0]], [indexes[0], indexes[0] + 1])
            assert page["IsTruncated"] or indexes[-1] >= min_index
        writer.result()


def test_longest_keys_work(cluster, s3):
    bucket, keys = create_bucket(s3), [f"{index:04}" + "é" * 510 for index in range(1000)]
    s3.put_object(Bucket=bucket, Key=keys[0], Body=b"first")
    upload_in_parts(s3, bucket, keys[1], b"second")
    check_object(s3, bucket, keys[1], b"second")
    with expect_error("KeyTooLongError"):
        s3.put_object(Bucket=bucket, Key=keys[0] + "x")
    assert list_keys(cluster.create_client(1), bucket) == keys[:2]
    set_versioning(s3, bucket)
    for _ in range(3):
        assert "Errors" not in s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
    markers = list_versions(cluster.create_client(1), bucket, "DeleteMarkers")
    assert [key for key, _ in markers] == sorted(3 * keys)


def test_no_file_outside_the_hospital_has_a_plain_key(tmp_path):
    settings = ["gateway.cache.memory_bytes=67108864", "catalog.archive.directory=archive"]
    with start_cluster("--gateways", 2, *(f"--set={setting}" for setting in settings)) as cluster:
        s3, other = cluster.create_client(), cluster.create_client(1)
        plain, bucket, key = create_bucket(s3, "plain-names"), create_bucket(s3, "plain-names"), f"{PATIENT}/scan"
        # The second gateway knows the bucket as plain.
        assert list_keys(other, bucket) == []
        s3.delete_bucket(Bucket=bucket)
        create_bucket(s3, bucket=bucket, ObjectLockEnabledForBucket=True)
        other.put_object(Bucket=bucket, Key=key, Body=b"scan")
        intact_time = read_time()

        s3.put_object(Bucket=bucket, Key=key, Body=b"damaged")
        s3.put_object_tagging(Bucket=bucket, Key=key, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        s3.put_object_legal_hold(Bucket=bucket, Key=key, LegalHold={"Status": "ON"})
        cluster.run_gateway_command("object", "restore", f"s3://{bucket}/{PATIENT}/", "--to", intact_time)
        for command in [("object", "inspect"), ("object", "verify"), ("cache", "prefetch")]:
            cluster.wait_for_full_redundancy()
            cluster.run_gateway_command(*command, f"s3://{bucket}/{key}")
        s3.copy_object(Bucket=plain, Key="readable-control-key", CopySource={"Bucket": bucket, "Key": key})
        s3.copy_object(Bucket=bucket, Key=f"{key}-copy", CopySource=f"{plain}/readable-control-key")
        check_object(other, bucket, f"{key}-copy", b"scan")
        upload_in_parts(s3, bucket, f"{key}-parts", b"parts")
        s3.create_multipart_upload(Bucket=bucket, Key=f"{key}-unfinished")
        s3.delete_object(Bucket=bucket, Key=f"{key}-absent")
        form = s3.generate_presigned_post(bucket, f"{key}-form")["fields"]
        assert post_form(RawClient(cluster), bucket, form).status == 204
        expected = [key, f"{key}-copy", f"{key}-form", f"{key}-parts"]
        limited = cluster.create_client(0, cluster.create_key("--read", f"{bucket}/{PATIENT}/"))
        listing = limited.list_objects_v2(Bucket=bucket, Prefix=f"{PATIENT}/")
        assert [entry["Key"] for entry in listing["Contents"]] == list_keys(other, bucket) == expected
        assert key in [record.get("key") for record in cluster.read_audit_records()]
        cluster.run_admin_command("catalog", "backup", "--output", cluster.directory / "backup")
        cluster.wait_for_full_redundancy()

        nodes = cluster.list_processes(role="node")
        for node in nodes[:3]:
            cluster.stop_process(node, signal.SIGTERM)
        wait_until(lambda: "sealed key" in cluster.run_admin_command("status", "--unrecoverable"), "the report", 60)
        wait_until(lambda: key in cluster.run_gateway_command("status"), "the hospital's status")
        report_path = cluster.directory / "report"
        report_path.write_text(cluster.run_admin_command("status", "--unrecoverable", "--json"))
        lines = cluster.run_gateway_command("object", "open-names", "--from", report_path).splitlines()
        assert {json.loads(line)["key"] for line in lines} == {*expected, "readable-control-key"}
        assert PATIENT not in cluster.run_admin_command("status") + cluster.run_admin_command("events")

        for process in nodes[3:] + cluster.list_processes(role="catalog") + cluster.list_processes(role="gateway"):
            cluster.stop_process(process, signal.SIGTERM)
        control_files = find_files_with(cluster.directory, "readable-control-key")
        for part in ["/backup", "/report", "/archive/", "/state.redb"]:
            assert any(part in path for path in control_files), (part, control_files)
        assert get_index_path(cluster, 1).exists()
        audit_logs = {cluster.get_gateway_file(cluster.get_gateway_config(it)["audit_log_file"], it) for it in (0, 1)}
        assert set(map(Path, find_files_with(cluster.directory, PATIENT))) == audit_logs

        keyring, directories = get_keyring_path(cluster, 0), [node["data_dir"] for node in nodes[:4]]
        # Salvage cannot tell which version of `key` is current, and so fails after it has restored all.
        with pytest.raises(AssertionError, match="4 objects were restored"):
            run_command(BINARY, "salvage", "--keyring", keyring, "--output", tmp_path / "output", *directories)
        assert [path.read_bytes() for path in tmp_path.glob(f"output/**/{key}-copy")] == [b"scan"]


def test_hospital_identifies_and_replaces_its_lost_objects():
    with start_cluster("--gateways", 1) as cluster:
        s3, report_path = cluster.create_client(), cluster.directory / "report"
        bucket = create_bucket(s3)
        s3.put_object(Bucket=bucket, Key="deleted", Body=b"scan")
        versioned_bucket = create_bucket(s3)
        set_versioning(s3, versioned_bucket)
        version_id = put_version(s3, versioned_bucket, "replaced", b"scan")
        cluster.wait_for_full_redundancy()
        nodes = cluster.list_processes(role="node")[:3]
        for node in nodes:
            cluster.stop_process(node, signal.SIGTERM)
        for node in nodes:
            for path in Path(node["data_dir"]).rglob("*.extent"):
                path.unlink()
            cluster.start_process(node)

        def list_lost_objects():
            report_path.write_text(cluster.run_admin_command("status", "--unrecoverable", "--json"))
            lines = cluster.run_gateway_command("object", "open-names", "--from", report_path).splitlines()
            return {(entry["key"], entry.get("version_id")) for entry in map(json.loads, lines)}

        wait_until(lambda: list_lost_objects() == {("deleted", None), ("replaced", None)}, "the report", 60)
        reports = map(json.loads, report_path.read_text().splitlines())
        sealed_key = next(report["key"] for report in reports if report["bucket"] == bucket)
        with pytest.raises(AssertionError, match=f'sealed form of "s3://{bucket}/deleted"'):
            cluster.run_gateway_command("object", "inspect", f"s3://{bucket}/{sealed_key}")
        with pytest.raises(AssertionError, match="the key does not exist"):
            cluster.run_gateway_command("object", "inspect", f"s3://{bucket}/absent")
        command = [BINARY, "status", "--unrecoverable", "--config", cluster.description["admin_config"]]
        assert "2 of these keys are sealed" in run_command("sh", "-c", '"$@" 2>&1', "sh", *command)

        s3.delete_object(Bucket=bucket, Key="deleted")
        put_version(s3, versioned_bucket, "replaced", b"scan")
        wait_until(lambda: list_lost_objects() == {("replaced", version_id)}, "the noncurrent version", 60)
        s3.delete_object(Bucket=versioned_bucket, Key="replaced", VersionId=version_id)
        wait_until(lambda: not list_lost_objects(), "an empty report", 60)
        check_object(s3, versioned_bucket, "replaced", b"scan")


@pytest.mark.parametrize("first_operation", ["put", "get", "list", "delete", "upload"])
def test_gateway_follows_a_bucket_that_is_created_again(cluster, s3, first_operation):
    other, bucket = cluster.create_client(1), None
    for index, option in enumerate(["sealed-names", "sealed-names", "plain-names", "sealed-names"]):
        bucket, key = create_bucket(s3, option, bucket), f"key-{index}"
        s3.put_object(Bucket=bucket, Key=key, Body=b"first")
        expected = [key]
        if first_operation == "put":
            other.put_object(Bucket=bucket, Key="new")
            expected.append("new")
        elif first_operation == "upload":
            upload_in_parts(other, bucket, "new", b"")
            expected.append("new")
        elif first_operation == "get":
            check_object(other, bucket, key, b"first")
        elif first_operation == "delete":
            other.delete_object(Bucket=bucket, Key=expected.pop())
        assert list_keys(other, bucket) == list_keys(s3, bucket) == expected
        for name in expected:
            s3.delete_object(Bucket=bucket, Key=name)
        s3.delete_bucket(Bucket=bucket)
    with expect_error("NoSuchBucket"):
        list_keys(other, bucket)


@pytest.mark.parametrize("options", [("sealed", "sealed"), ("sealed", "plain"), ("plain", "sealed")])
def test_queued_write_does_not_undo_a_deletion_in_a_bucket_of_another_form(cluster, s3, raw, options):
    queued, bucket = create_earlier_client(cluster, 60), create_bucket(s3, f"{options[0]}-names")
    assert raw.send_signed("DELETE", f"/{bucket}/key").status == 204
    s3.delete_bucket(Bucket=bucket)
    create_bucket(s3, f"{options[1]}-names", bucket)
    for _ in range(2):
        assert queued.send_signed("PUT", f"/{bucket}/key", body=b"older").outcome == (503, "ServiceUnavailable")
        assert raw.send_signed("DELETE", f"/{bucket}/other").status == 204
    assert list_keys(s3, bucket) == []


def test_index_survives_a_restart_and_a_gap_in_the_feed(tmp_path):
    with start_cluster("--gateways", 2, "--set", "catalog.monitor.tombstone_retention=1s") as cluster:
        s3, other = cluster.create_client(), cluster.create_client(1)
        bucket, gateway, index_path = create_bucket(s3), cluster.get_gateway(1), get_index_path(cluster, 1)
        for key in ["deleted", "kept"]:
            s3.put_object(Bucket=bucket, Key=key)
        assert list_keys(other, bucket) == ["deleted", "kept"]
        cluster.stop_process(gateway, signal.SIGTERM)
        shutil.copy(index_path, tmp_path / "index")
        s3.delete_object(Bucket=bucket, Key="deleted")
        s3.put_object(Bucket=bucket, Key="new")

        def list_with_old_index():
            shutil.copy(tmp_path / "index", index_path)
            cluster.start_process(gateway)
            assert list_keys(other, bucket) == ["kept", "new"]
            cluster.stop_process(gateway, signal.SIGTERM)
            return count_rescans(cluster, 1)

        # The first gateway's lease keeps the feed from being trimmed.
        assert list_with_old_index() == 0
        cluster.stop_process(cluster.get_gateway(0), signal.SIGTERM)
        wait_until(list_with_old_index, "a scan after the feed is trimmed", timeout_s=60)


def list_by_http_1_0(cluster, bucket):
    client = RawClient(cluster)
    head = client.encode_head("GET", f"/{bucket}", client.sign_v4("GET", f"/{bucket}", {}))
    with client.open_connection() as connection:
        connection.settimeout(120)
        connection.sendall(head.replace(b"HTTP/1.1", b"HTTP/1.0", 1))
        return read_response(connection)


def test_listings_outlast_their_read_timeout_while_the_index_loads():
    with start_cluster("--gateways", 1) as cluster, ThreadPoolExecutor(8) as pool:
        s3 = cluster.create_client(read_timeout=READ_TIMEOUT_S, retries={"total_max_attempts": 1})
        bucket, gateway = create_bucket(s3), cluster.get_gateway()
        version_id = put_version(s3, bucket, "scan", b"scan")
        assert list_keys(s3, bucket) == ["scan"]
        cluster.stop_process(gateway, signal.SIGTERM)
        with block_index_file(cluster):
            cluster.start_process(gateway)
            listings = [
                pool.submit(list_keys, s3, bucket),
                pool.submit(list_versions, s3, bucket),
                pool.submit(run_s3api, cluster, bucket, "list-objects", "--query", "Contents[].Key"),
                pool.submit(lambda: json.loads(run_mc(cluster, "ls", "--json", f"store/{bucket}"))["key"]),
            ]
            unchunked_listing = pool.submit(list_by_http_1_0, cluster, bucket)
            check_object(s3, bucket, "scan", b"scan")
            assert not wait(listings, timeout=READ_TIMEOUT_S + 2).done
        assert [listing.result() for listing in listings] == [["scan"], [("scan", version_id)], ["scan"], "scan"]
        # Without chunks, only the length distinguishes a complete response from an aborted one.
        response = unchunked_listing.result()
        assert b"<Key>scan</Key>" in response.body
        assert response.headers["content-length"] == str(len(response.body))


def test_listings_follow_a_catalog_restore():
    with start_cluster("--set", "catalog.replication.lease_duration=6s") as cluster:
        s3, backup_path = cluster.create_client(), cluster.directory / "backup"
        bucket, replaced = create_bucket(s3), create_bucket(s3, "plain-names")
        s3.put_object(Bucket=bucket, Key="restored", Body=b"restored")
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        s3.delete_object(Bucket=bucket, Key="restored")
        s3.delete_bucket(Bucket=replaced)
        for name in [bucket, create_bucket(s3, bucket=replaced)]:
            s3.put_object(Bucket=name, Key="lost")
            assert list_keys(s3, name) == ["lost"]
        # The restored catalog reports a loss once a node has seen a later commit.
        cluster.wait_for_full_redundancy()
        restore_catalog(cluster, backup_path)
        s3 = cluster.create_client(retries={"total_max_attempts": 10})
        create_bucket(s3, "plain-names", replaced)
        for name in [bucket, replaced]:
            for key in ["new-1", "new-2", "new-3"]:
                s3.put_object(Bucket=name, Key=key)
        assert list_keys(s3, bucket) == ["new-1", "new-2", "new-3", "restored"]
        assert list_keys(s3, replaced) == ["new-1", "new-2", "new-3"]
        check_object(s3, bucket, "restored", b"restored")


def test_erasure_finds_the_keys_of_each_earlier_bucket_of_the_name():
    with start_cluster("--gateways", 1) as cluster:
        s3, bucket = cluster.create_client(), None
        for index, option in enumerate(["sealed-names", "plain-names", "sealed-names"]):
            if bucket:
                s3.delete_object(Bucket=bucket, Key=f"{PATIENT}/scan")
                s3.delete_bucket(Bucket=bucket)
            bucket = create_bucket(s3, option, bucket)
            s3.put_object(Bucket=bucket, Key=f"{PATIENT}/scan", Body=f"erased {index}".encode())
        s3.put_object(Bucket=bucket, Key="other", Body=b"kept")
        cluster.wait_for_full_redundancy()
        assert erase_immediately(cluster, f"s3://{bucket}/{PATIENT}/", "--prefix")["is_complete"]
        assert salvage_contents(cluster) == ({b"kept"}, 0)
        assert list_keys(s3, bucket) == ["other"]


def test_newest_hospital_key_alone_opens_the_names():
    with start_cluster("--gateways", 2) as cluster:
        s3, path = cluster.create_client(), get_keyring_path(cluster, 0)
        bucket, idle_bucket = create_bucket(s3), create_bucket(s3)
        s3.put_object(Bucket=bucket, Key="old", Body=b"old")
        rotate_key(cluster, 0)
        s3.put_object(Bucket=bucket, Key="new", Body=b"new")

        # The commands get a configuration whose keyring has lost the first key.
        config, damaged_path = Path(cluster.get_gateway()["config_file"]), cluster.directory / "damaged-keyring"
        damaged_path.write_text("format_version = 1\n[[keys]]" + path.read_text().split("[[keys]]")[-1])
        damaged_path.chmod(0o600)
        damaged_config = config.with_name("damaged.toml")
        damaged_config.write_text(re.sub("keyring_file = .*", f'keyring_file = "{damaged_path}"', config.read_text()))

        def inspect_object(location):
            command = [BINARY, "object", "inspect", f"s3://{location}", "--config", damaged_config]
            return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)

        assert inspect_object(f"{bucket}/new").returncode == 0
        assert "sealed under key 1" in inspect_object(f"{bucket}/old").stderr
        wait_until(lambda: "key does not exist" in inspect_object(f"{idle_bucket}/k").stderr, "the background copy")
        assert list_keys(cluster.create_client(1), bucket) == ["new", "old"]

        damaged_path.unlink()
        run_command(BINARY, "keyring", "create", "--file", damaged_path)
        assert "opens the name key" in inspect_object(f"{bucket}/new").stderr
        damaged_path.unlink()
        run_command(BINARY, "keyring", "restore", "--file", damaged_path, "--from", cluster.directory / "backup0")
        assert inspect_object(f"{bucket}/old").returncode == 0


def test_keyring_from_before_a_rotation_opens_no_name_of_a_later_bucket():
    with start_cluster() as cluster:
        old_keyring, config = cluster.directory / "old-keyring", Path(cluster.get_gateway()["config_file"])
        old_keyring.write_bytes(get_keyring_path(cluster, 0).read_bytes())
        old_keyring.chmod(0o600)
        old_config = config.with_name("old.toml")
        old_config.write_text(re.sub("keyring_file = .*", f'keyring_file = "{old_keyring}"', config.read_text()))
        rotate_key(cluster, 0)
        s3 = cluster.create_client()
        bucket = create_bucket(s3)
        # The first write adds the copies of the name key that the catalog lacks.
        s3.put_object(Bucket=bucket, Key="other")
        with pytest.raises(AssertionError, match="opens the name key"):
            run_command(BINARY, "object", "inspect", f"s3://{bucket}/k", "--config", old_config)


def test_plain_predecessor_gets_no_key_after_a_catalog_restore():
    with start_cluster("--gateways", 1, "--set", "catalog.replication.lease_duration=6s") as cluster:
        s3, backup_path, gateway = cluster.create_client(), cluster.directory / "backup", cluster.get_gateway()
        bucket = create_bucket(s3, "plain-names")
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        # A settled request, so that the nodes have a head that the backup lacks.
        s3.delete_bucket(Bucket=bucket)
        create_bucket(s3, bucket=bucket)
        restore_catalog(cluster, backup_path)
        s3 = cluster.create_client(retries={"total_max_attempts": 10})
        for _ in range(2):
            for send_request in [s3.put_object, s3.get_object, s3.delete_object]:
                with expect_error("InvalidRequest"):
                    send_request(Bucket=bucket, Key=PATIENT)
            cluster.stop_process(gateway, signal.SIGTERM)
            cluster.start_process(gateway)
        for replica in cluster.list_processes(role="catalog"):
            assert find_files_with(replica["data_dir"], PATIENT) == []
        create_bucket(s3, "plain-names", bucket)
        s3.put_object(Bucket=bucket, Key="accepted")


def test_gateway_with_the_form_of_a_deleted_bucket_gets_no_plain_key_logged(cluster, s3):
    other, key = cluster.create_client(1), f"{PATIENT}-{uuid.uuid4().hex}"
    bucket = create_bucket(other, "plain-names")
    s3.delete_bucket(Bucket=bucket)
    with expect_error("NoSuchBucket"):
        other.put_object(Bucket=bucket, Key=key)
    for replica in cluster.list_processes(role="catalog"):
        assert find_files_with(replica["data_dir"], key) == []
