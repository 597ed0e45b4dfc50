//! A hostile leader's copy of the producers' deadline, from the batches, proposals and probes that it receives.

use std::collections::VecDeque;
use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_producer::{CommitDeadline, Congestion, MIN_BASE_TIMEOUT, PendingBatch};
use wildgate_types::{BatchHeader, Block, Message, Probe, Proposal, Rank, View};

use crate::attack::AttackContext;

#[derive(Default)]
pub(crate) struct ProducerDeadline {
    /// `None` outside this validator's views.
    view_deadline: Option<(View, CommitDeadline)>,
    base_timeout: Duration,
    round_trip: Duration,
    batches: VecDeque<(BatchHeader, PendingBatch)>,
    last_batch_time: Duration,
    congestion: Congestion,
    /// Of the current view.
    congestion_margin: Duration,
    has_certificate: bool,
    /// The rank of the latest proposal that has arrived.
    latest_rank: Rank,
    /// The arrival times of the last two proposals, the latest first; `None` after a gap or for one without batches.
    arrival_times: [Option<Duration>; 2],
}

fn get_min_base_timeout(context: &AttackContext<'_>) -> Duration {
    context.block_interval.max(MIN_BASE_TIMEOUT)
}

impl ProducerDeadline {
    pub fn record_input(&mut self, context: &AttackContext<'_>, input: &Input) {
        match input {
            Input::Message(_, Message::Probe(Probe { base_timeout_us, .. })) => {
                self.base_timeout = Duration::from_micros((*base_timeout_us).into());
            }
            Input::Message(_, Message::Batch(batch)) => {
                self.insert_batch(context, &batch.signed_header.header)
            }
            Input::Message(_, Message::Proposal(Proposal { block, .. })) if block.rank > self.latest_rank => {
                self.record_proposal(context, block)
            }
            Input::RoundTripMeasured(round_trip) => self.round_trip = *round_trip,
            _ => {}
        }
    }

    /// The parent of `block` commits after now, and its first record arrived before the grandparent's proposal. That is a
    /// lower bound on the latency, so the estimated congestion margin costs no view.
    fn record_proposal(&mut self, context: &AttackContext<'_>, block: &Block) {
        let previous_rank = std::mem::replace(&mut self.latest_rank, block.rank);
        if block.parent_certificate.vote.rank != previous_rank || block.rank.view != previous_rank.view {
            self.arrival_times = [None; 2];
        }
        if let [Some(parent_time), Some(grandparent_time)] = self.arrival_times {
            let start_time = grandparent_time.max(parent_time.saturating_sub(self.get_base_timeout(context)));
            self.congestion.record_commit(context.now - start_time, get_min_base_timeout(context));
        }
        self.arrival_times = [(!block.batches.is_empty()).then_some(context.now), self.arrival_times[0]];
    }

    fn add_congestion_margin(&self, batch: PendingBatch) -> PendingBatch {
        PendingBatch { start_time: batch.start_time + self.congestion_margin, ..batch }
    }

    fn insert_batch(&mut self, context: &AttackContext<'_>, header: &BatchHeader) {
        if self.batches.iter().any(|(known, _)| known == header) {
            return;
        }
        // Under load, a batch's first record arrived just after the previous batch was sealed.
        let earliest_time = context.now.saturating_sub(self.get_base_timeout(context));
        let start_time = std::mem::replace(&mut self.last_batch_time, context.now).max(earliest_time);
        let headers = self.batches.iter().map(|(known, _)| known).chain([header]);
        let backlog_bytes = headers.map(|header| header.payload_size as usize).sum();
        self.batches.push_back((header.clone(), PendingBatch { start_time, backlog_bytes }));
    }

    fn get_base_timeout(&self, context: &AttackContext<'_>) -> Duration {
        self.base_timeout.max(get_min_base_timeout(context))
    }

    /// Follows the replica's view and commits.
    pub fn advance_state(&mut self, context: &AttackContext<'_>) {
        let (view, chain) = (context.replica.get_view(), context.replica.get_chain());
        if self.view_deadline.take_if(|(current_view, _)| *current_view != view).is_some() {
            self.batches.clear();
            self.has_certificate = false;
        }
        if context.is_leader() && self.view_deadline.is_none() {
            self.congestion_margin =
                self.congestion.compute_margin(get_min_base_timeout(context), self.get_base_timeout(context));
            let round_timeout = self.congestion.compute_round_timeout(get_min_base_timeout(context));
            let mut deadline = CommitDeadline::new(view, context.now + self.congestion_margin, round_timeout)
                .with_relay_delay(context.relay_delay);
            deadline.set_round_trip(self.round_trip);
            self.view_deadline = Some((view, deadline));
        }
        if let Some((_, deadline)) = self.view_deadline.as_mut().filter(|_| !self.has_certificate)
            && context.replica.build_sync_info().highest_certificate.vote.rank.view == view
        {
            deadline.record_certificate(context.now);
            self.has_certificate = true;
        }
        let is_committed = |header: &BatchHeader| header.number < chain.get_cursor(header.producer).next;
        let base_timeout = self.get_base_timeout(context);
        let oldest = self.batches.iter().find(|(header, _)| is_committed(header));
        if let Some(oldest) = oldest.map(|&(_, batch)| self.add_congestion_margin(batch))
            && let Some((_, deadline)) = &mut self.view_deadline
        {
            let highest = context.replica.build_sync_info().highest_certificate.vote;
            if highest.rank.view == view && highest.get_committed_height().is_some() {
                deadline.record_commit(context.now, oldest, base_timeout, base_timeout);
            } else {
                deadline.record_predecessor_commit(context.now);
            }
        }
        self.batches.retain(|(header, _)| !is_committed(header));
    }

    /// Each uncommitted batch, with its deadline.
    pub fn list_deadlines(&self, context: &AttackContext<'_>) -> Vec<(&BatchHeader, Duration)> {
        let Some((_, deadline)) = &self.view_deadline else { return Vec::new() };
        let base_timeout = self.get_base_timeout(context);
        self.batches
            .iter()
            .map(|(header, batch)| {
                (header, deadline.compute_deadline(self.add_congestion_margin(*batch), base_timeout))
            })
            .collect()
    }
}
