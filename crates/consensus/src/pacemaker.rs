//! Ends a view: decides when this validator times out, and runs the slow path, on which alone liveness depends.
//!
//! While its view has no proposal or is overdue, a validator sends its timeout, or else its sync info, once per
//! `RETRANSMISSION_INTERVAL` to the leader and to the next validators of a rotation. No message changes that
//! interval. Whoever holds a quorum of timeouts forms the certificate. Normally that is a producer, and much sooner.

use std::time::Duration;

use wildgate_types::{
    BlsSignature, Message, ProducerId, Timeout, TimeoutCertificate, ValidatorIndex, Verified, View,
};

use crate::certificates::Certificates;
use crate::collector::ShareCollector;
use crate::commit_checks::compute_extension;
use crate::context::Context;
use crate::effects::{Effects, Volatile};
use crate::interface::{Event, TimeoutCause, Violation};
use crate::timers::Timer;
use crate::timing::RETRANSMISSION_INTERVAL;

/// The recipients of a retransmission, besides the leader.
/// A timeout's rotation starts with the next leaders, so the timeouts meet without a common clock.
const RECIPIENT_COUNT: usize = 6;
/// Each recipient gets two messages in a row, so a lost one does not wait for a whole rotation.
const ROTATION_STEP: usize = RECIPIENT_COUNT / 2;

/// The state of one view.
#[derive(Default)]
pub(crate) struct Pacemaker {
    start_time: Duration,
    /// The total duration of the epoch's earlier views.
    epoch_age: Duration,
    /// The view's start or its last commit.
    progress_time: Duration,
    /// Of the no-commit timeout: the longest since then for the view's own heights.
    extension: Duration,
    /// The epoch's earlier views that ended after this validator's no-commit timeout. The others do not show that the
    /// timeout is too short: a producer ends view after view while it spans a partition.
    expired_view_count: u32,
    has_proposal: bool,
    /// The highest step of the leader's proposals, or 0.
    proposal_step: u32,
    /// A reason to leave the view that later progress does not cancel.
    forced_cause: Option<TimeoutCause>,
    own_signature: Option<Volatile<BlsSignature>>,
    has_timed_out: bool,
    is_timeout_sent_to_producer: bool,
    /// Of the timeout certificate that started the view; `None` before its check.
    is_certificate_forged: Option<bool>,
    timeouts: Option<ShareCollector>,
    /// Into the list of next leaders. Sync info starts at the validator's own index, so that it spreads quickly.
    rotation_index: usize,
}

impl Pacemaker {
    pub fn new(now: Duration, index: ValidatorIndex) -> Self {
        Self { start_time: now, progress_time: now, rotation_index: index.to_usize(), ..Self::default() }
    }

    /// The state for `view`. `context` still has the view that ends.
    pub fn create_successor(&self, context: &Context, view: View) -> Self {
        let mut successor = Self::new(context.now, context.index);
        if view.epoch == context.view.epoch {
            let has_expired = self.has_timed_out && self.forced_cause.is_none();
            successor.expired_view_count = self.expired_view_count + u32::from(has_expired);
            successor.epoch_age = self.epoch_age + (context.now - self.start_time);
        }
        successor
    }

    /// The leader is in this view, even if its proposal gets no vote.
    pub fn record_proposal(&mut self, step: u32) {
        (self.has_proposal, self.own_signature) = (true, None);
        self.proposal_step = self.proposal_step.max(step);
    }

    pub fn get_proposal_step(&self) -> u32 {
        self.proposal_step
    }

    pub fn has_proposal(&self) -> bool {
        self.has_proposal
    }

    /// A certificate of this view has committed a block.
    pub fn record_commit(&mut self, now: Duration) {
        (self.progress_time, self.extension, self.has_proposal) = (now, Duration::ZERO, true);
    }

    /// Whether the view has lasted as long as the other producers require. Their probes also postpone the no-commit timeout,
    /// so without a limit nobody could replace a failed leader. The limit grows with `epoch_age`, so it covers any delay.
    pub fn may_end_view(&self, context: &Context, producer: ProducerId) -> bool {
        let limit = context.timing.get_min_no_commit_timeout() + self.epoch_age;
        self.start_time + context.timing.find_min_view_duration(producer).min(limit) <= context.now
    }

    pub fn force_timeout(&mut self, cause: TimeoutCause) {
        self.forced_cause.get_or_insert(cause);
    }

    /// When this validator times out unless there is a commit, and why.
    pub fn get_deadline(&self, context: &Context) -> (Duration, TimeoutCause) {
        let timeout = context.timing.compute_no_commit_timeout(self.expired_view_count) + self.extension;
        match self.forced_cause {
            Some(cause) => (Duration::ZERO, cause),
            None => (self.progress_time + timeout, TimeoutCause::NoCommit),
        }
    }

