//! `wildgate adopt-gateway`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use wildgate_control::{ControlClient, KeyFile, find_local_machine};

use crate::arguments::DataDirArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The gateway's keys/gateway-N.json, from the output of `wildgate init`
    key_file: PathBuf,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_adopt_gateway(Arguments { key_file, data_dir, output }: Arguments) -> Result<ExitCode> {
    let key_file = KeyFile::read_from(&key_file)?;
    let data_dir = find_local_machine(data_dir.get_path())?;
    let url = ControlClient::from_data_dir(data_dir.get_path())?.adopt_gateway(&key_file).await?;
    output.print_result(&json!({"url": url}), format!("The gateway has started at {url}."))
}
