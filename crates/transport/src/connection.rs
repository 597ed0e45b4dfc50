//! The socket options of a connection, and the half that reads from it.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use wildgate_types::{Message, Peer};

use crate::backlog::Backlog;
use crate::endpoint::Endpoint;
use crate::error::ConnectionError;
use crate::framing::Decoder;
use crate::link::Link;

/// Unacknowledged data closes the connection after this long. Otherwise the kernel's exponential
/// retransmission backoff would make recovery from a partition as long as the partition.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(4);
/// Further bytes wait in the outbox, from which they can still be discarded.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 1 << 20;
/// The same for a producer, whose bytes for a former leader would share its uplink with the new leader's batches.
#[cfg(target_os = "linux")]
const MAX_UNSENT_PRODUCER_BYTES: u32 = 128 << 10;
/// Per 100 validators, so that a node's rate of probes does not grow with the network.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(5);
/// A random factor of that time. A mesh opens within seconds, so with one idle time all of it would be probed at once.
const KEEPALIVE_SPREAD: std::ops::Range<f64> = 1.0..4.0;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const HANDSHAKE_KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(2);

/// A producer's does not grow with the network. With relays most of its connections are idle until a change of leader needs
/// them, and a tunnel or a neighbor cache delays the first packet after a long pause.
fn draw_keepalive_idle_time(identity: Peer, validator_count: usize) -> Duration {
    let factor = if matches!(identity, Peer::Producer(_)) { 1 } else { validator_count.div_ceil(100) };
    KEEPALIVE_IDLE_TIME.mul_f64(factor as f64 * rand::random_range(KEEPALIVE_SPREAD))
}

/// The options only shorten delays, so a connection works without those that a sandbox refuses.
pub(crate) fn configure_socket(endpoint: &Endpoint, stream: &TcpStream) {
    let _ = stream.set_nodelay(true);
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT));
    // On loopback the kernel reports the death of a peer, so probes would only cost CPU time.
    if stream.peer_addr().is_ok_and(|address| !address.ip().to_canonical().is_loopback()) {
        #[cfg(target_os = "linux")]
        let _ = socket.set_tcp_notsent_lowat(match endpoint.credentials.identity {
            Peer::Producer(_) => MAX_UNSENT_PRODUCER_BYTES,
            _ => MAX_UNSENT_BYTES,
        });
        let validator_count = endpoint.credentials.committee.get_validator_count();
        let idle_time = draw_keepalive_idle_time(endpoint.credentials.identity, validator_count);
        let _ = socket
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(idle_time).with_interval(KEEPALIVE_INTERVAL));
    }
}

/// A listener whose reply is lost aborts its end without an RST, which a waiting dialer notices only by a probe.
pub(crate) fn start_handshake_keepalive(stream: &TcpStream) {
    let keepalive =
        TcpKeepalive::new().with_time(HANDSHAKE_KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL);
    let _ = SockRef::from(stream).set_tcp_keepalive(&keepalive);
}

pub(crate) fn stop_handshake_keepalive(endpoint: &Endpoint, stream: &TcpStream) {
    let _ = SockRef::from(stream).set_keepalive(false);
    configure_socket(endpoint, stream);
}

#[derive(Default)]
pub(crate) struct ReadCounts {
    pub byte_count: usize,
    pub chunk_count: usize,
}

pub(crate) struct Reader {
    socket: Arc<mio::net::TcpStream>,
    decoder: Decoder,
    pub backlog: Backlog,
    /// Bytes have arrived since the decoder last had no complete message.
    has_new_bytes: bool,
    /// The latest argument of `Link::set_receiving`.
    is_receiving: bool,
    /// Readiness is reported only on a change, so this stays set until a read has drained the socket.
    is_readable: bool,
    /// The end of the stream is pending, so a short read does not drain the socket.
    is_closing: bool,
    /// Whether new input wakes the poller.
    is_watched: bool,
}

impl Reader {
    pub fn new(socket: Arc<mio::net::TcpStream>, decoder: Decoder) -> Self {
        Self {
            socket,
            decoder,
            backlog: Backlog::default(),
            has_new_bytes: false,
            is_receiving: false,
            is_readable: false,
            is_closing: false,
            is_watched: true,
        }
    }

    pub fn mark_readable(&mut self, is_closing: bool) {
        self.is_readable = true;
        self.is_closing |= is_closing;
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// While a socket is not watched, its peer cannot wake this process, however small its segments are.
    pub fn set_watched(&mut self, registry: &Registry, token: Token, is_watched: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_watched, is_watched) == is_watched {
            return Ok(());
        }
        let interest = if is_watched { Interest::READABLE | Interest::WRITABLE } else { Interest::WRITABLE };
        registry.reregister(&mut SourceFd(&self.socket.as_raw_fd()), token, interest)
    }

    pub fn raise_frame_limit(&mut self, frame_limit: usize) {
        self.decoder.raise_frame_limit(frame_limit);
    }

    /// Returns `None` if the next frame is incomplete, and reports that frame's progress to `link`.
    pub fn pop_message(&mut self, link: &Link) -> Result<Option<Message>, ConnectionError> {
        let message = self.decoder.pop_message()?;
        if message.is_some() || std::mem::take(&mut self.has_new_bytes) {
            self.set_receiving(link, message.is_none() && self.decoder.has_pending_bytes());
        }
        Ok(message)
    }

    fn set_receiving(&mut self, link: &Link, is_receiving: bool) {
        if std::mem::replace(&mut self.is_receiving, is_receiving) || is_receiving {
            link.set_receiving(is_receiving);
        }
    }

    /// Reads once. `buffer` is scratch space. See [`Decoder::push_bytes`] for `first_message`.
    pub fn read_socket(
        &mut self,
        link: &Link,
        buffer: &mut [u8],
        first_message: &mut Option<Message>,
    ) -> Result<ReadCounts, ConnectionError> {
        // Not through libc, each of whose pages costs a vote a miss of the TLB.
        match recv(&*self.socket, &mut *buffer, RecvFlags::empty()).map(|(byte_count, _)| byte_count) {
            Ok(0) => Err(ConnectionError::Closed),
            Ok(byte_count) => {
                self.is_readable = byte_count == buffer.len() || self.is_closing;
                self.has_new_bytes = true;
                let chunk_count = self.decoder.push_bytes(&mut buffer[..byte_count], first_message)?;
                if first_message.is_some() {
                    self.set_receiving(link, false);
                }
                Ok(ReadCounts { byte_count, chunk_count })
            }
            Err(Errno::WOULDBLOCK) => {
                self.is_readable = false;
                Ok(ReadCounts::default())
            }
            Err(error) => Err(io::Error::from(error).into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{ProducerId, ValidatorIndex};

    use super::*;

    #[test]
    fn only_a_producer_of_1000_validators_probes_within_20_seconds() {
        let is_prompt = |identity| draw_keepalive_idle_time(identity, 1_000) < Duration::from_secs(20);
        assert_eq!(
            [Peer::Producer(ProducerId(0)), Peer::Validator(ValidatorIndex(0))].map(is_prompt),
            [true, false]
        );
    }
}
