//! I5 and I6: real helpers refuse invalid plans, and abort on invalid input.

use crate::fixture::{RelayedCluster, check_error};
use crate::relay::{Exchange, Fault};
use anyhow::{Result, ensure};
use coravel_cluster_tests::{STRIPE_SIZE, retry_until_ok};
use coravel_protocol::node::{BatchRequest, NodeRequest, RepairMethod, RepairPlan};
use coravel_types::*;

/// The slot of every valid plan's target.
const TARGET_SLOT: Slot = Slot::ALL[5];

/// A cluster with one segment, and a valid plan for it.
struct Scenario {
    fixture: RelayedCluster,
    plan: RepairPlan,
}

impl Scenario {
    async fn start() -> Result<Self> {
        let fixture = RelayedCluster::start().await?;
        let segment = fixture.put_segment(3 * STRIPE_SIZE).await?.segments[0].descriptor;
        let owners = fixture.list_owners(segment.id);
        let plan = RepairPlan {
            segment,
            parties: [0, 1, 2, 3, 5].map(|index| owners[index]),
            nonce: [7; 32],
        };
        let scenario = Self { fixture, plan };
        let request = scenario.build_request(plan).await?;
        let target = scenario.fixture.load_node_credentials(owners[5])?;
        let header = segment.to_header(TARGET_SLOT);
        scenario
            .fixture
            .check_acceptance(&target, owners[3], &request, header)
            .await?;
        Ok(scenario)
    }

    async fn build_request(&self, plan: RepairPlan) -> Result<NodeRequest> {
        let RepairPlan {
            segment,
            parties,
            nonce,
        } = plan;
        Ok(NodeRequest::RepairBatch(Box::new(BatchRequest {
            items: vec![BatchItem::from_segment(segment)],
            method: RepairMethod::Chain { parties, nonce },
            map_version: self.fixture.fetch_map_version().await?,
            window_size: 1 << 20,
            mask_cipher: None,
            reports_delays: None,
        })))
    }

    fn replace_party(&self, position: usize, node: NodeId) -> RepairPlan {
        let mut plan = self.plan;
        plan.parties[position] = node;
        plan
    }

    /// Sends `plan` to the helper at `position` as its successor, and expects a refusal.
    async fn check_refusal(&self, plan: RepairPlan, position: usize, expected: &str) -> Result<()> {
        let caller = self
            .fixture
            .load_node_credentials(plan.parties[position + 1])?;
        let request = self.build_request(plan).await?;
        self.fixture
            .check_refusal(&caller, plan.parties[position], &request, expected)
            .await
    }

    /// Returns the streams with `plan` that a relay has received.
    fn list_relayed_requests(&self, plan: RepairPlan) -> Vec<Exchange> {
        let mut exchanges = self.fixture.relays.list_exchanges();
        let RepairPlan {
            segment,
            parties,
            nonce,
        } = plan;
        let method = RepairMethod::Chain { parties, nonce };
        exchanges.retain(|exchange| {
            exchange
                .parse_batch()
                .is_some_and(|batch| batch.method == method && batch.items[0].segment == segment)
        });
        exchanges
    }
}

