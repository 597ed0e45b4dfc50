//! A relay's part: sends each member its entry of a bundle, and collects the replies into lists.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use wildgate_consensus::Envelope;
use wildgate_types::limits::{MAX_RELAY_GROUP_SIZE, MAX_RELAYED_MESSAGE_BYTES};
use wildgate_types::{Blob, EncryptedReply, Message, MessageId, Peer, RelayMessage, ValidatorIndex};

use crate::limits::{MAX_REPLY_BYTES, OPEN_BROADCAST_COUNT, TAG_BYTES, push_bounded};

/// An incomplete list leaves this fraction of the block interval after its first reply. The delay doubles with each list
/// of a bundle, which bounds their count. With 16, a leader of 1,000 got 80 lists per block instead of one per relay.
const LIST_DELAY_DIVISOR: u32 = 8;

/// The replies for one broadcast.
struct Collection {
    id: MessageId,
    awaited_members: BTreeSet<ValidatorIndex>,
    replies: Vec<(ValidatorIndex, EncryptedReply)>,
    list_delay: Duration,
    /// Set while there are `replies`.
    send_time: Option<Duration>,
}

impl Collection {
    fn take_list(&mut self, origin: Peer) -> Envelope {
        (self.send_time, self.list_delay) = (None, self.list_delay.saturating_mul(2));
        let list = RelayMessage::ReplyList { id: self.id, replies: std::mem::take(&mut self.replies) };
        Envelope { recipients: vec![origin], message: Message::Relay(list) }
    }
}

pub(crate) struct Bundle {
    pub origin: Peer,
    pub id: MessageId,
    pub prefix: Blob,
    pub suffixes: Vec<(ValidatorIndex, Blob)>,
}

impl Bundle {
    /// Whether the bundle has at most one small entry for each validator.
    pub fn is_well_formed(&self, validator_count: usize) -> bool {
        let is_valid = |(member, suffix): &(ValidatorIndex, Blob)| {
            member.to_usize() < validator_count
                && self.prefix.len() + suffix.len() <= MAX_RELAYED_MESSAGE_BYTES + TAG_BYTES
        };
        self.suffixes.iter().all(is_valid) && self.suffixes.is_sorted_by(|first, second| first.0 < second.0)
    }
}

pub(crate) struct Forwarder {
    first_list_delay: Duration,
    /// By origin, the oldest first.
    collections: BTreeMap<Peer, VecDeque<Collection>>,
}

impl Forwarder {
    pub fn new(block_interval: Duration) -> Self {
        Self { first_list_delay: block_interval / LIST_DELAY_DIVISOR, collections: BTreeMap::new() }
    }

    pub fn retain_origins(&mut self, is_active: impl Fn(Peer) -> bool) {
        self.collections.retain(|&origin, _| is_active(origin));
    }

    /// `identity` has handled its own entry.
    pub fn forward_bundle(
        &mut self,
        identity: Peer,
        Bundle { origin, id, prefix, suffixes }: Bundle,
        output: &mut Vec<Envelope>,
    ) {
        let collections = self.collections.entry(origin).or_default();
        let index = collections.iter().position(|collection| collection.id == id).unwrap_or_else(|| {
            let (awaited_members, replies, list_delay) = (BTreeSet::new(), Vec::new(), self.first_list_delay);
            push_bounded(
                collections,
                OPEN_BROADCAST_COUNT,
                Collection { id, awaited_members, replies, list_delay, send_time: None },
            );
            collections.len() - 1
        });
        let collection = &mut collections[index];
        collection.list_delay = self.first_list_delay;
        for (member, suffix) in suffixes {
            collection.awaited_members.insert(member);
            if identity != member.into() {
                let entry = RelayMessage::Entry { origin, id, prefix: prefix.clone(), suffix };
                output.push(Envelope { recipients: vec![member.into()], message: Message::Relay(entry) });
            }
        }
    }

    /// Returns `false` if this relay awaits no such reply.
    pub fn insert_reply(
        &mut self,
        now: Duration,
        (origin, id): (Peer, MessageId),
        (member, reply): (ValidatorIndex, EncryptedReply),
        output: &mut Vec<Envelope>,
    ) -> bool {
        let mut collections = self.collections.get_mut(&origin).into_iter().flatten();
        let Some(collection) = collections.find(|collection| collection.id == id) else { return false };
        if reply.ciphertext.len() > MAX_REPLY_BYTES + TAG_BYTES || !collection.awaited_members.remove(&member)
        {
            return false;
        }
        collection.replies.push((member, reply));
        collection.send_time.get_or_insert(now.saturating_add(collection.list_delay));
        if collection.awaited_members.is_empty() || collection.replies.len() == MAX_RELAY_GROUP_SIZE {
            output.push(collection.take_list(origin));
        }
        true
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.collections.values().flatten().filter_map(|collection| collection.send_time).min()
    }

    pub fn send_due_lists(&mut self, now: Duration, output: &mut Vec<Envelope>) {
        for (&origin, collections) in &mut self.collections {
            let due = collections
                .iter_mut()
                .filter(|collection| collection.send_time.is_some_and(|time| time <= now));
            output.extend(due.map(|collection| collection.take_list(origin)));
        }
    }
}
