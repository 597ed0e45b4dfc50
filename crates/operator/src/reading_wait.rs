//! Postpones a drift's rounds while an operator may have missed the writers' readings: after a restart, a pause or a partition.
//!
//! An early round flags the draws whose readings its operator had not processed when it computed the round. The wait only
//! drops partial signatures, as a network may, and changes no height, so it cannot exempt a draw on a known value.

use std::collections::BTreeSet;

use wildgate_types::Peer;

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
}

pub(crate) struct ReadingWait {
    last_input_ms: u64,
    connected_writers: BTreeSet<Peer>,
    /// False until the first writer of a new network connects, since no draw precedes that.
    may_have_draws: bool,
    active: Option<ActiveWait>,
}

impl ReadingWait {
    pub fn new(unix_ms: u64) -> Self {
        Self {
            last_input_ms: unix_ms,
            connected_writers: BTreeSet::new(),
            may_have_draws: false,
            active: None,
        }
    }

    pub fn start_wait(&mut self, unix_ms: u64) {
        self.may_have_draws = true;
        self.active = Some(ActiveWait { start_ms: unix_ms, duration_ms: MIN_WAIT_MS });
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
                self.may_have_draws = true;
                if let Some(wait) = active {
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
    }

    pub fn is_active(&self) -> bool {
        self.active.is_some()
    }
}
