//! Restarts, lost writes and lost disks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use wildgate_consensus::{GroupCommit, Input, Phase, RETRANSMISSION_INTERVAL};
use wildgate_simulator::{Cluster, ClusterConfig, CrashPoint, DiskFault, Noise};
use wildgate_types::limits::SEGMENT_BLOCK_COUNT;
use wildgate_types::{Behavior, Message, Peer, Timeout, ValidatorIndex};

use crate::support::*;

fn is_voting(cluster: &Cluster, endpoint: usize) -> bool {
    let replica = get_replica(cluster, endpoint);
    replica.get_phase() == Phase::Active && !replica.is_recovering()
}

#[test]
fn validators_that_restart_in_scattered_views_commit_again() {
    let mut cluster = start_cluster(1, 10, 32);
    wait_for_height(&mut cluster, 3);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Proposal(_)));
    let mut views = BTreeSet::new();
    for endpoint in 0..10 {
        cluster.run_for(SECOND / 2);
        views.insert(get_replica(&cluster, endpoint).get_view());
        cluster.crash_validator(endpoint, DiskFault::PowerLoss);
    }
    assert!(views.len() >= 3, "{views:?}");
    for endpoint in 0..10 {
        cluster.restart_validator(endpoint);
        cluster.run_for(SECOND / 3);
    }
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}

/// The producer's first probe arrives while the validators are starting, and its next one a second later.
#[test]
fn restart_of_all_processes_without_the_leader_commits_before_the_next_probe() {
    for seed in 0..8 {
        let mut config = ClusterConfig::new(seed, 10);
        config.repair_durations = SECOND / 5..SECOND / 4;
        let mut cluster = Cluster::new(config);
        wait_for_height(&mut cluster, 3);
        let leader = get_leader(&cluster).to_usize();
        cluster.crash_producer(0);
        (0..10).for_each(|endpoint| cluster.crash_validator(endpoint, DiskFault::PowerLoss));
        cluster.run_for(SECOND);
        (0..10)
            .filter(|&endpoint| endpoint != leader)
            .for_each(|endpoint| cluster.restart_validator(endpoint));
        cluster.start_producer(0);
        let (start_time, receipt_count) = (cluster.get_time(), cluster.get_receipts().len());
        wait_until(&mut cluster, |cluster| cluster.get_receipts().len() > receipt_count);
        let delay = cluster.get_time() - start_time;
        assert!(delay < SECOND * 3 / 4, "seed {seed}: {delay:?}");
    }
}

#[test]
fn exact_quorum_that_crashes_before_a_timeout_certificate_forms_it_after_the_restart() {
    let mut cluster = start_cluster(1, 100, 32);
    wait_for_height(&mut cluster, 3);
    let leader = get_leader(&cluster).to_usize();
    let (down, alive): (Vec<_>, Vec<_>) = (0..100).partition(|endpoint| (endpoint + 100 - leader) % 100 < 33);
    down.iter().for_each(|&endpoint| cluster.crash_validator(endpoint, DiskFault::PowerLoss));
    let (sender_count, mut senders) = (Rc::new(Cell::new(0)), BTreeSet::new());
    let counter = sender_count.clone();
    cluster.set_filter(move |sender, _, message| {
        if matches!(message, Message::Timeout(_) | Message::ProbeReply { .. }) && senders.insert(sender) {
            counter.set(senders.len());
        }
        true
    });
    wait_until(&mut cluster, |_| sender_count.get() == 66);
    assert_eq!(cluster.build_statistics().view_changes, 0);
    cut_power(&mut cluster, 0..100);

    let mut seen = BTreeSet::new();
    cluster.set_filter(move |sender, recipient, message| {
        !matches!(message, Message::Timeout(Timeout { view, .. }) | Message::ProbeReply { view, .. } if seen.insert((sender, recipient, *view)))
    });
    cluster.run_for(SECOND);
    alive.iter().for_each(|&endpoint| cluster.restart_validator(endpoint));
    assert_live_and_safe(&mut cluster);
}

