//! Offers open-loop load through a gateway's HTTP API, checks every answer, and measures the network.
//!
#![doc = include_str!("../README.md")]

mod chain;
mod checks;
mod connection;
mod deposed_leaders;
mod draw_rounds;
mod draws;
mod host;
mod latency;
mod ledger;
mod load;
mod measurement;
mod options;
mod readers;
mod report;
mod resources;
mod run;
mod schedule;
mod text;
mod workload;

pub use chain::ChainSummary;
pub use host::CoreList;
pub use latency::LatencySummary;
pub use options::{LoadOptions, Workload};
pub use readers::ReaderSummary;
pub use report::BenchReport;
pub use run::run_bench;
