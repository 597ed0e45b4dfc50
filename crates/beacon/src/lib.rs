//! The rules of the randomness beacon: round times, entry validation, the state at each height, and
//! draws. There is no IO and no clock here; `docs/formats.md` specifies every result byte by byte.

mod chain_clock;
mod clock_return;
mod cutoffs;
mod drand;
mod draw;
mod draw_gate;
mod draw_readings;
mod early_rounds;
mod entry;
mod forcing;
mod header_clock;
mod ledger;
mod policy;
mod pool;
mod reading_set;
mod reading_subject;
mod sampling;
mod schedule_seed;
mod taken_rounds;
mod time;
mod timetable;
mod uncovered_batches;

pub use chain_clock::ChainClock;
pub use clock_return::ClockReturnDetector;
pub use drand::*;
pub use draw::*;
pub use draw_gate::*;
pub use draw_readings::DrawReadings;
pub use early_rounds::BatchRounds;
pub use entry::*;
pub use forcing::{CLAIM_RECORD_INDEX, InstructionClaim, find_forced_outcome};
pub use header_clock::HeaderClock;
pub use ledger::*;
pub use policy::*;
pub use pool::*;
pub use reading_set::StoredReadings;
pub use reading_subject::INQUIRY_TIMEOUT;
pub use sampling::*;
pub use schedule_seed::*;
pub use taken_rounds::{MAX_GRACE_MS, RoundClaim};
pub use time::*;
pub use timetable::Timetable;
pub use uncovered_batches::TAKEOVER_ROUND_COUNT;
