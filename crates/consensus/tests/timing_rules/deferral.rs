//! Which certificates a voter defers after a change of leader. A vote on a forged one shows that it has not verified it.

use wildgate_consensus::Input;
use wildgate_types::*;

use crate::fixture::*;

fn forge_certificate(certificate: &QuorumCertificate, byte: u8) -> QuorumCertificate {
    let aggregate = AggregateSignature { signature: ByteArray([byte; _]), ..certificate.aggregate.clone() };
    QuorumCertificate { aggregate, ..certificate.clone() }
}

/// The leader of `attempt` proposes a child of `parent`. Returns whether the replica has voted for it.
fn propose_child(fixture: &mut Fixture, attempt: u32, parent: &QuorumCertificate) -> bool {
    fixture.certificate = parent.clone();
    let proposal = fixture.build_proposal(attempt, false);
    let previous_count = fixture.list_sent("vote").len();
    fixture.deliver_message(attempt, Message::Proposal(proposal));
    fixture.list_sent("vote").len() > previous_count
}

/// A voter with one vote, the certificate of height 0, and the certificate for that vote.
fn start_voter() -> (Fixture, QuorumCertificate, QuorumCertificate) {
    let mut fixture = Fixture::start_replica(10, 9);
    let genesis = fixture.certificate.clone();
    assert!(propose_child(&mut fixture, 0, &genesis));
    let certificate = fixture.certificate.clone();
    (fixture, genesis, certificate)
}

#[test]
fn certificate_for_an_earlier_vote_is_deferred_only_if_the_last_vote_has_the_same_parent() {
    for has_same_parent in [true, false] {
        let (mut fixture, genesis, mut certificate) = start_voter();
        if !has_same_parent {
            assert!(propose_child(&mut fixture, 0, &forge_certificate(&certificate, 1)));
            certificate = fixture.certificate.clone();
            fixture.handle_input(Input::ReadRequested);
        }
        fixture.deliver_timeout_certificate(5, true);
        assert!(propose_child(&mut fixture, 1, &genesis));
        assert_eq!(propose_child(&mut fixture, 1, &forge_certificate(&certificate, 1)), has_same_parent);
    }
}

#[test]
fn next_leader_can_replace_a_deferred_certificate_only_for_the_same_vote() {
    for is_same_vote in [true, false] {
        let (mut fixture, genesis, certificate) = start_voter();
        assert!(propose_child(&mut fixture, 0, &forge_certificate(&certificate, 1)));
        fixture.deliver_timeout_certificate(5, true);
        let mut replacement = forge_certificate(&certificate, 2);
        if !is_same_vote {
            replacement.vote = VoteData { rank: certificate.vote.rank, ..genesis.vote };
        }
        assert_eq!(propose_child(&mut fixture, 1, &replacement), is_same_vote);
    }
}

#[test]
fn forged_replacement_does_not_remove_the_lock_of_a_valid_deferred_certificate() {
    let (mut fixture, _, certificate) = start_voter();
    assert!(propose_child(&mut fixture, 0, &certificate));
    fixture.deliver_timeout_certificate(5, true);
    assert!(propose_child(&mut fixture, 1, &forge_certificate(&certificate, 1)));
    fixture.handle_input(Input::ReadRequested);
    assert_eq!(fixture.replica.build_sync_info().highest_certificate, certificate);
}

#[test]
fn voter_shows_a_deferred_certificate_with_the_blocks_that_the_leader_may_lack() {
    let (mut fixture, genesis, certificate) = start_voter();
    assert!(propose_child(&mut fixture, 0, &certificate));
    fixture.deliver_timeout_certificate(5, true);
    assert!(!propose_child(&mut fixture, 1, &genesis));
    let Some(Message::DeferredCertificate(shown, blocks)) = fixture.get_last_message() else { panic!() };
    assert_eq!(*shown, certificate);
    assert_eq!(blocks.iter().map(Block::build_vote_data).collect::<Vec<_>>(), [certificate.vote]);
}
