//! Feature levels and the processes' records.

use crate::fixture::*;
use crate::harness::*;
use crate::monitor::Leader;
use coravel_catalog_state::{Durability, InternalCommand, LogCommand, StateError};
use coravel_protocol::command::{Command, Refusal};
use coravel_protocol::process::ProcessHealth;
use coravel_types::*;

fn register_software(harness: &Harness, caller: Identity, max_level: u32) -> Outcome {
    let software = SoftwareVersion {
        release: format!("0.{max_level}.0"),
        feature_levels: FeatureRange {
            min: FeatureLevel::INITIAL,
            max: FeatureLevel(max_level),
        },
    };
    harness.apply_client(caller, Command::RegisterSoftware(software))
}

fn register_nodes(harness: &Harness, max_level: u32) {
    for &node in harness.machine.get_map().nodes.keys() {
        register_software(harness, Identity::Node(node), max_level).unwrap();
    }
}

fn build_finalize(min_level: u32) -> Command {
    let min_level = FeatureLevel(min_level);
    Command::FinalizeUpgrade { min_level }
}

fn get_level(harness: &Harness) -> u32 {
    harness.machine.get_map().membership.feature_level.0
}

#[test]
fn finalize_and_a_roll_back_exclude_each_other() {
    let mut harness = Harness::with_size(1, 6);
    register_software(&harness, CALLER, 2).unwrap();
    let error = harness
        .apply_client(Identity::Admin, build_finalize(2))
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("an unknown release: node 0.0, node 1.0")
    );
    register_nodes(&harness, 2);
    register_software(&harness, CALLER, 1).unwrap();
    let expected = Refusal::OutdatedProcesses {
        level: FeatureLevel(2),
        processes: vec![format!(
            "release 0.1.0 with feature levels 1 to 1: {CALLER}"
        )],
    };
    assert_eq!(
        harness.apply_client(Identity::Admin, build_finalize(2)),
        Err(expected)
    );
    register_software(&harness, CALLER, 2).unwrap();
    assert!(harness.apply_client(CALLER, build_finalize(2)).is_err());
    assert_eq!(get_level(&harness), 1);
    for min_level in [2, 2, 1] {
        harness
            .apply_client(Identity::Admin, build_finalize(min_level))
            .unwrap();
        harness.reopen_database();
        assert_eq!(get_level(&harness), 2);
    }
    assert_invalid(register_software(&harness, CALLER, 1), "feature level 2");
}

#[test]
fn replicas_set_the_target_of_an_outdated_command_and_nodes_do_not() {
    let harness = Harness::with_size(1, 6);
    let host = CatalogHostId(0);
    let command = InternalCommand::SetCatalogAddresses([(host, "host:1".into())].into());
    harness.apply_internal(command).unwrap();
    register_nodes(&harness, 999);
    for max_level in [1, 2] {
        register_software(&harness, Identity::Catalog(host), max_level).unwrap();
        harness
            .apply_client(Identity::Admin, build_finalize(1))
            .unwrap();
        assert_eq!(get_level(&harness), max_level);
    }
}

#[test]
fn lost_level_returns_once_four_operators_report_it_and_every_process_supports_it() {
    let mut leader = Leader::with_feature_level(FeatureLevel(9));
    register_nodes(&leader.harness, 11);
    for (operator_count, gateway_level, expected) in [(3, 11, 9), (4, 9, 9), (4, 11, 10)] {
        register_software(&leader.harness, CALLER, gateway_level).unwrap();
        for &node in leader.harness.machine.get_map().nodes.keys() {
            let level = match node.operator.0 {
                0..3 => 11,
                operator if operator < operator_count => 10,
                _ => 9,
            };
            leader.send_report(node, |report| {
                report.max_feature_level = FeatureLevel(level)
            });
        }
        leader.apply_due_commands();
        assert_eq!(get_level(&leader.harness), expected);
    }
}

#[test]
fn lost_level_waits_for_a_majority_of_replicas_and_for_no_process_that_is_down() {
    let mut leader = Leader::new();
    let raise = InternalCommand::RaiseFeatureLevel(FeatureLevel(9));
    leader.harness.apply_internal(raise).unwrap();
    let hosts = [0, 1, 2].map(CatalogHostId);
    let addresses = hosts.map(|host| (host, format!("host:{host}"))).into();
    leader
        .harness
        .apply_internal(InternalCommand::SetCatalogAddresses(addresses))
        .unwrap();
    register_nodes(&leader.harness, 10);
    let (down_node, down_gateway) = (
        build_node_id(5, 0),
        GatewayId {
            index: 9,
            ..GATEWAY
        },
    );
    for identity in [Identity::Node(down_node), Identity::Gateway(down_gateway)] {
        register_software(&leader.harness, identity, 9).unwrap();
    }
    for &node in leader.harness.machine.get_map().nodes.keys() {
        if node != down_node {
            leader.send_report(node, |report| report.max_feature_level = FeatureLevel(10));
        }
    }
    for (host, expected) in hosts.into_iter().zip([9, 10]) {
        register_software(&leader.harness, Identity::Catalog(host), 10).unwrap();
        leader.apply_due_commands();
        assert_eq!(get_level(&leader.harness), expected);
    }
}

#[test]
fn replica_stops_before_a_level_that_it_does_not_support() {
    let harness = Harness::with_size(1, 6);
    let level = FeatureRange::SERVED.max.0 + 1;
    register_nodes(&harness, level);
    let position = harness.machine.get_position();
    let command = LogCommand::Client {
        caller: Identity::Admin,
        command: build_finalize(level),
        unix_ms: 0,
    };
    let result = harness
        .machine
        .apply_batch(&[command], b"raft", Durability::Deferred);
    assert!(matches!(result, Err(StateError::UnsupportedLevel(_))));
    assert_eq!(
        (harness.machine.get_position(), get_level(&harness)),
        (position, 1)
    );
}

#[test]
fn health_needs_its_level_and_shows_problems_and_expired_certificates() {
    let mut leader = Leader::new();
    let report = Command::ReportHealth(ProcessHealth {
        certificate_expiry_unix_seconds: leader.harness.unix_ms / 1000 + 10,
        problems: vec!["a problem".into()],
    });
    let harness = &leader.harness;
    register_software(harness, CALLER, 2).unwrap();
    let entry = LogCommand::Client {
        caller: CALLER,
        command: report.clone(),
        unix_ms: 0,
    };
    let outcomes = harness
        .machine
        .apply_batch(&[entry], b"raft", Durability::Deferred);
    assert_invalid(outcomes.unwrap().remove(0), "needs feature level 2");
    let command = InternalCommand::RaiseFeatureLevel(FeatureLevel::HEALTH_REPORTS);
    harness.apply_internal(command).unwrap();
    for expected in ["a problem", "its certificate has expired"] {
        leader.harness.apply_client(CALLER, report.clone()).unwrap();
        let problems = leader.get_status().processes.problems;
        let descriptions: Vec<_> = problems
            .iter()
            .map(|problem| &problem.description)
            .collect();
        assert_eq!(descriptions, [expected]);
        leader.harness.catalog.unix_ms += 11_000;
    }
}
