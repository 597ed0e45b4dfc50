//! Deposes a leader that misses the producer's deadline while the machine is responsive.
//!
//! The producer sees the latency of every commit, so it alone times the leader. When a batch is late it probes the
//! validators. The time that a quorum takes to reply scales the deadline, and the replies carry timeouts, which the
//! producer aggregates only once the deadline has passed. All of this is for speed: without it, the validators' slow
//! path still ends every view that does not commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_consensus::{LightClient, MAX_UNCERTIFIED_COPY_COUNT, RETRANSMISSION_INTERVAL, ShareCollector};
use wildgate_types::limits::MAX_MESH_VALIDATOR_COUNT;
use wildgate_types::{
    BlsSignature, CertificateError, Committee, Height, Message, Probe, ProbeStatus, QuorumCertificate, Rank,
    TimeoutCertificate, ValidatorIndex, Verified, View,
};

use crate::base_timeout::{BaseTimeout, MAX_UNEXPLAINED_BACKOFF};
use crate::congestion::Congestion;
use crate::deadline::{CommitDeadline, PendingBatch};
use crate::probe_delay::ProbeDelay;
use crate::prober::{ProbeResult, Prober};
use crate::proposal_reach::{ProposalReach, ProposalReports, ReachHistory};
use crate::round_timeout::COMMIT_ROUND_TRIP_COUNT;
use crate::transfer::{TransferTimer, UPLOAD_IDLE_TIMEOUT};

/// In round timeouts before the deadline: the latest time for a probe.
const PROBE_LEAD_FACTOR: f64 = 0.4;
/// From this many validators on, the least base timeout does not count for that lead. Their replies take as much CPU time as
/// a round of votes, and would delay one that is on time.
const COSTLY_PROBE_VALIDATOR_COUNT: usize = 100;
/// The least time until a slow probe is repeated. Sooner, the probes of several producers would slow each other.
const MIN_REMEASURE_INTERVAL: Duration = Duration::from_millis(250);
/// A commit that would be on time with this share of the base timeout lowers the backoff,
const EARLY_COMMIT_FACTOR: f64 = 0.85;
/// if the start of its view would have been on time with this share.
const EARLY_START_FACTOR: f64 = 0.72;
/// The round trips in which TCP's slow start brings an idle connection to a new leader up to speed.
const SLOW_START_ROUND_TRIP_COUNT: u32 = 4;
/// The share of a launch's probe time by which the leader may start later than a quorum.
const START_SPREAD_FACTOR: f64 = 0.125;
/// In base timeouts without the backoff: the most that a leader gets while its proposal's reach is unproven.
const UNPROVEN_LEADER_FACTOR: u32 = 2;
/// Probes report at least this part of the vote backoff. A validator waits for eight reported base timeouts, which must
/// cover the three votes of a first commit after an empty block.
const REPORTED_BACKOFF_DIVISOR: u32 = 2;
/// A view that another node ends has failed here too if it was late for this share of the base timeout. It exceeds the inverse
/// of the vote backoff's growth, so a producer that is one step ahead of the others does not grow further.
const SHARED_FAILURE_FACTOR: f64 = 0.75;
/// Once others have ended this many views before this producer's deadline, without a commit of its batches, it requires a
/// least duration of views. Honest producers do so only in an outage, if this one has a longer spacing.
const MAX_PREMATURE_VIEW_COUNT: u32 = 8;
/// The certificates that can each restart the deadline for a view's first commit.
const RESTARTING_CERTIFICATE_COUNT: u32 = 2;
/// Without a mesh, a new leader gets time for its handshakes once the proposals of this many leaders have reached no quorum.
const MIN_ISOLATED_LEADER_COUNT: usize = 2;
/// That time starts at the least base timeout, and each further such leader doubles it, this many times at most.
const MAX_HANDSHAKE_DOUBLING_COUNT: usize = 4;

/// One leader's time in one view.
struct ViewState {
    view: View,
    leader: ValidatorIndex,
    start_time: Duration,
    /// Those without a recent reply at `start_time`.
    silent_validators: BTreeSet<ValidatorIndex>,
    deadline: CommitDeadline,
    /// Added to each deadline; see `Congestion`.
    congestion_margin: Duration,
    timeouts: ShareCollector,
    /// Of `timeouts`, until it is applied.
    timeout_certificate: Option<Verified<TimeoutCertificate>>,
    /// The validators that have timed out by themselves.
    timed_out: BTreeSet<ValidatorIndex>,
    /// When those came to include an honest one.
    honest_timeout_time: Option<Duration>,
    /// Since the view's start or its last commit.
    has_probe: bool,
    reports: ProposalReports,
    min_probe_duration: Duration,
    /// When more than `f` validators first reported an arriving message of the leader, since the view's latest commit.
    reception_start_time: Option<Duration>,
    /// The certificates that have restarted the deadline, and the height of the last one.
    certificate_count: u32,
    certified_height: Height,
    /// When the leader failed. A later commit does not cancel that.
    failure_time: Option<Duration>,
}

