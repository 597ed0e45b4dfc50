//! Bets on a network with several gateways, each of which sees only its own requests, and each commit at its own time.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use wildgate_api::Receipt;
use wildgate_types::{Height, Position};

use super::draw_history::DrawHistory;
use super::draws::{DrawTable, NotableRecord, NotableRecords, PendingDraw};
use super::events::Event;
use super::{DrawContext, NodeObserver};
use crate::draw::Scope;
use crate::inquiry::{ArrivalBounds, DRAW_LIST_CAPACITY, UnseenDraw};
use crate::{
    BetProbe, InquiryAnswer, LocatedRecords, Observation, RecentMap, SavedDraw, compute_fingerprint,
};

/// It covers over a minute of blocks. A probe arrives within seconds.
const MAX_COMMIT_TIME_COUNT: usize = 1 << 13;
const MAX_UNCOMPARED_BET_COUNT: usize = 1 << 18;
/// A bet is compared with this many of the first, and of the last, ready draws that its gateway reads between its arrival and its commit.
const MAX_COMPARED_DRAW_COUNT: usize = 128;

/// When this gateway made its latest blocks readable, or learned that another one had, in order of height.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct CommitTimes(VecDeque<(Height, u64)>);

impl CommitTimes {
    pub fn add_commit(&mut self, height: Height, unix_ms: u64) {
        // After a wipe, the gateway commits its blocks again.
        if self.0.back().is_none_or(|(last_height, _)| *last_height < height) {
            self.0.drain(..usize::from(self.0.len() == MAX_COMMIT_TIME_COUNT));
            self.0.push_back((height, unix_ms));
        }
    }

    pub fn find_commit_time(&self, height: Height) -> Option<u64> {
        self.0.get(self.0.partition_point(|(other, _)| *other < height)).map(|(_, unix_ms)| *unix_ms)
    }
}

/// A bet that no draw known at its arrival made late.
#[derive(Clone, Copy)]
pub(super) struct ArrivedBet {
    /// In its write.
    pub index: u64,
    pub scope: Scope,
    pub fingerprints: [u64; 2],
    pub is_keyed: bool,
    /// As `NotableRecords::is_foreign`.
    pub is_foreign: bool,
    /// It is not late for a draw with a lower `PendingDraw::index`.
    pub draw_count: u64,
    pub arrival: ArrivalBounds,
    /// Of the deferral that it ends.
    pub first_unix_ms: Option<u64>,
}

/// How far this gateway has read the batches of the others.
#[derive(Default)]
pub(super) struct ForeignBatches {
    observed_height: Height,
    /// Of the last write with a bet or a draw.
    saved_height: Height,
    draws: DrawHistory,
    /// The `hash` of each recent `Observation::DrawsUnseen`.
    reported_lists: RecentMap<u64, (), DRAW_LIST_CAPACITY>,
    /// The saved bets above `observed_height`.
    uncompared_bets: Vec<(Receipt, ArrivedBet)>,
}

impl NodeObserver {
    /// Call at the start of a gateway that is not the only one. `observe_foreign_height` must follow that start and each commit.
    pub fn track_foreign_batches(&self) {
        self.foreign_batches.get_or_init(Default::default);
    }

    pub fn has_other_gateways(&self) -> bool {
        self.foreign_batches.get().is_some()
    }

    /// A gateway on another machine has committed a draw at `height`, and is about to send its receipt.
    pub fn observe_remote_commit(&self, height: Height, unix_ms: u64) {
        self.record_event(Event::CommitReported { height, unix_ms });
    }

    /// Whether `observe_foreign_requests` needs the other gateways' batches.
    pub fn may_have_foreign_retry(&self, unix_ms: u64) -> bool {
        self.has_other_gateways() && self.draws.lock().has_keyed_bet_deferral(unix_ms)
    }

    /// Ends the deferrals of the bets whose retries another gateway has saved in `batch`, and judges their refused attempts.
    pub fn observe_foreign_requests(&self, batch: &LocatedRecords, context: &impl DrawContext, unix_ms: u64) {
        for request in batch.records.list_requests() {
            let Some(key) = &request.idempotency_key else { continue };
            let key_hash = compute_fingerprint(key.as_bytes());
            let Some(key_unix_ms) = self.draws.lock().find_first_attempt_time(&[key_hash], unix_ms) else {
                continue;
            };
            let positions = (batch.first_position.0 + request.records.start as u64..).map(Position);
            let records = positions.zip(batch.records.list_range(request.records.clone()));
            for (position, text) in records.filter(|(_, text)| self.is_bet(text)) {
                let fingerprints = [key_hash, compute_fingerprint(text)];
                let first_unix_ms = self.claim_deferrals(position, fingerprints, |_, _| true, unix_ms);
                if let Some(notable) =
                    self.restore_refused_bet(text, fingerprints, key_unix_ms, first_unix_ms, unix_ms)
                {
                    let receipt = Receipt { first_position: position, record_count: 1, height: batch.height };
                    self.observe_saved(notable, &receipt, context, unix_ms);
                }
            }
        }
    }

