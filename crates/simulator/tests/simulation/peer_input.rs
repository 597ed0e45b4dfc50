//! Hostile input costs bounded memory and pairings, and reaches no assertion.

use std::time::Duration;

use wildgate_consensus::{Input, Replica};
use wildgate_simulator::{CheapSigner, Cluster, DiskFault, Noise, OperatorMode};
use wildgate_types::{
    Behavior, Block, Digest, Epoch, Height, Message, Peer, Position, Rank, ShareSigner, SyncInfo,
    SyncResponse, Timeout, TimeoutCertificate, ValidatorIndex, View, Vote,
};

use crate::support::*;

/// A proposal, a vote and a timeout for `block`, each signed by its proposer.
fn sign_messages(cluster: &Cluster, block: Block) -> [Message; 3] {
    let (signer, committee) = (CheapSigner(block.proposer), cluster.get_committee());
    let (data, view) = (block.build_vote_data(), block.rank.view);
    [
        Message::Vote(Vote { data, signature: signer.sign_share(&data.hash_message(committee)) }),
        Message::Timeout(Timeout {
            view,
            signature: signer.sign_share(&TimeoutCertificate::hash_message(committee, view)),
            sync_info: SyncInfo {
                highest_certificate: block.parent_certificate.clone(),
                ..SyncInfo::create_genesis(committee)
            },
        }),
        sign_proposal(cluster, block),
    ]
}

/// The claims name the block that `select_block` returns for their recipient's replica.
fn count_rejected_claims_of_a_huge_height(select_block: fn(&Cluster, &Replica) -> Digest) -> u64 {
    let mut cluster = start_cluster(1, 7, 32);
    wait_for_height(&mut cluster, 3);
    let others: Vec<_> =
        list_validators(0..7).into_iter().filter(|&index| index != get_leader(&cluster)).collect();
    let mut sync_info = get_replica(&cluster, others[0].to_usize()).build_sync_info();
    let vote = &mut sync_info.highest_certificate.vote;
    vote.block = select_block(&cluster, get_replica(&cluster, others[2].to_usize()));
    (vote.height, vote.rank.step) = (Height(1 << 60), u32::MAX);
    let response = SyncResponse { committed: None, uncommitted: Vec::new(), sync_info: sync_info.clone() };
    for (forger, claim) in [
        (others[0], Message::SyncInfo(sync_info.clone())),
        (others[1], Message::Status { nonce: 0, sync_info, last_voted: Default::default() }),
    ] {
        cluster.mark_byzantine(forger);
        for message in [Message::SyncResponse(response.clone()), claim] {
            cluster.send_message(forger.to_usize(), &[Peer::Validator(others[2])], message);
        }
        cluster.crash_validator(forger.to_usize(), DiskFault::Keep);
    }
    cluster.set_filter(|_, _, message| {
        assert!(!matches!(message, Message::SyncRequest { .. }));
        true
    });
    assert_live_and_safe(&mut cluster);
    cluster.build_statistics().rejected_messages
}

#[test]
fn claim_of_a_huge_height_starts_no_sync() {
    let select_unknown = |_: &Cluster, _: &Replica| Digest::default();
    let select_uncommitted = |cluster: &Cluster, _: &Replica| {
        get_replica(cluster, get_leader(cluster).to_usize()).build_sync_info().highest_certificate.vote.block
    };
    // No certificate for the last committed block can tell anything new, so it is not verified.
    let select_committed = |_: &Cluster, replica: &Replica| replica.get_chain().get_hash();
    let selectors = [select_unknown, select_uncommitted, select_committed];
    assert_eq!(selectors.map(count_rejected_claims_of_a_huge_height), [2, 2, 0]);
}

#[test]
fn million_signed_messages_leave_memory_flat() {
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 3);
    let leader = get_leader(&cluster);
    let target = (leader.to_usize() + 1) % 4;
    cluster.mark_byzantine(leader);
    let template = build_block(&cluster, leader, Rank { view: View::default(), step: 5 });
    let first_proposal = sign_proposal(&cluster, template.clone());
    cluster.queue_input(target, Input::Message(Peer::Validator(leader), first_proposal));
    let allocations = allocation_counter::measure(|| {
        for index in 100..333_434 {
            let views = [View::default(), View::new(Epoch(0), index), View::new(Epoch(index.into()), 0)];
            let block =
                Block { rank: Rank { view: views[index as usize % 3], step: index }, ..template.clone() };
            for message in sign_messages(&cluster, block) {
                cluster.queue_input(target, Input::Message(Peer::Validator(leader), message));
            }
            cluster.run_for(Duration::ZERO);
        }
    });
    assert_eq!(cluster.build_statistics().rejected_messages, 0, "a muted sender would test nothing");
    assert!(allocations.bytes_max < 64 << 10, "{allocations:?}");
    assert_live_and_safe(&mut cluster);
}

