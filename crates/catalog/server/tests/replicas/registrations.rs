//! Registrations of many nodes at once.

use crate::cluster::Cluster;
use coravel_protocol::command::{AdminCommand, Command};
use coravel_protocol::events::{Action, EventKind};
use coravel_protocol::query::ListEvents;
use coravel_types::{DiskIncarnation, Identity, NodeId, NodeRegistration, OperatorId, Slot};
use futures::future::join_all;
use std::collections::BTreeSet;

pub async fn enrol_operator(cluster: &Cluster, operator: OperatorId, slot: Option<Slot>) {
    let enrolment = Command::Administer(AdminCommand::EnrolOperator {
        operator,
        name: format!("op{operator}"),
        grant: slot.map(|slot| cluster.pki.sign_slot_grant(operator, slot)),
    });
    let admin = cluster.create_client(Identity::Admin);
    admin.run_command(enrolment).await.unwrap();
}

/// Sends the command twice at once, as a hedge does.
pub async fn register_node(cluster: &Cluster, node: NodeId) {
    let client = cluster.create_client(Identity::Node(node));
    let registration = Command::RegisterNode(Box::new(NodeRegistration {
        address: "127.0.0.1:1".into(),
        host: format!("host{node}"),
        capacity_bytes: 1 << 40,
        disk_incarnation: DiskIncarnation(1),
        mount_point: None,
        unassigned_groups: None,
        certificate_chain: client.get_endpoint().get_credentials().get_chain(),
    }));
    let attempts = [(); 2].map(|()| client.run_command(registration.clone()));
    assert_eq!(join_all(attempts).await, [Ok(()), Ok(())]);
}

#[tokio::test]
async fn concurrent_registrations_share_map_changes_and_log_one_event_each() {
    let (cluster, operator) = (Cluster::start().await, OperatorId(0));
    enrol_operator(&cluster, operator, None).await;
    let nodes = Vec::from_iter((0..100).map(|index| NodeId { operator, index }));
    join_all(nodes.iter().map(|&node| register_node(&cluster, node))).await;

    let admin = cluster.create_client(Identity::Admin);
    let (mut added_nodes, mut commit_indexes, mut cursor) = (Vec::new(), BTreeSet::new(), None);
    loop {
        let page = admin.run_query(ListEvents { cursor }).await.unwrap();
        for (index, event) in page.events {
            if let EventKind::Action(Action::AddNode { node }) = event.kind {
                assert_eq!(event.actor, Identity::Node(node));
                added_nodes.push(node);
                commit_indexes.insert(index);
            }
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    added_nodes.sort_unstable();
    assert_eq!(added_nodes, nodes);
    assert!(commit_indexes.len() <= 50, "{commit_indexes:?}");
}
