//! The rules of the randomness beacon: round times, entry validation, the state at each height, and
//! draws. There is no IO and no clock here; `docs/formats.md` specifies every result byte by byte.
//!
#![doc = include_str!("../README.md")]

mod chain_clock;
mod clock_return;
mod commit_times;
mod cutoff_collector;
mod cutoff_vote;
mod cutoffs;
mod drand;
mod draw;
mod draw_gate;
mod entry;
mod forcing;
mod header_clock;
mod ledger;
mod policy;
mod pool;
mod round_jump;
mod round_schedule;
mod sampling;
mod schedule_seed;
mod taken_rounds;
mod time;
mod uncovered_batches;

pub use chain_clock::ChainClock;
pub use clock_return::ClockReturnDetector;
pub use commit_times::CommitTime;
pub use cutoff_collector::{BatchRounds, CutoffCollector};
pub use cutoff_vote::LOWER_ANSWER_TIMEOUT;
pub use drand::*;
pub use draw::*;
pub use draw_gate::*;
pub use entry::*;
pub use forcing::find_forced_outcome;
pub use header_clock::HeaderClock;
pub use ledger::*;
pub use policy::*;
pub use pool::*;
pub use round_jump::RoundJump;
pub use round_schedule::RoundSchedule;
pub use sampling::*;
pub use schedule_seed::*;
pub use taken_rounds::{MAX_GRACE_MS, RoundClaim};
pub use time::*;
pub use uncovered_batches::TAKEOVER_ROUND_COUNT;
