//! Asks the nodes about the objects that the catalog cannot tell from unrecoverable ones.

use coravel_protocol::node::{NodeRequest, StoredProjections};
use coravel_protocol::status::{AffectedObject, AffectedObjectPage, UnconfirmedSegment};
use coravel_rpc::NodeClient;
use coravel_types::{NodeId, ROW_COUNT, SegmentId, Slot, SlotSet};
use futures::{StreamExt, stream};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::timeout;

const BATCH_SIZE: usize = 1000;
const NODE_CONCURRENCY: usize = 32;
const NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the objects of `page` without those that the nodes confirm as readable, and the number of
/// the returned ones that may be readable: a node gave no answer, or only a failed repair
/// contradicts the answers.
pub async fn confirm_affected_objects(
    client: &NodeClient,
    page: AffectedObjectPage,
) -> (Vec<AffectedObject>, usize) {
    let mut queries = BTreeMap::<_, Vec<_>>::new();
    for segment in page.unconfirmed_segments.iter().flatten() {
        for &source in &segment.sources {
            queries.entry(source).or_default().push(segment.id);
        }
    }
    let requests =
        stream::iter(queries).map(|(source, segments)| fetch_presences(client, source, segments));
    let answers = requests.buffer_unordered(NODE_CONCURRENCY).concat().await;
    select_unreadable_objects(page, &answers.into_iter().collect())
}

/// Stops at the node's first failure.
async fn fetch_presences(
    client: &NodeClient,
    (node, slot): (NodeId, Slot),
    segments: Vec<SegmentId>,
) -> Vec<((NodeId, SegmentId), bool)> {
    let mut presences = Vec::new();
    for batch in segments.chunks(BATCH_SIZE) {
        let request = NodeRequest::FindProjections {
            segments: batch.to_vec(),
        };
        let call = client.call_node::<StoredProjections>(node, slot, &request, Default::default());
        let Ok(Ok(reply)) = timeout(NODE_TIMEOUT, call).await else {
            break;
        };
        presences.extend(batch.iter().map(|&id| (node, id)).zip(reply.is_stored));
    }
    presences
}

fn select_unreadable_objects(
    page: AffectedObjectPage,
    presences: &BTreeMap<(NodeId, SegmentId), bool>,
) -> (Vec<AffectedObject>, usize) {
    // `default` stands for an absent answer, and for the contents of a segment whose source failed.
    let is_readable = |segment: &UnconfirmedSegment, default: bool| {
        if segment.has_source_failure && !default {
            return false;
        }
        let is_stored = |node| {
            presences
                .get(&(node, segment.id))
                .copied()
                .unwrap_or(default)
        };
        let slots = segment
            .sources
            .iter()
            .filter_map(|&(node, slot)| is_stored(node).then_some(slot));
        SlotSet::from_iter(slots.chain(segment.reachable_slots.iter())).count_slots() >= ROW_COUNT
    };
    let (mut objects, mut unknown_count) = (Vec::new(), 0);
    for (index, object) in page.objects.into_iter().enumerate() {
        let segments = page
            .unconfirmed_segments
            .get(index)
            .filter(|it| !it.is_empty());
        let are_readable =
            |default| segments.is_some_and(|all| all.iter().all(|it| is_readable(it, default)));
        if !are_readable(false) {
            objects.push(object);
            unknown_count += usize::from(are_readable(true));
        }
    }
    (objects, unknown_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{HospitalId, OperatorId};

    #[test]
    fn object_is_omitted_only_if_each_segment_is_confirmed_in_four_slots() {
        let get_node = |index| NodeId {
            operator: OperatorId(0),
            index,
        };
        let get_id = |counter| SegmentId {
            counter,
            ..SegmentId::from_bytes([0; _])
        };
        let build_segment = |counter| UnconfirmedSegment {
            id: get_id(counter),
            reachable_slots: Slot::ALL[..2].iter().copied().collect(),
            sources: Vec::from_iter((0..).map(get_node).zip([2, 2, 3].map(|it| Slot::ALL[it]))),
            has_source_failure: counter >= 3,
        };
        let mut presences = BTreeMap::new();
        for (counter, answers) in [
            (0, &[true, false, true][..]),
            (1, &[true, true, false]),
            (2, &[true]),
            (3, &[true, true, true]),
            (4, &[true, true, false]),
        ] {
            let keys = (0..).map(|index| (get_node(index), get_id(counter)));
            presences.extend(keys.zip(answers.iter().copied()));
        }
        let cases = [
            ("intact", &[0][..]),
            ("known", &[]),
            ("lost", &[0, 1]),
            ("unknown", &[2]),
            ("failed and stored", &[0, 3]),
            ("failed and lost", &[4]),
        ];
        let page = AffectedObjectPage {
            objects: Vec::from_iter(cases.map(|(key, _)| AffectedObject {
                hospital: HospitalId(0),
                bucket: String::new(),
                key: key.into(),
            })),
            next_cursor: None,
            offering_nodes: Vec::new(),
            nodes_with_unnamed_failures: Vec::new(),
            unconfirmed_segments: Vec::from_iter(
                cases.map(|(_, ids)| ids.iter().copied().map(build_segment).collect()),
            ),
        };
        let (objects, unknown_count) = select_unreadable_objects(page, &presences);
        assert_eq!(
            Vec::from_iter(objects.iter().map(|it| &it.key)),
            [
                "known",
                "lost",
                "unknown",
                "failed and stored",
                "failed and lost"
            ]
        );
        assert_eq!(unknown_count, 2);
    }
}
