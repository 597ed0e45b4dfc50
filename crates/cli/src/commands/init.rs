//! `wildgate init`

use std::process::ExitCode;

use anyhow::Result;
use wildgate_control::{InitOptions, InitSummary, init_network};

use crate::arguments::DataDirArguments;
use crate::output::{OutputArguments, print_diagnostic};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    options: InitOptions,
}

pub fn run_init(Arguments { data_dir, output, options }: Arguments) -> Result<ExitCode> {
    let summary = init_network(data_dir.get_path(), &options)?;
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
