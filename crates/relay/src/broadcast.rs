//! One broadcast of an origin, until its members have replied.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use wildgate_consensus::Envelope;
use wildgate_types::{
    Blob, EncryptedReply, Message, MessageId, RelayMessage, ValidatorIndex, compute_transfer_time,
};

use crate::cipher::{Binding, Cipher};
use crate::routes::Routes;
use crate::topic::Topic;

/// The variants of `Attempt`.
pub(crate) const RETRY_COUNT: f64 = 2.0;
/// In block intervals: the bounds of the retry timeout, without the network's part.
pub(crate) const MIN_RETRY_FACTOR: f64 = 0.5;
const MAX_RETRY_FACTOR: f64 = 2.0;
/// Between those bounds, the retry timeout is this multiple of the time in which a third of the members have replied.
/// The honest members of honest relays are more than that, so hostile validators seldom can lengthen it.
const REPLY_TIME_FACTOR: u32 = 2;
const TIMED_MEMBER_DIVISOR: usize = 3;
/// A message and its reply take two round trips, and a connection that was idle takes a further one.
const ROUND_TRIP_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    /// Through another relay.
    Rerouted,
    /// Each member is its own relay.
    Direct,
}

/// A member without a reply.
struct PendingMember {
    suffix: Blob,
    /// The relays that have been sent `suffix` and have delivered no reply.
    relays: Vec<ValidatorIndex>,
    /// That of the latest attempt.
    latest_relay: ValidatorIndex,
}

pub(crate) struct Broadcast {
    pub topic: Topic,
    pub id: MessageId,
    pub prefix: Blob,
    pending: BTreeMap<ValidatorIndex, PendingMember>,
    member_count: usize,
    /// The members that have replied with a deferred certificate, to which the leader may answer with a second copy.
    pub deferring_members: BTreeSet<ValidatorIndex>,
    start_time: Duration,
    /// Until the share of the members in `TIMED_MEMBER_DIVISOR` had replied.
    reply_duration: Option<Duration>,
    /// Of the latest attempt.
    send_time: Duration,
    max_bundle_bytes: usize,
    next_attempt: Option<Attempt>,
}

fn count_common_bytes(first: &[u8], second: &[u8]) -> usize {
    if second.starts_with(first) {
        return first.len();
    }
    first.iter().zip(second).take_while(|(first, second)| first == second).count()
}

/// An encoded message, and its recipients.
pub(crate) type Encoding = (Vec<u8>, Vec<ValidatorIndex>);

pub(crate) fn find_common_prefix(encodings: &[Encoding]) -> Blob {
    let prefix = (encodings.iter().map(|(bytes, _)| &bytes[..]))
        .reduce(|prefix, bytes| &prefix[..count_common_bytes(prefix, bytes)]);
    prefix.unwrap_or_default().to_vec().into()
}

impl Broadcast {
    /// It has no members yet.
    pub fn new(now: Duration, topic: Topic, id: MessageId, prefix: Blob) -> Self {
        Self {
            topic,
            id,
            prefix,
            pending: BTreeMap::new(),
            member_count: 0,
            deferring_members: BTreeSet::new(),
            start_time: now,
            reply_duration: None,
            send_time: now,
            max_bundle_bytes: 0,
            next_attempt: None,
        }
    }

    /// Makes the first attempt for the recipients of `encodings`, which start with `prefix`. No member may be added twice.
    pub fn add_members(
        &mut self,
        now: Duration,
        encodings: &[Encoding],
        routes: &Routes,
        cipher: &mut Cipher,
        output: &mut Vec<Envelope>,
    ) {
        let mut assignments = Vec::new();
        for (bytes, members) in encodings {
            for &member in members {
                let plaintext = &bytes[self.prefix.len()..];
                let Some(suffix) = cipher.encrypt_bytes(
                    member.into(),
                    self.id,
                    Binding::Entry { prefix: &self.prefix },
                    plaintext,
                ) else {
                    continue;
                };
                let latest_relay = routes.get_relay(member);
                self.pending.insert(member, PendingMember { suffix, relays: Vec::new(), latest_relay });
                assignments.push((member, latest_relay));
            }
        }
        self.member_count += assignments.len();
        self.next_attempt = self.topic.has_prompt_reply().then_some(Attempt::Rerouted);
        assignments.sort_unstable();
        self.start_attempt(now, assignments, output);
    }

