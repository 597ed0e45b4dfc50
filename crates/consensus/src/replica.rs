//! One validator's state machine. It routes inputs to its parts, and alone changes the view.
//!
//! A handler only records what a message proves. A step then forms certificates, changes the view at most once,
//! and lets each part do what has become possible or due in that view.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::AttestationPool;
use wildgate_types::{
    Block, Committee, Evidence, Height, History, Message, Peer, ProducerId, Proposal, QuorumCertificate,
    Recovery, SyncResponse, Timeout, TimeoutCertificate, ValidatorIndex, View, Vote, VoteData, VotingState,
};

use crate::batch_pool::BatchPool;
use crate::budgets::Budgets;
use crate::certificates::Certificates;
use crate::chain::ChainState;
use crate::context::Context;
use crate::deferral::Deferral;
use crate::draft::Pools;
use crate::effects::Effects;
use crate::interface::{Event, Input, Now, Output, Phase, ReplicaConfig, Restored, TimeoutCause, Violation};
use crate::misconduct::MisconductReporter;
use crate::pacemaker::Pacemaker;
use crate::proposer::{Proposer, find_next_rank};
use crate::round_checks::RoundChecks;
use crate::safety::Safety;
use crate::schedule::Schedule;
use crate::serving::{self, ProgressPublisher};
use crate::signer_history::SignerHistory;
use crate::startup::Startup;
use crate::sync::{BlockSync, request_blocks};
use crate::timeouts::Timeouts;
use crate::timers::{Timer, Timers};
use crate::timing::{BURST_BLOCK_COUNT, Timing};
use crate::view::{EvidenceSource, ViewTracker};
use crate::voter::{HeldProposal, ProposalDecision, Voter};
use crate::work::PendingWork;

pub struct Replica {
    context: Context,
    effects: Effects,
    certificates: Certificates,
    view: ViewTracker,
    pacemaker: Pacemaker,
    timeouts: Timeouts,
    deferral: Deferral,
    voter: Voter,
    /// Present only while this validator leads.
    proposer: Option<Box<Proposer>>,
    held: HeldProposal,
    pools: Pools,
    sync: BlockSync,
    startup: Startup,
    budgets: Budgets,
    publisher: ProgressPublisher,
    signer_history: SignerHistory,
    misconduct: MisconductReporter,
}

// The interface.
impl Replica {
    pub fn new(config: ReplicaConfig, restored: Restored, history: &dyn History, now: Now) -> Self {
        let ReplicaConfig { committee, index, signer, tag_keys, tuning, nonce, is_first_start } = config;
        let Restored { chain, voting_state, uncommitted } = restored;
        let voting_state =
            voting_state.or_else(|| is_first_start.then(|| VotingState::create_genesis(&committee)));
        let safety = Safety::new(committee.clone(), index, signer, voting_state);
        let mut effects = Effects::new(index, now.elapsed);
        effects.timers.set_timer(Timer::View, now.elapsed);
        let (view, schedule) = (View::default(), Schedule::new(&committee, View::default().epoch, None));
        let leader = schedule.get_leader(view.attempt);
        let timing = Timing::new(tuning.block_interval, chain.get_height());
        let mut replica = Self {
            certificates: Certificates::restore(safety, chain, uncommitted, history, &mut effects),
            effects,
            view: ViewTracker::default(),
            pacemaker: Pacemaker::new(now.elapsed, is_first_start),
            timeouts: Timeouts::default(),
            deferral: Deferral::default(),
            voter: Voter::default(),
            proposer: (leader == index).then(|| Box::new(Proposer::new(now.elapsed))),
            held: HeldProposal::default(),
            pools: Pools {
                batches: BatchPool::default(),
                attestations: AttestationPool::new(committee.clone()),
                round_checks: RoundChecks::default(),
                work: PendingWork::default(),
            },
            sync: BlockSync::new(index),
            startup: Startup::new(nonce, is_first_start),
            budgets: Budgets::default(),
            publisher: ProgressPublisher::default(),
            signer_history: SignerHistory::new(committee.get_validator_count()),
            misconduct: MisconductReporter::default(),
            context: Context {
                committee,
                index,
                tag_keys,
                now: now.elapsed,
                unix_ms: now.unix_ms,
                timing,
                view,
                leader,
                schedule,
                disconnected: BTreeSet::new(),
            },
        };
        replica.update_view(EvidenceSource::Other);
        replica
    }

