//! The hash chain of archives from feature level 7.

use crate::archive_faults::{
    commit_and_archive, list_paths, read_records, read_salt, restore_paths, start_with_generation,
    start_with_unchained_generation, wait_for_generation_after, write_log,
};
use crate::cluster::{HOSTS, copy_directory};
use coravel_catalog::{CatalogAdmin, ReplicaError};
use coravel_catalog_raft::storage::LogRecord;
use coravel_catalog_raft::types::CommandBatch;
use coravel_catalog_state::{EpochRecord, InternalCommand, LogCommand};
use coravel_protocol::history::{Branch, BranchId};
use coravel_types::Identity;
use openraft::EntryPayload;
use std::fs;

fn set_commands(record: &mut LogRecord, commands: &[InternalCommand]) {
    let commands = Vec::from_iter(commands.iter().map(|command| LogCommand::Internal {
        command: command.clone(),
        unix_ms: 0,
    }));
    record.entry.payload = EntryPayload::Normal(CommandBatch::encode_commands(&commands));
}

/// Gives `record` a command of another history. It starts no branch.
fn replace_commands(record: &mut LogRecord) {
    set_commands(record, &[InternalCommand::Trim { through_unix_ms: 1 }]);
}

#[tokio::test]
async fn higher_epoch_outranks_a_longer_and_more_recent_history() {
    let (mut cluster, _, generation) = start_with_generation().await;
    cluster.crash_hosts(&HOSTS).await;
    let longer = restore_paths(&cluster, &[&generation], false).unwrap();
    let mut epoch_record = EpochRecord {
        revision: 1,
        ..EpochRecord::default()
    };
    epoch_record.epoch.counter = 1000;
    let commands = [
        InternalCommand::StartBranch(Branch {
            id: BranchId(1),
            started_unix_ms: 0,
        }),
        InternalCommand::SetEpochRecord(Box::new(epoch_record)),
    ];
    let (fenced, mut record) = (
        cluster.get_path("fenced"),
        read_records(&generation).remove(0),
    );
    copy_directory(&generation, &fenced);
    set_commands(&mut record, &commands);
    write_log(&fenced, None, &[record]);
    let expected = restore_paths(&cluster, &[&fenced], false).unwrap();
    assert!(expected.restored_position.index < longer.restored_position.index);
    for is_damaged in [false, true] {
        if is_damaged {
            fs::remove_file(fenced.join("log/0.end")).unwrap();
        }
        restore_paths(&cluster, &[&generation, &fenced], false).unwrap_err();
        let summary = restore_paths(&cluster, &[&generation, &fenced], true).unwrap();
        assert_eq!(summary.restored_position, expected.restored_position);
        assert_eq!(summary.omissions.len(), 1);
    }
}

#[tokio::test]
async fn record_of_another_history_with_a_valid_checksum_is_not_replayed() {
    let (mut cluster, _, generation) = start_with_generation().await;
    cluster.crash_hosts(&HOSTS).await;
    let expected = restore_paths(&cluster, &[&generation], false).unwrap();
    let (mixed, mut records) = (cluster.get_path("mixed"), read_records(&generation));
    copy_directory(&generation, &mixed);
    replace_commands(&mut records[1]);
    write_log(&mixed, Some(read_salt(&generation)), &records);

    let error = restore_paths(&cluster, &[&mixed], false).unwrap_err();
    let ReplicaError::IncompleteBackup {
        lost_entries,
        damage,
    } = &error
    else {
        panic!("{error}");
    };
    let first_index = records[0].entry.log_id.index;
    assert_eq!(
        (lost_entries.first_index, lost_entries.end_index),
        (first_index + 2, Some(first_index + records.len() as u64))
    );
    assert!(damage[0].contains("does not link"), "{error}");
    let summary = restore_paths(&cluster, &[&mixed, &generation], false).unwrap();
    assert_eq!(summary.restored_position, expected.restored_position);
    assert_eq!(summary.last_commit_unix_ms, expected.last_commit_unix_ms);
    assert_eq!(summary.damage.len(), 1);
}

