//! What the app's reads show about its draws: which are ready, and which it still waits for.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use wildgate_trace::Node;

use super::DrawTable;
use super::saved_draw::{DISCONNECT_DELAY_US, Readiness, SavedDraw, hash_key};
use crate::checker::SECOND_US;
use crate::checker::exchange::{End, Exchange, Read, Route};

/// The app's requests for beacon values, from which it can compute outcomes without requesting a draw.
#[derive(Default)]
pub struct BeaconReads {
    /// The time of the last request for each round of a stored draw.
    round_times_us: HashMap<u64, u64>,
    /// Of the last request for heights. The trace does not say which rounds they have.
    heights_time_us: u64,
}

impl BeaconReads {
    fn add_request(&mut self, exchange: &Exchange, time_us: u64) {
        let served_round = exchange.end.get().and_then(|end| end.response.round);
        let known_us = match served_round.or(exchange.target.round) {
            Some(round) => self.round_times_us.entry(round).or_default(),
            None if exchange.target.route == Route::Heights => &mut self.heights_time_us,
            None => return,
        };
        *known_us = time_us.max(*known_us);
    }

    /// The last time at which the app may have requested the value of `draw`, or 0.
    pub fn get_request_time(&self, draw: &SavedDraw) -> u64 {
        // An app that has requested the draw itself does not take its outcomes from heights.
        let heights_time_us = if draw.requested_us == 0 { self.heights_time_us } else { 0 };
        self.round_times_us.get(&draw.round).copied().unwrap_or(0).max(heights_time_us)
    }

    pub fn retain_rounds<'a>(&mut self, draws: impl Iterator<Item = &'a SavedDraw>) {
        if !self.round_times_us.is_empty() {
            let rounds = HashSet::from_iter(draws.map(|draw| draw.round));
            self.round_times_us.retain(|round, _| rounds.contains(round));
        }
    }
}

impl DrawTable {
    fn find_awaited_draw(&mut self, exchange: &Exchange) -> Option<&mut SavedDraw> {
        let Route::Draw(position) = exchange.target.route else { return None };
        let draw = self.draws.get_draw_mut(position)?;
        (draw.record.shares_operation(&exchange.request.operation) != Some(false)).then_some(draw)
    }

    pub fn start_wait(&mut self, exchange: &Exchange) {
        self.beacon_reads.add_request(exchange, exchange.arrival.latest_us);
        let Some(draw) = self.find_awaited_draw(exchange) else { return };
        draw.requested_us = draw.requested_us.max(exchange.arrival.latest_us);
        let waits = &mut draw.edit_details().waits;
        if let Some(end_us) = waits.get_last_end().filter(|_| waits.open_count == 0).map(|end| end.time_us) {
            waits.longest_pause_us = waits.longest_pause_us.max(exchange.time_us.saturating_sub(end_us));
        }
        waits.open_count += 1;
    }

    pub fn end_read(&mut self, exchange: &Arc<Exchange>, end: &End) {
        if end.response.status.is_some() {
            self.beacon_reads.add_request(exchange, end.get_time().latest_us);
        }
        if let (Some(round), Node::Gateway(_)) = (end.response.round, exchange.node) {
            // The app can compute these outcomes, so their cutoffs do not matter to it.
            let readiness = Readiness { time: end.get_time(), height: u64::MAX };
            let positions = self.pending_by_round.get(&round).into_iter().flatten().copied();
            for position in positions.chain(self.cutoffs.list_waiting_positions()) {
                if let Some(draw) = self.draws.get_draw_mut(position).filter(|draw| draw.round == round) {
                    draw.has_outcome = true;
                    draw.mark_ready(readiness, &mut self.scopes);
                }
            }
            self.add_ready_round(round, readiness);
        }
        let Some(draw) = self.find_awaited_draw(exchange) else { return };
        let delay_us = if end.response.status.is_none() && !end.is_crash { DISCONNECT_DELAY_US } else { 0 };
        draw.requested_us = draw.requested_us.max(end.get_time().latest_us.saturating_sub(delay_us));
        let waits = &mut draw.edit_details().waits;
        waits.open_count = waits.open_count.saturating_sub(1);
        let retry_after_us = u64::from(end.response.retry_after_s.unwrap_or(0)) * SECOND_US;
        waits.longest_pause_us = waits.longest_pause_us.max(retry_after_us);
        waits.last = Some(exchange.clone());
    }

    pub fn add_read(&mut self, read: &Read) {
        let (exchange, target, mut rounds) = (&read.exchange, &read.exchange.target, BTreeSet::new());
        let Some(end) = exchange.end.get() else { return };
        if !matches!(target.route, Route::Draw(_) | Route::Draws | Route::Proof) {
            return;
        }
        let pending_positions = BTreeSet::from_iter(&end.response.pending_positions);
        let has_filter = target.get_key().is_some() || target.kind.is_some();
        let key_hash = target.key.is_some().then(|| hash_key(&target.key));
        let is_match = |draw: &&mut SavedDraw| {
            key_hash.is_none_or(|hash| hash == draw.key_hash) && {
                let labels = has_filter.then(|| draw.record.decode_labels());
                labels.is_none_or(|(kind, key)| target.matches_labels(&kind, &key))
            }
        };
        for draw in self.draws.list_range_mut(read.positions.clone()).filter(is_match) {
            let is_pending = pending_positions.contains(&draw.record.position);
            // A proof does not say whether its draw is pending, and a validator may lie.
            let is_ready = target.route != Route::Proof && !is_pending;
            if is_ready && matches!(exchange.node, Node::Gateway(_)) {
                rounds.extend(draw.readiness.is_none().then_some(draw.round));
                draw.mark_ready(Readiness { time: read.time, height: u64::MAX }, &mut self.scopes);
            }
            if draw.record.shares_operation(&exchange.request.operation) != Some(false) {
                draw.requested_us = draw.requested_us.max(read.time.latest_us);
                draw.has_outcome |= is_ready || (target.route == Route::Proof && draw.readiness.is_some());
            }
        }
        rounds
            .into_iter()
            .for_each(|round| self.add_ready_round(round, Readiness { time: read.time, height: u64::MAX }));
    }
}
