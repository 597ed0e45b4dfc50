//! The beacon's rules, through the crate's public API.

mod clock_return;
mod drand;
mod draw_gate;
mod draws;
mod entries;
mod fixture;
mod ledger;
mod ledger_version_1;
mod paged_ledger;
mod pool;
