//! Replaces the record of the catalog's lease epoch.

use super::ApplyTransaction;
use crate::epoch_record::{EPOCH_ROW, EpochRecord};
use crate::error::RequestResult;
use crate::keys::Key;
use coravel_protocol::command::Refusal;
use coravel_types::FeatureLevel;
use std::sync::Arc;

impl ApplyTransaction {
    pub(super) fn set_epoch_record(&mut self, record: &EpochRecord) -> RequestResult<()> {
        self.require_feature_level(FeatureLevel::TICKETS_AND_LEASES)?;
        let current = self.state.epoch_record.as_ref();
        if record.revision != current.map_or(0, |current| current.revision) + 1 {
            return Err(Refusal::Conflict.into());
        }
        let key = Key::from_integer(EPOCH_ROW.1);
        self.tables.insert(EPOCH_ROW.0, &key, record)?;
        self.state.epoch_record = Some(Arc::new(record.clone()));
        Ok(())
    }
}
