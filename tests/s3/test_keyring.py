"""Gateways whose copies of the keyring lose a key, or differ."""

import json
import re
import time
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import BINARY, expect_error, is_listening, run_command, start_cluster, wait_until
from lifecycle_rules import put_rules
from raw_client import RawClient, read_response
from samples import check_object, list_versions, set_versioning

CORS_RULES = [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]


@pytest.fixture
def cluster():
    """Each of the two gateways has its own copy of the keyring."""
    with start_cluster("--gateways", 2) as started:
        gateway = started.get_gateway(1)
        config = Path(gateway["config_file"])
        config.write_text(re.sub("keyring_file = .*", 'keyring_file = "keyring"', config.read_text()))
        merge_keyring(started, 0, 1)
        started.stop_process(gateway)
        started.start_process(gateway)
        yield started


def get_keyring_path(cluster, gateway_index):
    return cluster.get_gateway_file(cluster.get_gateway_config(gateway_index)["keyring_file"], gateway_index)


def merge_keyring(cluster, source_index, destination_index):
    source, destination = (get_keyring_path(cluster, index) for index in (source_index, destination_index))
    run_command(BINARY, "keyring", "restore", "--file", destination, "--from", source)


def activate_new_key(cluster, gateway_index):
    path, backup = get_keyring_path(cluster, gateway_index), cluster.directory / f"backup{gateway_index}"
    key_id = int(run_command(BINARY, "keyring", "add-key", "--file", path).split()[2])
    run_command(BINARY, "keyring", "backup", "--file", path, "--output", backup)
    run_command(BINARY, "keyring", "activate-key", key_id, "--file", path, "--backup", backup)
    return key_id


def rotate_key(cluster, gateway_index):
    key_id = activate_new_key(cluster, gateway_index)
    wait_until(lambda: cluster.get_metric("coravel_keyring_sealing_key_id", gateway_index) == key_id, "activation")
    return key_id


def accept_loss(cluster, gateway_index, key_id):
    run_command(BINARY, "keyring", "accept-loss", key_id, "--config", cluster.get_gateway(gateway_index)["config_file"])


def read_readiness_problem(cluster, gateway_index):
    url = cluster.get_gateway(gateway_index)["metrics_url"].replace("/metrics", "/health/ready")
    try:
        with urllib.request.urlopen(url, timeout=5):
            return ""
    except urllib.error.HTTPError as error:
        with error:
            return error.read().decode()


def wait_for_readiness(cluster, expected):
    gateways = cluster.list_processes(role="gateway")
    wait_until(lambda: [cluster.is_ready(gateway) for gateway in gateways] == expected, f"readiness {expected}")


def test_access_keys_and_cors_rules_survive_the_loss_of_the_sealing_key(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"under the first key")
    lost_id = rotate_key(cluster, 0)
    key = json.loads(cluster.run_gateway_command("access-key", "create", "--read", "*"))
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": CORS_RULES})
    wait_for_readiness(cluster, [True, False])
    cluster.stop_process(cluster.get_gateway(0))

    rotate_key(cluster, 1)
    # The gateway checks its keyring every 0.5 s. A rotation alone does not show that the key is lost.
    time.sleep(2)
    assert not cluster.is_ready(cluster.get_gateway(1))
    for key_id, reason in [(1, "keyring has it"), (1 << 21, "no gateway has recorded")]:
        with pytest.raises(AssertionError, match=reason):
            accept_loss(cluster, 1, key_id)
    accept_loss(cluster, 1, lost_id)
    wait_for_readiness(cluster, [False, True])
    survivor = cluster.create_client(1, key)
    check_object(survivor, bucket, "k", b"under the first key")
    assert survivor.get_bucket_cors(Bucket=bucket)["CORSRules"] == CORS_RULES


