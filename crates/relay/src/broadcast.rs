//! One broadcast of an origin, until its members have replied.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_consensus::Envelope;
use wildgate_types::{
    Blob, EncryptedReply, Message, MessageId, RelayMessage, ValidatorIndex, compute_transfer_time,
    encode_value,
};

use crate::cipher::Cipher;
use crate::topic::Topic;

/// In block intervals: the bounds of the retry timeout, without the network's part.
const MIN_RETRY_FACTOR: f64 = 0.5;
const MAX_RETRY_FACTOR: f64 = 2.0;
/// Between those bounds, the retry timeout is this multiple of the time in which a third of the members have replied.
/// The honest members of honest relays are more than that, so hostile validators seldom can lengthen it.
const REPLY_TIME_FACTOR: u32 = 2;
const TIMED_MEMBER_DIVISOR: usize = 3;
/// A message and its reply take two round trips, and a connection that was idle takes a further one.
const ROUND_TRIP_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Attempt {
    /// Through another relay.
    Rerouted,
    /// Each member is its own relay.
    Direct,
}

/// A member without a reply.
struct PendingMember {
    suffix: Blob,
    /// The relays that have been sent `suffix` and have delivered no reply, the latest last.
    relays: Vec<ValidatorIndex>,
}

pub(crate) struct Broadcast {
    pub topic: Topic,
    pub id: MessageId,
    prefix: Blob,
    pending: BTreeMap<ValidatorIndex, PendingMember>,
    member_count: usize,
    start_time: Duration,
    /// Until the share of the members in `TIMED_MEMBER_DIVISOR` had replied.
    reply_duration: Option<Duration>,
    /// Of the latest attempt.
    send_time: Duration,
    max_bundle_bytes: usize,
    pub next_attempt: Option<Attempt>,
}

fn count_common_bytes(first: &[u8], second: &[u8]) -> usize {
    if second.starts_with(first) {
        return first.len();
    }
    first.iter().zip(second).take_while(|(first, second)| first == second).count()
}

impl Broadcast {
    /// `encodings` has each distinct message with its recipients.
    pub fn new(
        now: Duration,
        topic: Topic,
        encodings: &[(Vec<u8>, Vec<ValidatorIndex>)],
        cipher: &mut Cipher,
    ) -> Self {
        let id = cipher.allocate_id();
        let prefix = (encodings.iter().map(|(bytes, _)| &bytes[..]))
            .reduce(|prefix, bytes| &prefix[..count_common_bytes(prefix, bytes)])
            .unwrap_or_default();
        let mut pending = BTreeMap::new();
        for (bytes, members) in encodings {
            for &member in members {
                let suffix = cipher.encrypt_bytes(member.into(), id, prefix, &bytes[prefix.len()..]);
                pending.extend(suffix.map(|suffix| (member, PendingMember { suffix, relays: Vec::new() })));
            }
        }
        Self {
            topic,
            id,
            prefix: prefix.to_vec().into(),
            member_count: pending.len(),
            pending,
            start_time: now,
            reply_duration: None,
            send_time: now,
            max_bundle_bytes: 0,
            next_attempt: topic.has_prompt_reply().then_some(Attempt::Rerouted),
        }
    }

    /// The members without a reply, each with its latest relay.
    pub fn list_pending_members(&self) -> impl Iterator<Item = (ValidatorIndex, Option<ValidatorIndex>)> {
        self.pending.iter().map(|(&index, member)| (index, member.relays.last().copied()))
    }

    /// Sends the message of each member without a reply to the relay that `get_relay` gives for it.
    pub fn send_bundles(
        &mut self,
        now: Duration,
        get_relay: impl Fn(ValidatorIndex) -> ValidatorIndex,
        output: &mut Vec<Envelope>,
    ) {
        let mut bundles = BTreeMap::<_, Vec<_>>::new();
        for (&index, member) in &mut self.pending {
            let relay = get_relay(index);
            member.relays.push(relay);
            bundles.entry(relay).or_default().push((index, member.suffix.clone()));
        }
        (self.send_time, self.max_bundle_bytes) = (now, 0);
        for (relay, suffixes) in bundles {
            let byte_count = suffixes.iter().map(|(_, suffix)| self.prefix.len() + suffix.len()).sum();
            self.max_bundle_bytes = self.max_bundle_bytes.max(byte_count);
            let bundle = RelayMessage::Bundle { id: self.id, prefix: self.prefix.clone(), suffixes };
            output.push(Envelope { recipients: vec![relay.into()], message: Message::Relay(bundle) });
        }
    }

    /// Returns `member`'s first valid reply. Each copy that a relay was sent lets it cause one decryption.
    pub fn accept_reply(
        &mut self,
        now: Duration,
        relay: ValidatorIndex,
        (member, reply): &(ValidatorIndex, EncryptedReply),
        cipher: &mut Cipher,
    ) -> Option<Message> {
        let relays = &mut self.pending.get_mut(member)?.relays;
        relays.remove(relays.iter().position(|&index| index == relay)?);
        let bytes =
            cipher.decrypt_bytes((*member).into(), reply.id, &encode_value(&self.id), &reply.ciphertext)?;
        let message =
            borsh::from_slice(&bytes).ok().filter(|reply| Topic::from_reply(reply) == Some(self.topic))?;
        self.pending.remove(member);
        if (self.member_count - self.pending.len()) * TIMED_MEMBER_DIVISOR >= self.member_count {
            self.reply_duration.get_or_insert(now - self.start_time);
        }
        self.next_attempt.take_if(|_| self.pending.is_empty());
        Some(message)
    }

    /// When `next_attempt` is due.
    pub fn get_retry_time(&self, block_interval: Duration, round_trip: Duration) -> Option<Duration> {
        self.next_attempt?;
        let timeout = self.reply_duration.map_or(Duration::MAX, |duration| duration * REPLY_TIME_FACTOR);
        let timeout =
            timeout.clamp(block_interval.mul_f64(MIN_RETRY_FACTOR), block_interval.mul_f64(MAX_RETRY_FACTOR));
        Some(
            self.send_time
                + timeout
                + round_trip * ROUND_TRIP_COUNT
                + compute_transfer_time(self.max_bundle_bytes),
        )
    }
}
