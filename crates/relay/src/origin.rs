//! A leader's or a producer's part: turns broadcasts into bundles, and sends them again to members that do not reply.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use wildgate_consensus::Envelope;
use wildgate_types::limits::MAX_RELAYED_MESSAGE_BYTES;
use wildgate_types::{
    Committee, EncryptedReply, Epoch, Message, MessageId, Peer, SignerSet, ValidatorIndex, encode_value,
};

use crate::broadcast::{Broadcast, Encoding, find_common_prefix};
use crate::cipher::Cipher;
use crate::limits::{OPEN_BROADCAST_COUNT, push_bounded};
use crate::routes::Routes;
use crate::topic::{Topic, ViewState};

pub(crate) struct Origin {
    committee: Arc<Committee>,
    identity: Peer,
    pub block_interval: Duration,
    pub round_trip: Duration,
    generator: ChaCha8Rng,
    routes: Option<Routes>,
    /// For which a producer has drawn `routes`.
    epoch: Epoch,
    /// The oldest first.
    broadcasts: VecDeque<Broadcast>,
}

impl Origin {
    pub fn new(
        committee: Arc<Committee>,
        identity: Peer,
        block_interval: Duration,
        generator: ChaCha8Rng,
    ) -> Self {
        let (routes, broadcasts) = (None, VecDeque::new());
        Self {
            committee,
            identity,
            block_interval,
            round_trip: Duration::ZERO,
            generator,
            routes,
            epoch: Epoch::default(),
            broadcasts,
        }
    }

    /// Releases the state of a view that has ended.
    pub fn clear_state(&mut self) {
        (self.routes, self.broadcasts) = (None, VecDeque::new());
    }

    /// Keeps the routes that exist.
    pub fn load_routes(&mut self, signers: Option<&SignerSet>) -> &Routes {
        self.routes.get_or_insert_with(|| {
            Routes::draw_routes(&self.committee, self.identity, signers, &mut self.generator)
        })
    }

    /// Sends `envelopes`, which all have `topic`, through relays or directly.
    pub fn send_broadcast(
        &mut self,
        now: Duration,
        topic: Topic,
        mut envelopes: Vec<Envelope>,
        cipher: &mut Cipher,
        output: &mut Vec<Envelope>,
    ) {
        if topic == Topic::BacklogNotice {
            self.broadcasts.retain(|broadcast| broadcast.topic != topic);
        }
        match self.broadcasts.iter().position(|broadcast| broadcast.topic == topic) {
            Some(index) => self.repeat_broadcast(now, index, &mut envelopes, cipher, output),
            None => self.start_broadcast(now, topic, &mut envelopes, cipher, output),
        }
        output.append(&mut envelopes);
    }

    /// Takes those of `envelopes` that need not be direct.
    fn start_broadcast(
        &mut self,
        now: Duration,
        topic: Topic,
        envelopes: &mut Vec<Envelope>,
        cipher: &mut Cipher,
        output: &mut Vec<Envelope>,
    ) {
        let state = envelopes.first().and_then(|envelope| ViewState::from_broadcast(&envelope.message));
        if state.as_ref().is_some_and(ViewState::requires_direct_messages) {
            return;
        }
        let Some(encodings) = self.take_first_messages(envelopes) else { return };
        // A producer's relays would otherwise be hostile ever more often, since only those can always avoid a replacement.
        if let (Peer::Producer(_), Some(state)) = (self.identity, &state)
            && state.view.epoch > self.epoch
        {
            (self.routes, self.epoch) = (None, state.view.epoch);
        }
        let routes = self.load_routes(state.as_ref().map(|state| &state.certificate.aggregate.signers));
        let mut broadcast = Broadcast::new(now, topic, cipher.allocate_id(), find_common_prefix(&encodings));
        broadcast.add_members(now, &encodings, routes, cipher, output);
        push_bounded(&mut self.broadcasts, OPEN_BROADCAST_COUNT, broadcast);
    }

