//! The messages and the pairing checks with which a voter fetches missing blocks.

use wildgate_types::*;

use crate::fixture::*;

fn build_sync_info(highest_certificate: &QuorumCertificate) -> SyncInfo {
    SyncInfo {
        highest_certificate: highest_certificate.clone(),
        commit_certificate: None,
        timeout_certificate: None,
    }
}

#[test]
fn voter_that_lacks_only_a_parent_does_not_verify_the_commit_in_the_response() {
    let mut fixture = Fixture::start_replica(10, 9);
    let [first, second, parent, proposal] = [(); 4].map(|()| fixture.build_proposal(0, false));
    let proof =
        CommitProof { child: second.block.clone(), certificate: parent.block.parent_certificate.clone() };
    let response = SyncResponse {
        committed: Some(CommittedSegment { blocks: vec![first.block.clone()], proof }),
        uncommitted: vec![second.block.clone(), parent.block],
        sync_info: build_sync_info(&proposal.block.parent_certificate),
    };
    for proposal in [first, second, proposal] {
        fixture.deliver_message(0, Message::Proposal(proposal));
    }
    fixture.deliver_message(0, Message::SyncResponse(response));
    assert_eq!(fixture.list_sent("vote").len(), 3);
    assert_eq!(fixture.replica.get_chain().get_height(), Height(0));
    fixture.run_for(4 * SECOND);
    assert_eq!(fixture.replica.get_chain().get_height(), Height(2));
}

#[test]
fn one_response_of_a_signer_has_the_block_of_a_certificate_that_it_has_not_verified() {
    let [mut signer, mut requester] = [8, 9].map(|attempt| Fixture::start_replica(10, attempt));
    (0..3).for_each(|_| signer.deliver_message(0, Message::Proposal(requester.build_proposal(0, false))));
    requester.deliver_message(0, Message::SyncInfo(build_sync_info(&requester.certificate)));
    signer.deliver_message(9, requester.get_last_message().unwrap().clone());
    requester.deliver_message(8, signer.get_last_message().unwrap().clone());
    assert_eq!(requester.replica.build_sync_info().highest_certificate, requester.certificate);
}

#[test]
fn blocks_up_to_the_last_vote_count_toward_the_budget_of_repeated_blocks() {
    let mut fixture = Fixture::start_replica(10, 9);
    (0..50).for_each(|_| fixture.propose_block(false));
    for _ in 0..50 {
        fixture.deliver_message(2, Message::SyncRequest { first_height: Height(1) });
        fixture.run_for(INTERVAL);
    }
    let count_blocks = |message: &Message| match message {
        Message::SyncResponse(response) => response.uncommitted.len(),
        _ => 0,
    };
    let block_count: usize = fixture.sent.iter().map(|(_, envelope)| count_blocks(&envelope.message)).sum();
    // The first response, a burst of 100, one second's 100, and the response that exceeds those.
    assert!((50..=300).contains(&block_count), "block_count is {block_count}");
}

#[test]
fn blocks_up_to_the_last_vote_end_at_the_size_of_a_segment() {
    let outcome = ForcedOutcome { key: "k".to_owned(), outcome: vec![0; 32_000], record_index: None };
    let expected_count = limits::SEGMENT_BYTES / outcome.count_bytes();
    let mut fixture = Fixture::new(Setup { forced_outcomes: vec![outcome], ..Setup::new(10, 9) });
    (0..50).for_each(|_| fixture.propose_block(true));
    assert_eq!(fixture.list_sent("vote").len(), 50);
    fixture.deliver_message(2, Message::SyncRequest { first_height: Height(1) });
    let Some(Message::SyncResponse(response)) = fixture.get_last_message() else { panic!("no response") };
    assert_eq!(response.uncommitted.len(), expected_count);
}

#[test]
fn request_for_the_blocks_of_a_later_view_replaces_the_status_request() {
    let mut fixture = Fixture::new(Setup { epoch_length: 8, ..Setup::new(10, 9) });
    (0..9).for_each(|_| _ = fixture.build_block(0, Vec::new()));
    let mut proposal = fixture.build_proposal(3, false);
    proposal.block.rank = Rank { view: View::new(Epoch(1), 0), step: 1 };
    fixture.deliver_message(3, Message::Proposal(proposal));
    assert_eq!(["sync_request", "status_request"].map(|kind| fixture.list_sent(kind).len()), [1, 0]);
}
