//! Cleanup does not depend on the wall clock (I15).

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use coravel_catalog::restore_data_dir;
use coravel_catalog_raft::{storage::AppliedState, types::encode_value};
use coravel_catalog_state::{Durability, LogCommand, StateMachine};
use coravel_protocol::command::*;
use coravel_protocol::query::{ListRange, ListUploads};
use coravel_types::{CatalogHostId, CommitIndex, LeaseId, UploadId};
use std::{fs::File, path::Path, time::Duration};

const BUCKET: &str = "scans";
const UPLOAD_TIMEOUT: Duration = Duration::from_hours(24);

/// Writes a backup whose commands are from 1970. Upload "overdue" has reached `UPLOAD_TIMEOUT` at
/// the last command, which creates upload "recent".
fn write_old_backup(state_path: &Path, backup_path: &Path) {
    let machine = StateMachine::open(state_path, 1 << 20).unwrap();
    let (lease, incarnation) = (LeaseId([1; 16]), machine.get_position().incarnation);
    let build_upload = |key: &str| Operation::CreateUpload {
        name: ObjectName {
            bucket: BUCKET.into(),
            key: key.into(),
        },
        upload: UploadId([1; 16]),
        created_unix_ms: 0,
        sealed_attributes: Default::default(),
    };
    let build_mutation = |sequence, operation| {
        Command::Mutate(Box::new(Mutation {
            order: MutationOrder::Start,
            request_id: RequestId { lease, sequence },
            start: CatalogPosition {
                incarnation,
                index: CommitIndex(sequence),
            },
            operation,
        }))
    };
    let create_bucket = Operation::CreateBucket {
        bucket: BUCKET.into(),
        created_unix_ms: 0,
    };
    let commands = [
        (0, Command::RenewLease { lease, incarnation }),
        (0, build_mutation(1, create_bucket)),
        (0, build_mutation(2, build_upload("overdue"))),
        (
            UPLOAD_TIMEOUT.as_millis() as u64,
            build_mutation(3, build_upload("recent")),
        ),
    ];
    let commands = commands.map(|(unix_ms, command)| LogCommand::Client {
        caller: GATEWAY,
        command,
        unix_ms,
    });
    let metadata = encode_value(&AppliedState::default());
    let outcomes = machine.apply_batch(&commands, &metadata, Durability::Deferred);
    assert_eq!(outcomes.unwrap(), vec![Ok(()); 4]);
    let snapshot = machine.open_snapshot().unwrap();
    snapshot
        .export_to_writer(File::create(backup_path).unwrap())
        .unwrap();
}

/// Uploads and grace periods are timed in the same way, and an upload needs no storage node.
#[tokio::test]
async fn wall_clock_far_ahead_of_the_last_command_expires_nothing_early() {
    let mut cluster = Cluster::create();
    cluster.adjust_config = Box::new(|config| config.monitor.upload_timeout = UPLOAD_TIMEOUT);
    HOSTS.into_iter().for_each(|host| cluster.wipe_disk(host));
    let backup = cluster.get_path("backup");
    write_old_backup(&cluster.get_path("state"), &backup);
    restore_data_dir(
        &cluster.get_data_dir(0),
        CatalogHostId(0),
        &cluster.addresses,
        &coravel_catalog::RestoreOptions::from_path(&backup),
    )
    .unwrap();
    cluster.start_hosts(&HOSTS).await;

    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    let query = ListUploads {
        bucket: BUCKET.into(),
        range: ListRange {
            max_count: 10,
            ..ListRange::default()
        },
        after_upload: None,
    };
    let keys = wait_until("the overdue upload is aborted", async || {
        let page = writer.client.run_query(query.clone()).await.ok()?;
        let keys: Vec<_> = page.entries.into_iter().map(|entry| entry.key).collect();
        (keys.len() < 2).then_some(keys)
    })
    .await;
    assert_eq!(keys, ["recent"]);
}
