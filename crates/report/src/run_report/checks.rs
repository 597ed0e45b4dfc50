//! The checks of a run, and the sentence that explains its verdict.

use std::cmp::Reverse;

use serde::Serialize;
pub use wildgate_control::Verdict;

use crate::format::{format_count, format_seconds};
use crate::history::FaultSummary;

/// Among checks of one verdict, an earlier kind explains the later ones: lost data makes tests fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum CheckKind {
    Promise,
    Command,
    Process,
    Fault,
}

#[derive(Clone, Debug, Serialize)]
pub struct Check {
    pub kind: CheckKind,
    pub name: String,
    pub verdict: Verdict,
    pub detail: String,
    /// A file that explains the verdict, relative to the report directory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_file: Option<String>,
}

impl Check {
    pub fn new(
        kind: CheckKind,
        name: impl Into<String>,
        verdict: Verdict,
        detail: impl Into<String>,
    ) -> Self {
        Self { kind, name: name.into(), verdict, detail: detail.into(), log_file: None }
    }
}

pub(super) fn check_command(exit_code: i32) -> Check {
    let verdict = if exit_code == 0 { Verdict::Passed } else { Verdict::Failed };
    Check::new(CheckKind::Command, "exit code", verdict, format!("the command exited with code {exit_code}"))
}

pub(super) fn check_fault(fault: &FaultSummary, duration_ms: u64) -> Option<Check> {
    let Some(request_count) = fault.request_count else { return check_scheduled_fault(fault, duration_ms) };
    let (verdict, detail) = match request_count {
        0 if fault.is_unmatched => (Verdict::Inconclusive, "selected no request".to_owned()),
        _ => (Verdict::Passed, format!("selected {}", format_count(request_count, "request"))),
    };
    Some(Check::new(CheckKind::Fault, &fault.description, verdict, detail))
}

/// A run that ended before a scheduled fault says nothing about that fault.
fn check_scheduled_fault(fault: &FaultSummary, duration_ms: u64) -> Option<Check> {
    let name = format!("{} at {}", fault.description, format_seconds(fault.scheduled_ms?));
    let (verdict, detail) = match fault.start_ms {
        Some(start_ms) => (Verdict::Passed, format!("fired at {}", format_seconds(start_ms))),
        None => {
            let duration = format_seconds(duration_ms);
            let cause = fault.unfired_reason.as_ref().map(|reason| format!(", because {reason}"));
            let cause = cause.unwrap_or_default();
            (Verdict::Inconclusive, format!("never fired{cause}; the command exited at {duration}"))
        }
    };
    Some(Check::new(CheckKind::Fault, name, verdict, detail))
}

pub(crate) fn sort_by_severity(checks: &[Check]) -> Vec<&Check> {
    let mut checks = Vec::from_iter(checks);
    checks.sort_by_key(|check| (Reverse(check.verdict), check.kind));
    checks
}

pub(super) fn explain_verdict(checks: &[Check], finding_count: usize) -> String {
    let has_kept_promises =
        checks.iter().all(|check| check.kind != CheckKind::Promise || check.verdict == Verdict::Passed);
    let most_severe = sort_by_severity(checks).into_iter().find(|check| check.verdict != Verdict::Passed);
    let reason = match most_severe.map(|check| (check.kind, check.verdict, &check.name)) {
        None => "Your command passed, and the network kept every promise".to_owned(),
        Some((CheckKind::Promise, Verdict::Failed, name)) => format!("The network broke a promise: {name}"),
        Some((CheckKind::Promise, _, name)) => format!("The audit could not check a promise: {name}"),
        Some((CheckKind::Command, Verdict::Failed, _)) if has_kept_promises => {
            "Your command failed; the network kept every promise".to_owned()
        }
        Some((CheckKind::Command, Verdict::Failed, _)) => "Your command failed".to_owned(),
        Some((CheckKind::Command, ..)) => "Your command did not finish".to_owned(),
        Some((CheckKind::Process, _, name)) => format!("A process ended without a fault: {name}"),
        Some((CheckKind::Fault, ..)) => "A fault never fired, so the run did not test it".to_owned(),
    };
    let findings = format!("The run has {} about your app.", format_count(finding_count as u64, "finding"));
    match (finding_count, most_severe.map(|check| check.verdict)) {
        (0, _) => format!("{reason}."),
        (_, Some(Verdict::Failed)) => format!("{reason}. {findings}"),
        _ => format!("{findings} {reason}."),
    }
}
