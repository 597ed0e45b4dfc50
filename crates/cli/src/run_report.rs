//! Gathers the input of the report of `wildgate run`.

use std::path::Path;

use anyhow::Result;
use wildgate_audit::AuditReport;
use wildgate_control::{DataDir, NetworkState, NodeState, Timeline};
use wildgate_findings::{FindingList, FindingName};
use wildgate_report::{Check, CheckKind, Interruption, RunInput, RunReport, Verdict};

use crate::repeat_command::create_repeat_command;
use crate::run_checks::list_coverage_checks;

const LOG_DIRECTORY_NAME: &str = "node-logs";
/// Without a report directory, a check quotes this much of a log.
const QUOTED_LOG_LINE_COUNT: usize = 5;

pub struct FinishedRun<'a> {
    pub data_dir: &'a Path,
    pub is_resumed: bool,
    pub report_directory: Option<&'a Path>,
    pub command_exit_code: u8,
    pub interruption: Option<Interruption>,
    pub findings: &'a FindingList,
    /// The length of the log when the command started.
    pub initial_record_count: u64,
    pub fails_on_findings: bool,
    pub state: &'a NetworkState,
    pub timeline: &'a Timeline,
    pub audit: &'a Result<AuditReport>,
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
    std::fs::create_dir_all(report_directory.join(LOG_DIRECTORY_NAME)).ok()?;
    std::fs::copy(log_path, report_directory.join(&relative_path)).ok().map(|_| relative_path)
}

fn quote_log(log_path: &Path) -> Option<String> {
    let text = String::from_utf8_lossy(&std::fs::read(log_path).ok()?).into_owned();
    let lines: Vec<_> = text.lines().collect();
    let quote = lines[lines.len().saturating_sub(QUOTED_LOG_LINE_COUNT)..].join("\n");
    (!quote.is_empty()).then(|| format!("; its log ends with:\n{quote}"))
}

/// The tests ran without a node that the scenario specifies, so their result is not about that scenario.
/// The node's log may be in a temporary directory, so the check keeps it.
fn check_process(run: &FinishedRun, node: &NodeState) -> Option<Check> {
    let failure = node.failure.as_ref()?;
    let log_path = DataDir::new(run.data_dir).ok()?.get_log_path(node.role.to_identity(node.index));
    let cause = failure.strip_suffix(&format!("; see {}", log_path.display())).unwrap_or(failure);
    let log_file = run.report_directory.and_then(|directory| copy_log(&log_path, directory));
    let reference = match &log_file {
        Some(log_file) => format!("; see {log_file} beside the report"),
        None => quote_log(&log_path).unwrap_or_default(),
    };
    let (name, detail) =
        (format!("{} {}", node.role, node.index), format!("exited without a fault: {cause}{reference}"));
    Some(Check { log_file, ..Check::new(CheckKind::Process, name, Verdict::Inconclusive, detail) })
}

pub fn create_report(run: &FinishedRun) -> Result<RunReport> {
    let draws = run.audit.as_ref().map(|audit| audit.draws.clone()).unwrap_or_default();
    let mut checks = list_promise_checks(run.audit);
    checks.extend(run.state.list_nodes().filter_map(|node| check_process(run, node)));
    checks.extend(list_coverage_checks(run));
    let mut findings = run.findings.clone();
    if let Ok(audit) = run.audit {
        // A gateway remembers only the latest ids.
        findings.merge_group(FindingName::RepeatedDrawId, &audit.findings);
    }
    let resumed_data_dir = run.is_resumed.then_some(run.data_dir);
    Ok(RunReport::new(
        run.state,
        RunInput {
            repeat_command: create_repeat_command(run.state, resumed_data_dir, run.report_directory)?,
            command_exit_code: run.command_exit_code.into(),
            timeline: run.timeline.clone(),
            checks,
            log_record_count: run.audit.as_ref().map_or(0, |audit| audit.record_count),
            interruption: run.interruption,
            findings,
            fails_on_findings: run.fails_on_findings,
            forced_draw_count: draws.forced_count,
            late_draw_count: draws.late_count,
            late_draws: draws.late,
        },
    ))
}
