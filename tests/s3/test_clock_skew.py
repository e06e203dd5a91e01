"""Modification times beside a gateway or a replica whose clock is wrong."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from email.utils import formatdate, parsedate_to_datetime
from pathlib import Path

import pytest

from cluster import expect_error, start_cluster, wait_until
from test_queued_writes import create_earlier_client

# The `faketime` command would print the path, but fails if a killed process has left a semaphore under its PID.
FAKETIME_LIBRARY = next(Path("/usr").glob("lib*/**/faketime/libfaketimeMT.so.1"), None)
pytestmark = requires_faketime = pytest.mark.skipif(not FAKETIME_LIBRARY, reason="needs faketime")

CLOCK_LAG_S = 600
SIGNERS = ["correct", "slow", "presigned"]


def add_faketime(process, *settings):
    variables = [f"LD_PRELOAD={FAKETIME_LIBRARY}", "DONT_FAKE_MONOTONIC=1", *settings]
    return process | {"command": ["env", *variables, *process["command"]]}


def replace_text(path, text):
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(text)
    temporary_path.replace(path)


def test_fast_gateway_dates_no_version_in_the_future():
    with start_cluster("--gateways", 2) as cluster:
        gateway, bucket = cluster.get_gateway(1), cluster.create_bucket()
        cluster.stop_process(gateway)
        cluster.start_process(add_faketime(gateway, "FAKETIME=+600"))
        for gateway_index in [1, 0]:
            client, started_at = cluster.create_client(gateway_index), time.time()
            client.put_object(Bucket=bucket, Key="report", Body=b"scan")
            modified_at = client.head_object(Bucket=bucket, Key="report")["LastModified"].timestamp()
            assert started_at - 2 < modified_at <= time.time()
            response = create_earlier_client(cluster, 0).send_signed("HEAD", f"/{bucket}/report")
            assert modified_at <= parse_date_header(response, "date") <= time.time()


@pytest.fixture(scope="module")
def slow_cluster():
    """A cluster whose gateway 1 has a clock that is CLOCK_LAG_S slow."""
    with start_cluster("--gateways", 2) as cluster:
        gateway = cluster.get_gateway(1)
        cluster.stop_process(gateway)
        cluster.start_process(add_faketime(gateway, f"FAKETIME=-{CLOCK_LAG_S}"))
        yield cluster


def put_through_slow_gateway(cluster, bucket, signer):
    """Write the key `signer`, and return the response."""
    client = create_earlier_client(cluster, CLOCK_LAG_S if signer == "slow" else 0)
    if signer != "presigned":
        return client.send_signed("PUT", f"/{bucket}/{signer}")
    url = cluster.create_client(1).generate_presigned_url("put_object", {"Bucket": bucket, "Key": signer})
    return client.send_url("PUT", url)


def parse_date_header(response, name):
    return parsedate_to_datetime(response.headers[name]).timestamp()


@pytest.mark.parametrize("signer", SIGNERS)
def test_slow_gateway_dates_no_version_in_the_past(slow_cluster, signer):
    bucket, started_at = slow_cluster.create_bucket(), time.time()
    write = put_through_slow_gateway(slow_cluster, bucket, signer)
    read = create_earlier_client(slow_cluster, 0).send_signed("GET", f"/{bucket}/{signer}")
    assert write.status == 200
    assert int(started_at) - 1 <= parse_date_header(read, "last-modified") <= time.time()


def test_slow_gateway_dates_no_bucket_or_upload_in_the_past(slow_cluster):
    client, started_at = slow_cluster.create_client(1), time.time()
    client.create_bucket(Bucket="dated")
    client.create_multipart_upload(Bucket="dated", Key="key")
    [bucket] = [entry for entry in client.list_buckets()["Buckets"] if entry["Name"] == "dated"]
    [upload] = client.list_multipart_uploads(Bucket="dated")["Uploads"]
    for date in [bucket["CreationDate"], upload["Initiated"]]:
        assert int(started_at) - 1 <= date.timestamp() <= time.time()


def test_slow_gateway_dates_the_writes_of_all_signers_in_their_order(slow_cluster):
    bucket, client = slow_cluster.create_bucket(), slow_cluster.create_client(1)
    assert [put_through_slow_gateway(slow_cluster, bucket, signer).status for signer in SIGNERS] == [200] * 3
    dates = [client.head_object(Bucket=bucket, Key=key)["LastModified"] for key in SIGNERS]
    assert dates == sorted(dates)


@pytest.mark.parametrize("signer", SIGNERS)
def test_slow_gateway_dates_no_version_after_its_responses(slow_cluster, signer):
    bucket = slow_cluster.create_bucket()
    write = put_through_slow_gateway(slow_cluster, bucket, signer)
    read = create_earlier_client(slow_cluster, 0).send_signed("GET", f"/{bucket}/{signer}")
    listing = create_earlier_client(slow_cluster, 0).send_signed("GET", f"/{bucket}")
    for response in [write, read, listing]:
        assert parse_date_header(read, "last-modified") <= parse_date_header(response, "date") <= time.time()


def test_refusal_has_the_date_against_which_the_gateway_checks_signatures(slow_cluster):
    response = create_earlier_client(slow_cluster, -CLOCK_LAG_S).send_signed("GET", "/")
    assert response.outcome == (403, "RequestTimeTooSkewed")
    assert parse_date_header(response, "date") <= time.time() - CLOCK_LAG_S


def test_clock_correction_beside_a_wrong_gateway_clock_looks_like_a_delay():
    """To the gateway, the second request is 60 s old and precedes the first."""
    with start_cluster("--gateways", 2) as cluster:
        gateway, path = cluster.get_gateway(1), f"/{cluster.create_bucket()}/key"
        cluster.stop_process(gateway)
        cluster.start_process(add_faketime(gateway, "FAKETIME=+60"))
        statuses = [create_earlier_client(cluster, age_s).send_signed("PUT", path).status for age_s in [-600, 0]]
        assert statuses == [200, 503]


def test_slow_replicas_do_not_let_a_queued_write_pass():
    with start_cluster("--gateways", 2) as cluster:
        path, replicas = f"/{cluster.create_bucket()}/key", cluster.list_processes(role="catalog")
        for replica in replicas:
            cluster.stop_process(replica)
        # The catalog's time, which is a lower bound of a replica's, stops without a leader.
        time.sleep(10)
        for replica in replicas:
            cluster.spawn_process(add_faketime(replica, "FAKETIME=-10"))
        wait_until(lambda: create_earlier_client(cluster, 0).send_signed("PUT", path).status == 200, "a write", 90)
        assert create_earlier_client(cluster, 10).send_signed("PUT", path).status == 503


def test_one_slow_replica_dates_no_version_in_the_past(tmp_path):
    with start_cluster() as cluster:
        client, bucket = cluster.create_client(), cluster.create_bucket()
        replicas = cluster.list_processes(role="catalog")
        clock_files = [tmp_path / replica["name"] for replica in replicas]
        for replica in replicas:
            cluster.stop_process(replica)
        # The catalog's time, which is a lower bound of a replica's, stops without a leader.
        time.sleep(6)
        for replica, clock_file in zip(replicas, clock_files, strict=True):
            clock_file.write_text("+0")
            cluster.spawn_process(add_faketime(replica, f"FAKETIME_TIMESTAMP_FILE={clock_file}", "FAKETIME_NO_CACHE=1"))
        wait_until(lambda: all(map(cluster.is_ready, [*replicas, cluster.get_gateway()])), "readiness", 90)
        cluster.wait_for_full_redundancy()
        for clock_file in clock_files:
            replace_text(clock_file, "-300")
            started_at = time.time()
            client.put_object(Bucket=bucket, Key=clock_file.name, Body=b"scan")
            assert client.head_object(Bucket=bucket, Key=clock_file.name)["LastModified"].timestamp() > started_at - 2
            replace_text(clock_file, "+0")


def test_date_conditions_do_not_confirm_a_date_that_overlapping_writes_share(cluster, raw, s3, bucket):
    name, path = {"Bucket": bucket, "Key": "key"}, f"/{bucket}/key"
    s3.put_object(**name, Body=b"scan")

    def write_weak_date():
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: create_earlier_client(cluster, 0).send_signed("PUT", path, body=b"scan"), range(4)))
        date = s3.head_object(**name)["LastModified"]
        headers = {"if-unmodified-since": formatdate(date.timestamp(), usegmt=True)}
        return raw.send_signed("GET", path, headers).status == 412 and date

    date = wait_until(write_weak_date, "a weak date", 60)
    assert s3.get_object(**name, IfModifiedSince=date)["Body"].read() == b"scan"
    with expect_error("PreconditionFailed"):
        s3.get_object(**name, IfUnmodifiedSince=date, Range="bytes=2-")
    with expect_error("PreconditionFailed"):
        s3.copy_object(Bucket=bucket, Key="copy", CopySource=name, CopySourceIfUnmodifiedSince=date)
    with expect_error("304"):
        s3.get_object(**name, IfModifiedSince=date + timedelta(seconds=1))