    pub fn handle_input(&mut self, now: Now, input: Input, history: &dyn History) {
        self.context.now = now.elapsed;
        self.context.unix_ms = now.unix_ms;
        if let Some(delay) = now.elapsed.checked_sub(self.effects.timers.get_deadline(Timer::View)) {
            self.pacemaker.record_timer_delay(&self.context, delay);
        }
        let (mut source, mut proposal) = (EvidenceSource::Other, None);
        match input {
            Input::Message(peer, _) if self.budgets.is_muted(now.elapsed, peer) => {}
            Input::Message(Peer::Validator(sender), Message::Vote(vote)) => {
                // Most of a leader's inputs are votes that change nothing else.
                if !self.handle_vote(sender, vote) && now.elapsed < self.get_next_deadline() {
                    return;
                }
            }
            Input::Message(peer, message) => {
                if let Peer::Validator(sender) = peer {
                    source = EvidenceSource::Validator(sender);
                }
                match self.handle_message(peer, message, history) {
                    Ok(received) => proposal = received,
                    Err(violation) => self.effects.violations.push((peer, violation)),
                }
            }
            Input::Connected(peer) => self.handle_connection(peer, true),
            Input::Disconnected(peer) => self.handle_connection(peer, false),
            Input::Timer => {}
            Input::ReadRequested => {
                self.budgets
                    .limit_read_commit(&self.context, || self.certificates.verify_commit(&mut self.effects));
            }
            Input::RoundTripMeasured(round_trip) => {
                self.context.timing.set_round_trip(round_trip);
                self.pools.work.is_local = self.context.timing.is_network_local();
            }
            // A leader could add an old round to each block, and stretch its own deadlines with the checks.
            Input::VoteDelayMeasured(_) if self.voter.has_beacon_entry() => {}
            Input::VoteDelayMeasured(delay) => {
                self.context.timing.record_vote_delay(delay);
                self.publisher.publish_block_interval(&self.context, &mut self.effects);
            }
            Input::ShardsRepaired => self.startup.finish_repair(),
        }
        while self.run_step(source, proposal.take()) {}
        let next_proposal_time = self.get_next_proposal_time();
        self.publisher.publish_reports(
            &self.context,
            &self.certificates,
            next_proposal_time,
            &mut self.effects,
        );
    }

    pub fn take_output(&mut self) -> Output {
        std::mem::take(&mut self.effects.output)
    }

    /// The `Now::elapsed` at which the driver must pass `Input::Timer`, unless another input comes first.
    pub fn get_next_deadline(&self) -> Duration {
        self.effects.timers.get_next_deadline()
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.context.committee
    }

    pub fn get_index(&self) -> ValidatorIndex {
        self.context.index
    }

    pub fn get_chain(&self) -> &ChainState {
        self.certificates.get_chain()
    }

    pub fn get_view(&self) -> View {
        self.context.view
    }

    pub fn get_leader(&self) -> ValidatorIndex {
        self.context.leader
    }

    /// The leaders of the current epoch.
    pub fn get_schedule(&self) -> &Schedule {
        &self.context.schedule
    }

    pub fn get_phase(&self) -> Phase {
        self.startup.get_phase()
    }

    /// Whether the chain has every block that was confirmed before this start. No read is answered until then.
    pub fn is_fresh(&self) -> bool {
        self.startup.is_fresh()
    }

    /// Whether the validator abstains because it lost its voting state.
    pub fn is_recovering(&self) -> bool {
        self.certificates.safety.is_recovering()
    }

