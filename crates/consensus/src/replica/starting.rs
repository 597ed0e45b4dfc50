//! Start-up: learns the highest evidence of a quorum, and bounds the votes of a lost voting state.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_types::{
    CertificateError, Evidence, Height, Message, QuorumCertificate, Recovery, ValidatorIndex,
};

use super::Replica;
use crate::{Event, Phase};

const QUERY_RESEND_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
struct StatusQuery {
    responders: BTreeSet<ValidatorIndex>,
    resend_time: Duration,
}

pub(super) struct Startup {
    pub phase: Phase,
    pub nonce: u64,
    query: Option<StatusQuery>,
    /// The committed height at the start of `Phase::Repairing`.
    repair_height: Height,
}

impl Startup {
    pub fn new(nonce: u64, is_first_start: bool) -> Self {
        let phase = if is_first_start { Phase::Active } else { Phase::Querying };
        Self { phase, nonce, repair_height: Height(0), query: (!is_first_start).then(StatusQuery::default) }
    }

    pub fn finish_repair(&mut self) {
        if self.phase == Phase::Repairing {
            self.phase = Phase::Active;
        }
    }
}

impl Replica {
    pub(super) fn handle_status(
        &mut self,
        sender: ValidatorIndex,
        nonce: u64,
        evidence: &Evidence,
    ) -> Result<(), CertificateError> {
        self.handle_evidence(sender, evidence)?;
        if let Some(query) = self.startup.query.as_mut().filter(|_| nonce == self.startup.nonce) {
            query.responders.insert(sender);
        }
        Ok(())
    }

    /// Starts recovery if `certificate` is valid and has a vote that this validator does not remember.
    pub(super) fn check_own_signature(&mut self, certificate: &QuorumCertificate) {
        if self.safety.indicates_rollback(certificate) && certificate.verify_quorum(&self.committee).is_ok() {
            self.safety.mark_state_lost().persist_state(&mut self.output.records);
            self.output.events.push(Event::LostVotingState);
            // Replies to the earlier query may predate votes cast since this start.
            self.startup.nonce = self.startup.nonce.wrapping_add(1);
            self.startup.query = Some(StatusQuery::default());
        }
    }

    /// Forces an fsync. Otherwise a power loss could return this validator to abstention after
    /// another one has lost its state, and more than `f` abstaining validators never recover.
    pub(super) fn persist_recovery(&mut self) {
        self.safety.create_pending(()).persist_state(&mut self.output.records);
        let neighbor = (self.index.to_usize() + 1) % self.committee.get_validator_count();
        self.send_durable_message(
            [ValidatorIndex(neighbor as u16)],
            Message::Evidence(self.build_evidence()),
        );
    }

    /// Whether the others commit without this validator, so that it should give up its turn as leader at once.
    /// After a restart of all validators they do not, and every leader would resign without pause.
    pub(super) fn is_abstaining(&self) -> bool {
        self.is_recovering()
            || (self.startup.phase == Phase::Repairing
                && self.chain.get_height() > self.startup.repair_height)
    }

    pub(super) fn advance_startup(&mut self) {
        self.advance_query();
        if self.startup.phase == Phase::CatchingUp && !self.is_behind_evidence() {
            self.settle_commit();
            (self.startup.phase, self.startup.repair_height) = (Phase::Repairing, self.chain.get_height());
        }
        if self.is_recovering() && !std::mem::replace(&mut self.current.has_announced_recovery, true) {
            self.send_message([self.current.leader], Message::Recovering { view: self.current.view });
        }
    }

    fn advance_query(&mut self) {
        let Some(mut query) = self.startup.query.take() else { return };
        // A validator counts toward its own quorum only if it can trust its own log.
        let is_unbounded = self.safety.get_state().recovery == Recovery::Unbounded;
        if query.responders.len() + usize::from(!is_unbounded) >= self.committee.get_quorum() {
            if is_unbounded {
                let after_pending_commit =
                    self.pending_commit.as_ref().map(|pending| self.get_view_proven_by(pending));
                let highest_view = self.get_proven_view().max(after_pending_commit.unwrap_or_default());
                self.safety.bound_lost_votes(highest_view).persist_state(&mut self.output.records);
            }
            self.startup.phase = self.startup.phase.max(Phase::CatchingUp);
            return;
        }
        if query.resend_time <= self.now.elapsed {
            let recipients =
                self.committee.list_validators().filter(|index| !query.responders.contains(index));
            self.send_message(recipients, Message::StatusRequest { nonce: self.startup.nonce });
            query.resend_time = self.now.elapsed + QUERY_RESEND_INTERVAL;
        }
        self.poll_timer(query.resend_time);
        self.startup.query = Some(query);
    }
}
