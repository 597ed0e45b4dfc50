//! A drifting operator signs a round before its due time only once the clock of another operator has reached it too.
//!
//! One partial signature gives no value, but its round would be in the log. It would flag timely draws whenever another
//! operator is unreachable or has copied that log.

use wildgate_types::{Message, OperatorIndex, Peer, Round};

use super::Operator;
use crate::Now;
use crate::exchange::{MAX_PENDING_ROUND_COUNT, list_other_operators};
use crate::outbox::Recipient;

impl Operator {
    fn is_early(&self, unix_ms: u64, round: Round) -> bool {
        round > self.get_due_round(unix_ms) && !self.outbox.get_selected_rounds().is_leaked(round)
    }

    /// Whether `round` is neither due nor leaked, and no other operator is known to drift that far.
    pub(super) fn is_reached_alone(&self, unix_ms: u64, round: Round) -> bool {
        self.is_early(unix_ms, round) && self.log.as_ref().is_some_and(|log| !log.has_drift_round(round))
    }

    pub(super) fn defer_early_round(
        &mut self,
        round: Round,
        recipients: impl IntoIterator<Item = Recipient>,
    ) {
        self.early_deliveries.entry(round).or_default().extend(recipients);
        if self.early_deliveries.len() > MAX_PENDING_ROUND_COUNT {
            self.early_deliveries.pop_first();
        }
        self.request_partials(round);
    }

    /// Tells the others the round of this operator's clock, if that is early.
    pub(super) fn announce_drift(&mut self, unix_ms: u64) {
        let round = self.get_clock_round(unix_ms);
        self.early_deliveries.retain(|deferred_round, _| *deferred_round <= round);
        if self.faults.stall.is_none() && self.is_reached_alone(unix_ms, round) {
            self.request_partials(round);
        }
    }

    fn request_partials(&mut self, round: Round) {
        let requests =
            list_other_operators(self.index).map(|peer| (peer, Message::AttestationRequest { round }));
        self.messages.extend(requests);
    }

    /// A request or a partial shows that the clock of `sender` has reached `round`, unless that is leaked.
    pub(super) fn record_other_clock(&mut self, now: Now, sender: OperatorIndex, round: Round) {
        let unix_ms = now.unix_ms;
        if self.faults.stall.is_some() || !self.may_sign_round(unix_ms, round) {
            return;
        }
        if self.is_early(unix_ms, round)
            && !self.exchange.has_same_share(sender)
            && let Some(log) = &mut self.log
        {
            log.record_drift(now.uptime, round);
        }
        for (deferred_round, recipients) in std::mem::take(&mut self.early_deliveries) {
            if self.is_reached_alone(unix_ms, deferred_round) {
                self.early_deliveries.insert(deferred_round, recipients);
            } else if deferred_round == round {
                self.deliver_round(unix_ms, round, recipients);
            } else if recipients
                .iter()
                .any(|recipient| matches!(recipient, Recipient::Peer(Peer::Validator(_))))
            {
                self.extend_backlog(unix_ms, deferred_round, Vec::from_iter(recipients));
            } else {
                self.http_requests.push_round(deferred_round, recipients);
            }
        }
    }
}
