//! Which buckets have lifecycle rules, and whether those may be applied.

use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::Header;
use crate::tables::{BUCKETS, FirstField, SETTINGS, Tables};
use crate::view::View;
use coravel_protocol::lifecycle::{LifecycleEntry, build_rules_setting_name};
use coravel_types::{CommitIndex, HospitalId};

impl Tables {
    /// Returns `None` if `bucket` has no rules. A lost commit may have removed or narrowed a rule,
    /// or protected a version, so rules from before the last possible loss are paused.
    pub(crate) fn find_lifecycle(
        &self,
        header: &Header,
        hospital: HospitalId,
        bucket: &str,
    ) -> StateResult<Option<LifecycleEntry>> {
        let key = Key::for_setting(hospital, &build_rules_setting_name(bucket));
        let revisions = SETTINGS.with_value_type::<FirstField<CommitIndex>>();
        let Some(FirstField(revision)) = self.get(revisions, &key)? else {
            return Ok(None);
        };
        Ok(Some(LifecycleEntry {
            bucket: bucket.to_owned(),
            revision,
            is_paused: revision < self.find_last_lasting_loss(header, hospital)?,
        }))
    }
}

impl View {
    pub(super) fn list_lifecycles(
        &self,
        hospital: HospitalId,
    ) -> RequestResult<Vec<LifecycleEntry>> {
        let (tables, mut entries) = (&self.tables, Vec::new());
        for (key, _) in tables.list_rows(BUCKETS, &Key::from_integer(hospital.0), usize::MAX)? {
            let bucket = BUCKETS.decode_key(&key, |key| key.read_name())?;
            entries.extend(tables.find_lifecycle(&self.state.header, hospital, &bucket)?);
        }
        Ok(entries)
    }
}
