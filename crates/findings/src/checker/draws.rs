//! The saved draws, and how the app waited for them.
//!
//! `redraw`: while a draw was pending and overdue, the app saved another with its scope, kind and parameters. It is
//! suspected unless the app has stopped requesting the first.
//!
//! `abandoned_draw`: the app waited for an overdue draw, and never got its outcome. It is always suspected, since the
//! outcome may come from an export.
//!
//! `repeated_draw_id`: two saved draws have one `id` and scope.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use wildgate_trace::{Delivery, Draw, FaultEffect, FaultId, Fingerprint, Node, RecordSummary};

use super::attempts::{AttemptTable, SavedWrite, hash_purpose};
use super::bets::{Bet, report_late_bets};
use super::context::Context;
use super::exchange::{Bounds, End, Exchange, Read, Route};
use super::hash_value;
use super::report::{Description, MISSING_ENTRIES, OpenFact, Report};
use super::{ARRIVAL_TOLERANCE_US, MILLISECOND_US, SECOND_US};
use crate::finding::{describe_redraw, describe_repeated_id};
use crate::{Finding, FindingName};

/// A draw is overdue this long after it is saved and its round is due, or half as long once the next round is due.
const OVERDUE_US: u64 = 2 * SECOND_US;
/// An app that keeps waiting pauses for up to this, or for twice its longest pause.
const MIN_WAIT_PAUSE_US: u64 = 2 * SECOND_US;
/// A gateway notices a disconnect within this time.
const DISCONNECT_DELAY_US: u64 = SECOND_US;

/// A saved record, with the request that saved it.
#[derive(Clone)]
pub(super) struct LoggedRecord {
    pub exchange: Arc<Exchange>,
    pub index: usize,
    pub position: u64,
    pub height: u64,
}

impl LoggedRecord {
    pub fn get_summary(&self) -> &RecordSummary {
        &self.exchange.list_records()[self.index]
    }

    fn get_draw(&self) -> &Draw {
        self.get_summary().draw.as_ref().expect("only a record with a draw is stored as one")
    }

    /// A finding on this record, which follows `earlier`.
    pub fn create_finding(
        &self,
        mut finding: (FindingName, String, Vec<u64>),
        earlier: &[&Self],
        context: &Context,
    ) -> Finding {
        let records = earlier.iter().copied().chain([self]);
        finding.2.sort_unstable();
        Description {
            name: finding.0,
            event: finding.1,
            positions: finding.2,
            fault: None,
            subject: (&self.exchange, Some(self.get_summary())),
            records: records
                .map(|record| (Some((record.position, record.height)), record.get_summary()))
                .collect(),
            other_requests: earlier.iter().map(|record| &*record.exchange).collect(),
        }
        .create_finding(context)
    }
}

/// The records of one scope belong together, as the bets and the draw of one hand do.
pub(super) fn identify_scope(record: &RecordSummary) -> Option<u64> {
    (record.key.is_some() || record.scope_hash.is_some())
        .then(|| hash_value((&record.key, record.scope_hash)))
}

#[derive(Clone, Copy)]
pub(super) struct Readiness {
    pub time: Bounds,
    /// `u64::MAX` if only a response has shown it.
    pub height: u64,
}

/// A draw that may replace an earlier one.
struct Successor {
    record: LoggedRecord,
    /// Of its first attempt, and of the earliest attempt whose retry it may be.
    arrival: Bounds,
    earliest_us: u64,
    overdue_us: u64,
}

#[derive(Default)]
struct Waits {
    open_count: u32,
    /// The last request by position that has ended.
    last: Option<Arc<Exchange>>,
    /// The last time at which the app has certainly wanted the outcome, by any route.
    requested_us: u64,
    longest_pause_us: u64,
    has_outcome: bool,
}

