//! Compares each arriving bet and draw with the pending draws of its scope.

use std::sync::atomic::Ordering;

use foldhash::HashMap;
use wildgate_api::Receipt;
use wildgate_beacon::RoundPolicy;
use wildgate_payload::Record;
use wildgate_types::{Position, Round};

use super::NodeObserver;
use crate::draw::{DrawSummary, MAX_SCOPE_DRAW_COUNT, Scope};
use crate::recent_map::RecentMap;
use crate::{Observation, SavedDraw, compute_fingerprint};

const MAX_PENDING_SCOPE_COUNT: usize = 1 << 20;
const MIN_SWEEP_SCOPE_COUNT: usize = 1 << 10;
/// A draw that is still pending this long after its round fell due is overdue. Half of it is enough once the next round is due.
const OVERDUE_AGE_MS: u64 = 2_000;
/// A draw that the gateway has skipped may be pending for this long.
const SKIPPED_DRAW_PERIOD_MS: u64 = 60_000;
/// A write within this time of a refused or held attempt may be its retry.
const RETRY_PERIOD_MS: u64 = 60_000;

/// The gateway's view of the beacon.
pub trait DrawContext {
    fn get_policy(&self) -> &RoundPolicy;

    fn is_pending(&self, draw: &SavedDraw) -> bool;
}

#[derive(Clone, Copy)]
struct PendingDraw {
    summary: DrawSummary,
    saved: SavedDraw,
    /// The number of draws that the table had got before this one.
    index: u64,
    /// Whether it names a later round than a draw needs to, as a lottery does.
    is_scheduled: bool,
}

#[derive(Clone, Copy)]
struct Deferral {
    /// `DrawTable::draw_count` at the first attempt.
    draw_count: u64,
    last_unix_ms: u64,
}

#[derive(Default)]
pub(super) struct DrawTable {
    /// It may still have draws that have become ready.
    pending: HashMap<Scope, Vec<PendingDraw>>,
    /// The `draw_count` at which the ready draws are removed next.
    next_sweep_count: u64,
    draw_count: u64,
    /// By `DrawSummary::id_hash`. The audit at the end of a run also finds the ids that this has forgotten.
    first_draws: RecentMap<u64, SavedDraw, { 1 << 13 }>,
    /// By the fingerprint of an idempotency key, of a body without one, or of a record.
    deferrals: RecentMap<u64, Deferral, { 1 << 15 }>,
    /// The rounds whose value the app got from the drand routes. Their draws count as ready.
    served_rounds: RecentMap<Round, (), { 1 << 10 }>,
}

enum NotableRecord {
    /// With the pending and overdue draw that it repeats.
    Draw {
        summary: DrawSummary,
        id: String,
        first: Option<PendingDraw>,
    },
    LateBet {
        draw: SavedDraw,
    },
    /// A bet beside a pending draw, whose first attempt an earlier process may have seen.
    UncheckedBet,
}

/// The records of one attempt that matter once it is saved, each with its index in the write.
#[derive(Default)]
pub struct NotableRecords {
    records: Vec<(u64, NotableRecord)>,
    arrival_unix_ms: u64,
}

fn is_overdue(draw: &SavedDraw, policy: &RoundPolicy, unix_ms: u64) -> bool {
    let is_next_due = policy.get_clock_round(unix_ms) > Some(draw.round);
    unix_ms.saturating_sub(draw.due_unix_ms) >= if is_next_due { OVERDUE_AGE_MS / 2 } else { OVERDUE_AGE_MS }
}

impl DrawTable {
    pub fn add_deferral(&mut self, fingerprint: u64, unix_ms: u64) {
        let new_deferral = Deferral { draw_count: self.draw_count, last_unix_ms: unix_ms };
        let deferral = self.deferrals.get_or_insert(fingerprint, || new_deferral);
        if deferral.last_unix_ms + RETRY_PERIOD_MS < unix_ms {
            *deferral = new_deferral;
        }
        deferral.last_unix_ms = unix_ms;
    }

    fn was_deferred_before(&self, fingerprint: u64, draw: &PendingDraw, unix_ms: u64) -> bool {
        self.deferrals.get_value(&fingerprint).is_some_and(|deferral| {
            deferral.draw_count <= draw.index && unix_ms <= deferral.last_unix_ms + RETRY_PERIOD_MS
        })
    }

