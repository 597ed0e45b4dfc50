//! `wildgate heal`

use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use wildgate_control::FaultId;

use crate::arguments::TargetArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// End only this fault
    id: Option<FaultId>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_heal(Arguments { id, target, output }: Arguments) -> Result<ExitCode> {
    let control = target.connect_control().await?;
    match id {
        Some(id) => control.end_fault(id).await?,
        None => control.heal_network().await?,
    }
    let text = id.map_or("All faults have ended.".into(), |id| format!("Fault {id} has ended."));
    output.print_result(&json!({"healed": true}), text)
}
