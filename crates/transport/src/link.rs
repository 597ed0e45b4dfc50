//! The state of this node's relation to one peer: its queue, its connections and whether it is down.
//!
//! Two nodes that dial each other at once may disagree on which connection is newer, so neither
//! closes the other's: a link reads from both and writes to the newer one.

use std::net::Shutdown;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use wildgate_types::Peer;
use wildgate_types::limits::{MAX_EXPANSION_FACTOR, MAX_IN_FLIGHT_PAYLOAD_BYTES};

use crate::error::ConnectionError;
use crate::event::TransportEvent;
use crate::framing::CLOSE_FRAME;
use crate::outbox::{FlushOutcome, Outbox, Writer};
use crate::rate_limit::HandshakeBudget;
use crate::round_trip::{has_several_samples, read_round_trip};

const MAX_QUEUED_BYTES: usize = 8 << 20;
/// All the batches that a producer may have in flight, with their parity shards.
const MAX_PRODUCER_QUEUED_BYTES: usize = MAX_IN_FLIGHT_PAYLOAD_BYTES * MAX_EXPANSION_FACTOR;
/// A third of the validators can be down for long, so their queues hold only a few small frames.
const MAX_DOWN_PEER_QUEUED_BYTES: usize = 4 << 10;
/// A message counts as arriving for this long after its latest bytes, which covers several retransmissions by TCP.
const RECEIVE_IDLE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Dialed,
    Accepted,
}

/// What a link needs after a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LinkNeed {
    Nothing,
    Dialer,
    ReleaseTimer,
}

pub(crate) struct Connection {
    pub direction: Direction,
    pub writer: Writer,
}

pub(crate) struct Link {
    pub peer: Peer,
    /// `None` if this node does not dial the peer.
    pub address: Option<String>,
    /// Signals each frame that waits for a connection.
    pub demand: Notify,
    /// The idle checks since the latest traffic in either direction.
    pub idle_check_count: AtomicU32,
    /// See `Transport::hold_connections`.
    pub is_held: AtomicBool,
    byte_limit: usize,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    outbox: Outbox,
    /// At most one per direction, the newest last.
    connections: Vec<Connection>,
    has_dialer: bool,
    has_release_timer: bool,
    is_down: bool,
    dial_error: Option<String>,
    /// When the latest bytes of an incomplete message arrived.
    partial_input_time: Option<Instant>,
    /// By direction.
    handshakes: [HandshakeBudget; 2],
}

impl LinkState {
    fn mark_down(&mut self, peer: Peer) -> Option<TransportEvent> {
        (self.connections.is_empty() && !self.is_down).then(|| {
            (self.is_down, self.partial_input_time) = (true, None);
            self.outbox = Outbox::default();
            TransportEvent::Disconnected(peer)
        })
    }

    fn is_flushed(&self) -> bool {
        self.outbox.is_empty() && self.connections.iter().all(|connection| connection.writer.is_idle())
    }

    /// Writes to the newest connection, and returns the time of a delayed frame. The poller sees a failed
    /// socket at its next read, and a full one when it drains.
    fn flush_outbox(&mut self, now: Instant) -> Option<Instant> {
        match self.connections.last_mut()?.writer.flush_outbox(&mut self.outbox, now) {
            Ok(FlushOutcome::DelayedUntil(time)) => Some(time),
            _ => None,
        }
    }
}

// Only the poller adds and removes connections, so the order of its events is the order of the changes.
impl Link {
    pub fn new(identity: Peer, peer: Peer, address: Option<String>) -> Self {
        let is_producer = matches!(identity, Peer::Producer(_));
        let byte_limit = if is_producer { MAX_PRODUCER_QUEUED_BYTES } else { MAX_QUEUED_BYTES };
        Self {
            peer,
            address,
            demand: Notify::new(),
            idle_check_count: AtomicU32::default(),
            is_held: AtomicBool::default(),
            byte_limit,
            state: Mutex::default(),
        }
    }

    pub fn is_connected(&self) -> bool {
        !self.state.lock().connections.is_empty()
    }

    pub fn is_down(&self) -> bool {
        self.state.lock().is_down
    }

    pub fn read_round_trip(&self) -> Option<Duration> {
        read_round_trip(self.state.lock().connections.last()?.writer.get_stream())
    }

    pub fn has_several_samples(&self) -> bool {
        self.state
            .lock()
            .connections
            .last()
            .is_some_and(|connection| has_several_samples(connection.writer.get_stream()))
    }

    pub fn count_unsent_bytes(&self) -> usize {
        let LinkState { outbox, connections, .. } = &*self.state.lock();
        outbox.count_unsent_bytes()
            + connections.last().map_or(0, |newest| newest.writer.count_unsent_bytes())
    }

    pub fn set_receiving(&self, is_receiving: bool) {
        self.state.lock().partial_input_time = is_receiving.then(Instant::now);
    }

    pub fn is_receiving(&self) -> bool {
        self.state.lock().partial_input_time.is_some_and(|time| time.elapsed() < RECEIVE_IDLE_TIMEOUT)
    }

    pub fn reserve_handshake(&self, direction: Direction, now: Duration) -> Option<Duration> {
        self.state.lock().handshakes[direction as usize].reserve_handshake(now)
    }

    pub fn get_dial_error(&self) -> Option<String> {
        self.state.lock().dial_error.clone()
    }

