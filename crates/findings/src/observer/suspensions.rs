//! Detects that a gateway's process was paused. An app that it has blocked meanwhile has not stopped waiting for its draws.

use std::time::Duration;

use super::NodeObserver;
use super::events::Event;

const MIN_SUSPENSION_MS: u64 = 3 * NodeObserver::HEARTBEAT_INTERVAL.as_millis() as u64;

impl NodeObserver {
    pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

    /// A gateway calls it once per `HEARTBEAT_INTERVAL`.
    pub fn observe_heartbeat(&self, unix_ms: u64) {
        self.check_suspension(unix_ms);
        *self.heartbeat_unix_ms.lock() = Some(unix_ms);
    }

    /// After a suspension, a request or an inquiry can precede the next heartbeat.
    pub(super) fn check_suspension(&self, unix_ms: u64) {
        let mut heartbeat_unix_ms = self.heartbeat_unix_ms.lock();
        if let Some(start_unix_ms) =
            heartbeat_unix_ms.filter(|last_ms| last_ms + MIN_SUSPENSION_MS <= unix_ms)
        {
            self.record_event(Event::Resumed { start_unix_ms, unix_ms });
            *heartbeat_unix_ms = Some(unix_ms);
        }
    }
}
