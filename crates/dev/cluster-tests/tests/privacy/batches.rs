//! I5 to I7 for batches and stripe ranges, with a target that repeats its nonce.

use crate::capture::list_repaired_segments;
use crate::coalitions::check_masks;
use crate::fixture::RelayedCluster;
use crate::plans::get_sibling;
use crate::relay::Exchange;
use crate::replies::ItemOutput;
use anyhow::{Context, Result, ensure};
use coravel_cluster_tests::STRIPE_SIZE;
use coravel_protocol::node::{
    BatchRequest, HelperFault, MaskCipher, NodeFailure, NodeRequest, RepairMethod,
};
use coravel_types::*;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::BTreeMap;

const TARGET_SLOT: Slot = Slot::ALL[5];
const SEGMENT_COUNT: usize = 6;

/// A cluster with several segments in one placement group.
struct Scenario {
    fixture: RelayedCluster,
    /// With the key of each one's object. They have 5 or more stripes.
    segments: Vec<(String, SegmentDescriptor)>,
    other_group_segment: SegmentDescriptor,
    parties: [NodeId; 5],
}

impl Scenario {
    async fn start() -> Result<Self> {
        let fixture = RelayedCluster::start().await?;
        let mut groups = BTreeMap::<GroupId, Vec<_>>::new();
        let mut round = 0;
        while groups.len() < 2
            || groups
                .values()
                .all(|segments| segments.len() < SEGMENT_COUNT)
        {
            let sizes = (0..16).map(|index| 2 * STRIPE_SIZE + 1 + index % 3 * 3000);
            let objects = fixture
                .cluster
                .put_objects(&format!("round{round}-"), sizes)
                .await?;
            for key in objects.keys() {
                let segment = fixture.fetch_manifest(key).await?.segments[0].descriptor;
                groups
                    .entry(segment.id.group)
                    .or_default()
                    .push((key.clone(), segment));
            }
            round += 1;
        }
        fixture.cluster.wait_until_repaired().await?;
        let mut groups: Vec<_> = groups.into_values().collect();
        groups.sort_by_key(Vec::len);
        let segments = groups[groups.len() - 1][..SEGMENT_COUNT].to_vec();
        let owners = fixture.list_owners(segments[0].1.id);
        Ok(Self {
            parties: [0, 1, 2, 3, 5].map(|index| owners[index]),
            other_group_segment: groups[0][0].1,
            segments,
            fixture,
        })
    }

    fn list_whole_items(&self) -> Vec<BatchItem> {
        self.segments
            .iter()
            .map(|segment| BatchItem::from_segment(segment.1))
            .collect()
    }

    fn get_chain_method(&self) -> RepairMethod {
        RepairMethod::Chain {
            parties: self.parties,
            nonce: [7; 32],
        }
    }

    async fn build_request(
        &self,
        items: &[BatchItem],
        method: RepairMethod,
        window_size: u32,
    ) -> Result<NodeRequest> {
        Ok(NodeRequest::RepairBatch(Box::new(BatchRequest {
            items: items.to_vec(),
            method,
            map_version: self.fixture.fetch_map_version().await?,
            window_size,
            mask_cipher: Some(MaskCipher::Aegis128X2),
            reports_delays: None,
        })))
    }

    /// Calls the last helper as the target, always with the same nonce. Returns that link.
    async fn run_batch(&self, items: &[BatchItem], window_size: u32) -> Result<Exchange> {
        let request = self
            .build_request(items, self.get_chain_method(), window_size)
            .await?;
        let [.., helper, target] = self.parties;
        let caller = self.fixture.load_node_credentials(target)?;
        let (_endpoint, mut stream) = self.fixture.send_request(&caller, helper, &request).await?;
        let mut replies = vec![tagged::encode_value(&Ok::<(), NodeFailure>(()))];
        while let Some(message) = stream.receive_bytes().await? {
            replies.push(message.to_vec());
        }
        Ok(Exchange {
            caller: Identity::Node(target),
            callee: Identity::Node(helper),
            requests: vec![tagged::encode_value(&request)],
            replies,
        })
    }

    /// Checks every byte on all four links against its offset in the whole plan.
    fn check_links(&self, mut exchanges: Vec<Exchange>) -> Result<()> {
        exchanges.extend(self.fixture.relays.list_exchanges());
        let segments = list_repaired_segments(&self.fixture, &exchanges)?;
        let attempts = segments.iter().flat_map(|segment| &segment.attempts);
        ensure!(
            attempts
                .filter(|attempt| attempt.offset > 0
                    && attempt.links.iter().all(|link| !link.is_empty()))
                .count()
                > 0,
            "no range was captured"
        );
        check_masks(&segments);
        Ok(())
    }
}

