//! Table keys, whose byte order equals the order of their fields.

use crate::records::{BucketNumber, LeaseNumber, SegmentKey};
use coravel_protocol::command::SettingName;
use coravel_protocol::ticket::TicketTime;
use coravel_protocol::versions::VersionName;
use coravel_types::{
    CommitIndex, ErasureId, GroupId, HospitalId, NodeId, OperatorId, SegmentId, UploadId, VersionId,
};

/// Greater than the first byte of every field but raw bytes.
const PREFIX_END: u8 = 0xff;

/// The number of hexadecimal digits that replace an object key in `KEY_PERIODS`.
const PERIOD_HASH_SIZE: usize = 32;

/// The first field of a key of the markers table.
#[derive(Clone, Copy)]
enum MarkerKind {
    DeletedObject = 0,
    /// From feature level 4, also a repeated creation of the bucket.
    DeletedBucket = 1,
    ReleasedOwner = 2,
    RemovedSetting = 3,
    /// From feature level 5. It has no entry in the marker queue.
    ExpiredLease = 4,
    /// From feature level 5: a signed date that another signer's has replaced in its key's row.
    ReplacedDate = 5,
    /// From feature level 5, instead of `DeletedObject`.
    HashedDeletedObject = 9,
    /// From feature level 6: like `ReplacedDate`, for a part.
    ReplacedPartDate = 10,
    /// From feature level 6: a signer's latest date for a bucket's name, a setting or a version.
    BucketDate = 11,
    /// From feature level 9: a change in the feed of a sealed bucket.
    FeedEntry = 34,
    /// From feature level 9: a signer's latest date for any key of a bucket.
    InheritableDate = 35,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(Vec<u8>);

impl Key {
    pub fn from_integer(value: impl Into<u64>) -> Self {
        Self(Vec::with_capacity(32)).add_integer(value)
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.to_vec())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Appends the number of significant bytes of `value`, then those bytes, big-endian.
    pub fn add_integer(mut self, value: impl Into<u64>) -> Self {
        let value = value.into();
        let significant = &value.to_be_bytes()[value.leading_zeros() as usize / 8..];
        self.0.push(significant.len() as u8);
        self.add_bytes(significant)
    }

    /// Appends each byte plus one, which leaves 0 as a terminator. UTF-8 has no byte above 0xf4.
    pub fn add_text_prefix(mut self, text: &str) -> Self {
        self.0.extend(text.bytes().map(|byte| byte + 1));
        self
    }

    pub fn add_text(self, text: &str) -> Self {
        self.add_text_prefix(text).add_bytes(&[0])
    }

    pub fn add_bytes(mut self, bytes: &[u8]) -> Self {
        self.0.extend_from_slice(bytes);
        self
    }

    /// Returns a bound above every key that continues this one with integers or text.
    pub fn to_prefix_end(&self) -> Self {
        self.clone().add_bytes(&[PREFIX_END])
    }

    pub fn for_bucket(hospital: HospitalId, bucket: &str) -> Self {
        Self::from_integer(hospital.0).add_text(bucket)
    }

    pub fn for_object(bucket: BucketNumber, key: &str) -> Self {
        Self::from_integer(bucket.0).add_text(key)
    }

    /// The versions of a key sort from the newest to the oldest.
    pub fn for_version(bucket: BucketNumber, key: &str, position: TicketTime) -> Self {
        Self::for_object(bucket, key).add_integer(!position.0)
    }

    pub fn for_version_position(bucket: BucketNumber, key: &str, name: VersionName) -> Self {
        match name {
            VersionName::Null => Self::for_object(bucket, key),
            VersionName::Unique { ticket, .. } => Self::for_version(bucket, key, ticket),
        }
    }

    /// Identifies a version in the hash of a date marker. No key of a bucket or setting equals it.
    pub fn for_version_dates(bucket: BucketNumber, key: &str, version: VersionId) -> Self {
        Self::from_bytes(&[PREFIX_END])
            .add_bytes(Self::for_object(bucket, key).as_bytes())
            .add_bytes(&version.0)
    }

    /// Has a hash, so that no key of `KEY_PERIOD_QUEUE` contains a name.
    pub fn for_key_periods(bucket: BucketNumber, key: &str) -> Self {
        let hash = blake3::hash(key.as_bytes());
        Self::from_integer(bucket.0).add_text_prefix(&hash.to_hex()[..PERIOD_HASH_SIZE])
    }

