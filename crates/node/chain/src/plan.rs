//! The checks that every party applies to a plan (I5). No I/O.

use crate::batch::MAX_BATCH_ITEM_COUNT;
use coravel_protocol::node::{MaskCipher, RepairPlan};
use coravel_reprojection::TermFilter;
use coravel_rpc::{CertificationError, CertifiedNode};
use coravel_types::{
    BatchItem, ClusterMap, GroupId, Identity, NodeId, ProjectionHeader, SegmentDescriptor,
    SegmentId, Slot, SlotSet,
};
use std::ops::Range;

pub const HELPER_COUNT: usize = 4;
/// The target's position in a plan. Helpers have the positions before it.
pub(crate) const TARGET_POSITION: usize = HELPER_COUNT;
pub(crate) const PARTY_COUNT: usize = HELPER_COUNT + 1;

#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    #[error(transparent)]
    Uncertified(#[from] CertificationError),
    #[error("the plan's five parties have only {0} distinct slots")]
    RepeatedSlot(usize),
    #[error("the plan's target {target} does not own placement group {group}")]
    TargetNotOwner { target: NodeId, group: GroupId },
    #[error(
        "the plan's helper {helper} is neither the owner nor a previous owner of group {group}"
    )]
    HelperNotSource { helper: NodeId, group: GroupId },
    #[error("a batch must have 1 to {MAX_BATCH_ITEM_COUNT} items, got {0}")]
    ItemCount(usize),
    #[error("segment {segment} is not in the batch's placement group {group}")]
    WrongGroup { segment: SegmentId, group: GroupId },
    #[error("stripes={stripes:?} is empty or outside 0..{stripe_count}")]
    InvalidStripes {
        stripes: Range<u16>,
        stripe_count: usize,
    },
    #[error("{caller} is not the owner of group {group} in slot {slot}")]
    CallerNotOwner {
        caller: Identity,
        group: GroupId,
        slot: Slot,
    },
    #[error("node {0} is not a helper of the plan")]
    NotHelper(NodeId),
    #[error("the caller is {caller}, not the helper's successor, node {successor}")]
    WrongCaller { caller: Identity, successor: NodeId },
    #[error("the plan describes {expected:?}, but the stored header is {stored:?}")]
    WrongHeader {
        expected: ProjectionHeader,
        stored: ProjectionHeader,
    },
    #[error("no mask can be shared with node {peer}: {cause}")]
    MaskKey {
        peer: NodeId,
        cause: coravel_pki::PkiError,
    },
    #[error("this process's credentials have no mask key")]
    NoMaskSecret,
}

/// Returns the one placement group of `items`, if each is a nonempty range of its segment.
pub(crate) fn check_items(items: &[BatchItem]) -> Result<GroupId, PlanError> {
    if !(1..=MAX_BATCH_ITEM_COUNT).contains(&items.len()) {
        return Err(PlanError::ItemCount(items.len()));
    }
    let group = items[0].segment.id.group;
    for BatchItem { segment, stripes } in items {
        check_group(segment.id, group)?;
        let stripe_count = segment.geometry.get_stripe_count();
        if stripes.is_empty() || usize::from(stripes.end) > stripe_count {
            return Err(PlanError::InvalidStripes {
                stripes: stripes.clone(),
                stripe_count,
            });
        }
    }
    Ok(group)
}

fn check_group(segment: SegmentId, group: GroupId) -> Result<(), PlanError> {
    if segment.group != group {
        return Err(PlanError::WrongGroup { segment, group });
    }
    Ok(())
}

/// Permits a raw copy only to the current owner of `group` in `own_slot` (I7).
pub(crate) fn authorize_copy(
    map: &ClusterMap,
    group: GroupId,
    own_slot: Slot,
    caller: Identity,
    certify_node: impl Fn(NodeId) -> Result<CertifiedNode, CertificationError>,
) -> Result<(), PlanError> {
    match caller {
        Identity::Node(node)
            if map.get_owner(group, own_slot) == Some(node)
                && certify_node(node)?.slot == own_slot =>
        {
            Ok(())
        }
        _ => Err(PlanError::CallerNotOwner {
            caller,
            group,
            slot: own_slot,
        }),
    }
}