pub(crate) struct LeaderMonitor {
    committee: Arc<Committee>,
    base_timeout: BaseTimeout,
    /// Added to each deadline; see `compute_producer_spacing`.
    pub spacing: Duration,
    /// To a quorum, on the wire.
    round_trip: Duration,
    /// See `Producer::set_view_start_delay`.
    pub view_start_delay: Duration,
    prober: Prober,
    probe_delay: ProbeDelay,
    congestion: Congestion,
    pub transfer: TransferTimer,
    /// The longest transfer from a leader since the last commit. The reported delay of proposals includes that time.
    max_reception_time: Duration,
    /// The highest rank with a verified certificate.
    certified_rank: Rank,
    /// By validator: from its latest reply.
    statuses: Vec<ProbeStatus>,
    /// The other producers' batches, which share the leader's time, as of the latest probe since the last commit.
    foreign_backlog_bytes: usize,
    /// Added to the deadline of each batch, as of the latest probe; see `BaseTimeout::compute_fsync_margin`.
    fsync_margin: Duration,
    reach_history: ReachHistory,
    /// The failed views since the chain's last commit that this producer has not timed, since it skipped them or had no batch.
    /// `None` before the first commit of one of its batches.
    missed_view_count: Option<u32>,
    /// Since this producer's last commit: the views that others have ended while its batch was not late.
    premature_view_count: u32,
    /// Until the first commit or probe result.
    is_starting: bool,
    /// The validators that have sent an invalid timeout. Their shares are used last, so each costs one search.
    suspects: BTreeSet<ValidatorIndex>,
    view_state: Option<ViewState>,
    /// As of the last `advance_view`.
    next_deadline: Option<Duration>,
}

impl LeaderMonitor {
    pub fn new(committee: Arc<Committee>, block_interval: Duration, spacing: Duration) -> Self {
        Self {
            base_timeout: BaseTimeout::new(block_interval, committee.get_validator_count()),
            spacing,
            view_start_delay: Duration::ZERO,
            round_trip: Duration::ZERO,
            prober: Prober::new(&committee),
            probe_delay: ProbeDelay::default(),
            congestion: Congestion::default(),
            transfer: TransferTimer::default(),
            max_reception_time: Duration::ZERO,
            certified_rank: Rank::default(),
            foreign_backlog_bytes: 0,
            fsync_margin: Duration::ZERO,
            statuses: vec![ProbeStatus::default(); committee.get_validator_count()],
            reach_history: ReachHistory::default(),
            missed_view_count: None,
            premature_view_count: 0,
            is_starting: true,
            suspects: BTreeSet::new(),
            view_state: None,
            next_deadline: None,
            committee,
        }
    }

    /// The longest block interval that leaders are allowed, by which all of the producer's other timers scale.
    pub fn get_block_interval(&self) -> Duration {
        self.base_timeout.get_measured_value()
    }

    /// Includes the backoff, unless the leader has stopped replying. An honest leader's replies are at
    /// most a probe interval and its delay apart, which the growing backoff exceeds in the end.
    fn get_base_timeout(&self) -> Duration {
        let value = self.base_timeout.get_value();
        let unproven_limit = self.get_block_interval() * UNPROVEN_LEADER_FACTOR;
        let value = match self.compute_reach() {
            // No other view limits the rate of view changes.
            ProposalReach::Unproven if self.reach_history.is_every_leader_unproven(&self.committee) => {
                value.min(unproven_limit.max(MAX_UNEXPLAINED_BACKOFF))
            }
            ProposalReach::Unproven => value.min(unproven_limit),
            ProposalReach::Partial => value,
            ProposalReach::PossibleQuorum => value.max(self.base_timeout.get_vote_backoff()),
        };
        // The vote backoff covers the delays of other links than the leader's to this producer.
        let max_reply_age = self.compute_probe_interval() + value.min(self.base_timeout.get_value());
        let is_silent = self
            .view_state
            .as_ref()
            .is_some_and(|view_state| self.prober.get_reply_age(view_state.leader) > max_reply_age);
        if is_silent { self.base_timeout.get_measured_value() } else { value }
    }

