"""Dates and locks while catalog hosts have wrong clocks, or are absent."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

from cluster import expect_error, start_cluster, wait_until
from test_clock_skew import add_faketime, parse_date_header, replace_text, requires_faketime
from test_queued_writes import create_earlier_client

pytestmark = requires_faketime

STEP_S = 3000


def send_until_success(cluster, method, path):
    def send_request():
        response = create_earlier_client(cluster, 0).send_signed(method, path)
        return response.status == 200 and response

    return wait_until(send_request, f"{method} {path}", 90)


def restart_catalog(cluster, replicas):
    """Stop every replica, and start `replicas`."""
    for replica in cluster.list_processes(role="catalog"):
        cluster.stop_process(replica)
    for replica in replicas:
        cluster.spawn_process(replica)
    wait_until(lambda: all(map(cluster.is_ready, replicas)), "readiness", 90)


def restart_with_clock_file(cluster, clock_file):
    clock_file.write_text("+0")
    settings = f"FAKETIME_TIMESTAMP_FILE={clock_file}", "FAKETIME_NO_CACHE=1"
    restart_catalog(cluster, [add_faketime(replica, *settings) for replica in cluster.list_processes(role="catalog")])


def step_clocks_and_correct(cluster, clock_file, path):
    """Leave the catalog's dates STEP_S ahead of the corrected clocks."""
    replace_text(clock_file, f"+{STEP_S}")
    wait_until(
        lambda: parse_date_header(send_until_success(cluster, "PUT", path), "date") > time.time() + STEP_S / 2,
        "a date after the step",
    )
    replace_text(clock_file, "+0")
    wait_for_problem(cluster, "stepped back")


def wait_for_problem(cluster, text):
    wait_until(lambda: text in json.dumps(cluster.get_status()["problems"]), text, 60)


def test_two_slow_clocks_beside_an_absent_host_backdate_nothing():
    with start_cluster("--gateways", 2) as cluster:
        path, replicas = f"/{cluster.create_bucket()}/key", cluster.list_processes(role="catalog")
        # A new leader's dates follow the last commit's, which must not pass for the right one.
        time.sleep(3)
        started_at = time.time()
        slow_replicas = [add_faketime(replica, f"FAKETIME=-{STEP_S}") for replica in replicas[:2]]
        restart_catalog(cluster, slow_replicas + replicas[2:4])
        send_until_success(cluster, "PUT", path)
        modified_at = parse_date_header(send_until_success(cluster, "HEAD", path), "last-modified")
        assert started_at - 1 < modified_at <= time.time()
        wait_for_problem(cluster, "4 of 5 catalog hosts answer")


def test_read_beside_a_restart_of_the_catalog_has_no_date_from_the_gateway():
    with start_cluster("--gateways", 2) as cluster, ThreadPoolExecutor(4) as pool:
        gateway, path, is_finished = cluster.get_gateway(1), f"/{cluster.create_bucket()}", threading.Event()
        cluster.stop_process(gateway)
        cluster.start_process(add_faketime(gateway, "FAKETIME=+600"))

        def measure_max_lead():
            leads_s = []
            while not (is_finished.wait(0.01) and leads_s):
                leads_s.append(parse_date_header(send_until_success(cluster, "GET", path), "date") - time.time())
            return max(leads_s)

        readers = [pool.submit(measure_max_lead) for _ in range(4)]
        try:
            for _ in range(2):
                restart_catalog(cluster, cluster.list_processes(role="catalog"))
                send_until_success(cluster, "PUT", f"{path}/key")
        finally:
            is_finished.set()
        assert max(reader.result() for reader in readers) <= 0


def test_corrected_clock_step_ends_no_lock(tmp_path):
    with start_cluster("--gateways", 2) as cluster:
        client, clock_file = cluster.create_client(), tmp_path / "clock"
        client.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
        restart_with_clock_file(cluster, clock_file)
        step_clocks_and_correct(cluster, clock_file, "/locked/other")

        name, until = {"Bucket": "locked", "Key": "study"}, datetime.now(UTC) + timedelta(seconds=STEP_S / 2)
        response = client.put_object(**name, ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=until)
        with expect_error("AccessDenied"):
            client.delete_object(**name, VersionId=response["VersionId"])


@pytest.mark.xfail(reason="known issue", raises=AssertionError, strict=False)
def test_restore_to_a_real_time_after_a_corrected_clock_step(tmp_path):
    with start_cluster("--gateways", 2) as cluster:
        client, clock_file, name = cluster.create_client(), tmp_path / "clock", {"Bucket": "locked", "Key": "report"}
        client.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
        client.put_object(**name, Body=b"draft")
        restart_with_clock_file(cluster, clock_file)
        step_clocks_and_correct(cluster, clock_file, "/locked/other")
        client.put_object(**name, Body=b"final")
        restore_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        client.put_object(**name, Body=b"overwritten")
        cluster.run_gateway_command("object", "restore", "s3://locked/report", "--to", restore_time)
        assert client.get_object(**name)["Body"].read() == b"final"