    /// Another gateway may refuse a later attempt of this write, and take that for the first.
    pub(super) fn record_admission_time(&self, notable: &NotableRecords) {
        if self.has_other_gateways() && !notable.is_empty() {
            let attempt_times = notable.first_attempt_times.iter().map(|(_, unix_ms)| *unix_ms);
            let unix_ms = attempt_times.fold(notable.get_arrival_bounds().earliest_unix_ms, u64::min);
            self.draws.lock().admission_times.get_or_insert(notable.attempt_hash, || unix_ms);
        }
    }

    pub(super) fn add_foreign_heights(&self, answer: &mut InquiryAnswer) {
        if let Some(batches) = self.foreign_batches.get().map(|batches| batches.lock()) {
            (answer.observed_height, answer.saved_height) =
                (Some(batches.observed_height), batches.saved_height);
        }
    }

    /// The arrival of the attempt that the bet at `position` retries, if it passes `is_selected`. The first such call ends
    /// its deferrals.
    fn claim_deferrals(
        &self,
        position: Position,
        fingerprints: [u64; 2],
        is_selected: impl Fn(&DrawTable, u64) -> bool,
        unix_ms: u64,
    ) -> Option<u64> {
        // A probe and `observe_foreign_requests` can claim one bet concurrently.
        let _batches = self.foreign_batches.get().map(|batches| batches.lock());
        let table = self.draws.lock();
        if let Some(first_unix_ms) = table.explained_bets.get_value(&position) {
            return is_selected(&table, *first_unix_ms).then_some(*first_unix_ms);
        }
        let first_unix_ms = table.find_first_attempt_time(&fingerprints, unix_ms);
        let first_unix_ms = first_unix_ms.filter(|first_ms| is_selected(&table, *first_ms))?;
        drop(table);
        self.record_event(Event::BetExplained { position, first_unix_ms });
        self.end_deferrals(fingerprints.to_vec(), unix_ms);
        Some(first_unix_ms)
    }

    /// `observe_saved` has got the draw with `text` and `position`, which another writer has saved.
    pub fn observe_foreign_draw(&self, text: &[u8], position: Position) {
        let Some(batches) = self.foreign_batches.get() else { return };
        let Some(scope) = Scope::identify_record(text, &self.settings) else { return };
        let Some(draw) = self.draws.lock().find_draw(scope, position) else { return };
        batches.lock().draws.add_draw(scope, draw);
    }

    /// The other writers' batches up to `height` are observed or skipped.
    pub fn observe_foreign_height(&self, height: Height, context: &impl DrawContext, unix_ms: u64) {
        let Some(batches) = self.foreign_batches.get() else { return };
        let mut batches = batches.lock();
        batches.observed_height = height;
        let bets =
            Vec::from_iter(batches.uncompared_bets.extract_if(.., |(receipt, _)| receipt.height <= height));
        for (receipt, bet) in bets {
            self.compare_bet(&mut batches, &receipt, bet, context, unix_ms);
        }
    }

    pub(super) fn add_saved_bets(
        &self,
        bets: Vec<ArrivedBet>,
        receipt: &Receipt,
        context: &impl DrawContext,
        unix_ms: u64,
    ) {
        let Some(batches) = self.foreign_batches.get() else { return };
        let mut batches = batches.lock();
        batches.saved_height = batches.saved_height.max(receipt.height);
        if receipt.height <= batches.observed_height {
            bets.into_iter().for_each(|bet| self.compare_bet(&mut batches, receipt, bet, context, unix_ms));
        } else if batches.uncompared_bets.len() < MAX_UNCOMPARED_BET_COUNT {
            batches.uncompared_bets.extend(bets.into_iter().map(|bet| (*receipt, bet)));
        } else if !bets.is_empty() {
            self.record_observation(Observation::WriteUnchecked, unix_ms);
        }
    }

