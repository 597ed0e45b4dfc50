//! `wildgate fault`

use std::process::ExitCode;

use anyhow::Result;
use wildgate_scenario::{Fault, FaultFields};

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
    let change = target.connect_control().await?.request_fault_start(&fault).await?;
    let id = change.get_id()?;
    let state = match fault.duration {
        _ if change.is_disk_change_deferred => format!(
            "has not changed any disk. Its targets stay down until the missing machines answer, or until \
             `wildgate heal {id}`"
        ),
        Some(duration) => format!("is in force for {duration}"),
        None => format!("is in force until `wildgate heal {id}`"),
    };
    output.print_result(
        &change,
        change.qualify_statement(&format!("Fault {id} ({}) {state}", fault.get_type())),
    )
}
