//! Reads the failures of a run from its directory.

use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use itertools::Itertools;
use serde::Deserialize;
use tempfile::TempDir;

use crate::failure::{Failure, Group, KnownOutput, parse_junit};
use crate::schedule::Schedule;

pub const OUTPUT_FILE_NAME: &str = "output.log";
/// What `wildgate run` itself prints, which must not pass for a message of the app.
pub const RUN_LOG_NAME: &str = "wildgate.log";
pub const JUNIT_FILE_NAME: &str = "tests.xml";
const QUOTED_LINE_COUNT: usize = 30;

#[derive(Clone)]
pub struct RunResult {
    pub schedule: Schedule,
    /// Sorted by their groups.
    pub failures: Vec<Failure>,
    pub duration: Duration,
    /// Has the command's output and the reports of `wildgate run`.
    pub directory: Rc<TempDir>,
    pub command_exit_code: i32,
    pub is_trace_complete: bool,
    /// The part of `duration` that neither the faults nor a correct app's backoff can explain.
    pub excess_duration: Duration,
}

impl RunResult {
    /// A correct app may exceed its test's timeout under a long delay.
    pub fn is_timeout_explained(&self) -> bool {
        self.schedule.has_long_delay() && self.excess_duration.is_zero()
    }

    /// Whether the delays of its faults may be too short to explain a timeout.
    pub fn may_be_hang(&self) -> bool {
        !self.excess_duration.is_zero() || self.schedule.is_mild_per_key()
    }

    /// A possible timeout also repeats a timeout, so that its run does not count as a passed replay.
    pub fn find_failure(&self, group: &Group) -> Option<&Failure> {
        let mut failures = self.failures.iter();
        (failures.clone().find(|failure| failure.group == *group))
            .or_else(|| failures.find(|failure| *group == Group::Timeout && failure.group.may_be_timeout()))
    }
}

/// The fields of `report.json` that tell a failure.
#[derive(Deserialize)]
struct RunReport {
    command_exit_code: i32,
    finding_counts: BTreeMap<String, u64>,
    unchecked_request_count: u64,
    checks: Vec<Check>,
}

pub struct RunOutcome {
    pub failures: Vec<Failure>,
    pub command_exit_code: i32,
    pub is_trace_complete: bool,
}

#[derive(Deserialize)]
struct Check {
    kind: String,
    name: String,
    verdict: String,
    detail: String,
}

pub fn read_text(path: &Path) -> String {
    String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned()
}

pub fn quote_output(path: &Path) -> String {
    read_text(path).lines().tail(QUOTED_LINE_COUNT).join("\n")
}

/// `hang` is the message for a command that was ended at its timeout.
pub fn read_failures(
    directory: &Path,
    known_output: &KnownOutput,
    hang: Option<String>,
) -> Result<RunOutcome> {
    let Ok(report) = serde_json::from_str::<RunReport>(&read_text(&directory.join("report.json"))) else {
        bail!(
            "`wildgate run` wrote no report; its output ends with:\n{}",
            quote_output(&directory.join(RUN_LOG_NAME))
        );
    };
    // The command then fails whatever the app does.
    if let Some(check) = report.checks.iter().find(|check| check.name == "supervisor") {
        bail!("its supervisor failed: {}", check.detail);
    }
    let exit_code = report.command_exit_code;
    let mut failures = match hang {
        Some(message) => vec![Failure::new(Group::Timeout, message)],
        None if exit_code == 0 => Vec::new(),
        None => parse_junit(&read_text(&directory.join(JUNIT_FILE_NAME))),
    };
    if failures.is_empty() && exit_code != 0 {
        failures.push(known_output.find_failure(&read_text(&directory.join(OUTPUT_FILE_NAME)), exit_code));
    }
    // A test that fails or times out abandons its open requests, whatever the cause.
    let findings =
        report.finding_counts.into_keys().filter(|name| exit_code == 0 || !name.starts_with("abandoned_"));
    failures
        .extend(findings.map(|name| Failure::new(Group::Finding(name.clone()), format!("finding {name}"))));
    for Check { kind, name, verdict, detail } in report.checks {
        if kind == "promise" && verdict == "failed" {
            let message = format!("the network broke its promise `{name}`: {detail}");
            failures.push(Failure::new(Group::BrokenPromise(name), message));
        }
    }
    failures.sort_by(|left, right| left.group.cmp(&right.group));
    Ok(RunOutcome {
        failures,
        command_exit_code: exit_code,
        is_trace_complete: report.unchecked_request_count == 0,
    })
}