    fn has_recent_reply(&self, validator: ValidatorIndex) -> bool {
        self.prober.get_reply_age(validator) <= self.compute_probe_interval() + self.get_block_interval()
    }

    /// Those that answer probes, with any delay. Replies that arrive in bursts count for the view of each burst.
    fn list_responsive_validators(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.committee.list_validators().filter(|&index| {
            self.has_recent_reply(index)
                || self.view_state.as_ref().is_some_and(|view_state| {
                    view_state.silent_validators.contains(&index)
                        && self.prober.get_reply_time(index) >= view_state.start_time
                })
        })
    }

    fn compute_reach(&self) -> ProposalReach {
        match &self.view_state {
            Some(view_state)
                if !view_state.deadline.has_certificate() && !view_state.deadline.has_commit() =>
            {
                view_state.reports.compute_reach(self.committee.get_fault_limit())
            }
            _ => ProposalReach::PossibleQuorum,
        }
    }

    /// Between the probes that follow the load.
    fn compute_probe_interval(&self) -> Duration {
        RETRANSMISSION_INTERVAL + self.spacing
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        (self.round_trip, self.base_timeout.round_trip) = (round_trip, round_trip);
        if let Some(view_state) = &mut self.view_state {
            view_state.deadline.set_round_trip(round_trip);
        }
    }

    fn compute_slow_start_time(&self) -> Duration {
        self.round_trip * SLOW_START_ROUND_TRIP_COUNT
    }

    /// Without a mesh, each new leader dials all validators, which no probe measures. If views end sooner, the handshakes
    /// of successive leaders overlap and slow each other, so no later leader reaches a quorum either.
    fn compute_handshake_delay(&self) -> Duration {
        let doubling_count =
            self.reach_history.count_isolated_leaders().checked_sub(MIN_ISOLATED_LEADER_COUNT);
        match doubling_count.filter(|_| self.committee.get_validator_count() > MAX_MESH_VALIDATOR_COUNT) {
            Some(count) => self.base_timeout.get_minimum() * (1 << count.min(MAX_HANDSHAKE_DOUBLING_COUNT)),
            None => Duration::ZERO,
        }
    }

    /// Whether slow start would delay a new leader's batches by a block or more.
    pub fn is_network_slow(&self) -> bool {
        self.compute_slow_start_time() >= self.base_timeout.get_minimum()
    }

    /// Whether the view has no commit yet, or `oldest` is due.
    pub fn is_view_at_risk(&self, now: Duration, oldest: PendingBatch) -> bool {
        self.view_state.as_ref().is_some_and(|ViewState { deadline, .. }| {
            !deadline.has_commit()
                || deadline.compute_due_time(self.add_congestion_margin(oldest), self.get_base_timeout())
                    <= now
        })
    }

    /// Whether an honest validator has timed out, or a probe has left since the view's start or its last commit.
    pub fn is_view_ending(&self) -> bool {
        self.view_state.as_ref().is_some_and(|state| state.has_probe || state.honest_timeout_time.is_some())
    }

    /// Those of `validators` that have answered a later probe than `leader`, if they include an honest one.
    pub fn list_forwarders(
        &self,
        leader: ValidatorIndex,
        mut validators: Vec<ValidatorIndex>,
    ) -> Vec<ValidatorIndex> {
        validators.retain(|&validator| self.prober.has_later_reply(validator, leader));
        if validators.len() > self.committee.get_fault_limit() { validators } else { Vec::new() }
    }

    pub fn is_probe_open(&self, probe_id: u64) -> bool {
        self.prober.is_open(Duration::from_nanos(probe_id))
    }

    pub fn get_view_and_leader(&self) -> Option<(View, ValidatorIndex)> {
        self.view_state.as_ref().map(|view_state| (view_state.view, view_state.leader))
    }

    /// Whether a block of the current view has a verified certificate.
    pub fn has_certificate(&self) -> bool {
        self.view_state.as_ref().is_some_and(|view_state| view_state.certificate_count > 0)
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.next_deadline
    }

