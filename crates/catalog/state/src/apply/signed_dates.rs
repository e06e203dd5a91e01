//! Orders the requests of one client by the dates that it signed. They reveal a request that waited
//! where no gateway could observe it, as in a proxy's queue.

use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{MarkerRecord, WriteOrder};
use crate::tables::MARKERS;
use coravel_protocol::command::{Refusal, SignatureDate};

/// Twice the clock skew that a signature may have. No gateway accepts a date that precedes an
/// accepted one by more.
const MAX_DATE_DIFFERENCE_S: u64 = 1800;

/// The signed dates in the row of a key or a part.
pub(super) struct StoredDates {
    pub last: Option<SignatureDate>,
    pub before_tags: Option<SignatureDate>,
}

/// The signed dates of a key or a part after a mutation.
#[derive(Default)]
pub(super) struct KeyDates {
    /// The date for its row.
    pub last: Option<SignatureDate>,
    /// The signer's date before the mutation and its latest changes of the tags, with a `unix_s` of
    /// 0 if it had none.
    pub previous: Option<SignatureDate>,
    /// The marker for the date of another signer that `last` replaces.
    replaced: Option<(Key, MarkerRecord)>,
}

impl Request {
    /// Refuses the mutation if its signer signed `date`, whose effect it discards, after its deadline.
    pub(super) fn check_follows_date(&self, date: Option<SignatureDate>) -> Result<(), Refusal> {
        if let (Some(signature), Some(date)) = (self.signature, date)
            && date.signer == signature.date.signer
            && date.unix_s > signature.deadline_unix_s
            && date.unix_s <= signature.max_unix_s
        {
            return Err(Refusal::SignedTooEarly);
        }
        Ok(())
    }
}

impl ApplyTransaction {
    /// Returns the date that an upload, a part, a bucket or a setting stores for `request`.
    pub(super) fn get_storable_date(&self, request: &Request) -> Option<SignatureDate> {
        let signature = request.signature?;
        self.get_rules()
            .stores_all_signed_dates
            .then_some(signature.date)
    }

    /// Refuses the mutation if its signer signed a change of the row after its deadline. Changes of
    /// the tags are ignored if it `keeps_tags`. The clocks of different signers are not comparable.
    /// `build_key` returns the key of a signer's marker for the row.
    pub(super) fn check_signature_date(
        &self,
        request: &Request,
        build_key: impl Fn(u32) -> Key,
        stored: StoredDates,
        keeps_tags: bool,
    ) -> RequestResult<KeyDates> {
        let Some(signature) = request.signature else {
            return Ok(KeyDates {
                last: stored.last,
                ..KeyDates::default()
            });
        };
        let mut date = signature.date;
        let (previous, before_tags) = match stored.last {
            Some(last) if last.signer != date.signer => {
                let marker = self.tables.get(MARKERS, &build_key(date.signer))?;
                marker.map_or((None, None), |marker| {
                    (marker.order.signature, marker.date_before_tags)
                })
            }
            last => (last, stored.before_tags),
        };
        let previous = previous
            .filter(|signed_date| signed_date.unix_s <= signature.max_unix_s)
            .unwrap_or(SignatureDate { unix_s: 0, ..date });
        let before_tags = before_tags
            .filter(|signed_date| {
                signed_date.signer == date.signer && signed_date.unix_s <= previous.unix_s
            })
            .unwrap_or(previous);
        request.check_follows_date(Some(if keeps_tags { before_tags } else { previous }))?;
        date.unix_s = date.unix_s.max(previous.unix_s);
        let min_unix_s = signature.date.unix_s.saturating_sub(MAX_DATE_DIFFERENCE_S);
        let replaced = stored
            .last
            .filter(|last| last.signer != date.signer && last.unix_s >= min_unix_s);
        let replaced = replaced.map(|replaced| {
            let marker = MarkerRecord {
                date_before_tags: stored
                    .before_tags
                    .filter(|_| self.get_rules().stores_all_signed_dates),
                ..self.build_date_marker(replaced)
            };
            (build_key(replaced.signer), marker)
        });
        Ok(KeyDates {
            last: Some(date),
            previous: Some(before_tags),
            replaced,
        })
    }

    pub(super) fn save_replaced_date(&mut self, dates: &KeyDates) -> StateResult<()> {
        match &dates.replaced {
            Some((key, marker)) => self.insert_marker(key, marker),
            None => Ok(()),
        }
    }

    pub(super) fn build_date_marker(&self, date: SignatureDate) -> MarkerRecord {
        // A start of 0 leaves the marker horizon, which concerns deletions, unchanged.
        self.build_marker(WriteOrder {
            signature: Some(date),
            ..WriteOrder::default()
        })
    }
}