def test_bucket_with_a_lost_name_key_delays_no_other_lifecycle_rule(cluster, s3, bucket):
    """The scheduler polls every 10 s, and retries a failed scan after 60 s."""
    rule, survivor = {"Expiration": {"ExpiredObjectDeleteMarker": True}}, cluster.create_client(1)
    set_versioning(s3, bucket)
    s3.delete_object(Bucket=bucket, Key="k")
    lost_id = rotate_key(cluster, 0)
    s3.create_bucket(Bucket="lost", CreateBucketConfiguration={"LocationConstraint": "sealed-names"})
    wait_for_readiness(cluster, [True, False])
    cluster.stop_process(cluster.get_gateway(0))
    rotate_key(cluster, 1)
    accept_loss(cluster, 1, lost_id)
    wait_for_readiness(cluster, [False, True])
    put_rules(survivor, "lost", rule)
    wait_until(lambda: cluster.get_metric("coravel_lifecycle_failed_scans_total", 1), "the failed scan", timeout_s=60)
    put_rules(survivor, bucket, rule)
    wait_until(lambda: not list_versions(survivor, bucket, "DeleteMarkers"), "the expiry", timeout_s=55)
    raw = RawClient(cluster, 1)
    assert [raw.send_signed(method, "/lost/k").status for method in ["GET", "PUT", "DELETE"]] == [500] * 3
    assert raw.send_signed("POST", "/lost/k?uploads").status == 500


def test_running_gateway_seals_nothing_with_a_key_that_is_declared_lost(cluster, bucket):
    s3, path = cluster.create_client(retries={"total_max_attempts": 1}), get_keyring_path(cluster, 0)
    lost_id = rotate_key(cluster, 0)
    s3.put_object(Bucket=bucket, Key="before", Body=b"before")
    raw = RawClient(cluster)
    headers = raw.sign_v4("PUT", f"/{bucket}/before", {"content-length": "5"})
    with raw.open_connection() as connection:
        connection.sendall(raw.encode_head("PUT", f"/{bucket}/before", headers | {"expect": "100-continue"}))
        assert connection.recv(1024).startswith(b"HTTP/1.1 100")
        path.unlink()
        merge_keyring(cluster, 1, 0)
        accept_loss(cluster, 0, lost_id)
        wait_until(lambda: "declared lost" in read_readiness_problem(cluster, 0), "the gateway's problem")
        connection.sendall(b"after")
        assert read_response(connection).status == 503
    with expect_error("ServiceUnavailable"):
        s3.put_object(Bucket=bucket, Key="after", Body=b"after")
    check_object(s3, bucket, "before", b"before")


def test_gateway_with_a_backup_from_before_the_activation_seals_with_the_new_key(cluster):
    path, backup, gateway = get_keyring_path(cluster, 0), cluster.directory / "backup", cluster.get_gateway(1)
    key_id = int(run_command(BINARY, "keyring", "add-key", "--file", path).split()[2])
    run_command(BINARY, "keyring", "backup", "--file", path, "--output", backup)
    merge_keyring(cluster, 0, 1)
    run_command(BINARY, "keyring", "activate-key", key_id, "--file", path, "--backup", backup)

    def seals_with_new_key():
        return cluster.get_metric("coravel_keyring_sealing_key_id", 1) == key_id

    wait_until(seals_with_new_key, "activation by the catalog")
    cluster.stop_process(gateway)
    cluster.start_process(gateway)
    wait_until(seals_with_new_key, "activation after a restart")
    wait_for_readiness(cluster, [True, True])


def test_activation_is_recorded_before_the_key_seals(cluster):
    # A gateway that has not yet read an access key records nothing.
    cluster.create_bucket()
    path, backup = get_keyring_path(cluster, 0), cluster.directory / "backup"
    key_id = int(run_command(BINARY, "keyring", "add-key", "--file", path).split()[2])
    run_command(BINARY, "keyring", "backup", "--file", path, "--output", backup)
    with cluster.pause_processes(cluster.list_processes(role="catalog")):
        run_command(BINARY, "keyring", "activate-key", key_id, "--file", path, "--backup", backup)
        # The gateway reads its file every 0.5 s.
        time.sleep(2)
        assert cluster.get_metric("coravel_keyring_sealing_key_id") == 1
    wait_until(lambda: cluster.get_metric("coravel_keyring_sealing_key_id") == key_id, "activation")
    cluster.stop_process(cluster.get_gateway(0))
    wait_until(lambda: f"lacks key {key_id}" in read_readiness_problem(cluster, 1), "the keyring's problem")


