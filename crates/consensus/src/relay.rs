//! Aggregates the timeouts for the current view. The relays are the leaders of the next attempts.

use std::time::Duration;

use wildgate_types::{
    AggregateSignature, BlsSignature, Message, TimeoutCertificate, ValidatorIndex, Verified,
};

use crate::collector::ShareCollector;
use crate::context::Context;
use crate::effects::{Effects, Unsynced};
use crate::interface::Violation;
use crate::timers::Timer;
use crate::timing::{
    AMPLIFICATION_FACTOR, EVIDENCE_BROADCAST_FACTOR, RETRANSMISSION_INTERVAL, SHARE_SEARCH_FACTOR,
};

/// The indexes into the list of next leaders that each group of relays ends before. All others are the last group.
pub(crate) const RELAY_GROUP_ENDS: [usize; 3] = [3, 8, 24];
/// The pause between amplifications doubles this many times.
const MAX_AMPLIFICATION_DOUBLING_COUNT: u32 = 5;

pub(crate) struct Relay {
    collector: ShareCollector,
    /// This validator's index in the list of next leaders.
    relay_index: usize,
    /// Set once there are `f + 1` timeouts.
    amplification_time: Option<Duration>,
    amplification_count: u32,
    /// Set once there is a quorum of timeouts.
    certification_time: Option<Duration>,
    /// Set once the timeouts are known to include an invalid share.
    search_time: Option<Duration>,
}

impl Relay {
    pub fn new(context: &Context) -> Self {
        Self {
            collector: ShareCollector::new(TimeoutCertificate::hash_message(
                &context.committee,
                context.view,
            )),
            relay_index: context
                .list_successors()
                .iter()
                .position(|&index| index == context.index)
                .unwrap_or(0),
            amplification_time: None,
            amplification_count: 0,
            certification_time: None,
            search_time: None,
        }
    }

    /// Returns whether it is the first share from `sender`.
    pub fn insert_share(&mut self, sender: ValidatorIndex, signature: BlsSignature, is_proven: bool) -> bool {
        let is_new = !self.collector.has_share(sender);
        self.collector.offer_share(sender, signature, is_proven);
        is_new
    }

    pub fn count_senders(&self) -> usize {
        self.collector.count_senders()
    }

    /// Each relay waits longer than the one before it in its group, whose certificate usually ends the view.
    fn get_relay_delay(&self, context: &Context) -> Duration {
        let group_start = RELAY_GROUP_ENDS.into_iter().rfind(|&end| end <= self.relay_index).unwrap_or(0);
        context.timing.scale_base_timeout(EVIDENCE_BROADCAST_FACTOR) * (self.relay_index - group_start) as u32
    }

    pub fn form_certificate(
        &mut self,
        context: &Context,
        effects: &mut Effects,
    ) -> Option<Verified<TimeoutCertificate>> {
        let quorum = context.committee.get_quorum();
        self.collector.advance_reserve(context, quorum, &mut effects.timers);
        if self.collector.count_shares() < quorum {
            return None;
        }
        let due_time = context.now + self.get_relay_delay(context);
        if !effects.timers.poll_timer(Timer::Relay, *self.certification_time.get_or_insert(due_time)) {
            return None;
        }
        let aggregate = self.aggregate_shares(context, quorum, effects)?;
        Some(Verified::assume_verified(TimeoutCertificate { view: context.view, aggregate }))
    }

    /// A relay that is stuck below a quorum shows `f + 1` timeouts to the validators that sent none.
    pub fn advance_amplification(&mut self, context: &Context, effects: &mut Effects) {
        let required_count = context.committee.get_fault_limit() + 1;
        self.collector.advance_reserve(context, required_count, &mut effects.timers);
        if self.collector.count_shares() < required_count {
            return;
        }
        let due_time = context.now
            + context.timing.scale_base_timeout(AMPLIFICATION_FACTOR)
            + self.get_relay_delay(context);
        if !effects.timers.poll_timer(Timer::Relay, *self.amplification_time.get_or_insert(due_time)) {
            return;
        }
        let Some(aggregate) = self.aggregate_shares(context, required_count, effects) else { return };
        let recipients = context
            .committee
            .list_validators()
            .filter(|index| !self.collector.has_share(*index) && !context.disconnected.contains(index));
        let message = Message::TimeoutAggregate(TimeoutCertificate { view: context.view, aggregate });
        effects.send_after_sync(recipients, Unsynced::new(message));
        let next_time = context.now + RETRANSMISSION_INTERVAL * (1 << self.amplification_count);
        self.amplification_count = MAX_AMPLIFICATION_DOUBLING_COUNT.min(self.amplification_count + 1);
        self.amplification_time = Some(next_time);
        effects.timers.set_timer(Timer::Relay, next_time);
    }

    fn aggregate_shares(
        &mut self,
        context: &Context,
        required_count: usize,
        effects: &mut Effects,
    ) -> Option<AggregateSignature> {
        if self.search_time.is_none() && !self.collector.verify_shares(&context.committee) {
            let delay = context.timing.scale_base_timeout(SHARE_SEARCH_FACTOR) * self.relay_index as u32;
            self.search_time = Some(context.now + delay);
        }
        if self.search_time.is_some_and(|time| !effects.timers.poll_timer(Timer::Relay, time)) {
            return None;
        }
        let aggregate = self.collector.build_aggregate(&context.committee, required_count);
        for signer in self.collector.take_invalid_signers() {
            effects.report_violation(signer, Violation::Share);
            // The reserve may be needed now, and no further input may come.
            effects.timers.set_timer(Timer::ShareReserve, context.now);
        }
        aggregate
    }
}
