//! The leader's open tickets, which make it log conflicting mutations in ticket order.
//!
//! The queue only prevents refusals: the state machine checks every mutation's fence. So it is
//! kept in memory, and a ticket that it has dropped stays valid. This module does no I/O.

use coravel_protocol::command::{Operation, SettingName};
use coravel_protocol::ticket::{MAX_TICKET_AGE, TICKET_TIMEOUT, TicketScope, TicketTime};
use coravel_types::{GatewayId, HospitalId, UploadId};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Instant;

/// Bounds the memory of one hospital's open tickets. Its further tickets delay no mutation.
const MAX_RESOURCES_PER_HOSPITAL: usize = 1 << 17;

#[derive(Hash)]
enum ResourceName<'a> {
    Key(&'a str, &'a str),
    Part(UploadId, u16),
    Upload(UploadId),
    Setting(&'a SettingName),
    Bucket(&'a str),
}

/// The hash of something that a mutation can write or discard. A collision only causes a delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Resource(u64);

impl Resource {
    fn new(hospital: HospitalId, name: ResourceName) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self(HASHER.hash_one((hospital, name)))
    }

    pub fn for_key(hospital: HospitalId, bucket: &str, key: &str) -> Self {
        Self::new(hospital, ResourceName::Key(bucket, key))
    }

    pub fn for_bucket(hospital: HospitalId, bucket: &str) -> Self {
        Self::new(hospital, ResourceName::Bucket(bucket))
    }

    pub fn list_for_scope(hospital: HospitalId, scope: &TicketScope) -> Vec<Self> {
        use ResourceName::*;
        let hash_name = |name| Self::new(hospital, name);
        match scope {
            TicketScope::Keys { bucket, keys } => {
                let names = keys.iter().map(|key| Key(bucket, key));
                names.map(hash_name).collect()
            }
            &TicketScope::Part {
                upload,
                part_number,
            } => vec![hash_name(Part(upload, part_number))],
            TicketScope::Upload(upload) => vec![hash_name(Upload(*upload))],
            TicketScope::Completion(name, upload) => {
                let key = Key(&name.bucket, &name.key);
                vec![hash_name(key), hash_name(Upload(*upload))]
            }
            TicketScope::Setting(name) => vec![hash_name(Setting(name))],
            TicketScope::Bucket(bucket) => vec![hash_name(Bucket(bucket))],
        }
    }

    /// Returns the resources whose mutations `operation` would refuse if it committed before them:
    /// its own, and the upload and bucket whose removal discards what it writes.
    pub fn list_for_operation(hospital: HospitalId, operation: &Operation) -> Vec<Self> {
        let (upload, bucket) = match operation {
            Operation::PutPart { name, upload, .. } => (Some(*upload), Some(&name.bucket)),
            Operation::CreateUpload { name, .. } => (None, Some(&name.bucket)),
            Operation::SetSetting { name, .. } => (None, name.bucket.as_ref()),
            _ => (None, None),
        };
        let parents = [
            upload.map(ResourceName::Upload),
            bucket.map(|bucket| ResourceName::Bucket(bucket)),
        ];
        let mut resources = Self::list_for_scope(hospital, &TicketScope::for_operation(operation));
        resources.extend(
            parents
                .into_iter()
                .flatten()
                .map(|name| Self::new(hospital, name)),
        );
        resources
    }
}

struct OpenTicket<W> {
    gateway: GatewayId,
    resources: Vec<Resource>,
    issued_at: Instant,
    expires_at: Instant,
    watchers: Vec<W>,
}

/// A `W` belongs to a waiting mutation. It is dropped when the ticket that it watches is closed.
pub struct TicketQueue<W> {
    last_time: TicketTime,
    tickets: BTreeMap<TicketTime, OpenTicket<W>>,
    by_resource: BTreeSet<(Resource, TicketTime)>,
    resource_counts: BTreeMap<HospitalId, usize>,
    next_sweep_at: Instant,
}

impl<W> TicketQueue<W> {
    /// Every ticket exceeds `last_time`.
    pub fn new(last_time: TicketTime, now: Instant) -> Self {
        Self {
            last_time,
            tickets: BTreeMap::new(),
            by_resource: BTreeSet::new(),
            resource_counts: BTreeMap::new(),
            next_sweep_at: now,
        }
    }

