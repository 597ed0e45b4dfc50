//! Decides which rounds a writer's new draws may name, and which rounds its headers close on demand.
//!
//! On demand, a round is *taken* when its first draw leaves the queue: new draws are then given the next one. It is
//! closed a *grace period* later. That period is zero until a draw arrives for a taken round, and then twice
//! that draw's lateness, so a distant client is refused about once however often others draw.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use wildgate_types::Round;

use crate::{BeaconLedger, DRAW_MARGIN_MS, RoundPolicy};

/// A draw has as long to reach its writer as with a periodic beacon.
pub const MAX_GRACE_MS: u64 = DRAW_MARGIN_MS;
/// A grace period lasts this long after the last draw that needed half of it.
const GRACE_LIFETIME_MS: u64 = 5_000;

/// Why a draw cannot name its round. Each holds the highest closed round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoundRefusal {
    /// The value may be public.
    Public(Round),
    /// The draw would close too many rounds.
    Distant(Round),
}

/// A draw takes every free round up to its own.
struct TakenRounds {
    first_round: Round,
    last_round: Round,
    unix_ms: u64,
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
    /// On demand: the rounds that were taken in the last `MAX_GRACE_MS`, ascending.
    taken_rounds: VecDeque<TakenRounds>,
    grace_ms: u64,
    /// When a draw last needed that period.
    grace_unix_ms: u64,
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
            taken_rounds: VecDeque::new(),
            grace_ms: 0,
            grace_unix_ms: unix_ms,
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
        if unix_ms.abs_diff(self.grace_unix_ms) > GRACE_LIFETIME_MS {
            self.grace_ms = 0;
        }
        self.close_taken_rounds();
        while self.taken_rounds.pop_front_if(|taken| unix_ms.abs_diff(taken.unix_ms) > MAX_GRACE_MS).is_some()
        {
        }
    }

    fn close_taken_rounds(&mut self) {
        let has_expired = |taken: &&TakenRounds| self.unix_ms.abs_diff(taken.unix_ms) >= self.grace_ms;
        if let Some(taken) = self.taken_rounds.iter().rfind(has_expired) {
            self.close_round(taken.last_round);
        }
    }

    pub fn close_round(&mut self, round: Round) {
        self.closed_round = self.closed_round.max(round);
    }

    /// The time from the last update until a grace period ends.
    pub fn get_closure_delay_ms(&self) -> Option<u64> {
        let taken = self.taken_rounds.iter().find(|taken| taken.last_round > self.closed_round)?;
        Some(self.grace_ms.saturating_sub(self.unix_ms.abs_diff(taken.unix_ms)))
    }

    /// The highest round that is closed or taken. New draws are given a later one.
    pub fn get_taken_round(&self) -> Round {
        self.taken_rounds.back().map_or(self.closed_round, |taken| self.closed_round.max(taken.last_round))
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
        self.record_lateness(round, unix_ms);
        let is_public = round <= closed_round || self.early_rounds.contains(&round);
        if is_public { Err(RoundRefusal::Public(closed_round)) } else { Ok(()) }
    }

    fn record_lateness(&mut self, round: Round, unix_ms: u64) {
        let index = self.taken_rounds.partition_point(|taken| taken.last_round < round);
        let Some(taken) = self.taken_rounds.get(index).filter(|taken| taken.first_round <= round) else {
            return;
        };
        let lateness_ms = unix_ms.abs_diff(taken.unix_ms) + 1;
        if lateness_ms <= MAX_GRACE_MS && 4 * lateness_ms >= self.grace_ms {
            self.grace_ms = self.grace_ms.max(2 * lateness_ms).min(MAX_GRACE_MS);
            self.grace_unix_ms = unix_ms;
        }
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
            if round > self.get_taken_round() {
                let first_round = self.get_taken_round().get_next();
                self.taken_rounds.push_back(TakenRounds {
                    first_round,
                    last_round: round,
                    unix_ms: self.unix_ms,
                });
            }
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
