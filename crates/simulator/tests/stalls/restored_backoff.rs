//! A new or idle producer takes over during an outage in which validators state the delay of a voter. No timeout would have
//! ended that outage, so a faulty leader must not get that delay after it. These runs have no CPU model.

use std::time::Duration;

use wildgate_simulator::{Cluster, ClusterConfig, DiskFault, Partition};
use wildgate_types::{BeaconMode, Message, Peer};

use crate::measurement::{build_default_config, check_seeds};
use crate::support::*;

const DELAY: Duration = Duration::from_secs(15);
const VALIDATOR_COUNT: usize = 7;
const DELAYED_ENDPOINT: usize = 3;

/// Validators 4 to 6 are partitioned. Producer 0 ends views until it crashes, and then producer 1 gets its first requests.
fn start_takeover(seed: u64, is_restarted: bool) -> Cluster {
    let mut config = ClusterConfig { producer_count: 2, ..build_default_config(seed, VALIDATOR_COUNT) };
    config.parameters.beacon_mode = BeaconMode::OnDemand;
    let mut cluster = Cluster::new(config);
    cluster.set_batch_interval(Some(SECOND / 5));
    wait_for_height(&mut cluster, 20);
    cluster.set_batch_interval(None);
    cluster.run_for(10 * SECOND);
    cluster.set_partition(Partition { groups: vec![0, 0, 0, 0, 1, 1, 1], is_one_way: false });
    cluster.set_send_delay(DELAYED_ENDPOINT, DELAY);
    // A new process has a batch without a request.
    cluster.crash_producer(0);
    cluster.start_producer(0);
    cluster.run_for(4 * DELAY);
    assert!(
        get_replica(&cluster, 0).get_view().attempt > 20,
        "seed {seed}: producer 0 has ended too few views"
    );
    cluster.crash_producer(0);
    if is_restarted {
        cluster.crash_producer(1);
        cluster.start_producer(1);
    }
    cluster.set_batch_interval(Some(SECOND / 5));
    cluster
}

/// Ends both faults. The current and the next leader then propose, and receive no votes.
fn assert_recovery(mut cluster: Cluster, seed: u64) {
    let members: Vec<Peer> = list_leaders(&cluster)[..2].iter().map(|&leader| leader.into()).collect();
    cluster.set_partition(Partition::default());
    cluster.set_send_delay(DELAYED_ENDPOINT, Duration::ZERO);
    cluster.set_filter(move |_, recipient, message| {
        !(matches!(message, Message::Vote(_)) && members.contains(&recipient))
    });
    let saved_height = cluster.get_saved_height(1);
    let is_saved = cluster.run_until(DELAY / 3, |cluster| cluster.get_saved_height(1) > saved_height);
    assert!(is_saved, "seed {seed}: no receipt within a third of the delay");
}

fn check_takeover(is_restarted: bool, remaining_outage: Duration) {
    check_seeds(12, |seed| {
        let mut cluster = start_takeover(seed, is_restarted);
        cluster.run_for(remaining_outage);
        assert_recovery(cluster, seed);
    });
}

#[test]
fn idle_producer_keeps_no_vote_backoff_from_a_partition_without_a_quorum() {
    check_takeover(false, 4 * SECOND);
}

#[test]
fn restarted_producer_keeps_no_vote_backoff_from_a_partition_without_a_quorum() {
    check_takeover(true, 4 * SECOND);
}

/// At most `f` validators report a missing proposal. A silent one may be late, so each of the first four views can take `DELAY` or more.
#[test]
fn producer_keeps_no_vote_backoff_if_a_crash_and_a_partition_together_leave_no_quorum() {
    check_seeds(12, |seed| {
        let mut cluster = start_takeover(seed, true);
        cluster.crash_validator(VALIDATOR_COUNT - 1, DiskFault::Keep);
        cluster.run_for(10 * DELAY);
        cluster.restart_validator(VALIDATOR_COUNT - 1);
        assert_recovery(cluster, seed);
    });
}

/// A known issue: in its first four views, a producer cannot tell an ended partition from a delayed needed voter.
#[test]
#[should_panic(expected = "no receipt within a third of the delay")]
fn producer_that_takes_over_at_the_end_of_a_partition_restores_no_vote_backoff() {
    check_takeover(true, SECOND / 10);
}
