//! Passes each message to one of a node's three roles: origin, relay and member.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wildgate_consensus::Envelope;
use wildgate_types::{
    Committee, EncryptedReply, Message, MessageId, Peer, RelayMessage, SignerSet, ValidatorIndex,
};

use crate::broadcast::{MIN_RETRY_FACTOR, RETRY_COUNT};
use crate::cipher::{Cipher, SecretSource};
use crate::forwarder::{Bundle, Forwarder};
use crate::member::{EntryOutcome, Member, RoutedReply};
use crate::origin::Origin;
use crate::reordering::ReorderBuffer;
use crate::routes::get_home_group;
use crate::topic::Topic;

pub struct RelayConfig {
    pub committee: Arc<Committee>,
    /// A validator or a producer.
    pub identity: Peer,
    pub block_interval: Duration,
    pub secrets: SecretSource,
    /// Private to this process, and never used before.
    pub seed: [u8; 32],
}

/// A driver passes every incoming message to [`Self::handle_message`], and every outgoing one to
/// [`Self::route_envelopes`] once it may leave. It sends the result of [`Self::take_envelopes`] without any fsync.
pub struct RelayLayer {
    committee: Arc<Committee>,
    identity: Peer,
    /// The current one, and the previous one, whose last messages may be in transit.
    leaders: [Option<ValidatorIndex>; 2],
    cipher: Cipher,
    origin: Origin,
    forwarder: Forwarder,
    member: Member,
    reorder_buffer: ReorderBuffer,
    /// They wait until the state machine has handled this node's entries, which may start their origin's view.
    held_bundles: Vec<Bundle>,
    output: Vec<Envelope>,
}

/// Any other validator could multiply its traffic by the size of a group.
fn may_use_relays(leaders: [Option<ValidatorIndex>; 2], origin: Peer) -> bool {
    match origin {
        Peer::Validator(index) => leaders.contains(&Some(index)),
        Peer::Producer(_) => true,
        Peer::Operator(_) => false,
    }
}

/// What a leader's first blocks may lose to the retries that find it working relays. A producer allows for it.
pub fn compute_view_start_delay(block_interval: Duration) -> Duration {
    block_interval.mul_f64(RETRY_COUNT * MIN_RETRY_FACTOR)
}

impl RelayLayer {
    pub fn new(RelayConfig { committee, identity, block_interval, secrets, seed }: RelayConfig) -> Self {
        let mut generator = ChaCha8Rng::from_seed(seed);
        Self {
            cipher: Cipher::new(committee.clone(), identity, secrets, generator.random()),
            origin: Origin::new(committee.clone(), identity, block_interval, generator),
            forwarder: Forwarder::new(block_interval),
            member: Member::new(block_interval),
            reorder_buffer: ReorderBuffer::new(compute_view_start_delay(block_interval)),
            committee,
            identity,
            leaders: [None; 2],
            held_bundles: Vec::new(),
            output: Vec::new(),
        }
    }

    /// A validator calls this after each input of its state machine.
    pub fn set_leader(&mut self, leader: ValidatorIndex) {
        let [current, previous] = self.leaders;
        if current == Some(leader) {
            return;
        }
        self.leaders = [Some(leader), current];
        self.forwarder.retain_origins(|origin| may_use_relays(self.leaders, origin));
        if let Some(retired) = previous.filter(|&previous| previous != leader).map(Peer::Validator) {
            self.member.clear_requests(retired);
            if retired == self.identity {
                self.origin.clear_state();
            }
        }
    }

