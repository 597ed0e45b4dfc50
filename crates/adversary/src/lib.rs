//! The hostile behaviors of a validator. Each one wraps the inputs and outputs of the honest
//! [`wildgate_consensus::Replica`], which never learns of it. `docs/reference/scenarios.md#faulttype` describes their effects.

mod attack;
mod behaviors;
mod conflicting_block;
mod counters;
mod late_batches;
mod participant;
mod producer_deadline;

pub use behaviors::{HistoryForger, ResponseForger};
pub use counters::BehaviorCounters;
pub use participant::Participant;