    /// The uncommitted blocks up to the highest certified one; `None` while some are missing.
    pub fn find_certified_path(&self) -> Option<Vec<&Block>> {
        self.certificates.find_path(self.certificates.get_highest().vote.block)
    }

    pub fn build_evidence(&self) -> Evidence {
        self.certificates.build_evidence(self.context.view)
    }

    /// When this validator gives up on the view unless there is progress, and why.
    pub fn get_view_deadline(&self) -> (Duration, TimeoutCause) {
        self.pacemaker.get_deadline(&self.context, &self.pools.work, self.get_phase() >= Phase::Repairing)
    }

    fn is_view_overdue(&self) -> bool {
        self.get_view_deadline().0 <= self.context.now
    }

    fn get_next_proposal_time(&self) -> Option<Duration> {
        Some(self.proposer.as_ref()?.get_paced_time(&self.context, &self.certificates))
    }
}

// The handlers.
impl Replica {
    /// Returns a proposal, which the next step classifies in the view that its evidence leads to.
    fn handle_message(
        &mut self,
        peer: Peer,
        message: Message,
        history: &dyn History,
    ) -> Result<Option<Proposal>, Violation> {
        match (peer, message) {
            (Peer::Validator(sender), Message::Proposal(proposal)) => {
                self.handle_proposal_evidence(sender, &proposal)?;
                return Ok(Some(proposal));
            }
            (Peer::Validator(sender), message) => self.handle_validator_message(sender, message, history)?,
            (Peer::Producer(producer), message) => {
                self.handle_producer_message(producer, message, history)?
            }
            (Peer::Operator(operator), Message::Attestation(attestation))
                if attestation.signer.operator == operator =>
            {
                self.pools.attestations.insert(attestation);
            }
            (Peer::Operator(_), message) => return Err(Violation::UnexpectedMessage((&message).into())),
        }
        Ok(None)
    }

    fn handle_validator_message(
        &mut self,
        sender: ValidatorIndex,
        message: Message,
        history: &dyn History,
    ) -> Result<(), Violation> {
        match message {
            Message::TimeoutAggregate(_)
            | Message::Evidence(_)
            | Message::Status { .. }
            | Message::SyncResponse(_)
                if !self.may_check(sender) =>
            {
                if let Some(proposer) = &mut self.proposer {
                    proposer.record_dropped_reply(&self.context);
                }
            }
            Message::Timeout(timeout) => self.handle_timeout(sender, timeout),
            Message::TimeoutAggregate(aggregate) => self.handle_timeout_aggregate(sender, &aggregate)?,
            Message::Evidence(evidence) => self.handle_evidence(sender, &evidence)?,
            Message::Status { nonce, evidence, last_voted } => {
                self.handle_evidence(sender, &evidence)?;
                self.startup.record_status(sender, nonce, last_voted);
            }
            Message::SyncResponse(response) => self.handle_sync_response(sender, &response)?,
            Message::DeferredCertificate(certificate) => {
                if let Some(proposer) = &mut self.proposer {
                    proposer.handle_deferred_certificate(
                        sender,
                        certificate,
                        &mut self.certificates,
                        &mut self.effects,
                    );
                }
            }
            Message::StatusRequest { nonce } => self.answer_status_request(sender, nonce),
            Message::SyncRequest { first_height } => self.answer_sync_request(sender, first_height, history),
            Message::Recovering { view } => {
                if let Some(proposer) = &mut self.proposer {
                    proposer.has_recovering_peer |= view == self.context.view;
                }
            }
            message => return Err(Violation::UnexpectedMessage((&message).into())),
        }
        Ok(())
    }

