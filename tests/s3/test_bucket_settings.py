"""Bucket tags, the reported encryption and Block Public Access."""

from cluster import expect_error


def test_bucket_tags_need_the_configure_right_and_end_with_the_bucket(cluster, s3, bucket):
    tags = [{"Key": f"{index:02}", "Value": "ü"} for index in range(51)]
    configurer = cluster.create_client(1, cluster.create_key("--configure", bucket))
    writer = cluster.create_client(1, cluster.create_key("--write", bucket))
    configurer.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": tags[:50]})
    with expect_error("InvalidTag"):
        configurer.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": tags})
    with expect_error("AccessDenied"):
        writer.delete_bucket_tagging(Bucket=bucket)
    assert s3.get_bucket_tagging(Bucket=bucket)["TagSet"] == tags[:50]
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    with expect_error("NoSuchTagSet"):
        s3.get_bucket_tagging(Bucket=bucket)


def test_encryption_is_always_reported(s3, bucket):
    def put_encryption(algorithm):
        rules = [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": algorithm}}]
        s3.put_bucket_encryption(Bucket=bucket, ServerSideEncryptionConfiguration={"Rules": rules})

    put_encryption("AES256")
    with expect_error("NotImplemented"):
        put_encryption("aws:kms")
    s3.delete_bucket_encryption(Bucket=bucket)
    (rule,) = s3.get_bucket_encryption(Bucket=bucket)["ServerSideEncryptionConfiguration"]["Rules"]
    assert rule["ApplyServerSideEncryptionByDefault"] == {"SSEAlgorithm": "AES256"}
    for request in [s3.put_object, s3.head_object, s3.get_object]:
        assert request(Bucket=bucket, Key="k")["ServerSideEncryption"] == "AES256"


def test_bucket_is_never_public(s3, raw, bucket):
    flags = {"BlockPublicAcls": False, "IgnorePublicAcls": False, "BlockPublicPolicy": True}
    s3.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration=flags)
    stored = s3.get_public_access_block(Bucket=bucket)["PublicAccessBlockConfiguration"]
    assert stored == flags | {"RestrictPublicBuckets": False}
    s3.delete_public_access_block(Bucket=bucket)
    with expect_error("NoSuchPublicAccessBlockConfiguration"):
        s3.get_public_access_block(Bucket=bucket)
    s3.put_bucket_acl(Bucket=bucket, ACL="private")
    with expect_error("NotImplemented"):
        s3.put_bucket_acl(Bucket=bucket, ACL="public-read")
    assert s3.get_bucket_policy_status(Bucket=bucket)["PolicyStatus"] == {"IsPublic": False}
    assert raw.send_request("GET", f"/{bucket}", {}).outcome == (403, "AccessDenied")


def test_cors_rule_that_could_not_be_read_back_is_refused(s3, bucket):
    rule = {"ID": "\x1b[1m", "AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}
    with expect_error("InvalidArgument"):
        s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
