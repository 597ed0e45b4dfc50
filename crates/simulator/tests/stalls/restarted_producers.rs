//! A producer restarts more often than its backoff could grow to the delay between validators. These runs have no CPU model.

use std::time::Duration;

use wildgate_simulator::{Cluster, ClusterConfig, Partition};

use crate::measurement::{build_default_config, check_seeds};
use crate::support::*;

const DELAY: Duration = Duration::from_millis(500);
const RESTART_INTERVAL: Duration = SECOND;
/// Of restarts without a receipt for the other producer.
const MAX_RESTART_COUNT: usize = 20;

/// `start_fault` takes the cluster and its validator count.
fn check_restarts(start_fault: fn(&mut Cluster, usize)) {
    for (validator_count, restarted_index) in [(4, 0), (10, 1)] {
        check_seeds(3, |seed| {
            let config = ClusterConfig { producer_count: 2, ..build_default_config(seed, validator_count) };
            let mut cluster = Cluster::new(config);
            cluster.set_batch_interval(Some(SECOND / 5));
            wait_for_height(&mut cluster, 20);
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

#[test]
fn restarting_producer_does_not_stop_commits_beside_a_delayed_needed_voter() {
    check_restarts(|cluster, validator_count| {
        let fault_limit = cluster.get_committee().get_fault_limit();
        let groups = (0..validator_count).map(|index| u8::from(index < fault_limit)).collect();
        cluster.set_partition(Partition { groups, is_one_way: false });
        cluster.set_send_delay(validator_count - 1, DELAY);
    });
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

/// A known issue: only that voter states the delay, and a new process requires more than `f` such replies.
#[test]
#[should_panic(expected = "no receipt in 20 restarts")]
fn restarting_producer_does_not_stop_commits_if_proposals_reach_one_needed_voter_late() {
    check_restarts(|cluster, validator_count| {
        cut_power(cluster, 0..cluster.get_committee().get_fault_limit());
        delay_links(cluster, validator_count - 1);
    });
}
