//! A member's part: accepts each entry once, and returns its reply through every relay that has delivered a copy.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use wildgate_types::{EncryptedReply, Message, MessageId, Peer, TokenBucket, ValidatorIndex, encode_value};

use crate::cipher::{Binding, Cipher};
use crate::limits::{MAX_REPLY_BYTES, OPEN_BROADCAST_COUNT, push_bounded};
use crate::topic::Topic;

/// The processes of one origin whose entries are remembered.
const MAX_SESSION_COUNT: usize = 8;
/// Entries bypass the transport's limit on messages. So a validator's have this one, per block interval and as a burst.
const ENTRIES_PER_INTERVAL: u32 = 4;
const ENTRY_BURST_COUNT: u32 = 8;

/// The sequence numbers that one process of an origin has used.
struct ReplayWindow {
    highest_id: MessageId,
    /// Bit `i` is for the number that is `i` below the highest.
    bits: u64,
    /// That of the latest `BacklogNotice`.
    notice_sequence: u64,
}

impl ReplayWindow {
    /// Also for a number below the window.
    fn contains(&self, id: MessageId) -> bool {
        let distance = self.highest_id.sequence.checked_sub(id.sequence);
        distance.is_some_and(|distance| distance >= u64::BITS.into() || self.bits >> distance & 1 == 1)
    }

    fn insert(&mut self, id: MessageId) {
        if id.sequence > self.highest_id.sequence {
            let distance = u32::try_from(id.sequence - self.highest_id.sequence).unwrap_or(u32::MAX);
            (self.highest_id, self.bits) = (id, self.bits.unbounded_shl(distance));
        }
        self.bits |= 1 << (self.highest_id.sequence - id.sequence);
    }
}

/// An entry that may get a reply.
struct Request {
    id: MessageId,
    topic: Topic,
    /// The relays that have delivered a copy.
    relays: Vec<ValidatorIndex>,
    reply: Option<EncryptedReply>,
}

#[derive(Default)]
struct OriginState {
    /// The oldest first, in both.
    windows: VecDeque<ReplayWindow>,
    requests: VecDeque<Request>,
    entries: TokenBucket,
}

pub(crate) enum EntryOutcome {
    Accepted(Box<Message>),
    /// The entry is a copy from a further relay, which gets the reply too.
    Answered(EncryptedReply),
    Dropped,
}

/// A reply for the entry with `id`.
pub(crate) struct RoutedReply {
    pub id: MessageId,
    pub relays: Vec<ValidatorIndex>,
    pub reply: EncryptedReply,
}

pub(crate) struct Member {
    entry_interval: Duration,
    origins: BTreeMap<Peer, OriginState>,
}

impl Member {
    pub fn new(block_interval: Duration) -> Self {
        Self { entry_interval: block_interval / ENTRIES_PER_INTERVAL, origins: BTreeMap::new() }
    }

    /// Later replies to `origin`'s entries are direct.
    pub fn clear_requests(&mut self, origin: Peer) {
        if let Some(state) = self.origins.get_mut(&origin) {
            state.requests = VecDeque::new();
        }
    }

    /// An invalid entry blames nobody, since either its relay or its origin may have altered it.
    pub fn accept_entry(
        &mut self,
        now: Duration,
        relay: ValidatorIndex,
        (origin, id): (Peer, MessageId),
        (prefix, suffix): (&[u8], &[u8]),
        cipher: &mut Cipher,
    ) -> EntryOutcome {
        let Some(suffix) = cipher.decrypt_bytes(origin, id, Binding::Entry { prefix }, suffix) else {
            return EntryOutcome::Dropped;
        };
        let OriginState { windows, requests, entries } = self.origins.entry(origin).or_default();
        let window_index = windows.iter().position(|window| window.highest_id.session == id.session);
        if window_index.is_some_and(|index| windows[index].contains(id)) {
            let is_new_copy = |request: &&mut Request| request.id == id && !request.relays.contains(&relay);
            let Some(request) = requests.iter_mut().find(is_new_copy) else { return EntryOutcome::Dropped };
            request.relays.push(relay);
            return request.reply.clone().map_or(EntryOutcome::Dropped, EntryOutcome::Answered);
        }
        let burst = self.entry_interval * (ENTRY_BURST_COUNT - 1);
        if matches!(origin, Peer::Validator(_)) && !entries.reserve_cost(now, self.entry_interval, burst) {
            return EntryOutcome::Dropped;
        }
        let Ok(message) = borsh::from_slice(&[prefix, &suffix].concat()) else {
            return EntryOutcome::Dropped;
        };
        let Some(topic) = Topic::from_broadcast(origin, &message) else { return EntryOutcome::Dropped };
        let window_index = window_index.unwrap_or_else(|| {
            push_bounded(
                windows,
                MAX_SESSION_COUNT,
                ReplayWindow { highest_id: id, bits: 0, notice_sequence: 0 },
            );
            windows.len() - 1
        });
        let window = &mut windows[window_index];
        window.insert(id);
        if topic == Topic::BacklogNotice {
            if id.sequence < window.notice_sequence {
                return EntryOutcome::Dropped;
            }
            window.notice_sequence = id.sequence;
        }
        push_bounded(requests, OPEN_BROADCAST_COUNT, Request { id, topic, relays: vec![relay], reply: None });
        EntryOutcome::Accepted(Box::new(message))
    }

    /// `sender` has sent `message` without relays, so the reply to it uses none.
    pub fn record_direct_message(&mut self, sender: Peer, message: &Message) {
        if let Some(topic) = Topic::from_broadcast(sender, message)
            && let Some(state) = self.origins.get_mut(&sender)
        {
            state.requests.retain(|request| request.topic != topic || request.reply.is_some());
        }
    }

    /// `None` unless `message` is the first reply to an entry of `origin`.
    pub fn route_reply(
        &mut self,
        origin: Peer,
        message: &Message,
        cipher: &mut Cipher,
    ) -> Option<RoutedReply> {
        let mut requests = self.origins.get_mut(&origin)?.requests.iter_mut().rev();
        let request = requests
            .find(|request| request.topic.is_answered_by(message))
            .filter(|request| request.reply.is_none())?;
        let bytes = Some(encode_value(message)).filter(|bytes| bytes.len() <= MAX_REPLY_BYTES)?;
        let id = cipher.allocate_id();
        let ciphertext = cipher.encrypt_bytes(origin, id, Binding::Reply { entry_id: request.id }, &bytes)?;
        let reply = request.reply.insert(EncryptedReply { id, ciphertext }).clone();
        Some(RoutedReply { id: request.id, relays: request.relays.clone(), reply })
    }
}
