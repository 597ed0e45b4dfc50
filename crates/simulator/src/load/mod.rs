//! Predicts what `wildgate bench` would measure, by running its load on a simulated machine.

mod options;
mod report;

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{Behavior, Parameters, Tuning};

pub use self::options::{LoadScenario, SimulatedLoadOptions};
use self::report::{ClusterTotals, build_figures};
pub use self::report::{LoadFigures, LoadReport};
use crate::scenario::draw_faulty_validators;
use crate::{Cluster, ClusterConfig, CostTable, Generator, LoadShape, MachineConfig, OperatorMode, Summary};

const DEFAULT_VALIDATOR_COUNT: usize = 100;
const REQUESTS_PER_S: u32 = 400;
/// The compressed size of a record of the benchmark's `mixed` workload.
const PAYLOAD_BYTES_PER_RECORD: usize = 90;
const LOOPBACK_LATENCY: Duration = Duration::from_micros(40);
/// How long the first receipt, and the last one after the load, may take.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(60);
/// The `hostile` preset stalls all operators from 15 s to 45 s of each minute.
const BEACON_PHASE_DURATION: Duration = Duration::from_secs(15);
const IS_BEACON_STALLED: [bool; 4] = [false, true, true, false];

/// The result does not depend on the number of threads.
pub fn simulate_load(
    seeds: RangeInclusive<u64>,
    validator_count: Option<usize>,
    should_trace: bool,
    options: &SimulatedLoadOptions,
) -> LoadReport {
    let first_seed = *seeds.start();
    let run_seed = |seed| {
        let config = build_config(seed, validator_count.unwrap_or(DEFAULT_VALIDATOR_COUNT), options);
        run_load(ClusterConfig { should_trace, ..config }, options)
    };
    let (runs, summaries): (_, Vec<_>) = seeds.into_par_iter().map(run_seed).unzip();
    LoadReport {
        first_seed,
        runs,
        summary: summaries.into_iter().fold(Summary::default(), Summary::merge_summary),
    }
}

fn build_config(seed: u64, validator_count: usize, options: &SimulatedLoadOptions) -> ClusterConfig {
    let (base, core_count) = (ClusterConfig::new(seed, validator_count), options.core_count.into());
    let mut costs = CostTable::default();
    options.costs.iter().for_each(|&(operation, cost)| costs.set_cost(operation, cost));
    let mut parameters = Parameters::new(validator_count, base.parameters.beacon_genesis_time_s);
    parameters.epoch_length = options.epoch_length.map_or(parameters.epoch_length, u32::from);
    let tuning = match options.block_interval_ms {
        Some(interval_ms) => {
            Tuning { block_interval: Duration::from_millis(interval_ms.into()), ..Tuning::new(4, 1) }
        }
        None => Tuning::new(validator_count, core_count),
    };
    ClusterConfig {
        parameters,
        tuning: Tuning { has_relays: options.relays, ..tuning },
        max_latency: LOOPBACK_LATENCY,
        load: LoadShape {
            records_per_request: options.rate.div_ceil(REQUESTS_PER_S) as usize,
            payload_bytes_per_record: PAYLOAD_BYTES_PER_RECORD,
            past_round_probability: 0.0,
            draw_probability: 0.0,
        },
        machine: Some(MachineConfig {
            core_count,
            busy_neighbor_count: options.busy_neighbors.into(),
            disk_operations_per_s: options.disk_iops,
            costs,
        }),
        ..base
    }
}

fn assign_behaviors(cluster: &mut Cluster, options: &SimulatedLoadOptions) {
    let ClusterConfig { seed, validator_count, .. } = *cluster.get_config();
    let mut generator = Generator::seed_from_u64(seed);
    generator.set_stream(1);
    let hostile = draw_faulty_validators(&mut generator, validator_count);
    if !options.behaviors.is_empty() {
        cluster.set_behaviors(&hostile, &options.behaviors);
    } else if options.load == Some(LoadScenario::Hostile) {
        let mut behaviors = Behavior::list_even_mix();
        behaviors.shuffle(&mut generator);
        for (validator, &behavior) in hostile.into_iter().zip(behaviors.iter().cycle()) {
            cluster.set_behaviors(&[validator], &[behavior]);
        }
    }
}

fn run_with_beacon_faults(cluster: &mut Cluster, duration: Duration) {
    let end_time = cluster.get_time() + duration;
    let phase_count = duration.as_secs().div_ceil(BEACON_PHASE_DURATION.as_secs()) as usize;
    for &is_stalled in IS_BEACON_STALLED.iter().cycle().take(phase_count) {
        for index in 0..OPERATOR_COUNT {
            let mode = match (is_stalled, index) {
                (true, _) => OperatorMode::Stalled,
                (false, 0) => OperatorMode::Equivocating,
                (false, _) => OperatorMode::Honest,
            };
            cluster.set_operator_mode(index, mode);
        }
        cluster.run_for(BEACON_PHASE_DURATION.min(end_time - cluster.get_time()));
    }
}

fn run_load(config: ClusterConfig, options: &SimulatedLoadOptions) -> (LoadFigures, Summary) {
    let request_interval = Duration::from_secs(config.load.records_per_request as u64) / options.rate;
    let mut cluster = Cluster::new(config);
    assign_behaviors(&mut cluster, options);
    cluster.set_batch_interval(Some(Duration::from_secs(1)));
    cluster.run_until(RECEIPT_TIMEOUT, |cluster| !cluster.get_receipts().is_empty());
    let (start, duration) =
        (ClusterTotals::read_from(&cluster), Duration::from_secs(options.duration_s.into()));
    cluster.set_batch_interval(Some(request_interval));
    match options.load {
        Some(LoadScenario::Hostile) => run_with_beacon_faults(&mut cluster, duration),
        _ => cluster.run_for(duration),
    }
    let end = ClusterTotals::read_from(&cluster);
    cluster.set_batch_interval(None);
    let drain_time = cluster.require_receipts(RECEIPT_TIMEOUT);
    (build_figures(&cluster, &start, &end), Summary::new(&cluster, drain_time))
}
