//! Returns a node's free heap pages to the operating system.
//!
//! glibc releases only the top of its heap. A leader holds the shards of all validators, so without
//! trimming every past leader would keep that peak. See `journal/allocator.md`.

use std::time::{Duration, Instant};

use nix::sys::resource::{UsageWho, getrusage};
use wildgate_types::Peer;

/// Pages that are still in use periodically are faulted in again this often.
const TRIM_INTERVAL: Duration = Duration::from_secs(4);
/// A heap is steady if it takes fewer page faults than this between two trims, which a follower's does.
const MAX_STEADY_FAULT_COUNT: u64 = 96;
/// A validator that takes this many, as for serving a sync, is trimmed without waiting for the interval.
const MIN_BURST_FAULT_COUNT: u64 = 256;

pub struct HeapTrimmer {
    /// Whether a burst of growth is trimmed early. A gateway's heap grows and shrinks with each batch.
    trims_bursts: bool,
    is_gateway: bool,
    next_trim_time: Instant,
    trimmed_fault_count: u64,
    /// The growth before the last trim may have been in use then, and freed since.
    had_grown: bool,
}

impl HeapTrimmer {
    pub fn new(identity: Peer) -> Self {
        Self {
            trims_bursts: matches!(identity, Peer::Validator(_)),
            is_gateway: matches!(identity, Peer::Producer(_)),
            // All validators start together, and should not all trim during one block.
            next_trim_time: Instant::now() + TRIM_INTERVAL.mul_f64(rand::random()),
            trimmed_fault_count: 0,
            had_grown: false,
        }
    }

    pub fn trim_if_due(&mut self) {
        let fault_count =
            getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.minor_page_faults() as u64);
        if !self.poll_trim(Instant::now(), fault_count) {
            return;
        }
        if self.is_gateway {
            // A trim of an overloaded gateway's heap takes long, and the calling thread times the commits.
            tokio::task::spawn_blocking(trim_heap);
        } else {
            trim_heap();
        }
    }

    /// Returns whether to trim now. `fault_count` is the process's total.
    fn poll_trim(&mut self, now: Instant, fault_count: u64) -> bool {
        let new_fault_count = fault_count.saturating_sub(self.trimmed_fault_count);
        let has_grown = new_fault_count > MAX_STEADY_FAULT_COUNT;
        let is_due = (now >= self.next_trim_time && (has_grown || self.had_grown))
            || (self.trims_bursts && new_fault_count >= MIN_BURST_FAULT_COUNT);
        if is_due {
            (self.next_trim_time, self.trimmed_fault_count, self.had_grown) =
                (now + TRIM_INTERVAL, fault_count, has_grown);
        }
        is_due
    }
}

#[allow(unsafe_code)]
fn trim_heap() {
    // SAFETY: `malloc_trim` has no preconditions, takes the arena locks and touches only free chunks.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// `malloc_trim` releases the free top of the main arena only, so this bounds that of the threads' arenas.
#[cfg(target_env = "gnu")]
pub fn configure_heap(identity: Peer) {
    let parameters: &[_] = match identity {
        // Its threads seldom allocate at the same time, and each arena would keep its own free pages. Only
        // `HeapTrimmer` returns pages, or an epoch's blocks and a leader's batches would be faulted in anew.
        // Fast bins would be merged at each large allocation, which touches their cold neighbors.
        Peer::Validator(_) => &[
            (libc::M_ARENA_MAX, 1),
            (libc::M_TRIM_THRESHOLD, 16 << 20),
            (libc::M_MMAP_THRESHOLD, 4 << 20),
            (libc::M_MXFAST, 0),
        ],
        // By default the trim threshold rises for good to twice the largest freed buffer. Fixing it also
        // fixes the mmap threshold, which gets the maximum that it would otherwise rise to.
        Peer::Producer(_) => &[(libc::M_TRIM_THRESHOLD, 4 << 20), (libc::M_MMAP_THRESHOLD, 32 << 20)],
        Peer::Operator(_) => &[],
    };
    for &(parameter, value) in parameters {
        // SAFETY: the node has not started another thread yet, and the values are within glibc's limits.
        #[allow(unsafe_code)]
        unsafe {
            libc::mallopt(parameter, value);
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::ValidatorIndex;

    use super::*;

    #[test]
    fn trims_after_growth_and_once_more_but_never_a_steady_heap() {
        let (mut trimmer, start_time) =
            (HeapTrimmer::new(Peer::Validator(ValidatorIndex(0))), Instant::now());
        let polls = [(0, 1_000), (0, 1_001), (1, 1_010), (2, 1_020), (3, 1_030), (4, 1_120)];
        let trims = polls.map(|(interval_count, fault_count)| {
            trimmer.poll_trim(start_time + TRIM_INTERVAL * interval_count, fault_count)
        });
        assert_eq!(trims, [true, false, true, false, false, true]);
    }
}
