//! Listings of the stored groups and segments.

use crate::disk::Disk;
use crate::group::{format_group_path, is_abandoned_name, open_directory, parse_group_name};
use crate::{ProjectionStore, StoreError};
use coravel_types::{GroupId, SegmentId};
use rustix::fs::{AtFlags, Dir};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

/// A pass over one group's directory, in bounded memory. It may omit files that are created
/// meanwhile. A pass that reaches its end corrects the group's disk usage. It
/// deletes the temporary files of commits that a crash interrupted.
pub struct SegmentListing {
    store: ProjectionStore,
    /// `None` after the end or an error.
    scan: Option<DirectoryScan>,
}

struct DirectoryScan {
    group: GroupId,
    entries: Dir,
    /// The listed files' sizes less the group's recorded usage at the start.
    usage_correction: i64,
}

impl ProjectionStore {
    /// Returns the groups that have a directory.
    pub async fn list_groups(&self) -> Result<BTreeSet<GroupId>, StoreError> {
        self.run_blocking(|disk| {
            let mut groups = BTreeSet::new();
            for entry in Dir::new(open_directory(disk.get_projections(), ".")?)? {
                groups.extend(entry?.file_name().to_str().ok().and_then(parse_group_name));
            }
            Ok(groups)
        })
        .await
    }

    pub async fn list_segments(&self, group: GroupId) -> Result<SegmentListing, StoreError> {
        let open_scan = move |disk: &Disk| match open_directory(
            disk.get_projections(),
            &format_group_path(group),
        ) {
            Err(Errno::NOENT) => Ok::<_, Errno>(None),
            directory => Ok(Some(DirectoryScan {
                group,
                entries: Dir::new(directory?)?,
                usage_correction: -disk.get_group(group).used_bytes.load(Relaxed),
            })),
        };
        Ok(SegmentListing {
            store: self.clone(),
            scan: self.run_blocking(open_scan).await?,
        })
    }
}

impl SegmentListing {
    /// Returns up to `max_count` segments, or `None` at the end.
    pub async fn read_batch(
        &mut self,
        max_count: usize,
    ) -> Result<Option<Vec<SegmentId>>, StoreError> {
        let Some(scan) = self.scan.take() else {
            return Ok(None);
        };
        let read = move |disk: &Disk| scan.read_batch(disk, max_count);
        let segments;
        (segments, self.scan) = self.store.run_blocking(read).await?;
        Ok(Some(segments).filter(|segments| !segments.is_empty()))
    }
}

impl DirectoryScan {
    fn read_batch(
        mut self,
        disk: &Disk,
        max_count: usize,
    ) -> Result<(Vec<SegmentId>, Option<Self>), Errno> {
        let mut segments = Vec::new();
        while segments.len() < max_count {
            let Some(entry) = self.entries.next().transpose()? else {
                disk.add_used_bytes(&disk.get_group(self.group), self.usage_correction);
                return Ok((segments, None));
            };
            let name = entry.file_name();
            let segment = name.to_str().ok().and_then(|name| name.parse().ok());
            if let Some(segment) = segment.filter(|id: &SegmentId| id.group == self.group) {
                let status = rustix::fs::statat(self.entries.fd()?, name, AtFlags::empty());
                self.usage_correction += status.map_or(0, |status| status.st_size);
                segments.push(segment);
            } else if name.to_str().is_ok_and(is_abandoned_name) {
                // The next listing tries again.
                let _ = rustix::fs::unlinkat(self.entries.fd()?, name, AtFlags::empty());
            }
        }
        Ok((segments, Some(self)))
    }
}