    /// Reports `bet` if it follows a draw that this gateway had not seen at its arrival, but another one may have.
    fn compare_bet(
        &self,
        batches: &mut ForeignBatches,
        receipt: &Receipt,
        mut bet: ArrivedBet,
        context: &impl DrawContext,
        unix_ms: u64,
    ) {
        bet.arrival.earliest_unix_ms =
            bet.arrival.earliest_unix_ms.min(bet.first_unix_ms.unwrap_or(u64::MAX));
        let may_close_bets = |draw: &&PendingDraw| {
            draw.index >= bet.draw_count
                && draw.saved.height < receipt.height
                && draw.closes_bets(bet.arrival.earliest_unix_ms)
        };
        let unseen_draws =
            batches.draws.list_draws(bet.scope).take_while(|draw| draw.index >= bet.draw_count);
        let mut draws = Vec::from_iter(unseen_draws.filter(may_close_bets));
        let Some(&draw) = draws.first() else { return };
        // A pending draw covers the later ones. Any gateway may know a later round as scheduled.
        let is_earlier = |other: &PendingDraw| {
            may_close_bets(&other)
                && !other.is_restored
                && other.saved.height < draw.saved.height
                && other.saved.round <= draw.saved.round
        };
        let draw = self.draws.lock().find_first_pending_draw(bet.scope, context, is_earlier).unwrap_or(*draw);
        let convert_draw = |draw: &PendingDraw| UnseenDraw {
            saved: draw.saved,
            ready_height: context.find_ready_height(&draw.saved),
            is_merged: false,
        };
        draws.retain(|other| other.index != draw.index && !context.is_pending(&other.saved));
        let mut merged = None;
        if draws.len() > 2 * MAX_COMPARED_DRAW_COUNT {
            let omitted = MAX_COMPARED_DRAW_COUNT..draws.len() - MAX_COMPARED_DRAW_COUNT;
            let saved = draws[omitted.end - 1].saved;
            merged = Some(UnseenDraw { saved, is_merged: true, ..convert_draw(draws[omitted.start]) });
            draws.drain(omitted);
        }
        let mut draws = Vec::from_iter(draws.into_iter().chain([&draw]).map(convert_draw).chain(merged));
        draws.sort_unstable_by_key(|draw| draw.saved.position);
        let draw = draws[0].saved;
        let bet = BetProbe {
            is_provisional: true,
            is_draw_unseen: true,
            is_foreign: bet.is_foreign,
            draw_list_hash: (draws.len() > 1).then(|| self.report_draw_list(batches, draws, unix_ms)),
            ..BetProbe::new(receipt, bet.index, bet.fingerprints, bet.is_keyed, bet.arrival, &draw, context)
        };
        let observation = Observation::BetAfterDraw { draw, bet, is_overdue: false, draw_list: None };
        self.record_observation(observation, unix_ms);
    }

    /// Reports `draws` once for all bets that are compared with them, and returns their hash.
    fn report_draw_list(&self, batches: &mut ForeignBatches, draws: Vec<UnseenDraw>, unix_ms: u64) -> u64 {
        let mut hasher = DefaultHasher::new();
        draws
            .iter()
            .for_each(|draw| (draw.saved.position, draw.ready_height, draw.is_merged).hash(&mut hasher));
        let hash = hasher.finish();
        if batches.reported_lists.get_value(&hash).is_none() {
            batches.reported_lists.get_or_default(hash);
            self.record_observation(Observation::DrawsUnseen { hash, draws }, unix_ms);
        }
        hash
    }

    /// Reports `bet`, which this gateway inspected after it had seen `draw`. If `was_queued`, its socket had it earlier.
    pub(super) fn report_late_bet(
        &self,
        draw: SavedDraw,
        bet: BetProbe,
        was_queued: bool,
        is_overdue: bool,
        unix_ms: u64,
    ) {
        if was_queued && self.draws.lock().precedes_scheduled_round(draw.position, bet.get_earliest_arrival())
        {
            return;
        }
        let bet = if !was_queued || draw.saved_unix_ms <= bet.get_earliest_arrival() {
            bet
        } else if self.has_other_gateways() {
            BetProbe { is_provisional: true, is_draw_unseen: true, ..bet }
        } else {
            return;
        };
        self.record_observation(
            Observation::BetAfterDraw { draw, bet, is_overdue, draw_list: None },
            unix_ms,
        );
    }

