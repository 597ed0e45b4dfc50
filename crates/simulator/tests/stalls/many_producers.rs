//! The shortest deadline of any producer ends a view, so their backoffs must grow together. These runs have no CPU model.

use std::time::Duration;

use wildgate_simulator::{Cluster, ClusterConfig};
use wildgate_types::BeaconMode;

use crate::measurement::{build_default_config, check_seeds};
use crate::restarted_producers::partition_first_validators;
use crate::support::*;

const DELAY: Duration = Duration::from_secs(6);
/// A single busy producer takes up to 11.5 times `DELAY`.
const TIMEOUT: Duration = DELAY.saturating_mul(12);

/// `f` validators are partitioned, a needed voter has `DELAY`, and each producer gets a request per `batch_interval`.
fn check_stall(batch_interval: Duration, beacon_mode: BeaconMode) {
    for (validator_count, producer_count) in [(4, 20), (4, 60), (10, 20)] {
        check_seeds(3, |seed| {
            let mut config = ClusterConfig { producer_count, ..build_default_config(seed, validator_count) };
            config.parameters.beacon_mode = beacon_mode;
            let mut cluster = Cluster::new(config);
            cluster.set_batch_interval(Some(batch_interval));
            cluster.run_for(10 * SECOND + batch_interval);
            partition_first_validators(&mut cluster, validator_count);
            cluster.set_send_delay(validator_count - 1, DELAY);
            cluster.run_for(SECOND);
            let find_saved_height =
                |cluster: &Cluster| (0..producer_count).map(|index| cluster.get_saved_height(index)).max();
            let (start_time, saved_height) = (cluster.get_time(), find_saved_height(&cluster));
            let is_saved = cluster.run_until(TIMEOUT, |cluster| find_saved_height(cluster) > saved_height);
            let stall = cluster.get_time() - start_time;
            assert!(is_saved, "seed {seed}: no receipt in {stall:?} with {producer_count} producers");
            println!("seed {seed}, {validator_count} validators, {producer_count} producers: {stall:?}");
        });
    }
}

#[test]
fn stall_beside_a_delayed_needed_voter_does_not_grow_with_the_producer_count() {
    check_stall(SECOND, BeaconMode::Periodic);
}

/// In this mode, a producer without a request has no batch.
#[test]
fn stall_does_not_grow_with_the_count_of_idle_producers_that_get_a_request_during_it() {
    check_stall(20 * DELAY, BeaconMode::OnDemand);
}
