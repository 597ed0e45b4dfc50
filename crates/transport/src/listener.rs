//! Accepts connections, with a bound on those that have not authenticated yet.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use wildgate_types::{Peer, TokenBucket};

use crate::connection::configure_socket;
use crate::endpoint::Endpoint;
use crate::error::ConnectionError;
use crate::link::Direction;
use crate::poller::Notice;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Pending handshakes beyond one per peer. The oldest is evicted, so idle sockets cannot lock peers out.
const MAX_EXTRA_HANDSHAKE_COUNT: usize = 32;
/// Bounds the work that clients cause before they authenticate. The burst is one connection per pending handshake.
const ACCEPT_INTERVAL: Duration = Duration::from_millis(1);
/// Keeps the loop from spinning while the process has no free file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Unauthenticated clients must not be able to fill the disk with log lines.
const MAX_LOGGED_REFUSAL_COUNT: u32 = 32;

pub(crate) async fn accept_connections(endpoint: Arc<Endpoint>, listener: TcpListener) {
    let mut handshakes: VecDeque<AbortHandle> = VecDeque::new();
    let refusal_count = Arc::new(AtomicU32::new(0));
    let max_handshake_count = endpoint.links.len() + MAX_EXTRA_HANDSHAKE_COUNT;
    let (mut accepts, burst) = (TokenBucket::default(), ACCEPT_INTERVAL * max_handshake_count as u32);
    loop {
        while !accepts.reserve_cost(endpoint.start_time.elapsed(), ACCEPT_INTERVAL, burst) {
            sleep(ACCEPT_INTERVAL).await;
        }
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::debug!("cannot accept a peer connection: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        handshakes.retain(|handshake| !handshake.is_finished());
        if handshakes.len() >= max_handshake_count
            && let Some(oldest) = handshakes.pop_front()
        {
            oldest.abort();
        }
        let task = authenticate_peer(endpoint.clone(), stream, address, refusal_count.clone());
        handshakes.push_back(endpoint.spawn_task(task));
    }
}

async fn authenticate_peer(
    endpoint: Arc<Endpoint>,
    mut stream: TcpStream,
    address: SocketAddr,
    refusal_count: Arc<AtomicU32>,
) {
    let handshake = timeout(HANDSHAKE_TIMEOUT, async {
        configure_socket(&endpoint, &stream);
        let admit_peer = async |peer: Peer| {
            endpoint.wait_for_handshake_budget(&endpoint.links[peer], Direction::Accepted).await
        };
        let (peer, ciphers) = endpoint.credentials.accept_handshake(&mut stream, admit_peer).await?;
        Ok(Notice::from_handshake(peer, Direction::Accepted, stream, ciphers)?)
    });
    match handshake.await.unwrap_or(Err(ConnectionError::Timeout(HANDSHAKE_TIMEOUT))) {
        Ok(connection) => endpoint.send_notice(connection).await,
        Err(error) => {
            if !error.is_outage() && refusal_count.fetch_add(1, Ordering::Relaxed) < MAX_LOGGED_REFUSAL_COUNT
            {
                tracing::warn!("refused a connection from {address}: {error}");
            }
        }
    }
}
