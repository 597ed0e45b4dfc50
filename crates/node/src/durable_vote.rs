//! A validator's last fsynced vote, in the memory that it shares with its supervisor.
//!
//! It outlasts the process, and no copy of the log has it. So the next process can tell that its log is an older one.

use std::sync::atomic::{AtomicU64, Ordering};

use wildgate_types::{Epoch, Rank, View};

use crate::tracer::get_trace_header;

#[repr(C)]
pub struct DurableVote {
    epoch: AtomicU64,
    /// The attempt, and then the step.
    position: AtomicU64,
}

impl DurableVote {
    /// While the process runs, the result is at most its last fsynced vote: a later position belongs to a later epoch.
    pub fn read_rank(&self) -> Rank {
        let (epoch, position) = (self.epoch.load(Ordering::Acquire), self.position.load(Ordering::Acquire));
        Rank { view: View::new(Epoch(epoch), (position >> u32::BITS) as u32), step: position as u32 }
    }
}

/// Call it between the fsync and the sending of the vote. A kill between the stores leaves no higher rank than `rank`.
pub fn record_durable_vote(rank: Rank) {
    let Some(DurableVote { epoch, position }) = get_trace_header().map(|header| &header.durable_vote) else {
        return;
    };
    if epoch.load(Ordering::Relaxed) != rank.view.epoch.0 {
        position.store(0, Ordering::Release);
        epoch.store(rank.view.epoch.0, Ordering::Release);
    }
    position.store(u64::from(rank.view.attempt) << u32::BITS | u64::from(rank.step), Ordering::Release);
}
