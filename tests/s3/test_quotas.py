"""A hospital's usage and quota."""

import json

import pytest

from cluster import MIN_PART_SIZE, expect_error, start_cluster
from raw_client import RawClient, read_response
from samples import check_object


def test_quota_limits_one_hospital():
    with start_cluster("--second-hospital") as cluster:
        s3, bucket, raw = cluster.create_client(), cluster.create_bucket(), RawClient(cluster)
        other = cluster.create_client(1, cluster.description["second_hospital_s3"])
        other.create_bucket(Bucket=bucket)
        content = bytes(MIN_PART_SIZE)
        s3.put_object(Bucket=bucket, Key="k", Body=content)
        (usage,) = cluster.get_status()["usage"]
        assert len(content) <= usage["stored_bytes"] <= 1.1 * len(content)
        with pytest.raises(AssertionError, match="no hospital"):
            cluster.run_admin_command("hospital", "quota", usage["hospital"] ^ 0x100, "1TB")
        assert cluster.get_status()["usage"] == [usage]
        cluster.run_admin_command("hospital", "quota", usage["hospital"], 2 * usage["stored_bytes"])
        s3.put_object(Bucket=bucket, Key="k", Body=content)
        upload_id = s3.create_multipart_upload(Bucket=bucket, Key="k")["UploadId"]

        for target in [f"/{bucket}/k", f"/{bucket}/k?partNumber=1&uploadId={upload_id}"]:
            headers = raw.sign_v4("PUT", target, {}) | {"content-length": str(len(content))}
            with raw.open_connection() as connection:
                connection.sendall(raw.encode_head("PUT", target, headers))
                response = read_response(connection)
            assert response.status == 403 and b"quota" in response.body
        check_object(s3, bucket, "k", content)
        s3.delete_object(Bucket=bucket, Key="k")
        with expect_error("AccessDenied"):
            s3.put_object(Bucket=bucket, Key="small", Body=b"1")
        other.put_object(Bucket=bucket, Key="k", Body=content)

        size = 2 * usage["stored_bytes"]
        expected = usage | {"stored_bytes": 0, "grace_period_bytes": size, "quota_bytes": size}
        assert json.loads(cluster.run_gateway_command("status", "--json"))["usage"] == [expected]
        assert "IN GRACE PERIOD" in cluster.run_admin_command("status")
        cluster.run_admin_command("hospital", "quota", usage["hospital"], "--remove")
        s3.put_object(Bucket=bucket, Key="small", Body=b"1")
