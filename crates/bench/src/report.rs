//! The result of a run, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::resources::MemoryUsage;
use crate::{ChainSummary, LatencySummary, ReaderSummary, Workload};

/// Resource figures cover the network's processes on this machine, and never the load generator.
#[derive(Clone, Debug, Serialize)]
pub struct BenchReport {
    pub seed: u64,
    pub validator_count: usize,
    pub hostile_count: usize,
    pub machine_count: usize,
    pub workload: Workload,
    pub offered_per_s: f64,
    pub duration_s: f64,
    /// From the scheduled send time to the receipt.
    pub latency: LatencySummary,
    /// The part of `latency` that passed before the generator started a request.
    pub schedule_lag: LatencySummary,
    /// The generator's own delay is a noticeable part of `latency`.
    pub is_behind_schedule: bool,
    /// The requests that started late because the generator had its limit of requests in flight.
    pub limited_request_count: u64,
    /// Null without `--readers`.
    pub readers: Option<ReaderSummary>,
    pub window_s: f64,
    pub window_p99_ms: Vec<f64>,
    pub window_max_gap_ms: Vec<f64>,
    /// By the time of the receipt.
    pub window_records_per_s: Vec<f64>,
    pub max_gap_ms: f64,
    pub records_per_s: f64,
    pub mean_record_bytes: f64,
    pub retry_count: u64,
    /// From the scheduled send time to the outcome.
    pub draw_latency: LatencySummary,
    pub cores: f64,
    pub gateway_cores: f64,
    pub generator_cores: f64,
    /// The peak of the total proportional set size.
    pub memory_mib: f64,
    /// The mean in each window.
    pub window_memory: Vec<MemoryUsage>,
    pub disk_mib: f64,
    pub blocks_per_s: f64,
    /// Of all validators together.
    pub cpu_ms_per_block: f64,
    /// Null if no honest validator answered after the load.
    pub timeout_certificate_count: Option<u64>,
    /// Those for views whose leader was neither hostile nor under a fault.
    pub honest_timeout_certificates: Option<u64>,
    pub chain: ChainSummary,
    pub hostile_turn_share: f64,
    /// The faults that started since launch; each repeat counts.
    pub started_fault_count: usize,
    /// The scenario's faults that the load never met, each with the reason.
    pub unfired_faults: Vec<String>,
    /// The validators' counters during the load, summed.
    pub counters: BTreeMap<String, u64>,
    /// Null for a network that was already running.
    pub first_record_s: Option<f64>,
    pub stop_s: Option<f64>,
    pub read_records_per_s: f64,
    pub audit_s: f64,
    /// Empty if every answer was right and the audit passed.
    pub violations: Vec<String>,
}

pub(crate) fn is_behind_schedule(schedule_lag: &LatencySummary, latency: &LatencySummary) -> bool {
    const MIN_LAG_MS: f64 = 10.0;
    const MIN_LATENCY_SHARE: f64 = 0.1;
    // An infinite latency does not excuse a lag of seconds.
    const MAX_TOLERATED_LAG_MS: f64 = 1_000.0;
    schedule_lag.p99_ms > (latency.p99_ms * MIN_LATENCY_SHARE).clamp(MIN_LAG_MS, MAX_TOLERATED_LAG_MS)
}

fn format_count(count: Option<u64>) -> String {
    count.map_or("none".to_owned(), |count| count.to_string())
}

fn format_seconds(seconds: Option<f64>) -> String {
    seconds.map_or("none".to_owned(), |seconds| format!("{seconds:.2}"))
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, missing_count, p50_ms, p99_ms, max_ms, .. } = self;
        write!(
            output,
            "{count} ({missing_count} unanswered): p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms"
        )
    }
}

impl BenchReport {
    fn list_load_rows(&self) -> [(&str, String); 7] {
        let Self {
            validator_count, hostile_count, seed, workload, offered_per_s, duration_s, window_s, ..
        } = self;
        let Self { records_per_s, mean_record_bytes, retry_count, max_gap_ms, .. } = self;
        let windows: Vec<_> = self.window_p99_ms.iter().map(|p99_ms| format!("{p99_ms:.0}")).collect();
        let (totals, gateways): (Vec<_>, Vec<_>) = (self.window_memory.iter())
            .map(|usage| (format!("{:.0}", usage.total_mib), format!("{:.0}", usage.gateways_mib)))
            .unzip();
        [
            ("network", format!("{validator_count} validators, {hostile_count} hostile, seed {seed}")),
            (
                "load",
                format!(
                    "{workload}, {offered_per_s} records/s of {mean_record_bytes:.0} bytes for {duration_s} s"
                ),
            ),
            ("records", self.latency.to_string()),
            (
                "receipts",
                format!(
                    "{records_per_s:.0} records/s, longest gap {max_gap_ms:.0} ms, {retry_count} retries"
                ),
            ),
            ("p99 by time", format!("{} ms, in windows of {window_s} s", windows.join(" "))),
            ("PSS by time", format!("{} MiB, of which gateway {}", totals.join(" "), gateways.join(" "))),
            ("draws", self.draw_latency.to_string()),
        ]
    }

