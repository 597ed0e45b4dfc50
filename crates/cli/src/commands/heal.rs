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
    let (change, statement) = match id {
        Some(id) => (control.end_fault(id).await?, format!("Fault {id} has ended")),
        None => (control.heal_network().await?, "All faults have ended".into()),
    };
    let mut result = json!({"healed": true});
    if !change.unreachable_machines.is_empty() {
        result["unreachable_machines"] = json!(change.unreachable_machines);
    }
    output.print_result(&result, change.qualify_statement(&statement))
}
