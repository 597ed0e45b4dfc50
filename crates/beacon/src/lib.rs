//! The rules of the randomness beacon: round times, entry validation, the state at each height, and
//! draws. There is no IO and no clock here; `docs/formats.md` specifies every result byte by byte.

mod cutoffs;
mod drand;
mod draw;
mod entry;
mod forcing;
mod ledger;
mod pool;
mod sampling;
mod schedule_seed;
mod time;

pub use cutoffs::TAKEOVER_ROUND_COUNT;
pub use drand::*;
pub use draw::*;
pub use entry::*;
pub use forcing::find_forced_outcome;
pub use ledger::*;
pub use pool::*;
pub use sampling::*;
pub use schedule_seed::*;
pub use time::*;
