//! Compares each saved bet and draw with the stored draws of its scope.

use std::collections::hash_map::Entry;

use wildgate_trace::RecordSummary;

use super::bets::{Bet, BetTiming};
use super::logged_record::RecordLogger;
use super::saved_draw::{Readiness, SavedDraw};
use super::scopes::{identify_draw_group, identify_possible_scope, identify_scope};
use super::{DrawTable, RepeatedId, UnlocatedDraws};
use crate::checker::ARRIVAL_TOLERANCE_US;
use crate::checker::attempts::{AttemptTable, SavedWrite, hash_purpose};
use crate::checker::context::Context;
use crate::checker::exchange::{Bounds, End, Exchange};

/// As `SavedWrite::list_records` gives it.
pub type WriteRecord<'a> = (usize, u64, &'a RecordSummary);

fn list_draw_scopes(exchange: &Exchange) -> impl Iterator<Item = u64> {
    let draws = exchange.list_records().iter().filter(|record| record.draw.is_some());
    draws.flat_map(|record| [identify_scope(record), identify_draw_group(record)]).flatten()
}

impl DrawTable {
    pub fn start_attempt(&mut self, exchange: &Exchange) {
        for scope in list_draw_scopes(exchange) {
            if self.scopes.get_history(scope).is_some_and(|history| history.has_overlap) {
                continue;
            }
            let write_ids = &mut self.unlocated.entry(scope).or_default().write_ids;
            if let Err(index) = write_ids.binary_search(&exchange.write_id) {
                write_ids.insert(index, exchange.write_id);
            }
        }
        // A gateway records the attempts of its pause when that ends, by when a retry may be saved elsewhere.
        let time_us = exchange.arrival.earliest_us;
        if time_us.saturating_add(ARRIVAL_TOLERANCE_US) < exchange.time_us
            && self.bet_write_ids.contains(&exchange.write_id)
        {
            let scopes = exchange.list_records().iter().filter_map(identify_scope);
            for position in scopes.flat_map(|scope| self.scopes.list_positions(scope, time_us)) {
                let details = self.draws.get_draw_mut(position).and_then(|draw| draw.details.as_mut());
                details
                    .into_iter()
                    .flat_map(|details| &mut details.bets)
                    .for_each(|bet| bet.add_attempt(exchange));
            }
        }
    }

    pub fn end_attempt(&mut self, exchange: &Exchange, end: &End) {
        // After `round_due`, an earlier attempt with an unknown outcome is not saved either.
        if end.response.receipt.is_some() || end.has_code("round_due") {
            self.locate_draws(exchange);
        }
        if let Some((receipt, fault)) = end.response.receipt.zip(end.response.round_fault) {
            let draws = self.draws.list_range_mut(receipt.first_position..u64::MAX);
            for draw in draws.take_while(|draw| draw.record.write.id == exchange.write_id) {
                draw.edit_details().fault = Some(fault);
            }
        }
    }

    fn locate_draws(&mut self, exchange: &Exchange) {
        for scope in list_draw_scopes(exchange) {
            if let Entry::Occupied(mut entry) = self.unlocated.entry(scope)
                && let Ok(index) = entry.get().write_ids.binary_search(&exchange.write_id)
            {
                entry.get_mut().write_ids.remove(index);
                if entry.get().write_ids.is_empty() {
                    entry.remove();
                }
            }
        }
    }

    pub fn add_saved_records(&mut self, saved: &SavedWrite, attempts: &AttemptTable, context: &Context) {
        let commit_time = self.commit_times.get(&saved.receipt.height).unwrap_or(&saved.time);
        let mut buffer = std::mem::take(&mut self.buffer);
        let mut logger =
            RecordLogger::new(saved, commit_time.select_earlier(saved.time), self.is_large(), &mut buffer);
        for record @ (_, position, summary) in saved.list_records() {
            let is_draw = summary.draw.is_some()
                && !context.settings.is_ignored_kind(&summary.kind)
                && self.draws.get_draw(position).is_none();
            let is_bet = context.settings.is_bet(summary);
            let scope = (is_draw || is_bet).then(|| identify_scope(summary)).flatten();
            if is_draw {
                self.check_draw_id(record, &mut logger);
            }
            if scope.is_some_and(|scope| self.check_overlap(scope, record, is_draw, saved, context)) {
                continue;
            }
            if let Some(scope) = scope.filter(|_| is_bet) {
                self.add_bet(scope, record, &mut logger, attempts, context);
            }
            if let Some(scope) = is_bet.then(|| identify_possible_scope(summary, &context.settings)).flatten()
                && self.scopes.get_history(scope).is_none_or(|history| !history.has_overlap)
            {
                self.add_bet(scope, record, &mut logger, attempts, context);
            }
            if is_draw {
                self.add_draw(scope, record, &mut logger, attempts);
            }
        }
        drop(logger);
        self.buffer = buffer;
        self.locate_draws(saved.exchange);
    }

