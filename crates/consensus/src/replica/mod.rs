//! One validator's state machine. This file routes inputs; each submodule owns one concern.
//!
//! Handlers only record what they learn. `advance_state` then does whatever has become possible or
//! due, and collects the next deadline on the way.

mod certificates;
mod deferring;
mod entering;
mod handover;
mod leading;
mod relaying;
mod serving;
mod starting;
mod syncing;
mod timing_out;
mod voting;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::AttestationPool;
use wildgate_types::{
    Block, CommittedSegment, Committee, History, Message, Misconduct, Peer, ProducerId, QuorumCertificate,
    Rank, Recovery, ShareSigner, Timeout, TimeoutCertificate, Tuning, ValidatorIndex, Verified, View, Vote,
    VotingState,
};

use crate::batch_pool::BatchPool;
use crate::pacemaker::Pacemaker;
use crate::rate_limiter::RateLimiter;
use crate::safety::Safety;
use crate::signer_history::SignerHistory;
use crate::tree::BlockTree;
use crate::{ChainState, Envelope, Event, Input, Now, Output, Phase, Schedule, ShareCollector, Violation};

/// A peer that violated the protocol is ignored this long, which bounds the pairing checks it causes.
const MUTE_DURATION: Duration = Duration::from_secs(1);

const RESERVE_DELAY_UNITS: f64 = 0.25;

pub struct ReplicaConfig {
    pub committee: Arc<Committee>,
    pub index: ValidatorIndex,
    pub signer: Box<dyn ShareSigner>,
    pub tuning: Tuning,
    /// A value that this validator has never used before, so that old status replies do not count.
    pub nonce: u64,
    /// The validator has never run, so it starts in `Phase::Active`.
    pub is_first_start: bool,
}

/// What the log held at start.
pub struct Restored {
    /// The state after all committed blocks.
    pub chain: ChainState,
    /// `None` if the state was lost.
    pub voting_state: Option<VotingState>,
    pub uncommitted: Vec<Block>,
}

/// The state that is dropped at each view change.
struct ViewState {
    view: View,
    leader: ValidatorIndex,
    schedule: Schedule,
    accepted: Option<voting::AcceptedBlock>,
    deferrals: deferring::DeferralState,
    leading: leading::LeaderState,
    timeout: Option<timing_out::OwnTimeout>,
    relay: Option<relaying::RelayState>,
    has_announced_recovery: bool,
    /// When to broadcast the view's evidence, if this validator formed it.
    broadcast_time: Option<Duration>,
    /// The leader's evidence for the view, before its pairing check.
    deferred_timeouts: Option<TimeoutCertificate>,
    /// A peer has moved on, so the validator does not stay for the leader's blocks after the epoch's end.
    is_turn_over: bool,
}

impl ViewState {
    fn new(now: Duration, view: View, schedule: Schedule) -> Self {
        Self {
            view,
            leader: schedule.get_leader(view.attempt),
            schedule,
            accepted: None,
            deferrals: deferring::DeferralState::default(),
            leading: leading::LeaderState::new(now),
            timeout: None,
            relay: None,
            has_announced_recovery: false,
            broadcast_time: None,
            deferred_timeouts: None,
            is_turn_over: false,
        }
    }
}

#[derive(Default)]
struct PeerState {
    muted_until: Duration,
    replies: RateLimiter,
    /// The peer's timeout for a view that this validator has not entered.
    early_timeout: Option<Timeout>,
}

pub struct Replica {
    committee: Arc<Committee>,
    index: ValidatorIndex,
    tuning: Tuning,
    now: Now,
    next_deadline: Duration,
    output: Output,

    safety: Safety,
    chain: ChainState,
    tree: BlockTree,
    /// The certificate that committed the end of `chain`.
    commit_certificate: Option<QuorumCertificate>,
    /// A certificate that ends an epoch, while the blocks or the proof of that commit are missing.
    pending_commit: Option<Verified<QuorumCertificate>>,
    /// The last lock whose commit was checked on demand, so that a failed check is not repeated.
    settled_rank: Rank,
    /// Timeout certificates are verified at once until then, as a peer has forged one.
    distrust_end_time: Duration,

