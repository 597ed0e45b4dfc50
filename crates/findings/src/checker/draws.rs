//! Finds the saved draws that a bet, a later draw or a read concerns.
//!
//! `repeated_draw_id`: two saved draws have one `id` and scope.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use wildgate_trace::{Fingerprint, Node, RecordSummary};

use super::attempts::{AttemptTable, SavedWrite, hash_purpose};
use super::bets::{Bet, report_late_bets};
use super::context::Context;
use super::exchange::{Bounds, End, Exchange, Read, Route};
use super::hash_value;
use super::overlaps::{MAX_HAND_DRAW_COUNT, Overlap};
use super::packed_draws::PackedDraws;
use super::report::Report;
use super::saved_draw::{DISCONNECT_DELAY_US, LoggedRecord, Readiness, SavedDraw, Successor, Waits};
use super::{ARRIVAL_TOLERANCE_US, RETRY_PERIOD_US, SECOND_US};
use crate::finding::{describe_redraw, describe_repeated_id};
use crate::{Finding, FindingName};

/// The records of one scope belong together, as the bets and the draw of one hand do.
pub(super) fn identify_scope(record: &RecordSummary) -> Option<u64> {
    (record.key.is_some() || record.scope_hash.is_some())
        .then(|| hash_value((&record.key, record.scope_hash)))
}

/// Beyond this many draws, a ready one is kept only as long as the trace shows a need for it.
const MIN_DRAW_COUNT: usize = 1 << 13;

#[derive(Default)]
struct ScopeDraws {
    pending: BTreeSet<u64>,
    /// Each with the latest time of its readiness, in that order.
    ready: VecDeque<(u64, u64)>,
    /// The last of those times. Most bets follow it, and so need no look at `ready`.
    ready_us: u64,
}

/// The writes with a draw on one scope whose position is not known yet, and the bets that were saved meanwhile.
#[derive(Default)]
struct UnlocatedDraws {
    write_ids: Vec<u64>,
    bets: Vec<Bet>,
}

impl ScopeDraws {
    /// The draws that may have been pending at `time_us` or later.
    fn list_positions(&self, time_us: u64) -> impl Iterator<Item = u64> {
        let index = match self.ready_us < time_us {
            true => self.ready.len(),
            false => self.ready.partition_point(|(ready_us, _)| *ready_us < time_us),
        };
        let ready = self.ready.range(index..);
        ready.map(|(_, position)| *position).chain(self.pending.iter().copied())
    }
}

/// What outlasts the draws of a scope.
#[derive(Default)]
struct ScopeHistory {
    draw_count: u32,
    /// Whether it has an entry in `overlaps`.
    has_overlap: bool,
    /// The latest time at which a draw that has expired became ready.
    expired_ready_us: u64,
}

#[derive(Default)]
pub(super) struct DrawTable {
    draws: BTreeMap<u64, SavedDraw>,
    scopes: HashMap<u64, ScopeDraws>,
    /// By the first position. None of them is in `draws`, and none of their scopes in `scopes`.
    packs: BTreeMap<u64, PackedDraws>,
    /// By scope: the key in `packs`.
    packed_scopes: HashMap<u64, u64>,
    unlocated: HashMap<u64, UnlocatedDraws>,
    histories: HashMap<u64, ScopeHistory>,
    /// The bets that may precede the `expired_ready_us` of their scope.
    old_bets: Vec<Bet>,
    overlaps: Vec<Overlap>,
    /// The keys in `draws` and `packs`.
    pending_by_round: HashMap<u64, Vec<u64>>,
    ready_rounds: HashMap<u64, Readiness>,
    commit_times: HashMap<u64, Bounds>,
    first_positions: HashMap<Fingerprint, u64>,
    /// The position of the first draw with an id, that draw if it was still stored, and the second.
    repeated_ids: Vec<(u64, Option<LoggedRecord>, LoggedRecord)>,
}

fn list_draw_scopes(exchange: &Exchange) -> impl Iterator<Item = u64> {
    exchange.list_records().iter().filter(|record| record.draw.is_some()).filter_map(identify_scope)
}

