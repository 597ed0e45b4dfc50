//! The signature checks that a healthy network spares its voters.

use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, ClusterConfig, Operation};
use wildgate_types::{BeaconMode, Height};

use crate::support::{SECOND, get_leader, get_replica};

const VALIDATOR_COUNT: usize = 31;

/// Stops just before round 2. A voter that commits then needs to verify no certificate for two seconds.
fn start_long_epoch() -> Cluster {
    let mut config = ClusterConfig::new(1, VALIDATOR_COUNT);
    (config.parameters.epoch_length, config.load.past_round_probability) = (1_000, 0.0);
    let mut cluster = Cluster::new(config);
    cluster.run_for(SECOND * 9 / 10);
    cluster
}

#[test]
fn voters_verify_a_round_once_and_at_different_times() {
    let mut cluster = start_long_epoch();
    let voters: Vec<_> =
        (0..VALIDATOR_COUNT).filter(|&index| index != get_leader(&cluster).to_usize()).collect();
    voters.iter().for_each(|&voter| cluster.queue_input(voter, Input::ReadRequested));
    cluster.run_for(SECOND / 100);
    let sum_counts =
        |cluster: &Cluster| voters.iter().map(|&index| cluster.count_process_pairings(index)).sum::<u64>();
    let count_entries =
        |cluster: &Cluster| cluster.list_committed_blocks().flat_map(|block| &block.beacon_entries).count();
    let previous_entry_count = count_entries(&cluster);
    let run_step = |_| {
        let previous_count = sum_counts(&cluster);
        cluster.run_for(SECOND / 50);
        sum_counts(&cluster) - previous_count
    };
    let counts: Vec<u64> = (0..100).map(run_step).collect();
    assert_eq!(count_entries(&cluster) - previous_entry_count, 2);
    assert_eq!(counts.iter().sum::<u64>(), 2 * voters.len() as u64);
    assert!(counts.iter().all(|&count| count <= 4), "pairing checks per 20 ms: {counts:?}");
}

#[test]
fn read_takes_one_pairing_check() {
    let mut cluster = start_long_epoch();
    let voter = (get_leader(&cluster).to_usize() + 1) % VALIDATOR_COUNT;
    let get_height = |cluster: &Cluster| get_replica(cluster, voter).get_chain().get_height();
    let (previous_height, previous_count) = (get_height(&cluster), cluster.count_process_pairings(voter));
    cluster.queue_input(voter, Input::ReadRequested);
    cluster.run_for(SECOND / 100);
    assert!(get_height(&cluster) > previous_height);
    assert_eq!(cluster.count_process_pairings(voter) - previous_count, 1);
}

#[test]
fn voters_check_tags_instead_of_writer_signatures() {
    let mut cluster = start_long_epoch();
    let read_counts = |cluster: &Cluster| {
        (cluster.get_committed_height().0, cluster.count_operations(Operation::Ed25519Check))
    };
    let (previous_height, previous_count) = read_counts(&cluster);
    cluster.run_for(5 * SECOND);
    let (height, count) = read_counts(&cluster);
    let (block_count, check_count) = (height - previous_height, count - previous_count);
    assert!(
        block_count > 50 && check_count < 5 * block_count,
        "{check_count} checks in {block_count} blocks"
    );
}

/// The validators that make a pairing check in each 20 ms of `duration`. On demand, the beacon causes none.
fn count_certificate_checks(mut config: ClusterConfig, duration: Duration) -> (Cluster, Vec<u64>) {
    (config.parameters.beacon_mode, config.load.past_round_probability) = (BeaconMode::OnDemand, 0.0);
    let mut cluster = Cluster::new(config);
    cluster.run_for(SECOND / 2);
    let run_step = |_| {
        let previous_counts: Vec<_> = (0..100).map(|index| cluster.count_process_pairings(index)).collect();
        cluster.run_for(SECOND / 50);
        (0..100).filter(|&index| cluster.count_process_pairings(index) > previous_counts[index]).count()
            as u64
    };
    let counts = (0..duration.as_millis() / 20).map(run_step).collect();
    (cluster, counts)
}

#[test]
fn few_voters_verify_a_commit_at_the_same_time() {
    // In view, the epoch's end, the limit on deferred heights and the no-commit timeout cause the checks.
    for (epoch_length, interval_ms) in [(64, 30), (1_000, 30), (1_000, 120)] {
        let mut config = ClusterConfig::new(1, 100);
        config.parameters.epoch_length = epoch_length;
        config.tuning.block_interval = Duration::from_millis(interval_ms);
        let (cluster, counts) = count_certificate_checks(config, 6 * SECOND);
        assert!((0..100).all(|index| get_replica(&cluster, index).get_chain().get_height() > Height(20)));
        assert!(counts.iter().all(|&count| count <= 16), "epoch_length {epoch_length}: {counts:?}");
        assert!(cluster.get_failures().is_empty() && cluster.build_statistics().view_changes == 0);
    }
}
