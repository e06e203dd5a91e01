//! Orders one signer's requests across a bucket's replacement by one with another form of keys.
//!
//! The markers of keys that the new bucket inherits match none of its own. So each bucket also has
//! a signer's latest date for any key, and such a successor applies that date to all of its keys.

use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{BucketRecord, MarkerRecord};
use crate::tables::MARKERS;

impl BucketRecord {
    /// Returns whether an earlier bucket with another form of keys has recorded `marker`, whose
    /// `marker_number` is set if that was sealed.
    fn inherits_date(&self, marker: &MarkerRecord) -> bool {
        marker.recorded_at.0 < self.number.0
            && (self.sealed_names.is_some() || marker.marker_number.is_some())
    }
}

impl ApplyTransaction {
    pub(super) fn check_inherited_date(
        &self,
        request: &Request,
        bucket: &BucketRecord,
    ) -> RequestResult<()> {
        let (Some(signature), Some(number)) = (request.signature, bucket.inherited_marker_number)
        else {
            return Ok(());
        };
        for is_inherited in [false, true] {
            let key = Key::for_inheritable_date(number, signature.date.signer, is_inherited);
            if let Some(marker) = self.tables.get(MARKERS, &key)?
                && (is_inherited || bucket.inherits_date(&marker))
            {
                request.check_follows_date(marker.order.signature)?;
            }
        }
        Ok(())
    }

    /// Writes at most once per signer and second.
    pub(super) fn advance_inheritable_date(
        &mut self,
        request: &Request,
        bucket: &BucketRecord,
    ) -> StateResult<()> {
        let is_enabled = self.get_rules().stores_inheritable_dates;
        let Some(signature) = request.signature.filter(|_| is_enabled) else {
            return Ok(());
        };
        let (number, mut date) = (bucket.get_marker_number(), signature.date);
        let key = Key::for_inheritable_date(number, date.signer, false);
        if let Some(marker) = self.tables.get(MARKERS, &key)?
            && let Some(stored) = marker.order.signature
            && stored.unix_s <= signature.max_unix_s
        {
            if bucket.inherits_date(&marker) {
                let inherited_key = Key::for_inheritable_date(number, date.signer, true);
                self.insert_marker(&inherited_key, &self.build_date_marker(stored))?;
            } else if stored.unix_s >= date.unix_s {
                return Ok(());
            }
            date.unix_s = date.unix_s.max(stored.unix_s);
        }
        let marker = MarkerRecord {
            marker_number: bucket.sealed_names.map(|_| number),
            ..self.build_date_marker(date)
        };
        self.insert_marker(&key, &marker)
    }
}
