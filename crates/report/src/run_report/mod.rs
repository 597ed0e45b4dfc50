//! The result of `wildgate run`: its checks, its verdict, and the files that hold them.

mod checks;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use serde::Serialize;
pub use wildgate_control::LateDraw;
use wildgate_control::timeline::{OutageCause, Sample};
use wildgate_control::{NetworkState, NodeState, Timeline};
use wildgate_directory::data_dir::{READABLE_DIRECTORY_MODE, create_directories};
use wildgate_findings::FindingList;
use wildgate_types::Behavior;

pub(crate) use self::checks::sort_by_severity;
pub use self::checks::{Check, CheckKind, Interruption, Verdict};
use self::checks::{check_command, check_fault, check_findings, explain_verdict};
use crate::behaviors::count_actions;
use crate::history::RunHistory;
use crate::{RequestRow, html, junit};

const REPORT_FORMAT_VERSION: u32 = 1;
const FILE_NAMES: [&str; 3] = ["report.json", "junit.xml", "report.html"];
pub const TRACE_FILE_NAME: &str = "trace.jsonl";

/// The findings that fail a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FailureLevel {
    #[default]
    None,
    Proven,
    /// And the proven ones.
    Suspected,
}

impl FailureLevel {
    pub(crate) fn includes_level(self, is_suspected: bool) -> bool {
        self == Self::Suspected || (self == Self::Proven && !is_suspected)
    }

    pub(crate) fn is_met_by(self, findings: &FindingList) -> bool {
        findings.list_groups().any(|group| self.includes_level(group.is_suspected))
    }
}

#[derive(Clone, Debug)]
pub struct FailedTest {
    pub name: String,
    pub rows: Vec<RequestRow>,
}

/// What the report takes from the trace.
#[derive(Clone, Debug, Default)]
pub struct TraceExcerpt {
    /// The trace's time at which the network became ready, from which all times of the report count.
    pub ready_us: Option<u64>,
    /// The first ones.
    pub failed_tests: Vec<FailedTest>,
}

#[derive(Clone, Debug, Serialize)]
pub struct HostileValidator {
    pub index: u16,
    /// How often the validator acted on each behavior.
    pub action_counts: BTreeMap<Behavior, u64>,
}

#[derive(Clone, Debug, Default)]
pub struct RunInput {
    /// A shell command with the seed that was used.
    pub repeat_command: String,
    pub command_exit_code: i32,
    pub interruption: Option<Interruption>,
    pub timeline: Timeline,
    /// Those besides the command's exit code and the scheduled faults.
    pub checks: Vec<Check>,
    pub findings: FindingList,
    pub failure_level: FailureLevel,
    pub trace_excerpt: TraceExcerpt,
    /// The length of the audited log, with the records of earlier launches; 0 if it is unknown.
    pub log_record_count: u64,
    /// Both counts are `None` without an audit.
    pub forced_draw_count: Option<u64>,
    pub late_draw_count: Option<u64>,
    /// May list fewer than `late_draw_count`.
    pub late_draws: Vec<LateDraw>,
}

/// The content of `report.json`.
#[derive(Clone, Debug, Serialize)]
pub struct RunReport {
    pub format_version: u32,
    pub verdict: Verdict,
    /// One sentence about the most severe check.
    pub reason: String,
    pub repeat_command: String,
    pub command_exit_code: i32,
    pub network_id: String,
    pub seed: u64,
    pub validator_count: usize,
    pub duration_ms: u64,
    pub record_count: u64,
    pub checks: Vec<Check>,
    #[serde(flatten)]
    pub findings: FindingList,
    #[serde(skip)]
    pub(crate) failure_level: FailureLevel,
    #[serde(skip)]
    pub(crate) trace_excerpt: TraceExcerpt,
    /// Whether a test runner has shown a failed test's faults.
    #[serde(skip)]
    pub has_test_diagnostics: bool,
    pub hostile_validators: Vec<HostileValidator>,
    pub forced_draw_count: Option<u64>,
    pub late_draw_count: Option<u64>,
    pub late_draws: Vec<LateDraw>,
    #[serde(flatten)]
    pub(crate) history: RunHistory,
}

