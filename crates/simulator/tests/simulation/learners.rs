//! A leader of 100 validators asks a quorum and a margin for votes, and sends the others bundles.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, ClusterConfig, DiskFault};
use wildgate_types::{BeaconMode, Height, Message, Peer, Rank, ValidatorIndex};

use crate::support::*;

const VALIDATOR_COUNT: usize = 100;
const EPOCH_LENGTH: u32 = 64;

#[derive(Default)]
struct Traffic {
    /// The recipients of each proposal.
    voters: BTreeMap<Rank, BTreeSet<ValidatorIndex>>,
    /// The same for its copies in bundles.
    learners: BTreeMap<Rank, BTreeSet<ValidatorIndex>>,
    sync_request_count: usize,
    /// Their votes are lost.
    muted: BTreeSet<ValidatorIndex>,
}

impl Traffic {
    fn list_last_voters(&self) -> Vec<ValidatorIndex> {
        self.voters.values().next_back().unwrap().iter().copied().collect()
    }
}

fn start_observed_cluster() -> (Cluster, Rc<RefCell<Traffic>>) {
    start_cluster_in_mode(BeaconMode::Periodic)
}

fn start_cluster_in_mode(beacon_mode: BeaconMode) -> (Cluster, Rc<RefCell<Traffic>>) {
    let mut config = ClusterConfig { max_latency: SECOND / 1_000, ..ClusterConfig::new(1, VALIDATOR_COUNT) };
    config.parameters.epoch_length = EPOCH_LENGTH;
    config.parameters.beacon_mode = beacon_mode;
    let (mut cluster, traffic) = (Cluster::new(config), Rc::<RefCell<Traffic>>::default());
    cluster.set_batch_interval(Some(cluster.get_config().tuning.block_interval / 4));
    let shared_traffic = traffic.clone();
    cluster.set_filter(move |sender, recipient, message| {
        let (Peer::Validator(sender), Peer::Validator(recipient)) = (sender, recipient) else { return true };
        let traffic = &mut *shared_traffic.borrow_mut();
        match message {
            Message::Proposal(proposal) => {
                _ = traffic.voters.entry(proposal.block.rank).or_default().insert(recipient)
            }
            Message::ProposalBundle(proposals) => {
                for proposal in proposals {
                    traffic.learners.entry(proposal.block.rank).or_default().insert(recipient);
                }
            }
            Message::SyncRequest { .. } => traffic.sync_request_count += 1,
            Message::Vote(_) => return !traffic.muted.contains(&sender),
            _ => {}
        }
        true
    });
    (cluster, traffic)
}

fn measure_longest_stall(cluster: &mut Cluster, start_time: Duration) -> Duration {
    assert_live_and_safe(cluster);
    cluster.measure_service(start_time).longest_stall
}

#[test]
fn each_validator_gets_each_block_once_and_few_more_than_a_quorum_vote() {
    let (mut cluster, traffic) = start_observed_cluster();
    wait_for_height(&mut cluster, 3 * u64::from(EPOCH_LENGTH));
    assert_live_and_safe(&mut cluster);
    let (traffic, mut voter_counts) = (traffic.borrow(), Vec::new());
    for block in cluster.list_committed_blocks().take(170) {
        let voters = &traffic.voters[&block.rank];
        let learners = traffic.learners.get(&block.rank).cloned().unwrap_or_default();
        assert!(voters.is_disjoint(&learners) && voters.len() + learners.len() == VALIDATOR_COUNT - 1);
        voter_counts.push(voters.len());
    }
    assert!(voter_counts.iter().filter(|&&count| count <= 71).count() >= 150, "{voter_counts:?}");
    assert_eq!((traffic.sync_request_count, cluster.build_statistics().view_changes), (0, 0));
}

#[test]
fn learners_answer_reads_of_the_last_block_before_a_pause() {
    let (mut cluster, traffic) = start_observed_cluster();
    wait_for_height(&mut cluster, 20);
    cluster.set_batch_interval(None);
    cluster.run_for(SECOND / 2);
    let block =
        cluster.list_committed_blocks().filter(|block| block.count_records() > 0).last().unwrap().clone();
    assert!(traffic.borrow().learners[&block.rank].len() >= 28);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.queue_input(index, Input::ReadRequested));
    cluster.run_for(SECOND / 100);
    let get_height = |index| get_replica(&cluster, index).get_chain().get_height();
    assert!((0..VALIDATOR_COUNT).all(|index| get_height(index) >= block.get_height()));
}