pub(super) struct SavedDraw {
    pub record: LoggedRecord,
    /// From this time a bet is late: the draw is saved and, if it is scheduled, due.
    pub closing_time: Bounds,
    pub is_scheduled: bool,
    pub readiness: Option<Readiness>,
    pub bets: Vec<Bet>,
    round_due_us: Option<u64>,
    /// From this time it is saved and its round is due.
    due_us: u64,
    fault: Option<FaultId>,
    waits: Waits,
    successor: Option<Successor>,
}

#[derive(Default)]
struct ScopeDraws {
    pending: BTreeSet<u64>,
    /// Each with the latest time of its readiness, in that order.
    ready: VecDeque<(u64, u64)>,
    /// The last of those times. Most bets follow it, and so need no look at `ready`.
    ready_us: u64,
    /// The writes with a draw whose position is not known yet, and the bets that were saved meanwhile.
    unlocated_ids: BTreeSet<u64>,
    unmatched_bets: Vec<Bet>,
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

#[derive(Default)]
pub(super) struct DrawTable {
    draws: BTreeMap<u64, SavedDraw>,
    scopes: HashMap<u64, ScopeDraws>,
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
            let Some(draw) = self.draws.get_mut(&position) else { continue };
            draw.readiness = Some(readiness);
            mark_ready(&mut self.scopes, draw);
        }
    }

    pub fn start_attempt(&mut self, exchange: &Exchange) {
        for scope in list_draw_scopes(exchange) {
            self.scopes.entry(scope).or_default().unlocated_ids.insert(exchange.write_id);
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
            let draws = self.draws.range_mut(receipt.first_position..).map(|(_, draw)| draw);
            for draw in draws.take_while(|draw| draw.record.exchange.write_id == exchange.write_id) {
                draw.fault = Some(fault);
            }
        }
    }

    fn locate_draws(&mut self, exchange: &Exchange) {
        for scope in list_draw_scopes(exchange) {
            let Some(scope) = self.scopes.get_mut(&scope) else { continue };
            scope.unlocated_ids.remove(&exchange.write_id);
            if scope.unlocated_ids.is_empty() {
                scope.unmatched_bets = Vec::new();
            }
        }
    }

    pub fn add_saved_records(&mut self, saved: &SavedWrite, attempts: &AttemptTable, context: &Context) {
        for (index, position, summary) in saved.list_records() {
            let create_record = || LoggedRecord {
                exchange: saved.exchange.clone(),
                index,
                position,
                height: saved.receipt.height,
            };
            if !self.scopes.is_empty()
                && context.settings.is_bet(summary)
                && let Some(scope) = identify_scope(summary).and_then(|scope| self.scopes.get_mut(&scope))
            {
                let bet = Bet::new(create_record(), saved, attempts);
                let positions = scope.list_positions(bet.get_earliest_time());
                match bet.select_draw(positions.filter_map(|position| self.draws.get(&position))) {
                    Some(position) => {
                        self.draws.get_mut(&position).into_iter().for_each(|draw| draw.bets.push(bet.clone()))
                    }
                    None => scope.unmatched_bets.extend((!scope.unlocated_ids.is_empty()).then_some(bet)),
                }
            }
            if summary.draw.is_some()
                && !context.settings.is_ignored_kind(&summary.kind)
                && !self.draws.contains_key(&position)
            {
                self.add_draw(create_record(), saved, attempts);
            }
        }
        self.locate_draws(saved.exchange);
    }

    fn add_draw(&mut self, record: LoggedRecord, saved: &SavedWrite, attempts: &AttemptTable) {
        let (summary, position, round) = (record.get_summary(), record.position, record.get_draw().round);
        let first_position = *self.first_positions.entry(hash_purpose(summary)).or_insert(position);
        if first_position != position {
            let first = self.draws.get(&first_position).map(|draw| draw.record.clone());
            self.repeated_ids.push((first_position, first, record.clone()));
        }
        let (first_attempt, earlier_writes) = attempts.find_first_attempts(saved, summary);
        let earlier_attempts =
            earlier_writes.iter().chain([&saved.write]).filter_map(|write| write.deferred_attempt.as_ref());
        let mut versions = earlier_attempts.flat_map(|attempt| attempt.list_records()).chain([summary]);
        let is_scheduled = versions.any(|other| {
            other.hash == summary.hash && other.draw.as_ref().is_some_and(|draw| draw.timing.is_scheduled)
        });
        let commit_time =
            self.commit_times.get(&record.height).map_or(saved.time, |time| time.select_earlier(saved.time));
        let mut draw = SavedDraw::new(record.clone(), commit_time, saved.receipt_delay_ms, is_scheduled);
        if let Some(scope) = identify_scope(summary) {
            let scope = self.scopes.entry(scope).or_default();
            let arrivals = earlier_writes.iter().map(|write| write.first.arrival.earliest_us);
            let earliest_us = arrivals.fold(first_attempt.arrival.earliest_us, u64::min);
            for position in scope.list_positions(earliest_us) {
                let first = self.draws.get_mut(&position);
                first
                    .into_iter()
                    .for_each(|first| first.add_successor(&draw, first_attempt.arrival, earliest_us));
            }
            let bets =
                scope.unmatched_bets.extract_if(.., |bet| bet.select_draw([&draw].into_iter()).is_some());
            draw.bets = Vec::from_iter(bets);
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
            let pending = self.pending_by_round.get(&round).into_iter().flatten();
            pending.for_each(|position| {
                _ = self.draws.entry(*position).and_modify(|draw| draw.waits.has_outcome = true)
            });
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
        for (position, draw) in self.draws.range_mut(read.positions.clone()) {
            if !exchange.target.matches_record(draw.record.get_summary()) {
                continue;
            }
            // A proof does not say whether its draw is pending, and a validator may lie.
            let is_ready = exchange.target.route != Route::Proof && !pending_positions.contains(position);
            match draw.readiness {
                _ if !matches!(exchange.node, Node::Gateway(_)) => {}
                None if is_ready => _ = rounds.insert(draw.record.get_draw().round),
                // Its round was ready before it was saved, so it waits only for its cutoff, which no entry dates.
                Some(Readiness { height, .. })
                    if height <= draw.record.height && pending_positions.contains(position) =>
                {
                    draw.readiness = Some(Readiness { time: read.time, height });
                    mark_ready(&mut self.scopes, draw);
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

    /// No record that is saved from now on was first sent before `start_us`.
    pub fn expire_draws(&mut self, start_us: u64, attempts: &AttemptTable) {
        let is_needed = |readiness: &Readiness| readiness.time.latest_us >= start_us;
        self.commit_times.retain(|_, time| time.latest_us >= start_us);
        self.ready_rounds.retain(|_, readiness| is_needed(readiness));
        let has_finding =
            |draw: &SavedDraw| !draw.bets.is_empty() || draw.successor.is_some() || draw.may_be_abandoned();
        let successors = self.draws.values().filter_map(|draw| draw.successor.as_ref());
        let successors = BTreeSet::from_iter(successors.map(|successor| successor.record.position));
        self.draws.retain(|position, draw| {
            draw.readiness.as_ref().is_none_or(is_needed)
                || has_finding(draw)
                || successors.contains(position)
        });
        self.scopes.retain(|_, scope| {
            scope.ready.retain(|(ready_us, _)| *ready_us >= start_us);
            scope.unlocated_ids.retain(|id| {
                attempts.get_write(*id).is_some_and(|write| write.first.arrival.latest_us >= start_us)
            });
            if scope.unlocated_ids.is_empty() {
                scope.unmatched_bets = Vec::new();
            }
            !(scope.pending.is_empty() && scope.ready.is_empty() && scope.unlocated_ids.is_empty())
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
        // A draw that repeats several others is one defect.
        let mut redraws = BTreeMap::new();
        for draw in self.draws.values() {
            report_late_bets(draw, report);
            let Some(successor) = &draw.successor else {
                draw.report_abandonment(report);
                continue;
            };
            let has_outcome =
                self.draws.get(&successor.record.position).is_some_and(|draw| draw.waits.has_outcome);
            if let Some(open_fact) = draw.judge_redraw(successor, has_outcome, report) {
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
        self.draws.len() + self.scopes.len() + self.ready_rounds.len() + self.commit_times.len()
    }
}

impl SavedDraw {
    fn new(record: LoggedRecord, commit_time: Bounds, receipt_delay_ms: u32, is_scheduled: bool) -> Self {
        let due_in_us = record.get_draw().timing.due_in_ms.map(|ms| ms.saturating_mul(1_000));
        let round_due_us = due_in_us.map(|us| record.exchange.time_us.saturating_add_signed(us));
        // `delay_receipt` moves the boundary away from both a timely bet and one that follows the receipt.
        let saved_time = commit_time.add_offset(i64::from(receipt_delay_ms) * 500);
        let due_us = saved_time.latest_us.max(round_due_us.unwrap_or(0));
        let closing_time = match is_scheduled {
            true => Bounds { earliest_us: due_us.saturating_sub(MILLISECOND_US), latest_us: due_us },
            false => saved_time,
        };
        let (readiness, bets, fault, waits, successor) = Default::default();
        Self {
            record,
            closing_time,
            is_scheduled,
            readiness,
            bets,
            round_due_us,
            due_us,
            fault,
            waits,
            successor,
        }
    }

    /// The latest time at which it became ready.
    fn get_ready_time(&self) -> u64 {
        self.readiness.map_or(u64::MAX, |readiness| readiness.time.latest_us)
    }

    fn add_successor(&mut self, second: &SavedDraw, arrival: Bounds, earliest_us: u64) {
        let [first_draw, second_draw] = [&self.record, &second.record].map(LoggedRecord::get_draw);
        let is_same_operation = self.record.exchange.shares_operation(&second.record.exchange);
        if second_draw.round <= first_draw.round
            || second_draw.parameter_hash != first_draw.parameter_hash
            || second.record.get_summary().kind != self.record.get_summary().kind
            || second.record.exchange.write_id == self.record.exchange.write_id
            || is_same_operation == Some(false)
        {
            return;
        }
        let next_due_us =
            self.round_due_us.zip(second.round_due_us).map_or(u64::MAX, |(first_us, second_us)| {
                first_us + second_us.saturating_sub(first_us) / (second_draw.round - first_draw.round)
            });
        let overdue_us = next_due_us
            .clamp(self.due_us.saturating_add(OVERDUE_US / 2), self.due_us.saturating_add(OVERDUE_US));
        let ready_us = self.get_ready_time();
        let may_be_overdue = arrival.latest_us.min(ready_us) >= overdue_us
            && earliest_us.saturating_add(ARRIVAL_TOLERANCE_US).min(arrival.latest_us) < ready_us;
        // If the app has requested the draw since its successor, it may give up on it with this one.
        let is_replaceable =
            self.successor.as_ref().is_none_or(|known| self.waits.requested_us > known.arrival.latest_us);
        if is_replaceable && (may_be_overdue || is_same_operation == Some(true)) {
            self.successor =
                Some(Successor { record: second.record.clone(), arrival, earliest_us, overdue_us });
        }
    }

    /// The time until which the app may be pausing between two requests for this draw, if it sent one at `time_us`.
    fn compute_pause_end(&self, time_us: u64, context: &Context) -> u64 {
        let node = self.waits.last.as_ref().unwrap_or(&self.record.exchange).node;
        context.compute_pause_end(
            node,
            time_us,
            self.waits.longest_pause_us.saturating_mul(2).max(MIN_WAIT_PAUSE_US),
        )
    }

    /// `None` if the app's next requests decide it.
    fn judge_redraw(
        &self,
        successor: &Successor,
        has_second_outcome: bool,
        report: &mut Report,
    ) -> Option<OpenFact> {
        let Successor { record: second, arrival, earliest_us, overdue_us } = successor;
        if self.record.exchange.shares_operation(&second.exchange) == Some(true) {
            return Some(None);
        }
        let (waits, context) = (&self.waits, report.context);
        let last_end = waits.last.as_ref().and_then(|last| last.end.get());
        let is_ended_by_exit = |end: &End| {
            end.time_us > arrival.latest_us && end.time_us.saturating_add(DISCONNECT_DELAY_US) > report.now_us
        };
        let open_fact = if *earliest_us < *overdue_us
            || self.readiness.is_some_and(|readiness| readiness.time.earliest_us < arrival.latest_us)
        {
            "whether the first draw was pending and overdue when the second was first sent"
        } else if waits.requested_us > arrival.latest_us
            || waits.open_count > 0
            || (report.is_final && last_end.is_some_and(is_ended_by_exit))
        {
            "whether the app uses the first draw, which was requested afterwards"
        } else if waits.last.is_none() && self.record.get_draw().data_hash != second.get_draw().data_hash {
            "whether the two draws have one purpose, since their data differs"
        } else if last_end.is_some_and(|end| end.response.delivery == Delivery::Unknown) {
            "whether the app was still waiting for the first draw after its half-close"
        } else if context.may_lack_entries(arrival.earliest_us..u64::MAX) {
            MISSING_ENTRIES
        } else if report.now_us >= self.compute_pause_end(arrival.latest_us, context)
            || (report.is_final && has_second_outcome)
        {
            return Some(None);
        } else {
            report.add_undecided(FindingName::Redraw, second.get_summary().key.as_deref());
            return report
                .is_final
                .then_some(Some("whether the app would have requested the first draw again"));
        };
        if waits.open_count > 0 && report.now_us < arrival.latest_us.saturating_add(DISCONNECT_DELAY_US) {
            report.add_undecided(FindingName::Redraw, second.get_summary().key.as_deref());
        }
        Some(Some(open_fact))
    }

    fn may_be_abandoned(&self) -> bool {
        let end_us = self.waits.last.as_ref().and_then(|last| last.end.get()).map_or(0, |end| end.time_us);
        let ready_us = self.get_ready_time();
        !self.waits.has_outcome
            && end_us.max(self.waits.requested_us).min(ready_us) >= self.due_us.saturating_add(OVERDUE_US)
    }

    fn report_abandonment(&self, report: &mut Report) {
        let end_us = self.waits.requested_us.saturating_add(DISCONNECT_DELAY_US);
        let has_stopped =
            || self.waits.open_count == 0 && report.now_us >= self.compute_pause_end(end_us, report.context);
        if self.may_be_abandoned() && (report.is_final || has_stopped()) {
            let (record, name) = (&self.record, FindingName::AbandonedDraw);
            let open_fact = Some("whether the app got the outcome in another way, or resumes its wait later");
            report.add_finding((name, open_fact), record.get_summary().key.as_deref(), |context| {
                let event = format!(
                    "The app waited for the overdue draw at position {}, and never got its outcome",
                    record.position
                );
                let finding = record.create_finding((name, event, vec![record.position]), &[], context);
                self.complete_finding(finding, end_us, context)
            });
        }
    }

    /// Adds the last wait, and the fault that kept the draw overdue until `time_us`.
    pub fn complete_finding(&self, mut finding: Finding, time_us: u64, context: &Context) -> Finding {
        finding.requests.extend(self.waits.last.iter().flat_map(|last| last.list_entries()));
        finding.requests.sort_by_key(|entry| entry.time_us);
        if time_us >= self.due_us.saturating_add(OVERDUE_US / 2) {
            let fault = self.fault.and_then(|id| context.describe_fault(id));
            finding.fault =
                fault.or_else(|| context.find_fault(FaultEffect::DelaysRounds, self.due_us..time_us));
        }
        finding
    }
}
