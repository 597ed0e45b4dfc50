//! Three operators on an in-memory network with a simulated clock.

mod cluster;
mod cutoff_invariant;
mod cutoffs;
mod draw_network;
mod faults;
mod on_demand;
mod stale_logs;
