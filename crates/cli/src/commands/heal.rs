//! `wildgate heal`

use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use wildgate_control::{ControlClient, FaultId};

use crate::arguments::DataDirArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// End only this fault
    id: Option<FaultId>,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_heal(Arguments { id, data_dir, output }: Arguments) -> Result<ExitCode> {
    let control = ControlClient::from_data_dir(data_dir.get_path())?;
    match id {
        Some(id) => control.end_fault(id).await?,
        None => control.heal_network().await?,
    }
    let text = id.map_or("All faults have ended.".into(), |id| format!("Fault {id} has ended."));
    output.print_result(&json!({"healed": true}), text)
}
