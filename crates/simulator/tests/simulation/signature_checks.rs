//! The signature checks that a healthy network spares its voters.

use wildgate_simulator::{Cluster, ClusterConfig, Operation, OperatorMode};

use crate::support::{SECOND, wait_for_height};

const VALIDATOR_COUNT: usize = 31;

fn start_loaded_cluster() -> Cluster {
    let mut cluster = Cluster::new(ClusterConfig::new(1, VALIDATOR_COUNT));
    cluster.run_for(SECOND);
    cluster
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
