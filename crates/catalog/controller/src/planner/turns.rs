//! Limits the time for which one operator's maintenance excludes that of the others (I17).
//!
//! A turn lasts at most `MAX_MAINTENANCE_SECONDS`. A maintenance continues the operator's last turn
//! unless it follows a pause as long as that turn, so an operator holds at most half of the time.

use coravel_catalog_state::{MaintenanceTurn, MaintenanceTurns, RequestResult, View, ensure_valid};
use coravel_protocol::command::MAX_MAINTENANCE_SECONDS;
use coravel_types::{FeatureLevel, Identity, NodeId};
use std::collections::BTreeSet;

const MAX_TURN_MS: u64 = MAX_MAINTENANCE_SECONDS as u64 * 1000;

/// Returns the turns after `caller` has set the end of the maintenance of `nodes`, or `None` below
/// the feature level that stores them. A maintenance that the Trust starts uses no turn.
pub(super) fn plan_turns(
    view: &View,
    caller: Identity,
    nodes: &BTreeSet<NodeId>,
    end_unix_ms: Option<u64>,
    now_ms: u64,
) -> RequestResult<Option<MaintenanceTurns>> {
    if view.state.map.membership.feature_level < FeatureLevel::LIFECYCLE_AND_ERASURE {
        return Ok(None);
    }
    let mut turns = view.read_maintenance_turns()?;
    if let (Identity::Node(NodeId { operator, .. }), Some(end_unix_ms)) = (caller, end_unix_ms) {
        let new_turn = MaintenanceTurn {
            start_unix_ms: now_ms,
            end_unix_ms,
        };
        let turn = turns.entry(operator).or_insert(new_turn);
        let pause_end_ms = turn.end_unix_ms + turn.end_unix_ms.saturating_sub(turn.start_unix_ms);
        if now_ms >= pause_end_ms {
            *turn = new_turn;
        }
        let max_end_ms = turn.start_unix_ms + MAX_TURN_MS;
        ensure_valid!(
            end_unix_ms <= max_end_ms,
            "the turn of operator {operator} is limited to {MAX_MAINTENANCE_SECONDS} s, of which {} s \
             remain, and its next turn can start in {} s; request a shorter maintenance, or ask the \
             Trust to start it",
            max_end_ms.saturating_sub(now_ms) / 1000,
            pause_end_ms.saturating_sub(now_ms).div_ceil(1000)
        );
        turn.end_unix_ms = turn.end_unix_ms.max(end_unix_ms);
    }
    // A turn ends early with the last maintenance of its operator.
    let mut ends = view.read_maintenance()?;
    ends.extend(
        nodes
            .iter()
            .map(|&node| (node, end_unix_ms.unwrap_or(now_ms))),
    );
    for (&operator, turn) in &mut turns {
        let own_ends = ends.iter().filter(|(node, _)| node.operator == operator);
        let last_end_ms = own_ends.map(|(_, &end)| end).fold(now_ms, u64::max);
        turn.end_unix_ms = turn.end_unix_ms.min(last_end_ms);
    }
    Ok(Some(turns))
}
