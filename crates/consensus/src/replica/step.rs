//! Changes the view at most once per step, and lets each part do what has become possible or due in it.

use wildgate_types::{Block, Message, Peer, Proposal, View};

use super::{Replica, ViewMessage};
use crate::deferral::Deferral;
use crate::draft::Pools;
use crate::effects::Volatile;
use crate::interface::{Event, TimeoutCause, Violation};
use crate::learners::has_network_learners;
use crate::proposal_delays::ProposalDelays;
use crate::proposer::{Proposer, find_next_rank};
use crate::serving::{self};
use crate::sync::request_blocks;
use crate::timing::BURST_BLOCK_COUNT;
use crate::voter::{ProposalDecision, Voter};

impl Replica {
    /// Returns whether the step found sync info for another view, which takes another step.
    pub(super) fn run_step(&mut self, source: Option<Peer>, view_message: Option<ViewMessage>) -> bool {
        if let Some(proposer) = &mut self.proposer
            && proposer.form_certificate(
                &self.context,
                &mut self.certificates,
                &mut self.signer_history,
                &mut self.effects,
            )
        {
            self.publisher.request_report();
        }
        self.distribute_results();
        let proposal = match &view_message {
            Some(ViewMessage::Proposal(proposal)) => Some(proposal),
            _ => None,
        };
        let blocks = proposal.into_iter().chain(self.held.get_proposal()).map(|proposal| &proposal.block);
        for block in blocks.filter(|block| block.rank.view == self.certificates.get_proven_view()) {
            self.view.record_acting_leader(&self.context, &self.certificates, block.proposer);
        }
        let has_entered_view = self.update_view(source);

        self.advance_held_proposal(has_entered_view);
        if let Some(message) = view_message {
            self.process_view_message(message);
        }
        self.sync.advance_requests(&self.context, &self.certificates, &mut self.effects);
        let is_catching_up = self.sync.is_catching_up(&self.context, &self.certificates);
        self.startup.advance_phase(&self.context, &mut self.certificates, is_catching_up, &mut self.effects);
        if self.startup.can_vote(&self.certificates) {
            self.voter.cast_vote(&self.context, &mut self.certificates, &mut self.effects);
            while let Some((producer, probe_id)) = self.startup.take_held_probe() {
                self.answer_probe(producer, probe_id, self.context.view);
            }
            while let Some((producer, probe_id)) = self.slow_disk.take_due_probe(&mut self.effects.timers) {
                self.send_probe_reply(producer, probe_id);
            }
        }
        self.misconduct.report_due_double_proposals(&self.context.committee, &mut self.effects);
        self.commit_checks.advance_schedule(&self.context, &mut self.certificates, &mut self.effects);
        let Pools { round_checks, attestations, .. } = &mut self.pools;
        round_checks.advance_window(
            &self.context,
            self.certificates.get_chain(),
            attestations,
            &mut self.effects,
        );
        self.advance_leader();
        self.distribute_results();
        self.advance_pacemaker();
        self.find_next_view().is_some_and(|view| self.get_chain().has_schedule(view.epoch))
    }

    fn process_view_message(&mut self, message: ViewMessage) {
        let current_view = self.context.view;
        match message {
            ViewMessage::Proposal(proposal) => {
                self.proposal_delays.record_proposal(self.context.now, &proposal.block);
                self.process_proposal(proposal)
            }
            ViewMessage::ProposalBundle(proposals) => self.process_bundle(proposals),
            ViewMessage::Timeout { sender, view, signature } if view == current_view => {
                self.pacemaker.insert_timeout(&self.context, sender, signature);
            }
            ViewMessage::Timeout { sender, view, .. } if view < current_view => {
                self.answer_past_timeout(sender, view)
            }
            // The blocks that determine the view's leader are missing. The sender repeats its message.
            ViewMessage::Timeout { .. } => {}
            ViewMessage::Probe { producer, probe_id, view } => self.answer_probe(producer, probe_id, view),
            ViewMessage::Backlog => {
                if let Some(proposer) = &mut self.proposer {
                    proposer.record_backlog();
                }
            }
        }
    }