#[test]
fn live_restarted_and_synced_validators_compute_the_same_leaders() {
    let mut cluster = start_cluster(1, 7, 4);
    cluster.set_behaviors(&list_validators(6..7), &[Behavior::StallLeader]);
    wait_for_height(&mut cluster, 100);
    cluster.crash_validator(0, DiskFault::PowerLoss);
    cluster.crash_validator(1, DiskFault::Wipe);
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
    let leaders: Vec<_> = cluster.get_leaders().iter().filter(|(view, _)| view.epoch.0 <= 25).collect();
    assert!(leaders.len() > 26, "some views must have timed out");
    for (endpoint, (&view, &leader)) in
        (0..7).flat_map(|endpoint| leaders.iter().map(move |&entry| (endpoint, entry)))
    {
        assert_eq!(get_replica(&cluster, endpoint).get_chain().compute_leader(view), Some(leader));
    }
}

#[test]
fn a_long_sync_asks_another_peer_for_each_segment() {
    let mut cluster = start_cluster(1, 4, 32);
    (1..=25).for_each(|step| wait_for_height(&mut cluster, step * SEGMENT_BLOCK_COUNT / 10));
    cluster.crash_validator(0, DiskFault::Wipe);
    cluster.heal_faults();
    let requests = Rc::new(RefCell::new(Vec::new()));
    let recorded = requests.clone();
    cluster.set_filter(move |_, recipient, message| {
        if let Message::SyncRequest { first_height } = message {
            recorded.borrow_mut().push((first_height.0 / SEGMENT_BLOCK_COUNT, recipient));
        }
        true
    });
    wait_until(&mut cluster, |cluster| is_voting(cluster, 0));
    let (segments, sources): (Vec<_>, Vec<_>) = requests.take().into_iter().take(3).unzip();
    assert_eq!(segments, [0, 1, 2]);
    assert_ne!(sources[1], sources[2]);
    assert_live_and_safe(&mut cluster);
}

#[test]
fn a_validator_that_is_far_behind_asks_one_peer_at_a_time() {
    let mut cluster = start_cluster(1, 7, 32);
    cluster.crash_validator(0, DiskFault::PowerLoss);
    for step in 1..=5 {
        wait_until(&mut cluster, |cluster| get_replica(cluster, 1).get_chain().get_height().0 >= step * 100);
    }
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    cluster.set_filter(move |sender, _, message| {
        let is_request = sender == ValidatorIndex(0).into() && matches!(message, Message::SyncRequest { .. });
        counter.set(counter.get() + usize::from(is_request));
        !is_request
    });
    cluster.restart_validator(0);
    wait_until(&mut cluster, |_| request_count.get() > 0);
    cluster.run_for(RETRANSMISSION_INTERVAL * 9 / 10);
    assert_eq!(request_count.get(), 1);
    cluster.set_filter(|_, _, _| true);
    wait_until(&mut cluster, |cluster| is_voting(cluster, 0));
    assert_live_and_safe(&mut cluster);
}

#[test]
fn power_loss_at_each_step_of_a_vote_breaks_no_voting_rule() {
    for point in [CrashPoint::BeforeFsync, CrashPoint::BeforeSend, CrashPoint::AfterSend] {
        let mut cluster = start_cluster(1, 4, 4);
        cluster.set_behaviors(&list_validators(3..4), &[Behavior::Equivocate]);
        for endpoint in (0..3).cycle().take(90) {
            cluster.set_crash_point(endpoint, Some(point));
            wait_until(&mut cluster, |cluster| cluster.get_participant(endpoint).is_none());
            cluster.restart_validator(endpoint);
        }
        assert_live_and_safe(&mut cluster);
    }
}

#[test]
fn disks_lost_in_turn_while_old_votes_are_in_flight_cause_no_fork() {
    for seed in 0..20 {
        let mut cluster = start_cluster(seed, 4, 2);
        cluster.set_noise(Noise {
            duplication_probability: 1.0,
            delay_probability: 0.5,
            max_delay: 3 * SECOND,
            ..Noise::default()
        });
        for endpoint in (0..4).cycle().take(8) {
            cluster.crash_validator(endpoint, DiskFault::Wipe);
            cluster.restart_validator(endpoint);
            assert!(cluster.run_until(20 * TIMEOUT, |cluster| is_voting(cluster, endpoint)), "seed {seed}");
        }
        cluster.heal_faults();
        assert_live_and_safe(&mut cluster);
    }
}