    /// Call before `next_view` starts. The shortest deadline of any producer ends a view, so each must count
    /// the failures that the others declare. `oldest` is the oldest uncommitted batch.
    pub fn end_view(&mut self, now: Duration, next_view: View, oldest: Option<PendingBatch>) {
        let Some(view_state) = &self.view_state else { return };
        let is_ended_elsewhere = view_state.failure_time.is_none()
            && next_view.epoch == view_state.view.epoch
            && next_view > view_state.view;
        if let Some(count) = &mut self.missed_view_count {
            let is_view_missed = is_ended_elsewhere && oldest.is_none();
            let first_view = View::new(
                view_state.view.epoch,
                view_state.view.attempt.saturating_add(u32::from(!is_view_missed)),
            )
            .max(self.certified_rank.view)
            .max(View::new(next_view.epoch, 0))
            .min(next_view);
            *count = count.saturating_add(next_view.attempt - first_view.attempt);
        }
        let base_timeout = self.get_base_timeout().mul_f64(SHARED_FAILURE_FACTOR);
        let is_late = |batch| {
            view_state.deadline.compute_deadline(self.add_congestion_margin(batch), base_timeout) <= now
        };
        match oldest.filter(|_| is_ended_elsewhere).map(is_late) {
            Some(true) if self.compute_reach() == ProposalReach::PossibleQuorum => self.record_failure(),
            Some(false) => self.premature_view_count = self.premature_view_count.saturating_add(1),
            _ => {}
        }
        self.base_timeout.end_view(self.may_have_late_votes());
    }

    /// `leader` has been sent batches since `delivery_time`. Its time starts once their connection is up to speed.
    pub fn start_view(&mut self, now: Duration, view: View, leader: ValidatorIndex, delivery_time: Duration) {
        let congestion_margin =
            self.congestion.compute_margin(self.base_timeout.get_minimum(), self.get_block_interval());
        let mut deadline = CommitDeadline::new(
            view,
            (now + congestion_margin).max(delivery_time + self.compute_slow_start_time())
                + self.spacing
                + self.compute_handshake_delay(),
            self.congestion.compute_round_timeout(self.base_timeout.get_minimum()),
        )
        .with_relay_delay(self.view_start_delay);
        deadline.set_round_trip(self.round_trip);
        let timeouts = ShareCollector::new(TimeoutCertificate::hash_message(&self.committee, view));
        self.transfer.start_view(now);
        self.view_state = Some(ViewState {
            view,
            leader,
            start_time: now,
            silent_validators: self
                .committee
                .list_validators()
                .filter(|&index| !self.has_recent_reply(index))
                .collect(),
            deadline,
            congestion_margin,
            timeouts,
            timeout_certificate: None,
            timed_out: BTreeSet::new(),
            honest_timeout_time: None,
            has_probe: false,
            reports: ProposalReports::default(),
            min_probe_duration: Duration::MAX,
            reception_start_time: None,
            certificate_count: 0,
            certified_height: Height(0),
            failure_time: None,
        });
    }

    /// `oldest` is the oldest of this producer's batches in the commit, whose proof is from `proof_view`.
    pub fn record_commit(&mut self, now: Duration, oldest: PendingBatch, proof_view: View) {
        self.is_starting = false;
        (self.missed_view_count, self.premature_view_count) = (Some(0), 0);
        self.base_timeout.limit_delays(now.saturating_sub(oldest.start_time));
        let latency =
            now.saturating_sub(oldest.start_time + self.spacing + self.round_trip * COMMIT_ROUND_TRIP_COUNT);
        self.congestion.record_commit(latency, self.base_timeout.get_minimum());
        self.base_timeout.decay_peaks(latency);
        let (base_timeout, oldest) = (self.get_base_timeout(), self.add_congestion_margin(oldest));
        self.transfer.record_commit(now);
        self.foreign_backlog_bytes = 0;
        self.max_reception_time = Duration::ZERO;
        self.reach_history = ReachHistory::default();
        let Some(ViewState { view, deadline, reception_start_time, has_probe, .. }) = &mut self.view_state
        else {
            return;
        };
        (*reception_start_time, *has_probe) = (None, false);
        let early_time = deadline.compute_due_time(oldest, base_timeout.mul_f64(EARLY_COMMIT_FACTOR));
        if proof_view < *view {
            deadline.record_predecessor_commit(now);
        } else {
            let local_timeout = self.base_timeout.compute_local_value(self.round_trip);
            deadline.record_commit(now, oldest, base_timeout, local_timeout);
        }
        // The next honest leader needs as long to start as this one did.
        let was_start_early = deadline.get_start_timeout() <= base_timeout.mul_f64(EARLY_START_FACTOR);
        let is_early = now <= early_time && was_start_early;
        self.base_timeout.record_commit(is_early, self.prober.get_open_age(now));
    }

