//! `wildgate join`

use std::process::ExitCode;

use anyhow::Result;
use wildgate_rendezvous::{JoinOptions, join_network};

use crate::arguments::DataDirArguments;
use crate::output::print_diagnostic;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: JoinOptions,
    #[command(flatten)]
    data_dir: DataDirArguments,
}

pub async fn run_join(Arguments { options, data_dir }: Arguments) -> Result<ExitCode> {
    join_network(options, data_dir.get_path(), print_diagnostic).await.map(|()| ExitCode::SUCCESS)
}
