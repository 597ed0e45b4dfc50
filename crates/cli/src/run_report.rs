//! Gathers the input of the report of `wildgate run`.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use wildgate_audit::AuditReport;
use wildgate_control::control_client::FAILURE_LOGS_PATH;
use wildgate_control::timeline::{Outage, OutageCause, Sample};
use wildgate_control::{DataDir, LaunchedNetwork, NetworkSnapshot, NetworkState, NodeState, Role, Timeline};
use wildgate_directory::data_dir::{remove_empty_directory, remove_file, replace_contents};
use wildgate_findings::{FindingList, FindingName};
use wildgate_report::create_report_directory;
use wildgate_report::{
    Check, CheckKind, FailureLevel, Interruption, RunInput, RunReport, TraceExcerpt, Verdict,
};
use wildgate_types::Peer;

use crate::repeat_command::{SCENARIO_FILE_NAME, create_repeat_command};
use crate::run_checks::list_coverage_checks;

pub const SUPERVISOR_CHECK_NAME: &str = "supervisor";
const LOG_DIRECTORY_NAME: &str = "node-logs";
/// Without a report directory, a check quotes this much of a log.
const QUOTED_LOG_LINE_COUNT: usize = 5;
const LOG_TIMEOUT: Duration = Duration::from_secs(2);

pub struct FinishedRun<'a> {
    pub data_dir: &'a Path,
    pub is_resumed: bool,
    /// Set only with `--from`.
    pub round_seed: Option<u64>,
    /// Replaces the one that the run's own arguments give.
    pub repeat_command: Option<&'a str>,
    pub report_directory: Option<&'a Path>,
    pub command_exit_code: u8,
    pub interruption: Option<Interruption>,
    pub findings: &'a FindingList,
    /// The length of the log when the command started.
    pub initial_record_count: u64,
    pub failure_level: FailureLevel,
    pub trace_excerpt: TraceExcerpt,
    /// The command has read records of earlier launches. It is determined only if the command has saved none.
    pub has_read_records: bool,
    /// Why the supervisor gave no state after the command.
    pub supervisor_error: Option<anyhow::Error>,
    pub state: &'a NetworkState,
    pub timeline: &'a Timeline,
    pub audit: &'a Result<AuditReport>,
}

/// For an error that must not hide the verdict.
pub fn print_if_failed<T>(result: Result<T>) -> Option<T> {
    result.map_err(|error| crate::print_error(format!("{error:#}"))).ok()
}

/// Whether `file_name` is like `validator-1.log`.
fn is_node_log(file_name: &str) -> bool {
    let has_role = |role: Role| {
        let index = file_name.strip_prefix(&format!("{role}-")).and_then(|rest| rest.strip_suffix(".log"));
        index.is_some_and(|index| index.parse::<u16>().is_ok())
    };
    [Role::Validator, Role::Gateway, Role::Operator].into_iter().any(has_role)
}

fn describe_unusable_directory(directory: &Path) -> String {
    format!("cannot use --report-dir {}", directory.display())
}

/// Returns `directory`, which the command may have removed. Any file in it now belongs to the command.
pub fn recreate_report_directory(directory: &Path) -> Result<&Path> {
    create_report_directory(directory).with_context(|| describe_unusable_directory(directory))?;
    Ok(directory)
}

/// Creates `directory` and removes the files of an earlier run, except one that is this run's `scenario_path`.
pub fn prepare_report_directory(directory: &Path, scenario_path: Option<&Path>) -> Result<()> {
    RunReport::prepare_directory(directory).with_context(|| describe_unusable_directory(directory))?;
    let stored_scenario_path = directory.join(SCENARIO_FILE_NAME);
    if scenario_path.and_then(|path| path.canonicalize().ok()) != stored_scenario_path.canonicalize().ok() {
        remove_file(&stored_scenario_path)?;
    }
    let log_directory = directory.join(LOG_DIRECTORY_NAME);
    for entry in std::fs::read_dir(&log_directory).into_iter().flatten().flatten() {
        if is_node_log(&entry.file_name().to_string_lossy()) {
            remove_file(&entry.path())?;
        }
    }
    remove_empty_directory(&log_directory)
}

/// What is known without the supervisor: the initial `state`, and that the gateways were lost with their observations.
/// The one sample takes the records that the audit finds.
pub fn create_unobserved_snapshot(
    state: NetworkState,
    initial_record_count: u64,
    duration_ms: u64,
) -> NetworkSnapshot {
    let indexes = state.gateways.iter().map(|gateway| gateway.index).collect();
    let cause = OutageCause::NodeLost { role: Role::Gateway, indexes };
    let timeline = Timeline {
        earlier_record_count: Some(initial_record_count),
        samples: vec![Sample { end_ms: duration_ms, ..Sample::default() }],
        outages: vec![Outage { cause, start_ms: duration_ms, end_ms: None }],
        ..Timeline::default()
    };
    NetworkSnapshot { state, timeline, findings: FindingList::default(), is_stopped: true }
}

pub fn check_supervisor(consequence: &str, error: &anyhow::Error) -> Check {
    Check::new(
        CheckKind::Process,
        SUPERVISOR_CHECK_NAME,
        Verdict::Failed,
        format!("{consequence}: {error:#}"),
    )
}