    pub fn for_upload(bucket: BucketNumber, key: &str, upload: UploadId) -> Self {
        Self::for_object(bucket, key).add_bytes(&upload.0)
    }

    pub fn for_part(upload_created_at: CommitIndex, part_number: u16) -> Self {
        Self::from_integer(upload_created_at.0).add_integer(part_number)
    }

    pub fn for_name(hospital: HospitalId, named_at: CommitIndex) -> Self {
        Self::from_integer(hospital.0).add_integer(named_at.0)
    }

    /// No bucket has an empty name, so that name stands for the whole hospital.
    pub fn for_setting(hospital: HospitalId, name: &SettingName) -> Self {
        Self::for_bucket(hospital, name.bucket.as_deref().unwrap_or("")).add_text(&name.name)
    }

    /// Continues with the number of each deleted bucket of this name. No bucket has the number 0.
    pub fn for_deleted_buckets(hospital: HospitalId, bucket: &str) -> Self {
        Self::from_integer(0u8).add_bytes(Self::for_bucket(hospital, bucket).as_bytes())
    }

    pub fn for_erasure(hospital: HospitalId, erasure: ErasureId) -> Self {
        Self::from_integer(hospital.0).add_text(&erasure.to_string())
    }

    pub fn for_outcome(lease: LeaseNumber, sequence: u64) -> Self {
        Self::from_integer(lease.0).add_integer(sequence)
    }

    pub fn for_segment(segment: SegmentKey) -> Self {
        Self::from_integer(segment.lease.0)
            .add_integer(segment.counter)
            .add_integer(segment.group.0)
    }

    pub fn for_index_entry(index: CommitIndex, segment: SegmentKey) -> Self {
        Self::from_integer(segment.group.0)
            .add_integer(index.0)
            .add_integer(segment.lease.0)
            .add_integer(segment.counter)
    }

    pub fn for_object_marker(bucket: BucketNumber, key: &str) -> Self {
        Self::from_integer(MarkerKind::DeletedObject as u8)
            .add_integer(bucket.0)
            .add_text(key)
    }

    /// A marker and its queue entry with the whole `key` would outweigh the deleted rows.
    pub fn for_hashed_object_marker(bucket: BucketNumber, key: &str) -> Self {
        let hash = blake3::hash(key.as_bytes());
        Self::from_integer(MarkerKind::HashedDeletedObject as u8)
            .add_integer(bucket.0)
            .add_bytes(&hash.as_bytes()[..16])
    }

    /// Has a hash instead of `key`, so that a deletion still frees more than it adds.
    pub fn for_date_marker(bucket: BucketNumber, key: &str, signer: u32) -> Self {
        Self::for_object(bucket, key).hash_with_signer(MarkerKind::ReplacedDate, signer)
    }

    pub fn for_part_date_marker(part_key: &Self, signer: u32) -> Self {
        part_key
            .clone()
            .hash_with_signer(MarkerKind::ReplacedPartDate, signer)
    }

    /// `row_key` is the key of a bucket or a setting, or from `for_version_dates`.
    pub fn for_bucket_date_marker(row_key: &Self, signer: u32) -> Self {
        row_key
            .clone()
            .hash_with_signer(MarkerKind::BucketDate, signer)
    }

    fn hash_with_signer(self, kind: MarkerKind, signer: u32) -> Self {
        let hash = blake3::hash(self.add_integer(signer).as_bytes());
        Self::from_integer(kind as u8).add_bytes(&hash.as_bytes()[..16])
    }

    /// `bucket` is a marker number. See `apply/inherited_dates.rs`.
    pub fn for_inheritable_date(bucket: BucketNumber, signer: u32, is_inherited: bool) -> Self {
        Self::from_integer(MarkerKind::InheritableDate as u8)
            .add_integer(bucket.0)
            .add_integer(signer)
            .add_integer(is_inherited)
    }

    pub fn for_all_feeds() -> Self {
        Self::from_integer(MarkerKind::FeedEntry as u8)
    }

    pub fn for_feed(bucket: BucketNumber) -> Self {
        Self::for_all_feeds().add_integer(bucket.0)
    }

    pub fn for_feed_entry(bucket: BucketNumber, sequence: u64) -> Self {
        Self::for_feed(bucket).add_integer(sequence)
    }