#[test]
fn full_restart_after_a_hidden_commit_proof_commits_with_33_silent() {
    let mut cluster = start_cluster(1, 100, 32);
    wait_for_height(&mut cluster, 5);
    // The leader alone holds the proof for height 5, and never shows it.
    let leader = get_leader(&cluster);
    let silent: Vec<_> =
        list_validators(0..100).into_iter().cycle().skip(leader.to_usize()).take(33).collect();
    cluster.set_behaviors(&silent, &[Behavior::Silent]);
    cut_power(&mut cluster, 0..100);
    cluster.run_for(SECOND);
    cluster.heal_faults();
    assert!(
        (0..100).filter(|&endpoint| get_replica(&cluster, endpoint).get_chain().get_height().0 == 5).count()
            <= 1
    );
    assert_live_and_safe(&mut cluster);
}

#[test]
fn starting_leaders_do_not_resign_in_a_loop() {
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 3);
    cut_power(&mut cluster, 0..4);
    cluster.heal_faults();
    cluster.set_filter(|_, _, message| !matches!(message, Message::Status { .. }));
    cluster.run_for(SECOND / 4);
    assert!(cluster.build_statistics().view_changes <= 1);
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}

#[test]
fn finished_recovery_survives_a_power_loss() {
    for seed in 0..20 {
        let mut cluster = start_cluster(seed, 4, 4);
        wait_for_height(&mut cluster, 3);
        cluster.crash_validator(0, DiskFault::Wipe);
        cluster.restart_validator(0);
        // A vote would fsync the state too.
        cluster.set_filter(|_, recipient, message| {
            recipient != Peer::Validator(ValidatorIndex(0)) || !matches!(message, Message::Proposal(_))
        });
        wait_until(&mut cluster, |cluster| is_voting(cluster, 0));
        cluster.run_for(GroupCommit::MAX_DELAY);
        cut_power(&mut cluster, 0..4);
        cluster.heal_faults();
        assert!(!get_replica(&cluster, 0).is_recovering(), "seed {seed}");
    }
}

#[test]
fn commit_certificate_of_an_orphaned_block_does_not_block_a_start() {
    let mut cluster = start_cluster(1, 4, 4);
    wait_for_height(&mut cluster, 1);
    let leader = get_leader(&cluster).to_usize();
    let target = (leader + 1) % 4;
    // The target misses the block whose certificate ends the epoch, and later views certify one block each.
    cluster.set_filter(move |_, recipient, message| match message {
        Message::Proposal(proposal) => {
            proposal.block.rank.step != 5 || recipient != Peer::Validator(ValidatorIndex(target as u16))
        }
        Message::Vote(vote) => vote.data.rank.view.attempt == 0 || vote.data.rank.step == 1,
        Message::SyncInfo(sync_info) => sync_info.highest_certificate.vote.rank.step != 5,
        Message::Progress(progress) => progress.sync_info.highest_certificate.vote.rank.step != 5,
        _ => true,
    });
    wait_for_height(&mut cluster, 4);
    let hidden = get_replica(&cluster, leader).build_sync_info();
    cluster.crash_validator(leader, DiskFault::Keep);
    let get_lock_rank =
        |cluster: &Cluster| get_replica(cluster, target).build_sync_info().highest_certificate.vote.rank;
    wait_until(&mut cluster, |cluster| get_lock_rank(cluster) > hidden.highest_certificate.vote.rank);
    cluster.run_for(SECOND);

    cluster.crash_validator(target, DiskFault::Keep);
    cluster.restart_validator(target);
    cluster.queue_input(
        target,
        Input::Message(Peer::Validator(ValidatorIndex(leader as u16)), Message::SyncInfo(hidden)),
    );
    cluster.run_for(SECOND);
    cluster.set_filter(|_, _, _| true);
    assert_live_and_safe(&mut cluster);
}

