//! Reports on the stored projections of one object.

use crate::health::{SlotNode, TransferError, limit_transfer};
use crate::read::ProjectionStream;
use crate::write::list_owners;
use crate::{Client, Result};
use bytes::Bytes;
use coravel_protocol::command::ObjectName;
use coravel_protocol::node::NodeFailure;
use coravel_protocol::query::GetPosition;
use coravel_protocol::versions::VersionName;
use coravel_rpc::CatalogError;
use coravel_segment::{SegmentDecoder, SegmentEncoder, SegmentError};
use coravel_transport::StreamOptions;
use coravel_types::{
    Digest, ManifestSegment, ProjectionDigests, SLOT_COUNT, SegmentDescriptor, Slot,
};
use futures::{StreamExt, future::join_all};
use serde::{Serialize, Serializer};
use std::fmt::{self, Display};
use std::time::Duration;

/// Segments that are examined at once.
const CONCURRENCY: usize = 4;

#[derive(Clone, Debug, Serialize)]
pub struct ObjectReport {
    pub bucket: String,
    pub key: String,
    pub version: String,
    pub size: u64,
    pub etag: String,
    pub segments: Vec<SegmentReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SegmentReport {
    pub id: String,
    pub group: u16,
    pub data_size: u32,
    #[serde(serialize_with = "serialize_as_text")]
    pub digest_root: Digest,
    /// One per slot, on its current owner.
    pub projections: Vec<ProjectionReport>,
    /// Why the segment could not be re-encoded.
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ProjectionReport {
    pub slot: Slot,
    pub operator: String,
    pub node: String,
    /// The writer's digest, if any node's list of digests matches the digest root.
    pub digest: Option<String>,
    #[serde(flatten)]
    pub state: ProjectionState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", content = "reason", rename_all = "snake_case")]
pub enum ProjectionState {
    /// The node has the projection and the right digests. Its bytes were not all compared.
    Present,
    /// Every byte equals a fresh encode.
    Equal,
    Absent,
    Different(String),
    Unavailable(String),
}

fn serialize_as_text<S: Serializer>(
    value: &impl Display,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

impl From<TransferError> for ProjectionState {
    fn from(error: TransferError) -> Self {
        match error.get_failure() {
            Some(NodeFailure::NotFound) => Self::Absent,
            Some(NodeFailure::Corrupt) => Self::Different(error.to_string()),
            None if !error.is_unreachable() => Self::Different(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

impl ObjectReport {
    /// Returns whether all six projections of every segment equal a fresh encode.
    pub fn is_intact(&self) -> bool {
        self.segments.iter().all(|segment| {
            let states = segment
                .projections
                .iter()
                .map(|projection| &projection.state);
            states
                .filter(|state| **state == ProjectionState::Equal)
                .count()
                == SLOT_COUNT
        })
    }
}

impl Display for ObjectReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            bucket,
            key,
            version,
            size,
            etag,
            segments,
        } = self;
        let key = key.escape_debug();
        write!(
            formatter,
            "s3://{bucket}/{key}: {size} bytes, version {version}, ETag {etag}"
        )?;
        for SegmentReport {
            id,
            group,
            data_size,
            projections,
            error,
            ..
        } in segments
        {
            write!(
                formatter,
                "\nsegment {id}: {data_size} bytes, group {group}"
            )?;
            if let Some(error) = error {
                write!(formatter, ": {error}")?;
            }
            for ProjectionReport {
                slot,
                operator,
                node,
                digest,
                state,
            } in projections
            {
                let digest = digest.as_deref().unwrap_or("unknown");
                write!(
                    formatter,
                    "\n  slot {slot}  {operator}  node {node}  {digest}  {state}"
                )?;
            }
        }
        Ok(())
    }
}

impl Display for ProjectionState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Present => formatter.write_str("present"),
            Self::Equal => formatter.write_str("equal"),
            Self::Absent => formatter.write_str("absent"),
            Self::Different(reason) => write!(formatter, "different: {}", reason.escape_debug()),
            Self::Unavailable(reason) => {
                write!(formatter, "unavailable: {}", reason.escape_debug())
            }
        }
    }
}

/// One owner's projection while it is examined.
struct ProjectionCheck {
    target: SlotNode,
    stream: Option<ProjectionStream>,
    state: ProjectionState,
}

impl ProjectionCheck {
    async fn receive_block(&mut self, limit: Duration) -> Option<(Slot, Bytes)> {
        match limit_transfer(limit, self.stream.as_mut()?.receive_block()).await {
            Ok(block) => block.map(|(_, block)| (self.target.slot, block)),
            Err(error) => {
                (self.stream, self.state) = (None, error.into());
                None
            }
        }
    }
}

impl Client {
    /// Returns each segment's owners, its recorded digests, and which owners have it.
    pub async fn inspect_object(&self, name: &ObjectName) -> Result<ObjectReport> {
        self.examine_version(name, None, false).await
    }

    /// Decodes the object, re-encodes that version, and compares the result with all six stored
    /// projections of each segment, byte for byte. See [`ObjectReport::is_intact`].
    pub async fn verify_object(&self, name: &ObjectName) -> Result<ObjectReport> {
        self.examine_version(name, None, true).await
    }

    /// `verify_object` if `compares_bytes`, or else `inspect_object`, for `version` if it is given.
    pub async fn examine_version(
        &self,
        name: &ObjectName,
        version: Option<VersionName>,
        compares_bytes: bool,
    ) -> Result<ObjectReport> {
        let object = self.lookup_version(name, version).await?;
        // With an older map, or none, intact projections would seem absent.
        let map_version = self.run_query(GetPosition {}).await?.map_version;
        let map = self
            .0
            .monitor
            .get_view()
            .wait_for_version(map_version)
            .await;
        map.map_err(|error| CatalogError::Unavailable {
            reason: error.to_string(),
        })?;
        let segments = futures::stream::iter(object.get_segments().to_vec())
            .map(|segment| self.examine_segment(segment, compares_bytes))
            .buffered(CONCURRENCY);
        let info = object.get_info();
        Ok(ObjectReport {
            bucket: name.bucket.clone(),
            key: name.key.clone(),
            version: info
                .name
                .map_or_else(|| info.version.to_string(), |name| name.to_string()),
            size: info.size,
            etag: info.attributes.etag.to_string(),
            segments: segments.collect().await,
        })
    }

    async fn examine_segment(
        &self,
        segment: ManifestSegment,
        compares_bytes: bool,
    ) -> SegmentReport {
        let (descriptor, map) = (segment.descriptor, self.0.monitor.get_view().get_map());
        let stripe_count = if compares_bytes {
            descriptor.geometry.get_stripe_count()
        } else {
            1
        };
        let owners = list_owners(&map, descriptor.id.group);
        let mut checks =
            join_all(owners.map(|owner| self.start_check(owner, descriptor, stripe_count))).await;
        let digests = checks
            .iter()
            .filter(|check| check.state == ProjectionState::Present)
            .find_map(|check| Some(check.stream.as_ref()?.get_digests()));
        let mut error = None;
        if compares_bytes {
            match self
                .compare_with_fresh_encode(descriptor, &mut checks)
                .await
            {
                Ok(fresh) if descriptor.has_digests(&fresh) => {
                    let states = checks.iter_mut().map(|check| &mut check.state);
                    states
                        .filter(|state| **state == ProjectionState::Present)
                        .for_each(|state| *state = ProjectionState::Equal);
                }
                Ok(_) => error = Some("the fresh encode differs from the digest root".into()),
                Err(cause) => error = Some(cause.to_string()),
            }
        }
        let projections = checks
            .into_iter()
            .map(|ProjectionCheck { target, state, .. }| {
                let operator = map.membership.operators.get(&target.node.operator);
                ProjectionReport {
                    slot: target.slot,
                    operator: operator
                        .map(|record| record.name.clone())
                        .unwrap_or_default(),
                    node: target.node.to_string(),
                    digest: digests.map(|digests| digests.get_digest(target.slot).to_string()),
                    state,
                }
            });
        SegmentReport {
            id: descriptor.id.to_string(),
            group: descriptor.id.group.0,
            data_size: segment.data_size,
            digest_root: descriptor.digest_root,
            projections: projections.collect(),
            error,
        }
    }

    async fn start_check(
        &self,
        target: SlotNode,
        descriptor: SegmentDescriptor,
        stripe_count: usize,
    ) -> ProjectionCheck {
        let (monitor, stripes) = (&self.0.monitor, 0..stripe_count);
        // No other node can stand in for this one, so a short pause must not fail the check.
        let options = StreamOptions {
            silence_timeout: self.0.config.stall_timeout,
            // A node may answer the class `Read` from its page cache.
            class: coravel_types::WorkClass::Upload,
            is_bulk: true,
            ..monitor.get_options()
        };
        let opening = ProjectionStream::open(monitor, target, descriptor, vec![stripes], options);
        let (stream, state) = match limit_transfer(self.0.config.stall_timeout, opening).await {
            Err(error) => (None, error.into()),
            Ok(stream) if descriptor.has_digests(&stream.get_digests()) => {
                (Some(stream), ProjectionState::Present)
            }
            Ok(stream) => (Some(stream), TransferError::WrongDigests.into()),
        };
        ProjectionCheck {
            target,
            stream,
            state,
        }
    }

    /// Marks each projection that differs, and returns the digests of the fresh encode.
    async fn compare_with_fresh_encode(
        &self,
        descriptor: SegmentDescriptor,
        checks: &mut [ProjectionCheck],
    ) -> Result<ProjectionDigests, SegmentError> {
        let SegmentDescriptor { id, geometry, .. } = descriptor;
        let mut codec = None;
        for stripe_index in 0..geometry.get_stripe_count() {
            let limit = self.0.config.stall_timeout;
            let received =
                join_all(checks.iter_mut().map(|check| check.receive_block(limit))).await;
            let blocks: Vec<_> = received
                .iter()
                .flatten()
                .map(|(slot, block)| (*slot, &block[..]))
                .collect();
            let mut expected =
                Slot::ALL.map(|slot| vec![0; geometry.get_block_size(slot, stripe_index)]);
            let outputs = expected.each_mut().map(Vec::as_mut_slice);
            match &mut codec {
                None => {
                    let decoder = SegmentDecoder::new(&self.get_keyring(), id, geometry, &blocks)?;
                    let (_, encoder) =
                        codec.insert((decoder.clone(), SegmentEncoder::from_decoder(&decoder)));
                    encoder.encode_key_stripe(outputs);
                }
                Some((decoder, encoder)) => {
                    let mut grid = vec![0; decoder.get_grid_size(stripe_index)];
                    decoder.recover_stripe(stripe_index, &blocks, &mut grid)?;
                    encoder.encode_stripe(
                        &grid[..grid.len() - coravel_types::STRIPE_TAG_SIZE],
                        outputs,
                    )?;
                }
            }
            for (check, received) in checks.iter_mut().zip(&received) {
                let is_different = received
                    .as_ref()
                    .is_some_and(|(slot, block)| *block != expected[slot.to_index()]);
                if is_different && check.state == ProjectionState::Present {
                    check.state = ProjectionState::Different(format!("stripe {stripe_index}"));
                }
            }
        }
        Ok(codec.expect("every segment has a key stripe").1.finish())
    }
}