/// Call it whenever the time of `draw.readiness` is set.
fn mark_ready(scopes: &mut HashMap<u64, ScopeDraws>, draw: &SavedDraw) {
    if let Some(scope) = identify_scope(draw.record.get_summary()).and_then(|scope| scopes.get_mut(&scope)) {
        scope.pending.remove(&draw.record.position);
        scope.ready_us = scope.ready_us.max(draw.get_ready_time());
        scope.ready.push_back((scope.ready_us, draw.record.position));
    }
}

impl DrawTable {
    pub fn add_commit(&mut self, height: u64, ready_rounds: &[u64], time: Bounds) {
        self.commit_times
            .entry(height)
            .and_modify(|known| *known = known.select_earlier(time))
            .or_insert(time);
        ready_rounds.iter().for_each(|round| self.add_ready_round(*round, Readiness { time, height }));
    }

    fn add_ready_round(&mut self, round: u64, readiness: Readiness) {
        let known = self.ready_rounds.entry(round).or_insert(readiness);
        *known = Readiness {
            time: known.time.select_earlier(readiness.time),
            height: known.height.min(readiness.height),
        };
        let readiness = *known;
        for position in self.pending_by_round.remove(&round).unwrap_or_default() {
            if let Some(pack) = self.packs.get_mut(&position) {
                pack.readiness = Some(readiness);
                if readiness.height <= pack.height {
                    self.unpack_draws(position);
                }
            } else {
                self.set_readiness(position, readiness);
            }
        }
    }

    fn set_readiness(&mut self, position: u64, readiness: Readiness) {
        let Some(draw) = self.draws.get_mut(&position) else { return };
        draw.readiness = Some(readiness);
        if draw.may_wait_for_cutoff() {
            draw.extend_wait(draw.closing_time);
        }
        mark_ready(&mut self.scopes, draw);
    }

    /// The keys of the packs that may have one of `positions`.
    fn list_packs(&self, positions: Range<u64>) -> Vec<u64> {
        let packs = self.packs.range(..positions.end).rev();
        packs
            .take_while(|(_, pack)| pack.get_last_position() >= positions.start)
            .map(|(key, _)| *key)
            .collect()
    }

    /// Moves the pack that may have `position` to `draws`.
    fn unpack_draws(&mut self, position: u64) {
        let Some(key) = self.list_packs(position..position.saturating_add(1)).pop() else { return };
        let Some(pack) = self.packs.remove(&key) else { return };
        for (draw, &(position, scope)) in pack.decode_draws().zip(&pack.members) {
            self.packed_scopes.remove(&scope);
            self.scopes.entry(scope).or_default().pending.insert(position);
            self.draws.insert(position, draw);
            match pack.readiness {
                Some(readiness) => self.set_readiness(position, readiness),
                None if position != key => {
                    self.pending_by_round.entry(pack.round).or_default().push(position)
                }
                None => {}
            }
        }
    }

    fn unpack_scope(&mut self, scope: u64) {
        if let Some(&position) = self.packed_scopes.get(&scope) {
            self.unpack_draws(position);
        }
    }

    pub fn start_attempt(&mut self, exchange: &Exchange) {
        for scope in list_draw_scopes(exchange) {
            let write_ids = &mut self.unlocated.entry(scope).or_default().write_ids;
            if let Err(index) = write_ids.binary_search(&exchange.write_id) {
                write_ids.insert(index, exchange.write_id);
            }
        }
        // A gateway records the attempts of its pause when that ends, by when a retry may be saved elsewhere.
        if exchange.arrival.earliest_us.saturating_add(ARRIVAL_TOLERANCE_US) < exchange.time_us {
            let scopes =
                exchange.list_records().iter().filter_map(|record| self.scopes.get(&identify_scope(record)?));
            for position in scopes.flat_map(|scope| scope.list_positions(exchange.arrival.earliest_us)) {
                let bets = self.draws.get_mut(&position).into_iter().flat_map(|draw| &mut draw.bets);
                bets.for_each(|bet| bet.add_attempt(exchange));
            }
        }
    }

