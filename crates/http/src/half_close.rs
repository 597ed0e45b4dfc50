//! Tells a handler whether its client has sent a FIN, after which the delivery of a response is unknown: a proxy
//! may forward a timeout as a half-close and then discard every byte.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use wildgate_transport::is_peer_closed;

use crate::listener::{SOCKET_DESCRIPTOR, read_queue_delay};

/// A FIN within this time of the request is no timeout. It is two ticks at the lowest frequency of the kernel's timer.
const MAX_IMMEDIATE_CLOSE_DELAY: Duration = Duration::from_millis(20);
/// A client that has half-closed with its request can give up without a further packet, but not within this time.
const MIN_SILENT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct HalfClose {
    /// From the request's last byte to the FIN.
    pub delay: Duration,
    /// The upper bound of that time at the client. Flow control holds the end of a large request together with the FIN.
    pub max_delay: Duration,
}

impl HalfClose {
    pub fn may_be_timeout(self) -> bool {
        self.delay > MAX_IMMEDIATE_CLOSE_DELAY
    }

    /// Like `may_be_timeout`, but also true for a client that half-closes with a request that flow control holds.
    pub fn may_be_late(self) -> bool {
        self.max_delay > MAX_IMMEDIATE_CLOSE_DELAY
    }

    /// Whether the client may have given up by the time that its request is `request_age` old.
    fn may_discard_response(self, request_age: Duration) -> bool {
        self.may_be_late() || request_age >= MIN_SILENT_TIMEOUT
    }
}

/// Shared by a connection's `DisconnectDetector` and its current handler.
#[derive(Default)]
pub(crate) struct CloseState {
    /// The handler has seen a FIN or a reset, of which the runtime's poller may not know yet.
    pub is_check_requested: Cell<bool>,
    /// Set once the detector lets the handler continue after the FIN.
    pub half_close: Cell<Option<HalfClose>>,
}

tokio::task_local! {
    pub(crate) static CLOSE_STATE: CloseState;
}

/// Of the calling handler's client, if the connection has found no disconnect behind it.
pub fn get_half_close() -> Option<HalfClose> {
    CLOSE_STATE.try_with(|state| state.half_close.get()).ok().flatten()
}

/// Await it before a response counts as delivered, which it must not if this returns a half-close. If the client
/// has disconnected, the connection drops the handler instead.
pub async fn check_delivery() -> Option<HalfClose> {
    check_half_close().await.filter(|half_close| half_close.may_discard_response(read_queue_delay()))
}

/// Like `check_delivery`, but it returns any half-close.
pub async fn check_half_close() -> Option<HalfClose> {
    poll_fn(|context| {
        let half_close = get_half_close();
        if half_close.is_some() || !SOCKET_DESCRIPTOR.try_with(is_peer_closed).unwrap_or(false) {
            return Poll::Ready(half_close);
        }
        if !CLOSE_STATE.with(|state| state.is_check_requested.replace(true)) {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prompt_response_to_an_immediate_half_close_counts_as_delivered() {
        for (delay_ms, age_ms, expected) in
            [(0, 0, false), (20, 999, false), (21, 30, true), (0, 1_000, true), (2_000, 3_000, true)]
        {
            let delay = Duration::from_millis(delay_ms);
            let half_close = HalfClose { delay, max_delay: delay };
            let may_discard = half_close.may_discard_response(Duration::from_millis(age_ms));
            assert_eq!(may_discard, expected, "delay_ms={delay_ms}, age_ms={age_ms}");
        }
    }
}
