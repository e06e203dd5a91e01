//! When a connection sends receipts.

use super::State;

impl State {
    /// Call before the first frame if the handshake has negotiated receipts.
    pub fn enable_receipts(&mut self) {
        self.receipts = Some(Default::default());
    }

    /// Counts a chunk that `needs_receipt`, once its last byte has left the socket.
    pub fn record_read_chunk(&mut self) {
        if let Some(receipts) = &mut self.receipts
            && (receipts.record_read_chunk() || self.streams.is_empty())
        {
            self.stage_receipt();
        }
    }

    pub(super) fn stage_receipt(&mut self) {
        if let Some(frame) = self
            .receipts
            .as_mut()
            .and_then(|receipts| receipts.take_receipt())
        {
            self.stage_frame(frame);
        }
    }

    /// Adds any receipt to frames that are sent anyway. It goes first, because the last frame may
    /// be a chunk's header.
    pub(super) fn prepend_receipt(&mut self) {
        if !self.staged_frames.is_empty()
            && let Some(frame) = self
                .receipts
                .as_mut()
                .and_then(|receipts| receipts.take_receipt())
        {
            self.staged_frames.splice(..0, frame.encode_header());
        }
    }
}
