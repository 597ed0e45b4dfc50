//! Crashes, wipes and power losses while all history that a quorum has sealed is removed at once.

use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use wildgate_simulator::{Cluster, ClusterConfig, DiskFault};
use wildgate_types::Behavior;

use crate::support::*;

const VALIDATOR_COUNT: usize = 7;
const STEP_COUNT: usize = 40;
/// Validator 0 is hostile and this one loses its disk, which makes `f` faulty ones.
const WIPED_ENDPOINT: usize = 1;

/// Returns how often a validator that had kept its disk restarted below the retained height.
fn run_seed(seed: u64) -> usize {
    let mut cluster = Cluster::new(ClusterConfig { segment_length: Some(4), ..ClusterConfig::new(seed, 7) });
    let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let behaviors = [Behavior::ForgeCheckpoints, Behavior::Equivocate, Behavior::WithholdCertificate];
    cluster.set_behaviors(&list_validators(0..1), &behaviors);
    let mut rejoin_count = 0;
    for _ in 0..STEP_COUNT {
        let endpoint = generator.random_range(1..VALIDATOR_COUNT);
        match generator.random_range(0..10) {
            0 => cut_power(&mut cluster, 0..VALIDATOR_COUNT),
            1 => cluster.crash_validator(WIPED_ENDPOINT, DiskFault::Wipe),
            2 => cluster.crash_validator(endpoint, DiskFault::Keep),
            3 => cluster.crash_validator(endpoint, DiskFault::PowerLoss),
            4 => cluster.pause_process(endpoint, SECOND),
            _ => {
                for endpoint in 0..VALIDATOR_COUNT {
                    let is_down = cluster.get_participant(endpoint).is_none();
                    rejoin_count += usize::from(
                        is_down
                            && endpoint > WIPED_ENDPOINT
                            && cluster.measure_extent(endpoint).is_below_retention(),
                    );
                    cluster.restart_validator(endpoint);
                }
            }
        }
        cluster.run_for(SECOND * generator.random_range(0..100) / 100);
        cluster.remove_history();
    }
    for _ in 0..10 {
        cluster.remove_history();
        (0..VALIDATOR_COUNT).for_each(|endpoint| cluster.restart_validator(endpoint));
        cluster.run_for(SECOND / 2);
    }
    (1..VALIDATOR_COUNT).for_each(|endpoint| {
        assert!(!cluster.measure_extent(endpoint).is_below_retention(), "seed is {seed}")
    });
    assert_live_and_safe(&mut cluster);
    rejoin_count
}

#[test]
fn invariants_hold_while_history_is_removed() {
    let rejoin_count: usize = (1..=60 * get_seed_multiplier()).into_par_iter().map(run_seed).sum();
    assert!(rejoin_count > 60, "rejoin_count is {rejoin_count}");
}
