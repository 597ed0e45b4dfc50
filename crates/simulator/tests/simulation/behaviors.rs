//! Each behavior has its stated effect, and costs no invariant.

use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, Statistics};
use wildgate_types::{Behavior, Message, Peer};

use crate::support::*;

/// 20 epochs with `behaviors` on validators 0 and 1 of 7.
fn run_behaviors(behaviors: &[Behavior]) -> (Cluster, Statistics) {
    let mut cluster = start_cluster(1, 7, 8);
    cluster.set_behaviors(&list_validators(0..2), behaviors);
    wait_for_height(&mut cluster, 160);
    assert_live_and_safe(&mut cluster);
    let statistics = cluster.build_statistics();
    assert_eq!(statistics.behavior_actions.keys().copied().collect::<Vec<_>>(), behaviors);
    (cluster, statistics)
}

fn list_hostile_blocks(cluster: &Cluster) -> impl Iterator<Item = &wildgate_types::Block> {
    cluster.list_committed_blocks().filter(|block| block.proposer.0 < 2)
}

#[test]
fn honest_validators_have_no_view_change_and_no_counter() {
    let (_, statistics) = run_behaviors(&[]);
    assert_eq!((statistics.view_changes, statistics.rejected_messages), (0, 0));
}

#[test]
fn leaders_that_never_propose_are_deposed() {
    for behavior in [Behavior::Silent, Behavior::StallLeader] {
        let (cluster, statistics) = run_behaviors(&[behavior]);
        assert!(statistics.view_changes > 0 && list_hostile_blocks(&cluster).count() == 0, "{behavior}");
    }
}

#[test]
fn invalid_proposals_are_refused() {
    for behavior in [Behavior::ForgeBeacon, Behavior::ForgeRecords] {
        let (cluster, statistics) = run_behaviors(&[behavior]);
        assert!(statistics.view_changes > 0 && statistics.rejected_messages > 0, "{behavior}");
        assert_eq!(list_hostile_blocks(&cluster).count(), 0, "{behavior}");
    }
}

#[test]
fn forged_parent_certificates_enter_the_chain_but_prove_no_commit() {
    let mut forged_count = 0;
    for seed in 0..10 {
        let mut cluster = start_cluster(seed, 7, 8);
        cluster.set_behaviors(&list_validators(0..2), &[Behavior::InvalidSignatures]);
        wait_for_height(&mut cluster, 160);
        assert_live_and_safe(&mut cluster);
        let certificates = list_hostile_blocks(&cluster).map(|block| &block.parent_certificate);
        forged_count += certificates
            .filter(|certificate| certificate.verify_quorum(cluster.get_committee()).is_err())
            .count();
    }
    assert!(forged_count > 0);
}

#[test]
fn slow_leader_raises_latency_and_keeps_its_view() {
    let compute_latency =
        |statistics: &Statistics| statistics.total_receipt_latency_us / statistics.saved_batches;
    let ((_, honest), (_, slow)) = (run_behaviors(&[]), run_behaviors(&[Behavior::SlowLeader]));
    assert_eq!(slow.view_changes, 0);
    assert!(compute_latency(&slow) > compute_latency(&honest) * 11 / 10, "{slow:?} {honest:?}");
}

#[test]
fn censor_commits_empty_blocks_until_it_is_deposed() {
    let (cluster, statistics) = run_behaviors(&[Behavior::Censor]);
    assert!(statistics.view_changes > 0 && list_hostile_blocks(&cluster).count() > 0);
    assert!(list_hostile_blocks(&cluster).all(|block| block.batches.is_empty()));
}

#[test]
fn equivocation_leaves_signed_sync_info() {
    assert!(run_behaviors(&[Behavior::Equivocate]).1.misconduct_proofs > 0);
}

#[test]
fn discard_parent_orphans_a_certified_block_only_if_the_locks_allow_it() {
    for is_certificate_hidden in [false, true] {
        let mut cluster = start_cluster(1, 4, 32);
        wait_for_height(&mut cluster, 4);
        let (leader, view) = (get_leader(&cluster), get_replica(&cluster, 0).get_view());
        let successor = get_replica(&cluster, 0).get_schedule().get_leader(view.attempt + 1);
        let certified = get_replica(&cluster, leader.to_usize()).build_sync_info().highest_certificate.vote;
        cluster.set_behaviors(&[successor], &[Behavior::DiscardParent]);
        cluster.set_filter(move |_, recipient, message| match message {
            Message::Proposal(proposal) => proposal.block.rank.view > view,
            Message::SyncInfo(sync_info) if is_certificate_hidden => {
                recipient == Peer::Validator(successor) || sync_info.highest_certificate.vote != certified
            }
            _ => true,
        });
        let sync_info = Message::SyncInfo(get_replica(&cluster, leader.to_usize()).build_sync_info());
        let recipients: Vec<_> =
            list_validators(0..4).into_iter().filter(|&index| index != leader).map(Peer::Validator).collect();
        cluster.send_message(leader.to_usize(), &recipients, sync_info);
        wait_for_height(&mut cluster, 8);
        let is_orphaned =
            cluster.list_committed_blocks().all(|block| block.compute_hash() != certified.block);
        assert_eq!(is_orphaned, is_certificate_hidden);
        assert_live_and_safe(&mut cluster);
    }
}

