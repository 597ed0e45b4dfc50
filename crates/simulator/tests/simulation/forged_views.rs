//! What a forged timeout certificate can do, alone and with forged quorum certificates.

use std::cell::Cell;
use std::rc::Rc;

use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, DiskFault};
use wildgate_types::{
    AggregateSignature, Block, Evidence, Message, Peer, QuorumCertificate, Rank, SignerSet,
    TimeoutCertificate, ValidatorIndex, View, VoteData,
};

use crate::support::*;

fn forge_aggregate(cluster: &Cluster) -> AggregateSignature {
    let committee = cluster.get_committee();
    let signers = SignerSet::new(committee.get_validator_count(), committee.list_validators());
    AggregateSignature { signers, ..Default::default() }
}

pub fn forge_certificate(cluster: &Cluster, vote: VoteData) -> QuorumCertificate {
    QuorumCertificate { vote, aggregate: forge_aggregate(cluster) }
}

/// Bypasses the message filter.
pub fn deliver_hostile_message(
    cluster: &mut Cluster,
    sender: ValidatorIndex,
    target: ValidatorIndex,
    message: Message,
) {
    cluster.mark_byzantine(sender);
    cluster.queue_input(target.to_usize(), Input::Message(Peer::Validator(sender), message));
    cluster.run_for(SECOND / 100);
}

/// Proposes `block` with a forged timeout certificate for the attempt before its own.
pub fn send_forged_proposal(cluster: &mut Cluster, target: ValidatorIndex, block: Block) {
    let (forger, view) = (block.proposer, View::new(block.rank.view.epoch, block.rank.view.attempt - 1));
    let mut message = sign_proposal(cluster, block);
    let Message::Proposal(proposal) = &mut message else { unreachable!() };
    proposal.timeout_certificate = Some(TimeoutCertificate { view, aggregate: forge_aggregate(cluster) });
    deliver_hostile_message(cluster, forger, target, message);
}

fn send_forged_view(cluster: &mut Cluster, forger: ValidatorIndex, target: ValidatorIndex) {
    let rank = Rank { view: get_view(cluster, target).get_next_attempt(), step: 1 };
    send_forged_proposal(cluster, target, build_block(cluster, forger, rank));
}

/// Installs `filter`. The result follows the last vote of `voter`, even if `filter` drops it.
fn record_last_vote(
    cluster: &mut Cluster,
    voter: ValidatorIndex,
    filter: impl Fn(Peer, Peer, &Message) -> bool + 'static,
) -> Rc<Cell<VoteData>> {
    let last_vote = Rc::new(Cell::new(VoteData::default()));
    let recorded_vote = last_vote.clone();
    cluster.set_filter(move |sender, recipient, message| {
        if let Message::Vote(vote) = message
            && sender == Peer::Validator(voter)
        {
            recorded_vote.set(vote.data);
        }
        filter(sender, recipient, message)
    });
    last_vote
}

fn wait_for_timeout(cluster: &mut Cluster, validator: ValidatorIndex) {
    wait_until(cluster, |cluster| {
        get_replica(cluster, validator.to_usize()).get_view_deadline().0 <= cluster.get_time()
    });
}

#[test]
fn forged_timeout_certificate_does_not_move_a_validator_that_sees_progress() {
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 3);
    let leaders = list_leaders(&cluster);
    send_forged_view(&mut cluster, leaders[1], leaders[2]);
    assert_eq!(get_view(&cluster, leaders[2]), View::default());
    assert_live_and_safe(&mut cluster);
}

#[test]
fn validator_that_followed_a_forged_timeout_certificate_rejoins_a_bare_quorum() {
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 3);
    let leaders = list_leaders(&cluster);
    let (forger, target) = (leaders[1], leaders[2]);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_) | Message::Timeout(_)));
    cluster.run_for(SECOND);
    send_forged_view(&mut cluster, forger, target);
    assert_eq!([get_view(&cluster, leaders[3]).attempt, get_view(&cluster, target).attempt], [0, 1]);
    cluster.set_filter(move |sender, _, _| sender != Peer::Validator(forger));
    assert_live_and_safe(&mut cluster);
}

#[test]
fn bare_quorum_commits_after_restarts_in_a_forged_view() {
    for (epoch_length, target_mask, restart_mask) in
        [2, 32].into_iter().flat_map(|length| (8..64).map(move |masks| (length, masks / 8, masks % 8)))
    {
        let mut cluster = start_cluster(1, 4, epoch_length);
        wait_for_height(&mut cluster, 3);
        // A poll would make a target verify the forgery before its restart.
        cluster.set_filter(|_, _, message| {
            !matches!(message, Message::Vote(_) | Message::Timeout(_) | Message::ProgressRequest { .. })
        });
        cluster.run_for(SECOND);
        let mut validators = list_leaders(&cluster);
        let forger = validators.remove(1);
        let validators = &validators;
        let select_validators = |mask: u32| {
            (0..3).filter(move |index| mask >> index & 1 == 1).map(move |index| validators[index])
        };
        for target in select_validators(target_mask) {
            send_forged_view(&mut cluster, forger, target);
            assert_eq!(get_replica(&cluster, target.to_usize()).get_leader(), forger);
        }
        for validator in select_validators(restart_mask) {
            cluster.crash_validator(validator.to_usize(), DiskFault::PowerLoss);
        }
        cluster.heal_faults();
        cluster.set_filter(move |sender, _, _| sender != Peer::Validator(forger));
        assert_live_and_safe(&mut cluster);
    }
}

