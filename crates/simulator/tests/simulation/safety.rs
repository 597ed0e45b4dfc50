//! Commits, receipts and the limit of `f` hostile validators.

use std::cell::Cell;
use std::rc::Rc;

use wildgate_simulator::Invariant;
use wildgate_types::{Behavior, Height, Message, Peer, Rank, VoteData};

use crate::support::*;

#[test]
fn orphaned_certified_block_gets_no_receipt() {
    const HIDDEN_STEP: u32 = 6;
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 1);
    let (leader, shown) = (Peer::Validator(get_leader(&cluster)), Rc::new(Cell::new(VoteData::default())));
    let shown_to_producer = shown.clone();
    // Only the producer learns the certificate of `HIDDEN_STEP`, and it cannot pass that on.
    cluster.set_filter(move |sender, _, message| match message {
        Message::SyncInfo(sync_info) if sync_info.highest_certificate.vote.rank.step == HIDDEN_STEP => false,
        Message::Probe(probe) if probe.view.attempt > 0 => false,
        _ if sender != leader => true,
        Message::Progress(progress) => {
            let vote = progress.sync_info.highest_certificate.vote;
            if vote.rank.step == HIDDEN_STEP {
                shown_to_producer.set(vote);
            }
            true
        }
        Message::Proposal(proposal) => proposal.block.rank.step <= HIDDEN_STEP,
        _ => false,
    });
    wait_until(&mut cluster, |_| shown.get() != VoteData::default());
    let certified = shown.get();
    assert_eq!(cluster.get_saved_height(0).get_next(), certified.height);

    wait_until(&mut cluster, |cluster| cluster.get_saved_height(0) >= certified.height);
    assert!(cluster.list_committed_blocks().all(|block| block.compute_hash() != certified.block));
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}

#[test]
fn ancestors_from_consecutive_failed_views_commit_in_order_and_once() {
    let mut cluster = start_cluster(1, 7, 32);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(vote) if vote.data.rank.step > 1));
    wait_until(&mut cluster, |cluster| {
        get_replica(cluster, 0).find_certified_path().is_some_and(|path| path.len() >= 5)
    });
    assert_eq!(cluster.get_committed_height(), Height(0));
    cluster.heal_faults();
    wait_for_height(&mut cluster, 1);
    assert!(cluster.get_committed_height() >= Height(5));
    assert_live_and_safe(&mut cluster);
}

#[test]
fn leader_that_skips_steps_is_deposed() {
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 3);
    let (leader, view) = (get_leader(&cluster), get_replica(&cluster, 0).get_view());
    cluster.mark_byzantine(leader);
    cluster.set_filter(move |sender, _, message| {
        sender != Peer::Validator(leader)
            || matches!(message, Message::Proposal(proposal) if proposal.block.proposer_time_ms == 0)
    });
    let recipients: Vec<_> = cluster
        .get_committee()
        .list_validators()
        .filter(|&index| index != leader)
        .map(Peer::Validator)
        .collect();
    for step in (100..120).step_by(2) {
        let proposal = sign_proposal(&cluster, build_block(&cluster, leader, Rank { view, step }));
        cluster.send_message(leader.to_usize(), &recipients, proposal);
        cluster.run_for(SECOND / 50);
    }
    assert!(cluster.build_statistics().rejected_messages > 0);
    assert_live_and_safe(&mut cluster);
    assert_ne!(get_leader(&cluster), leader);
    assert!(cluster.list_committed_blocks().all(|block| block.rank.step < 100));
}

#[test]
fn leader_cannot_commit_past_its_epoch() {
    let mut cluster = start_cluster(1, 4, 4);
    wait_for_height(&mut cluster, 3);
    let leader = get_leader(&cluster);
    cluster.mark_byzantine(leader);
    // A view ends with the fourth block above the epoch's last height, which commits the third.
    wait_for_height(&mut cluster, 7);
    let last_rank = get_replica(&cluster, leader.to_usize()).build_sync_info().highest_certificate.vote.rank;
    let rank = Rank { step: last_rank.step + 1, ..last_rank };
    // The others learn of the view's last certificate only from this proposal.
    cluster.set_filter(move |sender, _, message| match message {
        Message::Vote(vote) => {
            assert_ne!(vote.data.rank, rank);
            true
        }
        Message::Proposal(_) => true,
        _ => sender != Peer::Validator(leader),
    });
    let recipients: Vec<_> = cluster
        .get_committee()
        .list_validators()
        .filter(|&index| index != leader)
        .map(Peer::Validator)
        .collect();
    let proposal = sign_proposal(&cluster, build_block(&cluster, leader, rank));
    cluster.send_message(leader.to_usize(), &recipients, proposal);
    cluster.run_for(SECOND / 100);
    assert!((0..4).all(|endpoint| get_replica(&cluster, endpoint).get_view() > rank.view));
    assert_live_and_safe(&mut cluster);
}

#[test]
fn successive_wiped_producers_never_share_a_generation() {
    let mut cluster = start_cluster(1, 4, 8);
    for restart_count in 1..=8 {
        cluster.run_for(SECOND / 40 * restart_count);
        cluster.crash_producer(0);
        cluster.start_producer(0);
    }
    assert_live_and_safe(&mut cluster);
    let headers = cluster.list_committed_blocks().flat_map(|block| block.list_headers());
    let fences: Vec<_> = headers.filter(|header| header.number.sequence == 0).collect();
    assert!(fences.len() >= 5);
    assert!(fences.iter().zip(1..).all(|(fence, generation)| fence.number.generation == generation));
}

/// Whether `equivocator_count` colluders fork the chain within 12 epochs.
fn run_equivocators(validator_count: usize, equivocator_count: u16) -> bool {
    let mut cluster = start_cluster(1, validator_count, 4);
    cluster.set_behaviors(&list_validators(0..equivocator_count), &[Behavior::Equivocate]);
    let is_complete = cluster.run_until(TIMEOUT, |cluster| cluster.get_committed_height() >= Height(48));
    let is_forked = cluster.get_failures().contains_key(&Invariant::Agreement);
    assert!(is_forked || (is_complete && cluster.get_failures().is_empty()), "{:?}", cluster.get_failures());
    is_forked
}

#[test]
fn one_equivocator_more_than_f_forks_the_chain() {
    for (validator_count, fault_limit) in [(4, 1), (7, 2), (100, 33)] {
        assert!(!run_equivocators(validator_count, fault_limit), "{fault_limit} of {validator_count}");
        assert!(run_equivocators(validator_count, fault_limit + 1), "{fault_limit} + 1 of {validator_count}");
    }
}
