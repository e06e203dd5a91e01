"""`revoke` must work while too few nodes run for the catalog's lease, and the revocations must outlast that outage."""

from harness import log_message, run_case, wait_until
from known_support import create_cluster, is_ready, require_condition, require_redundancy, require_success, run_program


def find_bug():
    settings = {"catalog.replication.lease_duration": "6s"}
    with create_cluster("revocation-without-lease", "--gateways", "2", settings=settings) as cluster:
        require_redundancy(cluster)
        require_success(cluster.create_client(), "PUT", "/scans/")
        stopped_nodes, replicas = cluster.list_names("node")[:3], cluster.list_names("catalog")
        for name in stopped_nodes:
            cluster.kill_process(name)
        expiry_time = wait_until(lambda: not any(is_ready(cluster, name) for name in replicas), 60)
        require_condition(expiry_time is not None, "the lease has not expired")
        for arguments in (["gateway", "hospital0.1"], ["key", "11" * 32], ["node", "op0.0", "--force"]):
            command = [cluster.binary, "revoke", *arguments, "--config", cluster.description["admin_config"]]
            result = run_program(*command, check=False)
            log_message(arguments, result.returncode, result.stderr)
            # The check refuses an unknown key if a replica is slow to name its own.
            if result.returncode != 0 and not (arguments[0] == "key" and "nothing was revoked" in result.stderr):
                return True
        for name in stopped_nodes[1:]:
            cluster.start_process(name)
        recovery_time = wait_until(lambda: cluster.create_client().send_request("HEAD", "/scans/")[0] == 200, 60)
        require_condition(recovery_time is not None, "gateway0 does not serve")
        return cluster.create_client("gateway1").send_request("HEAD", "/scans/")[0] == 200


run_case(find_bug)