def rotate_key_of_stopped_gateway(cluster):
    cluster.stop_process(cluster.get_gateway(0))
    return activate_new_key(cluster, 0)


@pytest.mark.parametrize("operation", ["put_object", "create_multipart_upload"])
def test_activation_is_recorded_before_the_first_write_after_a_start(cluster, bucket, operation):
    gateway, path = cluster.get_gateway(0), get_keyring_path(cluster, 0)
    s3 = cluster.create_client(retries={"total_max_attempts": 1})
    key_id = rotate_key_of_stopped_gateway(cluster)
    keyring = path.read_bytes()
    # A gateway records a key only after it has found it in its file, so a damaged file prevents that.
    with cluster.pause_processes(cluster.list_processes(role="catalog")):
        cluster.spawn_process(gateway)
        wait_until(lambda: is_listening(urllib.parse.urlsplit(gateway["s3_endpoint"]).port), "the gateway's start")
        path.write_bytes(b"damaged")
    wait_until(lambda: cluster.is_ready(gateway), "readiness")
    with expect_error("InternalError"):
        getattr(s3, operation)(Bucket=bucket, Key="k")
    path.write_bytes(keyring)
    getattr(s3, operation)(Bucket=bucket, Key="k")
    cluster.stop_process(gateway)
    wait_until(lambda: f"lacks key {key_id}" in read_readiness_problem(cluster, 1), "the keyring's problem")


def test_loss_of_a_key_that_only_a_rotation_marker_records_is_accepted(cluster, bucket):
    gateway, path = cluster.get_gateway(0), get_keyring_path(cluster, 0)
    old_keyring, key_id = path.read_bytes(), rotate_key_of_stopped_gateway(cluster)
    # A key that is only in memory gets a marker and no entry in `activated-keys`, as under release 0.3.
    with cluster.pause_processes(cluster.list_processes(role="catalog")):
        cluster.spawn_process(gateway)
        wait_until(lambda: is_listening(urllib.parse.urlsplit(gateway["s3_endpoint"]).port), "the gateway's start")
        path.write_bytes(old_keyring)
    wait_until(lambda: f"lacks key {key_id}" in read_readiness_problem(cluster, 1), "the keyring's problem")
    cluster.stop_process(gateway)
    with pytest.raises(AssertionError, match="no gateway has recorded its activation"):
        accept_loss(cluster, 1, key_id ^ 1)
    accept_loss(cluster, 1, key_id)
    rotate_key(cluster, 1)
    wait_until(lambda: cluster.is_ready(cluster.get_gateway(1)), "readiness")


def test_gateways_that_activate_different_keys_are_not_ready(cluster):
    rotate_key(cluster, 0)
    wait_for_readiness(cluster, [True, False])
    rotate_key(cluster, 1)
    # Each gateway reacts to the other's record within 0.5 s.
    time.sleep(2)
    wait_for_readiness(cluster, [False, False])
    merge_keyring(cluster, 0, 1)
    wait_for_readiness(cluster, [False, True])
    merge_keyring(cluster, 1, 0)
    wait_for_readiness(cluster, [True, True])


