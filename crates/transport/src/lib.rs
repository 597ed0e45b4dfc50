//! Mutually authenticated, encrypted TCP connections between the nodes of one network.
//!
//! Delivery is best effort: a message is dropped if its peer is down, blocked or too slow, and the
//! messages to one peer stay in order unless the connection is replaced.
//!
//! Producers and operators dial all validators and operators at start. So do validators among
//! themselves, except on very crowded machines, where one dials another when it has a message for it.

mod connection;
mod dialer;
mod endpoint;
mod error;
mod event;
mod framing;
mod handshake;
mod link;
mod listener;
mod noise;
mod outbox;
mod round_trip;

use std::collections::BTreeMap;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use wildgate_node::{AddressBook, NodeFaults};
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{Committee, Message, NodeKeys, OperatorIndex, Peer, ProducerId};

use crate::endpoint::Endpoint;
use crate::event::MAX_QUEUED_EVENT_COUNT;
pub use crate::event::{Event, EventReceiver};
use crate::handshake::Credentials;
use crate::link::Link;
use crate::noise::ExchangeKey;

/// Totals of the messages of one kind that were accepted for sending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficCount {
    pub message_count: u64,
    pub byte_count: u64,
}

#[derive(Default)]
struct Traffic {
    sent_by_kind: BTreeMap<&'static str, TrafficCount>,
    dropped_count: u64,
}

/// A handle to one node's connections. Dropping its last clone closes them.
#[derive(Clone)]
pub struct Transport {
    endpoint: Arc<Endpoint>,
    traffic: Arc<Mutex<Traffic>>,
    _shutdown_guard: Arc<DropGuard>,
}

impl Transport {
    /// Must be called inside a Tokio runtime, which then runs the connections.
    pub fn start(
        committee: Arc<Committee>,
        identity: Peer,
        keys: &NodeKeys,
        addresses: AddressBook,
        listener: Option<TcpListener>,
        faults: watch::Receiver<NodeFaults>,
    ) -> io::Result<(Self, EventReceiver)> {
        let (events, receiver) = mpsc::channel(MAX_QUEUED_EVENT_COUNT);
        let links = list_peers(&committee)
            .filter(|&peer| peer != identity)
            .map(|peer| (peer, Link::new(identity, peer, dialer::find_address(&addresses, identity, peer))));
        let endpoint = Arc::new(Endpoint {
            links: links.collect(),
            has_mesh: dialer::is_mesh_affordable(&addresses.validators),
            credentials: Credentials { committee, identity, secret_key: ExchangeKey::new(&keys.transport.0) },
            faults,
            events,
            runtime: Handle::current(),
            shutdown: CancellationToken::new(),
        });
        if let Some(listener) = listener {
            listener.set_nonblocking(true)?;
            let listener = tokio::net::TcpListener::from_std(listener)?;
            endpoint.spawn_task(listener::accept_connections(endpoint.clone(), listener));
        }
        dialer::start_initial_dialers(&endpoint);
        endpoint.spawn_task(report_unblocked_peers(endpoint.clone()));
        let guard = Arc::new(endpoint.shutdown.clone().drop_guard());
        Ok((Self { endpoint, traffic: Arc::default(), _shutdown_guard: guard }, receiver))
    }

    /// Never blocks. If nothing is queued for `peer`, the message is written before this returns.
    pub fn send(&self, peer: Peer, message: &Message) {
        self.multicast([peer], message);
    }

    /// Like [`Self::send`], with one encoding for all `peers`. This node itself is skipped.
    pub fn multicast(&self, peers: impl IntoIterator<Item = Peer>, message: &Message) {
        let endpoint = &self.endpoint;
        let (frame, now) = (framing::encode_frame(message), Instant::now());
        let (mut message_count, mut dropped_count) = (0, 0);
        for link in peers.into_iter().filter_map(|peer| endpoint.links.get(&peer)) {
            let delay = endpoint.sample_delay(link.peer);
            if delay.is_some_and(|delay| link.send_frame(frame.clone(), now, delay)) {
                message_count += 1;
            } else {
                dropped_count += 1;
            }
            dialer::ensure_dialer(endpoint, link);
        }
        let mut traffic = self.traffic.lock();
        traffic.dropped_count += dropped_count;
        let count = traffic.sent_by_kind.entry(message.into()).or_default();
        count.message_count += message_count;
        count.byte_count += message_count * frame.len() as u64;
    }

    /// Drops the messages of several kilobytes that are queued for `peer`, unless their transfer has begun.
    pub fn discard_large_messages(&self, peer: Peer) {
        self.endpoint.links.get(&peer).into_iter().for_each(Link::discard_large_frames);
    }

    /// Stops dialing and receiving for good, although clones of this handle remain.
    pub fn shut_down(&self) {
        self.endpoint.shutdown.cancel();
    }

    pub fn is_connected(&self, peer: Peer) -> bool {
        self.endpoint.links.get(&peer).is_some_and(Link::is_connected)
    }

    /// Whether a peer that is dialed at start is neither connected nor known to be down.
    pub fn is_connecting(&self) -> bool {
        dialer::list_initial_links(&self.endpoint).iter().any(|link| !link.is_connected() && !link.is_down())
    }

    /// Why the latest dial to `peer` failed, unless it has connected since.
    pub fn get_dial_error(&self, peer: Peer) -> Option<String> {
        self.endpoint.links.get(&peer)?.get_dial_error()
    }

    /// The network's round trip time to a quorum and to the producers. Costs a system call per connection.
    pub fn measure_round_trip(&self) -> Duration {
        let Endpoint { links, credentials: Credentials { committee, .. }, .. } = &*self.endpoint;
        let read_sample = |peer| links.get(&peer).and_then(Link::read_round_trip).unwrap_or_default();
        let producers = links.keys().copied().filter(|peer| matches!(peer, Peer::Producer(_)));
        let validators = committee.list_validators().map(Peer::Validator).map(read_sample).collect();
        round_trip::combine_round_trips(validators, committee.get_quorum(), producers.map(read_sample))
    }

    pub fn get_sent_counts(&self) -> BTreeMap<&'static str, TrafficCount> {
        self.traffic.lock().sent_by_kind.clone()
    }

    /// The messages that were refused by a link fault or by a full queue.
    pub fn get_dropped_count(&self) -> u64 {
        self.traffic.lock().dropped_count
    }
}

fn list_peers(committee: &Committee) -> impl Iterator<Item = Peer> + use<> {
    let producers = (0..committee.get_genesis().writers.len() as u16).map(ProducerId).map(Peer::Producer);
    let operators = (0..OPERATOR_COUNT as u8).map(OperatorIndex).map(Peer::Operator);
    committee.list_validators().map(Peer::Validator).chain(producers).chain(operators)
}

/// Repeats `Connected` when a block ends, so that the node resends what the peer has missed.
fn report_unblocked_peers(endpoint: Arc<Endpoint>) -> impl Future<Output = ()> {
    let mut faults = endpoint.faults.clone();
    let mut blocked = faults.borrow_and_update().links.blocked_validators.clone();
    async move {
        while faults.changed().await.is_ok() {
            let current = faults.borrow_and_update().links.blocked_validators.clone();
            for &index in blocked.iter().filter(|index| !current.contains(index)) {
                if let Some(link) = endpoint.links.get(&Peer::Validator(index)) {
                    link.repeat_connected(&endpoint.events).await;
                }
            }
            blocked = current;
        }
    }
}