#[test]
fn learners_get_each_block_of_an_idle_network_with_rounds_on_demand() {
    let (mut cluster, traffic) = start_cluster_in_mode(BeaconMode::OnDemand);
    wait_for_height(&mut cluster, 20);
    cluster.set_batch_interval(None);
    for _ in 0..5 {
        cluster.run_for(SECOND);
        let rank = *traffic.borrow().voters.keys().next_back().unwrap();
        cluster.run_for(SECOND / 2);
        let traffic = traffic.borrow();
        let learner_count = traffic.learners.get(&rank).map_or(0, BTreeSet::len);
        assert_eq!(traffic.voters[&rank].len() + learner_count, VALIDATOR_COUNT - 1);
        assert!(learner_count > 0);
    }
}

#[test]
fn voters_that_stop_in_turn_delay_blocks_but_depose_no_leader() {
    for group_size in [1, 6, 33] {
        let (mut cluster, traffic) = start_observed_cluster();
        wait_for_height(&mut cluster, 8);
        let start_time = cluster.get_time();
        while traffic.borrow().muted.len() + group_size <= 33 {
            let mut voters = traffic.borrow().list_last_voters();
            voters.retain(|voter| !traffic.borrow().muted.contains(voter));
            traffic.borrow_mut().muted.extend(&voters[..group_size]);
            let height = cluster.get_committed_height().0;
            wait_for_height(&mut cluster, height + 2);
        }
        let stall = measure_longest_stall(&mut cluster, start_time);
        // A block interval, a late batch, the fallback, the wait for recent signers, and the votes.
        assert!(stall < 3 * cluster.get_config().tuning.block_interval, "groups of {group_size}: {stall:?}");
        assert_eq!(cluster.build_statistics().view_changes, 0);
    }
}

#[test]
fn voters_that_are_late_without_causing_a_fallback_become_learners() {
    let (mut cluster, traffic) = start_observed_cluster();
    wait_for_height(&mut cluster, 8);
    let late_voters = traffic.borrow().list_last_voters()[..20].to_vec();
    late_voters.iter().for_each(|voter| cluster.set_send_delay(voter.to_usize(), SECOND / 100));
    wait_for_height(&mut cluster, 20);
    let voters = traffic.borrow().list_last_voters();
    assert!(late_voters.iter().filter(|voter| voters.contains(voter)).count() <= 4, "{voters:?}");
    assert!(traffic.borrow().voters.values().skip(3).all(|voters| voters.len() <= 71));
}

#[test]
fn votes_that_are_all_late_cause_no_fallback() {
    let (mut cluster, traffic) = start_observed_cluster();
    wait_for_height(&mut cluster, 8);
    let (leader, delay) = (list_leaders(&cluster)[0], cluster.get_config().tuning.block_interval * 2 / 3);
    for follower in (0..VALIDATOR_COUNT).filter(|&index| index != leader.to_usize()) {
        cluster.set_send_delay(follower, delay);
    }
    wait_for_height(&mut cluster, 20);
    assert!(traffic.borrow().voters.values().skip(3).all(|voters| voters.len() <= 71));
}

#[test]
fn learners_complete_the_quorum_after_a_crash_of_the_leader_and_32_voters() {
    let (mut cluster, traffic) = start_observed_cluster();
    wait_for_height(&mut cluster, 30);
    let (leaders, start_time) = (list_leaders(&cluster), cluster.get_time());
    let voters = traffic.borrow().list_last_voters().into_iter().filter(|&voter| voter != leaders[1]);
    for validator in voters.take(32).chain([leaders[0]]) {
        cluster.crash_validator(validator.to_usize(), DiskFault::Keep);
    }
    wait_for_height(&mut cluster, 40);
    assert!(traffic.borrow().sync_request_count >= 20, "no learner was behind");
    let stall = measure_longest_stall(&mut cluster, start_time);
    assert!(stall < 8 * cluster.get_config().tuning.block_interval, "{stall:?}");
    assert_eq!(cluster.build_statistics().view_changes, 1);
}

#[test]
fn each_committed_block_has_the_durable_shards_of_a_quorum() {
    let (mut cluster, traffic) = start_observed_cluster();
    wait_for_height(&mut cluster, 30);
    cut_power(&mut cluster, 0..VALIDATOR_COUNT);
    let blocks: Vec<_> = cluster.list_committed_blocks().cloned().collect();
    assert!(traffic.borrow().learners.len() > 20);
    let holder_counts: Vec<_> = blocks.iter().map(|block| cluster.count_shard_holders(block)).collect();
    assert!(
        holder_counts.iter().all(|&count| count >= cluster.get_committee().get_quorum()),
        "{holder_counts:?}"
    );
    cluster.heal_faults();
    assert_live_and_safe(&mut cluster);
    assert!(cluster.get_committed_height() > Height(30));
}