    fn handle_producer_message(
        &mut self,
        producer: ProducerId,
        message: Message,
        history: &dyn History,
    ) -> Result<(), Violation> {
        let (now, chain) = (self.context.now, self.certificates.get_chain());
        match message {
            Message::Batch(batch) if batch.signed_header.header.producer == producer => {
                self.pools.batches.insert_batch(chain, batch)?;
                match &mut self.proposer {
                    Some(proposer) => proposer.record_batch(now),
                    None => {
                        self.view.record_acting_leader(&self.context, &self.certificates, self.context.index)
                    }
                }
            }
            // The deadline protects the producer, so its word ends it. That needs no pairing check.
            Message::Acknowledgement(next) => {
                if self.pools.work.remove_batches_below(producer, next) {
                    self.pacemaker.record_commit(now);
                    if !self.is_view_overdue() {
                        self.timeouts.discard_timeouts();
                    }
                }
            }
            Message::Complaint { view } => {
                if view == self.context.view {
                    self.pacemaker.force_timeout(TimeoutCause::Complaint);
                }
            }
            Message::Announcement(announcement) => {
                self.pools.work.insert_announcement(now, chain, producer, announcement);
            }
            Message::EntryPreview(entries) => {
                self.pools.round_checks.insert_preview(&self.context, producer, entries)
            }
            Message::ProgressRequest { first_height } => {
                self.answer_progress_request(producer, first_height, history)
            }
            message => return Err(Violation::UnexpectedMessage((&message).into())),
        }
        Ok(())
    }

    fn handle_connection(&mut self, peer: Peer, is_connected: bool) {
        self.budgets.record_connection(peer);
        match peer {
            Peer::Validator(validator) if is_connected => _ = self.context.disconnected.remove(&validator),
            Peer::Validator(validator) => _ = self.context.disconnected.insert(validator),
            Peer::Producer(producer) => {
                // A new connection may be a new process, which announces its own batches.
                self.pools.work.remove_producer(producer);
                self.publisher.set_connected(producer, is_connected);
            }
            Peer::Operator(_) => {}
        }
    }

    /// Whether `sender` may cause pairing checks. The leaders of this view and the next always may.
    fn may_check(&self, sender: ValidatorIndex) -> bool {
        let Context { now, view, leader, schedule, .. } = &self.context;
        if sender == *leader || sender == schedule.get_leader(view.get_next_attempt().attempt) {
            return true;
        }
        let is_late = || {
            self.is_view_overdue()
                || self.proposer.as_ref().is_some_and(|proposer| proposer.is_round_late(&self.context))
        };
        self.budgets.allows_checks(*now, Peer::Validator(sender))
            && (!self.budgets.has_frequent_failures(*now) || is_late())
    }

    /// Returns whether a quorum of votes has arrived.
    fn handle_vote(&mut self, sender: ValidatorIndex, vote: Vote) -> bool {
        let Some(proposer) = &mut self.proposer else { return false };
        proposer.insert_vote(&self.context, sender, vote, &self.signer_history, &mut self.misconduct)
    }

    fn handle_proposal_evidence(
        &mut self,
        sender: ValidatorIndex,
        proposal: &Proposal,
    ) -> Result<(), Violation> {
        let Proposal { block, timeout_certificate, .. } = proposal;
        if block.proposer != sender {
            return Err(Violation::NotLeader(block.rank));
        }
        if block.rank.view < self.context.view || !self.may_check(sender) {
            return Ok(());
        }
        if let Some(certificate) = timeout_certificate {
            self.certificates.accept_timeout_certificate(certificate)?;
        }
        // In a view that is proven already, the voter can defer the parent's certificate.
        if block.rank.view > self.context.view.max(self.certificates.get_proven_view()) {
            self.handle_certificate(sender, &block.parent_certificate)?;
        }
        Ok(())
    }

    fn handle_evidence(&mut self, sender: ValidatorIndex, evidence: &Evidence) -> Result<(), Violation> {
        if let Some(certificate) = &evidence.timeout_certificate {
            self.certificates.accept_timeout_certificate(certificate)?;
        }
        for certificate in evidence.list_certificates() {
            let is_deferred = sender == self.context.leader
                && self.deferral.defer_certificate(&self.context, &mut self.certificates, certificate);
            if !is_deferred {
                self.handle_certificate(sender, certificate)?;
            }
        }
        if sender != self.context.leader {
            self.view.record_acting_leader(&self.context, &self.certificates, self.context.index);
        }
        Ok(())
    }