    /// The network's round trip time, without any processing.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.origin.round_trip = round_trip;
    }

    /// See [`compute_view_start_delay`].
    pub fn get_view_start_delay(&self) -> Duration {
        compute_view_start_delay(self.origin.block_interval)
    }

    /// Derives the secrets that this node's first broadcast would otherwise wait for.
    pub fn load_secrets(&mut self) {
        self.committee.list_validators().for_each(|index| _ = self.cipher.load_secret(index.into()));
    }

    /// For a validator that leads or is about to. Draws its relays and their spares, preferably among `signers`, unless it has some.
    pub fn prepare_own_view(&mut self, signers: &SignerSet) -> Vec<ValidatorIndex> {
        self.load_secrets();
        self.origin.load_routes(Some(signers)).list_relays()
    }

    /// For a validator that does not lead soon. Its next view then has a new draw.
    pub fn cancel_own_view(&mut self) {
        if !may_use_relays(self.leaders, self.identity) {
            self.origin.clear_state();
        }
    }

    /// The members that validator `index` starts with whenever it is drawn as a relay, itself included.
    pub fn list_home_group(&self, index: ValidatorIndex) -> impl Iterator<Item = ValidatorIndex> {
        let group = get_home_group(&self.committee, index);
        self.committee
            .list_validators()
            .filter(move |&member| get_home_group(&self.committee, member) == group)
    }

    /// Returns the messages for the state machine, each with its authenticated sender.
    pub fn handle_message(&mut self, now: Duration, sender: Peer, message: Message) -> Vec<(Peer, Message)> {
        let Message::Relay(message) = message else {
            self.member.record_direct_message(sender, &message);
            return self.reorder_buffer.deliver_message(sender, message);
        };
        match (self.identity, sender, message) {
            (_, Peer::Validator(relay), RelayMessage::ReplyList { id, replies }) => {
                self.origin.accept_replies(now, relay, id, &replies, &mut self.cipher)
            }
            (Peer::Validator(index), origin, RelayMessage::Bundle { id, prefix, suffixes }) => {
                self.handle_bundle(now, index, Bundle { origin, id, prefix, suffixes })
            }
            (
                Peer::Validator(_),
                Peer::Validator(relay),
                RelayMessage::Entry { origin, id, prefix, suffix },
            ) => self.handle_entry(now, relay, (origin, id), (&prefix, &suffix)),
            (_, Peer::Validator(member), RelayMessage::Reply { origin, id, reply }) => {
                self.forwarder.insert_reply(now, (origin, id), (member, reply), &mut self.output);
                Vec::new()
            }
            _ => Vec::new(),
        }
    }

    fn handle_bundle(
        &mut self,
        now: Duration,
        index: ValidatorIndex,
        mut bundle: Bundle,
    ) -> Vec<(Peer, Message)> {
        if !bundle.is_well_formed(self.committee.get_validator_count()) {
            return Vec::new();
        }
        let (mut deliveries, output_count) = (Vec::new(), self.output.len());
        if let Some((_, suffix)) = bundle.suffixes.iter().find(|(member, _)| *member == index) {
            deliveries = self.handle_entry(now, index, (bundle.origin, bundle.id), (&bundle.prefix, suffix));
        }
        // This node has sent its reply at once, so no list waits for that.
        if self.output.len() > output_count {
            bundle.suffixes.retain(|(member, _)| *member != index);
        }
        self.held_bundles.push(bundle);
        deliveries
    }

    fn handle_entry(
        &mut self,
        now: Duration,
        relay: ValidatorIndex,
        (origin, id): (Peer, MessageId),
        parts: (&[u8], &[u8]),
    ) -> Vec<(Peer, Message)> {
        match self.member.accept_entry(now, relay, (origin, id), parts, &mut self.cipher) {
            EntryOutcome::Accepted(message) => {
                if matches!(*message, Message::BacklogNotice { .. }) {
                    self.route_reply(now, Envelope { recipients: vec![origin], message: (*message).clone() });
                }
                // A relay's own entry may start the view in which it has to forward.
                if self.identity == relay.into() {
                    return self.reorder_buffer.deliver_message(origin, *message);
                }
                return self.reorder_buffer.order_message(now, origin, *message);
            }
            EntryOutcome::Answered(reply) => self.send_reply(now, relay, (origin, id), reply),
            EntryOutcome::Dropped => {}
        }
        Vec::new()
    }

    fn send_reply(
        &mut self,
        now: Duration,
        relay: ValidatorIndex,
        (origin, id): (Peer, MessageId),
        reply: EncryptedReply,
    ) {
        let (recipient, message) = if self.identity != relay.into() {
            (relay.into(), RelayMessage::Reply { origin, id, reply })
        } else if !self.forwarder.insert_reply(now, (origin, id), (relay, reply.clone()), &mut self.output) {
            (origin, RelayMessage::ReplyList { id, replies: vec![(relay, reply)] })
        } else {
            return;
        };
        self.output.push(Envelope { recipients: vec![recipient], message: Message::Relay(message) });
    }

    /// Takes messages of the state machine. The envelopes of one broadcast must be consecutive, in one call.
    pub fn route_envelopes(&mut self, now: Duration, envelopes: Vec<Envelope>) {
        let identity = self.identity;
        let get_topic = |envelope: &Envelope| Topic::from_broadcast(identity, &envelope.message);
        let mut envelopes = envelopes.into_iter().peekable();
        while let Some(envelope) = envelopes.next() {
            let Some(topic) = get_topic(&envelope).filter(|_| may_use_relays(self.leaders, identity)) else {
                self.route_reply(now, envelope);
                continue;
            };
            let mut run = vec![envelope];
            // A proposal has one envelope per recipient.
            while matches!(topic, Topic::Proposal(_))
                && let Some(envelope) = envelopes.next_if(|envelope| get_topic(envelope) == Some(topic))
            {
                run.push(envelope);
            }
            self.origin.send_broadcast(now, topic, run, &mut self.cipher, &mut self.output);
        }
    }

    fn route_reply(&mut self, now: Duration, envelope: Envelope) {
        if let [origin] = envelope.recipients[..]
            && let Some(RoutedReply { id, relays, reply }) =
                self.member.route_reply(origin, &envelope.message, &mut self.cipher)
        {
            relays.into_iter().for_each(|relay| self.send_reply(now, relay, (origin, id), reply.clone()));
        } else {
            self.output.push(envelope);
        }
    }

    /// When the driver must call [`Self::handle_timer`].
    pub fn get_next_deadline(&self) -> Duration {
        self.origin
            .get_next_deadline()
            .into_iter()
            .chain(self.forwarder.get_next_deadline())
            .chain(self.reorder_buffer.get_next_deadline())
            .fold(Duration::MAX, Duration::min)
    }

    /// `lacks_quorum` tells whether the state machine still waits for replies to a broadcast of this node. Returns
    /// proposals for the state machine, as [`Self::handle_message`] does.
    pub fn handle_timer(
        &mut self,
        now: Duration,
        lacks_quorum: impl Fn(Topic) -> bool,
    ) -> Vec<(Peer, Message)> {
        self.forwarder.send_due_lists(now, &mut self.output);
        self.origin.retry_broadcasts(now, lacks_quorum, &mut self.output);
        self.reorder_buffer.take_expired_proposals(now)
    }

    /// The messages to send. Call it once the state machine has handled the result of [`Self::handle_message`].
    pub fn take_envelopes(&mut self) -> Vec<Envelope> {
        for bundle in self.held_bundles.drain(..).filter(|bundle| may_use_relays(self.leaders, bundle.origin))
        {
            self.forwarder.forward_bundle(self.identity, bundle, &mut self.output);
        }
        std::mem::take(&mut self.output)
    }
}