    pub fn end_attempt(&mut self, exchange: &Exchange, end: &End) {
        let Some(receipt) = end.response.receipt else {
            // An earlier attempt with an unknown outcome is not saved either.
            return if end.has_code("round_due") {
                self.locate_draws(exchange)
            };
        };
        self.locate_draws(exchange);
        if let Some(fault) = end.response.round_fault {
            let end_position = receipt.first_position.saturating_add(exchange.list_records().len() as u64);
            self.list_packs(receipt.first_position..end_position)
                .into_iter()
                .for_each(|key| self.unpack_draws(key));
            let draws = self.draws.range_mut(receipt.first_position..).map(|(_, draw)| draw);
            for draw in draws.take_while(|draw| draw.record.exchange.write_id == exchange.write_id) {
                draw.fault = Some(fault);
            }
        }
    }

    fn locate_draws(&mut self, exchange: &Exchange) {
        for scope in list_draw_scopes(exchange) {
            if let Entry::Occupied(mut entry) = self.unlocated.entry(scope) {
                entry.get_mut().write_ids.retain(|id| *id != exchange.write_id);
                if entry.get().write_ids.is_empty() {
                    entry.remove();
                }
            }
        }
    }

    pub fn add_saved_records(&mut self, saved: &SavedWrite, attempts: &AttemptTable, context: &Context) {
        let mut pack_key = None;
        for (index, position, summary) in saved.list_records() {
            let create_record = || LoggedRecord {
                exchange: saved.exchange.clone(),
                index,
                position,
                height: saved.receipt.height,
            };
            let is_draw = summary.draw.is_some()
                && !context.settings.is_ignored_kind(&summary.kind)
                && !self.draws.contains_key(&position);
            let is_bet = context.settings.is_bet(summary);
            let scope = (is_draw || is_bet).then(|| identify_scope(summary)).flatten();
            if scope.is_some_and(|scope| self.check_overlap(scope, is_draw, create_record, context)) {
                if is_draw {
                    self.check_draw_id(summary, position, create_record);
                }
                continue;
            }
            if is_bet
                && let Some(scope) = scope
                && (self.histories.contains_key(&scope) || self.unlocated.contains_key(&scope))
            {
                self.unpack_scope(scope);
                self.add_bet(scope, Bet::new(create_record(), saved, attempts));
            }
            if is_draw && self.pack_draw((position, summary), saved, attempts, &mut pack_key).is_none() {
                let (exchange, index) = saved.exchange.retain_record(index);
                self.add_draw(LoggedRecord { exchange, index, ..create_record() }, saved, attempts);
            }
        }
        pack_key.and_then(|key| self.packs.get_mut(&key)).into_iter().for_each(PackedDraws::release_capacity);
        self.locate_draws(saved.exchange);
    }

    /// Whether the hands of the scope `id` overlap under load, with this record or an earlier one.
    fn check_overlap(
        &mut self,
        id: u64,
        is_draw: bool,
        create_record: impl FnOnce() -> LoggedRecord,
        context: &Context,
    ) -> bool {
        let is_large = self.is_large();
        let Some(history) = self.histories.get_mut(&id) else { return false };
        // With `scope`, a late bet is proven however many draws its hand has.
        let has_provable_bets = !context.settings.scope.is_empty();
        if !history.has_overlap
            && is_large
            && (is_draw || !has_provable_bets)
            && history.draw_count + u32::from(is_draw) > MAX_HAND_DRAW_COUNT
            && let Some(scope) = self.scopes.get(&id).filter(|scope| !scope.pending.is_empty())
        {
            history.has_overlap = true;
            history.draw_count += u32::from(is_draw);
            self.overlaps.push(Overlap::new(&create_record()));
            for position in scope.list_positions(0).filter(|_| !has_provable_bets) {
                self.draws.entry(position).and_modify(|draw| draw.bets = Vec::new());
            }
        }
        history.has_overlap
    }