#[tokio::test]
async fn generation_that_only_ends_like_the_log_of_its_replica_is_not_resumed() {
    let (mut cluster, archive, generation) = start_with_generation().await;
    cluster.crash_hosts(&[1]).await;
    let mut records = read_records(&generation);
    replace_commands(&mut records[0]);
    for index in 1..records.len() {
        let previous = &records[index - 1];
        let hash = previous.previous_hash.unwrap().add_entry(&previous.entry);
        records[index].previous_hash = Some(hash);
    }
    write_log(&generation, Some(read_salt(&generation)), &records);
    cluster.start_hosts(&[1]).await;
    wait_for_generation_after(&archive, &generation).await;
    assert_eq!(read_records(&generation).len(), records.len());
}

#[tokio::test]
async fn finalization_starts_a_generation_that_the_previous_one_can_replace() {
    let (mut cluster, archive, unchained) = start_with_unchained_generation().await;
    let stale = cluster.get_path("stale");
    copy_directory(&unchained, &stale);
    let endpoint = cluster.create_endpoint(Identity::Admin);
    let admin = CatalogAdmin::new(endpoint, cluster.addresses.clone());
    admin.raise_to_served_level().await.unwrap();
    let chained = wait_for_generation_after(&archive, &unchained).await;
    let expected = commit_and_archive(&cluster, "after", &[1]).await;
    cluster.crash_hosts(&HOSTS).await;
    assert_eq!(list_paths(&archive), [unchained.clone(), chained.clone()]);
    for (generation, has_chain) in [(&unchained, false), (&chained, true)] {
        let records = read_records(generation);
        assert!(
            records
                .iter()
                .all(|record| record.previous_hash.is_some() == has_chain)
        );
    }

    let summary = restore_paths(&cluster, &[&archive, &stale], false).unwrap();
    assert!(summary.restored_position.index >= expected);
    assert_eq!(summary.snapshot_path, chained.join("snapshot"));
    let bytes = fs::read(&summary.snapshot_path).unwrap();
    for size in [bytes.len() - 1, 0] {
        fs::write(&summary.snapshot_path, &bytes[..size]).unwrap();
        let replaced = restore_paths(&cluster, &[&archive, &stale], false).unwrap();
        assert_eq!(replaced.restored_position, summary.restored_position);
        assert_eq!(replaced.damage.len(), 1);
    }
}

#[tokio::test]
async fn archives_that_each_have_every_second_record_are_combined() {
    let (mut cluster, _, generation) = start_with_generation().await;
    cluster.crash_hosts(&HOSTS).await;
    let expected = restore_paths(&cluster, &[&generation], false).unwrap();
    assert!(expected.replayed_entry_count >= 4);
    let copies = [0, 1].map(|parity| {
        let copy = cluster.get_path(&format!("copy{parity}"));
        copy_directory(&generation, &copy);
        let path = list_paths(&copy.join("log")).pop().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let (mut offset, mut record_index) = (b"CVRLOG03".len(), 0);
        while let Some(size) = bytes[offset..].first_chunk() {
            offset += 8 + u32::from_le_bytes(*size) as usize;
            bytes[offset - 1] ^= u8::from(record_index % 2 == parity);
            record_index += 1;
        }
        fs::write(path, bytes).unwrap();
        copy
    });
    restore_paths(&cluster, &[&copies[1]], false).unwrap_err();
    let summary = restore_paths(&cluster, &[&copies[0], &copies[1]], false).unwrap();
    assert_eq!(summary.restored_position, expected.restored_position);
}

#[tokio::test]
async fn rollback_is_reported_before_the_archive_has_a_later_commit() {
    let (mut cluster, archive, lost) = start_with_generation().await;
    cluster.crash_hosts(&HOSTS).await;
    let restarted = archive.join(format!("1{}", lost.file_name().unwrap().display()));
    copy_directory(&lost, &restarted);
    write_log(&restarted, None, &read_records(&lost)[..1]);
    restore_paths(&cluster, &[&archive], false).unwrap();
    fs::write(lost.join("diverged"), "").unwrap();
    let error = restore_paths(&cluster, &[&archive], false).unwrap_err();
    assert!(
        matches!(error, ReplicaError::OmittedCommits { .. }),
        "{error}"
    );
    let summary = restore_paths(&cluster, &[&archive], true).unwrap();
    assert_eq!(
        (summary.replayed_entry_count, summary.omissions.len()),
        (1, 1)
    );
}
