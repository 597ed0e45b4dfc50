//! The signature checks that a healthy network spares its voters.

use wildgate_simulator::{Cluster, ClusterConfig, Operation, OperatorMode};

use crate::support::{SECOND, get_leader, wait_for_height};

const VALIDATOR_COUNT: usize = 31;

fn start_loaded_cluster() -> Cluster {
    let mut cluster = Cluster::new(ClusterConfig::new(1, VALIDATOR_COUNT));
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn voters_verify_a_round_once_and_at_different_times() {
    let mut config = ClusterConfig::new(1, VALIDATOR_COUNT);
    // No epoch ends, and no draw makes the producer submit an old round.
    (config.parameters.epoch_length, config.load.past_round_probability) = (1_000, 0.0);
    let mut cluster = Cluster::new(config);
    cluster.run_for(SECOND * 19 / 10);
    let voters: Vec<_> =
        (0..VALIDATOR_COUNT).filter(|&index| index != get_leader(&cluster).to_usize()).collect();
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
fn voter_verifies_the_end_of_an_epoch_in_one_check() {
    let mut cluster = start_loaded_cluster();
    (0..3).for_each(|index| cluster.set_operator_mode(index, OperatorMode::Stalled));
    cluster.run_for(2 * SECOND);
    let list_counts = |cluster: &Cluster| -> Vec<_> {
        (0..VALIDATOR_COUNT).map(|endpoint| cluster.count_process_pairings(endpoint)).collect()
    };
    let (previous_height, previous_counts) = (cluster.get_committed_height().0, list_counts(&cluster));
    wait_for_height(&mut cluster, previous_height + 6 * 8);
    let mut counts: Vec<_> =
        list_counts(&cluster).iter().zip(previous_counts).map(|(count, previous)| count - previous).collect();
    counts.sort_unstable();
    assert!((5..=7).contains(&counts[VALIDATOR_COUNT / 2]), "pairing checks in 6 epochs: {counts:?}");
}

#[test]
fn voters_check_tags_instead_of_writer_signatures() {
    let mut cluster = start_loaded_cluster();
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
