//! The keys and buckets that this replica's unapplied log entries can change (journal/isolation.md).
//!
//! Only a mutation changes what a lookup returns. So the leader need not apply an entry before it
//! answers a lookup of another key. This module does no I/O.

use crate::ticket_queue::Resource;
use coravel_protocol::command::ObjectName;
use coravel_types::HospitalId;
use std::collections::VecDeque;

/// Ascends in the order in which entries are handed to Raft.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct EntryNumber(u64);

#[derive(Default)]
pub struct PendingKeys {
    last_number: EntryNumber,
    /// Oldest first. Each list is sorted.
    entries: VecDeque<(EntryNumber, Vec<Resource>)>,
}

impl PendingKeys {
    /// Call before the entry is handed to Raft, with the scopes of its mutations.
    pub fn add_entry(&mut self, mut resources: Vec<Resource>) -> EntryNumber {
        self.last_number.0 += 1;
        if !resources.is_empty() {
            resources.sort_unstable();
            self.entries.push_back((self.last_number, resources));
        }
        self.last_number
    }

    /// Each earlier entry has then been applied too, or can never commit. A failed proposal shows neither.
    pub fn record_applied_entry(&mut self, number: EntryNumber) {
        self.entries.retain(|(pending, _)| *pending > number);
    }

    pub fn may_change_object(&self, hospital: HospitalId, name: &ObjectName) -> bool {
        let key = Resource::for_key(hospital, &name.bucket, &name.key);
        let bucket = Resource::for_bucket(hospital, &name.bucket);
        self.entries.iter().any(|(_, resources)| {
            resources.binary_search(&key).is_ok() || resources.binary_search(&bucket).is_ok()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_protocol::ticket::TicketScope;

    #[test]
    fn object_is_pending_until_its_entry_or_a_later_one_is_applied() {
        let names =
            [("scans", "a"), ("scans", "b"), ("other", "a")].map(|(bucket, key)| ObjectName {
                bucket: bucket.into(),
                key: key.into(),
            });
        let (hospital, mut keys) = (HospitalId(1), PendingKeys::default());
        let list_pending = |keys: &PendingKeys| {
            names
                .each_ref()
                .map(|name| keys.may_change_object(hospital, name))
        };
        let first = keys.add_entry(Resource::list_for_scope(
            HospitalId(2),
            &TicketScope::for_key(&names[1]),
        ));
        let second = keys.add_entry(Resource::list_for_scope(
            hospital,
            &TicketScope::for_key(&names[0]),
        ));
        keys.add_entry(Resource::list_for_scope(
            hospital,
            &TicketScope::Bucket("other".into()),
        ));
        let last = keys.add_entry(Vec::new());
        keys.record_applied_entry(first);
        assert_eq!(list_pending(&keys), [true, false, true]);
        keys.record_applied_entry(second);
        assert_eq!(list_pending(&keys), [false, false, true]);
        keys.record_applied_entry(last);
        assert_eq!(list_pending(&keys), [false; 3]);
    }
}
