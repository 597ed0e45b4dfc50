//! Compares each arriving bet and draw with the pending draws of its scope.

use std::collections::BTreeSet;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use wildgate_api::Receipt;
use wildgate_beacon::RoundPolicy;
use wildgate_payload::Record;
use wildgate_types::{Height, Position, Round};

use super::bet_probes::{ArrivedBet, CommitTimes};
use super::draw_gaps::DrawGaps;
use super::draw_slots::{DrawSlots, SlotFile};
use super::events::Event;
use super::refused_records::{RefusedRecord, RefusedRecords, hash_refused_record};
use super::{NodeObserver, ReadFilter};
use crate::draw::{DrawSummary, MAX_SCOPE_DRAW_COUNT, Scope, parse_key};
use crate::inquiry::{ArrivalBounds, DrawProbe, DrawTimes};
use crate::recent_map::RecentMap;
use crate::{BetProbe, FindingName, Observation, SavedDraw, compute_fingerprint};

const MAX_PENDING_SCOPE_COUNT: usize = 1 << 20;
/// Of one scope.
const MAX_OVERFLOW_ROUND_COUNT: usize = 256;
const MIN_SWEEP_SCOPE_COUNT: usize = 1 << 10;
/// A draw that is still pending this long after its round fell due is overdue. Half of it is enough once the next round is due.
const OVERDUE_AGE_MS: u64 = 2_000;
/// A write within this time of a refused or held attempt may be its retry.
pub(super) const RETRY_PERIOD_MS: u64 = 60_000;
/// After a restart, a write may be the retry of an attempt that found the gateway down.
const UNSEEN_RETRY_PERIOD_MS: u64 = 30_000;
/// The first records of a refused write whose filters explain a poll.
const MAX_EXPLAINING_RECORD_COUNT: usize = 100;
/// The draws with a request by position that one later draw is compared with.
const MAX_AWAITED_DRAW_COUNT: usize = 16;

/// The gateway's view of the beacon.
pub trait DrawContext {
    fn get_policy(&self) -> &RoundPolicy;

    fn is_pending(&self, draw: &SavedDraw) -> bool;

    /// The first height at which `draw` is ready; `None` while it is pending.
    fn find_ready_height(&self, draw: &SavedDraw) -> Option<Height>;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PendingDraw {
    pub summary: DrawSummary,
    pub saved: SavedDraw,
    /// The number of draws that the table had got before this one.
    pub index: u64,
    /// Whether it names a later round than a draw needs to, as a lottery does.
    pub is_scheduled: bool,
    /// Whether it is beyond the first `MAX_SCOPE_DRAW_COUNT` of its scope. The next such draw on its round replaces it.
    pub is_overflow: bool,
    /// Whether it has replaced a draw, which later draws are not compared with.
    pub has_replaced_draw: bool,
    /// Whether it was read from the log after a loss of the observer's state, which had the requests for it.
    pub is_restored: bool,
    #[serde(skip)]
    pub slot_index: Option<u32>,
}

impl PendingDraw {
    /// Whether it closes the bets only at `due_unix_ms`. If its round is due already, or on demand, that is merely the time
    /// at which this gateway read it.
    fn keeps_bets_open(&self) -> bool {
        self.is_scheduled && self.saved.saved_unix_ms < self.saved.due_unix_ms
    }

