//! Cleanup does not depend on the wall clock (I15).

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use coravel_catalog::restore_data_dir;
use coravel_catalog_raft::storage::{AppliedState, DataDir};
use coravel_catalog_raft::types::{RaftGroupId, ReplicaId, encode_value};
use coravel_catalog_state::{Durability, InternalCommand, LogCommand, StateMachine};
use coravel_protocol::command::*;
use coravel_protocol::history::{Branch, BranchId};
use coravel_protocol::query::{ListRange, ListUploads};
use coravel_types::{CatalogHostId, CommitIndex, FeatureLevel, LeaseId, UploadId};
use std::{fs::File, time::Duration};

const BUCKET: &str = "scans";
const UPLOAD_TIMEOUT: Duration = Duration::from_hours(24);

/// Applies commands that are from 1970. Upload "overdue" has reached `UPLOAD_TIMEOUT` at
/// the last command, which creates upload "recent".
fn apply_old_commands(machine: &StateMachine) {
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
            name_key_id: None,
            order: MutationOrder::Start,
            tags_index: None,
            signature: None,
            sent_unix_ms: None,
            proposed_unix_ms: None,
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
}

/// Uploads and grace periods are timed in the same way, and an upload needs no storage node.
#[tokio::test]
async fn wall_clock_far_ahead_of_the_last_command_expires_nothing_early() {
    let mut cluster = Cluster::create();
    cluster.adjust_config = Box::new(|config| config.monitor.upload_timeout = UPLOAD_TIMEOUT);
    let voters = HOSTS.map(|host| ReplicaId::from_founding_host(CatalogHostId(host)));
    for id in voters {
        cluster.wipe_disk(id.host.0);
        let directory = DataDir::open_empty(&cluster.get_data_dir(id.host.0)).unwrap();
        let machine = directory.open_offline_state().unwrap();
        apply_old_commands(&machine);
        directory
            .create_group(&machine, RaftGroupId(0), id, voters.into())
            .unwrap();
    }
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

#[test]
fn restore_continues_from_the_time_of_the_last_command() {
    let cluster = Cluster::create();
    let (backup, data_dir) = (cluster.get_path("backup"), cluster.get_path("restored"));
    let machine = StateMachine::open(&cluster.get_path("state"), 1 << 20).unwrap();
    apply_old_commands(&machine);
    let snapshot = machine.open_snapshot().unwrap();
    snapshot
        .export_to_writer(File::create(&backup).unwrap())
        .unwrap();
    let options = coravel_catalog::RestoreOptions::from_path(&backup);
    let summary = restore_data_dir(&data_dir, CatalogHostId(0), &cluster.addresses, &options);
    assert_eq!(summary.unwrap().last_commit_unix_ms, machine.get_unix_ms());
    let restored = DataDir::open(&data_dir)
        .unwrap()
        .open_offline_state()
        .unwrap();
    let time = Duration::from_millis(restored.get_unix_ms().unwrap());
    assert!(
        (UPLOAD_TIMEOUT..2 * UPLOAD_TIMEOUT).contains(&time),
        "time={time:?}"
    );
}

#[test]
fn restore_reports_the_wall_clock_of_a_commit_that_follows_a_downtime() {
    let cluster = Cluster::create();
    let (backup, data_dir) = (cluster.get_path("backup"), cluster.get_path("restored"));
    let machine = StateMachine::open(&cluster.get_path("state"), 1 << 20).unwrap();
    let branch = Branch {
        id: BranchId(1),
        started_unix_ms: 90_000,
    };
    let commands = [
        (
            InternalCommand::RaiseFeatureLevel(FeatureLevel::STRICT_RESTORE),
            1000,
        ),
        (InternalCommand::StartBranch(branch), 1000),
        (InternalCommand::StartBranch(branch), 1500),
    ];
    let commands = commands.map(|(command, unix_ms)| LogCommand::Internal { command, unix_ms });
    let metadata = encode_value(&AppliedState::default());
    machine
        .apply_batch(&commands, &metadata, Durability::Deferred)
        .unwrap();
    let snapshot = machine.open_snapshot().unwrap();
    snapshot
        .export_to_writer(File::create(&backup).unwrap())
        .unwrap();
    let options = coravel_catalog::RestoreOptions::from_path(&backup);
    let summary = restore_data_dir(&data_dir, CatalogHostId(0), &cluster.addresses, &options);
    assert_eq!(summary.unwrap().last_commit_unix_ms, Some(90_500));
}
