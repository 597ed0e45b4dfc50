//! Collects other validators' timeouts and broadcasts their aggregate.

use std::time::Duration;

use wildgate_types::{
    AggregateSignature, Message, Peer, Timeout, TimeoutCertificate, ValidatorIndex, Verified,
};

use super::Replica;
use super::handover::HEAD_START_UNITS;
use super::timing_out::count_earlier_relays;
use crate::{ShareCollector, TimeoutCause, Violation};

/// Each relay waits this many units longer than the one before it, whose certificate usually ends the view.
const STAGGER_UNITS: f64 = HEAD_START_UNITS;

/// Amplification costs every validator a pairing check, so it first waits for the other timeouts.
const AMPLIFICATION_UNITS: f64 = 1.0;

/// A search for invalid shares can take `n` pairing checks. Each relay waits this many units for each
/// relay before it, so that one searches at a time.
const SEARCH_UNITS: u32 = 2;

pub(super) struct RelayState {
    collector: ShareCollector,
    /// Set once there are `f + 1` timeouts.
    amplification_time: Option<Duration>,
    /// Set once there is a quorum of timeouts.
    certification_time: Option<Duration>,
    /// Set once the timeouts are known to include an invalid share.
    search_time: Option<Duration>,
}

impl Replica {
    pub(super) fn handle_timeout(&mut self, sender: ValidatorIndex, timeout: Timeout) {
        if self.is_past_view(timeout.view) {
            // The last timeouts for a view cross the next leader's proposal, which spares their senders a pairing check.
            if timeout.view.get_next_attempt() < self.current.view
                || !self.pacemaker.is_turn_new(self.now.elapsed)
            {
                self.reply_with_evidence(sender);
            }
        } else if timeout.view > self.current.view {
            self.peers.entry(Peer::Validator(sender)).or_default().early_timeout = Some(timeout);
        } else {
            if sender == self.current.leader {
                self.pacemaker.force_timeout(TimeoutCause::LeaderResigned);
            }
            self.collect_timeout(sender, timeout);
        }
    }

    /// With fast skip, timeouts for a view can arrive before the certificate that starts it.
    pub(super) fn replay_early_timeouts(&mut self) {
        let view = self.current.view;
        let timeouts: Vec<_> = (self.peers.iter_mut())
            .filter_map(|(&peer, state)| {
                Some((peer, state.early_timeout.take_if(|timeout| timeout.view <= view)?))
            })
            .collect();
        for (peer, timeout) in timeouts {
            if let (Peer::Validator(sender), true) = (peer, timeout.view == view) {
                self.handle_timeout(sender, timeout);
            }
        }
    }

    pub(super) fn collect_timeout(&mut self, sender: ValidatorIndex, timeout: Timeout) {
        let relay = self.current.relay.get_or_insert_with(|| RelayState {
            collector: ShareCollector::new(TimeoutCertificate::hash_message(&self.committee, timeout.view)),
            amplification_time: None,
            certification_time: None,
            search_time: None,
        });
        relay.collector.offer_share(sender, timeout.signature, self.signer_history.is_proven(sender));
    }

    pub(super) fn advance_relay(&mut self) {
        let Some(mut relay) = self.current.relay.take() else { return };
        let certificate = self.certify_timeouts(&mut relay);
        if certificate.is_none() {
            self.amplify_timeouts(&mut relay);
        }
        for signer in relay.collector.take_invalid_signers() {
            self.report_violation(Peer::Validator(signer), Violation::Share);
        }
        self.current.relay = Some(relay);
        let Some(certificate) = certificate else { return };
        self.safety.record_timeout_certificate(certificate);
        self.enter_proven_view();
        if self.tuning.relay_timeouts {
            // Any relay but the new leader has already waited for it.
            let head_start_units = if self.is_leader() { HEAD_START_UNITS } else { 0.0 };
            self.hand_over_view(self.pacemaker.get_unit().mul_f64(head_start_units));
        } else {
            // Everyone aggregates for itself; only the next leader must not miss the certificate.
            self.send_durable_message([self.current.leader], Message::Evidence(self.build_evidence()));
        }
    }

    fn find_relay_index(&self) -> usize {
        let successors = self.current.schedule.list_successors(self.current.view.attempt);
        let relay_index = successors.iter().position(|&relay| relay == self.index);
        relay_index.filter(|_| self.tuning.relay_timeouts).unwrap_or(0)
    }

    fn aggregate_timeouts(
        &mut self,
        relay: &mut RelayState,
        required_count: usize,
    ) -> Option<AggregateSignature> {
        if relay.search_time.is_none() && !relay.collector.verify_shares(&self.committee) {
            let delay = self.pacemaker.get_unit() * SEARCH_UNITS * self.find_relay_index() as u32;
            relay.search_time = Some(self.now.elapsed + delay);
        }
        let is_due = relay.search_time.is_none_or(|time| self.poll_timer(time));
        is_due.then(|| relay.collector.build_aggregate(&self.committee, required_count))?
    }

    fn get_stagger_delay(&self) -> Duration {
        self.pacemaker
            .get_unit()
            .mul_f64(STAGGER_UNITS * count_earlier_relays(self.find_relay_index()) as f64)
    }

    fn certify_timeouts(&mut self, relay: &mut RelayState) -> Option<Verified<TimeoutCertificate>> {
        let (view, quorum) = (self.current.view, self.committee.get_quorum());
        self.admit_reserve_when_due(&mut relay.collector, quorum);
        if relay.collector.count_shares() < quorum || self.get_proven_view() > view {
            return None;
        }
        let time =
            *relay.certification_time.get_or_insert_with(|| self.now.elapsed + self.get_stagger_delay());

        let aggregate = self.poll_timer(time).then(|| self.aggregate_timeouts(relay, quorum))??;
        Some(Verified::assume_verified(TimeoutCertificate { view, aggregate }))
    }

    /// A relay that is stuck below a quorum shows `f + 1` timeouts to the validators that sent none.
    fn amplify_timeouts(&mut self, relay: &mut RelayState) {
        let (now, required_count) = (self.now.elapsed, self.committee.get_fault_limit() + 1);
        self.admit_reserve_when_due(&mut relay.collector, required_count);
        // Timeouts cannot be withdrawn. If this relay sees progress, the ones that it holds are stale.
        if relay.collector.count_shares() < required_count || !self.is_view_overdue() {
            return;
        }
        let delay = || self.pacemaker.get_unit().mul_f64(AMPLIFICATION_UNITS) + self.get_stagger_delay();
        if !self.poll_timer(*relay.amplification_time.get_or_insert_with(|| now + delay())) {
            return;
        }
        let Some(aggregate) = self.aggregate_timeouts(relay, required_count) else {
            return;
        };
        let recipients: Vec<_> =
            self.committee.list_validators().filter(|&index| !relay.collector.has_share(index)).collect();
        let message = Message::TimeoutAggregate(TimeoutCertificate { view: self.current.view, aggregate });
        self.send_durable_message(recipients, message);
        relay.amplification_time = Some(now + self.get_retransmission_interval());
        self.poll_timer(now + self.get_retransmission_interval());
    }
}
