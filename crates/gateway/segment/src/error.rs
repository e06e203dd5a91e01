//! Errors of the segment codec and of sealed metadata.

use crate::KeyId;
use coravel_types::SegmentId;

/// A failure to encode or decode a segment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SegmentError {
    /// More key blocks may succeed.
    #[error(
        "the key stripe of segment {segment} failed authentication: a block is corrupt, or the \
         keyring lacks the key that sealed it"
    )]
    KeyStripeAuthentication { segment: SegmentId },
    /// The key is right, so a block is corrupt. Other blocks may succeed.
    #[error("stripe {stripe_index} of segment {segment} failed authentication")]
    StripeAuthentication {
        segment: SegmentId,
        stripe_index: usize,
    },
    #[error("decoding needs blocks of 4 to 6 slots, got {0}")]
    BlockCount(usize),
    #[error(transparent)]
    InvalidBlocks(#[from] coravel_mojette::DecodeError),
    #[error("stripe {stripe_index} takes {min_size} to {max_size} bytes of plaintext, got {size}")]
    PlaintextSize {
        stripe_index: usize,
        size: usize,
        min_size: usize,
        max_size: usize,
    },
    #[error("recovery record format version {0} is not supported")]
    RecordVersion(u8),
    #[error("the recovery record is malformed: {0}")]
    MalformedRecord(postcard::Error),
}

impl SegmentError {
    /// Returns whether a retry with blocks of other slots may succeed.
    pub fn is_authentication_failure(&self) -> bool {
        matches!(
            self,
            Self::KeyStripeAuthentication { .. } | Self::StripeAuthentication { .. }
        )
    }
}

/// A failure to open a sealed manifest or document.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("sealed metadata format version {0} is not supported")]
    Version(u8),
    #[error("the metadata is sealed under key {0}, which is not in this gateway's keyring")]
    UnknownKey(KeyId),
    #[error(
        "sealed metadata failed authentication: it is corrupt, belongs to another name or version, \
         or was sealed with another keyring"
    )]
    Authentication,
    #[error("no key in this gateway's keyring opens the name key of the bucket")]
    UnknownNameKey,
    #[error("the manifest's segment list is not the one that was sealed")]
    SegmentList,
    #[error("sealed metadata is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}
