//! Detects that a gateway's process was paused. An app that it has blocked meanwhile has not stopped waiting for its draws.

use std::time::{Duration, Instant};

use super::NodeObserver;
use super::events::Event;

const MIN_SUSPENSION_MS: u64 = 3 * NodeObserver::HEARTBEAT_INTERVAL.as_millis() as u64;

#[derive(Clone, Copy)]
pub(super) struct Heartbeat {
    unix_ms: u64,
    instant: Instant,
}

impl NodeObserver {
    pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

    /// A gateway calls it once per `HEARTBEAT_INTERVAL`.
    pub fn observe_heartbeat(&self, unix_ms: u64, instant: Instant) {
        self.check_suspension(unix_ms);
        *self.last_heartbeat.lock() = Some(Heartbeat { unix_ms, instant });
    }

    /// After a suspension, a request or an inquiry can precede the next heartbeat.
    pub(super) fn check_suspension(&self, unix_ms: u64) {
        let mut last_heartbeat = self.last_heartbeat.lock();
        let Some(Heartbeat { unix_ms: start_unix_ms, instant }) = *last_heartbeat else { return };
        // A step of the wall clock is no suspension.
        let end_unix_ms = unix_ms.min(start_unix_ms + instant.elapsed().as_millis() as u64);
        if start_unix_ms + MIN_SUSPENSION_MS <= end_unix_ms {
            self.record_event(Event::Resumed { start_unix_ms, unix_ms: end_unix_ms });
            *last_heartbeat = Some(Heartbeat { unix_ms, instant: Instant::now() });
        }
    }
}