    /// A voter in good standing needs only its leader's certificates, and those that prove a later view.
    fn handle_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: &QuorumCertificate,
    ) -> Result<(), Violation> {
        let (context, view) = (&self.context, certificate.vote.rank.view);
        let is_needed = view > context.view
            || (view == context.view && sender == context.leader)
            || self.certificates.ends_epoch(&certificate.vote)
            || !self.startup.can_vote(&self.certificates)
            || context.is_leader()
            || self.view.load_incoming_leader(context, &self.certificates) == Some(context.index);
        if is_needed {
            if self.certificates.is_informative(certificate) {
                self.certificates.accept_certificate(certificate, &mut self.effects)?;
            }
            self.sync.insert_claim(&self.certificates, sender, certificate.vote);
        }
        Ok(())
    }

    fn handle_sync_response(
        &mut self,
        sender: ValidatorIndex,
        response: &SyncResponse,
    ) -> Result<(), Violation> {
        let SyncResponse { committed, uncommitted, evidence } = response;
        let is_expected = self.context.is_leader()
            || self.held.is_waiting_for_parent(&self.context)
            || self.sync.is_missing_blocks(&self.certificates);
        if !is_expected {
            return Ok(());
        }
        let previous_height = self.get_chain().get_height();
        if let Some(segment) = committed {
            self.certificates.accept_segment(segment, &mut self.effects)?;
        }
        self.certificates.accept_branch(uncommitted, &evidence.highest_certificate, &mut self.effects)?;
        self.sync.record_response(sender, self.get_chain().get_height().0 - previous_height.0);
        if let Some(proposer) = &mut self.proposer {
            proposer.record_refusal(sender, evidence.highest_certificate.vote.rank);
        }
        self.handle_evidence(sender, evidence)
    }

    fn handle_timeout(&mut self, sender: ValidatorIndex, timeout: Timeout) {
        let view = self.context.view;
        if timeout.view > view {
            self.timeouts.insert_early_timeout(sender, timeout);
            // A leader that shows its timeout certificate to a few validators leaves the rest without a quorum.
            if self.timeouts.is_active_relay(&self.context) {
                self.request_status(sender);
            }
        } else if timeout.view == view {
            if sender == self.context.leader {
                self.pacemaker.force_timeout(TimeoutCause::LeaderResigned);
            }
            self.timeouts.insert_timeout(&self.context, sender, timeout, &self.signer_history);
        } else if timeout.view.get_next_attempt() < view || !self.pacemaker.is_view_new(&self.context) {
            // The last timeouts for a view cross the next leader's proposal, which spares their senders a check.
            self.reply_with_evidence(sender);
        }
    }

    /// Joins `f + 1` timeouts, so that a validator that missed an announcement cannot protect a censor.
    fn handle_timeout_aggregate(
        &mut self,
        sender: ValidatorIndex,
        timeouts: &TimeoutCertificate,
    ) -> Result<(), Violation> {
        let Context { committee, view, .. } = &self.context;
        if timeouts.view > *view {
            // The relay is stuck without this validator, which missed the start of that view.
            self.request_status(sender);
        } else if timeouts.view == *view && self.pacemaker.get_forced_cause().is_none() {
            let message = TimeoutCertificate::hash_message(committee, timeouts.view);
            timeouts.aggregate.verify_signers(committee, &message, committee.get_fault_limit() + 1)?;
            self.pacemaker.force_timeout(TimeoutCause::Amplified);
        }
        Ok(())
    }

    fn reply_with_evidence(&mut self, recipient: ValidatorIndex) {
        if self.budgets.reserve_reply(self.context.now, Peer::Validator(recipient)) {
            self.effects.send_message([recipient], Message::Evidence(self.build_evidence()));
        }
    }

    /// Asks a peer that acts in a later view for its evidence.
    fn request_status(&mut self, recipient: ValidatorIndex) {
        if !self.certificates.is_behind()
            && self.budgets.reserve_reply(self.context.now, Peer::Validator(recipient))
        {
            self.effects.send_message([recipient], self.startup.build_status_request());
        }
    }

    /// A validator that has just lost its state does not answer: it would understate the highest view.
    fn answer_status_request(&mut self, sender: ValidatorIndex, nonce: u64) {
        let is_state_lost = self.certificates.safety.get_state().recovery == Recovery::Unbounded;
        if is_state_lost || !self.budgets.reserve_reply(self.context.now, Peer::Validator(sender)) {
            return;
        }
        if self.budgets.reserve_status_check(self.context.now) {
            self.certificates.verify_deferred(&mut self.effects);
        }
        let (evidence, last_voted) = (self.build_evidence(), self.certificates.safety.get_state().last_voted);
        self.effects.send_message([sender], Message::Status { nonce, evidence, last_voted });
    }

    fn answer_sync_request(&mut self, sender: ValidatorIndex, first_height: Height, history: &dyn History) {
        let (context, peer) = (&self.context, Peer::Validator(sender));
        if !self.budgets.reserve_blocks(context.now, peer) {
            return;
        }
        let committed = serving::read_segment(context, history, &self.effects, first_height);
        if let Some(segment) = &committed {
            self.budgets.charge_blocks(context.now, peer, &segment.blocks);
        }
        // A follower needs the parent of the open proposal, even if a higher certificate has been shown since.
        let open_parent = self.proposer.as_ref().and_then(|proposer| proposer.get_open_parent());
        let certificate = open_parent.unwrap_or(self.certificates.get_highest());
        let response = serving::build_sync_response(context, &self.certificates, committed, certificate);
        self.effects.send_message([sender], response);
    }

    fn answer_progress_request(&mut self, producer: ProducerId, first_height: Height, history: &dyn History) {
        let peer = Peer::Producer(producer);
        if !self.budgets.reserve_reply(self.context.now, peer) {
            return;
        }
        self.certificates.verify_commit(&mut self.effects);
        self.distribute_results();
        let (context, time) = (&self.context, self.get_next_proposal_time());
        let committed = serving::read_segment(context, history, &self.effects, first_height);
        serving::send_progress(context, &self.certificates, vec![peer], committed, time, &mut self.effects);
    }
}

