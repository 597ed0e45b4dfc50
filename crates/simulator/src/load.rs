//! Predicts what `wildgate bench` would measure, by running its load on a simulated machine.

use std::fmt;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use clap::value_parser;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::Serialize;
use strum::VariantArray;
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{Behavior, Parameters, Tuning};

use crate::checkers::compute_percentile;
use crate::scenario::draw_faulty_validators;
use crate::{
    Cluster, ClusterConfig, CostTable, Generator, LoadShape, LocalDelay, MachineConfig, Operation,
    OperatorMode, Summary,
};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LoadScenario {
    Healthy,
    Hostile,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Latency under load")]
pub struct LoadOptions {
    /// Predict the latency of this preset under load, on 100 validators unless --validators is given
    #[arg(long, value_name = "PRESET")]
    pub load: Option<LoadScenario>,
    /// Give each of f validators all of these behaviors, in place of the preset's
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires = "load")]
    pub behaviors: Vec<Behavior>,
    /// The number of simulated cores
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..), requires = "load")]
    pub core_count: u16,
    /// The number of busy loops on those cores
    #[arg(long, value_name = "N", default_value_t = 0, requires = "load")]
    pub busy_neighbors: u8,
    /// The disk's operations per second [default: no limit]
    #[arg(long, value_name = "N", requires = "load")]
    pub disk_iops: Option<NonZeroU32>,
    /// Records per second
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = value_parser!(u32).range(1..=1_000_000), requires = "load")]
    pub rate: u32,
    /// The simulated duration of the load, in seconds
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u16).range(1..=3_600), requires = "load")]
    pub duration_s: u16,
    /// Replace the CPU time of operations, in microseconds, such as signature=80,pairing=800
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = parse_cost, requires = "load")]
    pub costs: Vec<(Operation, Duration)>,
}

fn parse_cost(text: &str) -> Result<(Operation, Duration), String> {
    let parse_parts = |(name, cost): (&str, &str)| {
        Some((name.parse().ok()?, Duration::from_micros(cost.parse::<u16>().ok()?.into())))
    };
    text.split_once('=').and_then(parse_parts).ok_or_else(|| {
        let names: Vec<_> = Operation::VARIANTS.iter().map(Operation::to_string).collect();
        format!(
            "expected OPERATION=MICROSECONDS, with 0 to {} microseconds and one of {}",
            u16::MAX,
            names.join(", ")
        )
    })
}

/// The figures of one seed, with the meanings that they have in `wildgate bench`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct LoadFigures {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_gap_ms: f64,
    pub cores: f64,
    pub blocks_per_s: f64,
    pub cpu_ms_per_block: f64,
    pub timeout_certificates: f64,
    pub turns: f64,
    pub hostile_turns: f64,
    /// How long validators' inputs waited for a core.
    pub input_p99_ms: f64,
    pub sync_p99_ms: f64,
    /// From the arrival of a proposal until the vote left.
    pub vote_p50_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LoadReport {
    pub first_seed: u64,
    pub runs: Vec<LoadFigures>,
    pub summary: Summary,
}

