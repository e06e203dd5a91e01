//! The leader orders and dates mutations by their tickets (I11).

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use bytes::Bytes;
use coravel_protocol::catalog::{CatalogRequest, DatedOutcome};
use coravel_protocol::command::{Mutation, Operation, Refusal, SettingName};
use coravel_protocol::query::{GetSetting, ListBuckets};
use coravel_protocol::ticket::{TICKET_TIMEOUT, TicketGrant, TicketOrder, TicketScope};
use coravel_protocol::versions::{BucketChange, VersionOperation};
use coravel_rpc::{CatalogError, HeldTicket};
use coravel_runtime::read_wall_clock_ms;
use coravel_types::{CommitIndex, Identity};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const BUCKET: &str = "scans";

async fn start_writer() -> (Cluster, Writer) {
    let mut cluster = Cluster::create();
    // An election that a busy machine causes would invalidate the tickets.
    cluster.adjust_config =
        Box::new(|config| config.replication.election_timeout = Duration::from_secs(3));
    cluster.start_hosts(&HOSTS).await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket(BUCKET).await.unwrap();
    (cluster, writer)
}

fn build_delete() -> Operation {
    Operation::DeleteObjects {
        bucket: BUCKET.into(),
        keys: vec!["key".into()],
        precondition: coravel_protocol::command::Precondition::None,
    }
}

/// Each deletion of the key discards the marker of the previous one.
async fn prepare_delete(writer: &Writer) -> (HeldTicket, Mutation) {
    writer.prepare_mutation(build_delete()).await.unwrap()
}

#[tokio::test]
async fn mutations_that_arrive_in_reverse_ticket_order_all_succeed() {
    let (_cluster, writer) = start_writer().await;
    let mut mutations = Vec::new();
    for _ in 0..32 {
        mutations.insert(0, prepare_delete(&writer).await);
    }
    let commits = mutations
        .iter()
        .map(|(ticket, mutation)| ticket.commit_mutation(mutation));
    let dates: Result<Vec<_>, _> = join_all(commits).await.into_iter().collect();
    assert!(dates.unwrap().into_iter().rev().is_sorted());
}

#[tokio::test]
async fn released_ticket_delays_nothing_and_cannot_undo_a_later_mutation() {
    let (_cluster, writer) = start_writer().await;
    let start = Instant::now();
    let (released, late) = prepare_delete(&writer).await;
    drop(released);
    let (ticket, mutation) = prepare_delete(&writer).await;
    ticket.commit_mutation(&mutation).await.unwrap();
    assert!(start.elapsed() < TICKET_TIMEOUT);
    assert_eq!(
        ticket.commit_mutation(&late).await,
        Err(Refusal::Conflict.into())
    );
}

#[tokio::test]
async fn silent_ticket_expires_and_renewed_ticket_stays_first() {
    let (_cluster, writer) = start_writer().await;
    let (silent, silent_mutation) = prepare_delete(&writer).await;
    let (renewed, renewed_mutation) = prepare_delete(&writer).await;
    let (last, last_mutation) = prepare_delete(&writer).await;
    let commit_slowly = async {
        tokio::select! {
            never = renewed.renew_periodically() => match never {},
            () = sleep(TICKET_TIMEOUT + Duration::from_secs(1)) => {}
        }
        renewed.commit_mutation(&renewed_mutation).await
    };
    tokio::try_join!(commit_slowly, last.commit_mutation(&last_mutation)).unwrap();
    let result = silent.commit_mutation(&silent_mutation).await;
    assert_eq!(result, Err(Refusal::Conflict.into()));
}

/// Returns the last ticket of a burst of delete markers that has exhausted the dates of its second.
async fn exhaust_dates(writer: &Writer) -> HeldTicket {
    loop {
        let mut mutations = join_all((0..200).map(|_| prepare_delete(writer))).await;
        mutations.sort_by_key(|(ticket, _)| ticket.get_grant().ticket.time);
        let commits = mutations
            .iter()
            .map(|(ticket, mutation)| ticket.commit_mutation(mutation));
        let last_result = join_all(commits).await.pop().unwrap();
        if let Err(CatalogError::Refused(Refusal::DatesExhausted { .. })) = last_result {
            return mutations.pop().unwrap().0;
        }
    }
}

#[tokio::test]
async fn mutation_that_waits_for_the_next_second_keeps_its_order() {
    let (_cluster, writer) = start_writer().await;
    let operation = Operation::Versions(VersionOperation::ChangeBucket {
        bucket: BUCKET.into(),
        change: BucketChange::SetVersioning { is_enabled: true },
    });
    writer.run_operation(operation).await.unwrap();
    let commit_delete = async |ticket: &HeldTicket| loop {
        let order = ticket.build_order(None);
        let mutation = writer.build_ticket_mutation(ticket, order, build_delete());
        match ticket.commit_mutation(&mutation).await {
            Err(CatalogError::Refused(Refusal::DatesExhausted { delay_ms })) => {
                sleep(Duration::from_millis(delay_ms)).await;
            }
            result => break result,
        }
    };
    let refused = exhaust_dates(&writer).await;
    let commit_slowly = async {
        tokio::select! {
            never = refused.renew_periodically() => match never {},
            () = sleep(Duration::from_millis(1500)) => {}
        }
        commit_delete(&refused).await
    };
    let commit_later = async { commit_delete(&prepare_delete(&writer).await.0).await };
    tokio::try_join!(commit_slowly, commit_later).unwrap();
}

