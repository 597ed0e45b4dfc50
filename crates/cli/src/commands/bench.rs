//! `wildgate bench`.

use std::process::ExitCode;

use anyhow::Result;
use wildgate_bench::{CoreList, LoadOptions};
use wildgate_control::rendezvous::MachineOptions;
use wildgate_control::{LaunchOptions, NetworkOptions};

use crate::arguments::DataDirArguments;
use crate::output::{OutputArguments, print_diagnostic};

#[derive(clap::Args)]
pub struct Arguments {
    /// Pin the network to these CPUs, as in 0-3, and keep the load generator off them
    #[arg(long, value_name = "LIST")]
    cores: Option<CoreList>,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    machines: MachineOptions,
    #[command(flatten)]
    load: LoadOptions,
}

pub fn run_bench(arguments: Arguments) -> Result<ExitCode> {
    let launch = LaunchOptions {
        network: arguments.network,
        data_dir: arguments.data_dir.data_dir,
        cores: arguments.cores.unwrap_or_default().0,
        machines: arguments.machines,
        print_notice: Some(print_diagnostic),
        ..LaunchOptions::default()
    };
    let report = wildgate_bench::run_bench(launch, &arguments.load)?;
    arguments.output.print_verdict(&report, (!report.violations.is_empty()).into())
}
