//! `wildgate down`

use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use wildgate_control::{StopScope, stop_network};

use crate::arguments::DataDirArguments;
use crate::output::{OutputArguments, print_diagnostic};

#[derive(clap::Args)]
pub struct Arguments {
    /// Stop only this machine's share of a network from `wildgate init`
    #[arg(long)]
    local: bool,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_down(Arguments { local, data_dir, output }: Arguments) -> Result<ExitCode> {
    let scope = if local { StopScope::ThisMachine } else { StopScope::AllMachines };
    let unreachable_urls = stop_network(data_dir.get_path(), scope).await?;
    for url in &unreachable_urls {
        print_diagnostic(format_args!(
            "warning: the machine at {url} did not confirm its stop; run `wildgate down --local` there"
        ));
    }
    let text = format!("The network in {} is stopped.", data_dir.get_path().display());
    output.print_result(&json!({"stopped": true, "unreachable_machines": unreachable_urls}), text)
}
