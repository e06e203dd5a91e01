//! A single catalog replica that answers a node's requests from `CatalogState`.

use coravel_protocol::catalog::*;
use coravel_protocol::command::{CatalogPosition, Command};
use coravel_protocol::erasure::{RemovalCoverage, SweepCause};
use coravel_protocol::gaps::{GapRange, MAX_RANGE_COUNT, apply_edits};
use coravel_protocol::query::*;
use coravel_protocol::status::NodeReport;
use coravel_transport::{Stream, TransportError};
use coravel_types::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

#[derive(Default)]
pub struct CatalogState {
    pub map: ClusterMap,
    /// Entry `i` has commit index `i + 1`.
    pub log: Vec<Option<IndexEntry>>,
    /// A segment without an entry is `Retained`.
    pub verdicts: BTreeMap<SegmentId, Verdict>,
    pub sweep_cause: Option<SweepCause>,
    pub unix_ms: u64,
    pub is_unavailable: bool,
    pub are_maps_refused: bool,
    /// Queries of verdicts wait while this is set.
    pub are_verdicts_blocked: bool,
    /// The next verdict of this segment is `Retained`, as from a replica with a wrong row.
    pub wrong_verdict_segment: Option<SegmentId>,
    /// The next page that should have this segment omits it.
    pub omitted_segment: Option<SegmentId>,
    /// A page that starts before a commit ends inside it, after its entry.
    pub splits_commits: bool,
    pub reports: BTreeMap<NodeId, NodeReport>,
    pub gap_ranges: BTreeMap<(NodeId, GroupId), Vec<GapRange>>,
    start_counts: BTreeMap<NodeId, usize>,
    pub registration_count: usize,
    pub listed_entry_count: usize,
    /// Settled queries wait while this is set.
    pub is_unsettled: bool,
    pub settled_query_count: usize,
    /// The last stream of heads of each node, which a test can take.
    pub head_streams: BTreeMap<NodeId, Stream>,
}

impl CatalogState {
    pub fn get_index(&self) -> CommitIndex {
        CommitIndex(self.log.len() as u64)
    }

    /// Discards the reports of the node's previous process, including those still in transit.
    pub fn record_node_start(&mut self, node: NodeId) {
        self.reports.remove(&node);
        *self.start_counts.entry(node).or_default() += 1;
    }

    fn record_report(&mut self, node: NodeId, report: NodeReport) {
        let previous = BTreeMap::from_iter(self.gap_ranges.extract_if(.., |key, _| key.0 == node));
        for gaps in report.gaps.iter().flatten() {
            let ranges = previous
                .get(&(node, gaps.group))
                .map_or(&[][..], Vec::as_slice);
            let ranges = apply_edits(ranges, &gaps.edits, MAX_RANGE_COUNT).unwrap();
            self.gap_ranges.insert((node, gaps.group), ranges);
        }
        self.reports.insert(node, report);
    }

    /// Starts a new version of the map, and returns its index.
    pub fn advance_map_version(&mut self) -> CommitIndex {
        self.log.push(None);
        self.map.version.index = self.get_index();
        self.get_index()
    }

    pub fn commit_segment(&mut self, descriptor: SegmentDescriptor) {
        let segment = LiveSegment {
            descriptor,
            committed_at: CommitIndex(self.get_index().0 + 1),
            acknowledged_slots: SlotSet::from_iter([crate::cluster::SLOT]),
        };
        self.log.push(Some(IndexEntry::Live(segment)));
        self.verdicts.insert(descriptor.id, Verdict::Live(segment));
    }

    /// Starts the grace period of `segment`.
    pub fn supersede_segment(&mut self, segment: SegmentId) {
        if let Some(Verdict::Live(live)) = self.verdicts.remove(&segment) {
            self.log[live.committed_at.0 as usize - 1] = None;
        }
    }

    fn get_position(&self) -> CatalogPosition {
        CatalogPosition {
            incarnation: self.map.version.incarnation,
            index: self.get_index(),
        }
    }

    fn list_page(&mut self, group: GroupId, cursor: IndexCursor) -> Option<GroupPage> {
        let later_entries = self
            .log
            .iter()
            .skip(cursor.complete_through.0 as usize)
            .flatten();
        let is_in_group = |entry: &IndexEntry| match entry {
            IndexEntry::Live(live) => live.descriptor.id.group == group,
            IndexEntry::Dead(segment) => segment.group == group,
        };
        let mut entries: Vec<_> = later_entries.copied().filter(is_in_group).collect();
        let mut partial = None;
        if let Some(&IndexEntry::Live(first)) = entries.first().filter(|_| self.splits_commits) {
            if cursor.partial.is_none() {
                partial = Some((first.committed_at, first.descriptor.id));
                entries.truncate(1);
            } else {
                entries.remove(0);
            }
        }
        self.listed_entry_count += entries.len();
        let is_changed = !entries.is_empty() || cursor.partial.is_some();
        entries.retain(|entry| {
            let is_omitted = |id: &mut SegmentId| matches!(entry, IndexEntry::Live(live) if live.descriptor.id == *id);
            self.omitted_segment.take_if(is_omitted).is_none()
        });
        is_changed.then(|| GroupPage {
            group,
            entries,
            next_cursor: IndexCursor {
                complete_through: partial
                    .map_or(self.get_index(), |(index, _)| CommitIndex(index.0 - 1)),
                partial,
            },
            is_truncated: partial.is_some(),
            live_count: 0,
            live_bytes: 0,
        })
    }