/// A false geometry would misalign the masks and the terms.
pub(crate) fn check_header(
    expected: ProjectionHeader,
    stored: ProjectionHeader,
) -> Result<(), PlanError> {
    if stored != expected {
        return Err(PlanError::WrongHeader { expected, stored });
    }
    Ok(())
}

/// A plan whose parties have five distinct certified slots, whose target owns the segment's
/// placement group, and whose helpers own it or have not been released from it.
#[derive(Clone, Debug)]
pub(crate) struct CertifiedPlan {
    plan: RepairPlan,
    parties: [CertifiedNode; PARTY_COUNT],
    mask_cipher: MaskCipher,
}

impl CertifiedPlan {
    /// `certify_node` returns a node's slot and key from signatures, never from the plan.
    pub fn certify_plan(
        plan: RepairPlan,
        map: &ClusterMap,
        certify_node: impl Fn(NodeId) -> Result<CertifiedNode, CertificationError>,
    ) -> Result<Self, PlanError> {
        let [first, second, third, fourth, target] = plan.parties.map(certify_node);
        let parties = [first?, second?, third?, fourth?, target?];
        let slot_count = parties
            .iter()
            .map(|party| party.slot)
            .collect::<SlotSet>()
            .count_slots();
        if slot_count != PARTY_COUNT {
            return Err(PlanError::RepeatedSlot(slot_count));
        }
        let (target, group) = (parties[TARGET_POSITION], plan.segment.id.group);
        if map.get_owner(group, target.slot) != Some(target.id) {
            return Err(PlanError::TargetNotOwner {
                target: target.id,
                group,
            });
        }
        // Otherwise the keys of any four nodes in four slots would extract the other projections
        // of every group that one of them owns.
        for CertifiedNode { id, slot, .. } in parties {
            if !map.list_sources(group, slot).any(|source| source == id) {
                return Err(PlanError::HelperNotSource { helper: id, group });
            }
        }
        Ok(Self {
            plan,
            parties,
            mask_cipher: MaskCipher::default(),
        })
    }

    pub fn with_mask_cipher(self, mask_cipher: MaskCipher) -> Self {
        Self {
            mask_cipher,
            ..self
        }
    }

    pub fn get_mask_cipher(&self) -> MaskCipher {
        self.mask_cipher
    }

    /// Returns the plan for another segment of the same placement group.
    pub fn with_segment(&self, segment: SegmentDescriptor) -> Result<Self, PlanError> {
        check_group(segment.id, self.plan.segment.id.group)?;
        Ok(Self {
            plan: RepairPlan {
                segment,
                ..self.plan
            },
            ..*self
        })
    }

    pub fn get_target_slot(&self) -> Slot {
        self.parties[TARGET_POSITION].slot
    }

    /// Returns the one slot that has no party.
    pub fn get_omitted_slot(&self) -> Slot {
        let is_omitted = |slot: &Slot| self.parties.iter().all(|party| party.slot != *slot);
        Slot::ALL
            .into_iter()
            .find(is_omitted)
            .expect("a plan has five of six slots")
    }

    pub fn get_plan(&self) -> &RepairPlan {
        &self.plan
    }

    pub fn get_party(&self, position: usize) -> CertifiedNode {
        self.parties[position]
    }

    /// Returns the header of the projection that the party at `position` holds or restores.
    pub fn get_header(&self, position: usize) -> ProjectionHeader {
        self.plan.segment.to_header(self.parties[position].slot)
    }

    /// Returns the position of `helper`, if `caller` is its successor.
    pub fn authorize_caller(&self, helper: NodeId, caller: Identity) -> Result<usize, PlanError> {
        let position = self.plan.parties[..HELPER_COUNT]
            .iter()
            .position(|&party| party == helper);
        let position = position.ok_or(PlanError::NotHelper(helper))?;
        let successor = self.plan.parties[position + 1];
        if caller == Identity::Node(successor) {
            Ok(position)
        } else {
            Err(PlanError::WrongCaller { caller, successor })
        }
    }

