//! `wildgate simulate`: runs seeds of the deterministic in-memory cluster.

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use strum::VariantNames;
use wildgate_simulator::{Profile, SimulatedLoadOptions, SimulationOptions, simulate_load, simulate_seeds};
use wildgate_types::limits::{MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT};

use crate::output::OutputArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The first seed; it fixes the network, its faults and the order of all messages
    #[arg(long, value_name = "N")]
    seed: u64,
    /// The number of consecutive seeds to run, on all cores
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
    /// The number of validators [default: 4 to 10, by seed]
    #[arg(long, value_name = "N", value_parser =
        RangedU64ValueParser::<usize>::new().range(MIN_VALIDATOR_COUNT as u64..=MAX_VALIDATOR_COUNT as u64))]
    validators: Option<usize>,
    /// The faults: random ones of every kind, or only failing leaders, to measure view changes
    #[arg(long, default_value_t, conflicts_with = "load", value_parser =
        PossibleValuesParser::new(Profile::VARIANTS).try_map(|name| name.parse::<Profile>()))]
    profile: Profile,
    /// Print every delivery, event and fault of the seed
    #[arg(long, conflicts_with = "seed_count")]
    trace: bool,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    load_options: SimulatedLoadOptions,
}

pub fn run_simulate(arguments: &Arguments) -> Result<ExitCode> {
    let Arguments { seed, seed_count, validators, profile, trace, output, ref load_options } = *arguments;
    let last_seed = (seed.checked_add(seed_count - 1)).with_context(|| {
        format!("--seed {seed} with --seed-count {seed_count} exceeds the last seed, {}", u64::MAX)
    })?;
    if load_options.load.is_some() {
        let report = simulate_load(seed..=last_seed, validators, trace, load_options);
        return output.print_verdict(&report, (!report.summary.failures.is_empty()).into());
    }
    let options = SimulationOptions { validator_count: validators, profile, should_trace: trace };
    let summary = simulate_seeds(seed..=last_seed, options);
    output.print_verdict(&summary, (!summary.failures.is_empty()).into())
}
