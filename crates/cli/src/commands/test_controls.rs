//! `wildgate advance-round` and `wildgate force-draw`

use std::process::ExitCode;

use anyhow::Result;

use crate::arguments::TargetArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct RoundArguments {
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
pub struct ForcedDrawArguments {
    /// The key of the draw's record
    #[arg(long)]
    key: String,
    /// The values of the outcome, which the draw's parameters must permit
    #[arg(long, required = true, value_delimiter = ',', allow_hyphen_values = true, value_name = "N,N,...")]
    #[arg(value_parser = |text: &str| text.trim_matches(['[', ']', ' ']).parse::<i64>())]
    outcome: Vec<i64>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_advance_round(RoundArguments { target, output }: RoundArguments) -> Result<ExitCode> {
    let receipt = target.connect_control().await?.advance_round().await?;
    output.print_result(&receipt, format!("Round {} is released.", receipt.round))
}

pub async fn run_force_draw(arguments: ForcedDrawArguments) -> Result<ExitCode> {
    let ForcedDrawArguments { key, outcome, target, output } = arguments;
    let receipt = target.connect_control().await?.force_draw(&key, &outcome).await?;
    output.print_result(&receipt, format!("The next draw on key {key:?} has the outcome {outcome:?}."))
}