// The step.
impl Replica {
    /// Returns whether the step found evidence for another view, which takes another step.
    fn run_step(&mut self, source: EvidenceSource, proposal: Option<Proposal>) -> bool {
        self.effects.timers = Timers::new(self.context.now);
        let source = self.form_certificates().unwrap_or(source);
        self.distribute_results();
        let later_proposal = proposal.iter().chain(self.held.get_proposal()).map(|proposal| &proposal.block);
        for block in later_proposal.filter(|block| block.rank.view > self.context.view) {
            self.view.record_acting_leader(&self.context, &self.certificates, block.proposer);
        }
        let has_entered_view = self.update_view(source);

        self.advance_held_proposal(has_entered_view);
        if let Some(proposal) = proposal {
            self.process_proposal(proposal);
        }
        self.sync.advance_requests(&self.context, &self.certificates, &mut self.effects);
        let is_catching_up = self.sync.is_catching_up(&self.context, &self.certificates);
        self.startup.advance_phase(&self.context, &mut self.certificates, is_catching_up, &mut self.effects);
        if self.startup.can_vote(&self.certificates) {
            self.voter.cast_vote(&self.context, &mut self.certificates, &mut self.effects);
        }
        let Pools { round_checks, attestations, .. } = &mut self.pools;
        round_checks.advance_window(
            &self.context,
            self.certificates.get_chain(),
            attestations,
            &mut self.effects.timers,
        );
        self.advance_leader();
        self.distribute_results();
        self.advance_timeout();
        if !self.pacemaker.has_proposal() {
            self.view.advance_broadcast(&self.context, &self.certificates, &mut self.effects);
        }
        self.find_next_view().is_some_and(|view| self.get_chain().has_schedule(view.epoch))
    }