    pub fn get_last_time(&self) -> TicketTime {
        self.last_time
    }

    pub fn issue_ticket(
        &mut self,
        gateway: GatewayId,
        resources: Vec<Resource>,
        catalog_time: TicketTime,
        now: Instant,
    ) -> TicketTime {
        self.remove_expired_tickets(now);
        let time = catalog_time.max(TicketTime(self.last_time.0 + 1));
        self.last_time = time;
        let count = self.resource_counts.entry(gateway.hospital).or_default();
        if resources.is_empty() || *count + resources.len() > MAX_RESOURCES_PER_HOSPITAL {
            return time;
        }
        *count += resources.len();
        let entries = resources.iter().map(|&resource| (resource, time));
        self.by_resource.extend(entries);
        let ticket = OpenTicket {
            gateway,
            resources,
            issued_at: now,
            expires_at: now + TICKET_TIMEOUT,
            watchers: Vec::new(),
        };
        self.tickets.insert(time, ticket);
        time
    }

    /// Lets later mutations pass a ticket whose own is logged, until `resume_ticket`.
    pub fn suspend_ticket(&mut self, gateway: GatewayId, time: TicketTime) {
        let ticket = self.tickets.get_mut(&time);
        if let Some(ticket) = ticket.filter(|ticket| ticket.gateway == gateway) {
            ticket.watchers.clear();
            for &resource in &ticket.resources {
                self.by_resource.remove(&(resource, time));
            }
        }
    }

    /// Has no effect on a ticket that its gateway has released meanwhile.
    pub fn resume_ticket(&mut self, gateway: GatewayId, time: TicketTime, now: Instant) {
        let ticket = self.tickets.get_mut(&time);
        if let Some(ticket) = ticket.filter(|ticket| ticket.gateway == gateway) {
            ticket.expires_at = now + TICKET_TIMEOUT;
            let entries = ticket.resources.iter().map(|&resource| (resource, time));
            self.by_resource.extend(entries);
        }
    }

    /// Restarts the timeout of a ticket whose mutation is being prepared.
    pub fn renew_ticket(&mut self, gateway: GatewayId, time: TicketTime, now: Instant) {
        if let Some(ticket) = self.find_own_ticket(gateway, time) {
            let expires_at = (now + TICKET_TIMEOUT).min(ticket.issued_at + MAX_TICKET_AGE);
            ticket.expires_at = expires_at.max(ticket.expires_at);
        }
    }

    pub fn release_ticket(&mut self, gateway: GatewayId, time: TicketTime) {
        if self.find_own_ticket(gateway, time).is_some() {
            self.remove_ticket(time);
        }
    }

    /// Returns `None` if a mutation with the ticket `time` that writes `resources` may be logged.
    /// Otherwise watches its nearest predecessor, and returns when that expires. Restarts the
    /// timeout of `time` at any age, so that waiting mutations keep their order.
    pub fn poll_mutation(
        &mut self,
        gateway: GatewayId,
        time: TicketTime,
        resources: &[Resource],
        now: Instant,
        create_watcher: impl FnOnce() -> W,
    ) -> Option<Instant> {
        if let Some(ticket) = self.find_own_ticket(gateway, time) {
            ticket.expires_at = now + TICKET_TIMEOUT;
        }
        let find_predecessor = |&resource| {
            let range = (resource, TicketTime(0))..(resource, time);
            let mut times = self.by_resource.range(range).map(|&(_, time)| time);
            times.rfind(|time| self.tickets[time].expires_at > now)
        };
        let predecessor = resources.iter().filter_map(find_predecessor).max()?;
        let predecessor = self.tickets.get_mut(&predecessor)?;
        predecessor.watchers.push(create_watcher());
        Some(predecessor.expires_at)
    }

    fn find_own_ticket(
        &mut self,
        gateway: GatewayId,
        time: TicketTime,
    ) -> Option<&mut OpenTicket<W>> {
        let ticket = self.tickets.get_mut(&time);
        ticket.filter(|ticket| ticket.gateway == gateway)
    }