def test_settings_that_are_already_sealed_under_a_lost_key_are_replaced(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"under the first key")
    # With the keys in reverse order, gateway 0 seals settings under the new one, as release 0.3 did.
    path = get_keyring_path(cluster, 0)
    lost_id = int(run_command(BINARY, "keyring", "add-key", "--file", path).split()[2])
    header, first, second = path.read_text().split("[[keys]]")
    path.write_text("[[keys]]".join([header, second, first]))
    cluster.stop_process(cluster.get_gateway())
    cluster.start_process(cluster.get_gateway())
    cluster.create_client().put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": CORS_RULES})
    cluster.run_gateway_command("access-key", "create", "--read", "*")
    with pytest.raises(AssertionError, match="were not reset"):
        cluster.run_gateway_command("access-key", "reset", "--lost-key", lost_id)
    cluster.stop_process(cluster.get_gateway())

    config = ("--config", cluster.get_gateway(1)["config_file"])
    with pytest.raises(AssertionError, match=f"sealed under key {lost_id}"):
        run_command(BINARY, "access-key", "reset", "--lost-key", lost_id + 1, *config)
    run_command(BINARY, "access-key", "reset", "--lost-key", lost_id, *config)
    key = json.loads(run_command(BINARY, "access-key", "create", "--read", "*", "--write", "*", *config))
    survivor = cluster.create_client(1, key, retries={"total_max_attempts": 1})
    check_object(survivor, bucket, "k", b"under the first key")
    with expect_error("InternalError"):
        survivor.get_bucket_cors(Bucket=bucket)
    survivor.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": CORS_RULES})
    assert survivor.get_bucket_cors(Bucket=bucket)["CORSRules"] == CORS_RULES


def test_object_under_a_lost_key_is_listed_with_the_etag_element(cluster, s3, bucket):
    rotate_key(cluster, 0)
    s3.put_object(Bucket=bucket, Key="lost")
    assert cluster.create_client(1).list_objects(Bucket=bucket)["Contents"][0]["ETag"] == ""


def test_restore_over_a_damaged_keyring_names_the_remedy(tmp_path):
    run_command(BINARY, "keyring", "create", "--file", tmp_path / "backup")
    (tmp_path / "keyring").touch()
    with pytest.raises(AssertionError, match="rename it, keep it, and repeat"):
        run_command(BINARY, "keyring", "restore", "--file", tmp_path / "keyring", "--from", tmp_path / "backup")


def test_tags_under_a_lost_key_fail_only_requests_that_need_them(cluster, s3, bucket):
    name, survivor = {"Bucket": bucket, "Key": "k"}, cluster.create_client(1, retries={"total_max_attempts": 1})
    s3.put_object(**name, Body=b"under the first key")
    rotate_key(cluster, 0)
    s3.put_object_tagging(**name, Tagging={"TagSet": [{"Key": "reviewed", "Value": "yes"}]})
    check_object(survivor, bucket, "k", b"under the first key")
    with expect_error("InternalError"):
        survivor.get_object_tagging(**name)
    with expect_error("InternalError"):
        survivor.copy_object(Bucket=bucket, Key="copy", CopySource=name)
    cluster.create_client(1).delete_object_tagging(**name)
    assert survivor.get_object_tagging(**name)["TagSet"] == []


def test_key_that_exists_only_in_memory_stays_lost(cluster):
    lost_id = rotate_key(cluster, 0)
    wait_for_readiness(cluster, [True, False])
    # Gateway 0 records the activation within 0.5 s, but only while its file has the key.
    time.sleep(2)
    get_keyring_path(cluster, 0).unlink()
    accept_loss(cluster, 1, lost_id)
    rotate_key(cluster, 1)
    merge_keyring(cluster, 1, 0)
    time.sleep(2)
    wait_for_readiness(cluster, [False, True])
    cluster.stop_process(cluster.get_gateway(0))
    cluster.start_process(cluster.get_gateway(0))
    wait_for_readiness(cluster, [True, True])


def test_concurrent_commands_all_create_their_access_keys(cluster):
    count, list_keys = 64, lambda: cluster.run_gateway_command("access-key", "list").splitlines()
    expected_count = len(list_keys()) + count
    with ThreadPoolExecutor(count) as pool:
        list(pool.map(lambda _: cluster.run_gateway_command("access-key", "create", "--read", "*"), range(count)))
    assert len(list_keys()) == expected_count
