//! The uploads that are arriving, which make a repair of their segments unnecessary.

use coravel_types::SegmentId;
use parking_lot::Mutex;
use std::collections::HashMap;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

/// Each token is cancelled when an upload of its segment ends.
#[derive(Default)]
pub struct ActiveUploads(Mutex<HashMap<SegmentId, CancellationToken>>);

pub struct UploadGuard<'a> {
    uploads: &'a ActiveUploads,
    segment: SegmentId,
}

impl ActiveUploads {
    pub fn track_upload(&self, segment: SegmentId) -> UploadGuard<'_> {
        self.0.lock().entry(segment).or_default();
        UploadGuard {
            uploads: self,
            segment,
        }
    }

    /// Returns a future that completes with the upload of `segment`, if one is arriving.
    pub fn watch_upload(&self, segment: SegmentId) -> Option<WaitForCancellationFutureOwned> {
        let token = self.0.lock().get(&segment).cloned();
        token.map(CancellationToken::cancelled_owned)
    }
}

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        if let Some(token) = self.uploads.0.lock().remove(&self.segment) {
            token.cancel();
        }
    }
}
