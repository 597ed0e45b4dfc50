//! A hostile leader's copy of the producers' deadline, from the batches and probes that it receives.

use std::collections::VecDeque;
use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_producer::{CommitDeadline, PendingBatch};
use wildgate_types::{BatchHeader, Message, Probe, View};

use crate::attack::AttackContext;

#[derive(Default)]
pub(crate) struct ProducerDeadline {
    /// `None` outside this validator's turns.
    turn: Option<(View, CommitDeadline)>,
    base_timeout: Duration,
    batches: VecDeque<(BatchHeader, PendingBatch)>,
    last_batch_time: Duration,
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
            _ => {}
        }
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
        self.base_timeout.max(context.block_interval)
    }

    /// Follows the replica's view and commits.
    pub fn advance_state(&mut self, context: &AttackContext<'_>) {
        let (view, chain) = (context.replica.get_view(), context.replica.get_chain());
        if self.turn.take_if(|(turn_view, _)| *turn_view != view).is_some() {
            self.batches.clear();
        }
        if context.is_leader() {
            self.turn.get_or_insert_with(|| (view, CommitDeadline::new(context.now)));
        }
        if let Some((_, deadline)) = self.turn.as_mut().filter(|(_, deadline)| !deadline.has_certificate())
            && context.replica.build_sync_info().highest_certificate.vote.rank.view == view
        {
            deadline.record_certificate(context.now);
        }
        let is_committed = |header: &BatchHeader| header.number < chain.get_cursor(header.producer).next;
        let base_timeout = self.get_base_timeout(context);
        if let Some(&(_, oldest)) = self.batches.iter().find(|(header, _)| is_committed(header))
            && let Some((_, deadline)) = &mut self.turn
        {
            deadline.record_commit(context.now, oldest, base_timeout);
        }
        self.batches.retain(|(header, _)| !is_committed(header));
    }

    /// Each uncommitted batch, with its deadline.
    pub fn list_deadlines(&self, context: &AttackContext<'_>) -> Vec<(&BatchHeader, Duration)> {
        let Some((_, deadline)) = &self.turn else { return Vec::new() };
        let base_timeout = self.get_base_timeout(context);
        self.batches
            .iter()
            .map(|(header, batch)| (header, deadline.compute_deadline(*batch, base_timeout)))
            .collect()
    }
}
