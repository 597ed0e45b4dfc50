//! A leader's or a producer's part: turns broadcasts into bundles, and sends them again to members that do not reply.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use wildgate_consensus::Envelope;
use wildgate_types::limits::MAX_RELAYED_MESSAGE_BYTES;
use wildgate_types::{
    Committee, EncryptedReply, Epoch, Message, MessageId, Peer, SignerSet, ValidatorIndex, encode_value,
};

use crate::broadcast::{Attempt, Broadcast, Encoding, find_common_prefix};
use crate::cipher::Cipher;
use crate::limits::{OPEN_BROADCAST_COUNT, push_bounded};
use crate::routes::Routes;
use crate::topic::{Topic, ViewState};

pub(crate) struct Origin {
    committee: Arc<Committee>,
    identity: Peer,
    block_interval: Duration,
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

    /// Releases the state of a turn that has ended.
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

    /// Takes all of `envelopes`, unless they must be direct.
    fn start_broadcast(
        &mut self,
        now: Duration,
        topic: Topic,
        envelopes: &mut Vec<Envelope>,
        cipher: &mut Cipher,
        output: &mut Vec<Envelope>,
    ) {
        let state = envelopes.first().and_then(|envelope| ViewState::from_broadcast(&envelope.message));
        if state.is_some_and(ViewState::requires_direct_messages) {
            return;
        }
        let Some(encodings) = self.encode_messages(envelopes) else { return };
        // A producer's relays would otherwise be hostile ever more often, since only those can always avoid a replacement.
        if let (Peer::Producer(_), Some(state)) = (self.identity, state)
            && state.view.epoch > self.epoch
        {
            (self.routes, self.epoch) = (None, state.view.epoch);
        }
        let routes = self.load_routes(state.map(|state| &state.certificate.aggregate.signers));
        let mut broadcast = Broadcast::new(now, topic, cipher.allocate_id(), find_common_prefix(&encodings));
        broadcast.add_members(now, &encodings, routes, cipher, output);
        push_bounded(&mut self.broadcasts, OPEN_BROADCAST_COUNT, broadcast);
        envelopes.clear();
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

    /// `None` unless `envelopes` have exactly one small message for each of most validators, and none for other nodes.
    fn encode_messages(&self, envelopes: &[Envelope]) -> Option<Vec<Encoding>> {
        let validator_count = self.committee.get_validator_count();
        if envelopes.iter().map(|envelope| envelope.recipients.len()).sum::<usize>() <= validator_count / 2 {
            return None;
        }
        let mut has_message = vec![false; validator_count];
        let mut claim_member = |peer: &Peer| match *peer {
            Peer::Validator(index) if *peer != self.identity => {
                (!std::mem::replace(has_message.get_mut(index.to_usize())?, true)).then_some(index)
            }
            _ => None,
        };
        let encode_envelope = |Envelope { recipients, message }: &Envelope| {
            let bytes =
                Some(encode_value(message)).filter(|bytes| bytes.len() <= MAX_RELAYED_MESSAGE_BYTES)?;
            Some((bytes, recipients.iter().map(&mut claim_member).collect::<Option<_>>()?))
        };
        envelopes.iter().map(encode_envelope).collect()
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
            Some((reply.0.into(), broadcast.accept_reply(now, relay, reply, cipher)?))
        };
        replies.iter().filter_map(accept_reply).collect()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.broadcasts
            .iter()
            .filter_map(|broadcast| broadcast.get_retry_time(self.block_interval, self.round_trip))
            .min()
    }

    /// The second attempt follows even after a quorum has replied: a member without a block would have to fetch it, and
    /// to repair its shards. The third is only for a broadcast that `lacks_quorum`.
    pub fn retry_broadcasts(
        &mut self,
        now: Duration,
        lacks_quorum: impl Fn(Topic) -> bool,
        output: &mut Vec<Envelope>,
    ) {
        let Some(routes) = &mut self.routes else { return };
        for broadcast in &mut self.broadcasts {
            if broadcast.get_retry_time(self.block_interval, self.round_trip).is_none_or(|time| time > now) {
                continue;
            }
            let is_needed = |attempt: &Attempt| {
                *attempt == Attempt::Rerouted
                    || broadcast.topic == Topic::BacklogNotice
                    || lacks_quorum(broadcast.topic)
            };
            if let Some(attempt) = broadcast.next_attempt.take().filter(is_needed) {
                broadcast.retry_members(now, attempt, routes, &mut self.generator, output);
            }
        }
    }
}