    current: ViewState,
    pacemaker: Pacemaker,
    startup: starting::Startup,
    sync: syncing::SyncState,
    batches: BatchPool,
    signer_history: SignerHistory,
    attestations: AttestationPool,
    waiting_proposal: Option<voting::WaitingProposal>,
    peers: BTreeMap<Peer, PeerState>,
    producers: BTreeSet<ProducerId>,
    unpublished_commits: Vec<CommittedSegment>,
    /// The validators whose misconduct has been reported, by kind; one proof of each is enough.
    reported: BTreeSet<(ValidatorIndex, &'static str)>,
    /// Conflicting votes whose signatures are not yet checked.
    double_votes: BTreeMap<ValidatorIndex, [Vote; 2]>,
}

impl Replica {
    pub fn new(config: ReplicaConfig, restored: Restored, history: &dyn History, now: Now) -> Self {
        let ReplicaConfig { committee, index, signer, tuning, nonce, is_first_start } = config;
        let voting_state =
            restored.voting_state.or_else(|| is_first_start.then(|| VotingState::create_genesis(&committee)));
        let mut replica = Self {
            index,
            tuning,
            now,
            next_deadline: now.elapsed,
            output: Output::default(),
            safety: Safety::new(committee.clone(), index, signer, voting_state),
            chain: restored.chain,
            tree: BlockTree::default(),
            commit_certificate: None,
            pending_commit: None,
            settled_rank: Rank::default(),
            distrust_end_time: Duration::ZERO,
            current: ViewState::new(
                now.elapsed,
                View::default(),
                Schedule::new(&committee, View::default().epoch, None),
            ),
            pacemaker: Pacemaker::new(now.elapsed, tuning, committee.get_fault_limit(), is_first_start),
            startup: starting::Startup::new(nonce, is_first_start),
            sync: syncing::SyncState::new(index),
            batches: BatchPool::default(),
            signer_history: SignerHistory::new(committee.get_validator_count()),
            attestations: AttestationPool::new(committee.clone()),
            waiting_proposal: None,
            peers: BTreeMap::new(),
            producers: BTreeSet::new(),
            unpublished_commits: Vec::new(),
            reported: BTreeSet::new(),
            double_votes: BTreeMap::new(),
            committee,
        };
        replica.pacemaker.start_turn(now.elapsed, replica.current.leader, false);
        replica.restore_chain(restored.uncommitted, history);
        replica
    }

    fn restore_chain(&mut self, mut uncommitted: Vec<Block>, history: &dyn History) {
        if let Some(proof) = history.get_latest_proof() {
            self.safety.raise_lock(&Verified::assume_verified(proof.certificate.clone()));
            self.commit_certificate = Some(proof.certificate);
            uncommitted.push(proof.child);
        }
        self.restore_lock(&uncommitted);
        uncommitted.sort_by_key(Block::get_height);
        for block in &uncommitted {
            self.tree.insert_block(&self.chain, block.compute_hash(), block);
        }
        if self.safety.get_state().recovery == Recovery::Unbounded {
            self.output.events.push(Event::LostVotingState);
        }
        self.enter_proven_view();
    }

    pub fn handle_input(&mut self, now: Now, input: Input, history: &dyn History) {
        self.now = now;
        match input {
            Input::Message(peer, message) => self.handle_message(peer, message, history),
            Input::Connected(peer) => self.handle_connection(peer, true),
            Input::Disconnected(peer) => self.handle_connection(peer, false),
            Input::Timer => {}
            Input::ReadRequested => self.settle_commit(),
            Input::RoundTripMeasured(round_trip) => self.pacemaker.set_round_trip(round_trip),
            Input::ShardsRepaired => self.startup.finish_repair(),
        }
        self.advance_state();
    }

    pub fn take_output(&mut self) -> Output {
        std::mem::take(&mut self.output)
    }