fn list_promise_checks(audit: &Result<AuditReport>) -> Vec<Check> {
    let create_check =
        |name: String, verdict, detail: String| Check::new(CheckKind::Promise, name, verdict, detail);
    let convert_result = |result: &wildgate_audit::PromiseResult| {
        create_check(result.promise.to_string(), result.verdict, result.detail.clone())
    };
    match audit {
        Ok(audit) => audit.promises.iter().map(convert_result).collect(),
        Err(error) => vec![create_check("audit".to_owned(), Verdict::Inconclusive, format!("{error:#}"))],
    }
}

/// Returns the path of the copy, relative to `report_directory`.
fn copy_log(log_path: &Path, report_directory: &Path) -> Option<String> {
    let relative_path = format!("{LOG_DIRECTORY_NAME}/{}", log_path.file_name()?.display());
    create_report_directory(&report_directory.join(LOG_DIRECTORY_NAME)).ok()?;
    std::fs::copy(log_path, report_directory.join(&relative_path)).ok().map(|_| relative_path)
}

fn quote_log(log_path: &Path) -> Option<String> {
    let text = String::from_utf8_lossy(&std::fs::read(log_path).ok()?).into_owned();
    let lines: Vec<_> = text.lines().collect();
    let quote = lines[lines.len().saturating_sub(QUOTED_LOG_LINE_COUNT)..].join("\n");
    (!quote.is_empty()).then(|| format!("; its log ends with:\n{quote}"))
}

/// Copies the logs of the nodes that have failed on other machines into the data directory of the run.
pub async fn fetch_failure_logs(network: &LaunchedNetwork, state: &NetworkState) -> Result<()> {
    let is_remote =
        |node| network.get_descriptor().get_node(node).is_some_and(|entry| entry.data_dir.is_none());
    if !state.list_nodes().any(|node| node.failure.is_some() && is_remote(node.role.to_identity(node.index)))
    {
        return Ok(());
    }
    let logs =
        network.get_control().query_machines::<Vec<(Peer, String)>>(FAILURE_LOGS_PATH, LOG_TIMEOUT).await;
    for (node, text) in logs.into_iter().flatten().filter(|(node, _)| is_remote(*node)) {
        let path = DataDir::new(network.get_data_dir())?.get_log_path(node);
        replace_contents(&path, false, |file| file.write_all(text.as_bytes()))?;
    }
    Ok(())
}

/// The tests ran without a node that the scenario specifies, so their result is not about that scenario.
/// The node's log may be in a temporary directory, so the check keeps it.
fn check_process(run: &FinishedRun, node: &NodeState) -> Option<Check> {
    let failure = node.failure.as_ref()?;
    let log_path = DataDir::new(run.data_dir).ok()?.get_log_path(node.role.to_identity(node.index));
    let cause = failure.rsplit_once("; see /").map_or(failure.as_str(), |(cause, _)| cause);
    let log_file = run.report_directory.and_then(|directory| copy_log(&log_path, directory));
    let reference = match &log_file {
        Some(log_file) => format!("; see {log_file} beside the report"),
        None => quote_log(&log_path).unwrap_or_default(),
    };
    let (name, detail) =
        (format!("{} {}", node.role, node.index), format!("exited without a fault: {cause}{reference}"));
    let reason = Some(format!("A process ended without a fault: {name} ({cause})"));
    Some(Check { log_file, reason, ..Check::new(CheckKind::Process, name, Verdict::Inconclusive, detail) })
}

pub fn create_report(run: &FinishedRun) -> Result<RunReport> {
    let draws = run.audit.as_ref().ok().and_then(|audit| audit.run_draws.as_ref());
    let mut checks = list_promise_checks(run.audit);
    checks.extend(run.state.list_nodes().filter_map(|node| check_process(run, node)));
    checks.extend(
        run.supervisor_error
            .as_ref()
            .map(|error| check_supervisor("the run's findings, faults and chart are lost", error)),
    );
    checks.extend(list_coverage_checks(run));
    let mut findings = run.findings.clone();
    if let Ok(audit) = run.audit {
        // The trace lacks the draws of embedded clients.
        findings.merge_group(FindingName::RepeatedDrawId, &audit.findings);
    }
    let resumed_data_dir = run.is_resumed.then_some(run.data_dir);
    Ok(RunReport::new(
        run.state,
        RunInput {
            repeat_command: match run.repeat_command {
                Some(command) => command.to_owned(),
                None => {
                    create_repeat_command(run.state, run.round_seed, resumed_data_dir, run.report_directory)?
                }
            },
            command_exit_code: run.command_exit_code.into(),
            timeline: run.timeline.clone(),
            checks,
            log_record_count: run.audit.as_ref().map_or(0, |audit| audit.record_count),
            interruption: run.interruption.clone(),
            findings,
            failure_level: run.failure_level,
            trace_excerpt: run.trace_excerpt.clone(),
            forced_draw_count: draws.map(|draws| draws.forced_count),
            late_draw_count: draws.map(|draws| draws.late_count),
            late_draws: draws.map(|draws| draws.late.clone()).unwrap_or_default(),
        },
    ))
}
