//! The bound on the beacon entries that a leader can make voters verify.

use wildgate_consensus::{BlockError, Event, Violation};
use wildgate_types::*;

use crate::fixture::Fixture;

/// Why a voter refuses a leader's unsigned entry of `round` while the chain's clock is at round 0.
fn find_refusal(round: Round) -> Option<BlockError> {
    let mut fixture = Fixture::start_replica(7, 3);
    fixture.propose_block(true);
    let mut proposal = fixture.build_proposal(0, false);
    let signers = [0, 1]
        .map(|index| OperatorSignature { operator: OperatorIndex(index), signature: Default::default() });
    proposal.block.beacon_entries.push(BeaconEntry { round, group_signature: Default::default(), signers });
    fixture.deliver_message(0, Message::Proposal(proposal));
    fixture.events.iter().find_map(|event| match event {
        Event::Rejected { violation: Violation::Block(error), .. } => Some(error.clone()),
        _ => None,
    })
}

#[test]
fn a_voter_refuses_an_entry_far_from_the_clock_before_it_verifies_a_signature() {
    assert!(matches!(find_refusal(Round(2)), Some(BlockError::BeaconEntry(_))));
    assert_eq!(
        find_refusal(Round(3)),
        Some(BlockError::DistantRound { round: Round(3), clock_round: Round(0) })
    );
}