    /// Passes the commits and violations that parts have found to the parts that depend on them.
    pub(super) fn distribute_results(&mut self) {
        let (now, chain) = (self.context.now, self.certificates.get_chain());
        for segment in &self.certificates.new_commits {
            self.proposal_delays = ProposalDelays::default();
            self.commit_checks.record_commit(now);
            self.pools.remove_committed(chain, segment);
            if segment.proof.certificate.vote.rank.view == self.context.view {
                self.pacemaker.record_commit(now);
            }
            if self.context.is_leader() {
                self.publisher.queue_commit(segment);
            }
        }
        self.effects.output.committed.append(&mut self.certificates.new_commits);
        for (peer, violation) in self.effects.violations.drain(..) {
            self.budgets.record_violation(now, peer, &violation);
            if peer == Peer::Validator(self.context.leader) {
                self.pacemaker.force_timeout(TimeoutCause::InvalidProposal);
            } else if violation.is_forgery() {
                self.postponed_checks.record_forgery(now);
            }
            self.effects.output.events.push(Event::Rejected { peer, violation });
        }
        for misconduct in self.pools.attestations.take_misconduct() {
            self.effects.report_misconduct(misconduct);
        }
    }

    fn find_next_view(&self) -> Option<View> {
        self.view.find_next_view(&self.context, &self.certificates, || self.is_view_overdue())
    }

    /// Enters the next view once the chain determines its leader. Returns whether it did. `source` sent the input.
    pub(super) fn update_view(&mut self, source: Option<Peer>) -> bool {
        let Some(view) = self.find_next_view() else { return false };
        let Some(schedule) = self.view.start_view(&self.context, &self.certificates, view) else {
            return false;
        };
        let now = self.context.now;
        let leader = schedule.get_leader(view.attempt);
        self.pacemaker = self.pacemaker.create_successor(&self.context, view);
        self.context.view = view;
        self.context.leader = leader;
        self.context.schedule = schedule;
        self.proposal_delays.record_view(now, view);
        self.deferral = Deferral::default();
        self.voter = Voter::default();
        self.proposer = self.context.is_leader().then(|| Box::new(Proposer::new(now)));
        self.publisher.request_report();
        self.effects.report_event(Event::EnteredView { view, leader });
        // Any other validator may have hidden the sync info from the leader. A producer has sent it there first.
        if !matches!(source, Some(Peer::Producer(_)))
            && source != Some(leader.into())
            && self.context.is_sampled_for(leader)
        {
            // A timeout certificate can contain a share that was signed in this step.
            self.effects.send_after_fsync([leader], Volatile::new(Message::SyncInfo(self.build_sync_info())));
        }
        true
    }

    fn classify_proposal(&self, proposal: &Proposal) -> ProposalDecision {
        self.voter.classify_proposal(&self.context, &self.certificates, proposal)
    }

    fn advance_held_proposal(&mut self, has_entered_view: bool) {
        let is_decidable = match self.held.get_proposal().map(|proposal| self.classify_proposal(proposal)) {
            None | Some(ProposalDecision::HoldForView) => false,
            Some(ProposalDecision::HoldForParent) => has_entered_view,
            Some(_) => true,
        };
        if is_decidable && let Some(proposal) = self.held.take_proposal() {
            self.process_proposal(proposal);
        }
    }

    fn process_proposal(&mut self, proposal: Proposal) {
        let (sender, rank) = (proposal.block.proposer, proposal.block.rank);
        let verdict = self.classify_proposal(&proposal);
        let (context, certificates, effects) = (&self.context, &mut self.certificates, &mut self.effects);
        if verdict.is_leader_activity() {
            self.pacemaker.record_proposal(rank.step);
        }
        match verdict {
            ProposalDecision::Accept => {
                if let Err(violation) = self.accept_proposal(proposal) {
                    self.effects.report_violation(sender, violation);
                }
            }
            ProposalDecision::RepeatVote => {
                if self.budgets.reserve_reply(context.now, Peer::Validator(sender)) {
                    self.voter.send_vote(context, effects);
                }
            }
            ProposalDecision::HoldForView => {
                // An honest leader has a certificate from the previous epoch, or else its proposal proves its view.
                let parent_epoch = proposal.block.parent_certificate.vote.rank.view.epoch;
                self.held.hold_proposal(context, proposal);
                if rank.view.epoch <= parent_epoch.get_next() {
                    self.request_status(sender);
                }
            }
            ProposalDecision::HoldForParent => {
                self.held.hold_proposal(context, proposal);
                request_blocks(certificates, [sender], effects);
            }
            ProposalDecision::ReplyWithSyncInfo => self.reply_with_sync_info(sender),
            ProposalDecision::ReplyWithLock => {
                if self.budgets.reserve_reply(context.now, Peer::Validator(sender)) {
                    let refusal =
                        serving::build_refusal(context, certificates, &proposal.block.parent_certificate);
                    effects.send_message([sender], refusal);
                }
            }
            ProposalDecision::ReplyWithDeferred => {
                self.voter.show_deferred(context, certificates, &proposal.block.parent_certificate, effects)
            }
            ProposalDecision::VerifyDeferred => {
                certificates.verify_deferred_above(proposal.block.parent_certificate.vote.rank, effects);
                self.process_proposal(proposal);
            }
            ProposalDecision::DoubleProposal(votes) => {
                self.misconduct.insert_double_proposal(context, sender, *votes, &mut effects.timers);
                effects.report_violation(sender, Violation::DoubleProposal(rank));
            }
            ProposalDecision::NotLeader => effects.report_violation(sender, Violation::NotLeader(rank)),
            ProposalDecision::IgnoreStale => {}
        }
    }

