//! Stores the cluster map, and applies the commands that change it without a plan.

use super::ApplyTransaction;
use crate::branches::BRANCHES_ROW;
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::lineage::LINEAGE_ROW;
use crate::log_command::OwnerRelease;
use crate::map_store::{find_held_slot, store_map};
use crate::records::WriteOrder;
use crate::rollbacks::{CONFIRMATION_LEVEL, CONFIRMATIONS_ROW, ROLLBACKS_ROW};
use crate::tables::{OPEN_LEASES, UPLOAD_QUEUE};
use coravel_protocol::command::{CatalogPosition, Refusal};
use coravel_protocol::history::{Branch, BranchId};
use coravel_types::*;
use std::sync::Arc;

impl ApplyTransaction {
    /// Edits a copy of the map, and stores it as a new version if `edit` succeeds and changes it.
    pub(super) fn update_map(
        &mut self,
        edit: impl FnOnce(&mut ClusterMap) -> Result<(), Refusal>,
    ) -> RequestResult<()> {
        let mut map = ClusterMap::clone(&self.state.map);
        edit(&mut map)?;
        Ok(self.replace_map(map)?)
    }

    pub(super) fn replace_map(&mut self, mut map: ClusterMap) -> StateResult<()> {
        if map != *self.state.map {
            map.version.index = self.get_index();
            let max_delta_count = self.state.header.limits.max_map_delta_count;
            store_map(&mut self.tables, &self.state.map, &map, max_delta_count)?;
            self.state.map = Arc::new(map);
        }
        Ok(())
    }

    pub(super) fn finish_rebuild(&mut self, operator: OperatorId, granted_at: CommitIndex) {
        let map = &self.state.map;
        if let Some(slot) = find_held_slot(map, operator)
            && map.membership.operators[&operator].granted_at == granted_at
        {
            self.state.header.rebuilding_operators[slot.to_index()] = None;
        }
    }

    /// Ignores each release whose assignment or disk has changed since it was decided (I9).
    pub(super) fn release_owners(&mut self, releases: &[OwnerRelease]) -> RequestResult<()> {
        let mut marker_keys = Vec::new();
        self.update_map(|map| {
            for release in releases {
                let OwnerRelease {
                    group,
                    owner,
                    epoch,
                    disk_incarnation,
                } = *release;
                if let Some(slot) = find_held_slot(map, owner.operator)
                    && map.get_assignment(group, slot) == Some(Assignment { owner, epoch })
                    && map.nodes[&owner].registration.disk_incarnation == disk_incarnation
                {
                    let nodes = map
                        .previous_owners
                        .remove(&(group, slot))
                        .into_iter()
                        .flatten();
                    marker_keys.extend(nodes.map(|node| Key::for_release_marker(group, node)));
                }
            }
            Ok(())
        })?;
        // A start of 0 leaves the marker horizon, which concerns deletions, unchanged.
        let order = WriteOrder {
            start: CommitIndex(0),
            is_conditional: false,
            signature: None,
        };
        for key in marker_keys {
            self.add_marker(&key, order)?;
        }
        Ok(())
    }

    pub(super) fn accept_loss(&mut self, incarnation: CatalogIncarnation) -> RequestResult<()> {
        ensure_valid!(
            incarnation.0 != 0 && incarnation != self.state.header.incarnation,
            "incarnation must be an earlier one, got {incarnation}"
        );
        let index = CommitIndex(u64::MAX);
        Ok(self.extend_lineage(CatalogPosition { incarnation, index })?)
    }

    fn extend_lineage(&mut self, position: CatalogPosition) -> StateResult<()> {
        let mut lineage = self.tables.read_lineage(&self.state.header)?;
        lineage.add_position(position);
        self.tables
            .insert(LINEAGE_ROW.0, &Key::from_integer(LINEAGE_ROW.1), &lineage)
    }