    fn check_draw_id(
        &mut self,
        summary: &RecordSummary,
        position: u64,
        create_record: impl FnOnce() -> LoggedRecord,
    ) {
        let first_position = *self.first_positions.entry(hash_purpose(summary)).or_insert(position);
        if first_position != position {
            self.unpack_draws(first_position);
            let first = self.draws.get(&first_position).map(|draw| draw.record.clone());
            self.repeated_ids.push((first_position, first, create_record()));
        }
    }

    fn is_large(&self) -> bool {
        self.draws.len() + self.packed_scopes.len() > MIN_DRAW_COUNT
    }

    fn get_commit_time(&self, saved: &SavedWrite) -> Bounds {
        self.commit_times
            .get(&saved.receipt.height)
            .map_or(saved.time, |time| time.select_earlier(saved.time))
    }

    /// `None` if a rule may already apply to the draw, or at a low load, where a finding shows a draw's whole write.
    /// `pack_key` is that of the write's last pack.
    fn pack_draw(
        &mut self,
        (position, summary): (u64, &RecordSummary),
        saved: &SavedWrite,
        attempts: &AttemptTable,
        pack_key: &mut Option<u64>,
    ) -> Option<()> {
        let (draw, scope, end) =
            (summary.draw.as_ref()?, identify_scope(summary)?, saved.exchange.end.get()?);
        let is_independent = (self.is_large() || saved.exchange.list_records()[0].text.is_none())
            && (saved.receipt_delay_ms == 0 && saved.write.deferred_attempt.is_none() && !end.is_crash)
            && !(draw.timing.is_ready || self.ready_rounds.contains_key(&draw.round))
            && !(self.scopes.contains_key(&scope) || self.packed_scopes.contains_key(&scope))
            && self.unlocated.get(&scope).is_none_or(|unlocated| unlocated.bets.is_empty())
            && attempts.find_first_attempts(saved, summary).1.is_empty()
            && *self.first_positions.entry(hash_purpose(summary)).or_insert(position) == position;
        is_independent.then_some(())?;
        if pack_key.and_then(|key| self.packs.get(&key)).is_none_or(|pack| pack.round != draw.round) {
            let (height, commit_time) = (saved.receipt.height, self.get_commit_time(saved));
            self.packs
                .insert(position, PackedDraws::new(saved.exchange, end, draw.round, height, commit_time));
            self.pending_by_round.entry(draw.round).or_default().push(position);
            *pack_key = Some(position);
        }
        let key = (*pack_key)?;
        self.packs.get_mut(&key)?.push_draw(position, scope, summary);
        self.packed_scopes.insert(scope, key);
        self.histories.entry(scope).or_default().draw_count += 1;
        Some(())
    }

    fn add_bet(&mut self, id: u64, bet: Bet) {
        let (scope, time_us) = (self.scopes.get(&id), bet.get_earliest_time());
        let positions = scope.iter().flat_map(|scope| scope.list_positions(time_us));
        let position = bet.select_draw(positions.filter_map(|position| self.draws.get(&position)));
        let is_old =
            |history: &ScopeHistory| time_us.saturating_add(ARRIVAL_TOLERANCE_US) < history.expired_ready_us;
        if let Some(draw) = position.and_then(|position| self.draws.get_mut(&position)) {
            draw.bets.push(bet);
        } else if self.histories.get(&id).is_some_and(is_old) {
            self.old_bets.push(bet);
        } else if let Some(unlocated) = self.unlocated.get_mut(&id) {
            unlocated.bets.push(bet);
        }
    }