    /// The `Now::elapsed` at which the driver must pass `Input::Timer`, unless another input comes first.
    pub fn get_next_deadline(&self) -> Duration {
        self.next_deadline
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn get_index(&self) -> ValidatorIndex {
        self.index
    }

    pub fn get_chain(&self) -> &ChainState {
        &self.chain
    }

    pub fn get_view(&self) -> View {
        self.current.view
    }

    pub fn get_leader(&self) -> ValidatorIndex {
        self.current.leader
    }

    /// The leaders of the current epoch.
    pub fn get_schedule(&self) -> &Schedule {
        &self.current.schedule
    }

    pub fn get_phase(&self) -> Phase {
        self.startup.phase
    }

    /// Whether the validator abstains because it lost its voting state.
    pub fn is_recovering(&self) -> bool {
        self.safety.get_state().recovery != Recovery::Intact
    }

    /// The uncommitted blocks up to the highest certified one; `None` while some are missing.
    pub fn find_certified_path(&self) -> Option<Vec<&Block>> {
        self.tree.find_path(&self.chain, self.safety.get_lock().vote.block)
    }

    fn handle_message(&mut self, peer: Peer, message: Message, history: &dyn History) {
        if self.peers.get(&peer).is_some_and(|state| self.now.elapsed < state.muted_until) {
            return;
        }
        let result = match (peer, message) {
            (Peer::Validator(sender), message) => self.handle_validator_message(sender, message, history),
            (Peer::Producer(producer), message) => self.handle_producer_message(producer, message, history),
            (Peer::Operator(operator), Message::Attestation(attestation))
                if attestation.signer.operator == operator =>
            {
                self.attestations.insert(attestation);
                Ok(())
            }
            (Peer::Operator(_), message) => Err(Violation::UnexpectedMessage((&message).into())),
        };
        if let Err(violation) = result {
            self.report_violation(peer, violation);
        }
    }

    fn handle_validator_message(
        &mut self,
        sender: ValidatorIndex,
        message: Message,
        history: &dyn History,
    ) -> Result<(), Violation> {
        match message {
            Message::Proposal(proposal) => self.handle_proposal(sender, proposal)?,
            Message::Vote(vote) => self.handle_vote(sender, vote),
            Message::Timeout(timeout) => self.handle_timeout(sender, timeout),
            Message::TimeoutAggregate(aggregate) => self.handle_timeout_aggregate(sender, &aggregate)?,
            Message::Evidence(evidence) => self.handle_evidence(sender, &evidence)?,
            Message::DeferredCertificate(certificate) => {
                self.handle_deferred_certificate(sender, certificate)
            }
            Message::StatusRequest { nonce } => self.answer_status_request(sender, nonce),
            Message::Status { nonce, evidence } => self.handle_status(sender, nonce, &evidence)?,
            Message::SyncRequest { first_height } => self.answer_sync_request(sender, first_height, history),
            Message::SyncResponse(response) => self.handle_sync_response(sender, response)?,
            Message::Recovering { view } => {
                self.current.leading.has_recovering_peer |= view == self.current.view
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
        match message {
            Message::Batch(batch) if batch.signed_header.header.producer == producer => {
                self.batches.insert_batch(&self.chain, batch)?;
                self.current.leading.last_batch_time = self.now.elapsed;
                self.current.is_turn_over |= self.is_incoming_leader();
            }
            Message::Acknowledgement(next) => {
                self.pacemaker.handle_acknowledgement(self.now.elapsed, producer, next)
            }
            Message::Announcement(announcement) => {
                self.pacemaker.work.insert_announcement(
                    self.now.elapsed,
                    &self.chain,
                    producer,
                    announcement,
                );
            }
            Message::ProgressRequest { first_height } => {
                self.answer_progress_request(producer, first_height, history)
            }
            message => return Err(Violation::UnexpectedMessage((&message).into())),
        }
        Ok(())
    }

    fn handle_connection(&mut self, peer: Peer, is_connected: bool) {
        match peer {
            Peer::Validator(validator) => self.pacemaker.set_connected(validator, is_connected),
            Peer::Producer(producer) => {
                // A new connection may be a new process, which announces its own batches.
                self.pacemaker.work.remove_producer(producer);
                if is_connected {
                    self.producers.insert(producer);
                    self.current.leading.is_progress_due = true;
                } else {
                    self.producers.remove(&producer);
                }
            }
            Peer::Operator(_) => {}
        }
    }

    fn advance_state(&mut self) {
        loop {
            self.next_deadline = Duration::MAX;
            self.enter_proven_view();
            self.retry_waiting_proposal();
            let view = self.current.view;
            self.advance_startup();
            self.advance_sync();
            self.cast_vote();
            self.advance_leader();
            self.advance_timeout();
            self.advance_relay();
            self.advance_handover();
            self.enter_proven_view();
            if self.current.view == view {
                break;
            }
        }
        self.publish_progress();
        for misconduct in self.attestations.take_misconduct() {
            self.report_misconduct(misconduct);
        }
    }

    /// Whether `time` has come. If not, the replica will be woken then.
    fn poll_timer(&mut self, time: Duration) -> bool {
        let is_due = time <= self.now.elapsed;
        if !is_due {
            self.next_deadline = self.next_deadline.min(time);
        }
        is_due
    }

    /// Lets `collector` use its reserve once the proven validators have had time to supply `required_count`.
    fn admit_reserve_when_due(&mut self, collector: &mut ShareCollector, required_count: usize) {
        let delay = self.pacemaker.get_unit().mul_f64(RESERVE_DELAY_UNITS);
        if collector
            .poll_reserve_need(self.now.elapsed, required_count)
            .is_some_and(|time| self.poll_timer(time + delay))
        {
            collector.admit_reserve(required_count);
            // If some of those shares prove invalid, the next pass admits more.
            self.next_deadline = self.now.elapsed;
        }
    }

    fn can_vote(&self) -> bool {
        self.startup.phase == Phase::Active && !self.is_recovering()
    }

    fn is_leader(&self) -> bool {
        self.current.leader == self.index
    }

    fn address_message(
        &self,
        recipients: impl IntoIterator<Item = ValidatorIndex>,
        message: Message,
    ) -> Option<Envelope> {
        let recipients: Vec<_> =
            recipients.into_iter().filter(|&index| index != self.index).map(Peer::Validator).collect();
        (!recipients.is_empty()).then_some(Envelope { recipients, message })
    }

    fn send_message(&mut self, recipients: impl IntoIterator<Item = ValidatorIndex>, message: Message) {
        self.output.messages.extend(self.address_message(recipients, message));
    }

    fn send_durable_message(
        &mut self,
        recipients: impl IntoIterator<Item = ValidatorIndex>,
        message: Message,
    ) {
        self.output.durable_messages.extend(self.address_message(recipients, message));
    }

    fn report_violation(&mut self, peer: Peer, violation: Violation) {
        self.peers.entry(peer).or_default().muted_until = self.now.elapsed + MUTE_DURATION;
        self.output.events.push(Event::Rejected { peer, violation });
    }

    fn report_misconduct(&mut self, misconduct: Misconduct) {
        self.output.events.push(Event::Misconduct(Box::new(misconduct)));
    }
}
