//! What a producer observes during a run.

use std::time::Duration;

use rayon::prelude::*;
use wildgate_simulator::{Cluster, ClusterConfig};
use wildgate_types::{Behavior, Parameters, Tuning};

use crate::support::*;

/// The resolution of `Measurement::longest_stall`.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
pub const MAX_STALL: Duration = Duration::from_secs(2);
pub const MAX_MEAN_LATENCY: Duration = Duration::from_millis(500);

/// The product's default parameters, and its tuning on 4 cores.
pub fn build_default_config(seed: u64, validator_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig::new(seed, validator_count);
    config.parameters = Parameters::new(validator_count, config.parameters.beacon_genesis_time_s);
    config.tuning = Tuning::new(validator_count, 4);
    config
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

#[derive(Debug)]
pub struct Measurement {
    /// The longest time without a receipt, including the time from the last receipt to the end.
    pub longest_stall: Duration,
    /// `Duration::MAX` if there was no receipt.
    pub mean_latency: Duration,
}

pub fn measure_receipts(cluster: &mut Cluster, duration: Duration) -> Measurement {
    let (first, end_time) = (cluster.build_statistics(), cluster.get_time() + duration);
    let (mut last, mut receipt_time, mut longest_stall) = (first.clone(), cluster.get_time(), Duration::ZERO);
    while cluster.get_time() < end_time {
        cluster.run_for(SAMPLE_INTERVAL);
        assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
        longest_stall = longest_stall.max(cluster.get_time() - receipt_time);
        let statistics = cluster.build_statistics();
        if statistics.saved_batches > last.saved_batches {
            (last, receipt_time) = (statistics, cluster.get_time());
        }
    }
    let latency_us = (last.total_receipt_latency_us - first.total_receipt_latency_us)
        .checked_div(last.saved_batches - first.saved_batches);
    Measurement { longest_stall, mean_latency: latency_us.map_or(Duration::MAX, Duration::from_micros) }
}

/// Runs `cluster` for `duration`, and requires `MAX_STALL` and `MAX_MEAN_LATENCY`. `--nocapture` prints both.
#[track_caller]
pub fn assert_bounded_delays(cluster: &mut Cluster, duration: Duration) {
    let measurement = measure_receipts(cluster, duration);
    let (config, actions) = (cluster.get_config(), cluster.build_statistics().behavior_actions);
    let report =
        format!("seed {}, n {}, {actions:?}: {measurement:.0?}", config.seed, config.validator_count);
    println!("{report}");
    assert!(
        measurement.longest_stall <= MAX_STALL && measurement.mean_latency <= MAX_MEAN_LATENCY,
        "{report}; expected at most {MAX_STALL:?} and {MAX_MEAN_LATENCY:?}"
    );
}

pub fn count_actions(cluster: &Cluster, behavior: Behavior) -> u64 {
    cluster.build_statistics().behavior_actions.get(&behavior).copied().unwrap_or(0)
}
