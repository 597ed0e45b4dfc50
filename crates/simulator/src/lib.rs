//! Runs the production consensus, producer and adversary code on a seeded clock, network and disk, and checks
//! the invariants after every step.
//!
//! [`simulate_seed`] runs a random scenario; a [`Cluster`] runs a scripted one; [`simulate_load`] predicts latency.
//!
#![doc = include_str!("../README.md")]

mod chaos;
mod checkers;
mod cluster;
mod costs;
mod disk;
mod load;
mod machine;
mod mutation;
mod network;
mod operator;
mod report;
mod scenario;
mod scheme;
mod throttle;

pub use checkers::{DrawCounts, Failure, Invariant, RequestTimes, ServiceBounds, ServiceReport};
pub use cluster::{Cluster, ClusterConfig, CrashPoint, LoadShape, LocalDelay};
pub use costs::{CostTable, Operation};
pub use disk::DiskFault;
pub use load::{LoadFigures, LoadReport, LoadScenario, SimulatedLoadOptions, simulate_load};
pub use machine::MachineConfig;
pub use network::{Noise, Partition, ProcessIndex};
pub use operator::OperatorMode;
pub use report::{FailureGroup, SlowestRecovery, Statistics, Summary};
pub use scenario::{Profile, SimulationOptions, simulate_seed, simulate_seeds};
pub use scheme::CheapSigner;

/// The only source of randomness. Its output is specified, so a seed means the same on every machine.
type Generator = rand_chacha::ChaCha8Rng;