    /// Returns `false` if the frame was dropped.
    pub fn send_frame(&self, frame: Bytes, now: Instant, delay: Duration) -> (bool, LinkNeed) {
        self.record_traffic();
        let state = &mut *self.state.lock();
        if state.connections.is_empty() {
            self.demand.notify_one();
            state.outbox.rewind_queue(now);
            let byte_limit = if state.is_down { MAX_DOWN_PEER_QUEUED_BYTES } else { self.byte_limit };
            let is_queueable = self.address.is_some() && (!state.is_down || frame.len() <= byte_limit);
            return (
                is_queueable && state.outbox.push_frame(frame, now, delay, byte_limit),
                LinkNeed::Dialer,
            );
        }
        let is_queued = state.outbox.push_frame(frame, now, delay, self.byte_limit);
        (is_queued, state.flush_outbox(now).map_or(LinkNeed::Nothing, |_| LinkNeed::ReleaseTimer))
    }

    pub fn record_traffic(&self) {
        self.idle_check_count.store(0, Ordering::Relaxed);
    }

    pub fn send_keepalive(&self) {
        let mut state = self.state.lock();
        if state.is_flushed()
            && let Some(newest) = state.connections.last_mut()
        {
            newest.writer.write_chunk(&[]);
            self.record_traffic();
        }
    }

    /// Ends the sending side of each connection, unless bytes are waiting. Neither node counts the other as down, and
    /// the poller still reads what the peer has sent meanwhile.
    pub fn close_connections(&self) {
        let mut state = self.state.lock();
        if state.is_flushed() {
            for Connection { mut writer, .. } in std::mem::take(&mut state.connections) {
                writer.write_chunk(&CLOSE_FRAME);
                let _ = writer.get_stream().shutdown(Shutdown::Write);
            }
        }
    }

    pub fn limit_delays(&self, max_delay: Duration) {
        self.state.lock().outbox.limit_delays(max_delay);
    }

    pub fn discard_large_frames(&self) {
        self.state.lock().outbox.discard_large_frames();
    }

    /// Continues after a socket has drained. An older connection only finishes what it has encrypted.
    pub fn flush_connections(&self) -> LinkNeed {
        let state = &mut *self.state.lock();
        if state.is_flushed() {
            return LinkNeed::Nothing;
        }
        let now = Instant::now();
        if let [older, _] = &mut state.connections[..] {
            let _ = older.writer.flush_outbox(&mut Outbox::default(), now);
        }
        state.flush_outbox(now).map_or(LinkNeed::Nothing, |_| LinkNeed::ReleaseTimer)
    }

    /// Returns the directions of the connections that `connection` replaces.
    pub fn add_connection(&self, connection: Connection) -> Vec<Direction> {
        self.record_traffic();
        let mut state = self.state.lock();
        state.has_dialer &= connection.direction != Direction::Dialed;
        // A connection that stops in the middle of a frame can never carry another.
        let is_mid_frame = state.outbox.is_mid_frame();
        let is_replaced = |old: &mut Connection| is_mid_frame || old.direction == connection.direction;
        let replaced = state.connections.extract_if(.., is_replaced).map(|old| old.direction).collect();
        state.connections.reserve_exact(1);
        state.connections.push(connection);
        state.outbox.rewind_queue(Instant::now());
        (state.is_down, state.dial_error) = (false, None);
        drop(state);
        if let Peer::Producer(producer) = self.peer {
            tracing::info!("producer {producer} has connected");
        }
        replaced
    }

    /// After an idle close, the peer is not down, and has read all that was sent.
    pub fn remove_connection(&self, direction: Direction, is_idle_close: bool) -> Option<TransportEvent> {
        let mut state = self.state.lock();
        let index = state.connections.iter().position(|connection| connection.direction == direction)?;
        state.connections.remove(index);
        if state.connections.is_empty() && !is_idle_close {
            return state.mark_down(self.peer);
        }
        if index == state.connections.len() {
            state.outbox.rewind_queue(Instant::now());
        }
        // Frames in either direction may have been lost with the removed connection.
        (!is_idle_close).then_some(TransportEvent::Connected(self.peer))
    }

    pub fn record_dial_error(&self, error: &ConnectionError) -> Option<TransportEvent> {
        let description = format!("cannot connect to {} at {}: {error}", self.peer, self.address.as_ref()?);
        let mut state = self.state.lock();
        if state.connections.is_empty() && state.dial_error.as_ref() != Some(&description) {
            if !error.is_outage() {
                tracing::warn!("{description}");
            }
            state.dial_error = Some(description);
        }
        state.mark_down(self.peer)
    }

    /// Returns `true` if the link has no task for its delayed frames; the caller must then start one.
    pub fn claim_release_timer(&self) -> bool {
        !std::mem::replace(&mut self.state.lock().has_release_timer, true)
    }

    /// Writes the delayed frames that are due. Returns the time of the next one, or else that task must end.
    pub fn release_frames(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        let next_time = state.flush_outbox(Instant::now());
        state.has_release_timer = next_time.is_some();
        next_time
    }

    /// Returns `true` if the link needs a dial task; the caller must then start one.
    pub fn claim_dialer(&self) -> bool {
        let mut state = self.state.lock();
        let is_needed = self.address.is_some() && state.connections.is_empty() && !state.has_dialer;
        state.has_dialer |= is_needed;
        is_needed
    }

    /// Returns `true` if no frame waits any more; the dial task must then end.
    pub fn release_unused_dialer(&self) -> bool {
        let mut state = self.state.lock();
        if state.connections.is_empty() {
            state.outbox.rewind_queue(Instant::now());
        }
        state.has_dialer = !state.outbox.is_empty();
        !state.has_dialer
    }

    /// Returns `true` if the link is connected; the dial task must then end.
    pub fn release_dialer(&self) -> bool {
        let mut state = self.state.lock();
        state.has_dialer = state.connections.is_empty();
        !state.has_dialer
    }
}
