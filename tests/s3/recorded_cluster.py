"""The cluster that release 0.6.0 has recorded, as a source of data from before feature level 7."""

import contextlib
import json
import re
import shutil
from collections.abc import Iterator

from cluster import BINARY, PREVIOUS_BINARY, REPOSITORY, Cluster, run_command, start_cluster

FIXTURE_PATH = REPOSITORY / "crates/dev/cluster-tests/fixtures/dev-cluster-0.6.0.tar.xz"


def extract_fixture(cluster: Cluster) -> None:
    """Replace the files of a stopped cluster. It keeps its directory, which holds the claim on its ports."""
    template = cluster.description
    for path in cluster.directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    run_command("tar", "--extract", "--no-same-owner", "--file", FIXTURE_PATH, "--directory", cluster.directory)
    replacements = {cluster.description["settings"]["directory"]: str(cluster.directory)}
    template_processes = {process["name"]: process for process in template["processes"]}
    for process in cluster.list_processes():
        for field in ["listen_address", "metrics_address"]:
            replacements[process[field]] = template_processes[process["name"]][field]
    pattern = re.compile("|".join(map(re.escape, replacements)))
    description_path = cluster.directory / "cluster.json"
    for path in [description_path, cluster.directory / "admin.toml", *cluster.directory.glob("*/config.toml")]:
        path.write_text(pattern.sub(lambda match: replacements[match[0]], path.read_text()))
    description = cluster.description
    for field in ["ports", "catalog_ports", "first_s3_port"]:
        description["settings"][field] = template["settings"][field]
    description_path.write_text(json.dumps(description))


@contextlib.contextmanager
def start_level_6_cluster() -> Iterator[Cluster]:
    """Release 0.9.0 serves the cluster, which already has objects."""
    with start_cluster("--gateways", 1, nodes_per_operator=2, binary=PREVIOUS_BINARY) as cluster:
        run_command(PREVIOUS_BINARY, "dev", "down", "--dir", cluster.directory)
        extract_fixture(cluster)
        run_command(PREVIOUS_BINARY, "dev", "up", "--dir", cluster.directory, "--detach")
        yield cluster


def upgrade_with_full_stop(cluster: Cluster, *arguments: object) -> None:
    """Leave the cluster at the lowest served level. `arguments` go to `dev up`."""
    run_command(PREVIOUS_BINARY, "dev", "down", "--dir", cluster.directory)
    run_command(BINARY, "dev", "up", "--dir", cluster.directory, "--detach", *arguments)