    /// Returns what formed, if anything did.
    fn form_certificates(&mut self) -> Option<EvidenceSource> {
        let (context, effects) = (&self.context, &mut self.effects);
        if let Some(proposer) = &mut self.proposer
            && proposer.form_certificate(context, &mut self.certificates, effects)
        {
            self.publisher.request_report();
            return Some(EvidenceSource::OwnVotes);
        }
        if self.certificates.get_proven_view() > context.view {
            return None;
        }
        self.certificates
            .safety
            .record_timeout_certificate(self.timeouts.form_certificate(context, effects)?);
        Some(EvidenceSource::Timeouts)
    }

    /// Passes the commits and violations that parts have found to the parts that depend on them.
    fn distribute_results(&mut self) {
        let (now, chain) = (self.context.now, self.certificates.get_chain());
        for segment in &self.certificates.new_commits {
            self.pools.remove_committed(chain, segment);
            if segment.proof.certificate.vote.rank.view == self.context.view {
                self.pacemaker.record_leader_activity(now);
            }
            self.pacemaker.record_commit(now);
            self.context.timing.record_commit(chain.get_height());
            if self.context.is_leader() {
                self.publisher.queue_commit(segment);
            }
        }
        self.effects.output.committed.append(&mut self.certificates.new_commits);
        for (peer, violation) in self.effects.violations.drain(..) {
            self.budgets.record_violation(now, peer, &violation);
            if peer == Peer::Validator(self.context.leader) {
                self.pacemaker.force_timeout(TimeoutCause::InvalidProposal);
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

    /// Enters the next view once the chain determines its leader. Returns whether it did.
    fn update_view(&mut self, source: EvidenceSource) -> bool {
        let Some(view) = self.find_next_view() else { return false };
        let Some(schedule) = self.view.start_view(&self.context, &self.certificates, view) else {
            return false;
        };
        let now = self.context.now;
        let overdue_time = self.pacemaker.get_overdue_time(now);
        let leader = schedule.get_leader(view.attempt);
        self.context.timing.start_view(view, overdue_time);
        self.context.view = view;
        self.context.leader = leader;
        self.context.schedule = schedule;
        self.pacemaker.start_view(now);
        self.pools.work.start_view();
        self.deferral = Deferral::default();
        self.voter = Voter::default();
        self.proposer = self.context.is_leader().then(|| Box::new(Proposer::new(now)));
        self.publisher.request_report();
        self.effects.report_event(Event::EnteredView { view, leader });
        let source = match source {
            EvidenceSource::Validator(sender)
                if sender != leader && self.timeouts.is_active_relay(&self.context) =>
            {
                EvidenceSource::Timeouts
            }
            source => source,
        };
        self.view.forward_evidence(&self.context, &self.certificates, source, &mut self.effects);
        for (sender, timeout) in self.timeouts.start_view(&self.context) {
            self.handle_timeout(sender, timeout);
            self.effects.timers.set_timer(Timer::Relay, now);
        }
        true
    }

    fn classify_proposal(&self, proposal: &Proposal) -> ProposalDecision {
        let has_leader_resigned = self.pacemaker.get_forced_cause() == Some(TimeoutCause::LeaderResigned);
        self.voter.classify_proposal(&self.context, &self.certificates, proposal, has_leader_resigned)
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
            self.pacemaker.record_leader_activity(context.now);
        }
        match verdict {
            ProposalDecision::Accept => {
                if let Err(violation) = self.accept_proposal(proposal) {
                    self.effects.report_violation(sender, violation);
                }
            }
            ProposalDecision::RepeatVote => self.voter.send_vote(context, effects),
            ProposalDecision::HoldForView => {
                self.held.hold_proposal(context, proposal);
                self.request_status(sender);
            }
            ProposalDecision::HoldForParent => {
                self.held.hold_proposal(context, proposal);
                request_blocks(certificates, [sender], effects);
            }
            ProposalDecision::ReplyWithEvidence => self.reply_with_evidence(sender),
            ProposalDecision::ReplyWithLock => {
                if self.budgets.reserve_reply(context.now, Peer::Validator(sender)) {
                    let refusal =
                        serving::build_refusal(context, certificates, &proposal.block.parent_certificate);
                    effects.send_message([sender], refusal);
                }
            }
            ProposalDecision::ReplyWithDeferred => self.voter.show_deferred(context, certificates, effects),
            ProposalDecision::VerifyDeferred => {
                certificates.verify_deferred_above(proposal.block.parent_certificate.vote.rank, effects);
                self.process_proposal(proposal);
            }
            ProposalDecision::DoubleProposal(votes) => {
                self.misconduct.report_double_proposal(&context.committee, sender, *votes, effects);
                effects.report_violation(sender, Violation::DoubleProposal(rank));
            }
            ProposalDecision::NotLeader => effects.report_violation(sender, Violation::NotLeader(rank)),
            ProposalDecision::IgnoreStale | ProposalDecision::IgnoreResigned => {}
        }
    }

    fn accept_proposal(&mut self, proposal: Proposal) -> Result<(), Violation> {
        let parent_certificate = &proposal.block.parent_certificate;
        if !self.deferral.defer_certificate(&self.context, &mut self.certificates, parent_certificate) {
            self.certificates.accept_certificate(parent_certificate, &mut self.effects)?;
        }
        // The parent may be the last block that its leader was entitled to.
        if self.find_next_view().is_none() {
            let (block, data) = self.voter.accept_proposal(
                &self.context,
                &mut self.certificates,
                &self.pools.attestations,
                proposal,
                &mut self.effects,
            )?;
            self.record_block(&block, &data);
        }
        Ok(())
    }

    /// `block` is the leader's latest valid one.
    fn record_block(&mut self, block: &Block, data: &VoteData) {
        // A leader that forges bitmaps is deposed within a few blocks.
        let is_established = block.rank.step
            > (2 * BURST_BLOCK_COUNT).min(self.context.committee.get_parameters().epoch_length - 1);
        if is_established || block.rank.view.epoch.0 == 0 {
            self.signer_history.record_block(block);
            self.pools.round_checks.record_block(&self.context, block);
        }
        self.context.timing.record_step(block.rank.step);
        self.pacemaker.record_block(self.context.now, block, || {
            self.certificates.create_branch(data.block).list_next_numbers()
        });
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
        match proposer.advance_proposal(context, certificates, &mut self.pools, rank, effects) {
            Some((block, data)) => self.record_block(&block, &data),
            None => self.misconduct.report_double_vote(&context.committee, effects),
        }
    }

    fn advance_timeout(&mut self) {
        let now = self.context.now;
        if self.certificates.safety.get_state().last_voted.view > self.context.view {
            self.pacemaker.force_timeout(TimeoutCause::VotedInLaterView);
        }
        let (mut deadline, mut cause) = self.get_view_deadline();
        if cause == TimeoutCause::NoCommit && deadline <= now {
            self.certificates.verify_commit(&mut self.effects);
            self.distribute_results();
            (deadline, cause) = self.get_view_deadline();
        }
        if self.effects.timers.poll_timer(Timer::View, deadline) {
            self.pacemaker.record_overdue(now);
            let (context, effects) = (&self.context, &mut self.effects);
            self.timeouts.advance_own_timeout(
                context,
                &mut self.certificates,
                cause,
                &self.signer_history,
                effects,
            );
            self.timeouts.advance_amplification(context, effects);
        }
    }
}
