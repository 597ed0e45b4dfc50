//! Decides which rounds a new draw may name, and which rounds a batch closes on demand.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_beacon::{BeaconLedger, get_current_round};
use wildgate_payload::Record;
use wildgate_types::{Parameters, Round};

use crate::WriteError;

/// On demand a draw closes every round up to its own, so one extreme round would leave none for later draws.
pub const MAX_ROUND_ADVANCE: u64 = 1 << 20;

pub(crate) struct DrawGate {
    parameters: Parameters,
    /// A new draw must name a later round. It never decreases, even if the clock does.
    closed_round: Round,
    /// The committed rounds above `closed_round`.
    early_rounds: BTreeSet<Round>,
    /// On demand: the number of queued draws on each round.
    queued_counts: BTreeMap<Round, usize>,
}

impl DrawGate {
    pub fn new(parameters: Parameters, ledger: &BeaconLedger, unix_ms: u64) -> Self {
        let closed_round = ledger.get_due_round(unix_ms);
        let early_rounds = ledger.list_rounds_after(closed_round).collect();
        Self { parameters, closed_round, early_rounds, queued_counts: BTreeMap::new() }
    }

    pub fn get_closed_round(&self) -> Round {
        self.closed_round
    }

    pub fn close_round(&mut self, round: Round) {
        if round > self.closed_round {
            self.closed_round = round;
            self.early_rounds = self.early_rounds.split_off(&round.get_next());
        }
    }

    pub fn record_committed_round(&mut self, round: Round) {
        self.early_rounds.extend(Some(round).filter(|round| *round > self.closed_round));
    }

    /// A round's value may be public once it is due or committed, so it decides a draw only with `allow_late`.
    pub fn check_draws(&self, records: &[Record], allow_late: bool, unix_ms: u64) -> Result<(), WriteError> {
        let is_on_demand = self.parameters.is_on_demand();
        let clock_round = if is_on_demand { Round(0) } else { get_current_round(&self.parameters, unix_ms) };
        let current_round = self.closed_round.max(clock_round);
        for (record_index, record) in records.iter().enumerate() {
            let Some(round) = record.get_draw_round() else { continue };
            if !allow_late && (round <= current_round || self.early_rounds.contains(&round)) {
                return Err(WriteError::PublicRound { record_index, round, current_round });
            }
            if is_on_demand && round.0.saturating_sub(current_round.0) > MAX_ROUND_ADVANCE {
                return Err(WriteError::DistantRound { record_index, round, current_round });
            }
        }
        Ok(())
    }

    pub fn add_queued_draws(&mut self, records: &[Record]) {
        if self.parameters.is_on_demand() {
            for round in records.iter().filter_map(Record::get_draw_round) {
                *self.queued_counts.entry(round).or_default() += 1;
            }
        }
    }

    /// On demand, a round takes no further draws once one of its draws has left the queue.
    pub fn remove_queued_draws(&mut self, records: &[Record]) {
        if self.queued_counts.is_empty() {
            return;
        }
        for round in records.iter().filter_map(Record::get_draw_round) {
            self.close_round(round);
            let count = self.queued_counts.entry(round).or_insert(1);
            *count -= 1;
            if *count == 0 {
                self.queued_counts.remove(&round);
            }
        }
    }

    /// The round that a batch may close on demand without making a queued draw late.
    pub fn get_releasable_round(&self) -> Round {
        let lowest_queued = self.queued_counts.keys().next();
        lowest_queued.map_or(self.closed_round, |round| self.closed_round.min(Round(round.0 - 1)))
    }
}