fn summarize_hostility(validator: &NodeState) -> Option<HostileValidator> {
    let action_counts = count_actions(validator);
    (!action_counts.is_empty()).then_some(HostileValidator { index: validator.index, action_counts })
}

fn count_records(samples: &[Sample]) -> u64 {
    samples.iter().map(|sample| sample.record_count).sum()
}

/// Adds the records that the audit found and no gateway reported, at the time when the gateways went down.
fn add_unsampled_records(timeline: &mut Timeline, log_record_count: u64) {
    let Some(earlier_record_count) = timeline.earlier_record_count else { return };
    let missing_count =
        log_record_count.saturating_sub(earlier_record_count + count_records(&timeline.samples));
    let last_outage = timeline.outages.iter().find(|outage| {
        outage.end_ms.is_none() && matches!(outage.cause, OutageCause::GatewayUnavailable { .. })
    });
    let time_ms = last_outage.map_or(u64::MAX, |outage| outage.start_ms);
    if let Some(sample) = timeline.samples.iter_mut().rfind(|sample| sample.start_ms <= time_ms) {
        sample.record_count += missing_count;
    }
}

/// Other users can read it, as the step of a CI job that uploads it may need to, but cannot write it under any umask.
pub fn create_report_directory(path: &Path) -> std::io::Result<()> {
    create_directories(path, READABLE_DIRECTORY_MODE)
}

impl RunReport {
    /// `state` is that of the moment when the command exited, before any fault was healed.
    pub fn new(state: &NetworkState, input: RunInput) -> Self {
        let RunInput { mut timeline, command_exit_code, .. } = input;
        add_unsampled_records(&mut timeline, input.log_record_count);
        let has_test_diagnostics = timeline.tests.iter().any(|test| test.is_failed);
        let history = RunHistory::new(timeline, 0, state.scenario.beacon_mode);
        let duration_ms = history.samples.last().map_or(0, |sample| sample.end_ms);
        let mut checks = vec![check_command(command_exit_code, input.interruption)];
        checks.extend(input.checks);
        checks.extend(history.faults.iter().filter_map(|fault| check_fault(fault, duration_ms)));
        checks.extend(check_findings(&input.findings));
        let is_failed_by_findings = input.failure_level.is_met_by(&input.findings);
        let least_verdict = if is_failed_by_findings { Verdict::Failed } else { Verdict::Passed };
        Self {
            format_version: REPORT_FORMAT_VERSION,
            verdict: checks.iter().map(|check| check.verdict).fold(least_verdict, Verdict::max),
            reason: explain_verdict(&checks, &input.findings, input.failure_level),
            repeat_command: input.repeat_command,
            command_exit_code,
            network_id: state.network_id.to_string(),
            seed: state.seed,
            validator_count: state.validators.len(),
            duration_ms,
            record_count: count_records(&history.samples),
            checks,
            findings: input.findings,
            failure_level: input.failure_level,
            trace_excerpt: input.trace_excerpt,
            has_test_diagnostics,
            hostile_validators: state.validators.iter().filter_map(summarize_hostility).collect(),
            forced_draw_count: input.forced_draw_count,
            late_draw_count: input.late_draw_count,
            late_draws: input.late_draws,
            history,
        }
    }

    /// For a check whose result is known only after the report was first written.
    pub fn add_check(&mut self, check: Check) {
        self.verdict = self.verdict.max(check.verdict);
        self.checks.push(check);
        self.reason = explain_verdict(&self.checks, &self.findings, self.failure_level);
    }

    /// Creates the directory and removes earlier reports, which would pass for those of an aborted run.
    pub fn prepare_directory(report_directory: &Path) -> std::io::Result<()> {
        create_report_directory(report_directory)?;
        FILE_NAMES.into_iter().chain([TRACE_FILE_NAME]).try_for_each(|name| {
            match std::fs::remove_file(report_directory.join(name)) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
                result => result,
            }
        })
    }

    /// Writes `report.json`, `junit.xml` and `report.html` into an existing directory.
    pub fn write_files(&self, report_directory: &Path) -> anyhow::Result<()> {
        let contents =
            [serde_json::to_string_pretty(self)?, junit::render_report(self)?, html::render_report(self)];
        FILE_NAMES.into_iter().zip(contents).try_for_each(|(name, content)| {
            let path = report_directory.join(name);
            std::fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))
        })
    }
}
