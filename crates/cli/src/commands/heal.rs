//! `wildgate heal`

use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use wildgate_scenario::FaultId;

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
    let change = target.connect_control().await?.request_fault_end(id).await?;
    let statement = id.map_or("All faults have ended".into(), |id| format!("Fault {id} has ended"));
    let mut result = json!({"healed": true});
    if !change.unreachable_machines.is_empty() {
        result["unreachable_machines"] = json!(change.unreachable_machines);
    }
    output.print_result(&result, change.qualify_statement(&statement))
}
