//! `wildgate init`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use wildgate_control::{InitOptions, InitSummary, init_network};
use wildgate_snapshot::init_from_snapshot;

use crate::arguments::DataDirArguments;
use crate::output::{OutputArguments, print_diagnostic};

#[derive(clap::Args)]
pub struct Arguments {
    /// Start with the records and keys of a file from `wildgate snapshot`; --scenario and --hostile replace its faults
    #[arg(long = "from", value_name = "FILE")]
    snapshot: Option<PathBuf>,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    options: InitOptions,
}

pub fn run_init(Arguments { snapshot, data_dir, output, options }: Arguments) -> Result<ExitCode> {
    let summary = match snapshot {
        Some(snapshot) => init_from_snapshot(&snapshot, data_dir.get_path(), &options)?,
        None => init_network(data_dir.get_path(), &options)?,
    };
    summary.warnings.iter().for_each(|warning| print_diagnostic(format_args!("warning: {warning}")));
    let InitSummary { seed, first_port, last_port, block_interval_ms, directories, gateway_url, .. } =
        &summary;
    let directory = data_dir.get_path().display();
    let text = format!(
        "Wrote {} machine directories to {directory} (seed {seed}, block interval {block_interval_ms} ms).\n\
         Copy {directory}/HOST to each machine, allow TCP ports {first_port} to {last_port} between them, and run there:\n  \
         wildgate up --detach --host HOST --data-dir DIR\nThe gateway will be at {gateway_url}.",
        directories.len()
    );
    output.print_result(&summary, text)
}