    /// The leader waits for no reply to a bundle, so a proposal that would get no vote is skipped.
    fn process_bundle(&mut self, proposals: Vec<Proposal>) {
        for proposal in proposals {
            let sender = proposal.block.proposer;
            self.deferral.has_bundle |= sender == self.context.leader;
            match self.classify_proposal(&proposal) {
                ProposalDecision::Accept => {
                    if let Err(violation) = self.accept_proposal(proposal) {
                        return self.effects.report_violation(sender, violation);
                    }
                    if self.startup.can_vote(&self.certificates) {
                        self.voter.learn_block(&mut self.certificates);
                    }
                }
                ProposalDecision::HoldForParent => {
                    let parent = proposal.block.parent_certificate.vote;
                    self.pacemaker.record_proposal(proposal.block.rank.step);
                    self.sync.insert_claim(&self.certificates, sender, parent);
                }
                _ => {}
            }
        }
    }

    fn accept_proposal(&mut self, proposal: Proposal) -> Result<(), Violation> {
        let parent_certificate = &proposal.block.parent_certificate;
        if !self.deferral.defer_certificate(&self.context, &mut self.certificates, parent_certificate) {
            self.certificates.accept_certificate(parent_certificate, &mut self.effects)?;
        }
        // The parent may be the last block that its leader was entitled to.
        if self.find_next_view().is_none() {
            let block = self.voter.accept_proposal(
                &self.context,
                &mut self.certificates,
                &self.pools.attestations,
                proposal,
                &mut self.effects,
            )?;
            self.record_block(&block);
        }
        Ok(())
    }

    /// `block` is the leader's latest valid one.
    fn record_block(&mut self, block: &Block) {
        // A leader that forges bitmaps is deposed within a few blocks.
        let is_established = block.rank.step
            > (2 * BURST_BLOCK_COUNT).min(self.context.committee.get_parameters().epoch_length - 1);
        if is_established || block.rank.view.epoch.0 == 0 {
            self.signer_history.record_block(block, has_network_learners(&self.context));
        }
        self.pools.round_checks.record_block(&self.context, block);
        self.pacemaker.record_proposal(block.rank.step);
    }

    fn advance_leader(&mut self) {
        if self.proposer.is_none() {
            return;
        }
        self.certificates.verify_deferred(&mut self.effects);
        let is_view_outdated = self.find_next_view().is_some();
        let (context, certificates, effects) = (&self.context, &mut self.certificates, &mut self.effects);
        let Some(proposer) = &mut self.proposer else { return };
        if is_view_outdated || proposer.advance_open_proposal(context, certificates, effects) {
            return;
        }
        let rank = match find_next_rank(context, certificates) {
            Some(rank) if !self.startup.is_abstaining(certificates) => rank,
            _ => return self.pacemaker.force_timeout(TimeoutCause::LeaderResigned),
        };
        if !self.startup.can_vote(certificates) {
            return;
        }
        match proposer.advance_proposal(
            context,
            certificates,
            &mut self.pools,
            &self.signer_history,
            rank,
            effects,
        ) {
            Some(block) => self.record_block(&block),
            None => self.misconduct.report_double_vote(&context.committee, effects),
        }
    }

    fn advance_pacemaker(&mut self) {
        if self.certificates.get_voting_state().last_voted.view > self.context.view {
            self.pacemaker.force_timeout(TimeoutCause::VotedInLaterView);
        }
        let (deadline, cause) = self.get_view_deadline();
        if cause == TimeoutCause::NoCommit && deadline <= self.context.now {
            self.certificates.verify_commit(&mut self.effects);
            self.distribute_results();
        }
        // An overdue validator that waits for trailing blocks needs no timeout certificate to leave.
        if self.find_next_view().is_some_and(|view| self.get_chain().has_schedule(view.epoch)) {
            return;
        }
        let (context, certificates, effects) = (&self.context, &mut self.certificates, &mut self.effects);
        self.pacemaker.advance_view(context, certificates, self.publisher.get_first_producer(), effects);
        if certificates.get_proven_view() <= context.view
            && let Some(certificate) = self.pacemaker.form_certificate(context, effects)
        {
            certificates.apply_timeout_certificate(certificate);
        }
        self.distribute_results();
    }
}