    fn add_draw(&mut self, record: LoggedRecord, saved: &SavedWrite, attempts: &AttemptTable) {
        let (summary, position, round) = (record.get_summary(), record.position, record.get_draw().round);
        self.check_draw_id(summary, position, || record.clone());
        let (first_attempt, earlier_writes) = attempts.find_first_attempts(saved, summary);
        let earlier_attempts =
            earlier_writes.iter().chain([&saved.write]).filter_map(|write| write.deferred_attempt.as_ref());
        let mut versions = earlier_attempts.flat_map(|attempt| attempt.list_records()).chain([summary]);
        let is_scheduled = versions.any(|other| {
            other.hash == summary.hash && other.draw.as_ref().is_some_and(|draw| draw.timing.is_scheduled)
        });
        let commit_time = self.get_commit_time(saved);
        let mut draw = SavedDraw::new(record.clone(), commit_time, saved.receipt_delay_ms, is_scheduled);
        if let Some(id) = identify_scope(summary) {
            self.unpack_scope(id);
            self.histories.entry(id).or_default().draw_count += 1;
            let scope = self.scopes.entry(id).or_default();
            let arrivals = earlier_writes.iter().map(|write| write.first.arrival.earliest_us);
            let earliest_us = arrivals.fold(first_attempt.arrival.earliest_us, u64::min);
            for position in scope.list_positions(earliest_us) {
                let first = self.draws.get_mut(&position);
                first
                    .into_iter()
                    .for_each(|first| first.add_successor(&draw, first_attempt.arrival, earliest_us));
            }
            if let Some(UnlocatedDraws { bets, .. }) = self.unlocated.get_mut(&id) {
                draw.bets =
                    bets.extract_if(.., |bet| bet.select_draw([&draw].into_iter()).is_some()).collect();
            }
            scope.pending.insert(position);
        }
        self.draws.insert(position, draw);
        self.pending_by_round.entry(round).or_default().push(position);
        let known =
            record.get_draw().timing.is_ready.then_some(Readiness { time: Bounds::default(), height: 0 });
        if let Some(readiness) = self.ready_rounds.get(&round).copied().or(known) {
            self.add_ready_round(round, readiness);
        }
    }

    fn find_waits(&mut self, exchange: &Exchange) -> Option<&mut Waits> {
        let Route::Draw(position) = exchange.target.route else { return None };
        self.unpack_draws(position);
        let draw = self.draws.get_mut(&position)?;
        (exchange.shares_operation(&draw.record.exchange) != Some(false)).then_some(&mut draw.waits)
    }

    pub fn start_wait(&mut self, exchange: &Exchange) {
        let Some(waits) = self.find_waits(exchange) else { return };
        if let Some(end) =
            waits.last.as_ref().and_then(|last| last.end.get()).filter(|_| waits.open_count == 0)
        {
            waits.longest_pause_us = waits.longest_pause_us.max(exchange.time_us.saturating_sub(end.time_us));
        }
        waits.open_count += 1;
        waits.requested_us = waits.requested_us.max(exchange.arrival.latest_us);
    }

    pub fn end_read(&mut self, exchange: &Arc<Exchange>, end: &End) {
        if let (Some(round), Node::Gateway(_)) = (end.response.round, exchange.node) {
            for position in self.pending_by_round.get(&round).into_iter().flatten() {
                self.draws.entry(*position).and_modify(|draw| draw.waits.has_outcome = true);
                self.packs.entry(*position).and_modify(|pack| pack.has_outcome = true);
            }
            self.add_ready_round(round, Readiness { time: end.get_time(), height: u64::MAX });
        }
        let Some(waits) = self.find_waits(exchange) else { return };
        waits.open_count = waits.open_count.saturating_sub(1);
        let delay_us = if end.response.status.is_none() && !end.is_crash { DISCONNECT_DELAY_US } else { 0 };
        waits.requested_us = waits.requested_us.max(end.get_time().latest_us.saturating_sub(delay_us));
        let retry_after_us = u64::from(end.response.retry_after_s.unwrap_or(0)) * SECOND_US;
        waits.longest_pause_us = waits.longest_pause_us.max(retry_after_us);
        waits.last = Some(exchange.clone());
    }

