//! The signature checks that a healthy network spares its voters.

use wildgate_simulator::{Cluster, ClusterConfig, Operation};

use crate::support::SECOND;

const VALIDATOR_COUNT: usize = 31;

fn start_loaded_cluster() -> Cluster {
    let mut cluster = Cluster::new(ClusterConfig::new(1, VALIDATOR_COUNT));
    cluster.run_for(SECOND);
    cluster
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
