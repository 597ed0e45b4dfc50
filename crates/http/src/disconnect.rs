//! Distinguishes a client that has disconnected from one that has closed only its sending side. Both send a FIN.
//!
//! A closed socket answers data with a reset, so the first bytes of the response serve as probes. A TCP proxy forwards
//! its client's disconnect as a half-close, and closes its own socket once it has failed to forward a probe. Some
//! proxies never do, so a handler also learns of a half-close that passes the probes (`half_close`).

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use rustix::net::{SendFlags, send};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};
use wildgate_transport::{read_close_delay, read_receive_idle_time};

use crate::arrival::measure_max_age;
use crate::client_socket::find_client_socket;
use crate::connection::ConnectionEnd;
use crate::half_close::{CLOSE_STATE, HalfClose};

/// From the request's last byte. A local client with an earlier FIN gets no probes, which would split its status line.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_millis(250);
/// After a FIN, a socket stays readable, so a disconnect wakes no task.
pub(crate) const HALF_CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Doubles with each probe, up to `HALF_CLOSE_CHECK_INTERVAL`.
const FIRST_PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// The start of every response. Each byte is one probe, and each proxy in the path consumes two.
const PROBE_BYTES: &[u8] = b"HTTP/1.";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResponseStage {
    Unsent,
    Sending,
    /// The response has no end.
    Streaming,
}

#[derive(Default)]
pub(crate) struct DisconnectDetector {
    /// `None` before the FIN.
    half_close: Option<HalfClose>,
    check_timer: Option<Pin<Box<Sleep>>>,
    /// The probe intervals that have started. It exceeds the length of `PROBE_BYTES` once the last has ended.
    interval_count: usize,
    /// The bytes at the start of the next response that were sent as probes.
    probe_byte_count: usize,
}

impl DisconnectDetector {
    /// Fails if the client cannot receive the response. While it is pending, that is unknown, and the caller must not
    /// poll the handler, which would count its response as delivered. Unread input hides a disconnect
    /// until the handler calls `check_delivery`.
    pub fn poll_disconnect(
        &mut self,
        context: &mut Context<'_>,
        stream: &TcpStream,
        stage: ResponseStage,
    ) -> Poll<Result<(), ConnectionEnd>> {
        if CLOSE_STATE.try_with(|state| state.is_check_requested.get()) == Ok(true) {
            return self.poll_half_close(context, stream, stage);
        }
        match stream.poll_peek(context, &mut ReadBuf::new(&mut [0])) {
            Poll::Pending | Poll::Ready(Ok(1..)) => Poll::Ready(Ok(())),
            Poll::Ready(Ok(0)) => self.poll_half_close(context, stream, stage),
            Poll::Ready(Err(_)) => Poll::Ready(Err(ConnectionEnd::Closed)),
        }
    }

    /// The writer of a response must skip this many bytes.
    pub fn take_probe_byte_count(&mut self) -> usize {
        std::mem::take(&mut self.probe_byte_count)
    }

    fn poll_half_close(
        &mut self,
        context: &mut Context<'_>,
        stream: &TcpStream,
        stage: ResponseStage,
    ) -> Poll<Result<(), ConnectionEnd>> {
        let half_close = *self.half_close.get_or_insert_with(|| read_half_close(stream));
        let needs_probes = match find_client_socket(stream) {
            Some(client) if !client.is_open => return Poll::Ready(Err(ConnectionEnd::Closed)),
            client => half_close.max_delay > MIN_CLIENT_TIMEOUT || client.is_none(),
        };
        let is_probing = needs_probes && stage == ResponseStage::Unsent;
        while self.check_timer.as_mut().is_none_or(|timer| timer.poll_unpin(context).is_ready()) {
            let interval = if is_probing { self.send_probe(stream) } else { HALF_CLOSE_CHECK_INTERVAL };
            self.check_timer = Some(Box::pin(sleep(interval)));
        }
        // `peer_addr` fails after a reset. A stream's next event would count as delivered before one could arrive.
        if stream.peer_addr().is_err() || (needs_probes && stage == ResponseStage::Streaming) {
            Poll::Ready(Err(ConnectionEnd::Closed))
        } else if half_close.may_be_late() && is_probing && self.interval_count <= PROBE_BYTES.len() {
            Poll::Pending
        } else {
            let _ = CLOSE_STATE.try_with(|state| state.half_close.set(Some(half_close)));
            Poll::Ready(Ok(()))
        }
    }

    /// Sends the next probe, if any is left, and returns the time until the next check.
    fn send_probe(&mut self, stream: &TcpStream) -> Duration {
        self.interval_count += 1;
        let Some(interval) = get_probe_interval(self.interval_count - 1) else {
            return HALF_CLOSE_CHECK_INTERVAL;
        };
        // If the send buffer is full, the bytes of an earlier response have the same effect.
        let probe = [PROBE_BYTES[self.probe_byte_count]];
        self.probe_byte_count += send(stream, &probe, SendFlags::NOSIGNAL).unwrap_or(0);
        interval
    }
}

/// The wait for a reset after the probe `probe_index`; `None` beyond the last probe.
pub fn get_probe_interval(probe_index: usize) -> Option<Duration> {
    (probe_index < PROBE_BYTES.len())
        .then(|| HALF_CLOSE_CHECK_INTERVAL.min(FIRST_PROBE_INTERVAL * (1 << probe_index)))
}

/// Call it in the connection's task, at the FIN.
fn read_half_close(stream: &TcpStream) -> HalfClose {
    let (delay, max_age) = (read_close_delay(stream).unwrap_or_default(), measure_max_age());
    let held_duration = max_age.saturating_sub(read_receive_idle_time(stream).unwrap_or(max_age));
    HalfClose { delay, max_delay: delay + held_duration }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn response_waits_until_a_proxy_can_have_failed_to_forward_the_probes() {
        for is_proxy in [false, true] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (stream, _) = listener.accept().await.unwrap();
            sleep(2 * MIN_CLIENT_TIMEOUT).await;
            client.shutdown().await.unwrap();
            stream.readable().await.unwrap();
            let mut detector = DisconnectDetector::default();
            let read_probes = async {
                client.read_exact(&mut [0; 2]).await.unwrap();
                (!is_proxy).then_some(client)
            };
            let check = poll_fn(|context| detector.poll_disconnect(context, &stream, ResponseStage::Unsent));
            let (result, client) =
                tokio::join!(check, tokio::time::timeout(Duration::from_secs(60), read_probes));
            assert_eq!((result.is_err(), client.is_ok()), (is_proxy, true));
        }
    }
}
