//! Postpones a drift's rounds while an operator may have missed the writers' readings: after a restart, a pause or a partition.
//!
//! An early round flags the draws above the height that its operator knew when it computed the round. The wait only
//! drops partial signatures, as a network may, so it cannot exempt a draw on a known value. A writer without uncovered draws
//! sends no reading, so the operator requests each writer's height. The timeouts apply only while a reply is missing.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::{Message, Peer, ProducerId};

/// Twice the longest time between timer inputs.
const MIN_PAUSE_MS: u64 = 2_000;
/// Each running writer dials an operator within 4 s, and repeats its readings every 0.5 s.
const MIN_WAIT_MS: u64 = 5_000;
/// A writer that connects during a wait has this long to send its readings.
const READING_TIMEOUT_MS: u64 = 2_000;
/// Ends a wait during which no writer connects, or writers keep connecting.
const MAX_WAIT_MS: u64 = 30_000;

struct ActiveWait {
    start_ms: u64,
    duration_ms: u64,
    /// The writers that have replied on their current connections.
    replied_writers: BTreeSet<Peer>,
}

pub(crate) struct ReadingWait {
    pub gateway_count: u16,
    last_input_ms: u64,
    connected_writers: BTreeSet<Peer>,
    /// The recipients of the next `take_requests`.
    request_recipients: BTreeSet<Peer>,
    /// The `request_id` outside a wait. It differs from every `start_ms`, and between processes.
    idle_request_id: u64,
    last_request_ids: BTreeMap<Peer, u64>,
    /// False until the first writer of a new network connects, since no draw precedes that.
    may_have_draws: bool,
    active: Option<ActiveWait>,
}

impl ReadingWait {
    pub fn new(unix_ms: u64) -> Self {
        Self {
            gateway_count: 0,
            last_input_ms: unix_ms,
            connected_writers: BTreeSet::new(),
            request_recipients: BTreeSet::new(),
            idle_request_id: u64::MAX - unix_ms,
            last_request_ids: BTreeMap::new(),
            may_have_draws: false,
            active: None,
        }
    }

    pub fn start_wait(&mut self, unix_ms: u64) {
        self.may_have_draws = true;
        self.active = Some(ActiveWait {
            start_ms: unix_ms,
            duration_ms: MIN_WAIT_MS,
            replied_writers: BTreeSet::new(),
        });
        self.request_recipients.extend(&self.connected_writers);
    }

    /// `request_id` is the wait's `start_ms`, so a reply that was queued before a pause does not end the wait after it.
    pub fn take_requests(&mut self) -> impl Iterator<Item = (Peer, Message)> {
        let request_id = self.active.as_ref().map_or(self.idle_request_id, |wait| wait.start_ms);
        let recipients = std::mem::take(&mut self.request_recipients);
        self.last_request_ids.extend(recipients.iter().map(|&writer| (writer, request_id)));
        recipients.into_iter().map(move |writer| (writer, Message::HeightRequest { request_id }))
    }

    /// False for the reply to a request of this operator's earlier process.
    pub fn is_last_request(&self, writer: Peer, request_id: u64) -> bool {
        self.last_request_ids.get(&writer) == Some(&request_id)
    }

    /// Returns whether the reply ends the wait. The gateways' heights cover the draws of a disconnected embedded client.
    pub fn record_reply(&mut self, writer: Peer, request_id: u64) -> bool {
        let Some(wait) = self.active.as_mut().filter(|wait| wait.start_ms == request_id) else {
            return false;
        };
        wait.replied_writers.insert(writer);
        let gateways = (0..self.gateway_count).map(ProducerId).map(Peer::Producer);
        let mut writers = gateways.chain(self.connected_writers.iter().copied());
        self.active.take_if(|wait| writers.all(|peer| wait.replied_writers.contains(&peer))).is_some()
    }

    /// Starts a wait if a pause preceded the input at `unix_ms`, and ends one that is over.
    pub fn record_input(&mut self, unix_ms: u64) {
        let gap_ms = unix_ms.saturating_sub(std::mem::replace(&mut self.last_input_ms, unix_ms));
        if gap_ms >= MIN_PAUSE_MS && self.may_have_draws {
            self.start_wait(unix_ms);
        }
        self.active.take_if(|wait| {
            let duration_ms = if self.connected_writers.is_empty() { MAX_WAIT_MS } else { wait.duration_ms };
            // The clock may have stepped back.
            unix_ms.abs_diff(wait.start_ms) >= duration_ms
        });
    }

    pub fn record_connection(&mut self, unix_ms: u64, peer: Peer) {
        self.record_input(unix_ms);
        match (peer, &mut self.active) {
            (Peer::Producer(_), active) => {
                self.connected_writers.insert(peer);
                self.request_recipients.insert(peer);
                self.may_have_draws = true;
                if let Some(wait) = active {
                    wait.replied_writers.remove(&peer);
                    let duration_ms = unix_ms.abs_diff(wait.start_ms) + READING_TIMEOUT_MS;
                    wait.duration_ms = duration_ms.clamp(wait.duration_ms, MAX_WAIT_MS);
                }
            }
            // A partition has ended, and the writers have yet to reconnect.
            (Peer::Operator(_), None) if self.may_have_draws && self.connected_writers.is_empty() => {
                self.start_wait(unix_ms)
            }
            _ => {}
        }
    }

    pub fn record_disconnection(&mut self, peer: Peer) {
        self.connected_writers.remove(&peer);
        if let Some(wait) = &mut self.active {
            wait.replied_writers.remove(&peer);
        }
    }

    pub fn is_active(&self) -> bool {
        self.active.is_some()
    }
}
