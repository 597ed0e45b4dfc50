//! Decides when to dial a peer, and retries until its link is connected.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use wildgate_directives::{AddressBook, resolve_host};
use wildgate_types::{Peer, ValidatorIndex};

use crate::connection::{configure_socket, start_handshake_keepalive, stop_handshake_keepalive};
use crate::dial_window::run_in_slot;
use crate::endpoint::Endpoint;
use crate::error::ConnectionError;
use crate::handshake::confirm_handshake;
use crate::link::{Direction, Link};
use crate::poller::Notice;

/// Just above the kernel's first SYN retransmission; later ones are too far apart to wait for.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_250);
/// A peer that has not answered a handshake for this long is reported as down.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The supervisor keeps the listening socket of a stopped process open. A handshake that waits in
/// its backlog costs nothing, and completes as soon as the process is back.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// Added to `MAX_BACKOFF` between validators, until there is a message for the peer. One that restarts has a
/// message for every other.
const IDLE_BACKOFF: Duration = Duration::from_secs(30);
/// A peer whose machine answers but whose process is stopped is redialed within this share of its outage so far.
const STOPPED_PEER_BACKOFF_DIVISOR: u32 = 8;
const MAX_STOPPED_PEER_BACKOFF: Duration = Duration::from_secs(2);
/// A leader without an operator's values costs nothing, as producers submit them too.
const MAX_OPERATOR_BACKOFF: Duration = Duration::from_secs(4);

/// The address at which `identity` dials `peer`; `None` if only `peer` can open the connection.
pub(crate) fn find_address(addresses: &AddressBook, identity: Peer, peer: Peer) -> Option<String> {
    let node = match (identity, peer) {
        (_, Peer::Validator(index)) => addresses.validators.get(index.to_usize()),
        (Peer::Producer(_) | Peer::Operator(_), Peer::Operator(index)) => {
            addresses.operators.get(index.to_usize())
        }
        _ => None,
    };
    node.map(|node| node.peer.clone())
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DialPriority {
    /// A validator's first dial to a peer waits for its `DialWindow`.
    Normal,
    /// A leader's or a relay's dials, which no peer that is slow to answer may delay.
    Urgent,
}

/// Starts to dial an unconnected link, unless that is under way.
pub(crate) fn ensure_dialer(endpoint: &Arc<Endpoint>, link: &Link, priority: DialPriority) {
    if link.claim_dialer() {
        endpoint.spawn_task(dial_until_connected(endpoint.clone(), link.peer, priority));
    }
}

/// Dials in the order of a ring that starts at this node, so that two validators seldom dial each other at once.
pub(crate) fn ensure_dialers(endpoint: &Arc<Endpoint>, mut links: Vec<&Link>, priority: DialPriority) {
    if priority == DialPriority::Urgent {
        endpoint.dial_window.release_waiters();
    }
    links.sort_by_key(|link| link.peer < endpoint.credentials.identity);
    links.into_iter().for_each(|link| ensure_dialer(endpoint, link, priority));
}

/// The peers that a node connects to ahead of need. Each pair of validators is listed on one side.
///
/// Otherwise the first block of each new leader would wait for its handshakes.
pub(crate) fn list_initial_links(endpoint: &Endpoint) -> Vec<&Link> {
    let Peer::Validator(own_index) = endpoint.credentials.identity else {
        return endpoint.links.iter().collect();
    };
    let validator_count = endpoint.credentials.committee.get_validator_count();
    let indexes = list_mesh_peers(own_index, validator_count).filter(|_| endpoint.has_mesh);
    indexes.map(|index| &endpoint.links[Peer::Validator(index)]).collect()
}

/// The next half of the validators, in a ring. Of two opposite ones, only the lower index dials.
fn list_mesh_peers(
    own_index: ValidatorIndex,
    validator_count: usize,
) -> impl Iterator<Item = ValidatorIndex> {
    let own_index = own_index.to_usize();
    let peer_count = (validator_count - usize::from(own_index >= validator_count / 2)) / 2;
    (1..=peer_count).map(move |offset| ValidatorIndex(((own_index + offset) % validator_count) as u16))
}

async fn dial_until_connected(endpoint: Arc<Endpoint>, peer: Peer, priority: DialPriority) {
    let link = &endpoint.links[peer];
    let Some(address) = &link.address else { return };
    let is_validator = matches!(endpoint.credentials.identity, Peer::Validator(_));
    let mut slot = None;
    if is_validator && priority == DialPriority::Normal && !link.is_down() {
        slot = endpoint.dial_window.acquire_slot().await;
        if !endpoint.has_mesh && !link.is_held.load(Ordering::Relaxed) && link.release_unused_dialer() {
            return;
        }
    }
    let start_time = Instant::now();
    let get_max_backoff = |error: &ConnectionError| match (endpoint.credentials.identity, peer) {
        (Peer::Operator(_), Peer::Validator(_)) => MAX_OPERATOR_BACKOFF,
        _ if error.is_closed_by_peer() => {
            (start_time.elapsed() / STOPPED_PEER_BACKOFF_DIVISOR).clamp(MAX_BACKOFF, MAX_STOPPED_PEER_BACKOFF)
        }
        _ => MAX_BACKOFF,
    };
    // The process of a connection that was just lost needs time to restart.
    let mut backoff = if link.is_down() { MIN_BACKOFF } else { Duration::ZERO };
    // A link has one dial task at a time, so no other handshake is waiting.
    let _ = endpoint.wait_for_handshake_budget(link, Direction::Dialed).await;
    while !link.release_dialer() {
        if !backoff.is_zero() {
            sleep(backoff.mul_f64(rand::random_range(0.5..=1.0))).await;
        }
        if is_validator && backoff >= MAX_BACKOFF {
            let _ = timeout(IDLE_BACKOFF, link.demand.notified()).await;
        }
        match run_in_slot(slot.take(), Box::pin(dial_peer(&endpoint, link, address))).await {
            // The poller releases the claim when it adds the connection.
            Ok(Some(connection)) => return endpoint.send_notice(connection).await,
            Ok(None) => backoff = MIN_BACKOFF,
            Err(error) => {
                backoff = (backoff * 2).clamp(MIN_BACKOFF, get_max_backoff(&error));
                endpoint.send_notice(Notice::DialFailed(peer, error)).await;
            }
        }
    }
}

/// `CONNECT_TIMEOUT` applies to each of the host's addresses, and not to their lookup.
async fn connect_socket(address: &str) -> Result<TcpStream, ConnectionError> {
    let mut error = std::io::Error::other(format!("the address is {address:?}; expected HOST:PORT")).into();
    let Some((host, Ok(port))) = address.rsplit_once(':').map(|(host, port)| (host, port.parse::<u16>()))
    else {
        return Err(error);
    };
    for ip_address in resolve_host(host).await? {
        error = match timeout(CONNECT_TIMEOUT, TcpStream::connect((ip_address, port))).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => error.into(),
            Err(_) => ConnectionError::Timeout(CONNECT_TIMEOUT),
        };
    }
    Err(error)
}