const BLOCK_COUNT: u64 = 60;

/// The pairings and the rejected messages during `BLOCK_COUNT` blocks in which 33 validators have `behaviors`.
fn measure_pairings(behaviors: &[Behavior]) -> (u64, u64) {
    let mut cluster = start_cluster(1, 100, 100);
    (0..3).for_each(|operator| cluster.set_operator_mode(operator, OperatorMode::Stalled));
    wait_for_height(&mut cluster, 1);
    let leader = get_leader(&cluster);
    let senders: Vec<ValidatorIndex> =
        list_validators(0..100).into_iter().filter(|&index| index != leader).step_by(3).collect();
    cluster.set_behaviors(&senders, behaviors);
    cluster.set_noise(Noise { duplication_probability: 1.0, ..Noise::default() });
    let previous_count = cluster.count_pairings();
    wait_for_height(&mut cluster, 1 + BLOCK_COUNT);
    assert_eq!(senders.len(), 33);
    (cluster.count_pairings() - previous_count, cluster.build_statistics().rejected_messages)
}

#[test]
fn repeated_bad_shares_cost_one_search_per_view() {
    let (pairing_count, rejected_count) = measure_pairings(&[Behavior::InvalidSignatures]);
    let honest_count = measure_pairings(&[]).0;
    // The baseline is bounded too: at most one check per block by each validator and by the producer.
    assert!(honest_count <= BLOCK_COUNT * 101, "{honest_count} pairings without bad shares");
    let extra_count = pairing_count - honest_count;
    assert!((1..=33).contains(&rejected_count), "{rejected_count} rejected messages");
    assert!(extra_count < 200, "{extra_count} extra pairings");
}

#[test]
fn signed_messages_with_extreme_fields_reach_no_assertion() {
    let edits: [fn(&mut Block); 8] = [
        |block| block.rank.step = u32::MAX,
        |block| block.rank.step = 0,
        |block| block.rank.view.attempt = u32::MAX,
        |block| block.rank.view.epoch = Epoch(u64::MAX),
        |block| block.proposer = ValidatorIndex(u16::MAX),
        |block| block.proposer_time_ms = u64::MAX,
        |block| block.first_position = Position(u64::MAX),
        |block| block.parent_certificate.vote.height = Height(u64::MAX),
    ];
    for edit in edits {
        let mut cluster = start_cluster(1, 4, 32);
        wait_for_height(&mut cluster, 3);
        let leader = get_leader(&cluster);
        cluster.mark_byzantine(leader);
        let mut block = build_block(&cluster, leader, Rank { view: View::default(), step: 5 });
        edit(&mut block);
        let requests = [0, u64::MAX].map(|height| Message::SyncRequest { first_height: Height(height) });
        for message in requests.into_iter().chain(sign_messages(&cluster, block)) {
            for endpoint in (0..4).chain(0..4).filter(|&endpoint| endpoint != leader.to_usize()) {
                cluster.queue_input(endpoint, Input::Message(Peer::Validator(leader), message.clone()));
            }
        }
        assert_live_and_safe(&mut cluster);
    }
}

#[test]
fn mutated_messages_delivered_twice_reach_no_assertion() {
    for seed in 0..200 {
        let mut cluster = start_cluster(seed, 4, 2);
        cluster.set_noise(Noise { duplication_probability: 1.0, ..Noise::default() });
        cluster.run_for(SECOND / 400 * seed as u32);
        cluster.mutate_messages(ValidatorIndex(0), 1.0);
        cluster.run_for(SECOND / 2);
        assert_live_and_safe(&mut cluster);
    }
}

#[test]
fn bad_timeout_shares_are_not_searched_by_every_relay() {
    let mut cluster = start_cluster(1, 100, 100);
    (0..3).for_each(|operator| cluster.set_operator_mode(operator, OperatorMode::Stalled));
    wait_for_height(&mut cluster, 1);
    let (leader, view) = (get_leader(&cluster), get_replica(&cluster, 0).get_view());
    let successors = get_replica(&cluster, 0).get_schedule().list_successors(view.attempt);
    cluster.set_behaviors(&successors[60..92], &[Behavior::InvalidSignatures]);
    cluster.set_behaviors(&[leader], &[Behavior::Silent]);
    // Searches take no simulated time, so the certificate is withheld for as long as one might take.
    cluster.set_filter(|_, _, message| !matches!(message, Message::SyncInfo(_) | Message::Proposal(_)));
    let previous_count = cluster.count_pairings();
    cluster.run_for(SECOND * 3 / 4);
    let pairing_count = cluster.count_pairings() - previous_count;
    assert!(cluster.build_statistics().view_changes > 0 && pairing_count < 1_200, "{pairing_count} pairings");
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
}
