//! The result of `wildgate explore`, and the files that hold it.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};
use serde::Serialize;

use crate::format::{escape_forbidden_characters, format_count, format_seconds};
use crate::{Verdict, html};

const FORMAT_VERSION: u32 = 1;
pub const FAILURES_FILE_NAME: &str = "failures.json";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum FailureStatus {
    #[strum(to_string = "reproduced")]
    Reproduced,
    /// No replay has failed, or none that ran alone.
    #[strum(to_string = "not reproduced")]
    NotReproduced,
    /// The time limit or `--max-shrinks` was reached first, or the runs do not show whether the app is at fault.
    #[default]
    #[strum(to_string = "undecided")]
    Undecided,
    /// A test has timed out, and the faults' delays or the machine's load may explain that.
    #[strum(to_string = "timeout, not counted")]
    Timeout,
}

#[derive(Clone, Debug, Serialize)]
pub struct ExploredFailure {
    pub status: FailureStatus,
    /// Why `status` is inconclusive, and the remedy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub note: Option<&'static str>,
    pub message: String,
    /// The further failures and findings of the same run.
    pub other_messages: Vec<String>,
    /// The failed tests of that run, if the command wrote a JUnit file.
    pub tests: Vec<String>,
    pub faults: Vec<String>,
    pub initial_fault_count: usize,
    /// The runs of the search that had this failure.
    pub search_run_count: usize,
    pub replay_count: usize,
    pub failed_replay_count: usize,
    /// This and `run_directory` are relative to the report directory.
    pub scenario_file: String,
    pub run_directory: String,
    pub repeat_command: String,
}

impl ExploredFailure {
    pub fn describe_replays(&self) -> String {
        match self.replay_count {
            0 => format!("Failed in {} of the search.", format_count(self.search_run_count as u64, "run")),
            count => format!("Failed in {} of {count} replays.", self.failed_replay_count),
        }
    }

    pub(crate) fn get_verdict(&self) -> Verdict {
        match self.status {
            FailureStatus::Reproduced => Verdict::Failed,
            FailureStatus::NotReproduced | FailureStatus::Undecided => Verdict::Inconclusive,
            FailureStatus::Timeout => Verdict::Passed,
        }
    }
}

impl fmt::Display for ExploredFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = vec![format!("{} ({}): {}", self.run_directory, self.status, self.message)];
        lines.extend(self.other_messages.iter().take(3).map(|message| format!("also: {message}")));
        lines.extend(self.faults.iter().map(|fault| format!("fault: {fault}")));
        lines.extend(self.faults.is_empty().then(|| "It needs no fault.".to_owned()));
        lines.extend(self.note.map(String::from));
        lines.push(format!("{} Repeat it with: {}", self.describe_replays(), self.repeat_command));
        formatter.write_str(&escape_forbidden_characters(&lines.join("\n  ")))
    }
}

/// The content of `failures.json`, besides `format_version` and `verdict`.
#[derive(Clone, Debug, Serialize)]
#[serde(remote = "Self")]
pub struct Exploration {
    pub seed: u64,
    pub duration_ms: u64,
    pub schedule_count: usize,
    /// The schedules that ran within the time limit.
    pub searched_count: usize,
    /// The schedules whose network did not start, or lost its supervisor or a part of its trace.
    pub unchecked_count: usize,
    /// With the replays.
    pub run_count: usize,
    pub is_interrupted: bool,
    pub failures: Vec<ExploredFailure>,
}

impl Exploration {
    pub const FILE_NAMES: [&str; 3] = [FAILURES_FILE_NAME, "junit.xml", "report.html"];

    fn is_incomplete(&self) -> bool {
        self.is_interrupted || self.searched_count == 0 || self.unchecked_count > 0
    }

    pub fn get_verdict(&self) -> Verdict {
        let least_verdict = if self.is_incomplete() { Verdict::Inconclusive } else { Verdict::Passed };
        self.failures.iter().map(ExploredFailure::get_verdict).fold(least_verdict, Verdict::max)
    }

    pub(crate) fn describe_search(&self) -> String {
        let count =
            self.failures.iter().filter(|failure| failure.status == FailureStatus::Reproduced).count();
        let remainder = match (self.is_interrupted, self.searched_count < self.schedule_count) {
            (true, _) => " The search was interrupted.",
            (false, _) if self.unchecked_count > 0 => &format!(" {} had no result.", self.unchecked_count),
            (false, true) => " A higher --time-limit runs the others.",
            (false, false) => "",
        };
        format!(
            "{} reproduced in {}, with seed {}. {} of {} ran.{remainder}",
            format_count(count as u64, "failure"),
            format_seconds(self.duration_ms),
            self.seed,
            self.searched_count,
            format_count(self.schedule_count as u64, "schedule"),
        )
    }

    fn render_junit(&self) -> anyhow::Result<String> {
        let create_case = |name: &str, mut status: TestCaseStatus, message: &str, description: String| {
            status.set_message(escape_forbidden_characters(message)).set_description(description);
            let mut case = TestCase::new(name, status);
            case.set_classname("wildgate.explore");
            case
        };
        let search_status = match self.is_incomplete() {
            true => TestCaseStatus::non_success(NonSuccessKind::Error),
            false => TestCaseStatus::success(),
        };
        let mut suite = TestSuite::new("wildgate explore");
        suite.set_time(Duration::from_millis(self.duration_ms));
        suite.add_test_case(create_case(
            "search",
            search_status,
            &self.describe_search(),
            self.describe_search(),
        ));
        suite.add_test_cases(self.failures.iter().map(|failure| {
            let status = match failure.get_verdict() {
                Verdict::Failed => TestCaseStatus::non_success(NonSuccessKind::Failure),
                Verdict::Inconclusive => TestCaseStatus::non_success(NonSuccessKind::Error),
                Verdict::Passed => TestCaseStatus::skipped(),
            };
            create_case(&failure.run_directory, status, &failure.message, failure.to_string())
        }));
        Ok(Report::new("wildgate").add_test_suite(suite).to_string()?)
    }

    /// Writes `failures.json`, `junit.xml` and `report.html` into an existing directory.
    pub fn write_files(&self, report_directory: &Path) -> anyhow::Result<()> {
        let contents =
            [serde_json::to_string_pretty(self)?, self.render_junit()?, html::render_exploration(self)];
        Self::FILE_NAMES.into_iter().zip(contents).try_for_each(|(name, content)| {
            let path = report_directory.join(name);
            std::fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))
        })
    }
}

impl Serialize for Exploration {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Document<'a> {
            format_version: u32,
            verdict: Verdict,
            #[serde(flatten, with = "Exploration")]
            fields: &'a Exploration,
        }
        Document { format_version: FORMAT_VERSION, verdict: self.get_verdict(), fields: self }
            .serialize(serializer)
    }
}

impl fmt::Display for Exploration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.failures.iter().try_for_each(|failure| writeln!(formatter, "{failure}\n"))?;
        write!(formatter, "explore {}: {}", self.get_verdict(), self.describe_search())
    }
}
