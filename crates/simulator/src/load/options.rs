//! The command-line options of a run under load.

use std::num::NonZeroU32;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use strum::VariantArray;
use wildgate_types::Behavior;

use crate::Operation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LoadScenario {
    Healthy,
    Hostile,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Latency under load")]
pub struct SimulatedLoadOptions {
    /// Predict the latency of this preset under load, on 100 validators unless --validators is given
    #[arg(long, value_name = "PRESET")]
    pub load: Option<LoadScenario>,
    /// Give each of f validators all of these behaviors, in place of the preset's
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = create_behavior_parser(), ignore_case = true, requires = "load")]
    pub behaviors: Vec<Behavior>,
    /// The number of simulated cores
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..), requires = "load")]
    pub core_count: u16,
    /// The number of busy loops on those cores
    #[arg(long, value_name = "N", default_value_t = 0, requires = "load")]
    pub busy_neighbors: u8,
    /// The disk's operations per second [default: no limit]
    #[arg(long, value_name = "N", requires = "load")]
    pub disk_iops: Option<NonZeroU32>,
    /// Records per second
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = value_parser!(u32).range(1..=1_000_000), requires = "load")]
    pub rate: u32,
    /// The simulated duration of the load, in seconds
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = value_parser!(u16).range(1..=3_600), requires = "load")]
    pub duration_s: u16,
    /// The least time between blocks, in milliseconds [default: as for real validators on those cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..), requires = "load")]
    pub block_interval_ms: Option<u16>,
    /// The heights per epoch [default: as for a real network]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(2..), requires = "load")]
    pub epoch_length: Option<u16>,
    /// Forward broadcasts through relays, as `relays` in a scenario's `[tuning]` does
    #[arg(long, requires = "load")]
    pub relays: bool,
    /// Replace the CPU time of operations, in microseconds, such as signature=80,pairing=800
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = parse_cost, requires = "load")]
    pub costs: Vec<(Operation, Duration)>,
}

fn create_behavior_parser() -> impl TypedValueParser<Value = Behavior> {
    PossibleValuesParser::new(Behavior::VARIANTS.iter().map(<&str>::from))
        .try_map(|name| name.parse::<Behavior>())
}

fn parse_cost(text: &str) -> Result<(Operation, Duration), String> {
    let parse_parts = |(name, cost): (&str, &str)| {
        Some((name.parse().ok()?, Duration::from_micros(cost.parse::<u16>().ok()?.into())))
    };
    text.split_once('=').and_then(parse_parts).ok_or_else(|| {
        let names: Vec<_> = Operation::VARIANTS.iter().map(Operation::to_string).collect();
        format!(
            "expected OPERATION=MICROSECONDS, with 0 to {} microseconds and one of {}",
            u16::MAX,
            names.join(", ")
        )
    })
}
