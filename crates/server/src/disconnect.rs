//! Distinguishes a client that has disconnected from one that has closed only its sending side. Both send a FIN.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use rustix::net::{SendFlags, send};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};
use wildgate_transport::read_close_delay;

use crate::client_socket::find_client_socket;
use crate::connection::ConnectionEnd;

/// From the request's last byte. A proxy forwards its client's timeout as a half-close, so a later FIN is a disconnect.
const MAX_HALF_CLOSE_DELAY: Duration = Duration::from_millis(250);
/// After a FIN, a socket stays readable, so a disconnect wakes no task.
pub(crate) const HALF_CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The start of every response. A closed socket answers it with a reset.
const PROBE_BYTES: &[u8] = b"H";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ResponseStage {
    Unsent,
    Sending,
    /// The response has no end.
    Streaming,
}

#[derive(Default)]
pub(crate) struct DisconnectDetector {
    /// Set once the client has half-closed the connection.
    check_timer: Option<Pin<Box<Sleep>>>,
    /// The bytes at the start of the next response that were sent as a probe.
    probe_byte_count: usize,
}

impl DisconnectDetector {
    /// Fails if the client cannot receive the response. Unread input hides a disconnect.
    pub fn poll_disconnect(
        &mut self,
        context: &mut Context<'_>,
        stream: &TcpStream,
        stage: ResponseStage,
    ) -> Result<(), ConnectionEnd> {
        match stream.poll_peek(context, &mut ReadBuf::new(&mut [0])) {
            Poll::Pending | Poll::Ready(Ok(1..)) => Ok(()),
            Poll::Ready(Ok(0)) if self.check_half_close(stream, stage) => {
                while self.check_timer.as_mut().is_none_or(|timer| timer.poll_unpin(context).is_ready()) {
                    self.check_timer = Some(Box::pin(sleep(HALF_CLOSE_CHECK_INTERVAL)));
                }
                Ok(())
            }
            Poll::Ready(_) => Err(ConnectionEnd::Closed),
        }
    }

    /// The writer of a response must skip this many bytes.
    pub fn take_probe_byte_count(&mut self) -> usize {
        std::mem::take(&mut self.probe_byte_count)
    }

    /// Returns whether the sender of the FIN is still receiving.
    fn check_half_close(&mut self, stream: &TcpStream, stage: ResponseStage) -> bool {
        if self.check_timer.is_none() && read_close_delay(stream) > Some(MAX_HALF_CLOSE_DELAY) {
            return false;
        }
        if let Some(client) = find_client_socket(stream) {
            return client.is_open;
        }
        if stage == ResponseStage::Unsent && self.probe_byte_count == 0 {
            let Ok(byte_count) = send(stream, PROBE_BYTES, SendFlags::NOSIGNAL) else { return false };
            self.probe_byte_count = byte_count;
        }
        // A stream's next event would count as delivered before a reset could arrive.
        stage != ResponseStage::Streaming && matches!(stream.take_error(), Ok(None))
    }
}
