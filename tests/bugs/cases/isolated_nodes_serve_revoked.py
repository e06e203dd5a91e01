"""Nodes that neither the catalog nor the administrator reaches must serve a valid gateway beyond max_revocation_age,
and must end the open download of a revoked one within it.

Needs root and nft.
"""

import contextlib
import http.client
import os
import time

from harness import MIB, log_message, run_case
from known_support import (
    create_cluster,
    enter_network_namespace,
    require_ready,
    require_redundancy,
    require_success,
    run_program,
    set_filter_rules,
)

OBJECT_SIZE, MAX_REVOCATION_AGE_S, WAIT_S = 150_000_000, 8, 10
NODE_GROUP_ID, GATEWAY_GROUP_ID = 61000, 61001


def find_bug():
    enter_network_namespace()
    with create_cluster("isolated-nodes", settings={"node.max_revocation_age": f"{MAX_REVOCATION_AGE_S}s"}) as cluster:
        nodes = cluster.list_names("node")
        for name, group_id in {"gateway0": GATEWAY_GROUP_ID, **dict.fromkeys(nodes, NODE_GROUP_ID)}.items():
            cluster.processes[name]["command"][:0] = ["setpriv", f"--regid={group_id}", "--keep-groups"]
            cluster.restart_process(name)
        require_ready(cluster, ["gateway0", *nodes])
        client, body = cluster.create_client(), os.urandom(OBJECT_SIZE)
        require_success(client, "PUT", "/scans/")
        require_success(client, "PUT", "/scans/study", body)
        require_redundancy(cluster)

        def format_ports(names):
            return ", ".join(cluster.processes[name]["listen_address"].split(":")[1] for name in names)

        catalog_rule = f"tcp dport {{ {format_ports(cluster.list_names('catalog'))} }} drop"
        node_rule = (
            f"meta skgid != {{ {NODE_GROUP_ID}, {GATEWAY_GROUP_ID} }} tcp dport {{ {format_ports(nodes)} }} drop"
        )
        set_filter_rules([f"meta skgid {NODE_GROUP_ID} {catalog_rule}", node_rule])
        time.sleep(20 + MAX_REVOCATION_AGE_S)  # Established map streams deliver updates until they time out.
        response = http.client.HTTPResponse(client.open_request("GET", "/scans/study", receive_buffer_bytes=65536))
        response.begin()
        received = response.read(MIB)
        if received != body[:MIB]:
            log_message(f"the valid gateway's read failed, status={response.status}")
            return True

        # A revoked gateway that is under an attacker's control ignores its own revocation.
        set_filter_rules([f"meta skgid {{ {NODE_GROUP_ID}, {GATEWAY_GROUP_ID} }} {catalog_rule}", node_rule])
        time.sleep(20)
        result = run_program(
            cluster.binary,
            "revoke",
            "gateway",
            "hospital0.0",
            "--force",
            "--config",
            cluster.description["admin_config"],
        )
        log_message(result.stdout, result.stderr)
        with contextlib.suppress(http.client.IncompleteRead, ConnectionResetError):
            for _ in range(WAIT_S):
                received += response.read(100_000)
                time.sleep(1)
            received += response.read()
        log_message(f"is_complete={received == body}, {WAIT_S} s after the revocation")
        return received == body


run_case(find_bug)
