//! The state of this node's relation to one peer: its queue, its connections and whether it is down.
//!
//! Two nodes that dial each other at once may disagree on which connection is newer, so neither
//! closes the other's: a link reads from both and writes to the newer one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;
use wildgate_types::Peer;
use wildgate_types::limits::{MAX_EXPANSION_FACTOR, MAX_IN_FLIGHT_PAYLOAD_BYTES};

use crate::event::Event;
use crate::outbox::{FlushOutcome, Outbox, Writer};
use crate::round_trip::read_round_trip;

const MAX_QUEUED_BYTES: usize = 8 << 20;
/// All the batches that a producer may have in flight, with their parity shards.
const MAX_PRODUCER_QUEUED_BYTES: usize = MAX_IN_FLIGHT_PAYLOAD_BYTES * MAX_EXPANSION_FACTOR;
/// A third of the validators can be down for long, so their queues hold only a few small frames.
const MAX_DOWN_PEER_QUEUED_BYTES: usize = 4 << 10;
/// Keeps the release time of a frame within the range of the clock.
const MAX_DELAY: Duration = Duration::from_secs(86_400);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Dialed,
    Accepted,
}

/// Identifies a connection, and wakes its task when it has frames to write or has been replaced.
pub(crate) type ConnectionSignal = Arc<Notify>;

pub(crate) struct Connection {
    pub direction: Direction,
    pub signal: ConnectionSignal,
    pub writer: Writer,
}

pub(crate) struct Link {
    pub peer: Peer,
    /// `None` if this node does not dial the peer.
    pub address: Option<String>,
    /// Signals each frame that waits for a connection.
    pub demand: Notify,
    byte_limit: usize,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    outbox: Outbox,
    /// At most one per direction, the newest last.
    connections: Vec<Connection>,
    has_dialer: bool,
    is_down: bool,
    dial_error: Option<String>,
}

impl LinkState {
    fn find_connection(&self, signal: &ConnectionSignal) -> Option<usize> {
        self.connections.iter().position(|connection| Arc::ptr_eq(&connection.signal, signal))
    }

    fn mark_down(&mut self, peer: Peer, permit: mpsc::Permit<'_, Event>) {
        if self.connections.is_empty() && !self.is_down {
            self.is_down = true;
            self.outbox = Outbox::default();
            permit.send(Event::Disconnected(peer));
        }
    }
}

// Each state change reserves its event slot first and sends under the lock, so that the order of
// the events is the order of the changes.
impl Link {
    pub fn new(identity: Peer, peer: Peer, address: Option<String>) -> Self {
        let is_producer = matches!(identity, Peer::Producer(_));
        let byte_limit = if is_producer { MAX_PRODUCER_QUEUED_BYTES } else { MAX_QUEUED_BYTES };
        Self { peer, address, demand: Notify::new(), byte_limit, state: Mutex::default() }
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

    pub fn get_dial_error(&self) -> Option<String> {
        self.state.lock().dial_error.clone()
    }

    /// Returns `false` if the frame was dropped.
    pub fn send_frame(&self, frame: Bytes, now: Instant, delay: Duration) -> bool {
        let release_time = now + delay.min(MAX_DELAY);
        let LinkState { outbox, connections, is_down, .. } = &mut *self.state.lock();
        let Some(connection) = connections.last_mut() else {
            self.demand.notify_one();
            outbox.rewind_queue(now);
            let byte_limit = if *is_down { MAX_DOWN_PEER_QUEUED_BYTES } else { self.byte_limit };
            let is_queueable = self.address.is_some() && (!*is_down || frame.len() <= byte_limit);
            return is_queueable && outbox.push_frame(frame, release_time, byte_limit);
        };
        let is_queued = outbox.push_frame(frame, release_time, self.byte_limit);
        if !matches!(connection.writer.flush_outbox(outbox, now), Ok(FlushOutcome::Drained)) {
            connection.signal.notify_one();
        }
        is_queued
    }

    pub fn discard_large_frames(&self) {
        self.state.lock().outbox.discard_large_frames();
    }

    /// Writes queued frames if the connection is the newest. Returns `None` if it was replaced.
    pub fn flush_connection(&self, signal: &ConnectionSignal) -> Option<io::Result<FlushOutcome>> {
        let state = &mut *self.state.lock();
        let index = state.find_connection(signal)?;
        let mut empty_outbox = Outbox::default();
        let outbox = if index + 1 == state.connections.len() { &mut state.outbox } else { &mut empty_outbox };
        Some(state.connections[index].writer.flush_outbox(outbox, Instant::now()))
    }

    pub async fn add_connection(&self, connection: Connection, events: &mpsc::Sender<Event>) {
        let Ok(permit) = events.reserve().await else { return };
        let mut state = self.state.lock();
        // A connection that stops in the middle of a frame can never carry another.
        let is_mid_frame = state.outbox.is_mid_frame();
        let is_replaced = |old: &mut Connection| is_mid_frame || old.direction == connection.direction;
        state.connections.extract_if(.., is_replaced).for_each(|old| old.signal.notify_one());
        state.connections.reserve_exact(1);
        state.connections.push(connection);
        state.outbox.rewind_queue(Instant::now());
        (state.is_down, state.dial_error) = (false, None);
        permit.send(Event::Connected(self.peer));
    }

    pub async fn remove_connection(&self, signal: &ConnectionSignal, events: &mpsc::Sender<Event>) {
        let Ok(permit) = events.reserve().await else { return };
        let mut state = self.state.lock();
        let Some(index) = state.find_connection(signal) else { return };
        state.connections.remove(index);
        match state.connections.last() {
            None => state.mark_down(self.peer, permit),
            Some(remaining) => {
                remaining.signal.notify_one();
                if index == state.connections.len() {
                    state.outbox.rewind_queue(Instant::now());
                }
                // Frames in either direction may have been lost with the removed connection.
                permit.send(Event::Connected(self.peer));
            }
        }
    }

    pub async fn repeat_connected(&self, events: &mpsc::Sender<Event>) {
        let Ok(permit) = events.reserve().await else { return };
        let state = self.state.lock();
        if !state.connections.is_empty() {
            permit.send(Event::Connected(self.peer));
        }
    }

    /// Returns whether `error` differs from the previous one.
    pub async fn record_dial_error(&self, error: String, events: &mpsc::Sender<Event>) -> bool {
        let Ok(permit) = events.reserve().await else { return false };
        let mut state = self.state.lock();
        state.mark_down(self.peer, permit);
        state.connections.is_empty() && state.dial_error.replace(error.clone()) != Some(error)
    }

    /// Returns `true` if the link needs a dial task; the caller must then start one.
    pub fn claim_dialer(&self) -> bool {
        let mut state = self.state.lock();
        let is_needed = self.address.is_some() && state.connections.is_empty() && !state.has_dialer;
        state.has_dialer |= is_needed;
        is_needed
    }

    /// Returns `true` if the link is connected; the dial task must then end.
    pub fn release_dialer(&self) -> bool {
        let mut state = self.state.lock();
        state.has_dialer = state.connections.is_empty();
        !state.has_dialer
    }
}
