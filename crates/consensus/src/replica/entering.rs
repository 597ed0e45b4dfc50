//! Enters views. A timeout certificate costs every validator a pairing check just when receipts are late,
//! so a validator that has given up on the view itself defers that check when the next leader proposes.
//!
//! A vote is safe in any view, so a forged certificate costs only time: the validator returns to the proven
//! view, and times out in each view below its last vote.

use std::time::Duration;

use wildgate_types::{CertificateError, Peer, QuorumCertificate, TimeoutCertificate, ValidatorIndex, View};

use super::{Replica, ViewState};
use crate::{Event, Schedule, Violation};

/// A validator runs at most this many attempts ahead of its evidence, which bounds the views that it
/// abstains from after a forgery.
const MAX_UNPROVEN_ATTEMPT_COUNT: u32 = 3;
/// A return costs more than a pairing check, and a third of the leaders may forge, so one forgery suspends all deferral.
const DISTRUST_DURATION: Duration = Duration::from_secs(60);

impl Replica {
    /// The highest view that the evidence in the log and in the voting state proves.
    pub(super) fn get_proven_view(&self) -> View {
        let state = self.safety.get_state();
        let after_timeout =
            state.timeout_certificate.as_ref().map(|certificate| certificate.view.get_next_attempt());
        state.lock.vote.rank.view.max(after_timeout.unwrap_or_default()).max(self.get_committed_view())
    }

    /// The view that the latest commit proves.
    pub(super) fn get_committed_view(&self) -> View {
        self.commit_certificate
            .as_ref()
            .map(|certificate| self.get_view_proven_by(certificate))
            .unwrap_or_default()
    }

    pub(super) fn get_view_proven_by(&self, certificate: &QuorumCertificate) -> View {
        certificate.vote.get_proven_view(self.committee.get_parameters().epoch_length)
    }

    /// Whether the validator must enter a later view as soon as it can.
    pub(super) fn is_view_outdated(&self) -> bool {
        self.get_proven_view() > self.current.view && !self.is_finishing_turn()
    }

    pub(super) fn is_view_unproven(&self) -> bool {
        self.get_proven_view() < self.current.view
    }

    /// Enters the proven view once the chain determines its leader. Until then blocks are missing.
    pub(super) fn enter_proven_view(&mut self) {
        let view = self.get_proven_view();
        if self.is_view_outdated()
            && let Some(schedule) = self.chain.compute_schedule(view.epoch)
        {
            self.enter_view(view, schedule);
        }
    }

    fn enter_view(&mut self, view: View, schedule: Schedule) {
        let now = self.now.elapsed;
        let previous = std::mem::replace(&mut self.current, ViewState::new(now, view, schedule));
        let has_failed = view == previous.view.get_next_attempt() || view < previous.view;
        self.pacemaker.start_turn(now, self.current.leader, has_failed);
        self.output.events.push(Event::EnteredView { view, leader: self.current.leader });
        self.replay_early_timeouts();
    }

    pub(super) fn accept_timeout_certificate(
        &mut self,
        certificate: &TimeoutCertificate,
    ) -> Result<(), CertificateError> {
        // A second certificate for this view's start suggests that the deferred one is forged, and makes a return needless.
        let is_useful = certificate.view.get_next_attempt() >= self.current.view
            && self.current.deferred_timeouts.as_ref() != Some(certificate);
        if is_useful && certificate.view >= self.get_proven_view() {
            self.safety.record_timeout_certificate(certificate.verify_quorum(&self.committee)?);
            self.record_pairing_check();
        }
        Ok(())
    }

    /// Enters the next attempt without a pairing check, if `proposer` leads it and this view is overdue.
    pub(super) fn defer_timeout_certificate(
        &mut self,
        proposer: ValidatorIndex,
        certificate: &TimeoutCertificate,
    ) {
        let (view, next_view) = (self.current.view, self.current.view.get_next_attempt());
        let is_allowed = self.tuning.defer_verification
            && certificate.view == view
            && self.current.schedule.get_leader(next_view.attempt) == proposer
            && self.is_view_overdue()
            && view
                .attempt
                .checked_sub(self.get_proven_view().attempt)
                .is_some_and(|count| count < MAX_UNPROVEN_ATTEMPT_COUNT)
            && self.distrust_end_time <= self.now.elapsed;
        if is_allowed && !self.is_view_outdated() {
            self.enter_view(next_view, self.current.schedule.clone());
            self.current.deferred_timeouts = Some(certificate.clone());
        }
    }

    /// Proves the current view, or else returns to the proven one.
    pub(super) fn settle_view(&mut self) {
        let deferred = self.current.deferred_timeouts.take().filter(|_| self.is_view_unproven());
        let Some(certificate) = deferred else { return };
        match certificate.verify_quorum(&self.committee) {
            Ok(certificate) => self.safety.record_timeout_certificate(certificate),
            Err(error) => {
                self.distrust_end_time = self.now.elapsed + DISTRUST_DURATION;
                self.report_violation(Peer::Validator(self.current.leader), Violation::Certificate(error));
                self.settle_lock();
                if self.is_view_unproven() {
                    self.enter_view(self.get_proven_view(), self.current.schedule.clone());
                }
            }
        }
    }

    /// Whether `view`, in which a peer acts, is over. Such messages are common just after a view change, so
    /// they put the current view in doubt only once it is overdue.
    pub(super) fn is_past_view(&mut self, view: View) -> bool {
        if view < self.current.view && self.is_view_overdue() {
            self.settle_view();
        }
        view < self.current.view
    }
}
