use super::simulation::wrong_states::run_every_start_order;
use super::simulation::{Coverage, Simulation, Violation, Weakening};
use super::*;
use coravel_types::CatalogHostId;

/// `CORAVEL_SEED_COUNT` selects the long form.
fn get_seed_count() -> u64 {
    std::env::var("CORAVEL_SEED_COUNT").map_or(1000, |count| count.parse().expect("a seed count"))
}

#[test]
fn simulation_commits_one_sequence_and_recovers() {
    let mut total = Coverage::default();
    for seed in 0..get_seed_count() {
        let coverage = Simulation::run_seed(seed, None)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        total.commit_count += coverage.commit_count;
        total.rollback_count += coverage.rollback_count;
        total.fresh_entry_count += coverage.fresh_entry_count;
        total.epoch_count += coverage.epoch_count;
    }
    println!("{total:?}");
    let counts = [
        total.commit_count,
        total.rollback_count,
        total.fresh_entry_count,
        total.epoch_count,
    ];
    assert!(
        counts.iter().all(|&count| count as u64 > get_seed_count()),
        "{total:?}"
    );
}

fn assert_conflict_is_found(weakening: Weakening) {
    let has_conflict = |&seed: &u64| {
        Simulation::run_seed(seed, Some(weakening)).err() == Some(Violation::ConflictingCommit)
    };
    let seed = (0..20_000)
        .find(has_conflict)
        .expect("a seed with a conflict");
    println!("{weakening:?}: first conflict at seed {seed}");
}

#[test]
fn simulation_fails_with_plain_raft() {
    assert_conflict_is_found(Weakening::TrustEveryDisk);
}

#[test]
fn simulation_fails_with_two_old_disks() {
    assert_conflict_is_found(Weakening::AllowTwoOldDisks);
}

#[test]
fn simulation_fails_without_the_minimum_log() {
    assert_conflict_is_found(Weakening::IgnoreMinLog);
}

#[test]
fn simulation_fails_without_a_fresh_entry() {
    assert_conflict_is_found(Weakening::ReuseCommittedEntry);
}

#[test]
fn simulation_replaces_up_to_two_wrong_states_in_every_start_order() {
    let seeds = 0..get_seed_count().div_ceil(500);
    let refill_count: usize = seeds
        .map(|seed| run_every_start_order(seed, None).unwrap())
        .sum();
    assert!(refill_count > 1000, "{refill_count} refills");
}

#[test]
fn simulation_fails_without_each_part_of_the_majority_rule() {
    use Violation::*;
    for (weakening, expected) in [
        (
            Weakening::IgnoreAbsentVoters,
            &[WrongAnswer, WrongStateCopied, RightStateOutvoted][..],
        ),
        (Weakening::CopyUnconfirmedState, &[WrongStateCopied]),
        (Weakening::TrustEveryMarker, &[NoRecovery]),
    ] {
        let (violation, case) = run_every_start_order(0, Some(weakening)).unwrap_err();
        assert!(
            expected.contains(&violation),
            "{weakening:?}: {violation:?} in {case}"
        );
    }
}

fn get_id(host: u32) -> ReplicaId {
    ReplicaId::from_founding_host(CatalogHostId(host))
}

/// Returns the replies of restarted `hosts`, whose last log index is their host number.
fn build_round(hosts: &[u32], voter_sets: &[&[u32]], promised_epoch: Epoch) -> ProbeRound {
    let build_reply = |host: u32| ProbeReply {
        boot_id: 1,
        is_active: false,
        is_leader: false,
        vote_epoch: Epoch(0),
        promised_epoch,
        last_log_id: Some(LogId::new(Epoch(0).get_first_leader_id(), host.into())),
        voter_sets: voter_sets
            .iter()
            .map(|voters| voters.iter().copied().map(get_id).collect())
            .collect(),
    };
    hosts
        .iter()
        .map(|&host| (get_id(host), build_reply(host)))
        .collect()
}

fn decide_step(previous: &ProbeRound, current: &ProbeRound) -> Step {
    RestartState::new(get_id(0), Epoch(0)).handle_probe_rounds(previous, current)
}

#[test]
fn new_epoch_needs_four_restarted_voters_of_every_set() {
    let decide = |hosts: &[u32], voter_sets: &[&[u32]]| {
        let round = build_round(hosts, voter_sets, Epoch(6));
        decide_step(&round, &round)
    };
    let (old, new): (&[u32], &[u32]) = (&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 5]);
    assert_eq!(decide(&[0, 1, 2], &[old]), Step::Wait);
    assert_eq!(decide(&[0, 1, 2, 5], &[old]), Step::Wait);
    assert_eq!(
        decide(&[0, 1, 2, 4], &[old]),
        Step::RequestPromises(Epoch(7))
    );
    assert_eq!(decide(&[0, 1, 2, 4], &[old, new]), Step::Wait);
    assert_eq!(
        decide(&[0, 1, 2, 3], &[old, new]),
        Step::RequestPromises(Epoch(7))
    );
    assert_eq!(decide(&[0], &[&[0]]), Step::RequestPromises(Epoch(7)));
}

