//! Tells the supervisor that work which grows with the log is advancing, so that a launch keeps waiting for it.

use std::io::Write as _;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use crate::node_process::{NodeEvent, encode_line};

struct ProgressChannel {
    socket: Arc<UnixStream>,
    start_time: Instant,
    /// The seconds from `start_time` to the last event.
    last_event_s: AtomicU64,
}

static CHANNEL: OnceLock<ProgressChannel> = OnceLock::new();

pub(crate) fn set_progress_socket(socket: Arc<UnixStream>) {
    CHANNEL.get_or_init(|| ProgressChannel {
        socket,
        start_time: Instant::now(),
        last_event_s: AtomicU64::new(0),
    });
}

/// Call it after each step of a finite task. Sends at most one event a second, and bypasses the node's runtime,
/// which a replay blocks.
pub fn report_progress() {
    let Some(channel) = CHANNEL.get() else { return };
    let elapsed_s = channel.start_time.elapsed().as_secs();
    if channel.last_event_s.fetch_max(elapsed_s, Ordering::Relaxed) < elapsed_s {
        // A full socket refuses the whole line, and the next event replaces it.
        let _ = (&*channel.socket).write(&encode_line(&NodeEvent::Progress));
    }
}

/// A ready node's reports can take several writes, which no other line may come between.
pub(crate) fn stop_progress_reports() {
    if let Some(channel) = CHANNEL.get() {
        channel.last_event_s.store(u64::MAX, Ordering::Relaxed);
    }
}
