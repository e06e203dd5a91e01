//! When the requests of this leader's tickets were sent, by key (I11, journal/write-order.md).
//!
//! A delayed write must not undo one that was sent after its fence. If no such request has had a
//! ticket for its key, it may follow all that have. This module does no I/O.

use crate::ticket_queue::Resource;
use coravel_protocol::ticket::{TicketScope, TicketTime};
use coravel_types::HospitalId;
use std::collections::HashMap;

/// The history has between one and two times this many of the latest keys, in about 9 MB.
const GENERATION_SIZE: usize = 200_000;

/// Every result is an upper bound. A forgotten key or a collision of hashes only raises it.
#[derive(Default)]
pub struct SendHistory {
    current: HashMap<Resource, TicketTime>,
    previous: HashMap<Resource, TicketTime>,
    /// The bound for all keys: the leader's first ticket, or the latest time that has been forgotten.
    floor: Option<TicketTime>,
}

impl SendHistory {
    /// Call for every ticket, in their order. Its request was sent by `send_time`. Returns
    /// `TicketGrant::last_send_time`.
    pub fn record_ticket(
        &mut self,
        hospital: HospitalId,
        scope: &TicketScope,
        ticket_time: TicketTime,
        send_time: TicketTime,
    ) -> Option<TicketTime> {
        let floor = *self.floor.get_or_insert(ticket_time);
        let (resource, last_send_time) = match scope {
            TicketScope::Keys { bucket, keys } if keys.len() == 1 => {
                let key = Resource::for_key(hospital, bucket, &keys[0]);
                let resources = [key, Resource::for_bucket(hospital, bucket)];
                let times = resources.iter().flat_map(|resource| {
                    [&self.current, &self.previous].map(|times| times.get(resource))
                });
                (key, times.flatten().copied().chain([floor]).max())
            }
            TicketScope::Completion(name, _) => {
                (Resource::for_key(hospital, &name.bucket, &name.key), None)
            }
            // One entry stands for all keys, so that large deletions do not displace the others.
            TicketScope::Keys { bucket, .. } | TicketScope::Bucket(bucket) => {
                (Resource::for_bucket(hospital, bucket), None)
            }
            TicketScope::Part { .. } | TicketScope::Upload(_) | TicketScope::Setting(_) => {
                return None;
            }
        };
        let time = self.current.entry(resource).or_default();
        *time = send_time.max(*time);
        if self.current.len() == GENERATION_SIZE {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.floor = self
                .current
                .drain()
                .map(|(_, time)| time)
                .chain([floor])
                .max();
        }
        last_send_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_protocol::command::ObjectName;
    use coravel_types::UploadId;

    fn build_scope(keys: &[&str]) -> TicketScope {
        TicketScope::Keys {
            bucket: "scans".into(),
            keys: keys.iter().map(|&key| key.into()).collect(),
        }
    }

    fn record_ticket(
        history: &mut SendHistory,
        scope: &TicketScope,
        send_time: u64,
    ) -> Option<u64> {
        let (ticket_time, send_time) = (TicketTime(send_time + 10), TicketTime(send_time));
        let time = history.record_ticket(HospitalId(1), scope, ticket_time, send_time);
        time.map(|time| time.0)
    }

    #[test]
    fn result_covers_every_ticket_that_can_change_the_key() {
        let (bucket, key) = ("scans".into(), "a".into());
        let completion = TicketScope::Completion(ObjectName { bucket, key }, UploadId([0; 16]));
        for (scope, expected) in [
            (build_scope(&["a"]), 500),
            (build_scope(&["b", "a"]), 500),
            (completion, 500),
            (TicketScope::Bucket("scans".into()), 500),
            (TicketScope::Bucket("other".into()), 200),
            (build_scope(&["b"]), 200),
        ] {
            let (history, key) = (&mut SendHistory::default(), &build_scope(&["a"]));
            assert_eq!(record_ticket(history, key, 100), Some(110));
            record_ticket(history, &scope, 500);
            record_ticket(history, key, 200);
            assert_eq!(
                record_ticket(history, key, 900),
                Some(expected),
                "{scope:?}"
            );
        }
    }

    #[test]
    fn forgotten_key_raises_the_result_for_all_keys() {
        let history = &mut SendHistory::default();
        record_ticket(history, &build_scope(&["first"]), 0);
        record_ticket(history, &build_scope(&["a"]), 500);
        for index in 0..3 * GENERATION_SIZE {
            record_ticket(history, &build_scope(&[&index.to_string()]), 100);
            assert!(history.current.len() + history.previous.len() < 2 * GENERATION_SIZE);
            if index == GENERATION_SIZE {
                assert_eq!(record_ticket(history, &build_scope(&["b"]), 0), Some(10));
                assert_eq!(record_ticket(history, &build_scope(&["a"]), 0), Some(500));
            }
        }
        assert_eq!(record_ticket(history, &build_scope(&["c"]), 0), Some(500));
    }
}
