//! The ages from which nodes derive their repairs' deadlines.

use crate::events::{build_event, list_operator_nodes};
use crate::fixture::*;
use crate::harness::*;
use crate::monitor::Leader;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::events::Action;
use coravel_protocol::query::GetRepairAges;
use coravel_types::*;
use std::time::Duration;

/// Applies a command after `hours`, and returns its index.
fn commit_after(leader: &mut Leader, hours: u64) -> CommitIndex {
    leader.advance_time(Duration::from_hours(hours));
    let command = InternalCommand::RecordEvents(Vec::new());
    leader.harness.apply_internal(command).unwrap();
    leader.harness.machine.get_position().index
}

fn query_age_hours(leader: &Leader, node: NodeId, indexes: &[CommitIndex]) -> Vec<u64> {
    let query = GetRepairAges {
        indexes: indexes.to_vec(),
    };
    let ages = leader
        .harness
        .run_query(Identity::Node(node), query)
        .unwrap();
    ages.iter().map(|age| age.as_secs() / 3600).collect()
}

#[test]
fn ages_survive_a_restart_and_start_again_with_a_new_disk() {
    let mut leader = Leader::with_feature_level(FeatureLevel::GUARDED_ERASURE);
    let (node, other_node) = (build_node_id(0, 0), build_node_id(0, 1));
    let indexes = [1, 3, 5].map(|hours| commit_after(&mut leader, hours));
    leader.harness.reopen_database();
    assert_eq!(query_age_hours(&leader, node, &indexes), [8, 5, 0]);

    let event = build_event(Identity::Node(node), Action::ReplaceDisk { node });
    let command = InternalCommand::RecordEvents(vec![event]);
    leader.harness.apply_internal(command).unwrap();
    commit_after(&mut leader, 2);
    assert_eq!(query_age_hours(&leader, node, &indexes), [2, 2, 2]);
    assert_eq!(query_age_hours(&leader, other_node, &indexes), [10, 7, 2]);
    let query = GetRepairAges {
        indexes: Vec::new(),
    };
    assert!(leader.harness.run_query(CALLER, query).is_err());
}

#[test]
fn ages_are_bounded_and_need_feature_level_10() {
    for (level, expected_hours) in [
        (FeatureLevel::LIFECYCLE_AND_ERASURE, 0),
        (FeatureLevel::GUARDED_ERASURE, 99),
    ] {
        let mut leader = Leader::with_feature_level(level);
        let indexes = [1; 120].map(|hours| commit_after(&mut leader, hours));
        let ages = query_age_hours(&leader, build_node_id(0, 0), &indexes[..1]);
        assert_eq!(ages, [expected_hours]);
    }
}

#[test]
fn age_of_a_replacement_starts_with_the_loss_of_its_predecessor() {
    let mut leader = Leader::with_feature_level(FeatureLevel::GUARDED_ERASURE);
    let lost_nodes = list_operator_nodes(3);
    leader.run_for(60, &lost_nodes);
    leader.run_for(7 * 3600, &lost_nodes);
    leader.harness.add_operator(6, None, 3);
    leader.harness.replace_operator(3, 6, 3).unwrap();
    let index = leader.harness.machine.get_position().index;
    leader.start_new_term();
    leader.run_for(3600, &[lost_nodes, list_operator_nodes(6)].concat());
    commit_after(&mut leader, 0);
    assert_eq!(query_age_hours(&leader, build_node_id(6, 0), &[index]), [8]);
    assert_eq!(query_age_hours(&leader, build_node_id(0, 0), &[index]), [1]);
}
