//! The checks of a run, and the sentence that explains its verdict.

use std::cmp::Reverse;

use serde::Serialize;
use wildgate_api::activity::SelectedRequest;
pub use wildgate_control::Verdict;
use wildgate_findings::FindingList;

use crate::FailureLevel;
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
    Finding,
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
    /// The run's reason if this is its most severe check, where that does not follow from `kind`. It has no period.
    #[serde(skip)]
    pub reason: Option<String>,
    /// One line for each request that the fault selected.
    #[serde(skip)]
    pub requests: Vec<String>,
}

impl Check {
    pub fn new(
        kind: CheckKind,
        name: impl Into<String>,
        verdict: Verdict,
        detail: impl Into<String>,
    ) -> Self {
        Self {
            kind,
            name: name.into(),
            verdict,
            detail: detail.into(),
            log_file: None,
            reason: None,
            requests: Vec::new(),
        }
    }

    #[must_use]
    pub fn with_reason(self, reason: impl Into<String>) -> Self {
        Self { reason: Some(reason.into()), ..self }
    }
}

/// Why the command did not run to its own end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// With the error of the attempt.
    NotStarted(String),
    Signal(i32),
    NetworkStopped,
}

pub(super) fn check_command(exit_code: i32, interruption: Option<Interruption>) -> Check {
    let create_check = |verdict, detail: String| Check::new(CheckKind::Command, "exit code", verdict, detail);
    match interruption {
        Some(Interruption::NotStarted(cause)) => {
            create_check(Verdict::Failed, format!("the command was not started: {cause}"))
                .with_reason("Your command could not be started")
        }
        Some(Interruption::Signal(signal)) => {
            create_check(Verdict::Failed, format!("signal {signal} interrupted the command"))
                .with_reason(format!("Signal {signal} interrupted the run before your command finished"))
        }
        Some(Interruption::NetworkStopped) => {
            create_check(Verdict::Failed, "the network was stopped while the command ran".to_owned())
                .with_reason("The network was stopped before your command finished")
        }
        None => {
            let verdict = if exit_code == 0 { Verdict::Passed } else { Verdict::Failed };
            create_check(verdict, format!("the command exited with code {exit_code}"))
        }
    }
}

pub(super) fn check_findings(findings: &FindingList) -> Option<Check> {
    let count = format_count(Some(findings.unchecked_request_count).filter(|count| *count > 0)?, "request");
    let detail = format!(
        "at least {count} could not be checked: a part of the trace was lost with a machine or in a full buffer"
    );
    let check = Check::new(CheckKind::Finding, "requests", Verdict::Inconclusive, detail);
    Some(check.with_reason("The run could not check all requests for findings"))
}

fn describe_request((request, time_ms): (&SelectedRequest, &u64)) -> String {
    let SelectedRequest { key, kind, idempotency_key, position, test, .. } = request;
    let texts = [("test", test), ("key", key), ("kind", kind), ("Idempotency-Key", idempotency_key)];
    let mut fields = vec![format!("at {}", format_seconds(*time_ms))];
    fields.extend(texts.into_iter().filter_map(|(name, text)| Some(format!("{name} {:?}", text.as_ref()?))));
    fields.extend(position.map(|position| format!("position {position}")));
    fields.join(", ")
}

pub(super) fn check_fault(fault: &FaultSummary, duration_ms: u64) -> Option<Check> {
    let Some(request_count) = fault.request_count else { return check_scheduled_fault(fault, duration_ms) };
    let (verdict, detail) = match request_count {
        0 if fault.is_unmatched => (Verdict::Inconclusive, "selected no request".to_owned()),
        _ => (Verdict::Passed, format!("selected {}", format_count(request_count, "request"))),
    };
    let check = Check::new(CheckKind::Fault, &fault.description, verdict, detail);
    let requests =
        fault.selected_requests.iter().zip(&fault.selection_times_ms).map(describe_request).collect();
    Some(Check { requests, ..check.with_reason("A fault selected no request, so the run did not test it") })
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

fn explain_check(check: &Check) -> String {
    let name = &check.name;
    check.reason.clone().unwrap_or_else(|| match (check.kind, check.verdict) {
        (CheckKind::Promise, Verdict::Failed) => format!("The network broke a promise: {name}"),
        (CheckKind::Promise, _) => format!("The audit could not check a promise: {name}"),
        (CheckKind::Command, _) => "Your command failed".to_owned(),
        (CheckKind::Process, _) => format!("A process ended without a fault: {name}"),
        _ => "A fault never fired, so the run did not test it".to_owned(),
    })
}

/// A lost process comes first, because it can make a correct command fail, as when the disk is full.
fn explain_failed_command(checks: &[Check]) -> String {
    let find_problem =
        |kind| checks.iter().find(|check| check.kind == kind && check.verdict != Verdict::Passed);
    match (find_problem(CheckKind::Process), find_problem(CheckKind::Promise)) {
        (Some(process), _) => format!("{}. That may be why your command failed", explain_check(process)),
        (None, Some(_)) => "Your command failed".to_owned(),
        (None, None) => "Your command failed; the network kept every promise".to_owned(),
    }
}

pub(super) fn explain_verdict(
    checks: &[Check],
    findings: &FindingList,
    failure_level: FailureLevel,
) -> String {
    let most_severe = sort_by_severity(checks).into_iter().find(|check| check.verdict != Verdict::Passed);
    let reason = match most_severe {
        None => "Your command passed, and the network kept every promise".to_owned(),
        Some(Check { kind: CheckKind::Command, reason: None, .. }) => explain_failed_command(checks),
        Some(check) => explain_check(check),
    };
    let counts = [(findings.count_findings(), "finding"), (findings.count_suspected(), "suspected finding")];
    let counts =
        counts.into_iter().filter(|(count, _)| *count > 0).map(|(count, noun)| format_count(count, noun));
    let counts = Vec::from_iter(counts);
    let sentence = format!("The run has {} about your app", counts.join(" and "));
    match most_severe.map(|check| check.verdict) {
        _ if counts.is_empty() => format!("{reason}."),
        Some(Verdict::Failed) => format!("{reason}. {sentence}."),
        _ if failure_level.is_met_by(findings) => {
            format!("{sentence}, so --fail-on-findings fails it. {reason}.")
        }
        _ => format!("{sentence}. {reason}."),
    }
}
