//! Mutually authenticated, encrypted TCP connections between the nodes of one network.
//!
//! Delivery is best effort: a message is dropped if its peer is down, blocked or too slow, and the
//! messages to one peer stay in order unless the connection is replaced.
//!
//! Producers and operators dial all validators and operators at start. So do validators among
//! themselves, except on very crowded machines, where one dials another when it has a message for it, and
//! closes the connection when it is idle.
//!
//! A sender writes to the socket itself, and one [`Poller`] reads all connections. Dials, handshakes and delayed
//! frames are Tokio tasks.
//!
#![doc = include_str!("../README.md")]

mod async_poller;
mod backlog;
mod block_requests;
mod cipher;
mod connection;
mod dial_window;
mod dialer;
mod endpoint;
mod error;
mod event;
mod framing;
mod handshake;
mod idle_links;
mod link;
mod link_faults;
mod link_table;
mod listener;
mod noise;
mod outbox;
mod oversized_frames;
mod poller;
mod proposal_repeats;
mod rate_limit;
mod read_buffer;
mod round_trip;
mod traffic;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio_util::sync::{CancellationToken, DropGuard};
use wildgate_directives::{AddressBook, NodeFaults};
use wildgate_types::{Committee, Message, NodeKeys, Peer, ValidatorIndex};

pub use crate::async_poller::AsyncPoller;
use crate::block_requests::BlockRequests;
use crate::dial_window::DialWindow;
pub use crate::dialer::DialPriority;
use crate::endpoint::Endpoint;
pub use crate::event::{EventReceiver, TransportEvent};
use crate::handshake::Credentials;
pub use crate::handshake::WIRE_VERSION;
use crate::link::{Link, LinkNeed};
use crate::link_faults::{is_blocked, sample_delay};
use crate::link_table::LinkTable;
pub use crate::noise::create_builder as create_noise_builder;
use crate::poller::MAX_QUEUED_NOTICE_COUNT;
pub use crate::poller::Poller;
use crate::proposal_repeats::ProposalRepeats;
pub use crate::rate_limit::{PeerBudget, RateLimits};
pub use crate::round_trip::{
    RoundTripSampler, is_peer_closed, read_close_delay, read_connection_age, read_receive_idle_time,
    read_send_idle_time, read_unsent_bytes,
};
use crate::traffic::Traffic;
pub use crate::traffic::TrafficCount;

