//! Keeps a gateway that continues after a SIGSTOP from serving requests under faults that have changed meanwhile.
//!
//! Its HTTP threads would run beside the thread that reads the new faults. So the supervisor raises a flag in shared
//! memory when it finds the process stopped, and lowers it at the acknowledgement. No command waits for that.

use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::tracer::get_trace_header;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Blocks the thread, which must not be the main one. Without a barrier, it costs one load.
pub fn wait_for_directive() {
    while get_trace_header().is_some_and(|header| header.has_unread_directive.load(Ordering::Acquire)) {
        std::thread::sleep(POLL_INTERVAL);
    }
}