    pub(super) fn start_branch(&mut self, branch: Branch) -> RequestResult<()> {
        self.require_feature_level(FeatureLevel::STRICT_RECOVERY)?;
        let mut branches = self.tables.read_branches()?;
        branches.add_branch(self.get_index(), branch);
        // A leader's retry repeats the branch at a later time.
        if self.get_rules().stores_wall_clock_offset && self.state.branch != branch.id {
            self.state.header.wall_clock_offset_ms =
                branch.started_unix_ms.checked_signed_diff(self.unix_ms);
        }
        self.state.branch = branch.id;
        self.record_branch_second()?;
        Ok(self.tables.insert(
            BRANCHES_ROW.0,
            &Key::from_integer(BRANCHES_ROW.1),
            &branches,
        )?)
    }

    pub(super) fn record_rollback(&mut self, gateway: GatewayId) -> RequestResult<()> {
        self.require_feature_level(FeatureLevel::STRICT_RECOVERY)?;
        let mut reports = self.tables.read_rollback_reports()?;
        reports.insert(gateway, self.get_index());
        self.mark_undated_loss();
        self.tables.insert(
            ROLLBACKS_ROW.0,
            &Key::from_integer(ROLLBACKS_ROW.1),
            &reports,
        )?;
        // A lost commit may have completed any upload, so none is aborted for its age (I13).
        for (key, hospital) in self
            .tables
            .list_rows(UPLOAD_QUEUE, &Key::default(), usize::MAX)?
        {
            if hospital == gateway.hospital {
                self.tables.remove(UPLOAD_QUEUE, &key)?;
            }
        }
        Ok(())
    }

    pub(super) fn confirm_history(
        &mut self,
        gateway: GatewayId,
        branch: BranchId,
        has_new_record: bool,
    ) -> RequestResult<()> {
        self.require_feature_level(CONFIRMATION_LEVEL)?;
        if has_new_record {
            self.mark_restarts_unconfirmable(gateway)?;
        }
        if branch != self.state.branch {
            return Ok(());
        }
        self.confirm_restarts(|_, restart| {
            restart.gateway == gateway && !restart.is_unconfirmable
        })?;
        let mut confirmations = self.tables.read_gateway_indexes(CONFIRMATIONS_ROW)?;
        confirmations.insert(gateway, self.get_index());
        let key = Key::from_integer(CONFIRMATIONS_ROW.1);
        Ok(self
            .tables
            .insert(CONFIRMATIONS_ROW.0, &key, &confirmations)?)
    }

    pub(super) fn start_restored_incarnation(
        &mut self,
        incarnation: CatalogIncarnation,
        restored_unix_ms: u64,
    ) -> RequestResult<()> {
        self.record_restore(restored_unix_ms)?;
        self.start_lost_period(self.get_index())?;
        if self.get_rules().stores_restore_time {
            self.state.header.restored_unix_ms = Some(restored_unix_ms);
        }
        self.tables
            .remove(ROLLBACKS_ROW.0, &Key::from_integer(ROLLBACKS_ROW.1))?;
        self.extend_lineage(CatalogPosition {
            incarnation: self.state.header.incarnation,
            index: CommitIndex(self.get_index().0 - 1),
        })?;
        // A lost commit may have completed any upload, so none is aborted for its age (I13).
        self.tables.remove_rows(UPLOAD_QUEUE, &Key::default())?;
        self.start_incarnation(incarnation)
    }

    pub(super) fn start_incarnation(
        &mut self,
        incarnation: CatalogIncarnation,
    ) -> RequestResult<()> {
        if incarnation == self.state.header.incarnation {
            return Ok(());
        }
        let epoch = self.get_index();
        self.state.header.incarnation = incarnation;
        self.state.header.incarnation_started_at = epoch;
        self.tables.remove_rows(OPEN_LEASES, &Key::default())?;
        self.update_map(|map| {
            map.version.incarnation = incarnation;
            for assignment in map.groups.iter_mut().flatten() {
                assignment.epoch = epoch;
            }
            Ok(())
        })
    }
}