fn get_item_size(item: &BatchItem) -> usize {
    item.segment
        .geometry
        .get_range_size(TARGET_SLOT, item.get_stripes())
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_nonce_yields_substrings_of_one_plan_in_any_batch() -> Result<()> {
    let scenario = Scenario::start().await?;
    let whole_items = scenario.list_whole_items();
    let mut exchanges = vec![scenario.run_batch(&whole_items, 1 << 20).await?];
    let whole_outputs = exchanges[0].split_replies(TARGET_SLOT);
    let mut rng = StdRng::seed_from_u64(1);
    for item_count in (1..=20).chain([256]) {
        let indexes: Vec<_> = (0..item_count)
            .map(|_| rng.random_range(0..SEGMENT_COUNT))
            .collect();
        let sample_item = |&index: &usize| {
            let BatchItem { segment, stripes } = whole_items[index].clone();
            let start = rng.random_range(stripes.clone());
            BatchItem {
                segment,
                stripes: start..rng.random_range(start..stripes.end) + 1,
            }
        };
        let items: Vec<_> = indexes.iter().map(sample_item).collect();
        let window_size = *[0, 20_000, 1 << 20]
            .choose(&mut rng)
            .context("a window size")?;
        let exchange = scenario.run_batch(&items, window_size).await?;
        for ((item, index), output) in items
            .iter()
            .zip(indexes)
            .zip(exchange.split_replies(TARGET_SLOT))
        {
            let offset = item
                .segment
                .geometry
                .get_block_offset(TARGET_SLOT, item.get_stripes().start);
            let expected = &whole_outputs[index].blocks[offset..][..get_item_size(item)];
            ensure!(
                output.blocks == expected,
                "{item:?} is not a substring of the whole plan"
            );
        }
        exchanges.push(exchange);
    }
    scenario.check_links(exchanges)?;
    scenario.fixture.cluster.finish()
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_items_send_no_unprocessed_byte_and_do_not_affect_the_others() -> Result<()> {
    let scenario = Scenario::start().await?;
    let (fixture, mut items) = (&scenario.fixture, scenario.list_whole_items());
    // The helper at `position` has a corrupt block in the segment at `position + 1`.
    for (position, &helper) in scenario.parties[..4].iter().enumerate() {
        let name = &fixture.find_process(Identity::Node(helper))?.name;
        let key = &scenario.segments[position + 1].0;
        fixture.cluster.find_projections(name, key).await?[0].flip_bit()?;
    }
    // Without the other two slots, no helper can repair its block meanwhile.
    let owners = fixture.list_owners(items[0].segment.id);
    for owner in &owners[4..] {
        fixture
            .cluster
            .kill_processes(&[&fixture.find_process(Identity::Node(*owner))?.name])?;
    }
    let segment = items[2].segment;
    let stripe_count = items[2].stripes.end;
    items.extend((0..stripe_count).map(|stripe| BatchItem {
        segment,
        stripes: stripe..stripe + 1,
    }));
    let mut exchanges = Vec::new();
    for window_size in [0, 1 << 20] {
        let exchange = scenario.run_batch(&items, window_size).await?;
        let outputs = exchange.split_replies(TARGET_SLOT);
        for (index, (item, ItemOutput { blocks, failure })) in
            items.iter().zip(&outputs).enumerate()
        {
            assert_eq!(
                blocks.len() == get_item_size(item),
                failure.is_none(),
                "index={index}"
            );
            let expected = match index {
                0 | 5 => None,
                1..=3 => Some(NodeFailure::Upstream {
                    node: scenario.parties[index - 1],
                    fault: HelperFault::NoProjection,
                }),
                4 => Some(NodeFailure::Corrupt),
                _ => continue,
            };
            assert_eq!(*failure, expected, "index={index}");
        }
        let failed_stripes = outputs[SEGMENT_COUNT..]
            .iter()
            .filter(|output| output.failure.is_some());
        assert_eq!(failed_stripes.count(), 1);
        exchanges.push(exchange);
    }
    scenario.check_links(exchanges)?;
    scenario.fixture.cluster.finish()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_item_of_a_chain_or_a_copy_is_checked() -> Result<()> {
    let scenario = Scenario::start().await?;
    let (fixture, items) = (&scenario.fixture, scenario.list_whole_items());
    let [first, .., helper, target] = scenario.parties;
    let (valid, caller) = (items[0].clone(), fixture.load_node_credentials(target)?);
    let other_group = BatchItem::from_segment(scenario.other_group_segment);
    let replace_stripes = |stripes| BatchItem { stripes, ..valid };
    // The owner may copy from itself, which stands for a previous owner here.
    for (method, callee) in [
        (scenario.get_chain_method(), helper),
        (RepairMethod::Copy, target),
    ] {
        for (items, expected) in [
            (vec![], "must have 1 to 256 items"),
            (vec![valid.clone(); 257], "must have 1 to 256 items"),
            (
                vec![valid.clone(), other_group.clone()],
                "is not in the batch's placement group",
            ),
            (
                vec![valid.clone(), replace_stripes(1..1)],
                "is empty or outside",
            ),
            (
                vec![valid.clone(), replace_stripes(0..valid.stripes.end + 1)],
                "is empty or outside",
            ),
        ] {
            let request = scenario.build_request(&items, method, 1 << 20).await?;
            fixture
                .check_refusal(&caller, callee, &request, expected)
                .await?;
        }
        let geometry = Geometry::from_sizes(STRIPE_SIZE, STRIPE_SIZE, 100)?;
        let false_item = BatchItem::from_segment(SegmentDescriptor {
            geometry,
            ..items[1].segment
        });
        let request = scenario
            .build_request(&[valid.clone(), false_item], method, 1 << 20)
            .await?;
        let (size, result) = fixture.receive_data(&caller, callee, &request).await;
        ensure!(
            size == get_item_size(&valid) && result.is_err(),
            "size={size}, result={result:?}"
        );
    }

    let request = scenario
        .build_request(&items, RepairMethod::Copy, 1 << 20)
        .await?;
    fixture
        .check_refusal(&caller, first, &request, "is not the owner of group")
        .await?;
    for caller in [
        fixture.load_node_credentials(first)?,
        fixture.load_node_credentials(get_sibling(target))?,
        fixture.load_credentials("gateway0")?,
    ] {
        fixture
            .check_refusal(&caller, target, &request, "is not the owner of group")
            .await?;
    }
    scenario.fixture.cluster.finish()
}
