//! A producer restarts more often than its backoff could grow to the delay between validators. These runs have no CPU model.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use wildgate_simulator::{Cluster, ClusterConfig, Partition};
use wildgate_types::{Message, ProbeStatus, ProducerId, ValidatorIndex};

use crate::load::MILLISECOND;
use crate::measurement::{build_default_config, check_seeds};
use crate::partitions::start_partition;
use crate::support::*;

const DELAY: Duration = Duration::from_millis(500);
const RESTART_INTERVAL: Duration = SECOND;
/// Of restarts without a receipt for the other producer.
const MAX_RESTART_COUNT: usize = 20;

pub fn start_two_producers(seed: u64, validator_count: usize) -> Cluster {
    let config = ClusterConfig { producer_count: 2, ..build_default_config(seed, validator_count) };
    let mut cluster = Cluster::new(config);
    cluster.set_batch_interval(Some(SECOND / 5));
    wait_for_height(&mut cluster, 20);
    cluster
}

/// `start_fault` takes the cluster and its validator count.
fn check_restarts(start_fault: fn(&mut Cluster, usize)) {
    for (validator_count, restarted_index) in [(4, 0), (10, 1)] {
        check_seeds(3, |seed| {
            let mut cluster = start_two_producers(seed, validator_count);
            start_fault(&mut cluster, validator_count);
            for _ in 0..4 {
                let saved_height = cluster.get_saved_height(1 - restarted_index);
                for _ in 0..MAX_RESTART_COUNT {
                    cluster.run_for(RESTART_INTERVAL);
                    cluster.crash_producer(restarted_index);
                    cluster.start_producer(restarted_index);
                }
                assert!(
                    cluster.get_saved_height(1 - restarted_index) > saved_height,
                    "seed {seed}, {validator_count} validators: no receipt in {MAX_RESTART_COUNT} restarts"
                );
            }
            assert!(cluster.get_failures().is_empty(), "seed {seed}: {:?}", cluster.get_failures());
        });
    }
}

/// Cuts `f` validators off from the others. They still answer probes.
pub fn partition_first_validators(cluster: &mut Cluster, validator_count: usize) {
    let fault_limit = cluster.get_committee().get_fault_limit();
    let groups = (0..validator_count).map(|index| u8::from(index < fault_limit)).collect();
    cluster.set_partition(Partition { groups, is_one_way: false });
}

#[test]
fn restarting_producer_does_not_stop_commits_beside_a_delayed_needed_voter() {
    check_restarts(|cluster, validator_count| {
        partition_first_validators(cluster, validator_count);
        cluster.set_send_delay(validator_count - 1, DELAY);
    });
}

/// A new process states the least base timeout in its first probe, and the delay exceeds the no-commit timeout for that.
#[test]
fn stall_beside_a_restarting_producer_is_linear_in_the_delay_of_a_needed_voter() {
    for (validator_count, restarted_index, delay_s) in [(4, 1, 10), (4, 0, 30), (10, 1, 30)] {
        check_seeds(3, |seed| {
            let mut cluster = start_two_producers(seed, validator_count);
            partition_first_validators(&mut cluster, validator_count);
            cluster.set_send_delay(validator_count - 1, delay_s * SECOND);
            cluster.run_for(SECOND);
            let (start_time, saved_height) =
                (cluster.get_time(), cluster.get_saved_height(1 - restarted_index));
            while !cluster
                .run_until(3 * SECOND, |cluster| cluster.get_saved_height(1 - restarted_index) > saved_height)
            {
                let stall = cluster.get_time() - start_time;
                assert!(
                    stall < 15 * delay_s * SECOND,
                    "seed {seed}: no receipt in {stall:?} with a delay of {delay_s} s"
                );
                cluster.crash_producer(restarted_index);
                cluster.start_producer(restarted_index);
            }
            println!(
                "seed {seed}, {validator_count} validators, delay {delay_s} s: {:?}",
                cluster.get_time() - start_time
            );
        });
    }
}

fn delay_links(cluster: &mut Cluster, endpoint: usize) {
    for peer in 0..cluster.get_config().validator_count {
        cluster.set_link_delay(endpoint, peer, DELAY);
        cluster.set_link_delay(peer, endpoint, DELAY);
    }
}

#[test]
fn restarting_producer_does_not_stop_commits_under_a_delay_between_all_validators() {
    check_restarts(|cluster, validator_count| {
        (0..validator_count).for_each(|endpoint| delay_links(cluster, endpoint))
    });
}

/// Only that voter states the delay.
#[test]
fn restarting_producer_does_not_stop_commits_if_proposals_reach_one_needed_voter_late() {
    check_restarts(|cluster, validator_count| {
        cut_power(cluster, 0..cluster.get_committee().get_fault_limit());
        delay_links(cluster, validator_count - 1);
    });
}

#[test]
fn restarting_producer_does_not_stop_commits_if_proposals_reach_one_needed_voter_late_beside_a_partition() {
    check_restarts(|cluster, validator_count| {
        partition_first_validators(cluster, validator_count);
        delay_links(cluster, validator_count - 1);
    });
}

/// Validator 0 states the longest possible delay in its reply to each probe, and no leader receives a vote.
#[test]
fn false_delay_gives_a_new_producer_no_view_longer_than_the_outage() {
    for outage in [2 * SECOND, 100 * SECOND] {
        let (mut cluster, replies) = (start_partition(1, 7, 0), Rc::new(RefCell::new(Vec::new())));
        cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
        cluster.run_for(outage);
        cluster.crash_producer(0);
        cluster.start_producer(0);
        let false_replies = replies.clone();
        cluster.set_filter(move |sender, _, message| match *message {
            Message::ProbeReply { probe_id, view, signature, status }
                if sender == ValidatorIndex(0).into() && status.proposal_delay_ms < u32::MAX =>
            {
                let status = ProbeStatus { proposal_delay_ms: u32::MAX, ..status };
                false_replies.borrow_mut().push(Message::ProbeReply { probe_id, view, signature, status });
                false
            }
            _ => !matches!(message, Message::Vote(_)),
        });
        let mut reply_count = 0;
        // From its fourth failed view on, a producer raises the vote backoff by itself.
        for _ in 0..3 {
            let (end_time, view_count) = (cluster.get_time() + outage, cluster.get_leaders().len());
            while cluster.get_leaders().len() == view_count {
                assert!(cluster.get_time() < end_time, "a view took longer than the outage of {outage:?}");
                cluster.run_for(MILLISECOND);
                for reply in replies.take() {
                    cluster.send_message(0, &[ProducerId(0).into()], reply);
                    reply_count += 1;
                }
            }
        }
        assert!(reply_count > 0, "validator 0 answered no probe");
    }
}