    /// Verifies `certificate` if it would be the view's first, or its second in a view that may start with an empty block.
    pub fn check_certificate(
        &mut self,
        now: Duration,
        certificate: &QuorumCertificate,
    ) -> Result<(), CertificateError> {
        if let Some(ViewState { view, deadline, certificate_count, certified_height, .. }) =
            &mut self.view_state
            && certificate.vote.rank.view == *view
            && certificate.vote.height > *certified_height
            && *certificate_count
                <= u32::from(view.attempt >= MAX_UNCERTIFIED_COPY_COUNT && !deadline.has_commit())
        {
            certificate.verify_quorum(&self.committee)?;
            deadline.record_certificate(now);
            (*certificate_count, *certified_height) = (*certificate_count + 1, certificate.vote.height);
            self.record_certified_rank(certificate.vote.rank);
        }
        Ok(())
    }

    /// Call for each commit of any block, with the rank of its proof's certificate.
    pub fn record_commit_proof(&mut self, rank: Rank) {
        self.record_certified_rank(rank);
        self.missed_view_count = self.missed_view_count.and(Some(0));
    }

    fn record_certified_rank(&mut self, rank: Rank) {
        self.certified_rank = self.certified_rank.max(rank);
    }

    fn add_congestion_margin(&self, batch: PendingBatch) -> PendingBatch {
        let congestion_margin =
            self.view_state.as_ref().map_or(Duration::ZERO, |view_state| view_state.congestion_margin);
        let batch = self.transfer.postpone_batch(batch);
        PendingBatch {
            start_time: batch.start_time + self.spacing + congestion_margin + self.fsync_margin,
            backlog_bytes: batch.backlog_bytes + self.foreign_backlog_bytes,
        }
    }

    /// Call before `record_probe_reply`.
    pub fn record_probe_status(
        &mut self,
        sender: ValidatorIndex,
        probe_id: u64,
        view: View,
        status: ProbeStatus,
    ) {
        self.statuses[sender.to_usize()] = status;
        if let Some(view_state) = self.view_state.as_mut().filter(|view_state| view_state.view == view)
            && !self.prober.is_outdated(Duration::from_nanos(probe_id))
        {
            let certified_step = if self.certified_rank.view == view { self.certified_rank.step } else { 0 };
            view_state.reports.record_status(sender, status, certified_step);
        }
    }

    /// The highest value that more than `f` validators report.
    fn find_proven_value(&self, get_value: impl Fn(&ProbeStatus) -> u32) -> u32 {
        self.committee.find_proven_value(self.statuses.iter().map(get_value)).unwrap_or_default()
    }

    /// Any `f` false or outdated reports leave it between two true ones, and no single slow validator raises it.
    fn find_median_fsync_time(&self) -> Duration {
        let mut times_us = Vec::from_iter(self.statuses.iter().map(|status| status.fsync_time_us));
        Duration::from_micros((*times_us.select_nth_unstable(self.statuses.len() / 2).1).into())
    }

    pub fn record_probe_reply(&mut self, now: Duration, sender: ValidatorIndex, probe_id: u64) {
        let send_time = Duration::from_nanos(probe_id);
        self.base_timeout.record_reply(now.saturating_sub(send_time));
        let Some(ProbeResult { duration, is_repeated }) = self.prober.record_reply(now, sender, send_time)
        else {
            return;
        };
        let fault_limit = self.committee.get_fault_limit();
        self.foreign_backlog_bytes = self.find_proven_value(|status| status.foreign_backlog_bytes) as usize;
        self.fsync_margin = self.base_timeout.compute_fsync_margin(self.find_median_fsync_time());
        let interval_ms = self.find_proven_value(|status| status.transfer_interval_ms);
        self.base_timeout.set_transfer_interval(Duration::from_millis(interval_ms.into()));
        let idle_timeout = self.compute_probe_interval() + UPLOAD_IDLE_TIMEOUT;
        if let Some(view_state) = &mut self.view_state {
            view_state.min_probe_duration = view_state.min_probe_duration.min(duration);
            if view_state.reports.is_transfer_running(fault_limit) {
                self.transfer.record_progress(now, idle_timeout);
                view_state.reception_start_time.get_or_insert(now);
            } else if view_state.reports.has_receiver() {
                self.transfer.record_unproven_progress(now, idle_timeout);
            }
            if let Some(start_time) = view_state.reception_start_time {
                let reception_time = self.transfer.get_end_time().saturating_sub(start_time);
                self.max_reception_time = self.max_reception_time.max(reception_time);
            }
        }
        // A single report counts, since every certificate may need the vote of the one validator that sees the delay.
        let statuses = self.list_responsive_validators().map(|index| &self.statuses[index.to_usize()]);
        let delay_ms = statuses.map(|status| status.proposal_delay_ms).max().unwrap_or_default();
        let delay = Duration::from_millis(delay_ms.into());
        self.base_timeout.record_proposal_delay(delay.saturating_sub(self.max_reception_time));
        let proven_delay =
            Duration::from_millis(self.find_proven_value(|status| status.proposal_delay_ms).into());
        self.base_timeout.restore_vote_backoff(
            self.missed_view_count
                .or(self.view_state.as_ref().map(|view_state| view_state.view.attempt))
                .unwrap_or_default(),
            proven_delay.saturating_sub(self.max_reception_time),
        );
        if !std::mem::take(&mut self.is_starting) {
            self.base_timeout.record_probe(now, duration, is_repeated);
            self.probe_delay.record_result(duration);
            self.base_timeout.limit_vote_backoff(self.prober.find_slowest_reply());
        } else if let Some(view_state) = &mut self.view_state {
            // The probe has measured the start of the validators, which does not recur.
            view_state.deadline.restart_view(now + self.spacing + duration.mul_f64(START_SPREAD_FACTOR));
        }
    }

