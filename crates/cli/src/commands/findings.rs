//! `wildgate findings`

use std::fmt;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde::Serialize;
use wildgate_control::NetworkOptions;
use wildgate_findings::{FindingList, check_trace_file};

use super::run::{FINDINGS_EXIT_CODE, INCONCLUSIVE_EXIT_CODE};
use crate::arguments::TargetArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// Only the findings on this record key; a trailing * matches a prefix
    #[arg(long)]
    key: Option<String>,
    /// Check this trace.jsonl instead of a running network
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Check the trace with the [findings] table of this scenario [default: that of its recording]
    #[arg(long, value_name = "FILE", requires = "trace")]
    scenario: Option<String>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct FindingReport(FindingList);

impl fmt::Display for FindingReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}findings about the app: {}", self.0, self.0.count_findings())?;
        if let count @ 1.. = self.0.count_suspected() {
            write!(formatter, "; suspected: {count}")?;
        }
        match self.0.unchecked_request_count {
            0 => Ok(()),
            count => write!(formatter, "; requests that could not be checked: {count}"),
        }
    }
}

fn check_file(path: &Path, scenario: Option<String>, key: Option<&str>) -> Result<FindingList> {
    let read_settings = |scenario| {
        NetworkOptions { scenario: Some(scenario), ..NetworkOptions::default() }.read_finding_settings()
    };
    let settings = scenario.map(read_settings).transpose()?;
    let check_lines = || anyhow::Ok(check_trace_file(BufReader::new(File::open(path)?), settings, key)?);
    check_lines().with_context(|| format!("cannot read {}", path.display()))
}

pub async fn run_findings(Arguments { key, trace, scenario, target, output }: Arguments) -> Result<ExitCode> {
    let list = match trace {
        Some(path) => check_file(&path, scenario, key.as_deref())?,
        None => target.connect_control().await?.list_findings(key.as_deref()).await?,
    };
    let exit_code = match (list.count_findings(), list.unchecked_request_count) {
        (0, 0) => 0,
        (0, _) => INCONCLUSIVE_EXIT_CODE,
        _ => FINDINGS_EXIT_CODE,
    };
    output.print_verdict(&FindingReport(list), exit_code)
}
