//! Delivers messages at once, and answers each proposal and probe as a validator would.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use wildgate_consensus::Envelope;
use wildgate_relay::{RelayConfig, RelayLayer, create_secret_source};
use wildgate_types::*;

pub const INTERVAL: Duration = Duration::from_millis(100);
pub const LEADER: Peer = Peer::Validator(ValidatorIndex(0));
pub const PRODUCER: Peer = Peer::Producer(ProducerId(0));

/// The sender, the recipient and the message.
pub type Transfer = (Peer, Peer, Message);

pub struct Network {
    pub committee: Arc<Committee>,
    pub now: Duration,
    pub layers: BTreeMap<Peer, RelayLayer>,
    /// Returns whether a transfer arrives.
    pub filter: Box<dyn FnMut(&Transfer) -> bool>,
    /// They reply to nothing.
    pub silent_members: BTreeSet<Peer>,
    /// They answer a first copy with a deferred certificate.
    pub deferring_members: BTreeSet<Peer>,
    /// All that were sent.
    pub transfers: Vec<Transfer>,
    /// What the state machines have received.
    pub deliveries: Vec<Transfer>,
    queue: VecDeque<Transfer>,
}

pub fn decode_zeros<T: BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}

pub fn get_peer(index: u16) -> Peer {
    ValidatorIndex(index).into()
}

/// Its shard names `recipient`.
pub fn build_proposal(rank: Rank, recipient: Peer) -> Envelope {
    let shards = vec![Shard::new(encode_value(&recipient).into(), Vec::new())];
    let proposal = Proposal { block: Block { rank, ..decode_zeros() }, shards, ..decode_zeros() };
    Envelope { recipients: vec![recipient], message: Message::Proposal(proposal) }
}

pub fn build_rank(step: u32) -> Rank {
    Rank { view: View::default(), step }
}

impl Network {
    pub fn new(validator_count: u16, seed: u8) -> Self {
        let parameters = Parameters::new(validator_count.into(), 0);
        let genesis = generate_genesis(1, Digest::default(), parameters, validator_count, 1);
        let mut network = Self {
            committee: Arc::new(Committee::new(genesis).unwrap()),
            now: Duration::ZERO,
            layers: BTreeMap::new(),
            filter: Box::new(|_| true),
            silent_members: BTreeSet::new(),
            deferring_members: BTreeSet::new(),
            transfers: Vec::new(),
            deliveries: Vec::new(),
            queue: VecDeque::new(),
        };
        (0..validator_count).map(get_peer).chain([PRODUCER]).for_each(|peer| network.start_layer(peer, seed));
        network
    }

    /// Replaces the process of `identity`.
    pub fn start_layer(&mut self, identity: Peer, seed: u8) {
        let mut layer = RelayLayer::new(RelayConfig {
            committee: self.committee.clone(),
            identity,
            block_interval: INTERVAL,
            secrets: create_secret_source(self.committee.clone(), NodeKeys::derive_from_seed(1, identity)),
            seed: hash_parts(&[&encode_value(&(identity, seed))]).0,
        });
        layer.set_leader(ValidatorIndex(0));
        self.layers.insert(identity, layer);
    }

    pub fn list_members(&self, origin: Peer) -> Vec<Peer> {
        self.committee.list_validators().map(Peer::from).filter(|&peer| peer != origin).collect()
    }

    /// Forgets the earlier transfers and deliveries, and sends `envelopes`.
    pub fn start_round(&mut self, origin: Peer, envelopes: Vec<Envelope>) {
        (self.transfers, self.deliveries) = (Vec::new(), Vec::new());
        self.send_envelopes(origin, envelopes);
    }

    pub fn propose_block(&mut self, origin: Peer, rank: Rank) {
        let envelopes =
            self.list_members(origin).into_iter().map(|peer| build_proposal(rank, peer)).collect();
        self.start_round(origin, envelopes);
    }

    pub fn broadcast_message(&mut self, message: Message) {
        self.start_round(PRODUCER, vec![Envelope { recipients: self.list_members(PRODUCER), message }]);
    }

    pub fn send_envelopes(&mut self, sender: Peer, envelopes: Vec<Envelope>) {
        self.queue_envelopes(sender, envelopes);
        self.deliver_queue();
    }