    fn remove_ticket(&mut self, time: TicketTime) {
        let ticket = self.tickets.remove(&time).expect("the ticket is open");
        for &resource in &ticket.resources {
            self.by_resource.remove(&(resource, time));
        }
        let count = self.resource_counts.entry(ticket.gateway.hospital);
        count.and_modify(|count| *count -= ticket.resources.len());
    }

    fn remove_expired_tickets(&mut self, now: Instant) {
        if now < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = now + TICKET_TIMEOUT;
        let tickets = self.tickets.iter();
        let expired = tickets.filter(|(_, ticket)| ticket.expires_at <= now);
        for time in Vec::from_iter(expired.map(|(&time, _)| time)) {
            self.remove_ticket(time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_protocol::command::{ObjectName, Precondition};
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::rc::Rc;
    use std::time::Duration;

    const GATEWAY: GatewayId = GatewayId {
        hospital: HospitalId(1),
        index: 0,
    };

    /// A watcher is woken once its `Rc` has no other owner.
    type Queue = TicketQueue<Rc<()>>;

    fn issue_ticket(queue: &mut Queue, resources: &[Resource], now: Instant) -> TicketTime {
        queue.issue_ticket(GATEWAY, resources.to_vec(), TicketTime(0), now)
    }

    fn is_delayed(
        queue: &mut Queue,
        time: TicketTime,
        resources: &[Resource],
        now: Instant,
    ) -> bool {
        let expiry = queue.poll_mutation(GATEWAY, time, resources, now, Rc::default);
        expiry.is_some()
    }

    struct Write {
        time: TicketTime,
        resources: Vec<Resource>,
        /// `None` until the mutation has reached the leader.
        watcher: Option<Rc<()>>,
    }

    #[test]
    fn conflicting_mutations_are_logged_in_ticket_order_and_no_wakeup_is_lost() {
        for seed in 0..200 {
            let (mut random, now) = (StdRng::seed_from_u64(seed), Instant::now());
            let (mut queue, mut writes) = (Queue::new(TicketTime(0), now), Vec::new());
            let mut last_logged = BTreeMap::new();
            for step in 0.. {
                if step < 200 && (writes.is_empty() || random.random_bool(0.4)) {
                    let count = random.random_range(1..3);
                    let resources =
                        Vec::from_iter((0..count).map(|_| Resource(random.random_range(0..5))));
                    let time = issue_ticket(&mut queue, &resources, now);
                    let watcher = None;
                    writes.push(Write {
                        time,
                        resources,
                        watcher,
                    });
                    continue;
                }
                if writes.is_empty() {
                    break;
                }
                let is_awake = |&index: &usize| {
                    let watcher = writes[index].watcher.as_ref();
                    watcher.is_none_or(|watcher| Rc::strong_count(watcher) == 1)
                };
                let awake = Vec::from_iter((0..writes.len()).filter(is_awake));
                assert!(!awake.is_empty(), "seed={seed}: every mutation waits");
                let index = awake[random.random_range(0..awake.len())];
                let Write {
                    time,
                    resources,
                    watcher,
                } = &mut writes[index];
                if random.random_bool(0.9) {
                    let create_watcher = || watcher.insert(Rc::default()).clone();
                    if queue
                        .poll_mutation(GATEWAY, *time, resources, now, create_watcher)
                        .is_some()
                    {
                        continue;
                    }
                    for &resource in &*resources {
                        assert!(
                            last_logged.insert(resource, *time) <= Some(*time),
                            "seed={seed}"
                        );
                    }
                }
                queue.release_ticket(GATEWAY, writes.swap_remove(index).time);
            }
            assert!(queue.tickets.is_empty() && queue.by_resource.is_empty());
            assert_eq!(queue.resource_counts[&GATEWAY.hospital], 0);
        }
    }

    #[test]
    fn ticket_expires_after_its_last_renewal_or_at_its_maximum_age() {
        for (renewal_count, expected_s) in [(0, 5), (3, 8), (60, 30)] {
            let (start, resources) = (Instant::now(), [Resource(1)]);
            let mut queue = Queue::new(TicketTime(0), start);
            let [first, second] = [(); 2].map(|()| issue_ticket(&mut queue, &resources, start));
            let expiry_s = (1..).find(|&second_count| {
                let now = start + Duration::from_secs(second_count);
                if second_count <= renewal_count {
                    queue.renew_ticket(GATEWAY, first, now);
                }
                !is_delayed(&mut queue, second, &resources, now)
            });
            assert_eq!(expiry_s, Some(expected_s));
            let now = start + Duration::from_secs(expected_s);
            let third = issue_ticket(&mut queue, &resources, now);
            assert!(
                is_delayed(&mut queue, third, &resources, now),
                "a waiting ticket expired"
            );
            assert_eq!(Vec::from_iter(queue.tickets.into_keys()), [second, third]);
        }
    }

    #[test]
    fn resumed_ticket_delays_later_ones_unless_it_was_released_or_has_expired() {
        let (now, resources) = (Instant::now(), [Resource(0)]);
        for (is_released, elapsed, expected) in [
            (false, Duration::ZERO, true),
            (true, Duration::ZERO, false),
            (false, TICKET_TIMEOUT, false),
        ] {
            let mut queue = Queue::new(TicketTime(0), now);
            let [first, second] = [(); 2].map(|()| issue_ticket(&mut queue, &resources, now));
            let watcher = Rc::new(());
            queue.poll_mutation(GATEWAY, second, &resources, now, || watcher.clone());
            assert_eq!(Rc::strong_count(&watcher), 2);
            queue.suspend_ticket(GATEWAY, first);
            assert_eq!(Rc::strong_count(&watcher), 1);
            assert!(!is_delayed(&mut queue, second, &resources, now));
            if is_released {
                queue.release_ticket(GATEWAY, first);
            }
            queue.resume_ticket(GATEWAY, first, now);
            assert!(!is_delayed(&mut queue, first, &resources, now));
            assert_eq!(
                is_delayed(&mut queue, second, &resources, now + elapsed),
                expected
            );
        }
    }

    #[test]
    fn only_its_gateway_releases_a_ticket_and_a_hospital_has_a_limit() {
        let (now, resources) = (Instant::now(), [Resource(0)]);
        let mut queue = Queue::new(TicketTime(0), now);
        let many = Vec::from_iter((0..MAX_RESOURCES_PER_HOSPITAL as u64).map(Resource));
        let first = issue_ticket(&mut queue, &many, now);
        let [_untracked, last] = [(); 2].map(|()| issue_ticket(&mut queue, &resources, now));
        queue.release_ticket(
            GatewayId {
                index: 1,
                ..GATEWAY
            },
            first,
        );
        assert!(is_delayed(&mut queue, last, &resources, now));
        queue.release_ticket(GATEWAY, first);
        assert!(!is_delayed(&mut queue, last, &resources, now));
    }

    #[test]
    fn scope_covers_the_operations_whose_rows_it_can_discard() {
        let (bucket, upload) = (String::from("scans"), UploadId([1; 16]));
        let name = ObjectName {
            bucket: bucket.clone(),
            key: "a".into(),
        };
        let operations = [
            Operation::DeleteObjects {
                bucket: bucket.clone(),
                keys: vec!["b".into(), "a".into()],
                precondition: Precondition::None,
            },
            Operation::CreateUpload {
                name: name.clone(),
                upload,
                created_unix_ms: 0,
                sealed_attributes: Default::default(),
            },
            Operation::SetSetting {
                name: SettingName {
                    bucket: Some(bucket.clone()),
                    name: "cors".into(),
                },
                expected_revision: None,
                sealed: None,
            },
        ];
        for (hospital, scope, expected) in [
            (1, TicketScope::for_key(&name), [true, false, false]),
            (2, TicketScope::for_key(&name), [false, false, false]),
            (
                1,
                TicketScope::Completion(name.clone(), upload),
                [true, true, false],
            ),
            (1, TicketScope::Bucket(bucket), [false, true, true]),
        ] {
            let covered = Resource::list_for_scope(HospitalId(hospital), &scope);
            let is_covered = |operation| {
                let resources = Resource::list_for_operation(GATEWAY.hospital, operation);
                resources.iter().any(|resource| covered.contains(resource))
            };
            assert_eq!(operations.each_ref().map(is_covered), expected, "{scope:?}");
        }
    }
}
