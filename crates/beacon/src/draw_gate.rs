//! Decides which rounds a producer's new draws may name, and which rounds its headers close on demand.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::Round;

use crate::taken_rounds::TakenRounds;
use crate::{BeaconLedger, RoundClaim, RoundPolicy};

/// Why a draw cannot name its round. Each holds the highest closed round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoundRefusal {
    /// The value may be public.
    Public(Round),
    /// The draw would close too many rounds.
    Distant(Round),
}

pub struct DrawGate {
    policy: RoundPolicy,
    /// The time of the last update.
    unix_ms: u64,
    /// A new draw must name a later round. It never decreases, even if the clock does.
    closed_round: Round,
    /// The committed rounds above `closed_round`, as of a ledger with `round_count` rounds.
    early_rounds: BTreeSet<Round>,
    round_count: usize,
    /// On demand: the number of holds on each round.
    hold_counts: BTreeMap<Round, usize>,
    taken_rounds: TakenRounds,
}

impl DrawGate {
    pub fn new(ledger: &BeaconLedger, unix_ms: u64) -> Self {
        let mut gate = Self {
            policy: ledger.get_policy(),
            unix_ms,
            closed_round: Round(0),
            early_rounds: BTreeSet::new(),
            round_count: 0,
            hold_counts: BTreeMap::new(),
            taken_rounds: TakenRounds::default(),
        };
        gate.update_rounds(ledger, unix_ms);
        gate
    }

    /// Closes the rounds that the chain, the clock or the end of a grace period has closed.
    pub fn update_rounds(&mut self, ledger: &BeaconLedger, unix_ms: u64) {
        self.unix_ms = unix_ms;
        self.close_round(
            ledger.get_due_round(unix_ms).max(self.policy.get_margin_round(unix_ms).unwrap_or_default()),
        );
        if std::mem::replace(&mut self.round_count, ledger.count_rounds()) != self.round_count {
            self.early_rounds = ledger.list_rounds_after(self.closed_round).collect();
        }
        self.taken_rounds.expire_state(self.closed_round, unix_ms);
        self.close_taken_rounds();
    }

    /// Takes the claim of each committed header, before `update_rounds` gets a ledger with that header.
    pub fn record_claim(&mut self, claim: RoundClaim, unix_ms: u64) {
        self.taken_rounds.record_claim(self.closed_round, claim, unix_ms);
    }

    /// The grace period that the next header should request of all producers.
    pub fn take_grace_request(&mut self) -> Option<u64> {
        self.taken_rounds.take_grace_request()
    }

    fn close_taken_rounds(&mut self) {
        let delays = self.taken_rounds.list_closure_delays(self.closed_round, self.unix_ms);
        if let Some((round, _)) = delays.filter(|(_, delay_ms)| *delay_ms == 0).last() {
            self.close_round(round);
        }
    }

    pub fn close_round(&mut self, round: Round) {
        self.closed_round = self.closed_round.max(round);
    }

    /// The time from the last update until a grace period ends.
    pub fn get_closure_delay_ms(&self) -> Option<u64> {
        self.taken_rounds
            .list_closure_delays(self.closed_round, self.unix_ms)
            .map(|(_, delay_ms)| delay_ms)
            .min()
    }

    /// The highest round that is closed or taken. New draws are given a later one.
    pub fn get_taken_round(&self) -> Round {
        self.closed_round.max(self.taken_rounds.get_last_round())
    }

    /// A round's value may be public once it is closed or committed, so it decides a draw only with `allow_late`.
    pub fn check_round(&mut self, round: Round, allow_late: bool, unix_ms: u64) -> Result<(), RoundRefusal> {
        let closed_round = self.closed_round.max(self.policy.get_margin_round(unix_ms).unwrap_or_default());
        if round > self.policy.get_last_draw_round(closed_round) {
            return Err(RoundRefusal::Distant(closed_round));
        }
        if allow_late {
            return Ok(());
        }
        self.taken_rounds.record_lateness(round, unix_ms);
        let is_public = round <= closed_round || self.early_rounds.contains(&round);
        if is_public { Err(RoundRefusal::Public(closed_round)) } else { Ok(()) }
    }

    /// Takes the round for a request that closes one without a draw; `None` if only the clock closes rounds.
    pub fn find_round_to_advance(&self) -> Option<Round> {
        self.policy.get_time_parameters().is_none().then(|| self.get_taken_round().get_next())
    }

    /// On demand, no header closes these rounds until each is released or taken. Each queued draw holds its round.
    pub fn hold_rounds(&mut self, rounds: impl Iterator<Item = Round>) {
        if self.policy.get_time_parameters().is_none() {
            rounds.for_each(|round| *self.hold_counts.entry(round).or_default() += 1);
        }
    }

    pub fn release_rounds(&mut self, rounds: impl Iterator<Item = Round>) {
        for round in rounds {
            if let Entry::Occupied(mut entry) = self.hold_counts.entry(round) {
                *entry.get_mut() -= 1;
                if *entry.get() == 0 {
                    entry.remove();
                }
            }
        }
    }

    /// Releases the rounds of the draws that leave the queue, and starts their grace periods.
    pub fn take_rounds(&mut self, rounds: impl Iterator<Item = Round>) {
        if self.hold_counts.is_empty() {
            return;
        }
        for round in rounds {
            self.taken_rounds.take_rounds(self.closed_round, round, true, self.unix_ms);
            self.release_rounds([round].into_iter());
        }
        self.close_taken_rounds();
    }

    /// The round that a header may close without closing a held one; 0 if only the clock closes rounds.
    pub fn get_releasable_round(&self) -> Round {
        if self.policy.get_time_parameters().is_some() {
            return Round(0);
        }
        let lowest_held = self.hold_counts.keys().next();
        lowest_held.map_or(self.closed_round, |round| self.closed_round.min(Round(round.0.saturating_sub(1))))
    }
}
