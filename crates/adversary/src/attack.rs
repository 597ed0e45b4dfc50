//! The interface between a participant and one behavior.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use wildgate_consensus::{Envelope, Input, Replica};
use wildgate_types::{
    AggregateSignature, Behavior, Block, Committee, Hostility, Message, Peer, Proposal, ShareSigner,
    SignerSet, SyncInfo, Timeout, TimeoutCertificate, ValidatorIndex, View, Vote, VoteData,
};

use crate::BehaviorCounters;

/// One stage between the network and the replica. The default of each method changes nothing.
pub(crate) trait Attack: Send {
    /// Returns the input that the replica receives, if any.
    fn intercept_input(&mut self, _context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        Some(input)
    }

    /// Takes a message from the replica or from an earlier stage; only what is sent here leaves.
    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        context.send_envelope(envelope);
    }

    /// Takes what this validator forwards as a relay: an entry for a member, or a list of replies for an origin.
    fn intercept_forwarding(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        context.send_envelope(envelope);
    }

    /// Runs after every input, to act on the new state and on timers.
    fn advance_state(&mut self, _context: &mut AttackContext<'_>) {}
}

/// What the stages of one participant produce.
pub(crate) struct AttackEffects {
    pub generator: ChaCha8Rng,
    pub envelopes: Vec<Envelope>,
    /// Reach the replica without passing any stage.
    pub injected_inputs: VecDeque<Input>,
    pub next_deadline: Duration,
}

pub(crate) struct AttackContext<'a> {
    pub behavior: Behavior,
    pub now: Duration,
    pub block_interval: Duration,
    /// Zero without relays.
    pub relay_delay: Duration,
    pub replica: &'a Replica,
    pub hostility: &'a Hostility,
    pub signer: &'a dyn ShareSigner,
    pub counters: &'a BehaviorCounters,
    pub effects: &'a mut AttackEffects,
}

impl<'a> AttackContext<'a> {
    pub fn get_committee(&self) -> &'a Committee {
        self.replica.get_committee()
    }

    pub fn record_action(&self) {
        self.counters.record_action(self.behavior);
    }

    pub fn is_leader(&self) -> bool {
        self.replica.get_leader() == self.replica.get_index()
    }

    pub fn is_colluder(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Validator(index) if self.hostility.colluders.contains(&index))
    }

    /// The other validators in the order of their next views, as `(colluders, honest validators)`.
    pub fn partition_validators(&self) -> (Vec<ValidatorIndex>, Vec<ValidatorIndex>) {
        let successors = self.replica.get_schedule().list_successors(self.replica.get_view().attempt);
        let others = successors.into_iter().filter(|&index| index != self.replica.get_index());
        others.partition(|index| self.hostility.colluders.contains(index))
    }

    /// Whether `envelope` is this leader's timeout for its own view, which would end it at once.
    pub fn is_resignation(&self, envelope: &Envelope) -> bool {
        self.is_leader()
            && matches!(&envelope.message, Message::Timeout(timeout) if timeout.view == self.replica.get_view())
    }

    pub fn has_colluding_leader(&self) -> bool {
        self.is_colluder(Peer::Validator(self.replica.get_leader()))
    }

    /// Signs a timeout for any view. Its sync info is that of height 0, so it reveals no certificate.
    pub fn sign_timeout(&self, view: View) -> Timeout {
        let signature = self.signer.sign_share(&TimeoutCertificate::hash_message(self.get_committee(), view));
        Timeout { view, signature, sync_info: SyncInfo::create_genesis(self.get_committee()) }
    }

    /// Sync info with only `certificate`.
    pub fn build_timeout_message(&self, certificate: TimeoutCertificate) -> Message {
        let genesis = SyncInfo::create_genesis(self.get_committee());
        Message::SyncInfo(SyncInfo { timeout_certificate: Some(certificate), ..genesis })
    }

    /// A timeout certificate for a later epoch that only a pairing check can refuse.
    pub fn forge_timeout_certificate(&self) -> TimeoutCertificate {
        let (committee, view) =
            (self.get_committee(), View::new(self.replica.get_view().epoch.get_next(), 0));
        let signers = SignerSet::new(committee.get_validator_count(), committee.list_validators());
        let signature = self.sign_timeout(view).signature;
        TimeoutCertificate { view, aggregate: AggregateSignature { signers, signature } }
    }

    /// Returns `true` once for each view that the replica enters.
    pub fn poll_view_change(&self, last_view: &mut Option<View>) -> bool {
        last_view.replace(self.replica.get_view()) != *last_view
    }

    /// Whether `time` has come. If not, the participant will be woken then.
    pub fn poll_timer(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.effects.next_deadline = self.effects.next_deadline.min(time);
        }
        time <= self.now
    }

    pub fn choose_index(&mut self, count: usize) -> usize {
        self.effects.generator.random_range(0..count)
    }

    pub fn send_envelope(&mut self, envelope: Envelope) {
        if !envelope.recipients.is_empty() {
            self.effects.envelopes.push(envelope);
        }
    }

    pub fn send_message(&mut self, recipients: impl IntoIterator<Item = ValidatorIndex>, message: Message) {
        let others = recipients.into_iter().filter(|&index| index != self.replica.get_index());
        self.send_envelope(Envelope { recipients: others.map(Peer::Validator).collect(), message });
    }

    /// Passes `message` to the replica as if another validator had sent it.
    pub fn inject_message(&mut self, message: Message) {
        let sender =
            self.replica.get_index().get_next().to_usize() % self.get_committee().get_validator_count();
        let sender = Peer::Validator(ValidatorIndex(sender as u16));
        self.effects.injected_inputs.push_back(Input::Message(sender, message));
    }

    /// Signs without the voting rules.
    pub fn sign_vote(&self, data: VoteData) -> Vote {
        Vote { data, signature: self.signer.sign_share(&data.hash_message(self.get_committee())) }
    }

    /// Votes for `block` whatever the lock and the earlier votes are, unless it has batches. Only the replica votes
    /// for those, after it has stored their shards: the limit on wipes relies on a quorum holding each batch.
    pub fn send_unconditional_vote(&mut self, leader: Peer, block: &Block) {
        if !block.batches.is_empty() {
            return;
        }
        self.record_action();
        let message = Message::Vote(self.sign_vote(block.build_vote_data()));
        self.send_envelope(Envelope { recipients: vec![leader], message });
    }

    /// A signed proposal of `block`, without shards.
    pub fn sign_proposal(&self, block: Block) -> Proposal {
        Proposal {
            signature: self.sign_vote(block.build_vote_data()).signature,
            timeout_certificate: self.replica.build_sync_info().timeout_certificate,
            shards: Vec::new(),
            signing_hint: Default::default(),
            block,
        }
    }
}
