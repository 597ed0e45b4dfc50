//! Saves each idempotency key once through any gateway, in a network that has several.
//!
//! Only the holder of the write lease looks up and saves keyed writes and draws, and only with an index that is complete
//! up to its lease fence. That fence invalidates its predecessor's uncommitted batches. So a key that the holder does
//! not find is not in the log, and no other gateway can still save it. Timeouts only decide who takes the lease.

mod fault_windows;
mod forwarded_writes;
mod holder_link;
mod holder_monitor;
mod routed_write;
mod router;
mod takeover_timer;
#[cfg(test)]
mod tests;

pub(crate) use fault_windows::FaultWindow;
pub(crate) use forwarded_writes::build_router;
pub(crate) use holder_monitor::monitor_holders;
pub(crate) use router::WriteRouter;
