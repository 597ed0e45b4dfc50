//! What a producer observes during a run.

use std::time::Duration;

use rayon::prelude::*;
use wildgate_simulator::{Cluster, ClusterConfig, CostTable, MachineConfig, ServiceBounds};
use wildgate_types::{Behavior, Parameters, Tuning};

use crate::support::*;

const BOUNDS: ServiceBounds =
    ServiceBounds { max_stall: Duration::from_secs(2), max_p99_latency: Duration::from_secs(2) };

/// The product's default parameters, and its tuning on 4 cores.
pub fn build_default_config(seed: u64, validator_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig::new(seed, validator_count);
    config.parameters = Parameters::new(validator_count, config.parameters.beacon_genesis_time_s);
    config.tuning = Tuning::new(validator_count, 4);
    // Requests for past rounds would commit the rounds that `grind_schedule` chooses from.
    config.load.past_round_probability = 0.0;
    config
}

/// The same on one machine with 4 cores.
pub fn build_machine_config(seed: u64, validator_count: usize) -> ClusterConfig {
    let costs = CostTable::default();
    let machine = MachineConfig { core_count: 4, busy_neighbor_count: 0, disk_operations_per_s: None, costs };
    let config = build_default_config(seed, validator_count);
    ClusterConfig { machine: Some(machine), max_latency: SECOND / 10_000, ..config }
}

/// Validators `0..hostile_count` have `behaviors`.
pub fn start_coalition(config: ClusterConfig, hostile_count: u16, behaviors: &[Behavior]) -> Cluster {
    let mut cluster = Cluster::new(config);
    cluster.set_behaviors(&list_validators(0..hostile_count), behaviors);
    cluster
}

/// Calls `check_seed` for `seed_count` seeds, times `WILDGATE_SEED_MULTIPLIER`.
pub fn check_seeds(seed_count: u64, check_seed: impl Fn(u64) + Send + Sync) {
    (1..=seed_count * get_seed_multiplier()).into_par_iter().for_each(check_seed);
}

/// For a known issue that only some seeds show. The first failure ends the test, and one among so many is all but certain.
pub fn search_failing_seed(check_seed: impl Fn(u64)) {
    (1..=100).for_each(check_seed);
}

/// Runs `cluster` for `duration`, and requires `BOUNDS` of the requests that were sent meanwhile. `--nocapture`
/// prints the measured values.
#[track_caller]
pub fn assert_bounded_delays(cluster: &mut Cluster, duration: Duration) {
    assert_service(cluster, duration, BOUNDS);
}

#[track_caller]
pub fn assert_service(cluster: &mut Cluster, duration: Duration, bounds: ServiceBounds) {
    let start_time = cluster.get_time();
    cluster.run_for(duration);
    let report = cluster.require_service(start_time, bounds);
    let (config, actions) = (cluster.get_config(), cluster.build_statistics().behavior_actions);
    let description =
        format!("seed {}, n {}, {actions:?}: {report:.1?}", config.seed, config.validator_count);
    println!("{description}");
    assert!(cluster.get_failures().is_empty(), "{description}: {:?}", cluster.get_failures());
}

pub fn count_actions(cluster: &Cluster, behavior: Behavior) -> u64 {
    cluster.build_statistics().behavior_actions.get(&behavior).copied().unwrap_or(0)
}
