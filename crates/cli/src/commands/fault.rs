//! `wildgate fault`

use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use wildgate_control::{Fault, FaultFields};

use crate::arguments::TargetArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    fields: FaultFields,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_fault(Arguments { fields, target, output }: Arguments) -> Result<ExitCode> {
    let fault = Fault::try_from(fields)?;
    let id = target.connect_control().await?.start_fault(&fault).await?;
    let end =
        fault.duration.map_or(format!("until `wildgate heal {id}`"), |duration| format!("for {duration}"));
    output.print_result(&json!({"id": id}), format!("Fault {id} ({}) is in force {end}.", fault.get_type()))
}