#[tokio::test]
async fn kept_tickets_repeat_an_outdated_lookup_without_losing_their_order() {
    let (_cluster, writer) = start_writer().await;
    let name = SettingName {
        bucket: None,
        name: "counter".into(),
    };
    let read_setting = async || {
        let query = GetSetting { name: name.clone() };
        writer.client.run_query(query).await.unwrap()
    };
    let mut tickets = Vec::new();
    for _ in 0..8 {
        let scope = TicketScope::Setting(name.clone());
        tickets.push(writer.client.acquire_ticket(scope).await.unwrap());
    }
    let set_value = async |ticket: &HeldTicket, value: u8, revision: Option<CommitIndex>| {
        let order = TicketOrder {
            is_kept_on_refusal: true,
            ..ticket.build_order(None)
        };
        let operation = Operation::SetSetting {
            name: name.clone(),
            expected_revision: revision,
            sealed: Some(Bytes::from(vec![value])),
        };
        let mutation = writer.build_ticket_mutation(ticket, order, operation);
        ticket.commit_mutation(&mutation).await
    };
    let updates = tickets.iter().zip(0..).map(async |(ticket, value)| {
        let first_result = set_value(ticket, value, None).await;
        if value > 0 {
            assert_eq!(first_result, Err(Refusal::PreconditionFailed.into()));
            let setting = read_setting().await.unwrap();
            assert_eq!(setting.sealed, [value - 1][..]);
            set_value(ticket, value, Some(setting.revision))
                .await
                .unwrap();
        }
    });
    join_all(updates).await;
    assert_eq!(read_setting().await.unwrap().sealed, [7][..]);
}

#[tokio::test]
async fn new_leader_refuses_an_old_ticket_unless_its_request_has_an_outcome() {
    let (mut cluster, writer) = start_writer().await;
    let (committed, committed_mutation) = prepare_delete(&writer).await;
    let date_unix_ms = committed
        .commit_mutation(&committed_mutation)
        .await
        .unwrap();
    // The request arrives well after that commit, and its ticket follows the election.
    sleep(Duration::from_secs(1)).await;
    let arrival = Instant::now();
    let (stale, stale_mutation) = prepare_delete(&writer).await;
    let leader = cluster.find_leader().await;
    cluster.crash_hosts(&[leader]).await;
    sleep(Duration::from_secs(2)).await;

    let result = stale.commit_mutation(&stale_mutation).await;
    assert_eq!(result, Err(Refusal::StaleTicket.into()));
    assert_eq!(
        committed.commit_mutation(&committed_mutation).await,
        Ok(date_unix_ms)
    );
    let (ticket, _) = prepare_delete(&writer).await;
    let order = ticket.build_order(Some(arrival));
    let mutation = writer.build_ticket_mutation(&ticket, order, build_delete());
    assert!(ticket.commit_mutation(&mutation).await.unwrap() > date_unix_ms);
}

#[tokio::test]
async fn every_replica_dates_a_read_before_the_next_mutation() {
    let (cluster, writer) = start_writer().await;
    let min_unix_ms = read_wall_clock_ms();
    let endpoint = cluster.create_endpoint(GATEWAY);
    let request = CatalogRequest::DatedQuery(ListBuckets {}.into(), None);
    for host in HOSTS {
        let read_unix_ms = wait_until("the replica has a recent date", async || {
            let (reply, _) = cluster
                .call_host::<DatedOutcome>(&endpoint, host, &request)
                .await;
            reply
                .ok()?
                .date_unix_ms
                .filter(|&unix_ms| unix_ms >= min_unix_ms)
        });
        let read_unix_ms = read_unix_ms.await;
        let (ticket, mutation) = prepare_delete(&writer).await;
        let date_unix_ms = ticket.commit_mutation(&mutation).await.unwrap();
        assert!((read_unix_ms..=read_wall_clock_ms() + 1).contains(&date_unix_ms));
    }
}

/// A limit of P2: a reader's own clock passes the date of a version that it cannot read yet.
#[tokio::test]
async fn mutation_is_dated_before_its_commit_ends() {
    let (cluster, writer) = start_writer().await;
    let (ticket, mutation) = prepare_delete(&writer).await;
    let leader = cluster.find_leader().await;
    let stall = cluster.stall_state_machine(leader).await;
    let end_stall = async {
        sleep(Duration::from_millis(1500)).await;
        let unix_ms = read_wall_clock_ms();
        drop(stall);
        unix_ms
    };
    let commit = async {
        let date_unix_ms = ticket.commit_mutation(&mutation).await.unwrap();
        (date_unix_ms, read_wall_clock_ms())
    };
    let (stall_end_unix_ms, (date_unix_ms, commit_unix_ms)) = tokio::join!(end_stall, commit);
    assert!((date_unix_ms + 1..=commit_unix_ms).contains(&stall_end_unix_ms));
}

#[tokio::test]
async fn only_a_gateway_gets_a_ticket_and_a_forged_one_is_refused() {
    let (cluster, writer) = start_writer().await;
    let request = CatalogRequest::AcquireTicket(TicketScope::Bucket(BUCKET.into()), None, None);
    let (endpoint, leader) = (
        cluster.create_endpoint(Identity::Admin),
        cluster.find_leader().await,
    );
    let (reply, _) = cluster
        .call_host::<Result<TicketGrant, Refusal>>(&endpoint, leader, &request)
        .await;
    assert!(reply.unwrap_err().to_string().contains("permission denied"));

    let (ticket, _) = prepare_delete(&writer).await;
    let mut order = ticket.build_order(None);
    order.ticket.time.0 += 3_600_000_000;
    let other_key = Operation::DeleteBucket {
        bucket: BUCKET.into(),
    };
    let mutation = writer.build_ticket_mutation(&ticket, order, other_key);
    let result = ticket.commit_mutation(&mutation).await;
    assert!(
        matches!(
            result,
            Err(CatalogError::Refused(Refusal::InvalidRequest { .. }))
        ),
        "{result:?}"
    );
}
