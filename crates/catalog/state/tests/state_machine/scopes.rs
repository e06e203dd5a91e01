//! What operators and hospitals see of the status and of the event log.

use crate::events::{build_event, list_operator_nodes};
use crate::fixture::*;
use crate::harness::CALLER;
use crate::monitor::Leader;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::command::Command;
use coravel_protocol::events::{Action, EventKind, Loss};
use coravel_protocol::process::ProcessHealth;
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::ClusterStatus;
use coravel_types::*;

const OTHER_GATEWAY: Identity = Identity::Gateway(GatewayId {
    hospital: HospitalId(2),
    index: 0,
});

fn get_party_status(leader: &mut Leader, caller: Identity) -> ClusterStatus {
    let (catalog, scope) = (
        leader.get_status().catalog,
        StatusScope::from_identity(caller),
    );
    let (machine, unix_ms) = (&leader.harness.machine, leader.harness.unix_ms);
    let status = leader
        .monitor
        .compute_status(machine, catalog, scope, leader.now, unix_ms);
    status.unwrap().restrict_to_scope()
}

fn report_problems(leader: &Leader, process: Identity, problem_count: usize) {
    let health = ProcessHealth {
        certificate_expiry_unix_seconds: u64::MAX,
        problems: vec![format!("problem of {process}"); problem_count],
    };
    for command in [
        Command::RegisterSoftware(SoftwareVersion::get_own()),
        Command::ReportHealth(health),
    ] {
        leader.harness.apply_client(process, command).unwrap();
    }
}

#[test]
fn party_sees_its_own_problems_however_many_others_have() {
    let mut leader = Leader::with_feature_level(FeatureRange::SERVED.min);
    for node in (0..4).flat_map(list_operator_nodes) {
        report_problems(&leader, Identity::Node(node), 8);
    }
    let node = Identity::Node(build_node_id(5, 1));
    for process in [node, CALLER, OTHER_GATEWAY] {
        report_problems(&leader, process, 1);
    }
    for process in [node, CALLER] {
        let summary = get_party_status(&mut leader, process).processes;
        assert_eq!(summary.problem_count, 1);
        assert_eq!(summary.problems[0].process, process.to_string());
    }
}

#[test]
fn status_has_only_the_nodes_and_objects_of_the_caller() {
    let mut leader = Leader::with_event_log();
    let mut silent_nodes = Vec::from_iter((0..3).flat_map(list_operator_nodes));
    silent_nodes.push(leader.harness.get_owner(0, 4));
    leader.run_for(10, &silent_nodes);
    assert_eq!(leader.get_status().losses.len(), 5);

    let status = get_party_status(&mut leader, Identity::Node(build_node_id(5, 0)));
    let nodes = Vec::from_iter(status.nodes.iter().map(|node| node.id));
    assert_eq!(nodes, list_operator_nodes(5));
    assert_eq!(status.nodes[1].host, "host-5.1");
    assert_eq!((status.losses.len(), status.segment_count), (4, 1));
    assert_eq!(status.unrecoverable_objects, []);

    let status = get_party_status(&mut leader, CALLER);
    assert_eq!(status.unrecoverable_objects[0].key, "a");
    let status = get_party_status(&mut leader, OTHER_GATEWAY);
    assert!(!status.readable && status.nodes.is_empty());
    assert_eq!(status.unrecoverable_objects, []);
    assert_eq!((status.object_count, status.segment_count), (0, 0));
}

#[test]
fn events_of_other_parties_are_hidden() {
    let mut leader = Leader::with_event_log();
    let node = leader.harness.get_owner(0, 4);
    leader.run_for(60, &[list_operator_nodes(0), vec![node]].concat());
    let revocation = Action::Revoke {
        revocation: Revocation::Identity(OTHER_GATEWAY),
    };
    let events = vec![build_event(Identity::Admin, revocation.clone())];
    leader
        .harness
        .apply_internal(InternalCommand::RecordEvents(events))
        .unwrap();

    let operator = OperatorId(0);
    let public_loss = EventKind::LossStarted(Loss::Operator { operator });
    for (caller, own_kind) in [
        (
            Identity::Node(node),
            Some(EventKind::LossStarted(Loss::Node { node })),
        ),
        (Identity::Node(build_node_id(5, 0)), None),
        (CALLER, None),
    ] {
        let expected = Vec::from_iter([public_loss.clone()].into_iter().chain(own_kind));
        assert_eq!(leader.list_event_kinds(caller), expected);
    }
    let expected = [public_loss, EventKind::Action(revocation)];
    assert_eq!(leader.list_event_kinds(OTHER_GATEWAY), expected);
}