    /// Bypasses the sender's layer and the filter.
    pub fn inject_transfer(&mut self, transfer: Transfer) {
        self.deliver_transfer(transfer);
        self.deliver_queue();
    }

    fn queue_envelopes(&mut self, sender: Peer, envelopes: Vec<Envelope>) {
        let layer = self.layers.get_mut(&sender).unwrap();
        layer.route_envelopes(self.now, envelopes);
        for Envelope { recipients, message } in layer.take_envelopes() {
            self.queue.extend(recipients.into_iter().map(|recipient| (sender, recipient, message.clone())));
        }
    }

    fn deliver_queue(&mut self) {
        while let Some(transfer) = self.queue.pop_front() {
            self.transfers.push(transfer.clone());
            if (self.filter)(&transfer) {
                self.deliver_transfer(transfer);
            }
        }
    }

    fn deliver_transfer(&mut self, (sender, recipient, message): Transfer) {
        let deliveries = self.layers.get_mut(&recipient).unwrap().handle_message(self.now, sender, message);
        // A relay forwards before the fsync that its own reply waits for.
        self.queue_envelopes(recipient, Vec::new());
        for (origin, message) in deliveries {
            let reply = self
                .build_reply(recipient, &message)
                .map(|message| Envelope { recipients: vec![origin], message });
            self.queue_envelopes(recipient, reply.into_iter().collect());
            self.deliveries.push((origin, recipient, message));
        }
    }

    fn build_reply(&mut self, member: Peer, message: &Message) -> Option<Message> {
        match message {
            _ if self.silent_members.contains(&member) => None,
            Message::Proposal(_) if self.deferring_members.remove(&member) => {
                Some(Message::DeferredCertificate(decode_zeros(), Vec::new()))
            }
            Message::Proposal(proposal) => Some(Message::Vote(Vote {
                data: proposal.block.build_vote_data(),
                signature: decode_zeros(),
            })),
            &Message::Probe(Probe { probe_id, view, .. }) => Some(Message::ProbeReply {
                probe_id,
                view,
                signature: decode_zeros(),
                status: ProbeStatus::default(),
            }),
            _ => None,
        }
    }

    /// Runs all timers. An origin lacks a quorum while it has fewer replies in this round, its own vote included.
    pub fn finish_round(&mut self) {
        let get_deadline = |(&peer, layer): (&Peer, &RelayLayer)| (layer.get_next_deadline(), peer);
        while let Some((time, peer)) =
            self.layers.iter().map(get_deadline).min().filter(|timer| timer.0 < Duration::MAX)
        {
            self.now = self.now.max(time);
            let lacks_quorum =
                self.list_repliers(peer).len() + usize::from(peer != PRODUCER) < self.committee.get_quorum();
            self.layers.get_mut(&peer).unwrap().handle_timer(self.now, |_| lacks_quorum);
            self.send_envelopes(peer, Vec::new());
        }
        self.now += INTERVAL;
    }

    /// The senders of the votes and probe replies that `origin` has received in this round, in ascending order.
    pub fn list_repliers(&self, origin: Peer) -> Vec<Peer> {
        let is_reply = |(_, recipient, message): &&Transfer| {
            *recipient == origin && matches!(message, Message::Vote(_) | Message::ProbeReply { .. })
        };
        let mut repliers: Vec<_> =
            self.deliveries.iter().filter(is_reply).map(|delivery| delivery.0).collect();
        repliers.sort();
        repliers
    }

    /// The messages that `peer` has sent or been sent in this round.
    pub fn count_messages(&self, peer: Peer) -> usize {
        self.transfers.iter().filter(|(sender, recipient, _)| *sender == peer || *recipient == peer).count()
    }

    pub fn count_direct_messages(&self) -> usize {
        self.transfers.iter().filter(|(_, _, message)| !matches!(message, Message::Relay(_))).count()
    }

    /// This round's transfers whose message is of `kind`, such as `"bundle"`.
    pub fn list_transfers(&self, kind: &str) -> Vec<Transfer> {
        let is_selected = |transfer: &&Transfer| matches!(&transfer.2, Message::Relay(message) if <&str>::from(message) == kind);
        self.transfers.iter().filter(is_selected).cloned().collect()
    }
}
