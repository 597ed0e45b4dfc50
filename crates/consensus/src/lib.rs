//! Chained two-phase HotStuff as a state machine with no IO, clock or threads.
//!
//! A [`Replica`] is one validator: a driver feeds it [`Input`]s and applies its [`Output`]. A
//! [`LightClient`] tracks the committed chain and the leader without voting. `docs/protocol.md` states
//! the rules and why they are safe.

#![cfg_attr(not(test), deny(clippy::unwrap_used, clippy::panic))]

mod batch_pool;
mod block_pacer;
mod budgets;
mod certificates;
mod chain;
mod checkpoint;
mod collector;
mod commit_checks;
mod context;
mod deferral;
mod draft;
mod effects;
mod freshness;
mod group_commit;
mod interface;
mod learners;
mod light_client;
mod misconduct;
mod on_demand;
mod open_proposal;
mod pacemaker;
mod postponed_checks;
mod proposal_delays;
mod proposer;
mod replica;
mod round_checks;
mod safety;
mod schedule;
mod serving;
mod signed_proposal;
mod signer_history;
mod slow_disk;
mod startup;
mod sync;
mod timers;
mod timing;
mod tree;
mod view;
mod voter;

pub use chain::{BlockError, ChainState, ProducerCursor};
pub use checkpoint::{Checkpoint, CheckpointTally, LogExtent};
pub use collector::ShareCollector;
pub use draft::MAX_UNCERTIFIED_COPY_COUNT;
pub use group_commit::GroupCommit;
pub use interface::*;
pub use light_client::{LightClient, LightClientError};
pub use replica::Replica;
pub use schedule::{Schedule, get_schedule_seed};
pub use timing::{HEARTBEAT_INTERVAL, RETRANSMISSION_INTERVAL};
