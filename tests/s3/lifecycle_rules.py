"""Lifecycle rules for a cluster whose days are short."""

from typing import Any

from cluster import Cluster, wait_until

DAY_S = 2
SHORT_DAYS = ("--set", f"gateway.lifecycle.test_day_duration={DAY_S}s", "--set", "gateway.lifecycle.interval=400ms")
AFTER_ONE_DAY = {"Expiration": {"Days": 1}}


def put_rules(s3: Any, bucket: str, *rules: dict[str, Any], **options: Any) -> list[dict[str, Any]]:
    """Fill in the ID, the status and the filter of each rule, and return the stored rules."""
    stored = [
        {"ID": str(index), "Status": "Enabled", "Filter": {"Prefix": ""}} | rule for index, rule in enumerate(rules)
    ]
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": stored}, **options)
    return stored


def sum_metric(cluster: Cluster, name: str) -> float:
    gateway_count = len(cluster.list_processes(role="gateway"))
    return sum(cluster.get_metric(f"coravel_lifecycle_{name}", index) for index in range(gateway_count))


def list_expired_keys(cluster: Cluster, bucket: str, operation: str = "ExpireObjects") -> list[str]:
    """Return the keys of the final audit records of all gateways."""
    gateway_count = len(cluster.list_processes(role="gateway"))
    records = [record for index in range(gateway_count) for record in cluster.read_audit_records(index)]
    expected = (bucket, operation, 200)
    records = [record for record in records if (record["bucket"], record["operation"], record["status"]) == expected]
    return sorted(key for record in records for key in record.get("keys", []))


def wait_for_absence(s3: Any, bucket: str, prefix: str, timeout_s: float = 30) -> None:
    def is_absent() -> bool:
        return bool(s3.list_objects_v2(Bucket=bucket, Prefix=prefix, MaxKeys=1)["KeyCount"] == 0)

    wait_until(is_absent, f"the expiry of prefix={prefix!r}", timeout_s)