#[test]
fn earlier_leader_cannot_get_an_honest_one_blamed_after_a_return() {
    let mut cluster = start_cluster(1, 7, 32);
    wait_for_height(&mut cluster, 3);
    let leaders = list_leaders(&cluster);
    let (first_forger, honest_leader, second_forger, target) =
        (leaders[0], leaders[1], leaders[2], leaders[6]);
    // The honest leader's view starts and never ends, and the target sees nothing that proves it.
    let last_vote = record_last_vote(&mut cluster, target, move |_, recipient, message| match message {
        Message::Vote(_) => false,
        Message::Proposal(_) => true,
        Message::Timeout(timeout) if timeout.view.attempt > 0 => false,
        Message::Announcement(_) => true,
        _ => recipient != Peer::Validator(target),
    });
    wait_until(&mut cluster, |_| last_vote.get().rank.view.attempt == 1);
    wait_for_timeout(&mut cluster, target);
    let rank = Rank { view: get_view(&cluster, target).get_next_attempt(), step: 1 };
    // The parent is below the lock, so the target enters the view without a vote.
    let mut block = build_block(&cluster, second_forger, rank);
    block.parent_certificate.vote = VoteData::default();
    send_forged_proposal(&mut cluster, target, block);
    deliver_hostile_message(&mut cluster, first_forger, target, Message::StatusRequest { nonce: 0 });
    assert_eq!(get_view(&cluster, target), View::default());

    let evidence = Evidence {
        highest_certificate: forge_certificate(&cluster, last_vote.get()),
        commit_certificate: None,
        timeout_certificate: None,
    };
    deliver_hostile_message(&mut cluster, first_forger, target, Message::Evidence(evidence));
    wait_until(&mut cluster, |cluster| get_replica(cluster, target.to_usize()).get_leader() == honest_leader);
    cluster.run_for(SECOND);
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}

#[test]
fn vote_on_an_older_deferred_certificate_follows_the_refutation_of_the_later_ones() {
    let mut cluster = start_cluster(1, 7, 32);
    // Without batches all later blocks have one `first_position`.
    cluster.set_batch_interval(None);
    wait_for_height(&mut cluster, 3);
    let leaders = list_leaders(&cluster);
    let target = leaders[6];
    let last_vote = record_last_vote(&mut cluster, target, |_, _, message| {
        !matches!(message, Message::Vote(_) | Message::Timeout(_) | Message::ProgressRequest { .. })
    });
    wait_until(&mut cluster, |_| last_vote.get() != VoteData::default());
    let base = last_vote.get();
    let build_child = |cluster: &Cluster, proposer, rank, parent| Block {
        parent_certificate: forge_certificate(cluster, parent),
        ..build_block(cluster, proposer, rank)
    };
    for step in base.rank.step + 1..=base.rank.step + 2 {
        let block = build_child(&cluster, leaders[0], Rank { step, ..base.rank }, last_vote.get());
        let message = sign_proposal(&cluster, block);
        deliver_hostile_message(&mut cluster, leaders[0], target, message);
        assert_eq!(last_vote.get().rank.step, step);
    }
    cluster.queue_input(target.to_usize(), Input::Disconnected(Peer::Validator(leaders[0])));
    let rank = Rank { view: base.rank.view.get_next_attempt(), step: 1 };
    let block = build_child(&cluster, leaders[1], rank, base);
    send_forged_proposal(&mut cluster, target, block.clone());
    assert_ne!(last_vote.get().rank, rank, "the target first shows its highest deferred certificate");
    send_forged_proposal(&mut cluster, target, block);
    assert_eq!((last_vote.get().rank, last_vote.get().parent), (rank, base.block));
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}

#[test]
fn forgery_suspends_the_deferral_of_timeout_certificates_for_a_minute() {
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 3);
    let leaders = list_leaders(&cluster);
    let (forger, target) = (leaders[1], leaders[2]);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_) | Message::Timeout(_)));
    let attempts = [1, 5, 60].map(|pause_s| {
        cluster.run_for(pause_s * SECOND);
        send_forged_view(&mut cluster, forger, target);
        let attempt = get_view(&cluster, target).attempt;
        // A request for evidence makes the target verify the certificate.
        let request = Message::StatusRequest { nonce: 0 };
        cluster.send_message(leaders[3].to_usize(), &[Peer::Validator(target)], request);
        cluster.run_for(SECOND / 100);
        assert_eq!(get_view(&cluster, target).attempt, 0);
        attempt
    });
    assert_eq!(attempts, [1, 0, 1]);
}