    pub fn add_read(&mut self, read: &Read) {
        let (exchange, mut rounds) = (&read.exchange, BTreeSet::new());
        let Some(end) = exchange.end.get() else { return };
        if !matches!(exchange.target.route, Route::Draw(_) | Route::Draws | Route::Proof) {
            return;
        }
        let pending_positions = BTreeSet::from_iter(&end.response.pending_positions);
        let is_plain_page = matches!(exchange.node, Node::Gateway(_))
            && exchange.target.route == Route::Draws
            && (exchange.target.get_key().is_none()
                && exchange.target.kind.is_none()
                && exchange.request.operation.is_none());
        for key in self.list_packs(read.positions.clone()) {
            let Some(pack) = self.packs.get_mut(&key) else { continue };
            let is_whole =
                is_plain_page && read.positions.start <= key && pack.get_last_position() < read.positions.end;
            let is_ready = !pending_positions.contains(&key);
            if !is_whole
                || pack.members.iter().any(|(position, _)| pending_positions.contains(position) == is_ready)
            {
                self.unpack_draws(key);
                continue;
            }
            (pack.requested_us, pack.has_outcome) =
                (pack.requested_us.max(read.time.latest_us), pack.has_outcome || is_ready);
            match pack.readiness {
                None if is_ready => _ = rounds.insert(pack.round),
                Some(ref mut readiness) if is_ready => {
                    readiness.time = readiness.time.select_earlier(read.time)
                }
                _ => {}
            }
        }
        for (position, draw) in self.draws.range_mut(read.positions.clone()) {
            if !exchange.target.matches_record(draw.record.get_summary()) {
                continue;
            }
            // A proof does not say whether its draw is pending, and a validator may lie.
            let is_ready = exchange.target.route != Route::Proof && !pending_positions.contains(position);
            match draw.readiness {
                _ if !matches!(exchange.node, Node::Gateway(_)) => {}
                None if is_ready => _ = rounds.insert(draw.record.get_draw().round),
                Some(ref mut readiness) if is_ready => {
                    readiness.time = readiness.time.select_earlier(read.time)
                }
                Some(_) if pending_positions.contains(position) && draw.may_wait_for_cutoff() => {
                    draw.extend_wait(read.time);
                    mark_ready(&mut self.scopes, draw)
                }
                _ => {}
            }
            if exchange.shares_operation(&draw.record.exchange) != Some(false) {
                draw.waits.requested_us = draw.waits.requested_us.max(read.time.latest_us);
                draw.waits.has_outcome |=
                    is_ready || (exchange.target.route == Route::Proof && draw.readiness.is_some());
            }
        }
        rounds
            .into_iter()
            .for_each(|round| self.add_ready_round(round, Readiness { time: read.time, height: u64::MAX }));
    }

    /// The trace has no sign of a write that is still unsaved and was first sent before `start_us`.
    pub fn expire_draws(&mut self, start_us: u64, attempts: &AttemptTable) {
        // A call's age, or a busy gateway, can show an earlier attempt only with the write itself.
        let margin_us = if self.is_large() { SECOND_US } else { RETRY_PERIOD_US };
        let start_us = start_us.saturating_sub(margin_us);
        let is_needed = |readiness: &Readiness| readiness.time.latest_us >= start_us;
        self.commit_times.retain(|_, time| time.latest_us >= start_us);
        self.ready_rounds.retain(|_, readiness| is_needed(readiness));
        let is_expired = |pack: &PackedDraws| pack.readiness.is_some_and(|readiness| !is_needed(&readiness));
        for (_, pack) in self.packs.extract_if(.., |_, pack| is_expired(pack) && !pack.may_be_abandoned()) {
            for (_, scope) in pack.members {
                self.packed_scopes.remove(&scope);
                self.histories.entry(scope).or_default().expired_ready_us =
                    pack.readiness.map_or(0, |readiness| readiness.time.latest_us);
            }
        }
        let abandoned = self.packs.iter().filter(|(_, pack)| is_expired(pack));
        Vec::from_iter(abandoned.map(|(key, _)| *key)).into_iter().for_each(|key| self.unpack_draws(key));
        let has_finding =
            |draw: &SavedDraw| !draw.bets.is_empty() || draw.successor.is_some() || draw.may_be_abandoned();
        let successors = self.draws.values().filter_map(|draw| draw.successor.as_ref());
        let successors = BTreeSet::from_iter(successors.map(|successor| successor.record.position));
        self.draws.retain(|position, draw| {
            draw.readiness.as_ref().is_none_or(is_needed)
                || has_finding(draw)
                || successors.contains(position)
        });
        self.scopes.retain(|id, scope| {
            while let Some((ready_us, _)) = scope.ready.pop_front_if(|(ready_us, _)| *ready_us < start_us) {
                self.histories.entry(*id).or_default().expired_ready_us = ready_us;
            }
            !(scope.pending.is_empty() && scope.ready.is_empty())
        });
        self.unlocated.retain(|_, UnlocatedDraws { write_ids, .. }| {
            write_ids.retain(|id| {
                attempts.get_write(*id).is_some_and(|write| write.first.arrival.latest_us >= start_us)
            });
            !write_ids.is_empty()
        });
    }