/// The result does not depend on the number of threads.
pub fn simulate_load(
    seeds: RangeInclusive<u64>,
    validator_count: Option<usize>,
    should_trace: bool,
    options: &LoadOptions,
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

fn build_config(seed: u64, validator_count: usize, options: &LoadOptions) -> ClusterConfig {
    let (base, core_count) = (ClusterConfig::new(seed, validator_count), options.core_count.into());
    let mut costs = CostTable::default();
    options.costs.iter().for_each(|&(operation, cost)| costs.set_cost(operation, cost));
    ClusterConfig {
        parameters: Parameters::new(validator_count, base.parameters.beacon_genesis_time_s),
        tuning: Tuning::new(validator_count, core_count),
        max_latency: LOOPBACK_LATENCY,
        load: LoadShape {
            records_per_request: options.rate.div_ceil(REQUESTS_PER_S) as usize,
            payload_bytes_per_record: PAYLOAD_BYTES_PER_RECORD,
            past_round_probability: 0.0,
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

fn assign_behaviors(cluster: &mut Cluster, options: &LoadOptions) {
    let ClusterConfig { seed, validator_count, .. } = *cluster.get_config();
    let mut generator = Generator::seed_from_u64(seed);
    generator.set_stream(1);
    let hostile = draw_faulty_validators(&mut generator, validator_count);
    if !options.behaviors.is_empty() {
        cluster.set_behaviors(&hostile, &options.behaviors);
    } else if options.load == Some(LoadScenario::Hostile) {
        let mut behaviors = Behavior::VARIANTS.to_vec();
        behaviors.shuffle(&mut generator);
        for (validator, &behavior) in hostile.into_iter().zip(behaviors.iter().cycle()) {
            cluster.set_behaviors(&[validator], &[behavior]);
        }
    }
}

fn run_with_beacon_faults(cluster: &mut Cluster, duration: Duration) {
    let end_time = cluster.get_time() + duration;
    for &is_stalled in IS_BEACON_STALLED
        .iter()
        .cycle()
        .take(duration.as_secs().div_ceil(BEACON_PHASE_DURATION.as_secs()) as usize)
    {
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

fn run_load(config: ClusterConfig, options: &LoadOptions) -> (LoadFigures, Summary) {
    let request_interval = Duration::from_secs(config.load.records_per_request as u64) / options.rate;
    let mut cluster = Cluster::new(config);
    assign_behaviors(&mut cluster, options);
    cluster.set_batch_interval(Some(Duration::from_secs(1)));
    cluster.run_until(RECEIPT_TIMEOUT, |cluster| !cluster.get_receipts().is_empty());
    let (start, duration) = (Totals::read_from(&cluster), Duration::from_secs(options.duration_s.into()));
    cluster.set_batch_interval(Some(request_interval));
    match options.load {
        Some(LoadScenario::Hostile) => run_with_beacon_faults(&mut cluster, duration),
        _ => cluster.run_for(duration),
    }
    let end = Totals::read_from(&cluster);
    cluster.set_batch_interval(None);
    let drain_time = cluster.require_receipts(RECEIPT_TIMEOUT);
    (build_figures(&cluster, &start, &end), Summary::new(&cluster, drain_time))
}

/// Since the start of the cluster.
struct Totals {
    time: Duration,
    validator_cpu_time: Duration,
    cpu_time: Duration,
    block_count: u64,
    timeout_certificate_count: usize,
    turn_count: usize,
    hostile_turn_count: usize,
}

impl Totals {
    fn read_from(cluster: &Cluster) -> Self {
        let ((validator_cpu_time, cpu_time), leaders) = (cluster.sum_cpu_times(), cluster.get_leaders());
        Self {
            time: cluster.get_time(),
            validator_cpu_time,
            cpu_time,
            block_count: cluster.get_committed_height().0,
            timeout_certificate_count: leaders.keys().filter(|view| view.attempt > 0).count(),
            turn_count: leaders.len(),
            hostile_turn_count: leaders
                .values()
                .filter(|leader| cluster.is_byzantine(leader.to_usize()))
                .count(),
        }
    }
}

fn convert_to_ms(duration: Duration) -> f64 {
    if duration == Duration::MAX { f64::INFINITY } else { duration.as_secs_f64() * 1e3 }
}

fn build_figures(cluster: &Cluster, start: &Totals, end: &Totals) -> LoadFigures {
    let (service, duration) = (cluster.measure_service(start.time), end.time - start.time);
    let block_count = (end.block_count - start.block_count) as f64;
    let [mut input_delays, mut sync_delays, mut vote_delays]: [Vec<_>; 3] = Default::default();
    for &delay in cluster.get_local_delays() {
        match delay {
            LocalDelay::Input(duration) => input_delays.push(duration),
            LocalDelay::Sync(duration) => sync_delays.push(duration),
            LocalDelay::Vote(duration) => vote_delays.push(duration),
        }
    }
    LoadFigures {
        p50_ms: convert_to_ms(service.p50_latency),
        p99_ms: convert_to_ms(service.p99_latency),
        max_gap_ms: convert_to_ms(service.longest_stall),
        cores: (end.cpu_time - start.cpu_time).div_duration_f64(duration),
        blocks_per_s: block_count / duration.as_secs_f64(),
        cpu_ms_per_block: convert_to_ms(end.validator_cpu_time - start.validator_cpu_time) / block_count,
        timeout_certificates: (end.timeout_certificate_count - start.timeout_certificate_count) as f64,
        turns: (end.turn_count - start.turn_count) as f64,
        hostile_turns: (end.hostile_turn_count - start.hostile_turn_count) as f64,
        input_p99_ms: convert_to_ms(compute_percentile(input_delays.into_iter(), 99)),
        sync_p99_ms: convert_to_ms(compute_percentile(sync_delays.into_iter(), 99)),
        vote_p50_ms: convert_to_ms(compute_percentile(vote_delays.into_iter(), 50)),
    }
}

/// The heading, the number of decimals and the accessor.
type Column = (&'static str, usize, fn(&LoadFigures) -> f64);

const COLUMNS: [Column; 12] = [
    ("p50_ms", 0, |figures| figures.p50_ms),
    ("p99_ms", 0, |figures| figures.p99_ms),
    ("max_gap_ms", 0, |figures| figures.max_gap_ms),
    ("cores", 2, |figures| figures.cores),
    ("blocks_per_s", 1, |figures| figures.blocks_per_s),
    ("cpu_ms_per_block", 0, |figures| figures.cpu_ms_per_block),
    ("timeout_certificates", 0, |figures| figures.timeout_certificates),
    ("turns", 0, |figures| figures.turns),
    ("hostile_turns", 0, |figures| figures.hostile_turns),
    ("input_p99_ms", 1, |figures| figures.input_p99_ms),
    ("sync_p99_ms", 1, |figures| figures.sync_p99_ms),
    ("vote_p50_ms", 1, |figures| figures.vote_p50_ms),
];

fn write_row(
    formatter: &mut fmt::Formatter<'_>,
    label: &str,
    get_value: impl Fn(&Column) -> f64,
) -> fmt::Result {
    write!(formatter, "\n{label:<8}")?;
    for column @ (heading, decimal_count, _) in &COLUMNS {
        write!(formatter, "  {:>1$.decimal_count$}", get_value(column), heading.len())?;
    }
    Ok(())
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}\n", self.summary)?;
        write!(formatter, "{:<8}  {}", "seed", COLUMNS.map(|(heading, ..)| heading).join("  "))?;
        for (seed, figures) in (self.first_seed..=u64::MAX).zip(&self.runs) {
            write_row(formatter, &seed.to_string(), |(.., get_figure)| get_figure(figures))?;
        }
        for (label, percent) in [("median", 50), ("maximum", 100)] {
            // The bits of non-negative floats are in the order of their values.
            write_row(formatter, label, |(.., get_figure)| {
                f64::from_bits(compute_percentile(
                    self.runs.iter().map(get_figure).map(f64::to_bits),
                    percent,
                ))
            })?;
        }
        Ok(())
    }
}
