//! Messages that a pause has delayed arrive while there is still no quorum. These runs have no CPU model.

use std::time::Duration;

use wildgate_simulator::{Cluster, DiskFault, Partition};
use wildgate_types::{Message, ValidatorIndex};

use crate::measurement::check_seeds;
use crate::partitions::start_partition;
use crate::support::*;

const OUTAGE_DURATION: Duration = Duration::from_secs(200);
/// Each fault starts this long before the previous one ends.
const FAULT_OVERLAP: Duration = Duration::from_millis(10);

/// `f` validators are partitioned, and two of the others are paused alternately, `pause_count` times for `pause_s` seconds.
fn start_alternating_pauses(seed: u64, validator_count: usize, pause_count: usize, pause_s: u32) -> Cluster {
    let mut cluster = start_partition(seed, validator_count, (validator_count - 1) / 3);
    cluster.set_batch_interval(Some(SECOND));
    for remaining_count in (1..=pause_count).rev() {
        cluster.pause_process(validator_count - 1 - remaining_count % 2, pause_s * SECOND);
        cluster.run_for(pause_s * SECOND - FAULT_OVERLAP);
    }
    cluster
}

/// Ends the partition, and pauses the leader.
fn assert_recovery_with_paused_leader(cluster: &mut Cluster, description: &str) {
    cluster.pause_process(get_leader(cluster).to_usize(), 1_000 * SECOND);
    cluster.set_partition(Partition::default());
    let (start_time, saved_height) = (cluster.get_time(), cluster.get_saved_height(0));
    cluster.run_until(1_000 * SECOND, |cluster| cluster.get_saved_height(0) > saved_height);
    let stall = cluster.get_time() - start_time;
    println!("{description}: {stall:?}");
    assert!(stall <= 5 * SECOND, "{description}: the first receipt took {stall:?}");
}

/// `continue_outage` runs after the pauses, and must prevent a quorum for `OUTAGE_DURATION`.
fn check_pauses(pause_count: usize, continue_outage: fn(&mut Cluster)) {
    for (validator_count, pause_s) in [(4, 8), (4, 60), (10, 60)] {
        check_seeds(3, |seed| {
            let mut cluster = start_alternating_pauses(seed, validator_count, pause_count, pause_s);
            continue_outage(&mut cluster);
            // The votes of the resumed validator may complete a commit.
            cluster.run_for(OUTAGE_DURATION / 2);
            let height = cluster.get_committed_height();
            cluster.run_for(OUTAGE_DURATION / 2 - FAULT_OVERLAP);
            let description =
                format!("seed {seed}, {validator_count} validators, {pause_count} pauses of {pause_s} s");
            assert_eq!(cluster.get_committed_height(), height, "{description}: the outage had a commit");
            assert_recovery_with_paused_leader(&mut cluster, &description);
        });
    }
}

fn pause_last_validator(cluster: &mut Cluster) {
    cluster.pause_process(cluster.get_config().validator_count - 1, OUTAGE_DURATION);
}

fn partition_last_validator(cluster: &mut Cluster) {
    let connected = cluster.get_committee().get_fault_limit()..cluster.get_config().validator_count - 1;
    let groups = (0..=connected.end).map(|index| u8::from(connected.contains(&index))).collect();
    cluster.set_partition(Partition { groups, is_one_way: false });
}

#[test]
fn recovery_time_does_not_depend_on_the_length_of_an_earlier_pause() {
    check_pauses(1, pause_last_validator);
}

#[test]
fn recovery_time_does_not_depend_on_the_length_of_repeated_pauses() {
    [2, 3, 12].into_iter().for_each(|pause_count| check_pauses(pause_count, pause_last_validator));
}

#[test]
fn recovery_time_after_a_partition_does_not_depend_on_the_length_of_earlier_pauses() {
    [1, 3, 12].into_iter().for_each(|pause_count| check_pauses(pause_count, partition_last_validator));
}

#[test]
fn recovery_time_after_a_producer_restart_does_not_depend_on_the_length_of_earlier_pauses() {
    for pause_count in [1, 3] {
        check_pauses(pause_count, |cluster| {
            partition_last_validator(cluster);
            cluster.run_for(SECOND);
            cluster.crash_producer(0);
            cluster.start_producer(0);
        });
    }
}

#[test]
fn delay_that_a_crashed_validator_reported_does_not_lengthen_the_turns_of_a_later_outage() {
    check_seeds(3, |seed| {
        let mut cluster = start_partition(seed, 4, 1);
        cluster.set_batch_interval(Some(SECOND));
        // Only validator 1 receives votes. Those of validator 2 take 60 s.
        cluster.set_link_delay(2, 1, 60 * SECOND);
        cluster.set_filter(|_, recipient, message| {
            !matches!(message, Message::Vote(_)) || recipient == ValidatorIndex(1).into()
        });
        cluster.run_for(70 * SECOND);
        cluster.heal_faults();
        cluster.crash_validator(1, DiskFault::Keep);
        cluster.run_for(200 * SECOND);
        cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
        let view_count = cluster.get_leaders().len();
        cluster.run_for(100 * SECOND);
        let view_count = cluster.get_leaders().len() - view_count;
        assert!(view_count >= 50, "seed {seed}: {view_count} views in 100 s");
    });
}
