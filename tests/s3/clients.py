"""Runs aws-cli, mc and rclone against a cluster's first gateway. `key` replaces the cluster's access key."""

import json
import os
from typing import Any

from cluster import Cluster, run_command

AccessKey = dict[str, Any] | None


def create_environment(cluster: Cluster, key: AccessKey = None, **variables: str) -> dict[str, str]:
    settings = cluster.description["s3"] | (key or {})
    credentials = f"://{settings['access_key']}:{settings['secret_key']}@"
    return {
        **os.environ,
        **variables,
        "AWS_ACCESS_KEY_ID": settings["access_key"],
        "AWS_SECRET_ACCESS_KEY": settings["secret_key"],
        "AWS_DEFAULT_REGION": settings["region"],
        "MC_CONFIG_DIR": str(cluster.directory / "mc"),
        "MC_HOST_store": cluster.get_gateway()["s3_endpoint"].replace("://", credentials),
        # These turn off the update check.
        "MC_UPDATE": "off",
        "MINIO_UPDATE": "off",
    }


def run_s3api(cluster: Cluster, bucket: str, operation: str, *arguments: object, key: AccessKey = None) -> Any:
    """Return the parsed output of `aws s3api`."""
    options = ["--endpoint-url", cluster.get_gateway()["s3_endpoint"], "--bucket", bucket]
    output = run_command("aws", "s3api", operation, *options, *arguments, env=create_environment(cluster, key))
    return json.loads(output or "{}")


def run_mc(cluster: Cluster, *arguments: object, key: AccessKey = None) -> str:
    """The gateway has the alias `store`."""
    ca_file = cluster.description["s3"]["ca_file"]
    variables = {"SSL_CERT_FILE": ca_file} if ca_file else {}
    return run_command("mc", *arguments, env=create_environment(cluster, key, **variables))


def run_rclone(cluster: Cluster, *arguments: object) -> str:
    """The gateway is the remote `store`."""
    settings = cluster.description["s3"]
    environment = os.environ | {
        "RCLONE_CONFIG": os.devnull,
        "RCLONE_CONFIG_STORE_TYPE": "s3",
        "RCLONE_CONFIG_STORE_PROVIDER": "Other",
        "RCLONE_CONFIG_STORE_ENDPOINT": cluster.get_gateway()["s3_endpoint"],
        "RCLONE_CONFIG_STORE_ACCESS_KEY_ID": settings["access_key"],
        "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY": settings["secret_key"],
    }
    ca_arguments = ["--ca-cert", settings["ca_file"]] if settings["ca_file"] else []
    return run_command("rclone", *ca_arguments, *arguments, env=environment)
