//! What a change of leader costs, and what a forged one can do.

use wildgate_consensus::{Input, ShareCollector};
use wildgate_simulator::{CheapSigner, Cluster, DiskFault};
use wildgate_types::{
    AggregateSignature, Epoch, Evidence, Height, Message, Peer, QuorumCertificate, Rank, ShareSigner,
    SignerSet, SyncResponse, TimeoutCertificate, ValidatorIndex, View,
};

use crate::support::*;

fn get_view(cluster: &Cluster, validator: ValidatorIndex) -> View {
    get_replica(cluster, validator.to_usize()).get_view()
}

/// The leaders of the current view and of the following attempts.
fn list_leaders(cluster: &Cluster) -> Vec<ValidatorIndex> {
    let replica = get_replica(cluster, get_leader(cluster).to_usize());
    let mut leaders = replica.get_schedule().list_successors(replica.get_view().attempt);
    leaders.rotate_right(1);
    leaders
}

fn send_forged_view(cluster: &mut Cluster, forger: ValidatorIndex, target: ValidatorIndex) {
    let view = get_view(cluster, target);
    let block = build_block(cluster, forger, Rank { view: view.get_next_attempt(), step: 1 });
    let mut message = sign_proposal(cluster, block);
    let Message::Proposal(proposal) = &mut message else { unreachable!() };
    let aggregate =
        AggregateSignature { signers: SignerSet::new(4, list_validators(0..4)), ..Default::default() };
    proposal.timeout_certificate = Some(TimeoutCertificate { view, aggregate });
    cluster.mark_byzantine(forger);
    cluster.send_message(forger.to_usize(), &[Peer::Validator(target)], message);
    cluster.run_for(SECOND / 100);
}

#[test]
fn timeout_certificate_is_not_verified_by_every_validator() {
    let mut cluster = start_cluster(1, 100, 32);
    wait_for_height(&mut cluster, 8);
    let (height, previous_count) = (cluster.get_committed_height(), cluster.count_pairings());
    cluster.crash_validator(get_leader(&cluster).to_usize(), DiskFault::Keep);
    wait_for_height(&mut cluster, height.0 + 2);
    assert_eq!(cluster.build_statistics().view_changes, 1);
    let pairing_count = cluster.count_pairings() - previous_count;
    assert!(pairing_count < 50, "{pairing_count} pairing checks");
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
fn leader_finishes_its_turn_four_blocks_after_its_epoch() {
    let mut cluster = start_cluster(1, 7, 8);
    wait_for_height(&mut cluster, 29);
    let epochs: Vec<_> =
        cluster.list_committed_blocks().take(28).map(|block| block.rank.view.epoch.0).collect();
    assert_eq!(epochs, [&[0; 12][..], &[1; 8], &[2; 8]].concat());
    assert_eq!(cluster.build_statistics().view_changes, 0);
}

#[test]
fn leader_that_stalls_after_its_epoch_is_left_without_a_timeout_certificate() {
    let mut cluster = start_cluster(1, 7, 8);
    cluster.set_filter(|_, _, message| {
        !matches!(message, Message::Proposal(proposal) if proposal.block.rank.view.epoch == Epoch(0) && proposal.block.rank.step > 9)
    });
    wait_for_height(&mut cluster, 11);
    assert_eq!(cluster.list_committed_blocks().nth(9).unwrap().rank.view, View::new(Epoch(1), 0));
    assert_live_and_safe(&mut cluster);
}

#[test]
fn certificate_that_ends_an_epoch_commits_nothing_on_a_forged_parent_certificate() {
    let mut cluster = start_cluster(1, 4, 4);
    wait_for_height(&mut cluster, 3);
    let leaders = list_leaders(&cluster);
    let (leader, target) = (leaders[0], leaders[3]);
    cluster.set_filter(move |_, recipient, message| {
        recipient != Peer::Validator(target)
            || matches!(message, Message::Proposal(proposal) if proposal.block.rank.step <= 5)
    });
    wait_for_height(&mut cluster, 4);
    let mut block = build_block(&cluster, leader, Rank { step: 6, ..Rank::default() });
    block.parent_certificate.aggregate.signature = Default::default();
    let vote = block.build_vote_data();
    let message = vote.hash_message(cluster.get_committee());
    let mut collector = ShareCollector::new(message);
    leaders[..3]
        .iter()
        .for_each(|&signer| collector.insert_share(signer, CheapSigner(signer).sign_share(&message)));
    let aggregate = collector.build_aggregate(cluster.get_committee(), 3).unwrap();
    let evidence = Evidence {
        highest_certificate: QuorumCertificate { vote, aggregate },
        commit_certificate: None,
        timeout_certificate: None,
    };
    let response = SyncResponse { committed: None, uncommitted: vec![block], evidence: evidence.clone() };
    for message in [Message::Evidence(evidence), Message::SyncResponse(response)] {
        cluster.queue_input(target.to_usize(), Input::Message(Peer::Validator(leader), message));
        cluster.run_for(SECOND / 1_000);
    }
    let replica = get_replica(&cluster, target.to_usize());
    assert_eq!(replica.find_certified_path().unwrap().pop().unwrap().build_vote_data(), vote);
    assert!(replica.get_chain().get_height() < Height(4));
}