    pub fn report_findings(&self, report: &mut Report) {
        for (first_position, first, second) in &self.repeated_ids {
            report.add_finding(
                (FindingName::RepeatedDrawId, None),
                second.get_summary().key.as_deref(),
                |context| {
                    let [earlier, later] =
                        [second.position.min(*first_position), second.position.max(*first_position)];
                    let event = describe_repeated_id(earlier, later, &second.get_draw().id);
                    let fault = first.as_ref().and_then(|first| first.exchange.get_loss_fault());
                    let finding = (FindingName::RepeatedDrawId, event, vec![earlier, later]);
                    let mut finding = second.create_finding(finding, &Vec::from_iter(first), context);
                    let time_us = second.exchange.time_us;
                    if let Some(draw) =
                        self.draws.get(first_position).filter(|draw| draw.get_ready_time() > time_us)
                    {
                        finding = draw.complete_finding(finding, time_us, context);
                    }
                    Finding {
                        fault: fault.and_then(|id| context.describe_fault(id)).or(finding.fault),
                        ..finding
                    }
                },
            );
        }
        self.old_bets.iter().for_each(|bet| bet.report_expired_draw(report));
        self.overlaps.iter().for_each(|overlap| overlap.report_finding(report));
        for pack in self.packs.values().filter(|pack| pack.may_be_abandoned()) {
            pack.decode_draws().all(|draw| draw.report_abandonment(report));
        }
        // A draw that repeats several others is one defect.
        let mut redraws = BTreeMap::new();
        for draw in self.draws.values() {
            let redraw = draw.successor.as_ref().and_then(|successor| {
                let has_outcome =
                    self.draws.get(&successor.record.position).is_some_and(|draw| draw.waits.has_outcome);
                Some((draw.judge_redraw(successor, has_outcome, report)?, successor))
            });
            if !draw.bets.is_empty() {
                let history =
                    identify_scope(draw.record.get_summary()).and_then(|id| self.histories.get(&id));
                // A proven redraw belongs to the same hand.
                let own_count = 1 + u32::from(matches!(redraw, Some((None, _))));
                report_late_bets(draw, history.is_some_and(|history| history.draw_count > own_count), report);
            }
            if draw.successor.is_none() {
                draw.report_abandonment(report);
            }
            if let Some((open_fact, successor)) = redraw {
                let known = redraws.entry(successor.record.position).or_insert((open_fact, draw, successor));
                *known = if known.0.is_some() && open_fact.is_none() {
                    (open_fact, draw, successor)
                } else {
                    *known
                };
            }
        }
        for (open_fact, first, Successor { record: second, arrival, .. }) in redraws.into_values() {
            report.add_finding(
                (FindingName::Redraw, open_fact),
                second.get_summary().key.as_deref(),
                |context| {
                    let [earlier, later] =
                        [&first.record, second].map(|record| (record.position, record.get_draw().round));
                    let finding =
                        (FindingName::Redraw, describe_redraw(earlier, later), vec![earlier.0, later.0]);
                    first.complete_finding(
                        second.create_finding(finding, &[&first.record], context),
                        arrival.latest_us,
                        context,
                    )
                },
            );
        }
    }

    pub fn count_items(&self) -> usize {
        self.draws.len()
            + self.scopes.len()
            + self.packed_scopes.len()
            + self.unlocated.len()
            + self.ready_rounds.len()
            + self.commit_times.len()
    }
}
