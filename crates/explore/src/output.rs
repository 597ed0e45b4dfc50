//! The scenario file of each failure, and the reports of one run that has it.

use std::path::Path;

use anyhow::{Context, Result};
use itertools::Itertools;
use wildgate_report::create_report_directory;
use wildgate_report::{Exploration, ExploredFailure, FAILURES_FILE_NAME};
use wildgate_scenario::Fault;

use crate::run_result::{OUTPUT_FILE_NAME, RUN_LOG_NAME};
use crate::runner::Runner;
use crate::shrink::ShrunkFailure;

const RUN_FILE_NAMES: [&str; 5] =
    [OUTPUT_FILE_NAME, RUN_LOG_NAME, "report.html", "report.json", "trace.jsonl"];

fn create_directory(directory: &Path) -> Result<()> {
    create_report_directory(directory)
        .with_context(|| format!("cannot use --report-dir {}", directory.display()))
}

/// Creates `directory` and removes the files of an earlier exploration, except one that is this one's `scenario_path`.
pub fn prepare_directory(directory: &Path, scenario_path: Option<&Path>) -> Result<()> {
    create_directory(directory)?;
    let scenario_path = scenario_path.and_then(|path| path.canonicalize().ok());
    let list: serde_json::Value =
        serde_json::from_slice(&std::fs::read(directory.join(FAILURES_FILE_NAME)).unwrap_or_default())
            .unwrap_or_default();
    for number in 1..=list["failures"].as_array().map_or(0, Vec::len) {
        let run_directory = directory.join(format!("failure-{number}"));
        let failure_path = run_directory.with_extension("toml");
        if failure_path.canonicalize().ok() != scenario_path {
            wildgate_directory::data_dir::remove_file(&failure_path)?;
        }
        RUN_FILE_NAMES
            .iter()
            .try_for_each(|name| wildgate_directory::data_dir::remove_file(&run_directory.join(name)))?;
        wildgate_directory::data_dir::remove_empty_directory(&run_directory)?;
    }
    Exploration::FILE_NAMES
        .iter()
        .try_for_each(|name| wildgate_directory::data_dir::remove_file(&directory.join(name)))
}

pub fn write_failures(
    runner: &Runner,
    directory: &Path,
    failures: Vec<ShrunkFailure>,
) -> Result<Vec<ExploredFailure>> {
    create_directory(directory)?;
    let write_numbered = |(failure, number): (ShrunkFailure, usize)| {
        write_failure(runner, directory, &format!("failure-{number}"), failure)
            .with_context(|| format!("cannot write failure-{number} in {}", directory.display()))
    };
    failures.into_iter().zip(1..).map(write_numbered).collect()
}

fn write_failure(
    runner: &Runner,
    directory: &Path,
    name: &str,
    shrunk: ShrunkFailure,
) -> Result<ExploredFailure> {
    let (result, scenario_file) = (&shrunk.result, format!("{name}.toml"));
    let scenario_path = directory.join(&scenario_file);
    let main_failure = result.find_failure(&shrunk.group).context("the run lacks its own failure")?;
    let other_failures = result.failures.iter().filter(|failure| failure.group != main_failure.group);
    let mut faults = result.schedule.describe_faults()?;
    // Every run has the faults of `--scenario`.
    if faults.is_empty() {
        faults.extend(runner.scenario.faults.iter().map(Fault::describe_effect));
    }
    let failure = ExploredFailure {
        status: shrunk.status,
        note: shrunk.note,
        message: main_failure.message.clone(),
        other_messages: other_failures
            .dedup_by(|left, right| left.group == right.group)
            .map(|failure| failure.message.clone())
            .collect(),
        tests: result.failures.iter().filter_map(|failure| failure.test.clone()).collect(),
        faults,
        initial_fault_count: shrunk.initial_fault_count,
        search_run_count: shrunk.search_run_count,
        replay_count: shrunk.replay_count,
        failed_replay_count: shrunk.failed_replay_count,
        scenario_file,
        run_directory: name.to_owned(),
        repeat_command: runner
            .command
            .format_repeat_command(&scenario_path.to_string_lossy(), shrunk.test.as_deref())?,
    };
    // A line break or a control character would end the comment.
    let comments = [&failure.message, &failure.describe_replays(), &failure.repeat_command]
        .map(|text| format!("# {}\n", text.replace(char::is_control, " ")));
    std::fs::write(scenario_path, comments.concat() + &result.schedule.format_scenario(&runner.scenario)?)?;
    create_report_directory(&directory.join(name))?;
    // A run that was ended at its timeout may have no trace.
    for file_name in RUN_FILE_NAMES.into_iter().filter(|name| result.directory.path().join(name).exists()) {
        std::fs::copy(result.directory.path().join(file_name), directory.join(name).join(file_name))?;
    }
    Ok(failure)
}
