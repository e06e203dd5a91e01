//! Asks the nodes about the objects that the catalog cannot tell from unrecoverable ones.

use coravel_protocol::node::{NodeRequest, ProjectionDamage, StoredProjections};
use coravel_protocol::status::{AffectedObject, AffectedObjectPage, UnconfirmedSegment};
use coravel_rpc::NodeClient;
use coravel_types::{NodeId, ROW_COUNT, SegmentId, Slot, SlotSet};
use futures::{StreamExt, stream};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::timeout;

const BATCH_SIZE: usize = 1000;
/// A node may read each projection of such a batch.
const DAMAGE_BATCH_SIZE: usize = 16;
const NODE_CONCURRENCY: usize = 32;
const NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the objects of `page` without those that the nodes confirm as readable, and the number of
/// the returned ones that may be readable: a node gave no answer or cannot locate its damage, or only
/// a failed repair contradicts the answers.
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
    let presences = answers.into_iter().collect();
    let requests = stream::iter(list_damage_queries(&page, &presences))
        .map(|(source, segments)| fetch_damage(client, source, segments));
    let damage = requests.buffer_unordered(NODE_CONCURRENCY).concat().await;
    select_unreadable_objects(page, &presences, &damage.into_iter().collect())
}

/// Returns, by source, the segments that may need the intact stripes of its damaged projection.
fn list_damage_queries(
    page: &AffectedObjectPage,
    presences: &BTreeMap<(NodeId, SegmentId), bool>,
) -> BTreeMap<(NodeId, Slot), Vec<SegmentId>> {
    let mut queries = BTreeMap::<_, Vec<_>>::new();
    for segment in page.unconfirmed_segments.iter().flatten() {
        let list_sources = |is_stored| {
            let sources = segment.sources.iter();
            sources.filter(move |(node, _)| presences.get(&(*node, segment.id)) == Some(&is_stored))
        };
        let slots = (list_sources(true).map(|it| it.1)).chain(segment.reachable_slots.iter());
        if SlotSet::from_iter(slots).count_slots() < ROW_COUNT {
            for &source in list_sources(false).chain(&segment.damaged_sources) {
                queries.entry(source).or_default().push(segment.id);
            }
        }
    }
    queries
}

/// From the node's first failure on, the damage is `Unknown`.
async fn fetch_damage(
    client: &NodeClient,
    (node, slot): (NodeId, Slot),
    segments: Vec<SegmentId>,
) -> Vec<((NodeId, SegmentId), ProjectionDamage)> {
    let mut damage = Vec::new();
    for batch in segments.chunks(DAMAGE_BATCH_SIZE) {
        let request = NodeRequest::LocateDamage {
            segments: batch.to_vec(),
        };
        let call =
            client.call_node::<Vec<ProjectionDamage>>(node, slot, &request, Default::default());
        match timeout(NODE_TIMEOUT, call).await {
            Ok(Ok(reply)) if reply.len() == batch.len() => damage.extend(reply),
            _ => break,
        }
    }
    damage.resize(segments.len(), ProjectionDamage::Unknown);
    Vec::from_iter(segments.iter().map(|&id| (node, id)).zip(damage))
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
    damage: &BTreeMap<(NodeId, SegmentId), ProjectionDamage>,
) -> (Vec<AffectedObject>, usize) {
    // Only a failed repair shows that a damaged projection also has wrong bytes with valid checksums.
    let are_failures_named = page.nodes_with_unnamed_failures.is_empty();
    // `default` stands for an absent answer, and for the contents of a segment whose source failed.
    let is_readable = |segment: &UnconfirmedSegment, default: bool| {
        if segment.has_source_failure && !default {
            return false;
        }
        // Returns `None` if the node serves no stripe.
        let find_damaged_stripes = |key| match damage.get(&key) {
            Some(ProjectionDamage::Stripes(stripes)) => {
                (are_failures_named || default).then_some(&stripes[..])
            }
            Some(ProjectionDamage::Total) => None,
            Some(ProjectionDamage::Unknown) => default.then_some(&[][..]),
            None => (*presences.get(&key).unwrap_or(&default)).then_some(&[][..]),
        };
        let sources: Vec<_> = (segment.sources.iter().chain(&segment.damaged_sources))
            .filter_map(|&(node, slot)| Some((slot, find_damaged_stripes((node, segment.id))?)))
            .collect();
        let damaged_stripes = sources.iter().flat_map(|(_, stripes)| *stripes);
        damaged_stripes.chain(&[0]).all(|stripe| {
            let intact = sources.iter().filter(|(_, it)| !it.contains(stripe));
            let slots = intact.map(|it| it.0).chain(segment.reachable_slots.iter());
            SlotSet::from_iter(slots).count_slots() >= ROW_COUNT
        })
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
            damaged_sources: Vec::new(),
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
        let (objects, unknown_count) =
            select_unreadable_objects(page, &presences, &BTreeMap::new());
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

    #[test]
    fn damaged_projections_count_in_their_intact_stripes() {
        use ProjectionDamage::{Stripes, Total, Unknown};
        let id = SegmentId::from_bytes([0; _]);
        let sources = [3, 4].map(|index| {
            let operator = OperatorId(index);
            (NodeId { operator, index }, Slot::ALL[index as usize])
        });
        // The expected numbers of listed objects, and of those that may be readable.
        for (answers, has_source_failure, has_unnamed_failures, expected) in [
            (
                [Stripes(vec![1, 5]), Stripes(vec![2])],
                false,
                false,
                (0, 0),
            ),
            (
                [Stripes(vec![1, 5]), Stripes(vec![5])],
                false,
                false,
                (1, 0),
            ),
            ([Stripes(vec![1]), Stripes(vec![2])], true, false, (1, 1)),
            ([Stripes(vec![1]), Stripes(vec![2])], false, true, (1, 1)),
            ([Stripes(vec![1]), Unknown], false, false, (1, 1)),
            ([Stripes(vec![1]), Total], false, false, (1, 0)),
            ([Total, Stripes(Vec::new())], false, false, (0, 0)),
            ([Total, Total], false, false, (1, 0)),
        ] {
            let page = AffectedObjectPage {
                objects: vec![AffectedObject {
                    hospital: HospitalId(0),
                    bucket: String::new(),
                    key: String::new(),
                }],
                next_cursor: None,
                offering_nodes: Vec::new(),
                nodes_with_unnamed_failures: Vec::from_iter(
                    has_unnamed_failures.then_some(sources[0].0),
                ),
                unconfirmed_segments: vec![vec![UnconfirmedSegment {
                    id,
                    reachable_slots: Slot::ALL[..3].iter().copied().collect(),
                    sources: vec![sources[0]],
                    has_source_failure,
                    damaged_sources: vec![sources[1]],
                }]],
            };
            let keys = sources.map(|(node, _)| (node, id));
            let presences = BTreeMap::from([(keys[0], false)]);
            let queries = list_damage_queries(&page, &presences);
            assert_eq!(queries, sources.map(|source| (source, vec![id])).into());
            let damage = keys.into_iter().zip(answers).collect();
            let (objects, unknown_count) = select_unreadable_objects(page, &presences, &damage);
            assert_eq!((objects.len(), unknown_count), expected, "{damage:?}");
        }
    }
}
