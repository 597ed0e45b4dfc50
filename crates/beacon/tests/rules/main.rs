//! The beacon's rules, through the crate's public API.

mod drand;
mod draw_gate;
mod draws;
mod entries;
mod fixture;
mod header_clock;
mod ledger;
mod ledger_version_1;
mod pool;