#[test]
fn process_that_restarted_between_rounds_is_not_counted() {
    let previous = build_round(&[0, 1, 2, 3], &[&[0, 1, 2, 3, 4]], Epoch(0));
    let mut current = previous.clone();
    current.get_mut(&get_id(3)).unwrap().boot_id = 2;
    assert_eq!(decide_step(&previous, &current), Step::Wait);
}

#[test]
fn log_of_a_learner_does_not_raise_the_minimum() {
    let build = |epoch| build_round(&[0, 1, 2, 3, 9], &[&[0, 1, 2, 3, 4]], Epoch(epoch));
    let mut rule = RestartState::new(get_id(0), Epoch(0));
    assert_eq!(
        rule.handle_probe_rounds(&build(0), &build(0)),
        Step::RequestPromises(Epoch(1))
    );
    assert_eq!(
        rule.handle_probe_rounds(&build(0), &build(1)),
        Step::RequestPromises(Epoch(1))
    );
    assert_eq!(
        rule.handle_probe_rounds(&build(1), &build(1)),
        Step::EnterEpoch(Epoch(1))
    );
    let min_log_id = build(1)[&get_id(3)].last_log_id;
    assert_eq!(
        rule.get_phase(),
        Phase::Electing {
            epoch: Epoch(1),
            min_log_id
        }
    );
}

fn build_leader_id(term: u64) -> LeaderId {
    LeaderId {
        term,
        node_id: get_id(1),
    }
}

#[test]
fn promise_ends_replication_and_votes_of_earlier_epochs() {
    let mut rule = RestartState::new(get_id(0), Epoch(0));
    rule.activate_replica();
    let (earlier, later) = (build_leader_id(u32::MAX.into()), build_leader_id(1 << 32));
    assert!(rule.permits_vote(&earlier, None) && !rule.needs_probes(earlier.term));
    rule.promise_epoch(Epoch(1));
    assert!(!rule.permits_replication(&earlier) && !rule.permits_vote(&earlier, None));
    assert!(rule.needs_probes(earlier.term) && rule.permits_vote(&later, None));
}

#[test]
fn confirmed_replica_votes_only_in_a_new_epoch_of_a_majority() {
    let build = |hosts: &[u32], epoch| build_round(hosts, &[&[0, 1, 2, 3, 4]], Epoch(epoch));
    let [minority, majority, promised] = [
        build(&[0, 1], 6),
        build(&[0, 1, 2], 6),
        build(&[0, 1, 2], 7),
    ];
    let last_log_id = majority[&get_id(2)].last_log_id;
    let [earlier, later] = [6, 7].map(|epoch| build_leader_id((epoch << 32) + 1));
    // The disk precedes the last restart.
    let mut rule = RestartState::new(get_id(0), Epoch(5));
    rule.handle_commit(Some(LogId::new(earlier, 9)));
    rule.confirm_disk();
    for (round, expected) in [
        (&minority, Step::Wait),
        (&majority, Step::RequestPromises(Epoch(7))),
        (&promised, Step::EnterEpoch(Epoch(7))),
    ] {
        assert!(!rule.permits_vote(&later, last_log_id));
        assert_eq!(rule.handle_probe_rounds(round, round), expected);
        assert!(!rule.permits_replication(&earlier));
    }
    assert!(rule.permits_vote(&later, last_log_id) && !rule.permits_vote(&later, None));
}

#[test]
fn replica_votes_only_after_applying_the_fresh_entry() {
    let mut rule = RestartState::new(get_id(0), Epoch(0));
    let leader = build_leader_id(5);
    rule.handle_applied_entry(LogId::new(leader, 9));
    assert!(!rule.permits_replication(&leader));
    rule.handle_fresh_entry(LogId::new(leader, 10));
    assert!(rule.permits_replication(&leader) && !rule.permits_replication(&build_leader_id(4)));
    rule.handle_applied_entry(LogId::new(leader, 9));
    assert!(!rule.permits_vote(&build_leader_id(6), None));
    rule.handle_applied_entry(LogId::new(leader, 10));
    assert!(rule.permits_vote(&build_leader_id(6), None));
}

#[test]
fn leader_that_missed_an_epoch_enters_it() {
    let mut round = build_round(&[0, 1, 2], &[&[0, 1, 2, 3, 4]], Epoch(2));
    for (id, reply) in &mut round {
        let epoch = Epoch(if *id == get_id(0) { 1 } else { 2 });
        (reply.is_active, reply.vote_epoch, reply.promised_epoch) = (true, epoch, epoch);
    }
    let mut rule = RestartState::new(get_id(0), Epoch(1));
    rule.activate_replica();
    assert_eq!(
        rule.handle_probe_rounds(&round, &round),
        Step::EnterEpoch(Epoch(2))
    );
}

