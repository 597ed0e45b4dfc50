//! Deposes a leader that misses the producer's deadline while the machine is responsive.
//!
//! The producer sees the latency of every commit, so it alone times the leader. When a batch is late it probes the
//! validators. The time that a quorum takes to reply scales the deadline, and the replies carry timeouts, which the
//! producer aggregates only once the deadline has passed. All of this is for speed: without it, the validators' slow
//! path still ends every view that does not commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_consensus::{Envelope, LightClient, RETRANSMISSION_INTERVAL, ShareCollector};
use wildgate_types::{
    BlsSignature, Committee, Message, Peer, Probe, TimeoutCertificate, ValidatorIndex, Verified, View,
};

use crate::base_timeout::BaseTimeout;
use crate::deadline::{CommitDeadline, PendingBatch};
use crate::prober::{ProbeResult, Prober};

/// In base timeouts before the deadline: the latest time for a probe.
const PROBE_LEAD_FACTOR: f64 = 0.4;
/// A commit that would be on time with this share of the base timeout lowers the backoff.
const EARLY_COMMIT_FACTOR: f64 = 0.85;

/// One leader's time in one view.
struct Turn {
    view: View,
    leader: ValidatorIndex,
    deadline: CommitDeadline,
    timeouts: ShareCollector,
    /// The validators that have timed out by themselves.
    timed_out: BTreeSet<ValidatorIndex>,
    /// When the leader failed. A later commit does not cancel that.
    failure_time: Option<Duration>,
}

pub(crate) struct LeaderMonitor {
    committee: Arc<Committee>,
    base_timeout: BaseTimeout,
    /// Added to each deadline; see `compute_writer_spacing`.
    spacing: Duration,
    prober: Prober,
    /// The validators that have sent an invalid timeout. Their shares are used last, so each costs one search.
    suspects: BTreeSet<ValidatorIndex>,
    turn: Option<Turn>,
    /// As of the last `advance_turn`.
    next_deadline: Option<Duration>,
}

impl LeaderMonitor {
    pub fn new(committee: Arc<Committee>, block_interval: Duration, spacing: Duration) -> Self {
        Self {
            base_timeout: BaseTimeout::new(block_interval),
            spacing,
            prober: Prober::new(&committee),
            suspects: BTreeSet::new(),
            turn: None,
            next_deadline: None,
            committee,
        }
    }

    /// The longest block interval that leaders are allowed, by which all of the producer's other timers scale.
    pub fn get_block_interval(&self) -> Duration {
        self.base_timeout.get_measured_value()
    }

    fn get_base_timeout(&self) -> Duration {
        self.base_timeout.get_value()
    }

    pub fn get_turn(&self) -> Option<(View, ValidatorIndex)> {
        self.turn.as_ref().map(|turn| (turn.view, turn.leader))
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.next_deadline
    }

    pub fn start_turn(&mut self, now: Duration, view: View, leader: ValidatorIndex) {
        let deadline = CommitDeadline::new(now + self.spacing);
        let timeouts = ShareCollector::new(TimeoutCertificate::hash_message(&self.committee, view));
        self.turn =
            Some(Turn { view, leader, deadline, timeouts, timed_out: BTreeSet::new(), failure_time: None });
    }

    /// `oldest` is the oldest of this producer's batches in the commit.
    pub fn record_commit(&mut self, now: Duration, oldest: PendingBatch) {
        let (base_timeout, oldest) = (self.get_base_timeout(), self.add_spacing(oldest));
        let Some(Turn { deadline, .. }) = &mut self.turn else { return };
        let early_time = deadline.compute_due_time(oldest, base_timeout.mul_f64(EARLY_COMMIT_FACTOR));
        self.base_timeout.record_commit(now <= early_time);
        deadline.record_commit(now, oldest, base_timeout);
    }

    fn add_spacing(&self, batch: PendingBatch) -> PendingBatch {
        PendingBatch { start_time: batch.start_time + self.spacing, ..batch }
    }

    pub fn record_probe_reply(&mut self, now: Duration, sender: ValidatorIndex, probe_id: u64) {
        if let Some(ProbeResult { duration, is_repeated }) = self.prober.record_reply(now, sender, probe_id) {
            self.base_timeout.record_probe(now, duration, is_repeated);
        }
    }

