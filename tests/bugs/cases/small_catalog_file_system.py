"""`catalog init` and a joining replica must refuse a file system of 128 MiB, where deletions cannot end a full disk."""

import shutil
from pathlib import Path

from harness import log_message, require_root, run_case
from known_support import create_cluster, run_program, stop_process


def find_bug():
    require_root()
    with create_cluster("small-catalog") as cluster:
        process = cluster.processes["catalog0"]
        for name in cluster.list_names("catalog"):
            stop_process(cluster, name)
        cluster.mount_tmpfs("catalog0", "128m")
        for path in Path(process["data_dir"]).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for words in (["catalog", "init"], ["catalog"]):
            command = ["timeout", 20, cluster.binary, *words, "--config", process["config_file"]]
            result = run_program(*command, check=False)
            log_message(words, result.returncode, result.stderr)
            if result.returncode == 0 or "a new replica needs 200 MiB" not in result.stderr:
                return True
        return False


run_case(find_bug)
