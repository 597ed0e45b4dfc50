//! Offers open-loop load through a gateway's HTTP API, checks every answer, and measures the network.

mod chain;
mod checks;
mod draws;
mod host;
mod latency;
mod ledger;
mod load;
mod measurement;
mod options;
mod report;
mod resources;
mod run;
mod workload;

pub use chain::ChainSummary;
pub use host::CoreList;
pub use latency::LatencySummary;
pub use options::{LoadOptions, Workload};
pub use report::BenchReport;
pub use run::run_bench;
