//! A validator's forged timeout certificate moves nobody, and a producer's does no lasting damage.

use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, Invariant};
use wildgate_types::{
    AggregateSignature, Block, Message, Peer, ProducerId, QuorumCertificate, Rank, SignerSet, SyncInfo,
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
fn forged_timeout_certificate_does_not_move_an_overdue_validator() {
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 3);
    let leaders = list_leaders(&cluster);
    let (forger, target) = (leaders[1], leaders[2]);
    cluster.set_filter(|_, _, message| {
        !matches!(message, Message::Vote(_) | Message::Timeout(_) | Message::Probe(_))
    });
    cluster.run_for(7 * SECOND);
    assert!(get_replica(&cluster, target.to_usize()).get_view_deadline().0 <= cluster.get_time());
    send_forged_view(&mut cluster, forger, target);
    assert_eq!(get_view(&cluster, target), View::default());
    cluster.set_filter(move |sender, _, _| sender != Peer::Validator(forger));
    assert_live_and_safe(&mut cluster);
}

/// Half of the validators get the forgeries, so no view has a quorum.
#[test]
fn commits_resume_after_a_producer_has_forged_timeout_certificates() {
    for (validator_count, forgery_count) in [(4, 1), (4, 1_000), (10, 1), (10, 1_000)] {
        let mut cluster = start_cluster(1, validator_count, 32);
        wait_for_height(&mut cluster, 3);
        cluster.crash_producer(0);
        for attempt in 0..forgery_count {
            let view = View { attempt, ..View::default() };
            let timeout_certificate = Some(TimeoutCertificate { view, aggregate: forge_aggregate(&cluster) });
            let sync_info =
                SyncInfo { timeout_certificate, ..SyncInfo::create_genesis(cluster.get_committee()) };
            for target in 0..validator_count / 2 {
                cluster.queue_input(
                    target,
                    Input::Message(ProducerId(0).into(), Message::SyncInfo(sync_info.clone())),
                );
            }
        }
        cluster.run_for(SECOND);
        assert_ne!(
            get_replica(&cluster, 0).get_view(),
            get_replica(&cluster, validator_count - 1).get_view()
        );
        let has_resumed = cluster.run_until(300 * SECOND, |cluster| cluster.get_committed_height().0 > 40);
        assert!(has_resumed, "{forgery_count} forgeries stopped {validator_count} validators");
        // Honest validators have passed the forgeries on, and their recipients have refused them.
        let failures = cluster.get_failures();
        assert!(failures.keys().all(|&invariant| invariant == Invariant::NoFalseAccusation), "{failures:?}");
    }
}
