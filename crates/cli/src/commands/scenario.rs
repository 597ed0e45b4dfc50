//! `wildgate scenario`

use std::process::ExitCode;

use anyhow::Result;
use wildgate_control::Preset;

#[derive(clap::Args)]
pub struct Arguments {
    /// healthy, beacon-outage, chaos, hostile, app-suite or app-hostile
    preset: Preset,
    /// The validator count, from which `chaos` derives its faults [default: 100]
    #[arg(long, value_name = "N")]
    validators: Option<u16>,
    /// The seed, from which `chaos` derives its faults [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

pub fn print_scenario(arguments: &Arguments) -> Result<ExitCode> {
    crate::output::print_text(&arguments.preset.format_file(arguments.seed, arguments.validators)?)
}
