//! Voters defer the certificates above an epoch's last height, so a valid one there may follow a forged one.

use wildgate_consensus::{Input, LightClient, Schedule};
use wildgate_types::*;

use crate::fixture::*;

const EPOCH_LENGTH: u32 = 8;

/// A voter that has accepted `block_count` blocks, the last of them at this moment.
fn start_voter(block_count: u32) -> Fixture {
    let mut fixture = Fixture::new(Setup { epoch_length: EPOCH_LENGTH, ..Setup::new(4, 3) });
    (1..block_count).for_each(|_| fixture.propose_block(false));
    deliver_proposal(&mut fixture, 0);
    fixture
}

fn deliver_proposal(fixture: &mut Fixture, attempt: u32) {
    let proposal = fixture.build_proposal(attempt, false);
    fixture.deliver_message(attempt, Message::Proposal(proposal));
}

/// The leader of `attempt` proposes a block on a forged certificate. Returns sync info with a valid certificate for that block.
fn certify_block_on_forgery(fixture: &mut Fixture, attempt: u32) -> SyncInfo {
    fixture.certificate.aggregate.signature = Default::default();
    deliver_proposal(fixture, attempt);
    SyncInfo {
        highest_certificate: fixture.certificate.clone(),
        commit_certificate: None,
        timeout_certificate: None,
    }
}

#[test]
fn voter_commits_the_last_height_after_its_vote() {
    let mut fixture = start_voter(EPOCH_LENGTH + 2);
    assert_eq!(fixture.list_sent("vote").len(), EPOCH_LENGTH as usize + 2);
    assert_eq!(fixture.replica.get_chain().get_height(), Height(0));
    fixture.run_for(INTERVAL);
    assert_eq!(fixture.replica.get_chain().get_height(), Height(EPOCH_LENGTH.into()));
}

#[test]
fn certificate_after_a_forged_one_causes_no_request_for_a_commit() {
    let mut fixture = start_voter(EPOCH_LENGTH);
    let sync_info = certify_block_on_forgery(&mut fixture, 0);
    (0..3).for_each(|attempt| fixture.deliver_message(attempt, Message::SyncInfo(sync_info.clone())));
    fixture.handle_input(Input::ReadRequested);
    fixture.run_for(SECOND);
    assert_eq!(fixture.replica.build_sync_info().highest_certificate, sync_info.highest_certificate);
    assert_eq!((fixture.replica.get_view(), fixture.list_sent("sync_request")), (get_view(0), Vec::new()));
}

#[test]
fn sync_info_keeps_the_commit_that_ends_the_epoch() {
    let mut fixture = start_voter(EPOCH_LENGTH + 2);
    fixture.run_for(INTERVAL);
    let commit_certificate = fixture.replica.build_sync_info().highest_certificate;
    let sync_info = certify_block_on_forgery(&mut fixture, 0);
    fixture.deliver_message(0, Message::SyncInfo(sync_info.clone()));
    fixture.handle_input(Input::ReadRequested);
    let expected = SyncInfo { commit_certificate: Some(commit_certificate), ..sync_info };
    assert_eq!(fixture.replica.build_sync_info(), expected);
}

#[test]
fn voter_fetches_the_commit_that_ends_the_epoch_if_its_child_is_on_another_branch() {
    let mut fixture = start_voter(EPOCH_LENGTH);
    fixture.certificate = QuorumCertificate::create_genesis(fixture.replica.get_committee()).into_inner();
    let blocks = (0..EPOCH_LENGTH).map(|_| fixture.build_block(0, Vec::new())).collect();
    let last_certificate = fixture.certificate.clone();
    let proof =
        CommitProof { child: fixture.build_block(0, Vec::new()), certificate: fixture.certificate.clone() };
    fixture.certificate = last_certificate;
    let uncommitted = vec![fixture.build_block(1, Vec::new())];
    let sync_info = SyncInfo {
        highest_certificate: fixture.certificate.clone(),
        commit_certificate: Some(proof.certificate.clone()),
        timeout_certificate: None,
    };
    fixture.deliver_message(2, Message::SyncInfo(sync_info.clone()));
    assert_eq!(fixture.list_sent("sync_request").len(), 1);
    let response =
        SyncResponse { committed: Some(CommittedSegment { blocks, proof }), uncommitted, sync_info };
    for _ in 0..10 {
        fixture.deliver_message(2, Message::SyncResponse(response.clone()));
        fixture.run_for(SECOND);
    }
    assert_eq!(fixture.replica.get_view(), View::new(Epoch(1), 0));
}

#[test]
fn light_client_starts_no_epoch_on_one_certificate() {
    let mut fixture = start_voter(EPOCH_LENGTH);
    let mut light_client = LightClient::new(fixture.replica.get_committee().clone());
    light_client.apply_sync_info(&certify_block_on_forgery(&mut fixture, 0)).unwrap();
    assert!(!light_client.end_outgoing_view());
    assert_eq!(light_client.get_view(), get_view(0));
}

#[test]
fn light_client_keeps_the_commit_that_ends_the_epoch() {
    let mut fixture = start_voter(0);
    let mut light_client = LightClient::new(fixture.replica.get_committee().clone());
    fixture.certificate = QuorumCertificate::create_genesis(fixture.replica.get_committee()).into_inner();
    let blocks = (0..EPOCH_LENGTH).map(|_| fixture.build_block(0, Vec::new())).collect();
    let proof =
        CommitProof { child: fixture.build_block(0, Vec::new()), certificate: fixture.certificate.clone() };
    fixture.build_block(1, Vec::new());
    let sync_info = certify_block_on_forgery(&mut fixture, 1);
    light_client.apply_sync_info(&sync_info).unwrap();
    let expected = SyncInfo { commit_certificate: Some(proof.certificate.clone()), ..sync_info };
    light_client.apply_segment(&CommittedSegment { blocks, proof }).unwrap();
    assert_eq!(*light_client.get_sync_info(), expected);
}

#[test]
fn forgery_does_not_postpone_the_first_proposal_of_an_epoch() {
    let mut fixture = Fixture::new(Setup { epoch_length: EPOCH_LENGTH, ..Setup::new(10, 9) });
    fixture.deliver_timeout_certificate(5, false);
    (0..=EPOCH_LENGTH).for_each(|_| fixture.propose_block(false));
    deliver_proposal(&mut fixture, 0);
    assert_eq!(fixture.replica.get_chain().get_height(), Height(0));
    let view = View::new(Epoch(1), 0);
    let mut proposal = fixture.build_proposal(5, false);
    proposal.block.rank = Rank { view, step: 1 };
    let leader = Schedule::new(fixture.replica.get_committee(), view.epoch, None).get_leader(0);
    proposal.block.proposer = leader;
    assert!(![0, 1, 5, 9].map(|attempt| fixture.get_peer(attempt)).contains(&leader.into()));
    fixture.handle_input(Input::Message(leader.into(), Message::Proposal(proposal)));
    assert_eq!(fixture.replica.get_view(), view);
}

#[test]
fn only_a_valid_timeout_certificate_ends_the_trailing_blocks() {
    let epochs = [false, true].map(|is_valid| {
        let mut fixture = start_voter(EPOCH_LENGTH + 2);
        fixture.run_for(INTERVAL);
        fixture.deliver_timeout_certificate(2, is_valid);
        fixture.replica.get_view().epoch
    });
    assert_eq!(epochs, [Epoch(0), Epoch(1)]);
}
