//! Start-up: learns the highest sync info of a quorum, bounds the votes of a lost voting state, and decides when
//! the committed chain is fresh enough for reads.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::{Height, Message, ProducerId, Rank, Recovery, ValidatorIndex, View};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::effects::Effects;
use crate::freshness::FreshnessProof;
use crate::interface::{Event, Phase};
use crate::timers::Timer;
use crate::timing::compute_status_resend_interval;

#[derive(Default)]
struct StatusQuery {
    responders: BTreeSet<ValidatorIndex>,
    /// Replies to an earlier query may predate votes that have been lost since.
    is_after_loss: bool,
}

pub(crate) struct Startup {
    phase: Phase,
    nonce: u64,
    query: Option<StatusQuery>,
    /// `None` once it is complete. Only reads wait for it, since the commit that it needs may need this vote.
    freshness: Option<FreshnessProof>,
    /// The committed height at the start of `Phase::Repairing`.
    repair_height: Height,
    /// The last view whose leader was told that this validator is recovering.
    announced_view: Option<View>,
    /// The id of each producer's latest probe before `Phase::Active`.
    held_probes: BTreeMap<ProducerId, u64>,
    /// Whether the present recovery has had its `Event::LostVotingState`.
    is_loss_reported: bool,
}

impl Startup {
    pub fn new(nonce: u64, is_first_start: bool) -> Self {
        Self {
            phase: if is_first_start { Phase::Active } else { Phase::Querying },
            nonce,
            query: (!is_first_start).then(StatusQuery::default),
            freshness: (!is_first_start).then(FreshnessProof::default),
            repair_height: Height(0),
            announced_view: None,
            held_probes: BTreeMap::new(),
            is_loss_reported: false,
        }
    }

    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    pub fn is_fresh(&self) -> bool {
        self.freshness.is_none()
    }

    pub fn build_status_request(&self) -> Message {
        Message::StatusRequest { nonce: self.nonce }
    }

    /// Call once the sync info in the reply is applied.
    pub fn record_status(&mut self, sender: ValidatorIndex, nonce: u64, last_voted: Rank) {
        if nonce != self.nonce {
            return;
        }
        if let Some(query) = &mut self.query {
            query.responders.insert(sender);
        }
        if let Some(freshness) = &mut self.freshness {
            freshness.record_last_vote(sender, last_voted);
        }
    }

    pub fn finish_repair(&mut self) {
        if self.phase == Phase::Repairing {
            self.phase = Phase::Active;
        }
    }

    /// Keeps the probe for an answer once this validator can vote. After a restart of all validators, a producer can
    /// depose no leader without their replies, and would probe again only after `RETRANSMISSION_INTERVAL`.
    pub fn hold_probe(&mut self, producer: ProducerId, probe_id: u64) {
        if self.phase != Phase::Active {
            self.held_probes.insert(producer, probe_id);
        }
    }

    pub fn take_held_probe(&mut self) -> Option<(ProducerId, u64)> {
        self.held_probes.pop_first()
    }

    pub fn can_vote(&self, certificates: &Certificates) -> bool {
        self.phase == Phase::Active && !certificates.get_safety().is_recovering()
    }

    /// Whether the others commit without this validator, so that it should give up its view as leader at once.
    /// After a restart of all validators they do not, and every leader would resign without pause.
    pub fn is_abstaining(&self, certificates: &Certificates) -> bool {
        certificates.get_safety().is_recovering()
            || (self.phase == Phase::Repairing && certificates.get_chain().get_height() > self.repair_height)
    }

    pub fn advance_phase(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        is_catching_up: bool,
        effects: &mut Effects,
    ) {
        self.advance_query(context, certificates, effects);
        if self.phase == Phase::CatchingUp && !is_catching_up {
            certificates.verify_commit(effects);
            self.phase = Phase::Repairing;
            self.repair_height = certificates.get_chain().get_height();
        }
        if self.phase >= Phase::Repairing {
            self.freshness.take_if(|freshness| freshness.advance_proof(context, certificates, effects));
        }
        self.send_status_requests(context, effects);
        self.report_loss(certificates.get_voting_state().recovery, effects);
        if certificates.get_safety().is_recovering() && self.announced_view != Some(context.view) {
            self.announced_view = Some(context.view);
            effects.send_message([context.leader], Message::Recovering { view: context.view });
        }
    }

    /// The existing chain may end an abstention from before this start, so that one counts only after the catch-up.
    fn report_loss(&mut self, recovery: Recovery, effects: &mut Effects) {
        let is_lost = match recovery {
            Recovery::Intact => false,
            Recovery::Unbounded => true,
            Recovery::AbstainThrough(_) => self.is_loss_reported || self.phase >= Phase::Repairing,
        };
        if !std::mem::replace(&mut self.is_loss_reported, is_lost) && is_lost {
            effects.report_event(Event::LostVotingState);
        }
    }

    fn advance_query(&mut self, context: &Context, certificates: &mut Certificates, effects: &mut Effects) {
        let is_state_lost = certificates.get_voting_state().recovery == Recovery::Unbounded;
        if is_state_lost && !self.query.as_ref().is_some_and(|query| query.is_after_loss) {
            self.nonce = self.nonce.wrapping_add(1);
            self.query = Some(StatusQuery { is_after_loss: true, ..StatusQuery::default() });
            effects.timers.stop_timer(Timer::StatusResend);
        }
        let Some(query) = &self.query else { return };
        // A validator counts toward its own quorum only if it can trust its own log.
        if query.responders.len() + usize::from(!is_state_lost) >= context.committee.get_quorum() {
            if is_state_lost {
                certificates.bound_lost_votes(effects);
            }
            self.query = None;
            self.phase = self.phase.max(Phase::CatchingUp);
        }
    }

    fn send_status_requests(&mut self, context: &Context, effects: &mut Effects) {
        if self.query.is_none() && self.freshness.is_none() {
            return;
        }
        if !effects.timers.is_running(Timer::StatusResend) {
            let is_awaited = |&index: &ValidatorIndex| {
                self.query.as_ref().is_some_and(|query| !query.responders.contains(&index))
                    || self.freshness.as_ref().is_some_and(|freshness| !freshness.has_report(index))
            };
            let recipients = context.committee.list_validators().filter(is_awaited);
            effects.send_message(recipients, self.build_status_request());
            let interval = compute_status_resend_interval(context.committee.get_validator_count());
            effects.timers.set_timer(Timer::StatusResend, context.now + interval);
        }
    }
}