    fn list_optional_rows(&self) -> Vec<(&str, String)> {
        let mut rows = Vec::new();
        if let Some(ReaderSummary { followed_count, poll_latency, lookup_latency }) = &self.readers {
            rows.push(("followers", format!("{followed_count} records")));
            rows.push(("polls", poll_latency.to_string()));
            rows.push(("lookups", lookup_latency.to_string()));
        }
        if self.is_behind_schedule {
            let LatencySummary { p99_ms, max_ms, .. } = self.schedule_lag;
            let text = format!(
                "the generator started requests late (p99 {p99_ms:.0} ms, max {max_ms:.0} ms), and the latencies include that; \
                 {} waited for its limit on requests in flight",
                self.limited_request_count
            );
            rows.push(("BEHIND", text));
        }
        rows
    }

    fn list_network_rows(&self) -> [(&str, String); 7] {
        let Self { cores, gateway_cores, generator_cores, memory_mib, disk_mib, machine_count, .. } = self;
        let Self { blocks_per_s, cpu_ms_per_block, read_records_per_s, audit_s, .. } = self;
        let ChainSummary {
            block_count,
            turn_count,
            hostile_turn_count,
            missing_beacon_count,
            rotation_block_count,
        } = self.chain;
        let scope =
            if *machine_count > 1 { format!(" (this machine of {machine_count})") } else { String::new() };
        let behaviors: Vec<_> = (self.counters.iter())
            .filter_map(|(name, count)| Some(format!("{} {count}", name.strip_prefix("behavior.")?)))
            .collect();
        let timeout_certificate_count = format_count(self.timeout_certificate_count);
        let (first_record_s, stop_s) = (format_seconds(self.first_record_s), format_seconds(self.stop_s));
        [
            (
                "cores",
                format!(
                    "{cores:.2}{scope}, of which gateway {gateway_cores:.2}; generator {generator_cores:.2}"
                ),
            ),
            (
                "storage",
                format!("{memory_mib:.0} MiB of memory (peak PSS), {disk_mib:.0} MiB of disk{scope}"),
            ),
            ("blocks", format!("{blocks_per_s:.1}/s, {cpu_ms_per_block:.1} ms of validator CPU each")),
            (
                "leaders",
                format!(
                    "{hostile_turn_count} of {turn_count} turns hostile, {timeout_certificate_count} timeout certificates"
                ),
            ),
            (
                "beacon",
                format!(
                    "missing at {missing_beacon_count} of {block_count} heights, rotation at {rotation_block_count}"
                ),
            ),
            ("behaviors", if behaviors.is_empty() { "none".to_owned() } else { behaviors.join(", ") }),
            (
                "times (s)",
                format!(
                    "first record {first_record_s}, stop {stop_s}, audit {audit_s:.2}; log read at {read_records_per_s:.0} records/s"
                ),
            ),
        ]
    }

    /// Scripts parse this line: add keys at its end, and never rename one.
    fn list_summary_pairs(&self) -> [(&str, String); 26] {
        [
            ("result", if self.violations.is_empty() { "pass" } else { "fail" }.to_owned()),
            ("records", self.latency.count.to_string()),
            ("unsaved", self.latency.missing_count.to_string()),
            ("records_per_s", format!("{:.0}", self.records_per_s)),
            ("p50_ms", format!("{:.1}", self.latency.p50_ms)),
            ("p99_ms", format!("{:.1}", self.latency.p99_ms)),
            ("max_ms", format!("{:.1}", self.latency.max_ms)),
            ("max_gap_ms", format!("{:.1}", self.max_gap_ms)),
            ("cores", format!("{:.2}", self.cores)),
            ("memory_mib", format!("{:.0}", self.memory_mib)),
            ("disk_mib", format!("{:.0}", self.disk_mib)),
            ("first_record_s", format_seconds(self.first_record_s)),
            ("stop_s", format_seconds(self.stop_s)),
            ("blocks_per_s", format!("{:.1}", self.blocks_per_s)),
            ("cpu_ms_per_block", format!("{:.1}", self.cpu_ms_per_block)),
            ("timeout_certificates", format_count(self.timeout_certificate_count)),
            ("hostile_turn_share", format!("{:.2}", self.hostile_turn_share)),
            ("draw_p99_ms", format!("{:.1}", self.draw_latency.p99_ms)),
            ("faults_started", self.started_fault_count.to_string()),
            ("faults_unfired", self.unfired_faults.len().to_string()),
            ("schedule_lag_p99_ms", format!("{:.1}", self.schedule_lag.p99_ms)),
            ("gateway_cores", format!("{:.3}", self.gateway_cores)),
            ("generator_cores", format!("{:.3}", self.generator_cores)),
            ("honest_timeout_certificates", format_count(self.honest_timeout_certificates)),
            ("p999_ms", format!("{:.1}", self.latency.p999_ms)),
            ("turns", self.chain.turn_count.to_string()),
        ]
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let violations = self.violations.iter().map(|violation| ("VIOLATION", violation.clone()));
        let unfired_faults = self.unfired_faults.iter().map(|fault| ("NOT FIRED", fault.clone()));
        let rows = self
            .list_load_rows()
            .into_iter()
            .chain(self.list_network_rows())
            .chain(self.list_optional_rows());
        for (label, text) in rows.chain(unfired_faults).chain(violations) {
            writeln!(output, "{label:<13}{text}")?;
        }
        output.write_str(&self.list_summary_pairs().map(|(key, value)| format!("{key}={value}")).join(" "))
    }
}