    /// `signature` is the sender's timeout for `view`.
    pub fn insert_share(&mut self, sender: ValidatorIndex, view: View, signature: BlsSignature) {
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.view == view) {
            turn.timeouts.offer_share(sender, signature, !self.suspects.contains(&sender));
        }
    }

    /// `sender` has timed out by itself. The turn ends if that is the leader, or if a quorum has.
    pub fn record_timeout(&mut self, now: Duration, sender: ValidatorIndex, view: View) {
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.view == view) {
            turn.timed_out.insert(sender);
            if sender == turn.leader || turn.timed_out.len() >= self.committee.get_quorum() {
                self.depose_leader(now);
            }
        }
    }

    /// Ends the turn without waiting for its deadline.
    pub fn depose_leader(&mut self, now: Duration) {
        if let Some(turn) = &mut self.turn {
            turn.failure_time.get_or_insert(now);
        }
    }

    /// Returns a probe if one is due. Changes the view of `light_client` if the turn has ended. `oldest` is the oldest
    /// uncommitted batch.
    pub fn advance_turn(
        &mut self,
        now: Duration,
        oldest: Option<PendingBatch>,
        light_client: &mut LightClient,
    ) -> Option<Envelope> {
        let oldest = oldest.map(|batch| self.add_spacing(batch));
        if self.compute_failure_time(oldest).is_some_and(|time| time <= now) {
            self.base_timeout.record_failure();
            self.depose_leader(now);
        }
        if self.end_turn(now, light_client) {
            self.next_deadline = None;
            return None;
        }
        let is_probe_due = self.compute_probe_time(oldest).is_some_and(|time| time <= now);
        let probe = is_probe_due.then(|| self.build_probe(now, light_client));
        let reserve_time = self.turn.as_ref()?.timeouts.get_reserve_time().filter(|&time| time > now);
        let times = [self.compute_failure_time(oldest), self.compute_probe_time(oldest), reserve_time];
        self.next_deadline = times.into_iter().flatten().min();
        probe
    }

    /// Returns whether `light_client` has left the turn.
    fn end_turn(&mut self, now: Duration, light_client: &mut LightClient) -> bool {
        let reserve_delay = self.get_base_timeout();
        let Some(turn) = self.turn.as_mut().filter(|turn| turn.view == light_client.get_view()) else {
            return true;
        };
        if turn.failure_time.is_none() {
            return false;
        }
        // The next epoch's leader needs no timeout certificate.
        if light_client.end_outgoing_turn() {
            return true;
        }
        let aggregate = turn.timeouts.build_aggregate_with_reserve(&self.committee, now, reserve_delay);
        self.suspects.extend(turn.timeouts.take_invalid_signers());
        let Some(aggregate) = aggregate else { return false };
        light_client.apply_timeout_certificate(Verified::assume_verified(TimeoutCertificate {
            view: turn.view,
            aggregate,
        }));
        true
    }

    fn build_probe(&mut self, now: Duration, light_client: &LightClient) -> Envelope {
        let message = Message::Probe(Probe {
            probe_id: self.prober.start_probe(now),
            base_timeout_us: self.get_block_interval().as_micros().try_into().unwrap_or(u32::MAX),
            view: light_client.get_view(),
            sync_info: light_client.get_sync_info().clone(),
        });
        Envelope { recipients: self.committee.list_validators().map(Peer::Validator).collect(), message }
    }

    /// The deadline, once a quorum has answered a probe from the last base timeout before it.
    fn compute_failure_time(&self, oldest: Option<PendingBatch>) -> Option<Duration> {
        let turn = self.turn.as_ref().filter(|turn| turn.failure_time.is_none())?;
        let deadline = turn.deadline.compute_deadline(oldest?, self.get_base_timeout());
        (self.prober.get_answered_time()? + self.get_base_timeout() >= deadline).then_some(deadline)
    }

    /// A probe leaves once per base timeout while `oldest` is overdue or the leader has failed. One also leaves once
    /// a second while `oldest` would be overdue at the least base timeout, so that a raised one falls again.
    fn compute_probe_time(&self, oldest: Option<PendingBatch>) -> Option<Duration> {
        let Turn { deadline, failure_time, .. } = self.turn.as_ref()?;
        let compute_start_time = |base_timeout: Duration| {
            failure_time.or_else(|| {
                let lead_time = base_timeout.mul_f64(PROBE_LEAD_FACTOR);
                let latest_time = deadline.compute_deadline(oldest?, base_timeout) - lead_time;
                Some(deadline.compute_due_time(oldest?, base_timeout).min(latest_time))
            })
        };
        let earliest_time = compute_start_time(self.base_timeout.get_minimum())?;
        let Some(send_time) = self.prober.get_send_time() else { return Some(earliest_time) };
        let periodic_time = earliest_time.max(send_time + RETRANSMISSION_INTERVAL + self.spacing);
        if self.prober.is_waiting() {
            return Some(periodic_time);
        }
        let base_timeout = self.get_base_timeout();
        Some(periodic_time.min(compute_start_time(base_timeout)?.max(send_time + base_timeout)))
    }
}
