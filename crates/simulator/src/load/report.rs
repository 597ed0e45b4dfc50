//! The figures of runs under load, and their table.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::checkers::compute_percentile;
use crate::{Cluster, LocalDelay, Summary};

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
    pub honest_timeout_certificates: f64,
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

/// Since the start of the cluster.
pub(super) struct ClusterTotals {
    time: Duration,
    validator_cpu_time: Duration,
    cpu_time: Duration,
    block_count: u64,
    timeout_certificate_count: usize,
    honest_timeout_certificate_count: usize,
    turn_count: usize,
    hostile_turn_count: usize,
}

impl ClusterTotals {
    pub fn read_from(cluster: &Cluster) -> Self {
        let ((validator_cpu_time, cpu_time), leaders) = (cluster.sum_cpu_times(), cluster.get_leaders());
        Self {
            time: cluster.get_time(),
            validator_cpu_time,
            cpu_time,
            block_count: cluster.get_committed_height().0,
            timeout_certificate_count: leaders.keys().filter(|view| view.attempt > 0).count(),
            honest_timeout_certificate_count: leaders
                .iter()
                .filter(|(view, leader)| {
                    leaders.contains_key(&view.get_next_attempt()) && !cluster.is_byzantine(leader.to_usize())
                })
                .count(),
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

pub(super) fn build_figures(cluster: &Cluster, start: &ClusterTotals, end: &ClusterTotals) -> LoadFigures {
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
        honest_timeout_certificates: (end.honest_timeout_certificate_count
            - start.honest_timeout_certificate_count) as f64,
        turns: (end.turn_count - start.turn_count) as f64,
        hostile_turns: (end.hostile_turn_count - start.hostile_turn_count) as f64,
        input_p99_ms: convert_to_ms(compute_percentile(input_delays.into_iter(), 99)),
        sync_p99_ms: convert_to_ms(compute_percentile(sync_delays.into_iter(), 99)),
        vote_p50_ms: convert_to_ms(compute_percentile(vote_delays.into_iter(), 50)),
    }
}

/// The heading, the number of decimals and the accessor.
type Column = (&'static str, usize, fn(&LoadFigures) -> f64);

const COLUMNS: [Column; 13] = [
    ("p50_ms", 0, |figures| figures.p50_ms),
    ("p99_ms", 0, |figures| figures.p99_ms),
    ("max_gap_ms", 0, |figures| figures.max_gap_ms),
    ("cores", 2, |figures| figures.cores),
    ("blocks_per_s", 1, |figures| figures.blocks_per_s),
    ("cpu_ms_per_block", 0, |figures| figures.cpu_ms_per_block),
    ("timeout_certificates", 0, |figures| figures.timeout_certificates),
    ("honest_timeout_certificates", 0, |figures| figures.honest_timeout_certificates),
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
