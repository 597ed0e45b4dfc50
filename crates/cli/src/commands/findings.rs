//! `wildgate findings`

use std::fmt;
use std::process::ExitCode;

use anyhow::Result;
use serde::Serialize;
use wildgate_findings::FindingList;

use super::run::{FINDINGS_EXIT_CODE, INCONCLUSIVE_EXIT_CODE};
use crate::arguments::TargetArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// Only the findings on this record key; a trailing * matches a prefix
    #[arg(long)]
    key: Option<String>,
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
        match self.0.unchecked_request_count {
            0 => Ok(()),
            count => write!(formatter, "; requests that could not be checked: {count}"),
        }
    }
}

pub async fn run_findings(Arguments { key, target, output }: Arguments) -> Result<ExitCode> {
    let list = target.connect_control().await?.list_findings(key.as_deref()).await?;
    let exit_code = match (list.count_findings(), list.unchecked_request_count) {
        (0, 0) => 0,
        (0, _) => INCONCLUSIVE_EXIT_CODE,
        _ => FINDINGS_EXIT_CODE,
    };
    output.print_verdict(&FindingReport(list), exit_code)
}