    pub fn for_bucket_marker(hospital: HospitalId, bucket: &str) -> Self {
        Self::from_integer(MarkerKind::DeletedBucket as u8)
            .add_integer(hospital.0)
            .add_text(bucket)
    }

    pub fn for_setting_marker(hospital: HospitalId, name: &SettingName) -> Self {
        Self::from_integer(MarkerKind::RemovedSetting as u8)
            .add_bytes(Self::for_setting(hospital, name).as_bytes())
    }

    pub fn for_expired_lease_prefix() -> Self {
        Self::from_integer(MarkerKind::ExpiredLease as u8)
    }

    pub fn for_expired_lease_marker(lease: LeaseNumber) -> Self {
        Self::for_expired_lease_prefix().add_integer(lease.0)
    }

    pub fn for_finding(node: NodeId, segment: SegmentId) -> Self {
        Self::from_integer(node.operator.0)
            .add_integer(node.index)
            .add_bytes(&segment.to_bytes())
    }

    pub fn for_release_marker(group: GroupId, node: NodeId) -> Self {
        Self::from_integer(MarkerKind::ReleasedOwner as u8)
            .add_integer(group.0)
            .add_integer(node.operator.0)
            .add_integer(node.index)
    }
}

/// Reads a key's fields in order. Each method returns `None` if the key is malformed.
pub(crate) struct KeyReader<'a>(pub &'a [u8]);

impl KeyReader<'_> {
    pub fn read_integer<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let (&size, rest) = self.0.split_first()?;
        let (bytes, rest) = rest.split_at_checked(size.into())?;
        self.0 = rest;
        let value = bytes
            .iter()
            .fold(0, |value, &byte| value << 8 | u64::from(byte));
        value.try_into().ok()
    }

    pub fn read_text(&mut self) -> Option<String> {
        let size = self.0.iter().position(|&byte| byte == 0)?;
        let bytes = self.0[..size].iter().map(|byte| byte - 1).collect();
        self.0 = &self.0[size + 1..];
        String::from_utf8(bytes).ok()
    }

    /// Reads the leading integer and returns the text after it.
    pub fn read_name(&mut self) -> Option<String> {
        self.read_integer::<u64>()?;
        self.read_text()
    }

    /// Reads a whole key of `KEY_PERIODS`.
    pub fn read_period_key(&mut self) -> Option<Key> {
        let bucket_key = Key::from_integer(self.read_integer::<u64>()?);
        let hash = self.0.split_off(..PERIOD_HASH_SIZE)?;
        Some(
            bucket_key
                .add_bytes(hash)
                .add_integer(self.read_integer::<u64>()?),
        )
    }

    pub fn read_segment(&mut self) -> Option<SegmentKey> {
        Some(SegmentKey {
            lease: LeaseNumber(self.read_integer()?),
            counter: self.read_integer()?,
            group: GroupId(self.read_integer()?),
        })
    }

    pub fn read_finding(&mut self) -> Option<(NodeId, SegmentId)> {
        let node = NodeId {
            operator: OperatorId(self.read_integer()?),
            index: self.read_integer()?,
        };
        Some((node, SegmentId::from_bytes(self.0.try_into().ok()?)))
    }

    pub fn read_index_entry(&mut self) -> Option<(CommitIndex, SegmentKey)> {
        let group = GroupId(self.read_integer()?);
        let index = CommitIndex(self.read_integer()?);
        let segment = SegmentKey {
            lease: LeaseNumber(self.read_integer()?),
            counter: self.read_integer()?,
            group,
        };
        Some((index, segment))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn keys_sort_like_their_fields_and_decode(
            shifts in (0..64u32, 0..64u32),
            integers: (u64, u64),
            texts in ("[\\x00a\\u{10ffff}]{0,4}", "[\\x00a\\u{10ffff}]{0,4}"),
        ) {
            let left = (integers.0 >> shifts.0, texts.0);
            for right in [(integers.1 >> shifts.1, texts.1.clone()), (left.0, texts.1)] {
                let encode = |fields: &(u64, String)| Key::from_integer(fields.0).add_text(&fields.1);
                let key = encode(&right);
                assert_eq!(encode(&left).cmp(&key), left.cmp(&right));
                let mut reader = KeyReader(key.as_bytes());
                assert_eq!(reader.read_integer().zip(reader.read_text()), Some(right));
            }
        }
    }
}