/// Returns the other node of the same operator.
pub fn get_sibling(node: NodeId) -> NodeId {
    NodeId {
        index: 1 - node.index,
        ..node
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn helpers_refuse_invalid_plans() -> Result<()> {
    let mut scenario = Scenario::start().await?;
    scenario.fixture.add_operator("slotless").await?;
    let (fixture, valid) = (&scenario.fixture, scenario.plan);
    let [first, second, _, _, target] = valid.parties;
    let spare = fixture.list_owners(valid.segment.id)[4];
    let mut false_geometry = valid;
    false_geometry.segment.geometry = Geometry::from_sizes(STRIPE_SIZE, 2 * STRIPE_SIZE, 100)?;
    let invalid_plans = [
        (scenario.replace_party(0, second), "only 4 distinct slots"),
        (
            scenario.replace_party(0, get_sibling(second)),
            "only 4 distinct slots",
        ),
        (
            scenario.replace_party(0, get_sibling(target)),
            "only 4 distinct slots",
        ),
        (
            scenario.replace_party(4, get_sibling(target)),
            "does not own placement group",
        ),
        (
            scenario.replace_party(0, get_sibling(first)),
            "neither the owner nor a previous owner",
        ),
        (
            scenario.replace_party(0, NodeId { index: 9, ..first }),
            "is not in the cluster map",
        ),
        (
            scenario.replace_party(0, fixture.get_node_id("slotless-node0")?),
            "has no slot grant",
        ),
    ];
    for (plan, expected) in invalid_plans {
        for position in 2..4 {
            scenario.check_refusal(plan, position, expected).await?;
        }
        ensure!(
            scenario.list_relayed_requests(plan).is_empty(),
            "a helper forwarded {plan:?}"
        );
    }
    // A helper calls its predecessor before it has read its header, so each one must check.
    for position in 0..4 {
        scenario
            .check_refusal(false_geometry, position, "the stored header is")
            .await?;
    }
    for exchange in scenario.list_relayed_requests(false_geometry) {
        ensure!(
            exchange.split_replies(TARGET_SLOT)[0].blocks.is_empty(),
            "{} sent blocks",
            exchange.callee
        );
    }

    let request = scenario.build_request(valid).await?;
    for process in &fixture.cluster.get_description().processes {
        let caller = fixture.load_credentials(&process.name)?;
        for pair in valid.parties.windows(2) {
            if process.identity != Identity::Node(pair[1]) {
                fixture
                    .check_refusal(&caller, pair[0], &request, "not the helper's successor")
                    .await?;
            }
        }
    }
    let caller = fixture.load_node_credentials(target)?;
    fixture
        .check_refusal(&caller, spare, &request, "is not a helper")
        .await?;

    fixture.revoke_identity(Identity::Node(first)).await?;
    scenario.check_refusal(valid, 3, "is revoked").await?;
    scenario.fixture.cluster.finish()
}

#[tokio::test(flavor = "multi_thread")]
async fn helpers_abort_on_a_short_stream_a_wrong_predecessor_or_a_corrupt_block() -> Result<()> {
    let mut scenario = Scenario::start().await?;
    let plan = RepairPlan {
        nonce: [8; 32],
        ..scenario.plan
    };
    let [first, second, third, ..] = plan.parties;
    let fixture = &scenario.fixture;

    // Without input, a helper's output would be its term under its own masks alone.
    let short_size = plan.segment.geometry.get_block_offset(TARGET_SLOT, 2);
    fixture
        .relays
        .set_faults(move |_, position| (position == 0).then_some(Fault::Truncate(short_size)));
    let (caller, request) = (
        fixture.load_node_credentials(third)?,
        scenario.build_request(plan).await?,
    );
    retry_until_ok("the short stream", async || {
        let (size, result) = fixture.receive_data(&caller, second, &request).await;
        assert!(
            size <= short_size,
            "received {size} bytes for {short_size} bytes of input"
        );
        check_error(result, &format!("helper {first} failed: Refused"))
    })
    .await?;
    fixture.relays.set_faults(|_, _| None);

    // The predecessor's address now leads to another node of its operator.
    let name = fixture.find_process(Identity::Node(first))?.name.clone();
    let sibling = get_sibling(first);
    let address = fixture.view.get_map().nodes[&sibling]
        .registration
        .address
        .clone();
    scenario
        .fixture
        .restart_at_addresses(&[(name.clone(), address)])
        .await?;
    scenario
        .check_refusal(plan, 1, &format!("helper {first} failed: Unreachable"))
        .await?;
    let fixture = &scenario.fixture;
    let is_forwarded = scenario
        .list_relayed_requests(plan)
        .iter()
        .any(|exchange| exchange.callee == Identity::Node(sibling));
    ensure!(!is_forwarded, "node {sibling} received the plan");

    // With a nonce used twice, the difference of two outputs would be the changed bits.
    let projection = &fixture.cluster.find_projections(&name, "object0").await?[0];
    let request = scenario.build_request(plan).await?;
    let caller = fixture.load_node_credentials(second)?;
    projection.flip_bit()?;
    fixture
        .check_refusal(&caller, first, &request, "the stored projection is corrupt")
        .await?;
    scenario.fixture.cluster.finish()
}