    fn check_draw_id(&mut self, (index, position, summary): WriteRecord, logger: &mut RecordLogger) {
        let first_position = self.ids.add_id(hash_purpose(summary), position);
        if first_position != position {
            let first = self.draws.get_draw(first_position).map(|draw| draw.record.clone());
            self.repeated_ids.push(RepeatedId {
                first_position,
                first,
                second: logger.log_record(index, position),
            });
        }
    }

    fn add_bet(
        &mut self,
        scope: u64,
        (index, position, summary): WriteRecord,
        logger: &mut RecordLogger,
        attempts: &AttemptTable,
        context: &Context,
    ) {
        let keeps_one_bet = self.is_further_bet_needless(scope, summary, context);
        let unlocated = self.unlocated.get_mut(&scope);
        if self.scopes.get_history(scope).is_none() && unlocated.is_none() && !self.scopes.has_idle_scopes() {
            return;
        }
        let timing = BetTiming::new(position, summary, logger.saved, attempts);
        let time_us = timing.get_earliest_time();
        let positions = self.scopes.list_positions(scope, time_us);
        let draw_position =
            timing.select_draw(positions.filter_map(|position| self.draws.get_draw(position)));
        let bets = match draw_position.and_then(|position| self.draws.get_draw_mut(position)) {
            Some(draw) if keeps_one_bet && !draw.get_details().bets.is_empty() => {
                draw.edit_details().has_omitted_bets = true;
                None
            }
            Some(draw) => Some(&mut draw.edit_details().bets),
            None if self.scopes.has_expired_draw(scope, time_us.saturating_add(ARRIVAL_TOLERANCE_US)) => {
                Some(&mut self.old_bets)
            }
            None => unlocated.map(|unlocated| &mut unlocated.bets),
        };
        if let Some(bets) = bets {
            self.bet_write_ids.insert(logger.saved.exchange.write_id);
            self.bet_count += 1;
            bets.push(Bet { record: logger.log_record(index, position), timing });
        }
    }

    fn add_draw(
        &mut self,
        scope: Option<u64>,
        (index, position, summary): WriteRecord,
        logger: &mut RecordLogger,
        attempts: &AttemptTable,
    ) {
        let (Some(request), saved) = (&summary.draw, logger.saved) else { return };
        let (first_attempt, earlier_writes) = attempts.find_first_attempts(saved, summary);
        let earlier_attempts =
            earlier_writes.iter().chain([&saved.write]).filter_map(|write| write.deferred_attempt.as_ref());
        let mut versions = earlier_attempts.flat_map(|attempt| attempt.list_records()).chain([summary]);
        let is_scheduled = versions.any(|other| {
            other.hash == summary.hash && other.draw.as_ref().is_some_and(|draw| draw.timing.is_scheduled)
        });
        let record = logger.log_record(index, position);
        let mut draw = SavedDraw::new(record, summary, request, scope, saved.exchange.time_us, is_scheduled);
        if let Some(scope) = scope {
            let arrivals = earlier_writes.iter().map(|write| write.first.arrival.earliest_us);
            let earliest_us = arrivals.fold(first_attempt.arrival.earliest_us, u64::min);
            for position in self.scopes.list_positions(scope, earliest_us) {
                if let Some(first) = self.draws.get_draw_mut(position) {
                    first.add_successor(&draw, first_attempt.arrival, earliest_us);
                }
            }
        }
        for scope in draw.list_scopes() {
            if let Some(UnlocatedDraws { bets, .. }) = self.unlocated.get_mut(&scope) {
                let is_concerned = |bet: &mut Bet| bet.timing.select_draw([&draw].into_iter()).is_some();
                let bets = Vec::from_iter(bets.extract_if(.., is_concerned));
                if !bets.is_empty() {
                    draw.edit_details().bets.extend(bets);
                }
            }
            self.scopes.add_pending_draw(scope, position);
        }
        self.draws.insert_draw(draw);
        let known = request.timing.is_ready.then_some(Readiness { time: Bounds::default(), height: 0 });
        match self.ready_rounds.get(&request.round).copied().or(known) {
            Some(readiness) => self.apply_ready_round(position, readiness),
            None => self.pending_by_round.entry(request.round).or_default().push(position),
        }
    }
}