    /// `signature` is the sender's timeout for `view`.
    pub fn insert_share(&mut self, sender: ValidatorIndex, view: View, signature: BlsSignature) {
        if let Some(view_state) = self.view_state.as_mut().filter(|view_state| view_state.view == view) {
            view_state.timeouts.offer_share(sender, signature, !self.suspects.contains(&sender));
        }
    }

    /// `sender` has timed out by itself. The view ends if that is the leader, or if a quorum has. After an epoch's first view
    /// that also takes a batch: an idle producer would end one expired view of a partition after another, and each lengthens
    /// the validators' timeout.
    pub fn record_timeout(&mut self, now: Duration, sender: ValidatorIndex, view: View) {
        if let Some(view_state) = self.view_state.as_mut().filter(|view_state| view_state.view == view) {
            view_state.timed_out.insert(sender);
            if view_state.timed_out.len() > self.committee.get_fault_limit() {
                view_state.honest_timeout_time.get_or_insert(now);
            }
            if view.attempt == 0 && self.is_view_timed_out() {
                self.depose_leader(now);
            }
        }
    }

    fn is_view_timed_out(&self) -> bool {
        self.view_state.as_ref().is_some_and(|ViewState { leader, timed_out, .. }| {
            timed_out.contains(leader) || timed_out.len() >= self.committee.get_quorum()
        })
    }

    /// Ends the view without waiting for its deadline.
    pub fn depose_leader(&mut self, now: Duration) {
        if let Some(view_state) = &mut self.view_state {
            view_state.failure_time.get_or_insert(now);
        }
    }

    /// Advances `light_client` if the view has ended. Returns a message for all validators: a probe, or a new
    /// timeout certificate. `oldest` is the oldest uncommitted batch.
    pub fn advance_view(
        &mut self,
        now: Duration,
        oldest: Option<PendingBatch>,
        light_client: &mut LightClient,
    ) -> Option<Message> {
        let oldest = oldest.map(|batch| self.add_congestion_margin(batch));
        if oldest.is_some() && self.is_view_timed_out() {
            self.depose_leader(now);
        }
        if self.compute_failure_time(oldest).is_some_and(|time| time <= now) {
            self.record_failure();
            self.depose_leader(now);
        }
        self.next_deadline = None;
        let view_state =
            self.view_state.as_ref().filter(|view_state| view_state.view == light_client.get_view())?;
        if view_state.failure_time.is_some() {
            // The next epoch's leader needs no timeout certificate.
            if light_client.end_outgoing_view() {
                return None;
            }
            // A search can take longer than the successor's first deadline, which must not count from this `now`.
            if self.aggregate_timeouts(now) {
                self.next_deadline = Some(now);
                return None;
            }
            if let Some(certificate) = self.view_state.as_mut()?.timeout_certificate.take() {
                light_client.apply_timeout_certificate(certificate);
                return Some(Message::SyncInfo(light_client.get_sync_info().clone()));
            }
        }
        let min_view_duration = self.compute_min_view_duration(oldest);
        let delay = self.probe_delay.compute_value(self.base_timeout.get_minimum(), self.round_trip);
        let find_probe_time = |monitor: &Self| {
            let repeat_time =
                monitor.prober.get_send_time().map_or(now, |time| time + RETRANSMISSION_INTERVAL);
            monitor
                .compute_probe_time(oldest, delay)
                .into_iter()
                .chain(min_view_duration.and(Some(repeat_time)))
                .min()
        };
        let is_probe_due = find_probe_time(self).is_some_and(|time| time <= now);
        if is_probe_due {
            let due_time = self.compute_probe_time(oldest, Duration::ZERO).unwrap_or(now);
            self.probe_delay.record_probe(now, now.saturating_sub(due_time).min(delay));
        }
        let probe =
            is_probe_due.then(|| self.build_probe(now, min_view_duration.unwrap_or_default(), light_client));
        self.view_state.as_mut()?.has_probe |= is_probe_due;
        let reserve_time = self.view_state.as_ref()?.timeouts.get_reserve_time().filter(|&time| time > now);
        let times = [self.compute_failure_time(oldest), find_probe_time(self), reserve_time];
        self.next_deadline = times.into_iter().flatten().min();
        probe
    }