    /// Whether a producer's unchecked timeout certificate has proved invalid. It is checked once the view is overdue, and
    /// older than a peer's retransmission: all validators time out on an invalid proposal, and would then check at once.
    pub fn detect_forged_certificate(&mut self, context: &Context, certificates: &Certificates) -> bool {
        let is_forged = || {
            let certificate = certificates.get_timeout_certificate(context.view);
            certificate.is_some_and(|certificate| certificate.verify_quorum(&context.committee).is_err())
        };
        self.has_timed_out
            && self.start_time + RETRANSMISSION_INTERVAL <= context.now
            && *self.is_certificate_forged.get_or_insert_with(is_forged)
    }

    /// `signature` is for the current view.
    pub fn insert_timeout(&mut self, context: &Context, sender: ValidatorIndex, signature: BlsSignature) {
        let create_collector =
            || ShareCollector::new(TimeoutCertificate::hash_message(&context.committee, context.view));
        self.timeouts.get_or_insert_with(create_collector).insert_share(sender, signature);
    }

    pub fn form_certificate(
        &mut self,
        context: &Context,
        effects: &mut Effects,
    ) -> Option<Verified<TimeoutCertificate>> {
        let timeouts = self.timeouts.as_mut()?;
        let aggregate = timeouts.build_aggregate(&context.committee);
        for signer in timeouts.take_invalid_signers() {
            effects.report_violation(signer, Violation::Share);
        }
        Some(Verified::assume_verified(TimeoutCertificate { view: context.view, aggregate: aggregate? }))
    }

    /// Sends what is due. `first_producer` gets the timeout at once, since it can end the view soonest.
    pub fn advance_view(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        first_producer: Option<ProducerId>,
        effects: &mut Effects,
    ) {
        let rank = certificates.get_highest_vote().rank;
        if rank.view == context.view {
            self.extension = self.extension.max(compute_extension(context, certificates, rank.step));
        }
        let (deadline, cause) = self.get_deadline(context);
        let is_overdue = effects.timers.poll_timer(Timer::NoCommit, deadline);
        let own_signature = is_overdue.then(|| self.sign_timeout(context, certificates, effects));
        let build_message = || {
            let (view, sync_info) = (context.view, certificates.build_sync_info(context.view));
            match own_signature {
                Some(own) => own.map(|signature| Message::Timeout(Timeout { view, signature, sync_info })),
                None => Volatile::new(Message::SyncInfo(sync_info)),
            }
        };
        if let Some(signature) = own_signature
            && !std::mem::replace(&mut self.has_timed_out, true)
        {
            self.insert_timeout(context, context.index, *signature.get_local());
            self.rotation_index = 0;
            effects.report_event(Event::TimedOut { view: context.view, cause });
        }
        // A restarted leader can resign before any producer has connected.
        if is_overdue
            && first_producer.is_some()
            && !std::mem::replace(&mut self.is_timeout_sent_to_producer, true)
        {
            effects.send_after_fsync(first_producer, build_message());
        }
        if self.has_proposal && !is_overdue {
            return effects.timers.stop_timer(Timer::Retransmission);
        }
        // The timer runs on across views, so that no sequence of views keeps this validator silent.
        let phase = u32::from(context.index.0) % context.slow_path_factor;
        effects.timers.start_timer(Timer::Retransmission, RETRANSMISSION_INTERVAL * (1 + phase));
        if effects.timers.has_expired(Timer::Retransmission) {
            effects.timers.set_timer(
                Timer::Retransmission,
                context.now + RETRANSMISSION_INTERVAL * context.slow_path_factor,
            );
            effects.send_after_fsync(self.rotate_recipients(context), build_message());
            effects.report_event(Event::Retransmitted);
        }
    }

    /// Signs at most once per proposal: a probe then costs what a vote does, and next to nothing without a quorum.
    pub fn sign_timeout(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        effects: &mut Effects,
    ) -> Volatile<BlsSignature> {
        *self.own_signature.get_or_insert_with(|| certificates.sign_timeout(context.view, effects))
    }

    fn rotate_recipients(&mut self, context: &Context) -> Vec<ValidatorIndex> {
        let mut recipients = context.list_successors();
        // The leader is last.
        let follower_count = recipients.len() - 1;
        recipients[..follower_count].rotate_left(self.rotation_index % follower_count);
        recipients.drain(RECIPIENT_COUNT.min(follower_count)..follower_count);
        self.rotation_index = (self.rotation_index + ROTATION_STEP) % follower_count;
        recipients
    }
}