/// A verified lock is shown in a `SyncResponse`.
#[test]
fn discard_parent_keeps_its_turn_when_verified_locks_refuse_the_fork() {
    let mut cluster = start_cluster(1, 4, 32);
    wait_for_height(&mut cluster, 4);
    let (view, successor) = (get_replica(&cluster, 0).get_view(), list_leaders(&cluster)[1]);
    cluster.set_behaviors(&[successor], &[Behavior::DiscardParent]);
    cluster.set_filter(
        move |_, _, message| !matches!(message, Message::Vote(vote) if vote.data.rank.view == view),
    );
    cluster.run_for(2 * cluster.get_config().tuning.block_interval);
    (0..4).for_each(|endpoint| cluster.queue_input(endpoint, Input::ReadRequested));
    wait_for_height(&mut cluster, 12);
    assert!(cluster.list_committed_blocks().any(|block| block.rank.view == view.get_next_attempt()));
    assert_live_and_safe(&mut cluster);
}

#[test]
fn withhold_data_certifies_with_the_fewest_shards() {
    let mut cluster = start_cluster(1, 7, 32);
    wait_for_height(&mut cluster, 1);
    cluster.set_behaviors(&[get_leader(&cluster)], &[Behavior::WithholdData]);
    let mut shard_counts = std::collections::BTreeMap::new();
    cluster.run_for(SECOND / 10);
    cluster.set_filter(move |_, _, message| {
        if let Message::Proposal(proposal) = message {
            let shard_count = shard_counts.entry(proposal.block.rank).or_insert(0);
            *shard_count += usize::from(!proposal.shards.is_empty());
            assert!(*shard_count <= 4);
        }
        true
    });
    wait_for_height(&mut cluster, 30);
    assert!(cluster.build_statistics().behavior_actions[&Behavior::WithholdData] > 5);
}

#[test]
fn withhold_certificate_costs_its_leader_the_view() {
    assert!(run_behaviors(&[Behavior::WithholdCertificate]).1.view_changes > 0);
}

#[test]
fn omit_beacon_proposes_no_entry() {
    let (cluster, _) = run_behaviors(&[Behavior::OmitBeacon]);
    assert!(list_hostile_blocks(&cluster).count() > 0);
    assert!(list_hostile_blocks(&cluster).all(|block| block.list_beacon_entries().next().is_none()));
}

#[test]
fn omit_beacon_makes_no_height_show_missing() {
    let mut cluster = start_cluster(1, 7, 512);
    cluster.run_for(6 * SECOND);
    let first_height = cluster.get_committed_height().0;
    let leader = cluster.list_committed_blocks().last().unwrap().proposer;
    cluster.set_behaviors(&[leader], &[Behavior::OmitBeacon]);
    cluster.run_for(30 * SECOND);
    assert!(cluster.build_statistics().behavior_actions.contains_key(&Behavior::OmitBeacon));
    let mut ledger = wildgate_beacon::BeaconLedger::new(cluster.get_committee());
    cluster.list_committed_blocks().for_each(|block| ledger.append_block(block));
    assert!(
        (first_height..ledger.get_height().0)
            .all(|height| ledger.get_state(wildgate_types::Height(height)).is_some())
    );
}

#[test]
fn timeout_flood_deposes_no_honest_leader() {
    let (cluster, _) = run_behaviors(&[Behavior::TimeoutFlood]);
    let leaders = cluster.get_leaders();
    assert!(
        leaders.iter().all(|(view, leader)| leader.0 < 2 || !leaders.contains_key(&view.get_next_attempt()))
    );
}

#[test]
fn false_progress_reports_yield_no_receipt() {
    run_behaviors(&[Behavior::LieToClients]);
}

#[test]
fn validator_is_honest_again_once_its_behaviors_end() {
    let (mut cluster, _) = run_behaviors(&[Behavior::Silent]);
    cluster.set_behaviors(&list_validators(0..2), &[]);
    let action_counts = cluster.build_statistics().behavior_actions;
    cut_power(&mut cluster, 2..4);
    assert_live_and_safe(&mut cluster);
    assert_eq!(cluster.build_statistics().behavior_actions, action_counts);
}