    /// Makes the next attempt, and returns the members that it has moved. The second follows even unless the origin
    /// `needs_all` members: one without a block would have to fetch it, and to repair its shards.
    pub fn retry_members(
        &mut self,
        now: Duration,
        needs_all: bool,
        routes: &mut Routes,
        generator: &mut impl Rng,
        output: &mut Vec<Envelope>,
    ) -> BTreeSet<ValidatorIndex> {
        let Some(attempt) =
            self.next_attempt.take().filter(|&attempt| needs_all || attempt == Attempt::Rerouted)
        else {
            return BTreeSet::new();
        };
        let members: Vec<_> =
            self.pending.keys().copied().filter(|&member| routes.record_miss(member) || needs_all).collect();
        // A member that another broadcast has moved meanwhile has not had its time at the new relay yet.
        let has_same_relay =
            |member: &ValidatorIndex| self.pending[member].latest_relay == routes.get_relay(*member);
        let moved_members = members.iter().copied().filter(has_same_relay).collect();
        routes.move_members(&moved_members, generator);
        let get_relay = |member| if attempt == Attempt::Direct { member } else { routes.get_relay(member) };
        let assignments = members.into_iter().map(|member| (member, get_relay(member))).collect();
        self.next_attempt = (attempt == Attempt::Rerouted).then_some(Attempt::Direct);
        self.start_attempt(now, assignments, output);
        moved_members
    }

    /// Sends a copy to the new relays of those of `members` without a reply, besides the attempts. The next block would
    /// otherwise overtake this one, and each member would request it from the leader.
    pub fn follow_members(
        &mut self,
        members: &BTreeSet<ValidatorIndex>,
        routes: &Routes,
        output: &mut Vec<Envelope>,
    ) {
        let members =
            members.iter().filter(|member| self.next_attempt.is_some() && self.pending.contains_key(member));
        let assignments: Vec<_> = members.map(|&member| (member, routes.get_relay(member))).collect();
        self.send_bundles(&assignments, output);
    }

    fn start_attempt(
        &mut self,
        now: Duration,
        assignments: Vec<(ValidatorIndex, ValidatorIndex)>,
        output: &mut Vec<Envelope>,
    ) {
        (self.send_time, self.max_bundle_bytes) = (now, self.send_bundles(&assignments, output));
        for (member, relay) in assignments {
            self.pending.entry(member).and_modify(|member| member.latest_relay = relay);
        }
    }

    /// `assignments` has pending members in ascending order, each with a relay. Returns the most bytes that a relay forwards.
    fn send_bundles(
        &mut self,
        assignments: &[(ValidatorIndex, ValidatorIndex)],
        output: &mut Vec<Envelope>,
    ) -> usize {
        let (mut bundles, mut max_byte_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for &(index, relay) in assignments {
            let member = self.pending.get_mut(&index).expect("the member is pending");
            member.relays.push(relay);
            bundles.entry(relay).or_default().push((index, member.suffix.clone()));
        }
        for (relay, suffixes) in bundles {
            let byte_count = suffixes.iter().map(|(_, suffix)| self.prefix.len() + suffix.len()).sum();
            max_byte_count = max_byte_count.max(byte_count);
            let bundle = RelayMessage::Bundle { id: self.id, prefix: self.prefix.clone(), suffixes };
            output.push(Envelope { recipients: vec![relay.into()], message: Message::Relay(bundle) });
        }
        max_byte_count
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
        let bytes = cipher.decrypt_bytes(
            (*member).into(),
            reply.id,
            Binding::Reply { entry_id: self.id },
            &reply.ciphertext,
        )?;
        let message = borsh::from_slice(&bytes).ok().filter(|reply| self.topic.is_answered_by(reply))?;
        self.pending.remove(member);
        if matches!(message, Message::DeferredCertificate(..)) {
            self.deferring_members.insert(*member);
        }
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