/// Returns `None` if the peer's own dial has connected the link.
async fn dial_peer(
    endpoint: &Endpoint,
    link: &Link,
    address: &str,
) -> Result<Option<Notice>, ConnectionError> {
    if link.is_connected() {
        return Ok(None);
    }
    let mut stream = connect_socket(address).await?;
    configure_socket(endpoint, &stream);
    // No peer dials a producer, so only its own redial restores the link.
    let is_producer = matches!(endpoint.credentials.identity, Peer::Producer(_));
    if is_producer {
        start_handshake_keepalive(&stream);
    }
    let expire_handshake = async {
        sleep(RESPONSE_TIMEOUT).await;
        endpoint.send_notice(Notice::DialFailed(link.peer, ConnectionError::Timeout(RESPONSE_TIMEOUT))).await;
        sleep(HANDSHAKE_TIMEOUT).await;
    };
    let mut ciphers = tokio::select! {
        biased;
        result = endpoint.credentials.initiate_handshake(&mut stream, link.peer) => result?,
        () = expire_handshake => return Err(ConnectionError::Timeout(RESPONSE_TIMEOUT)),
    };
    // If the peer's own dial won the race, the peer discards this unconfirmed connection.
    if link.is_connected() {
        return Ok(None);
    }
    if is_producer {
        stop_handshake_keepalive(endpoint, &stream);
    }
    confirm_handshake(&mut stream, &mut ciphers).await?;
    Ok(Some(Notice::from_handshake(link.peer, Direction::Dialed, stream, ciphers)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pair_of_validators_is_dialed_once() {
        for validator_count in 4..12_u16 {
            let list_pairs = |dialer| {
                let peers = list_mesh_peers(ValidatorIndex(dialer), validator_count.into());
                peers.map(move |peer| (dialer.min(peer.0), dialer.max(peer.0)))
            };
            let mut pairs: Vec<_> = (0..validator_count).flat_map(list_pairs).collect();
            pairs.sort_unstable();
            let expected =
                (0..validator_count).flat_map(|low| (low + 1..validator_count).map(move |high| (low, high)));
            assert_eq!(pairs, expected.collect::<Vec<_>>());
        }
    }
}