    /// A longer view would not bring the vote of a validator that has stopped, or that misses the proposal.
    fn has_voter_quorum(&self) -> bool {
        self.view_state.as_ref().is_some_and(|view_state| {
            let voters = self
                .list_responsive_validators()
                .filter(|&index| !view_state.reports.is_proposal_missing(index));
            voters.count() >= self.committee.get_quorum()
        })
    }

    /// Whether every responsive validator has a proposal of the view above its highest certificate.
    fn lacks_only_votes(&self) -> bool {
        let certified_step = self.certified_rank.step;
        self.view_state.as_ref().is_some_and(|ViewState { view, reports, .. }| {
            self.certified_rank.view == *view
                && self
                    .list_responsive_validators()
                    .all(|index| reports.get_proposal_step(index) > certified_step)
        })
    }

    fn may_have_late_votes(&self) -> bool {
        self.has_voter_quorum() && self.compute_reach() == ProposalReach::PossibleQuorum
    }

    fn record_failure(&mut self) {
        let Some(view_state) = &self.view_state else { return };
        let has_quorum = self.has_voter_quorum();
        let reach = self.compute_reach();
        self.reach_history.record_failure(view_state.leader, reach);
        // A transfer delays the probes that share its link, and the transfer timeout covers that time already.
        if self.transfer.announcer.is_interrupted() {
            self.base_timeout.limit_slowest_reply(view_state.min_probe_duration);
        }
        let max_backoff = if !has_quorum || self.reach_history.indicates_partition(&self.committee) {
            Duration::ZERO
        } else if (view_state.deadline.has_certificate() || view_state.deadline.has_commit())
            && !self.lacks_only_votes()
        {
            // Replies state the delays of all votes, but only that of a view's first proposal.
            Duration::MAX
        } else {
            self.base_timeout.compute_certificate_backoff()
        };
        self.base_timeout.record_failure(max_backoff);
        if self.may_have_late_votes() {
            self.base_timeout.record_vote_failure(self.prober.find_slowest_reply());
        }
        self.base_timeout.expire_proposal_delays(self.committee.get_validator_count());
    }

    /// Sets the view's `timeout_certificate` if its shares suffice. Returns whether that took a search for invalid ones.
    fn aggregate_timeouts(&mut self, now: Duration) -> bool {
        let Some(ViewState { view, timeouts, timeout_certificate: certificate @ None, .. }) =
            &mut self.view_state
        else {
            return false;
        };
        *certificate = timeouts
            .build_aggregate_with_reserve(&self.committee, now, self.base_timeout.get_measured_value())
            .map(|aggregate| Verified::assume_verified(TimeoutCertificate { view: *view, aggregate }));
        let invalid_signers = timeouts.take_invalid_signers();
        self.suspects.extend(&invalid_signers);
        !invalid_signers.is_empty()
    }

    /// `None` unless others keep ending views early. A view of this duration commits `oldest`, or counts as failed here and
    /// so lengthens the next.
    fn compute_min_view_duration(&self, oldest: Option<PendingBatch>) -> Option<Duration> {
        let ViewState { deadline, start_time, .. } =
            self.view_state.as_ref().filter(|_| self.premature_view_count >= MAX_PREMATURE_VIEW_COUNT)?;
        let base_timeout = self.base_timeout.get_value().max(self.base_timeout.get_vote_backoff());
        let duration = deadline.compute_deadline(oldest?, base_timeout).saturating_sub(*start_time);
        Some(duration + base_timeout * RESTARTING_CERTIFICATE_COUNT)
    }

