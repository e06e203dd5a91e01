//! P3: tries to decode each segment from everything that a coalition of nodes has seen.

use crate::capture::{CapturedSegment, compute_terms, list_repaired_segments};
use crate::equations::{Equations, UNKNOWN_COUNT};
use crate::fixture::RelayedCluster;
use crate::masks::{PAIRS, Pair, is_mask_on_link};
use crate::relay::{Exchange, Fault, xor_bytes};
use anyhow::{Result, ensure};
use bytes::Bytes;
use coravel_cluster_tests::disk::list_files;
use coravel_cluster_tests::{Objects, STRIPE_SIZE, retry_until_ok};
use coravel_devcluster::Role;
use coravel_protocol::node::{DelayReport, NodeReply, RepairMethod};
use coravel_segment::Keyring;
use coravel_types::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// In every object's key, and repeated as its body.
const MARKER: &str = "PATIENT-MARKER-1";
const OBJECT_COUNT: usize = 32;
/// Attempts that fail for each segment and target, so that four of the five subsets are used.
const FAILED_ATTEMPT_COUNT: usize = 3;
/// The third replaces the first one's replacement.
const REPLACEMENTS: [(&str, &str); 3] = [("op0", "new0"), ("op3", "new1"), ("new0", "new2")];

/// Each helper that admits a batch relays its predecessors' reports, and adds its own.
fn check_reports(exchanges: &[Exchange]) {
    let count_reports = |exchange: &Exchange| {
        exchange.parse_batch()?.reports_delays?;
        let reply: NodeReply<Vec<DelayReport>> =
            tagged::decode_value(exchange.replies.first()?).unwrap();
        Some((exchange.parse_plans()?.1, reply.ok()?.len()))
    };
    let counts = BTreeSet::from_iter(exchanges.iter().filter_map(count_reports));
    assert_eq!(counts, [(0, 1), (1, 2), (2, 3), (3, 4)].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn three_slots_cannot_decode_their_captured_traffic() -> Result<()> {
    let mut fixture = RelayedCluster::start().await?;
    run_replacements(&mut fixture).await?;
    let exchanges = fixture.relays.list_exchanges();
    let segments = list_repaired_segments(&fixture, &exchanges)?;
    check_coverage(&exchanges, &segments);
    check_reports(&exchanges);
    let keyring_file = fixture
        .cluster
        .get_directory()
        .join("hospitals/hospital0/keyring");
    let analysis = Analysis {
        node_slots: scan_nodes(&fixture, &exchanges, &segments)?,
        keyring: Keyring::load(&keyring_file)?,
    };

    analysis.check_secrecy(&segments);
    check_masks(&segments);
    analysis.check_controls(&segments);
    fixture.cluster.finish()
}

async fn run_replacements(fixture: &mut RelayedCluster) -> Result<()> {
    let mut objects = Objects::new();
    for index in 0..OBJECT_COUNT {
        let size = [1000, STRIPE_SIZE, 3 * STRIPE_SIZE + 100][index % 3];
        let (key, body) = (
            format!("{MARKER}-{index}"),
            MARKER.repeat(size / MARKER.len()),
        );
        let client = &fixture.cluster.s3[0];
        retry_until_ok("the PUT", async || {
            Ok(client.put_object(&key, Bytes::from(body.clone())).await?)
        })
        .await?;
        objects.insert(key, body.into());
    }
    fixture.cluster.wait_until_repaired().await?;
    let mut attempt_counts = HashMap::new();
    fixture.relays.set_faults(move |plan, position| {
        let key = (position == 3).then_some((plan.segment.id, plan.parties[4]))?;
        let attempt_count = attempt_counts.entry(key).or_insert(0);
        *attempt_count += 1;
        (*attempt_count <= FAILED_ATTEMPT_COUNT).then(|| Fault::Xor(vec![1]))
    });
    for (old, new) in REPLACEMENTS {
        fixture.kill_operator(old)?;
        fixture.replace_operator(old, new).await?;
        fixture.cluster.check_objects(&objects).await?;
    }
    // An operator that is still running is copied, without a chain.
    fixture.replace_operator("op5", "new3").await?;
    fixture.cluster.verify_objects(objects.keys()).await
}

/// Checks that the capture has every kind of traffic, and each repair's retries.
fn check_coverage(exchanges: &[Exchange], segments: &[CapturedSegment]) {
    let node_calls = || {
        exchanges
            .iter()
            .filter(|exchange| matches!(exchange.caller, Identity::Node(_)))
    };
    let list_batches = || node_calls().filter_map(Exchange::parse_batch);
    assert!(list_batches().any(|batch| batch.method == RepairMethod::Copy));
    assert!(node_calls().any(|exchange| matches!(exchange.callee, Identity::Catalog(_))));
    assert_eq!(segments.len(), OBJECT_COUNT);
    for segment in segments {
        let attempts = segment
            .attempts
            .iter()
            .filter(|attempt| !attempt.links[3].is_empty());
        let party_sets: BTreeSet<_> = attempts
            .map(|attempt| BTreeSet::from(attempt.plan.parties))
            .collect();
        assert!(party_sets.len() >= 2 * REPLACEMENTS.len(), "{party_sets:?}");
    }
    let attempt_count: usize = segments.iter().map(|segment| segment.attempts.len()).sum();
    eprintln!(
        "captured {} streams, with {attempt_count} attempts",
        exchanges.len()
    );
}

/// Searches each node's traffic, disk and log for the marker and for raw blocks, at every offset.
/// Returns each node's slot, which is the only one whose blocks it may have.
fn scan_nodes(
    fixture: &RelayedCluster,
    exchanges: &[Exchange],
    segments: &[CapturedSegment],
) -> Result<BTreeMap<NodeId, Slot>> {
    // Slots share their edge bins, so a block is identified by its middle.
    let mut patterns = HashMap::from([(MARKER.as_bytes(), None)]);
    for blocks in segments.iter().flat_map(|segment| &segment.stripes) {
        for (slot, block) in Slot::ALL.into_iter().zip(blocks) {
            patterns.insert(&block[block.len() / 2..][..MARKER.len()], Some(slot));
        }
    }
    let (mut node_slots, mut found_slots) = (BTreeMap::new(), SlotSet::default());
    for process in fixture.cluster.get_description().list_processes(Role::Node) {
        let node = fixture.get_node_id(&process.name)?;
        let own_slot = fixture.view.get_certified_slot(node.operator)?;
        let files = list_files(&process.data_dir)
            .into_iter()
            .chain([process.log_file.clone()]);
        // A running node may delete a file after it has been listed.
        let files: Vec<_> = files.flat_map(std::fs::read).collect();
        let messages = exchanges
            .iter()
            .filter(|exchange| [exchange.caller, exchange.callee].contains(&process.identity))
            .flat_map(|exchange| exchange.requests.iter().chain(&exchange.replies));
        let windows = messages
            .chain(&files)
            .flat_map(|bytes| bytes.windows(MARKER.len()));
        for found in windows.filter_map(|window| patterns.get(window)) {
            ensure!(found.is_some(), "{} has the plaintext marker", process.name);
            ensure!(
                *found == Some(own_slot),
                "{} has a block of {found:?}",
                process.name
            );
            found_slots.insert(own_slot);
        }
        node_slots.insert(node, own_slot);
    }
    ensure!(
        found_slots.count_slots() == SLOT_COUNT,
        "found only {found_slots:?}"
    );
    Ok(node_slots)
}

/// Checks that each link, data stripes included, is its partial sum plus the specified masks.
pub fn check_masks(segments: &[CapturedSegment]) {
    for segment in remove_masks(segments, &PAIRS) {
        for attempt in &segment.attempts {
            for (position, link) in attempt.links.iter().enumerate() {
                let expected = compute_terms(attempt.slots, 0..=position, &segment.stripes);
                assert!(
                    expected[attempt.offset..].starts_with(link),
                    "link {position} of {:?}",
                    attempt.plan
                );
            }
        }
    }
}

/// Returns the capture of a chain in which `pairs` apply no mask.
fn remove_masks(segments: &[CapturedSegment], pairs: &[Pair]) -> Vec<CapturedSegment> {
    let mut segments = segments.to_vec();
    for attempt in segments
        .iter_mut()
        .flat_map(|segment| &mut segment.attempts)
    {
        for (pair, mask) in PAIRS.iter().zip(&attempt.masks) {
            for (position, link) in attempt.links.iter_mut().enumerate() {
                if pairs.contains(pair) && is_mask_on_link(*pair, position) {
                    xor_bytes(link, &mask[attempt.offset..]);
                }
            }
        }
    }
    segments
}

type Coalition = BTreeSet<NodeId>;

struct Analysis {
    /// Includes the nodes of replaced operators.
    node_slots: BTreeMap<NodeId, Slot>,
    keyring: Keyring,
}

impl Analysis {
    fn select_nodes(&self, is_member: impl Fn(NodeId, Slot) -> bool) -> Coalition {
        let members = self
            .node_slots
            .iter()
            .filter(|(node, slot)| is_member(**node, **slot));
        members.map(|(node, _)| *node).collect()
    }

    /// Returns, for each set of `slot_count` slots, all nodes that ever had one of them.
    fn list_slot_coalitions(&self, slot_count: u32) -> Vec<Coalition> {
        (0..1_u32 << SLOT_COUNT)
            .filter(|bits| bits.count_ones() == slot_count)
            .map(|bits| self.select_nodes(|_, slot| bits & 1 << slot.to_index() != 0))
            .collect()
    }

    fn list_single_nodes(&self) -> Vec<Coalition> {
        self.node_slots.keys().map(|node| [*node].into()).collect()
    }

    /// Returns the rank that the links add to the coalition's own projections, which every member
    /// is granted, and whether the segment opens.
    fn try_decoding(&self, segment: &CapturedSegment, coalition: &Coalition) -> (usize, bool) {
        let slots = coalition.iter().map(|node| self.node_slots[node]);
        let mut equations = Equations::from_slots(segment, slots.collect());
        let own_rank = equations.get_rank();
        equations.add_links(segment, coalition);
        let plaintext = equations.open_segment(segment, &self.keyring);
        let is_opened = plaintext.is_some_and(|plaintext| plaintext.starts_with(MARKER.as_bytes()));
        assert_eq!(is_opened, equations.get_rank() == UNKNOWN_COUNT);
        (equations.get_rank() - own_rank, is_opened)
    }

    fn count_opened(&self, segments: &[CapturedSegment], coalitions: &[Coalition]) -> usize {
        let is_opened = |segment| {
            coalitions
                .iter()
                .any(|coalition| self.try_decoding(segment, coalition).1)
        };
        segments.iter().filter(|segment| is_opened(segment)).count()
    }

    fn check_secrecy(&self, segments: &[CapturedSegment]) {
        let mut coalitions = BTreeSet::from_iter(self.list_single_nodes());
        for member in self.node_slots.keys() {
            coalitions.insert(self.select_nodes(|node, _| node.operator == member.operator));
        }
        coalitions.extend((1..=3).flat_map(|slot_count| self.list_slot_coalitions(slot_count)));
        for coalition in &coalitions {
            for segment in segments {
                let outcome = self.try_decoding(segment, coalition);
                let id = segment.descriptor.id;
                assert_eq!(
                    outcome,
                    (0, false),
                    "(added rank, is_opened) of {id} for {coalition:?}"
                );
            }
        }
        eprintln!("{} coalitions learned nothing", coalitions.len());
    }

    /// Checks that the same procedure succeeds where it should.
    fn check_controls(&self, segments: &[CapturedSegment]) {
        for coalition in self.list_slot_coalitions(4) {
            assert_eq!(self.count_opened(segments, &[coalition]), segments.len());
        }
        let unmasked = remove_masks(segments, &PAIRS);
        let opened_count = self.count_opened(&unmasked, &self.list_single_nodes());
        eprintln!("without masks, a single node opened {opened_count} segments");
        assert!(opened_count > 0);
        for pair in PAIRS {
            let weakened = remove_masks(segments, &[pair]);
            let opened_count = self.count_opened(&weakened, &self.list_slot_coalitions(3));
            eprintln!("without the mask of {pair:?}, three slots opened {opened_count} segments");
            assert!(opened_count > 0, "pair={pair:?}");
        }
    }
}
