//! `wildgate simulate --load` without the rest of the workspace, for a short build after a change to consensus.

use std::num::NonZeroU32;

use clap::Parser;
use wildgate_simulator::{SimulatedLoadOptions, simulate_load};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    seed: u32,
    #[arg(long, default_value = "1")]
    seed_count: NonZeroU32,
    #[arg(long)]
    validators: Option<usize>,
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    options: SimulatedLoadOptions,
}

fn main() {
    let Arguments { seed, seed_count, validators, trace, options } = Arguments::parse();
    let seeds = u64::from(seed)..=u64::from(seed) + u64::from(seed_count.get() - 1);
    println!("{}", simulate_load(seeds, validators, trace, &options));
}
