//! What a change of leader costs, and what a forged one can do.

use wildgate_simulator::{Cluster, DiskFault};
use wildgate_types::{
    AggregateSignature, Epoch, Message, Peer, Rank, SignerSet, TimeoutCertificate, ValidatorIndex, View,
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
fn leader_finishes_its_turn_three_blocks_after_its_epoch() {
    let mut cluster = start_cluster(1, 7, 8);
    wait_for_height(&mut cluster, 28);
    let epochs: Vec<_> =
        cluster.list_committed_blocks().take(27).map(|block| block.rank.view.epoch.0).collect();
    assert_eq!(epochs, [&[0; 11][..], &[1; 8], &[2; 8]].concat());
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
