//! The rules of the randomness beacon: round times, entry validation, the state at each height, and
//! draws. There is no IO and no clock here; `docs/formats.md` specifies every result byte by byte.

mod chain_clock;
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
mod sampling;
mod schedule_seed;
mod time;
mod timetable;

pub use chain_clock::ChainClock;
pub use cutoffs::TAKEOVER_ROUND_COUNT;
pub use drand::*;
pub use draw::*;
pub use draw_gate::*;
pub use entry::*;
pub use forcing::find_forced_outcome;
pub use header_clock::HeaderClock;
pub use ledger::*;
pub use policy::*;
pub use pool::*;
pub use sampling::*;
pub use schedule_seed::*;
pub use time::*;
pub use timetable::Timetable;
