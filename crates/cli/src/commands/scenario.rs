//! `wildgate scenario`

use std::process::ExitCode;

use anyhow::Result;
use wildgate_control::format_preset;
use wildgate_scenario::Preset;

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
    crate::output::print_text(&format_preset(arguments.preset, arguments.seed, arguments.validators)?)
}