    fn is_pending(&self, draw: &SavedDraw, context: &impl DrawContext) -> bool {
        self.served_rounds.get_value(&draw.round).is_none() && context.is_pending(draw)
    }

    fn find_pending_draw(
        &self,
        scope: Option<Scope>,
        context: &impl DrawContext,
        is_relevant: impl Fn(&PendingDraw) -> bool,
    ) -> Option<PendingDraw> {
        let mut draws = self.pending.get(&scope?)?.iter();
        draws.find(|draw| is_relevant(draw) && self.is_pending(&draw.saved, context)).copied()
    }

    /// Returns false if there is no memory for it.
    fn add_draw(&mut self, summary: DrawSummary, saved: SavedDraw, context: &impl DrawContext) -> bool {
        let Some(scope) = summary.scope else { return true };
        let remove_ready =
            |draws: &mut Vec<PendingDraw>| draws.retain(|draw| context.is_pending(&draw.saved));
        // The interval grows with the table, so a sweep takes constant time per draw.
        if self.draw_count >= self.next_sweep_count {
            self.pending.retain(|_, draws| {
                remove_ready(draws);
                !draws.is_empty()
            });
            self.pending.shrink_to(2 * self.pending.len().max(MIN_SWEEP_SCOPE_COUNT));
            self.next_sweep_count = self.draw_count + self.pending.len().max(MIN_SWEEP_SCOPE_COUNT) as u64;
        }
        let index = self.draw_count;
        self.draw_count += 1;
        if self.pending.len() >= MAX_PENDING_SCOPE_COUNT {
            return false;
        }
        let policy = context.get_policy();
        // One round more than the earliest is a margin, and no schedule.
        let is_scheduled = saved.round > policy.get_first_draw_round(saved.arrival_unix_ms).get_next();
        let draws = self.pending.entry(scope).or_insert_with(|| Vec::with_capacity(1));
        remove_ready(draws);
        if draws.len() < MAX_SCOPE_DRAW_COUNT {
            draws.push(PendingDraw { summary, saved, index, is_scheduled });
        }
        true
    }
}

impl NodeObserver {
    /// A fault has refused or held an attempt with these records, which the app may send again in any grouping.
    pub fn observe_deferral(&self, records: &[Record], unix_ms: u64) {
        self.readers.lock().explain_next_polls(records);
        let mut table = self.draws.lock();
        for bet in records.iter().filter(|record| self.is_bet(record.as_bytes())) {
            table.add_deferral(compute_fingerprint(bet.as_bytes()), unix_ms);
        }
    }

    /// The gateway has not read some draws of another writer.
    pub fn observe_skipped_draws(&self, unix_ms: u64) {
        self.skipped_unix_ms.store(unix_ms, Ordering::Relaxed);
    }

    /// Call when an attempt arrives. The first one with a bet or a draw after each skip counts as unchecked.
    pub fn check_skipped_draws(&self, records: &[Record], unix_ms: u64) {
        let is_comparable =
            |record: &Record| record.get_draw_round().is_some() || self.is_bet(record.as_bytes());
        let skipped_unix_ms = self.skipped_unix_ms.load(Ordering::Relaxed);
        if skipped_unix_ms > 0
            && unix_ms < skipped_unix_ms + SKIPPED_DRAW_PERIOD_MS
            && records.iter().any(is_comparable)
        {
            self.skipped_unix_ms.store(0, Ordering::Relaxed);
            self.record_observation(Observation::WriteUnchecked, unix_ms);
        }
    }

    pub fn observe_served_round(&self, round: Round) {
        self.draws.lock().served_rounds.get_or_insert(round, || ());
    }

    fn is_bet(&self, text: &[u8]) -> bool {
        self.bet_prefixes.iter().any(|prefix| text.starts_with(prefix))
    }

    /// Call when an attempt arrives. Each record has its canonical text, and whether it is a draw. `hash_request`
    /// returns the fingerprint of the idempotency key or else of the body; `None` if an earlier attempt may be unknown.
    pub fn inspect_records<'a>(
        &self,
        records: impl IntoIterator<Item = (&'a [u8], bool)>,
        hash_request: impl Fn() -> Option<u64>,
        context: &impl DrawContext,
        unix_ms: u64,
    ) -> NotableRecords {
        let inspect_record = |(index, (text, is_draw))| {
            // A bet that is itself a draw has its own outcome, which no earlier draw reveals.
            let record = match is_draw {
                true => self.inspect_draw(text, context, unix_ms),
                false => self.inspect_bet(text, &hash_request, context, unix_ms),
            };
            Some((index, record?))
        };
        NotableRecords {
            records: (0..).zip(records).filter_map(inspect_record).collect(),
            arrival_unix_ms: unix_ms,
        }
    }

