//! Returns a node's free heap pages to the operating system.
//!
//! glibc releases only the top of its heap. A leader holds the shards of all validators, so without
//! trimming every past leader would keep that peak. See `journal/allocator.md`.

use std::time::{Duration, Instant};

use procfs::FromRead as _;
use procfs::process::StatM;

/// Pages that are still in use periodically are faulted in again this often.
const TRIM_INTERVAL: Duration = Duration::from_secs(4);
/// A heap that has grown by this fraction since it was trimmed, as after serving a sync, is trimmed early.
const MAX_GROWTH: f64 = 0.25;

pub struct HeapTrimmer {
    next_trim_time: Instant,
    trimmed_page_count: Option<u64>,
}

impl HeapTrimmer {
    pub fn new() -> Self {
        // All validators start together, and should not all trim during one block.
        Self {
            next_trim_time: Instant::now() + TRIM_INTERVAL.mul_f64(rand::random()),
            trimmed_page_count: None,
        }
    }

    pub fn trim_if_due(&mut self) {
        let now = Instant::now();
        let has_grown = (self.trimmed_page_count.zip(count_anonymous_pages()))
            .is_some_and(|(trimmed, current)| current as f64 > trimmed as f64 * (1.0 + MAX_GROWTH));
        if now >= self.next_trim_time || has_grown {
            self.next_trim_time = now + TRIM_INTERVAL;
            trim_heap();
            self.trimmed_page_count = count_anonymous_pages();
        }
    }
}

fn count_anonymous_pages() -> Option<u64> {
    let memory = StatM::from_file("/proc/self/statm").ok()?;
    memory.resident.checked_sub(memory.shared)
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
pub fn configure_heap(identity: wildgate_types::Peer) {
    use wildgate_types::Peer;

    let parameters: &[_] = match identity {
        // Its other threads are temporary.
        Peer::Validator(_) => &[(libc::M_ARENA_MAX, 1)],
        // By default the trim threshold rises for good to twice the largest freed buffer. Fixing it also
        // fixes the mmap threshold, which gets the maximum that it would otherwise rise to.
        Peer::Producer(_) => &[(libc::M_TRIM_THRESHOLD, 16 << 20), (libc::M_MMAP_THRESHOLD, 32 << 20)],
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
