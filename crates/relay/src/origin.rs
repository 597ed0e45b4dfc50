//! A leader's or a producer's part: turns broadcasts into bundles, and sends them again to members that do not reply.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use wildgate_consensus::Envelope;
use wildgate_types::limits::MAX_RELAYED_MESSAGE_BYTES;
use wildgate_types::{
    Committee, EncryptedReply, Epoch, Message, MessageId, Peer, ValidatorIndex, encode_value,
};

use crate::broadcast::{Attempt, Broadcast};
use crate::cipher::Cipher;
use crate::routes::Routes;
use crate::topic::{Topic, ViewState};

/// An origin, a relay and a member each keep the state of this many of an origin's latest broadcasts.
pub(crate) const OPEN_BROADCAST_COUNT: usize = 16;

pub(crate) struct Origin {
    committee: Arc<Committee>,
    identity: Peer,
    block_interval: Duration,
    pub round_trip: Duration,
    generator: ChaCha8Rng,
    /// With the epoch for which they were drawn.
    routes: Option<(Epoch, Routes)>,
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
            broadcasts,
        }
    }

    /// Releases the state of a turn that has ended.
    pub fn clear_state(&mut self) {
        (self.routes, self.broadcasts) = (None, VecDeque::new());
    }

    /// Sends `envelopes`, which all have `topic`, through relays. Returns `false` if they must be direct.
    pub fn start_broadcast(
        &mut self,
        now: Duration,
        topic: Topic,
        envelopes: &[Envelope],
        cipher: &mut Cipher,
        output: &mut Vec<Envelope>,
    ) -> bool {
        let state = envelopes.first().and_then(|envelope| ViewState::from_broadcast(&envelope.message));
        let is_repeated = self.broadcasts.iter().any(|broadcast| broadcast.topic == topic);
        if is_repeated || state.is_some_and(ViewState::requires_direct_messages) {
            return false;
        }
        let Some(encodings) = self.encode_messages(envelopes) else { return false };
        self.routes.take_if(|(epoch, _)| state.is_some_and(|state| state.view.epoch > *epoch));
        let (_, routes) = self.routes.get_or_insert_with(|| {
            let signers = state.map(|state| &state.certificate.aggregate.signers);
            let routes = Routes::draw_routes(&self.committee, self.identity, signers, &mut self.generator);
            (state.map(|state| state.view.epoch).unwrap_or_default(), routes)
        });
        let mut broadcast = Broadcast::new(now, topic, &encodings, cipher);
        broadcast.send_bundles(now, |member| routes.get_relay(member), output);
        if self.broadcasts.len() == OPEN_BROADCAST_COUNT {
            self.broadcasts.pop_front();
        }
        self.broadcasts.push_back(broadcast);
        true
    }

    /// `None` unless `envelopes` have exactly one small message for each of most validators, and none for other nodes.
    fn encode_messages(&self, envelopes: &[Envelope]) -> Option<Vec<(Vec<u8>, Vec<ValidatorIndex>)>> {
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
        let Some((_, routes)) = &mut self.routes else { return };
        for broadcast in &mut self.broadcasts {
            if broadcast.get_retry_time(self.block_interval, self.round_trip).is_none_or(|time| time > now) {
                continue;
            }
            let attempt = broadcast.next_attempt.take();
            if attempt == Some(Attempt::Direct) && !lacks_quorum(broadcast.topic) {
                continue;
            }
            // A member that has moved since this attempt started has not tried its new relay yet.
            let members: BTreeSet<_> = (broadcast.list_pending_members())
                .filter(|&(member, relay)| relay.is_none_or(|relay| relay == routes.get_relay(member)))
                .map(|(member, _)| member)
                .collect();
            routes.move_members(&members, &mut self.generator);
            if attempt == Some(Attempt::Rerouted) {
                broadcast.next_attempt = Some(Attempt::Direct);
                broadcast.send_bundles(now, |member| routes.get_relay(member), output);
            } else {
                broadcast.send_bundles(now, |member| member, output);
            }
        }
    }
}