#[test]
fn wiped_validator_abstains_from_every_attempt_of_the_next_epoch() {
    let mut cluster = start_cluster(1, 7, 32);
    wait_for_height(&mut cluster, 3);
    let target = list_leaders(&cluster)[6].to_usize();
    cluster.crash_validator(target, DiskFault::Wipe);
    cluster.restart_validator(target);
    // A lost vote could be in any of these attempts.
    cluster.set_filter(|_, _, message| {
        !matches!(message, Message::Vote(vote) if vote.data.rank.view.epoch.0 == 1 && vote.data.rank.view.attempt < 4)
    });
    wait_until(&mut cluster, |cluster| is_voting(cluster, target));
    let lock = get_replica(&cluster, target).build_sync_info().highest_certificate;
    assert_eq!(lock.vote.rank.view.epoch.0, 2);
    assert_live_and_safe(&mut cluster);
}

/// The behaviors that sign votes outside the replica.
const SIGNING_BEHAVIORS: [&[Behavior]; 3] = [
    &[Behavior::DiscardParent],
    &[Behavior::HideBlock],
    &[Behavior::Equivocate, Behavior::FloodCertificates],
];

#[test]
fn hostile_votes_are_no_evidence_of_a_rollback_even_after_a_restart() {
    let has_abstention =
        |cluster: &Cluster| (0..3).any(|endpoint| get_replica(cluster, endpoint).is_recovering());
    for (seed, behaviors) in (0..9).zip(SIGNING_BEHAVIORS.iter().cycle()) {
        let mut cluster = start_cluster(seed, 10, 4);
        cluster.set_behaviors(&list_validators(0..3), behaviors);
        assert!(!cluster.run_until(20 * SECOND, has_abstention), "seed {seed}");
        cluster.set_behaviors(&list_validators(0..3), &[]);
        cut_power(&mut cluster, 0..3);
        (3..6).for_each(|endpoint| cluster.crash_validator(endpoint, DiskFault::Wipe));
        cluster.heal_faults();
        wait_until(&mut cluster, |cluster| (0..10).all(|endpoint| is_voting(cluster, endpoint)));
        assert_live_and_safe(&mut cluster);
    }
}

/// Otherwise the wipe of `f` honest voters could leave fewer than `data_shards` shards.
#[test]
fn quorum_holds_the_shards_of_each_batch_that_hostile_validators_certify() {
    for behaviors in SIGNING_BEHAVIORS {
        let mut cluster = start_cluster(1, 10, 4);
        cluster.set_behaviors(&list_validators(0..3), behaviors);
        wait_for_height(&mut cluster, 3);
        // Colluder 0 receives the proposals, but never their ancestors, and so stores no shard.
        cluster.crash_validator(0, DiskFault::Keep);
        wait_for_height(&mut cluster, 8);
        cluster.restart_validator(0);
        cluster.set_filter(|_, recipient, message| {
            recipient != Peer::Validator(ValidatorIndex(0)) || !matches!(message, Message::SyncResponse(_))
        });
        (1..=10).for_each(|step| wait_for_height(&mut cluster, 20 * step));
        let blocks = cluster.list_committed_blocks().filter(|block| !block.batches.is_empty());
        let min_holder_count = blocks.map(|block| cluster.count_shard_holders(block)).min().unwrap();
        assert!(
            min_holder_count >= cluster.get_committee().get_quorum(),
            "{behaviors:?}: {min_holder_count}"
        );
    }
}

#[test]
fn formerly_hostile_validator_ends_a_stored_abstention_for_a_rollback() {
    let mut cluster = start_cluster(1, 4, 500);
    // Each certificate then has the signature of validator 0.
    cluster.crash_validator(3, DiskFault::Keep);
    wait_for_height(&mut cluster, 100);
    cluster.crash_validator(0, DiskFault::Rollback);
    cluster.restart_validator(0);
    wait_until(&mut cluster, |cluster| get_replica(cluster, 0).is_recovering());
    for behaviors in [&[][..], &[Behavior::HideBlock]] {
        cluster.crash_validator(0, DiskFault::Keep);
        cluster.set_behaviors(&[ValidatorIndex(0)], behaviors);
        cluster.set_behaviors(&[ValidatorIndex(0)], &[]);
        cluster.restart_validator(0);
        assert_eq!(get_replica(&cluster, 0).is_recovering(), behaviors.is_empty());
    }
}