    pub fn closes_bets(&self, unix_ms: u64) -> bool {
        !self.keeps_bets_open() || unix_ms >= self.saved.due_unix_ms
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Deferral {
    /// `DrawTable::draw_count` at the first attempt.
    draw_count: u64,
    first_unix_ms: u64,
    last_unix_ms: u64,
    /// The most writes or bets that can have made the attempts and are not saved yet.
    unsaved_count: u64,
}

impl Deferral {
    fn is_active(&self, unix_ms: u64) -> bool {
        self.unsaved_count > 0 && unix_ms <= self.last_unix_ms + RETRY_PERIOD_MS
    }

    fn precedes_draw(&self, draw: &PendingDraw) -> bool {
        // An attempt that has waited in its connection is recorded after the draws of that wait.
        self.draw_count <= draw.index
            || self.first_unix_ms < draw.saved.saved_unix_ms
            || !draw.closes_bets(self.first_unix_ms)
    }

    fn merge_bounds(self, other: Self) -> Self {
        Self {
            draw_count: self.draw_count.min(other.draw_count),
            first_unix_ms: self.first_unix_ms.min(other.first_unix_ms),
            last_unix_ms: self.last_unix_ms.max(other.last_unix_ms),
            ..self
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct DrawTable {
    /// It may still have draws that have become ready.
    #[serde(skip)]
    pending: HashMap<Scope, Vec<PendingDraw>>,
    #[serde(skip)]
    slots: DrawSlots,
    /// Whether a pending draw has got no slot, so that the next process lacks it.
    pub has_unstored_draw: bool,
    /// The `draw_count` at which the ready draws are removed next.
    next_sweep_count: u64,
    draw_count: u64,
    last_draw_position: Option<Position>,
    /// By `DrawSummary::id_hash`. The audit at the end of a run also finds the ids that this has forgotten.
    first_draws: RecentMap<u64, SavedDraw, { 1 << 13 }>,
    /// By the fingerprint of an idempotency key, of a body without one, or of a record.
    deferrals: RecentMap<u64, Deferral, { 1 << 15 }>,
    /// By the fingerprint of an idempotency key, the bounds of the deferred attempts of a write with bets. Unlike in
    /// `deferrals`, no record evicts an entry. It ends with the deferral of its key, unless one of its bets may be evicted.
    #[serde(default)]
    bet_attempts: RecentMap<u64, Deferral, { 1 << 15 }>,
    /// The bounds of the active deferrals that `deferrals` has evicted.
    #[serde(default)]
    evicted_deferrals: Option<Deferral>,
    #[serde(default)]
    pub refused_records: RefusedRecords,
    /// By the fingerprint of an idempotency key, the earliest arrival of a write that has waited in its connection.
    #[serde(default)]
    pub waiting_times: RecentMap<u64, u64, { 1 << 13 }>,
    /// On one of several gateways, by `attempt_hash`, the earliest arrival of any attempt of an admitted write.
    #[serde(skip)]
    pub admission_times: RecentMap<u64, u64, { 1 << 16 }>,
    /// The rounds whose value the app got from the drand routes, each with the first such time. Their draws count as ready.
    served_rounds: RecentMap<Round, u64, { 1 << 10 }>,
    /// When a fault last refused or held a bet with an idempotency key.
    keyed_bet_unix_ms: Option<u64>,
    /// On one of several gateways, the bets that have ended a deferral, each with the time of its first attempt.
    pub explained_bets: RecentMap<Position, u64, { 1 << 13 }>,
    pub commit_times: CommitTimes,
    /// By position, when each scheduled draw falls due. Only the gateway of its first attempt may know it as scheduled.
    #[serde(skip)]
    scheduled_times: RecentMap<Position, u64, { 1 << 13 }>,
    restart: Option<Restart>,
    pub gaps: DrawGaps,
}

/// The last restart, with the draws that preceded its outage.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Restart {
    draw_count: u64,
    last_draw_position: Option<Position>,
    unix_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum NotableRecord {
    /// With the pending and overdue draws that it may repeat.
    Draw {
        summary: DrawSummary,
        id: String,
        earlier_draws: Vec<PendingDraw>,
        /// Its record key, if it may also repeat a draw that the table has replaced, or whose requests are lost.
        unchecked_keys: Option<Vec<String>>,
        /// As of its first attempt.
        is_scheduled: bool,
    },
    LateBet {
        draw: SavedDraw,
        fingerprints: [u64; 2],
        is_keyed: bool,
        is_provisional: bool,
    },
    /// A bet beside a pending draw, whose first attempt may have found the gateway down, or been evicted.
    UncheckedBet {
        draw: SavedDraw,
        keys: Vec<String>,
    },
}

impl NotableRecord {
    pub fn may_repeat_draw(&self) -> bool {
        matches!(self, Self::Draw { earlier_draws, .. } if !earlier_draws.is_empty())
    }

    /// Returns whether the record is still notable.
    fn remove_ready_draws(&mut self, context: &impl DrawContext) -> bool {
        match self {
            Self::Draw { earlier_draws, .. } => {
                earlier_draws.retain(|draw| context.is_pending(&draw.saved));
                true
            }
            Self::LateBet { draw, .. } | Self::UncheckedBet { draw, .. } => context.is_pending(draw),
        }
    }
}

/// The records of one attempt that matter once it is saved, each with its index in the write.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NotableRecords {
    pub(super) records: Vec<(u64, NotableRecord)>,
    /// The deferrals that the write ends: of its request and of its bets.
    #[serde(skip)]
    pub(super) fingerprints: Vec<u64>,
    /// On one of several gateways, the fingerprint of the write's idempotency key if that has a deferral.
    #[serde(skip)]
    pub(super) deferred_key_hash: Option<u64>,
    /// If a fault holds this attempt, the result of its `observe_deferral`.
    #[serde(skip)]
    pub held_fingerprints: Vec<u64>,
    /// Whether the gateway was catching up at the arrival, so that its log showed ready draws as pending.
    pub is_log_stale: bool,
    /// Whether this gateway has refused the attempt, and another writer has saved its retry.
    #[serde(skip)]
    pub(super) is_foreign: bool,
    /// Only one of several gateways has any.
    #[serde(skip)]
    pub(super) other_bets: Vec<ArrivedBet>,
    /// Likewise. The index of each bet that ends a deferral, and the time of its first attempt.
    #[serde(skip)]
    pub(super) first_attempt_times: Vec<(u64, u64)>,
    /// The `RefusedRecords` that the write retries. If there is one, the write has the arrival of that attempt.
    #[serde(skip)]
    pub(super) refused_hashes: Vec<u64>,
    /// `DrawTable::draw_count` at the arrival.
    pub(super) draw_count: u64,
    pub(super) attempt_hash: u64,
    pub(super) arrival_unix_ms: u64,
    /// The `arrival_unix_ms` of this attempt itself.
    #[serde(skip)]
    pub(super) inspection_unix_ms: u64,
    /// How long before `arrival_unix_ms` the socket may have had the request.
    pub(super) queue_delay_ms: u64,
    #[serde(skip)]
    pub(super) min_queue_delay_ms: u64,
}

fn is_overdue(draw: &SavedDraw, policy: &RoundPolicy, unix_ms: u64) -> bool {
    let is_next_due = policy.get_clock_round(unix_ms) > Some(draw.round);
    unix_ms.saturating_sub(draw.due_unix_ms) >= if is_next_due { OVERDUE_AGE_MS / 2 } else { OVERDUE_AGE_MS }
}

impl DrawTable {
    fn find_deferral(&self, fingerprint: u64, unix_ms: u64) -> Option<Deferral> {
        self.deferrals.get_value(&fingerprint).copied().filter(|deferral| deferral.is_active(unix_ms))
    }

    fn find_evicted_deferrals(&self, unix_ms: u64) -> Option<Deferral> {
        self.evicted_deferrals.filter(|bounds| bounds.is_active(unix_ms))
    }

    fn add_deferral(&mut self, fingerprint: u64, draw_count: u64, first_unix_ms: u64, unix_ms: u64) {
        let new_deferral = Deferral { draw_count, first_unix_ms, ..Deferral::default() };
        let deferral = self.find_deferral(fingerprint, unix_ms).unwrap_or(new_deferral);
        let evicted = self.deferrals.list_evicted_values(&fingerprint).copied().chain(self.evicted_deferrals);
        self.evicted_deferrals =
            evicted.filter(|other| other.is_active(unix_ms)).reduce(Deferral::merge_bounds);
        *self.deferrals.get_or_default(fingerprint) = Deferral {
            first_unix_ms: first_unix_ms.min(deferral.first_unix_ms),
            last_unix_ms: unix_ms.max(deferral.last_unix_ms),
            unsaved_count: deferral.unsaved_count + 1,
            ..deferral
        };
    }

    pub fn find_first_attempt_time(&self, fingerprints: &[u64], unix_ms: u64) -> Option<u64> {
        fingerprints.iter().filter_map(|hash| Some(self.find_deferral(*hash, unix_ms)?.first_unix_ms)).min()
    }

    pub fn has_keyed_bet_deferral(&self, unix_ms: u64) -> bool {
        self.keyed_bet_unix_ms.is_some_and(|deferral_ms| unix_ms <= deferral_ms + RETRY_PERIOD_MS)
    }

    pub fn find_draw(&self, scope: Scope, position: Position) -> Option<PendingDraw> {
        self.pending.get(&scope)?.iter().rfind(|draw| draw.saved.position == position).copied()
    }

    pub fn find_first_pending_draw(
        &self,
        scope: Scope,
        context: &impl DrawContext,
        is_relevant: impl Fn(&PendingDraw) -> bool,
    ) -> Option<PendingDraw> {
        self.list_pending_draws(Some(scope), context, is_relevant).next()
    }

    fn find_bet_attempts(&self, key_hash: u64, unix_ms: u64) -> Option<Deferral> {
        self.bet_attempts.get_value(&key_hash).copied().filter(|bounds| bounds.is_active(unix_ms))
    }

    /// The earliest arrival of a write with `key_hash` that has waited in its connection, or had bets and was deferred.
    pub fn find_key_arrival(&self, key_hash: u64, unix_ms: u64) -> Option<u64> {
        let deferral_unix_ms = self.find_bet_attempts(key_hash, unix_ms).map(|bounds| bounds.first_unix_ms);
        self.waiting_times.get_value(&key_hash).copied().into_iter().chain(deferral_unix_ms).min()
    }

    pub fn add_deferrals(&mut self, fingerprints: &[u64], bet_key_hash: Option<u64>, unix_ms: u64) {
        if let Some(key_hash) = bet_key_hash {
            self.keyed_bet_unix_ms = Some(unix_ms);
            let attempt = Deferral {
                draw_count: self.draw_count,
                first_unix_ms: unix_ms,
                last_unix_ms: unix_ms,
                unsaved_count: 1,
            };
            *self.bet_attempts.get_or_default(key_hash) =
                self.find_bet_attempts(key_hash, unix_ms).unwrap_or(attempt).merge_bounds(attempt);
        }
        fingerprints
            .iter()
            .for_each(|fingerprint| self.add_deferral(*fingerprint, self.draw_count, unix_ms, unix_ms));
    }

    pub fn end_deferrals(&mut self, fingerprints: &[u64]) {
        for fingerprint in fingerprints {
            if let Some(deferral) = self.deferrals.get_value_mut(fingerprint) {
                deferral.unsaved_count = deferral.unsaved_count.saturating_sub(1);
                if deferral.unsaved_count == 0
                    && let Some(attempts) = self.bet_attempts.get_value_mut(fingerprint)
                    && self
                        .evicted_deferrals
                        .is_none_or(|evicted| evicted.last_unix_ms < attempts.first_unix_ms)
                {
                    attempts.unsaved_count = 0;
                }
            }
        }
    }

    /// A gateway saves one write per idempotency key, however many of its attempts `unsaved_count` has.
    pub fn end_key_deferral(&mut self, key_hash: u64) {
        if let Some(deferral) = self.deferrals.get_value_mut(&key_hash) {
            deferral.unsaved_count = 1;
            self.end_deferrals(&[key_hash]);
        }
    }

    /// Each interrupted attempt has its `attempt_hash`, and `draw_count` and the time at its arrival.
    pub fn record_restart(&mut self, attempts: Vec<(u64, u64, u64)>, unix_ms: u64) {
        for (hash, draw_count, arrival_unix_ms) in attempts {
            self.add_deferral(hash, draw_count, arrival_unix_ms, unix_ms);
        }
        let restart =
            Restart { draw_count: self.draw_count, last_draw_position: self.last_draw_position, unix_ms };
        self.restart = Some(Restart { unix_ms, ..self.find_restart(unix_ms).unwrap_or(restart) });
    }

    /// `None` if a write at `unix_ms` cannot be the retry of an attempt that found the gateway down.
    fn find_restart(&self, unix_ms: u64) -> Option<Restart> {
        self.restart.filter(|restart| unix_ms < restart.unix_ms + UNSEEN_RETRY_PERIOD_MS)
    }

    /// Whether an attempt of `bet` before the draw can have found this gateway down, or been evicted.
    pub fn may_have_missed_attempt(&self, bet: &BetProbe) -> bool {
        self.find_restart(bet.get_earliest_arrival())
            .is_some_and(|restart| restart.last_draw_position < Some(bet.draw_position))
            || self
                .find_evicted_deferrals(bet.get_earliest_arrival())
                .is_some_and(|bounds| self.may_be_timely(bet, bounds.first_unix_ms))
    }

    /// Whether an attempt of `bet` at `unix_ms` can have preceded the close of the bets.
    pub fn may_be_timely(&self, bet: &BetProbe, unix_ms: u64) -> bool {
        unix_ms <= bet.draw_saved_unix_ms || self.precedes_scheduled_round(bet.draw_position, unix_ms)
    }

    fn record_schedule(&mut self, draw: &PendingDraw) {
        if draw.keeps_bets_open() && !draw.is_restored {
            self.scheduled_times.get_or_insert(draw.saved.position, || draw.saved.due_unix_ms);
        }
    }

    pub fn precedes_scheduled_round(&self, draw_position: Position, unix_ms: u64) -> bool {
        self.scheduled_times.get_value(&draw_position).is_some_and(|due_ms| unix_ms < *due_ms)
    }

    pub fn add_served_round(&mut self, round: Round, unix_ms: u64) {
        self.served_rounds.get_or_insert(round, || unix_ms);
    }

    /// When this gateway first had a draw with these fields ready, or served its round.
    pub fn find_ready_time(&self, round: Round, ready_height: Option<Height>) -> Option<u64> {
        let commit_unix_ms = ready_height.and_then(|height| self.commit_times.find_commit_time(height));
        let served_unix_ms = self.served_rounds.get_value(&round).copied();
        commit_unix_ms.into_iter().chain(served_unix_ms).min()
    }

    pub fn answer_draw_probe(&self, probe: &DrawProbe) -> DrawTimes {
        DrawTimes {
            ready_unix_ms: self.find_ready_time(probe.first_round, probe.ready_height),
            saved_unix_ms: self.commit_times.find_commit_time(probe.second_height),
        }
    }

    fn was_deferred_before(&self, fingerprint: u64, draw: &PendingDraw, unix_ms: u64) -> bool {
        self.find_deferral(fingerprint, unix_ms).is_some_and(|deferral| deferral.precedes_draw(draw))
    }

    fn is_pending(&self, draw: &SavedDraw, context: &impl DrawContext) -> bool {
        self.served_rounds.get_value(&draw.round).is_none() && context.is_pending(draw)
    }

    fn list_pending_draws(
        &self,
        scope: Option<Scope>,
        context: &impl DrawContext,
        is_relevant: impl Fn(&PendingDraw) -> bool,
    ) -> impl Iterator<Item = PendingDraw> {
        let draws = scope.and_then(|scope| self.pending.get(&scope)).into_iter().flatten();
        draws.filter(move |draw| is_relevant(draw) && self.is_pending(&draw.saved, context)).copied()
    }

    fn remove_ready_draws(&mut self, scope: Scope, context: &impl DrawContext) {
        let remove_ready =
            |draws: &mut Vec<PendingDraw>| draws.retain(|draw| context.is_pending(&draw.saved));
        // The interval grows with the table, so a sweep takes constant time per draw.
        if self.draw_count >= self.next_sweep_count {
            self.pending.retain(|_, draws| {
                remove_ready(draws);
                !draws.is_empty()
            });
            self.slots.retain_slots(self.pending.values().flatten().filter_map(|draw| draw.slot_index));
            self.pending.shrink_to(2 * self.pending.len().max(MIN_SWEEP_SCOPE_COUNT));
            self.next_sweep_count = self.draw_count + self.pending.len().max(MIN_SWEEP_SCOPE_COUNT) as u64;
        }
        self.pending.get_mut(&scope).into_iter().for_each(remove_ready);
    }

    fn create_pending_draw(&self, summary: DrawSummary, saved: SavedDraw, is_scheduled: bool) -> PendingDraw {
        PendingDraw {
            summary,
            saved,
            index: self.draw_count,
            is_scheduled,
            is_overflow: false,
            has_replaced_draw: false,
            is_restored: false,
            slot_index: None,
        }
    }

    /// Adds a draw of the log unless the table has it. Returns false if there is no memory for it.
    pub fn restore_draw(
        &mut self,
        summary: DrawSummary,
        saved: SavedDraw,
        context: &impl DrawContext,
    ) -> bool {
        let is_missing =
            |scope: &Scope| context.is_pending(&saved) && self.find_draw(*scope, saved.position).is_none();
        // Its arrival time is lost, so it closes the bets only once its round is due.
        let draw = PendingDraw { is_restored: true, ..self.create_pending_draw(summary, saved, true) };
        summary.scope.filter(is_missing).is_none_or(|scope| self.add_draw(scope, draw))
    }

    /// Returns false if there is no memory for `draw`.
    fn add_draw(&mut self, scope: Scope, mut draw: PendingDraw) -> bool {
        self.draw_count += 1;
        self.record_schedule(&draw);
        if self.pending.len() >= MAX_PENDING_SCOPE_COUNT {
            return false;
        }
        let draws = self.pending.entry(scope).or_insert_with(|| Vec::with_capacity(1));
        draw.is_overflow = draws.len() >= MAX_SCOPE_DRAW_COUNT;
        let is_replaced = |other: &PendingDraw| {
            draw.is_overflow
                && other.is_overflow
                && (other.saved.round, other.is_scheduled) == (draw.saved.round, draw.is_scheduled)
        };
        if let Some(index) = draws.iter().position(is_replaced) {
            let replaced = draws.remove(index);
            (draw.has_replaced_draw, draw.slot_index) = (true, replaced.slot_index);
            draw.saved.due_unix_ms = replaced.saved.due_unix_ms;
        } else if draws.len() >= MAX_SCOPE_DRAW_COUNT + MAX_OVERFLOW_ROUND_COUNT {
            return false;
        }
        draw.slot_index = self.slots.write_draw(scope, &draw);
        self.has_unstored_draw |= draw.slot_index.is_none();
        draws.push(draw);
        true
    }

    pub fn add_draw_ids(&mut self, draws: Vec<(u64, SavedDraw)>, draw_count: u64, has_unstored_draw: bool) {
        for (id_hash, draw) in draws {
            self.first_draws.get_or_insert(id_hash, || draw);
            self.last_draw_position = self.last_draw_position.max(Some(draw.position));
        }
        self.draw_count = self.draw_count.max(draw_count);
        self.has_unstored_draw |= has_unstored_draw;
    }

    pub fn load_pending_draws(&mut self, file: Box<dyn SlotFile>) -> std::io::Result<()> {
        let draws;
        (self.slots, draws) = DrawSlots::open_file(file)?;
        for (scope, draw) in draws {
            self.record_schedule(&draw);
            self.pending.entry(scope).or_insert_with(|| Vec::with_capacity(1)).push(draw);
            self.draw_count = self.draw_count.max(draw.index + 1);
        }
        self.pending.values_mut().for_each(|draws| draws.sort_unstable_by_key(|draw| draw.index));
        Ok(())
    }
}

impl NodeObserver {
    /// A fault has refused or held an attempt with these records, which the app may send again in any grouping.
    /// `unix_ms` is its earliest possible arrival. Returns the fingerprints of the deferrals that it adds.
    pub fn observe_deferral(
        &self,
        idempotency_key: Option<&str>,
        records: &[Record],
        unix_ms: u64,
    ) -> Vec<u64> {
        let filters = records.iter().take(MAX_EXPLAINING_RECORD_COUNT).flat_map(|record| {
            ReadFilter::list_matches(record.as_bytes(), record.get_draw_round().is_some())
        });
        let filters = Vec::from_iter(BTreeSet::from_iter(filters));
        // Only an idempotency key tells a retry from another player's equal bet.
        let key_hash = idempotency_key.map(|key| compute_fingerprint(key.as_bytes()));
        let is_retry = key_hash.is_some_and(|hash| self.draws.lock().find_deferral(hash, unix_ms).is_some());
        let bets = records.iter().map(Record::as_bytes).filter(|text| self.is_bet(text));
        let mut fingerprints = Vec::from_iter(bets.map(compute_fingerprint).chain(key_hash));
        let bet_key_hash = key_hash.filter(|_| fingerprints.len() > 1);
        let draws = records.iter().filter(|record| record.get_draw_round().is_some()).map(Record::as_bytes);
        fingerprints.extend(draws.filter(|text| !self.is_bet(text)).map(compute_fingerprint));
        let event =
            Event::WriteDeferred { fingerprints: fingerprints.clone(), filters, bet_key_hash, unix_ms };
        self.record_event(event);
        if is_retry {
            // This attempt replaces the earlier one.
            self.end_deferrals(std::mem::take(&mut fingerprints), unix_ms);
        }
        fingerprints
    }

    /// A write waits behind another request, and may never get its turn. `unix_ms` is its earliest possible arrival.
    pub fn observe_waiting_write(&self, idempotency_key: &str, unix_ms: u64) {
        self.record_event(Event::WriteQueued {
            key_hash: compute_fingerprint(idempotency_key.as_bytes()),
            unix_ms,
        });
    }

    /// Another attempt with the idempotency key of `notable` may have been admitted first, although it arrived later.
    pub fn observe_repeated_attempt(&self, notable: &NotableRecords) {
        if notable.queue_delay_ms > 0 {
            let unix_ms = notable.get_arrival_bounds().earliest_unix_ms;
            self.record_event(Event::WriteQueued { key_hash: notable.attempt_hash, unix_ms });
        }
    }

    pub(super) fn end_deferrals(&self, mut fingerprints: Vec<u64>, unix_ms: u64) {
        let table = self.draws.lock();
        fingerprints.retain(|fingerprint| table.find_deferral(*fingerprint, unix_ms).is_some());
        drop(table);
        if !fingerprints.is_empty() {
            self.record_event(Event::DeferralsEnded { fingerprints });
        }
    }

    /// If the hold's deferrals have expired, or a retry on another gateway has ended them, the remaining ones are other bets'.
    fn end_hold(&self, fingerprints: Vec<u64>, start_unix_ms: u64, unix_ms: u64) {
        if unix_ms <= start_unix_ms + RETRY_PERIOD_MS
            && fingerprints.iter().all(|hash| self.draws.lock().find_deferral(*hash, unix_ms).is_some())
        {
            self.end_deferrals(fingerprints, unix_ms);
        }
    }

    pub fn observe_served_round(&self, round: Round, unix_ms: u64) {
        self.record_event(Event::RoundServed { round, unix_ms });
    }

    pub(super) fn is_bet(&self, text: &[u8]) -> bool {
        self.bet_prefixes.iter().any(|prefix| text.starts_with(prefix))
    }

    /// Call when an attempt arrives. Each record has its canonical text, and whether it is a draw. `attempt_hash`
    /// is the fingerprint of the idempotency key, or of the body if `is_keyed` is false.
    pub fn inspect_records<'a>(
        &self,
        records: impl IntoIterator<Item = (&'a [u8], bool)>,
        attempt_hash: u64,
        is_keyed: bool,
        context: &impl DrawContext,
        unix_ms: u64,
    ) -> NotableRecords {
        let table = self.draws.lock();
        let is_deferred = table.find_deferral(attempt_hash, unix_ms).is_some();
        let (draw_count, is_retry) = (table.draw_count, is_keyed && is_deferred);
        drop(table);
        let mut notable = NotableRecords {
            draw_count,
            attempt_hash,
            deferred_key_hash: (is_retry && self.has_other_gateways()).then_some(attempt_hash),
            arrival_unix_ms: unix_ms,
            inspection_unix_ms: unix_ms,
            ..Default::default()
        };
        let restore_attempt = |notable: &mut NotableRecords, record_hash| {
            let hash = is_deferred.then(|| hash_refused_record([attempt_hash, record_hash]))?;
            self.find_refused_record(hash, unix_ms).inspect(|refused| notable.restore_arrival(hash, refused))
        };
        for (index, (text, is_draw)) in (0..).zip(records) {
            // A bet that is itself a draw has its own outcome, which no earlier draw reveals.
            if is_draw {
                let Some(mut record) = self.inspect_draw(text, context, unix_ms) else { continue };
                if let NotableRecord::Draw { summary, earlier_draws, .. } = &mut record
                    && let Some(refused) = restore_attempt(&mut notable, summary.id_hash)
                    && let Some(NotableRecord::Draw { earlier_draws: repeated_draws, .. }) = refused.record
                {
                    *earlier_draws = repeated_draws;
                }
                notable.records.push((index, record));
            } else if self.is_bet(text) {
                let fingerprint = compute_fingerprint(text);
                let (scope, fingerprints) =
                    (Scope::identify_record(text, &self.settings), [attempt_hash, fingerprint]);
                let (mut record, explained_index) =
                    self.inspect_bet(text, scope, fingerprints, is_keyed, context, unix_ms);
                let (mut draw_count, mut first_unix_ms) = (explained_index.unwrap_or(draw_count), None);
                if let Some(refused) = restore_attempt(&mut notable, fingerprint) {
                    (record, draw_count) = (refused.record, refused.draw_count);
                }
                // Any other equal bet may be a second stake, beside a deferred one whose retry is still to come.
                if is_retry || explained_index.is_some() {
                    notable.fingerprints.push(fingerprint);
                    first_unix_ms = self.draws.lock().find_first_attempt_time(&fingerprints, unix_ms);
                }
                if let Some(scope) = scope.filter(|_| self.has_other_gateways()) {
                    notable.first_attempt_times.extend(first_unix_ms.map(|first_ms| (index, first_ms)));
                    let arrival = notable.get_arrival_bounds();
                    let bet = ArrivedBet {
                        index,
                        scope,
                        fingerprints,
                        is_keyed,
                        is_foreign: false,
                        draw_count,
                        arrival,
                        first_unix_ms,
                    };
                    notable.other_bets.extend(record.is_none().then_some(bet));
                }
                notable.records.extend(record.map(|record| (index, record)));
            }
        }
        notable.fingerprints.extend((!notable.fingerprints.is_empty()).then_some(attempt_hash));
        notable
    }

    fn inspect_draw(&self, text: &[u8], context: &impl DrawContext, unix_ms: u64) -> Option<NotableRecord> {
        let (summary, id) = DrawSummary::parse_record(text, &self.settings)?;
        let may_be_repeated = |first: &PendingDraw| {
            (summary.is_repetition_of(&first.summary)
                || first.has_replaced_draw && summary.round > first.saved.round)
                && is_overdue(&first.saved, context.get_policy(), unix_ms)
        };
        let (replacements, overdue_draws): (Vec<_>, Vec<_>) = self
            .draws
            .lock()
            .list_pending_draws(summary.scope, context, may_be_repeated)
            .partition(|first| first.has_replaced_draw);
        let readers = self.readers.lock();
        let count_requests = |draw: &PendingDraw| readers.count_open_waits(draw.saved.position.0);
        let has_other_data = |draw: &PendingDraw| draw.summary.data_hash != summary.data_hash;
        let (mut earlier_draws, others): (Vec<_>, Vec<_>) =
            overdue_draws.into_iter().partition(|draw| count_requests(draw).is_some());
        earlier_draws.sort_by_key(|draw| (count_requests(draw) > Some(0), has_other_data(draw)));
        earlier_draws.truncate(MAX_AWAITED_DRAW_COUNT);
        let is_unchecked =
            !replacements.is_empty() || others.iter().any(|draw| draw.is_restored && has_other_data(draw));
        drop(readers);
        // The draws that nobody has requested differ only in their data.
        earlier_draws.extend(others.into_iter().min_by_key(has_other_data));
        let first_unix_ms = self.draws.lock().find_first_attempt_time(&[compute_fingerprint(text)], unix_ms);
        // One round more than the earliest is a margin, and no schedule.
        let is_scheduled = summary.round
            > context.get_policy().get_first_draw_round(first_unix_ms.unwrap_or(unix_ms)).get_next();
        let unchecked_keys = is_unchecked.then(|| Vec::from_iter(parse_key(text)));
        Some(NotableRecord::Draw { summary, id, earlier_draws, unchecked_keys, is_scheduled })
    }

    /// Also returns the `index` of the first draw that the bet would be late for without a deferral.
    fn inspect_bet(
        &self,
        text: &[u8],
        scope: Option<Scope>,
        fingerprints: [u64; 2],
        is_keyed: bool,
        context: &impl DrawContext,
        unix_ms: u64,
    ) -> (Option<NotableRecord>, Option<u64>) {
        let (table, mut explained_draw) = (self.draws.lock(), None);
        let attempts = table.find_bet_attempts(fingerprints[0], unix_ms);
        let draw = table.list_pending_draws(scope, context, |draw| draw.closes_bets(unix_ms)).find(|draw| {
            let was_deferred = attempts.is_some_and(|bounds| bounds.precedes_draw(draw))
                || fingerprints
                    .iter()
                    .any(|fingerprint| table.was_deferred_before(*fingerprint, draw, unix_ms));
            explained_draw = explained_draw.or(was_deferred.then_some(*draw));
            !was_deferred
        });
        // Another gateway may have saved the retry of the deferred bet, in a batch that this one has not read yet.
        if let (None, Some(draw)) = (draw, explained_draw)
            && self.has_other_gateways()
            && table.has_keyed_bet_deferral(unix_ms)
            && table.find_deferral(fingerprints[0], unix_ms).or(attempts).is_none()
        {
            return (
                Some(NotableRecord::LateBet {
                    draw: draw.saved,
                    fingerprints,
                    is_keyed,
                    is_provisional: true,
                }),
                None,
            );
        }
        let record = draw.map(|draw| {
            if table.find_restart(unix_ms).is_some_and(|restart| restart.draw_count <= draw.index)
                || table.find_evicted_deferrals(unix_ms).is_some_and(|bounds| bounds.precedes_draw(&draw))
            {
                NotableRecord::UncheckedBet { draw: draw.saved, keys: Vec::from_iter(parse_key(text)) }
            } else {
                NotableRecord::LateBet { draw: draw.saved, fingerprints, is_keyed, is_provisional: false }
            }
        });
        (record, explained_draw.map(|draw| draw.index))
    }

    /// Call when the attempt that had `notable` has saved its write.
    pub fn observe_saved(
        &self,
        mut notable: NotableRecords,
        receipt: &Receipt,
        context: &impl DrawContext,
        unix_ms: u64,
    ) {
        if notable.is_log_stale {
            notable.records.retain_mut(|(_, record)| record.remove_ready_draws(context));
        }
        let (policy, arrival_unix_ms) = (context.get_policy(), notable.arrival_unix_ms);
        let (height, mut draws, arrival) = (receipt.height, Vec::new(), notable.get_arrival_bounds());
        // A probe of one of these bets must not end a second deferral.
        for (index, first_unix_ms) in notable.first_attempt_times {
            let position = Position(receipt.first_position.0 + index);
            self.record_event(Event::BetExplained { position, first_unix_ms });
        }
        self.end_hold(notable.held_fingerprints, notable.inspection_unix_ms, unix_ms);
        self.end_deferrals(notable.fingerprints, arrival_unix_ms);
        if let Some(key_hash) = notable.deferred_key_hash {
            self.record_event(Event::DeferredKeySaved { key_hash });
        }
        self.update_refused_records(notable.refused_hashes.into_iter().map(|hash| (hash, None)).collect());
        self.add_saved_bets(notable.other_bets, receipt, context, unix_ms);
        for (index, record) in notable.records {
            let position = Position(receipt.first_position.0 + index);
            match record {
                NotableRecord::LateBet { draw, fingerprints, is_keyed, is_provisional } => {
                    let is_overdue = is_overdue(&draw, policy, arrival_unix_ms);
                    let probe =
                        BetProbe::new(receipt, index, fingerprints, is_keyed, arrival, &draw, context);
                    let bet = BetProbe { is_provisional, is_foreign: notable.is_foreign, ..probe };
                    self.report_late_bet(draw, bet, notable.queue_delay_ms > 0, is_overdue, unix_ms);
                }
                NotableRecord::UncheckedBet { .. }
                    if self.settings.ignore.contains(&FindingName::BetAfterDraw) => {}
                NotableRecord::UncheckedBet { keys, .. } => {
                    self.record_observation(Observation::RecordsUnchecked { keys }, unix_ms)
                }
                NotableRecord::Draw { summary, id, earlier_draws, unchecked_keys, is_scheduled } => {
                    let round = summary.round;
                    let due_unix_ms = unix_ms.max(policy.get_due_time_ms(round).unwrap_or(0));
                    let second = SavedDraw {
                        position,
                        height,
                        round,
                        arrival_unix_ms,
                        saved_unix_ms: unix_ms,
                        due_unix_ms,
                    };
                    self.add_saved_draw(summary, id, second, is_scheduled, context, unix_ms);
                    draws.push((summary.id_hash, second));
                    if let Some(keys) = unchecked_keys
                        && !self.settings.ignore.contains(&FindingName::Redraw)
                    {
                        self.record_observation(Observation::RecordsUnchecked { keys }, unix_ms);
                    }
                    for first in earlier_draws {
                        let has_equal_data = first.summary.data_hash == summary.data_hash;
                        let ready_height =
                            context.find_ready_height(&first.saved).filter(|ready| *ready < height);
                        let observation = Observation::DrawRepeated {
                            first: first.saved,
                            second,
                            has_equal_data,
                            ready_height,
                        };
                        self.record_observation(observation, unix_ms);
                    }
                }
            }
        }
        self.record_draw_ids(draws);
    }

    /// Each of `draws` has its `DrawSummary::id_hash`.
    pub(super) fn record_draw_ids(&self, draws: Vec<(u64, SavedDraw)>) {
        if !draws.is_empty() {
            let DrawTable { draw_count, has_unstored_draw, .. } = *self.draws.lock();
            self.record_event(Event::DrawsSaved { draws, draw_count, has_unstored_draw });
        }
    }

    fn add_saved_draw(
        &self,
        summary: DrawSummary,
        id: String,
        draw: SavedDraw,
        is_scheduled: bool,
        context: &impl DrawContext,
        unix_ms: u64,
    ) {
        let mut table = self.draws.lock();
        let other = *table.first_draws.get_or_insert(summary.id_hash, || draw);
        let pending = table.create_pending_draw(summary, draw, is_scheduled);
        let has_space = summary.scope.is_none_or(|scope| {
            table.remove_ready_draws(scope, context);
            table.add_draw(scope, pending)
        });
        drop(table);
        if other.position != draw.position {
            // The receipts of one block arrive in any order.
            let (first, second) = if other.position < draw.position { (other, draw) } else { (draw, other) };
            let is_overdue = context.is_pending(&first)
                && is_overdue(&first, context.get_policy(), second.arrival_unix_ms);
            self.record_observation(Observation::DrawIdRepeated { first, second, id, is_overdue }, unix_ms);
        }
        if !has_space {
            self.record_observation(Observation::WriteUnchecked, unix_ms);
        }
    }
}

impl NotableRecords {
    pub(super) fn restore_arrival(&mut self, hash: u64, refused: &RefusedRecord) {
        self.refused_hashes.push(hash);
        self.arrival_unix_ms = refused.arrival_unix_ms;
        (self.min_queue_delay_ms, self.queue_delay_ms) = (refused.min_queue_delay_ms, refused.queue_delay_ms);
    }

    pub(super) fn get_arrival_bounds(&self) -> ArrivalBounds {
        ArrivalBounds {
            earliest_unix_ms: self.arrival_unix_ms.saturating_sub(self.queue_delay_ms),
            latest_unix_ms: self.arrival_unix_ms.saturating_sub(self.min_queue_delay_ms),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
            && self.fingerprints.is_empty()
            && self.deferred_key_hash.is_none()
            && self.held_fingerprints.is_empty()
            && self.other_bets.is_empty()
    }
}
