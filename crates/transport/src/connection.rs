//! The task that reads from one established connection, and writes what a direct write left over.

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use snow::StatelessTransportState;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use wildgate_types::Peer;

use crate::endpoint::Endpoint;
use crate::error::ConnectionError;
use crate::event::Event;
use crate::framing::{Decoder, Encryptor, compute_frame_limit};
use crate::link::{Connection, ConnectionSignal, Direction, Link};
use crate::outbox::{FlushOutcome, Writer};

const READ_BUFFER_BYTES: usize = 128 << 10;
/// Unacknowledged data closes the connection after this long. Otherwise the kernel's exponential
/// retransmission backoff would make recovery from a partition as long as the partition.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(4);
/// Further bytes wait in the outbox, from which they can still be discarded.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 1 << 20;
/// Per 100 validators, so that a node's rate of probes does not grow with the network.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

thread_local! {
    /// Shared by all connections of a thread, so that an idle connection owns no buffer.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

pub(crate) fn configure_socket(endpoint: &Endpoint, stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    // On loopback the kernel reports the death of a peer, so probes would only cost CPU time.
    if !stream.peer_addr()?.ip().is_loopback() {
        #[cfg(target_os = "linux")]
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        let validator_count = endpoint.credentials.committee.get_validator_count();
        let idle_time = KEEPALIVE_IDLE_TIME * validator_count.div_ceil(100) as u32;
        socket
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(idle_time).with_interval(KEEPALIVE_INTERVAL))?;
    }
    Ok(())
}

/// Adds an authenticated connection to the link of `peer` and starts its task, which calls `on_loss` last.
pub(crate) async fn spawn_connection(
    endpoint: &Arc<Endpoint>,
    peer: Peer,
    direction: Direction,
    stream: TcpStream,
    cipher: StatelessTransportState,
    on_loss: fn(&Arc<Endpoint>, &Link),
) {
    let (read_half, write_half) = stream.into_split();
    let (write_half, cipher, signal) = (Arc::new(write_half), Arc::new(cipher), ConnectionSignal::default());
    let frame_limit =
        compute_frame_limit(&endpoint.credentials.committee, peer, endpoint.credentials.identity);
    let decoder = Decoder::new(cipher.clone(), frame_limit);
    let writer = Writer::new(write_half.clone(), Encryptor::new(cipher));
    let connection = Connection { direction, signal: signal.clone(), writer };
    endpoint.links[&peer].add_connection(connection, &endpoint.events).await;
    let task_endpoint = endpoint.clone();
    endpoint.spawn_task(async move {
        let (endpoint, link) = (&task_endpoint, &task_endpoint.links[&peer]);
        let Err(error) = tokio::select! {
            biased;
            result = write_frames(link, &signal, &write_half) => result,
            result = read_messages(endpoint, peer, read_half, decoder) => result,
        };
        if !error.is_outage() {
            tracing::warn!("dropped the connection to {peer}: {error}");
        }
        link.remove_connection(&signal, &endpoint.events).await;
        on_loss(endpoint, link);
    });
}

async fn read_messages(
    endpoint: &Endpoint,
    peer: Peer,
    mut socket: OwnedReadHalf,
    mut decoder: Decoder,
) -> Result<Infallible, ConnectionError> {
    loop {
        poll_fn(|context| poll_socket(context, &mut socket, &mut decoder)).await?;
        // Boxed, so that the task of an idle connection has no space reserved for a message.
        while let Some(message) = decoder.pop_message()?.map(Box::new) {
            let permit = endpoint.events.reserve().await.map_err(|_| ConnectionError::Closed)?;
            permit.send(Event::Message(peer, *message));
        }
    }
}

/// Unlike `try_read`, `poll_read` treats a short read as a drained socket, which saves a system call.
fn poll_socket(
    context: &mut Context<'_>,
    socket: &mut OwnedReadHalf,
    decoder: &mut Decoder,
) -> Poll<Result<(), ConnectionError>> {
    READ_BUFFER.with_borrow_mut(|buffer| {
        let mut buffer = ReadBuf::new(buffer);
        ready!(Pin::new(socket).poll_read(context, &mut buffer))?;
        Poll::Ready(match buffer.filled() {
            [] => Err(ConnectionError::Closed),
            bytes => decoder.push_bytes(bytes),
        })
    })
}

async fn write_frames(
    link: &Link,
    signal: &ConnectionSignal,
    socket: &OwnedWriteHalf,
) -> Result<Infallible, ConnectionError> {
    loop {
        match link.flush_connection(signal).ok_or(ConnectionError::Closed)?? {
            FlushOutcome::Drained => signal.notified().await,
            FlushOutcome::SocketFull => tokio::select! {
                result = socket.writable() => result?,
                () = signal.notified() => {}
            },
            FlushOutcome::DelayedUntil(time) => {
                let _ = tokio::time::timeout_at(time, signal.notified()).await;
            }
        }
    }
}