/// A handle to one node's connections. Dropping its last clone closes them.
#[derive(Clone)]
pub struct Transport {
    endpoint: Arc<Endpoint>,
    traffic: Arc<Mutex<Traffic>>,
    block_requests: Arc<Mutex<BlockRequests>>,
    proposal_repeats: Arc<Mutex<ProposalRepeats>>,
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
        let (transport, poller) =
            Self::start_with_poller(committee, identity, keys, addresses, listener, faults)?;
        let (forwarder, events) = AsyncPoller::new(poller)?.create_forwarder();
        transport.endpoint.spawn_task(forwarder);
        Ok((transport, events))
    }

    /// Like [`Self::start`], for a node that polls the connections itself, on any thread.
    pub fn start_with_poller(
        committee: Arc<Committee>,
        identity: Peer,
        keys: &NodeKeys,
        addresses: AddressBook,
        listener: Option<TcpListener>,
        faults: watch::Receiver<NodeFaults>,
    ) -> io::Result<(Self, Poller)> {
        let (notices, notice_receiver) = mpsc::channel(MAX_QUEUED_NOTICE_COUNT);
        let poll = mio::Poll::new()?;
        let create_link = |peer| Link::new(identity, peer, dialer::find_address(&addresses, identity, peer));
        let endpoint = Arc::new(Endpoint {
            links: LinkTable::new(&committee, identity, create_link),
            has_mesh: addresses.validators.len() <= wildgate_types::limits::MAX_MESH_VALIDATOR_COUNT,
            dial_window: DialWindow::new(committee.get_validator_count()),
            credentials: Credentials::new(committee, identity, keys, &addresses.instance_id),
            throttle_count: AtomicU64::default(),
            new_block_count: AtomicU32::default(),
            start_time: Instant::now(),
            faults,
            delay_change: Notify::new(),
            notices,
            waker: mio::Waker::new(poll.registry(), poller::WAKER_TOKEN)?,
            runtime: Handle::current(),
            shutdown: CancellationToken::new(),
        });
        if let Some(listener) = listener {
            listener.set_nonblocking(true)?;
            let listener = tokio::net::TcpListener::from_std(listener)?;
            endpoint.spawn_task(listener::accept_connections(endpoint.clone(), listener));
        }
        dialer::ensure_dialers(&endpoint, dialer::list_initial_links(&endpoint), DialPriority::Normal);
        endpoint.spawn_task(link_faults::watch_fault_changes(endpoint.clone()));
        if !endpoint.has_mesh && matches!(identity, Peer::Validator(_)) {
            endpoint.spawn_task(idle_links::schedule_idle_checks(endpoint.clone()));
        }
        let guard = Arc::new(endpoint.shutdown.clone().drop_guard());
        let poller = Poller::new(endpoint.clone(), poll, notice_receiver);
        Ok((
            Self {
                endpoint,
                traffic: Arc::default(),
                block_requests: Arc::default(),
                proposal_repeats: Arc::default(),
                _shutdown_guard: guard,
            },
            poller,
        ))
    }

    /// Never blocks. If nothing is queued for `peer`, the message is written before this returns.
    pub fn send(&self, peer: Peer, message: &Message) {
        self.multicast([peer], message);
    }

    /// Like [`Self::send`], with one encoding for all `peers`. This node itself is skipped.
    pub fn multicast(&self, peers: impl IntoIterator<Item = Peer>, message: &Message) {
        let peers = peers.into_iter().filter(|&peer| {
            let Message::Proposal(proposal) = message else { return true };
            self.proposal_repeats
                .lock()
                .admit_proposal(peer, proposal.signature, || self.count_unsent_bytes(peer))
        });
        let (&Message::SyncRequest { first_height } | &Message::ProgressRequest { first_height }) = message
        else {
            return self.send_frames(peers, message);
        };
        let mut requests = self.block_requests.lock();
        let (now, peers) = (self.endpoint.start_time.elapsed(), peers.into_iter().collect());
        self.send_frames(
            requests.select_recipients(now, first_height, peers, |peer| self.is_receiving(peer)),
            message,
        );
    }

    fn send_frames(&self, peers: impl IntoIterator<Item = Peer>, message: &Message) {
        let endpoint = &self.endpoint;
        let (frame, now) = (framing::encode_frame(message), Instant::now());
        let (mut message_count, mut dropped_count, mut unconnected) = (0, 0, Vec::new());
        // Faults cannot change during this borrow, so `watch_fault_changes` sees each frame that they delay.
        let faults = &endpoint.faults.borrow().links;
        for link in peers.into_iter().filter_map(|peer| endpoint.links.get(peer)) {
            let (is_queued, need) = if is_blocked(faults, link.peer) {
                (false, LinkNeed::Dialer)
            } else {
                link.send_frame(frame.clone(), now, sample_delay(faults.delay))
            };
            *if is_queued { &mut message_count } else { &mut dropped_count } += 1;
            match need {
                LinkNeed::Dialer => unconnected.push(link),
                _ => poller::serve_link(endpoint, link, need),
            }
        }
        if !unconnected.is_empty() {
            let is_urgent = matches!(message, Message::Proposal(_) | Message::Relay(_));
            let priority = if is_urgent { DialPriority::Urgent } else { DialPriority::Normal };
            dialer::ensure_dialers(endpoint, unconnected, priority);
        }
        self.traffic.lock().record_frames(message, &frame, message_count, dropped_count);
    }

    /// Whether the validators connect to each other at start.
    pub fn has_mesh(&self) -> bool {
        self.endpoint.has_mesh
    }

    /// Dials those of `validators` that are not connected, and keeps their connections open until a call without them.
    /// Those to other validators close once they are idle, unless there is a mesh.
    pub fn hold_connections(&self, validators: &BTreeSet<ValidatorIndex>, priority: DialPriority) {
        let mut held_links = Vec::new();
        for link in self.endpoint.links.iter() {
            let is_held = matches!(link.peer, Peer::Validator(index) if validators.contains(&index));
            link.is_held.store(is_held, Ordering::Relaxed);
            held_links.extend(is_held.then_some(link));
        }
        if !held_links.is_empty() {
            idle_links::send_keepalives(&self.endpoint);
            dialer::ensure_dialers(&self.endpoint, held_links, priority);
        }
    }

    /// Ends the current or the next wait in [`Poller::poll_sockets`].
    pub fn wake_poller(&self) {
        self.endpoint.wake_poller();
    }

    /// Drops the messages of several kilobytes that are queued for `peer`, and aborts one whose transfer has begun.
    pub fn discard_large_messages(&self, peer: Peer) {
        if let Some(link) = self.endpoint.links.get(peer) {
            link.discard_large_frames();
        }
    }

    /// Stops dialing and receiving for good, although clones of this handle remain.
    pub fn shut_down(&self) {
        self.endpoint.shutdown.cancel();
    }

    pub fn is_connected(&self, peer: Peer) -> bool {
        self.endpoint.links.get(peer).is_some_and(Link::is_connected)
    }

    /// Whether a message from `peer` is incomplete and making progress.
    pub fn is_receiving(&self, peer: Peer) -> bool {
        self.endpoint.links.get(peer).is_some_and(Link::is_receiving)
    }

    /// The bytes for `peer` that have not left this machine. Costs a system call.
    pub fn count_unsent_bytes(&self, peer: Peer) -> usize {
        self.endpoint.links.get(peer).map_or(0, Link::count_unsent_bytes)
    }

    /// Whether a peer that is dialed at start is neither connected nor known to be down.
    pub fn is_connecting(&self) -> bool {
        dialer::list_initial_links(&self.endpoint).iter().any(|link| !link.is_connected() && !link.is_down())
    }

    /// Why the latest dial to `peer` failed, unless it has connected since.
    pub fn get_dial_error(&self, peer: Peer) -> Option<String> {
        self.endpoint.links.get(peer)?.get_dial_error()
    }

    /// The network's round trip time to a quorum and to the producers. Costs a system call per connection.
    pub fn measure_round_trip(&self) -> Duration {
        let Endpoint { links, credentials: Credentials { committee, .. }, .. } = &*self.endpoint;
        let read_sample = |peer| links.get(peer).and_then(Link::read_round_trip).unwrap_or_default();
        let producers = links.iter().map(|link| link.peer).filter(|peer| matches!(peer, Peer::Producer(_)));
        let list_validators = || committee.list_validators().map(Peer::Validator);
        let mut validators: Vec<_> = list_validators().map(read_sample).collect();
        if !self.has_mesh() {
            let used_peers =
                list_validators().filter(|&peer| links.get(peer).is_some_and(Link::has_several_samples));
            round_trip::limit_idle_samples(&mut validators, used_peers.map(read_sample).collect());
        }
        round_trip::combine_round_trips(validators, committee.get_quorum(), producers.map(read_sample))
    }

    pub fn get_sent_counts(&self) -> BTreeMap<&'static str, TrafficCount> {
        self.traffic.lock().list_sent_counts()
    }

    /// Allows each validator further messages to this producer; see [`RateLimits::credit_all`].
    pub fn credit_blocks(&self, block_count: u32) {
        self.endpoint.new_block_count.fetch_add(block_count, Ordering::Relaxed);
    }

    /// How often a peer's input had to wait for its rate limit.
    pub fn get_throttle_count(&self) -> u64 {
        self.endpoint.throttle_count.load(Ordering::Relaxed)
    }

    /// The messages that were refused by a link fault or by a full queue.
    pub fn get_dropped_count(&self) -> u64 {
        self.traffic.lock().dropped_count
    }
}
