//! Durable deletion.

use super::{Group, GroupWriter};
use crate::StoreError;
use crate::index_format::Entry;
use coravel_types::{SegmentId, WorkClass};
use std::sync::Arc;

impl Group {
    /// Deletes `segments` durably, and returns the number that existed.
    pub async fn delete_segments(
        self: &Arc<Self>,
        class: WorkClass,
        segments: Vec<SegmentId>,
    ) -> Result<u64, StoreError> {
        let delete = async move |mut writer: GroupWriter| writer.delete_segments(segments).await;
        self.run_exclusively(class, delete).await
    }
}

impl GroupWriter {
    async fn delete_segments(&mut self, mut segments: Vec<SegmentId>) -> Result<u64, StoreError> {
        segments.sort_unstable();
        segments.dedup();
        let mut deleted = self.remove_format1_files(&segments).await?;
        segments.retain(|segment| self.group.get_location(*segment).is_some());
        deleted.extend(&segments);
        self.record_entries(segments.into_iter().map(Entry::Delete));
        // An earlier deletion of these segments may have failed after it changed the view.
        if !self.log.unindexed_dead.is_empty() || self.log.index_end.is_none() {
            self.persist_dead_spans().await?;
        }
        Ok(deleted.len() as u64)
    }

    /// Ensures that no recovery adopts a dead span. Needs no free space.
    pub(super) async fn persist_dead_spans(&mut self) -> Result<(), StoreError> {
        match self.write_index().await {
            Err(StoreError::DiskFull) => {}
            result => return result,
        }
        // Only the index records the earlier deletions, so their erasure precedes its removal.
        self.erase_all_dead_spans().await?;
        match self.write_index().await {
            Err(StoreError::DiskFull) => {}
            result => return result,
        }
        self.remove_index().await?;
        self.erase_all_dead_spans().await?;
        self.try_write_index().await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::ExistingCopy;
    use crate::record::Record;
    use crate::store::open_simulated_store;
    use coravel_disk::SimulatedDisk;

    #[tokio::test]
    async fn deletions_on_a_full_disk_do_not_accumulate_entries() {
        let device = SimulatedDisk::new(1, Default::default());
        let store = open_simulated_store(&device).await;
        let create_id = |counter| SegmentId {
            counter,
            ..SegmentId::from_bytes([0; _])
        };
        let (group, class) = (
            store.load_group(create_id(0).group).await.unwrap(),
            WorkClass::Upload,
        );
        let records = (0..100).map(|index| Record::copy_from_payload(create_id(index), &[1]));
        let append = group.append_records(records.collect(), ExistingCopy::Keep, class);
        append.await.unwrap();
        device.set_capacity(0);
        for counter in 0..20 {
            group
                .delete_segments(class, vec![create_id(counter)])
                .await
                .unwrap();
        }
        assert_eq!(group.list_records(class).await.unwrap().len(), 80);
        let entry_count = group.log.lock().await.unindexed_entries.len();
        assert!(entry_count <= 100, "entry_count={entry_count}");
    }
}