    fn answer_query(&mut self, query: Query) -> QueryOutcome {
        let position = self.get_position();
        Ok(match query {
            Query::GetPosition(_) => {
                let map_version = self.map.version;
                GetPosition::encode_response(&PositionResponse {
                    unix_ms: None,
                    wall_clock_ms: None,
                    position,
                    map_version,
                })
            }
            Query::GetVerdicts(query) => {
                let get_verdict = |id: &SegmentId| {
                    let is_wrong = self
                        .wrong_verdict_segment
                        .take_if(|segment| segment == id)
                        .is_some();
                    let verdict = self.verdicts.get(id).filter(|_| !is_wrong);
                    verdict.copied().unwrap_or(Verdict::Retained)
                };
                GetVerdicts::encode_response(&query.segments.iter().map(get_verdict).collect())
            }
            Query::ListGroupChanges(query) => {
                let pages = query
                    .cursors
                    .into_iter()
                    .filter(|_| query.incarnation == position.incarnation)
                    .filter_map(|(group, cursor)| self.list_page(group, cursor))
                    .collect();
                ListGroupChanges::encode_response(&GroupChanges { position, pages })
            }
            Query::GetRemovalCoverage(_) => GetRemovalCoverage::encode_response(&RemovalCoverage {
                locks_lost_at: None,
                catalog_unix_ms: Some(self.unix_ms),
                has_unlisted_grace_periods: false,
                has_rollback_leases: false,
                sweep_cause: self.sweep_cause,
            }),
            query => panic!("a node sent {query:?}"),
        })
    }
}

#[derive(Clone, Default)]
pub struct MockCatalog(watch::Sender<CatalogState>);

impl MockCatalog {
    pub fn update_state<T>(&self, update: impl FnOnce(&mut CatalogState) -> T) -> T {
        let mut result = None;
        self.0.send_modify(|state| result = Some(update(state)));
        result.unwrap()
    }

    pub fn get_state(&self) -> watch::Ref<'_, CatalogState> {
        self.0.borrow()
    }

    pub async fn serve_stream(self, mut stream: Stream) -> Result<(), TransportError> {
        let Identity::Node(node) = stream.get_peer() else {
            panic!("only nodes call the mock catalog");
        };
        let request = stream.receive_message().await?;
        if self.get_state().is_unavailable {
            let failure = CatalogFailure::Unavailable {
                reason: "set by the test".into(),
            };
            return stream.send_message(&CatalogReply::<()>::Err(failure)).await;
        }
        match request {
            CatalogRequest::Query(query, _) => {
                if matches!(query, Query::GetVerdicts(_)) {
                    drop(
                        self.0
                            .subscribe()
                            .wait_for(|state| !state.are_verdicts_blocked)
                            .await,
                    );
                }
                let outcome = self.update_state(|state| state.answer_query(query));
                stream.send_message(&CatalogReply::Ok(outcome)).await
            }
            CatalogRequest::Command(Command::RegisterNode(registration), ..) => {
                let record = NodeRecord {
                    approved_bytes: None,
                    registration: *registration,
                    state: NodeState::In,
                };
                self.update_state(|state| {
                    state.registration_count += 1;
                    state.map.nodes.insert(node, Arc::new(record));
                    state.advance_map_version();
                });
                stream
                    .send_message(&CatalogReply::<CommandOutcome>::Ok(Ok(())))
                    .await
            }
            CatalogRequest::ReportNode => {
                let start_count = self.get_state().start_counts[&node];
                stream.send_message(&CatalogReply::Ok(())).await?;
                loop {
                    let report = stream.receive_message().await?;
                    self.update_state(|state| {
                        if state.start_counts[&node] == start_count {
                            state.record_report(node, report);
                        }
                    });
                }
            }
            CatalogRequest::SettledQuery { query, .. } => {
                let outcome = self.update_state(|state| state.answer_query(query));
                stream.send_message(&CatalogReply::Ok(())).await?;
                self.update_state(|state| state.settled_query_count += 1);
                drop(
                    self.0
                        .subscribe()
                        .wait_for(|state| !state.is_unsettled)
                        .await,
                );
                stream.send_message(&CatalogReply::Ok(outcome)).await
            }
            CatalogRequest::ExchangeHeads => {
                stream.send_message(&CatalogReply::Ok(())).await?;
                self.update_state(|state| state.head_streams.insert(node, stream));
                Ok(())
            }
            CatalogRequest::GetCatalogAddresses(_) => {
                let addresses = self.get_state().map.membership.catalog_addresses.clone();
                stream.send_message(&CatalogReply::Ok(addresses)).await
            }
            CatalogRequest::WatchCluster { .. } if self.get_state().are_maps_refused => Ok(()),
            CatalogRequest::WatchCluster { .. } => self.send_maps(stream).await,
            request => panic!("a node sent {request:?}"),
        }
    }

    async fn send_maps(&self, mut stream: Stream) -> Result<(), TransportError> {
        stream.send_message(&CatalogReply::Ok(())).await?;
        let mut states = self.0.subscribe();
        loop {
            let map = states.borrow().map.clone();
            let version = map.version;
            stream
                .send_message(&ClusterUpdate::Map(Box::new(map), None))
                .await?;
            let change = states.wait_for(|state| state.map.version != version);
            drop(tokio::time::timeout(Duration::from_secs(1), change).await);
        }
    }
}