    fn inspect_draw(&self, text: &[u8], context: &impl DrawContext, unix_ms: u64) -> Option<NotableRecord> {
        let (summary, id) = DrawSummary::parse_record(text, &self.settings)?;
        let first = self.draws.lock().find_pending_draw(summary.scope, context, |first| {
            summary.is_repetition_of(&first.summary)
                && is_overdue(&first.saved, context.get_policy(), unix_ms)
        });
        Some(NotableRecord::Draw { summary, id, first })
    }

    fn inspect_bet(
        &self,
        text: &[u8],
        hash_request: impl Fn() -> Option<u64>,
        context: &impl DrawContext,
        unix_ms: u64,
    ) -> Option<NotableRecord> {
        let scope = self.is_bet(text).then(|| Scope::identify_record(text, &self.settings))?;
        let table = self.draws.lock();
        let is_late = |draw: &PendingDraw| {
            let is_first_attempt = |request_hash| {
                [request_hash, compute_fingerprint(text)]
                    .iter()
                    .all(|fingerprint| !table.was_deferred_before(*fingerprint, draw, unix_ms))
            };
            (!draw.is_scheduled || unix_ms >= draw.saved.due_unix_ms)
                && hash_request().is_none_or(is_first_attempt)
        };
        let draw = table.find_pending_draw(scope, context, is_late)?.saved;
        Some(hash_request().map_or(NotableRecord::UncheckedBet, |_| NotableRecord::LateBet { draw }))
    }

    /// Call when the attempt that had `notable` has saved its write.
    pub fn observe_saved(
        &self,
        notable: NotableRecords,
        receipt: &Receipt,
        context: &impl DrawContext,
        unix_ms: u64,
    ) {
        let (policy, arrival_unix_ms) = (context.get_policy(), notable.arrival_unix_ms);
        let height = receipt.height;
        for (index, record) in notable.records {
            let position = Position(receipt.first_position.0 + index);
            match record {
                NotableRecord::LateBet { draw } => {
                    let is_overdue = is_overdue(&draw, policy, arrival_unix_ms);
                    let observation = Observation::BetAfterDraw {
                        draw,
                        position,
                        height,
                        unix_ms: arrival_unix_ms,
                        is_overdue,
                    };
                    self.record_observation(observation, unix_ms);
                }
                NotableRecord::UncheckedBet => self.record_observation(Observation::WriteUnchecked, unix_ms),
                NotableRecord::Draw { summary, id, first } => {
                    let round = summary.round;
                    let due_unix_ms = unix_ms.max(policy.get_due_time_ms(round).unwrap_or(0));
                    let second = SavedDraw { position, height, round, arrival_unix_ms, due_unix_ms };
                    self.add_saved_draw(summary, id, second, context, unix_ms);
                    if let Some(first) = first {
                        let has_equal_data = first.summary.data_hash == summary.data_hash;
                        let observation =
                            Observation::DrawRepeated { first: first.saved, second, has_equal_data };
                        self.record_observation(observation, unix_ms);
                    }
                }
            }
        }
    }

    fn add_saved_draw(
        &self,
        summary: DrawSummary,
        id: String,
        draw: SavedDraw,
        context: &impl DrawContext,
        unix_ms: u64,
    ) {
        let mut table = self.draws.lock();
        let other = *table.first_draws.get_or_insert(summary.id_hash, || draw);
        if other.position != draw.position {
            // The receipts of one block arrive in any order.
            let (first, second) = if other.position < draw.position { (other, draw) } else { (draw, other) };
            let is_overdue = context.is_pending(&first)
                && is_overdue(&first, context.get_policy(), second.arrival_unix_ms);
            self.record_observation(Observation::DrawIdRepeated { first, second, id, is_overdue }, unix_ms);
        }
        if !table.add_draw(summary, draw, context) {
            self.queue.lock().dropped_count += 1;
        }
    }
}

impl NotableRecords {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }
}