    /// Call after `inspect_records`. `read_delay_ms` bounds the time since the socket received the request's last byte.
    /// Another gateway can save a draw while this one is paused or busy, and any while a pipelined request waits.
    pub fn record_queue_delay(
        &self,
        notable: &mut NotableRecords,
        read_delay_ms: impl FnOnce() -> RangeInclusive<u64>,
    ) {
        let is_bet = |(_, record): &(u64, NotableRecord)| matches!(record, NotableRecord::LateBet { .. });
        let has_bet = !notable.other_bets.is_empty() || notable.records.iter().any(is_bet);
        if !has_bet {
            return;
        }
        // A gateway reads the attempts in any order, so this one may precede the refused one whose arrival `notable` has.
        let offset_ms = notable.inspection_unix_ms.saturating_sub(notable.arrival_unix_ms);
        let (min_delay_ms, max_delay_ms) = read_delay_ms().into_inner();
        notable.min_queue_delay_ms = notable.min_queue_delay_ms.max(min_delay_ms.saturating_sub(offset_ms));
        notable.queue_delay_ms = notable.queue_delay_ms.max(max_delay_ms.saturating_sub(offset_ms));
        let table = self.draws.lock();
        // Of concurrent refusals, `RefusedRecords` has only one.
        let deferral_unix_ms = (table
            .find_first_attempt_time(&[notable.attempt_hash], notable.inspection_unix_ms))
        .filter(|_| self.has_other_gateways() && !notable.refused_hashes.is_empty());
        for unix_ms in
            table.waiting_times.get_value(&notable.attempt_hash).into_iter().chain(&deferral_unix_ms)
        {
            notable.queue_delay_ms =
                notable.queue_delay_ms.max(notable.arrival_unix_ms.saturating_sub(*unix_ms));
        }
        drop(table);
        let arrival = notable.get_arrival_bounds();
        notable.other_bets.iter_mut().for_each(|bet| bet.arrival = arrival);
    }

    pub(super) fn answer_bet_probe(&self, bet: &BetProbe, answer: &mut InquiryAnswer) {
        let is_behind =
            self.foreign_batches.get().is_some_and(|batches| batches.lock().observed_height < bet.height);
        let (table, arrival_unix_ms) = (self.draws.lock(), bet.get_earliest_arrival());
        let ready_unix_ms = table.find_ready_time(bet.draw_round, bet.ready_height);
        if let Some(unix_ms) = table.commit_times.find_commit_time(bet.draw_height) {
            answer.commit_times.insert(bet.position, unix_ms);
        }
        let admission_unix_ms =
            table.admission_times.get_value(&bet.fingerprints[0]).filter(|_| bet.is_foreign);
        answer.admitted_bets.extend(admission_unix_ms.map(|_| bet.position));
        let key_unix_ms = table.find_key_arrival(bet.fingerprints[0], arrival_unix_ms);
        let waiting_unix_ms = key_unix_ms.into_iter().chain(admission_unix_ms.copied()).min();
        if table.may_have_missed_attempt(bet) {
            answer.unchecked_bets.insert(bet.position);
        }
        let [is_request_deferred, is_record_deferred] =
            bet.fingerprints.map(|hash| table.find_first_attempt_time(&[hash], arrival_unix_ms).is_some());
        let is_key_deferred = bet.is_keyed && is_request_deferred;
        let may_be_timely = |table: &DrawTable, unix_ms| table.may_be_timely(bet, unix_ms);
        let is_claimable = !is_key_deferred
            && table.explained_bets.get_value(&bet.position).is_none()
            && (table.find_first_attempt_time(&bet.fingerprints, arrival_unix_ms))
                .is_some_and(|unix_ms| may_be_timely(&table, unix_ms));
        let first_unix_ms = arrival_unix_ms.min(waiting_unix_ms.unwrap_or(u64::MAX));
        let precedes_round = table.precedes_scheduled_round(bet.draw_position, first_unix_ms);
        answer.attempt_times.extend(
            waiting_unix_ms
                .filter(|unix_ms| may_be_timely(&table, *unix_ms))
                .map(|unix_ms| (bet.position, unix_ms)),
        );
        drop(table);
        if precedes_round || ready_unix_ms.is_some_and(|unix_ms| unix_ms <= bet.arrival_unix_ms) {
            answer.deferred_bets.insert(bet.position);
        } else if is_behind && is_record_deferred && !is_key_deferred {
            answer.undecided_bets.insert(bet.position);
        } else if is_claimable && !bet.may_claim {
            answer.undecided_bets.insert(bet.position);
            answer.claimable_bets.insert(bet.position);
        } else if let Some(unix_ms) =
            self.claim_deferrals(bet.position, bet.fingerprints, may_be_timely, arrival_unix_ms)
        {
            if self.draws.lock().precedes_scheduled_round(bet.draw_position, unix_ms) {
                answer.deferred_bets.insert(bet.position);
            }
            answer.attempt_times.insert(bet.position, unix_ms.min(waiting_unix_ms.unwrap_or(u64::MAX)));
        }
    }
}