    /// Returns the filter of the helper at `position`, if `stored` is the header that the plan
    /// describes.
    pub fn derive_filter(
        &self,
        position: usize,
        stored: ProjectionHeader,
    ) -> Result<TermFilter, PlanError> {
        check_header(self.get_header(position), stored)?;
        let other_helpers =
            [1, 2, 3].map(|step| self.parties[(position + step) % HELPER_COUNT].slot);
        let filter = TermFilter::new(
            stored.slot,
            other_helpers,
            self.parties[TARGET_POSITION].slot,
        );
        Ok(filter.expect("certify_plan checked that the slots are distinct"))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::fixtures::{build_map, build_segment, get_node};
    use coravel_types::{Geometry, MaskPublicKey};

    pub fn certify_parties(parties: [NodeId; PARTY_COUNT]) -> Result<CertifiedPlan, PlanError> {
        let plan = RepairPlan {
            segment: build_segment(),
            parties,
            nonce: [0; 32],
        };
        CertifiedPlan::certify_plan(plan, &build_map(), |id| {
            let slot = Slot::ALL.get(id.operator.0 as usize);
            let slot = *slot.ok_or(CertificationError::NoGrant(id.operator))?;
            Ok(CertifiedNode {
                id,
                slot,
                mask_public_key: MaskPublicKey([1; 32]),
            })
        })
    }

    #[test]
    fn parties_need_five_certified_slots_and_to_hold_the_group() {
        let [n0, n1, n2, n3, _, n5, uncertified] = std::array::from_fn(|i| get_node(i as u32));
        let get_sibling = |node| NodeId { index: 1, ..node };
        assert!(certify_parties([n0, n1, n2, n3, n5]).is_ok());
        for parties in [
            [n0, n1, n2, get_sibling(n0), n5],
            [n0, n1, n2, get_sibling(n5), n5],
        ] {
            assert!(matches!(
                certify_parties(parties),
                Err(PlanError::RepeatedSlot(4))
            ));
        }
        let result = certify_parties([n0, n1, n2, uncertified, n5]);
        assert!(matches!(result, Err(PlanError::Uncertified(_))));
        let result = certify_parties([n0, n1, n2, n3, get_sibling(n5)]);
        assert!(matches!(result, Err(PlanError::TargetNotOwner { .. })));
        let result = certify_parties([n0, get_sibling(n1), n2, n3, n5]);
        assert!(matches!(result, Err(PlanError::HelperNotSource { .. })));
    }

    #[test]
    fn only_the_successor_may_call_a_helper() {
        let slot_indexes = [3, 1, 0, 2, 5];
        let plan = certify_parties(slot_indexes.map(get_node)).unwrap();
        for (helper, caller) in (0..6).flat_map(|helper| (0..6).map(move |caller| (helper, caller)))
        {
            let position =
                plan.authorize_caller(get_node(helper), Identity::Node(get_node(caller)));
            assert_eq!(
                position.ok(),
                slot_indexes
                    .windows(2)
                    .position(|pair| pair == [helper, caller])
            );
        }
        assert!(plan.authorize_caller(get_node(2), Identity::Admin).is_err());
    }

    #[test]
    fn items_must_be_nonempty_ranges_of_one_group() {
        let item = BatchItem::from_segment(build_segment());
        let check_count = |count| check_items(&vec![item.clone(); count]).is_ok();
        assert_eq!(
            [0, 1, 256, 257].map(check_count),
            [false, true, true, false]
        );
        let end = item.stripes.end;
        for (start, end) in [(1, 1), (2, 1), (0, end + 1), (end, end + 1)] {
            let invalid = BatchItem {
                stripes: start..end,
                ..item
            };
            let result = check_items(&[item.clone(), invalid]);
            assert!(matches!(result, Err(PlanError::InvalidStripes { .. })));
        }
        let mut other = item.clone();
        other.segment.id.group = GroupId(1);
        let plan = certify_parties([0, 1, 2, 3, 5].map(get_node)).unwrap();
        assert!(plan.with_segment(other.segment).is_err());
        assert!(matches!(
            check_items(&[item, other]),
            Err(PlanError::WrongGroup { .. })
        ));
    }

    #[test]
    fn stored_header_must_equal_the_plan() {
        let plan = certify_parties([0, 1, 2, 3, 5].map(get_node)).unwrap();
        let header = plan.get_header(1);
        assert!(plan.derive_filter(1, header).is_ok());
        assert!(plan.derive_filter(2, header).is_err());
        let geometry = Geometry::from_sizes(4096, 11_000, 100).unwrap();
        assert!(
            plan.derive_filter(1, ProjectionHeader { geometry, ..header })
                .is_err()
        );
    }
}
