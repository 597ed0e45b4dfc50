//! Computes rounds: queues the requests for them, and signs each one once it is stored.

use std::collections::BTreeSet;

use wildgate_types::{BlsSignature, OperatorIndex, Peer, Round};

use super::{Operator, get_check_window_ms};
use crate::Now;
use crate::exchange::{MAX_PENDING_ROUND_COUNT, PartialOutcome};
use crate::outbox::Recipient;

/// A backlog waits this long after it has formed and after a producer's request for an old round, so draws go first.
const BACKLOG_DELAY_MS: u64 = 5_000;
/// After such a request it also waits for this many check windows, in which the validators verify a short outage's rounds.
const PREVIEW_WINDOW_COUNT: u64 = 8;

impl Operator {
    /// Another operator receives a partial signature, and anyone else an attestation. A round that is
    /// not yet due on this operator's clock is signed only if it is leaked.
    pub fn handle_request(&mut self, unix_ms: u64, requester: Recipient, round: Round) {
        // Operators with one share cannot do without the other share, and no fault of one operator may stop the beacon.
        let is_partial_required = self.exchange.has_duplicate_share
            && self.index == OperatorIndex(1)
            && matches!(requester, Recipient::Peer(Peer::Operator(_)))
            && round <= self.get_due_round(unix_ms);
        if self.faults.stall.is_some() && !is_partial_required {
            return self.increment_counter("stalled_requests");
        }
        if round == Round(0) || !(is_partial_required || self.may_sign_round(unix_ms, round)) {
            return;
        }
        let queue = match requester {
            Recipient::Peer(Peer::Operator(operator)) => return self.send_partial(unix_ms, operator, round),
            Recipient::Peer(Peer::Producer(_)) => {
                if round.get_next() < self.last_round {
                    let preview_ms = PREVIEW_WINDOW_COUNT * get_check_window_ms(&self.committee);
                    self.backlog.delay_rounds(unix_ms, BACKLOG_DELAY_MS.max(preview_ms));
                }
                &mut self.producer_requests
            }
            Recipient::Peer(Peer::Validator(_)) => &mut self.backlog,
            Recipient::Http => &mut self.http_requests,
        };
        if self.exchange.get_signature(round).is_some() {
            self.outbox.add_deliveries(round, [requester]);
        } else {
            self.exchange.join_round(round, requester);
            queue.push_round(round, [requester]);
        }
        self.increment_counter("requested_rounds");
        self.start_queued_rounds(unix_ms);
        self.release_deliveries(unix_ms);
    }

    fn send_partial(&mut self, unix_ms: u64, requester: OperatorIndex, round: Round) {
        if self.is_reached_alone(unix_ms, round) {
            return;
        }
        if let Some(stored) = self.reserve_round(unix_ms, round) {
            let partial = self.exchange.answer_request(unix_ms, requester, stored);
            self.messages.extend(partial.map(|message| (Peer::Operator(requester), message)));
        } else if self.unstored_requests.len() < MAX_PENDING_ROUND_COUNT {
            self.unstored_requests.insert((round, requester));
        }
    }

    /// Each operator repeats its request for a partial that it has dropped.
    pub(super) fn handle_partial(
        &mut self,
        now: Now,
        sender: OperatorIndex,
        round: Round,
        signature: BlsSignature,
    ) {
        let unix_ms = now.unix_ms;
        if self.faults.stall.is_some() || !self.may_sign_round(unix_ms, round) {
            return;
        }
        self.record_other_clock(now, sender, round);
        match self.exchange.add_partial(unix_ms, sender, round, signature) {
            PartialOutcome::Unneeded => {}
            PartialOutcome::Invalid => self.increment_counter("invalid_partials"),
            PartialOutcome::Combined { mut recipients } => {
                recipients.extend(self.producer_requests.remove_round(round));
                self.increment_counter("combined_rounds");
                self.deliver_combined_round(unix_ms, round, recipients);
                self.release_deliveries(unix_ms);
            }
        }
    }

