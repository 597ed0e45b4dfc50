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
    let has_directory = data_dir.get_path().exists();
    let unreachable_urls = stop_network(data_dir.get_path(), scope).await?;
    for url in &unreachable_urls {
        print_diagnostic(format_args!(
            "warning: the machine at {url} did not confirm its stop; run `wildgate down --local` there"
        ));
    }
    let (is_stopped, directory) = (unreachable_urls.is_empty(), data_dir.get_path().display());
    let text = match unreachable_urls.len() {
        0 if !has_directory => format!("No network was stopped, because {directory} does not exist."),
        0 => format!("The network in {directory} is stopped."),
        count => format!("The network in {directory} may still run on {count} of its machines."),
    };
    let result =
        output.print_result(&json!({"stopped": is_stopped, "unreachable_machines": unreachable_urls}), text);
    if is_stopped { result } else { Ok(ExitCode::FAILURE) }
}