    fn build_probe(
        &mut self,
        now: Duration,
        min_view_duration: Duration,
        light_client: &LightClient,
    ) -> Message {
        self.prober.start_probe(now);
        let base_timeout =
            self.get_block_interval().max(self.base_timeout.get_vote_backoff() / REPORTED_BACKOFF_DIVISOR);
        Message::Probe(Probe {
            probe_id: now.as_nanos() as u64,
            base_timeout_us: base_timeout.as_micros().try_into().unwrap_or(u32::MAX),
            min_view_duration_ms: min_view_duration.as_millis().try_into().unwrap_or(u32::MAX),
            view: light_client.get_view(),
            sync_info: light_client.get_sync_info().clone(),
        })
    }

    /// The deadline, once a quorum has answered a probe from the last base timeout before it. Votes that were ahead of
    /// those replies may just have reached the leader, so it gets twice the probe's time from when that was due. That counts from
    /// at most a probe interval after the deadline, or each periodic probe on a slow network would postpone the failure.
    fn compute_failure_time(&self, oldest: Option<PendingBatch>) -> Option<Duration> {
        let view_state = self.view_state.as_ref().filter(|view_state| view_state.failure_time.is_none())?;
        let deadline = view_state.deadline.compute_deadline(oldest?, self.get_base_timeout());
        let (send_time, duration) = self.prober.get_last_result()?;
        let due_time = self.probe_delay.get_due_time(send_time);
        let vote_time = due_time.min(deadline + self.compute_probe_interval()) + 2 * duration;
        (send_time + self.get_base_timeout() >= deadline).then(|| deadline.max(vote_time))
    }

    fn compute_probe_lead(&self, round_timeout: Duration) -> Duration {
        let cost_share = self.committee.get_validator_count() as f64 / COSTLY_PROBE_VALIDATOR_COUNT as f64;
        round_timeout
            .saturating_sub(self.base_timeout.get_minimum().mul_f64(cost_share.min(1.0)))
            .mul_f64(PROBE_LEAD_FACTOR)
    }

    /// A probe is due at the deadline or shortly before, and then twice per base timeout until the view has ended. One also
    /// leaves each second while `oldest` would be late on a quiet machine, so that the base timeout follows the load.
    /// A slow result is measured again at that higher rate, or a leader that has stopped would keep the late deadline.
    /// A probe that a late batch makes due leaves `delay` later.
    fn compute_probe_time(&self, oldest: Option<PendingBatch>, delay: Duration) -> Option<Duration> {
        // Prompt probes would postpone the failure. The periodic ones go on, since the last result may be from an outage:
        // while an honest validator is down, a hostile one chooses its duration by the open probe that it answers.
        if self.compute_failure_time(oldest).is_some() {
            return Some(self.prober.get_send_time()? + self.compute_probe_interval());
        }
        let (ViewState { deadline, failure_time, honest_timeout_time, .. }, base_timeout) =
            (self.view_state.as_ref()?, self.get_base_timeout());
        let (late_time, final_time) = match *failure_time {
            Some(time) => (time, time),
            None => (
                // Only probes show whether the leader's transfer goes on, and whether fsyncs are still slow.
                deadline
                    .compute_late_time(oldest?, self.base_timeout.get_minimum())
                    .saturating_sub(self.transfer.get_timeout() + self.fsync_margin)
                    + delay,
                deadline.compute_deadline(oldest?, base_timeout) + delay
                    - self.compute_probe_lead(deadline.compute_round_timeout(base_timeout)),
            ),
        };
        // The other validators' timeouts are most likely on their way. A probe would delay them, and then the successor.
        let min_time =
            honest_timeout_time.map_or(Duration::ZERO, |time| time + self.base_timeout.get_minimum() / 2);
        let (late_time, final_time) = (late_time.max(min_time), final_time.max(min_time));
        let Some(send_time) = self.prober.get_send_time() else { return Some(late_time.min(final_time)) };
        let periodic_time = late_time.min(final_time).max(send_time + self.compute_probe_interval());
        // An announced transfer explains a slow probe, and further ones would take its bandwidth.
        let is_link_full = self.transfer.announcer.get_repeat_time().is_some();
        let final_time = if self.base_timeout.is_set_by_latest_probe() && !is_link_full {
            final_time.min(send_time + MIN_REMEASURE_INTERVAL)
        } else {
            final_time
        };
        let prompt_time = (!self.prober.is_waiting()).then(|| final_time.max(send_time + base_timeout / 2));
        Some(prompt_time.map_or(periodic_time, |time| time.min(periodic_time)))
    }
}