    /// A request includes this operator's partial, so the rounds of an ended drift are dropped first.
    pub(super) fn repeat_requests(&mut self, unix_ms: u64) {
        for round in self.exchange.list_pending_rounds() {
            if !self.may_sign_round(unix_ms, round) {
                self.exchange.remove_pending_round(round);
            }
        }
        self.exchange.repeat_requests(&mut self.messages);
        self.announce_drift(unix_ms);
    }

    pub(super) fn list_subscribers(&self) -> Vec<Recipient> {
        let validators = self.committee.list_validators().map(Peer::Validator).map(Recipient::Peer);
        validators.chain([Recipient::Http]).collect()
    }

    pub(super) fn publish_round(&mut self, unix_ms: u64, round: Round) {
        self.deliver_round(unix_ms, round, self.list_subscribers());
    }

    pub(super) fn extend_backlog(&mut self, unix_ms: u64, round: Round, recipients: Vec<Recipient>) {
        if self.backlog.is_empty() {
            self.backlog.delay_rounds(unix_ms, BACKLOG_DELAY_MS);
        }
        self.backlog.push_round(round, recipients);
    }

    pub(super) fn start_queued_rounds(&mut self, unix_ms: u64) {
        while let Some((round, recipients)) =
            self.producer_requests.pop_round(unix_ms).or_else(|| self.http_requests.pop_round(unix_ms))
        {
            self.deliver_round(unix_ms, round, recipients);
        }
        if let Some((round, recipients)) = self.backlog.pop_round(unix_ms) {
            self.backlog_round = round;
            self.deliver_round(unix_ms, round, recipients);
        }
    }

    /// A round that has waited for the other operators through an outage reaches the validators as a backlog does.
    fn deliver_combined_round(&mut self, unix_ms: u64, round: Round, recipients: BTreeSet<Recipient>) {
        let is_old = round.get_next() < self.get_clock_round(unix_ms).min(self.get_due_round(unix_ms));
        let is_paced = |recipient: &Recipient| {
            is_old && round != self.backlog_round && matches!(recipient, Recipient::Peer(Peer::Validator(_)))
        };
        let (paced, others): (Vec<_>, Vec<_>) = recipients.into_iter().partition(is_paced);
        if !paced.is_empty() {
            self.extend_backlog(unix_ms, round, paced);
        }
        self.outbox.add_deliveries(round, others);
    }

    pub(super) fn deliver_round(
        &mut self,
        unix_ms: u64,
        round: Round,
        recipients: impl IntoIterator<Item = Recipient>,
    ) {
        // The clock may have stepped back since the round was queued.
        if !self.may_sign_round(unix_ms, round) {
            return;
        }
        if self.exchange.get_signature(round).is_some() {
            self.outbox.add_deliveries(round, recipients);
        } else if self.is_reached_alone(unix_ms, round) {
            self.defer_early_round(round, recipients);
        } else if let Some(stored) = self.reserve_round(unix_ms, round) {
            self.exchange.start_round(stored, recipients, &mut self.messages);
        } else {
            self.unstored_deliveries.entry(round).or_default().extend(recipients);
            if self.unstored_deliveries.len() > MAX_PENDING_ROUND_COUNT {
                self.unstored_deliveries.pop_first();
            }
        }
    }

    /// Repeats what has waited for a write of the log, whether that has succeeded or not.
    pub(super) fn retry_unstored_rounds(&mut self, unix_ms: u64) {
        for (round, recipients) in std::mem::take(&mut self.unstored_deliveries) {
            if self.faults.stall.is_some() {
                self.extend_backlog(unix_ms, round, Vec::from_iter(recipients));
            } else {
                self.deliver_round(unix_ms, round, recipients);
            }
        }
        for (round, requester) in std::mem::take(&mut self.unstored_requests) {
            self.handle_request(unix_ms, Recipient::Peer(Peer::Operator(requester)), round);
        }
    }
}