    /// Takes those of `envelopes` that answer a deferred certificate. They form a second broadcast, after that at `index`.
    fn repeat_broadcast(
        &mut self,
        now: Duration,
        index: usize,
        envelopes: &mut Vec<Envelope>,
        cipher: &mut Cipher,
        output: &mut Vec<Envelope>,
    ) {
        let (Some(routes), first) = (&self.routes, &mut self.broadcasts[index]) else { return };
        let mut encodings = Vec::new();
        envelopes.retain(|Envelope { recipients, message }| {
            let [Peer::Validator(member)] = recipients[..] else { return true };
            let bytes = first.deferring_members.remove(&member).then(|| encode_value(message));
            let Some(bytes) = bytes.filter(|bytes| bytes.starts_with(&first.prefix)) else { return true };
            encodings.push((bytes, vec![member]));
            false
        });
        if encodings.is_empty() {
            return;
        }
        let (topic, prefix) = (first.topic, first.prefix.clone());
        if let Some(second) =
            self.broadcasts.range_mut(index + 1..).find(|broadcast| broadcast.topic == topic)
        {
            return second.add_members(now, &encodings, routes, cipher, output);
        }
        let mut second = Broadcast::new(now, topic, cipher.allocate_id(), prefix);
        second.add_members(now, &encodings, routes, cipher, output);
        push_bounded(&mut self.broadcasts, OPEN_BROADCAST_COUNT, second);
    }

    /// Takes each other validator's first message from `envelopes`, if most validators have one and all of those are small.
    fn take_first_messages(&self, envelopes: &mut Vec<Envelope>) -> Option<Vec<Encoding>> {
        let validator_count = self.committee.get_validator_count();
        let (mut members, mut encodings, mut are_taken) = (BTreeSet::new(), Vec::new(), Vec::new());
        for Envelope { recipients, message } in envelopes.iter() {
            let claim_member = |&peer: &Peer| match peer {
                Peer::Validator(index) if peer != self.identity && members.insert(index) => Some(index),
                _ => None,
            };
            let indexes: Option<Vec<_>> = recipients.iter().map(claim_member).collect();
            are_taken.push(indexes.is_some());
            if let Some(indexes) = indexes {
                let bytes =
                    Some(encode_value(message)).filter(|bytes| bytes.len() <= MAX_RELAYED_MESSAGE_BYTES)?;
                encodings.push((bytes, indexes));
            }
        }
        if encodings.iter().map(|(_, indexes)| indexes.len()).sum::<usize>() <= validator_count / 2 {
            return None;
        }
        let mut are_taken = are_taken.into_iter();
        envelopes.retain(|_| are_taken.next() == Some(false));
        Some(encodings)
    }

    /// Returns the valid replies that are new, with their senders.
    pub fn accept_replies(
        &mut self,
        now: Duration,
        relay: ValidatorIndex,
        id: MessageId,
        replies: &[(ValidatorIndex, EncryptedReply)],
        cipher: &mut Cipher,
    ) -> Vec<(Peer, Message)> {
        let Some(broadcast) = self.broadcasts.iter_mut().find(|broadcast| broadcast.id == id) else {
            return Vec::new();
        };
        let accept_reply = |reply: &(ValidatorIndex, _)| {
            let message = broadcast.accept_reply(now, relay, reply, cipher)?;
            self.routes.iter_mut().for_each(|routes| routes.record_reply(reply.0));
            Some((reply.0.into(), message))
        };
        replies.iter().filter_map(accept_reply).collect()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.broadcasts
            .iter()
            .filter_map(|broadcast| broadcast.get_retry_time(self.block_interval, self.round_trip))
            .min()
    }

    pub fn retry_broadcasts(
        &mut self,
        now: Duration,
        lacks_quorum: impl Fn(Topic) -> bool,
        output: &mut Vec<Envelope>,
    ) {
        let Some(routes) = &mut self.routes else { return };
        for index in 0..self.broadcasts.len() {
            let broadcast = &mut self.broadcasts[index];
            if broadcast.get_retry_time(self.block_interval, self.round_trip).is_none_or(|time| time > now) {
                continue;
            }
            let needs_all = broadcast.topic == Topic::BacklogNotice || lacks_quorum(broadcast.topic);
            let members = broadcast.retry_members(now, needs_all, routes, &mut self.generator, output);
            self.broadcasts
                .range_mut(index + 1..)
                .for_each(|later| later.follow_members(&members, routes, output));
        }
    }
}
