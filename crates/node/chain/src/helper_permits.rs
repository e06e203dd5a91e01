//! Shares a helper's streams between operators (I17).
//!
//! A plan is not signed, so a party can name any target and have honest helpers call on its
//! behalf. It cannot leave its own slot out of such a plan. So each omitted slot has a reserve.

use crate::plan::{CertifiedPlan, PARTY_COUNT};
use coravel_transport::{FairQuota, QuotaPermit};
use coravel_types::{Identity, SLOT_COUNT, Slot};

/// Each of the five reserves that a helper can use has one part in this many.
const RESERVE_DIVISOR: usize = 20;

pub(crate) struct HelperPermits {
    shared: FairQuota,
    /// Indexed by the slot that a plan omits.
    reserves: [FairQuota; SLOT_COUNT],
}

impl HelperPermits {
    pub fn new(stream_count: usize) -> Self {
        let reserve = stream_count / RESERVE_DIVISOR;
        Self {
            shared: FairQuota::new(stream_count - PARTY_COUNT * reserve),
            reserves: std::array::from_fn(|_| FairQuota::new(reserve)),
        }
    }

    pub fn try_acquire(&self, caller: Identity, plan: &CertifiedPlan) -> Option<QuotaPermit> {
        let is_omitted = |slot| (0..PARTY_COUNT).all(|index| plan.get_party(index).slot != slot);
        self.shared.try_acquire(caller, 1).or_else(|| {
            let omitted_index = Slot::ALL.into_iter().position(is_omitted)?;
            self.reserves[omitted_index].try_acquire(caller, 1)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::get_node;
    use crate::plan::tests::certify_parties;

    #[test]
    fn plans_with_one_operator_leave_streams_to_the_plans_without_it() {
        let permits = HelperPermits::new(512);
        let try_acquire = |parties: [u32; PARTY_COUNT]| {
            let plan = certify_parties(parties.map(get_node)).unwrap();
            permits.try_acquire(Identity::Node(get_node(parties[1])), &plan)
        };
        // The helper has slot 0. Slot 4 is in every plan, and has each other slot call the helper.
        let plans = [
            [0, 1, 2, 4, 5],
            [0, 2, 3, 4, 5],
            [0, 3, 1, 4, 5],
            [0, 4, 1, 2, 5],
        ];
        let held: Vec<_> = (plans.into_iter())
            .flat_map(|parties| std::iter::from_fn(move || try_acquire(parties)))
            .collect();
        assert!(held.len() > 384, "count={}", held.len());
        assert!(try_acquire([0, 1, 2, 3, 5]).is_some());
    }
}