#[test]
fn simulation_tolerates_an_old_disk_beside_an_image_from_before_a_refill() {
    for seed in 0..get_seed_count() {
        let result = Simulation::run_faults(seed, None, seed as usize % 250 * 4);
        assert_eq!(result.err(), None, "seed {seed}");
    }
    assert!(!(0..10).any(Simulation::run_with_two_images));
}

#[test]
fn disk_with_another_raft_id_is_not_the_fourth_witness() {
    let mut round = build_round(&[0, 1, 2], &[&[0, 1, 2, 3, 4]], Epoch(0));
    let (id, mut reply) = (
        ReplicaId::generate(CatalogHostId(4)),
        round[&get_id(0)].clone(),
    );
    let current = reply.voter_sets[0].clone();
    let own = BTreeSet::from_iter((0..4).map(get_id).chain([id]));
    for voter_sets in [
        vec![],
        vec![current.clone()],
        vec![current, own.clone()],
        vec![own],
    ] {
        reply.voter_sets = voter_sets;
        round.insert(id, reply.clone());
        assert_eq!(decide_step(&round, &round), Step::Wait);
    }
}

#[test]
fn simulation_with_two_old_disks_awaits_the_replica_with_every_commit() {
    use super::simulation::Absence::*;
    for absence in [StalledLeader, StalledFollower, PartitionedLeader] {
        for seed in 0..get_seed_count().div_ceil(100) {
            let find_violation =
                |weakening| Simulation::run_with_absent_replica(seed, weakening, absence).err();
            assert_eq!(find_violation(None), None, "{absence:?}, seed {seed}");
            assert_eq!(
                find_violation(Some(Weakening::IgnoreLogReports)),
                Some(Violation::ConflictingCommit),
                "{absence:?}, seed {seed}"
            );
        }
    }
}

#[test]
fn simulation_recovers_beside_a_follower_that_stalls_on_an_uncommitted_entry() {
    for seed in 0..get_seed_count().div_ceil(100) {
        let find_violation = |weakening| Simulation::run_with_unsynced_entry(seed, weakening).err();
        assert_eq!(find_violation(None), None, "seed {seed}");
        assert_eq!(
            find_violation(Some(Weakening::ReportUnsyncedEntries)),
            Some(Violation::NoRecovery),
            "seed {seed}"
        );
    }
}

#[test]
fn only_a_committed_entry_is_required_after_its_reporter_is_gone() {
    let round = build_round(&[0, 1, 2, 3], &[&[0, 1, 2, 3, 4]], Epoch(0));
    let log_id = Some(LogId::new(build_leader_id(1), 9));
    for (committed, undecided, expected) in [
        (log_id, None, Step::Wait),
        (None, log_id, Step::RequestPromises(Epoch(1))),
    ] {
        let mut rule = RestartState::new(get_id(0), Epoch(0));
        rule.handle_log_reports([LogReport {
            committed,
            undecided,
        }]);
        assert_eq!(rule.handle_probe_rounds(&round, &round), Step::Wait);
        rule.handle_log_reports([]);
        assert_eq!(rule.handle_probe_rounds(&round, &round), expected);
    }
}

#[test]
fn entry_is_committable_once_a_majority_less_the_leader_has_it() {
    for (indexes, expected) in [
        (&[9, 3, 7, 5][..], Some(7)),
        (&[9, 3, 7], Some(7)),
        (&[9, 3], Some(9)),
        (&[], None),
    ] {
        let build_log_id = |&index| Some(LogId::new(build_leader_id(1), index));
        let entry = find_committable_entry(indexes.iter().map(build_log_id).collect());
        assert_eq!(entry.map(|log_id| log_id.index), expected);
    }
}

#[test]
fn simulation_with_unacknowledged_appends_applies_one_sequence() {
    let (mut append_count, mut late_copy_count) = (0, 0);
    for seed in 0..get_seed_count() {
        let result = Simulation::run_with_unacknowledged_appends(seed);
        let coverage = result.unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        append_count += coverage.unacknowledged_append_count as u64;
        late_copy_count += coverage.late_copy_count as u64;
    }
    println!("append_count={append_count}, late_copy_count={late_copy_count}");
    assert!(append_count > get_seed_count());
    assert!(late_copy_count > get_seed_count() / 10);
}

#[test]
fn simulation_copies_the_synced_entry_of_a_stalled_follower() {
    for is_committed in [false, true] {
        for seed in 0..get_seed_count().div_ceil(100) {
            let violations = [true, false].map(|has_appends| {
                Simulation::run_with_synced_entry(seed, is_committed, has_appends, false).err()
            });
            let expected = [None, Some(Violation::NoRecovery)];
            assert_eq!(
                violations, expected,
                "is_committed={is_committed}, seed {seed}"
            );
        }
    }
}

#[test]
fn replicas_with_later_votes_recover_beside_a_stalled_follower() {
    for is_committed in [false, true] {
        for seed in 0..get_seed_count().div_ceil(100) {
            let violation = Simulation::run_with_synced_entry(seed, is_committed, true, true).err();
            assert_eq!(violation, None, "is_committed={is_committed}, seed {seed}");
        }
    }
}
