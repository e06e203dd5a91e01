"""The restore of a catalog backup from before the placement of the groups."""

import shutil
import subprocess
from pathlib import Path

from cluster import BINARY, Cluster, run_command, start_cluster, wait_until


def wipe_replicas(cluster: Cluster) -> None:
    for replica in cluster.list_processes(role="catalog"):
        cluster.stop_process(replica)
        shutil.rmtree(replica["data_dir"])


def test_backup_before_the_placement_is_refused() -> None:
    with start_cluster() as cluster:
        replicas, backup_path = cluster.list_processes(role="catalog"), cluster.directory / "backup"
        for process in cluster.list_processes(role="node") + cluster.list_processes(role="gateway"):
            cluster.stop_process(process)
        wipe_replicas(cluster)
        for replica in replicas:
            run_command(BINARY, "catalog", "init", "--config", replica["config_file"])
        for replica in replicas:
            cluster.spawn_process(replica)
        wait_until(lambda: all(map(cluster.is_ready, replicas)), "readiness of the replicas", timeout_s=60)
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        wipe_replicas(cluster)

        command = [BINARY, "catalog", "restore", "--from", str(backup_path), "--config", replicas[0]["config_file"]]
        for options in ([], ["--accept-loss"]):
            result = subprocess.run(command + options, capture_output=True, text=True, timeout=60, check=False)
            assert result.returncode == 1, result.stdout
            assert "before the placement of the groups" in result.stderr
            assert "Restore a later backup" in result.stderr
            assert not (Path(replicas[0]["data_dir"]) / "state.redb").exists()
