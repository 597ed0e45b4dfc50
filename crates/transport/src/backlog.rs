//! The messages of one connection that are read ahead of the peer's limit on messages.
//!
//! A pause or a delay accumulates repeated messages for as long as it lasts. At the rate limit they would hold up the
//! current ones for a fixed share of that time, so a long backlog keeps only the newest message of each kind.

use std::collections::VecDeque;
use std::mem::discriminant;

use wildgate_types::Message;

/// No further message is read ahead from this encoded size on.
const MAX_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Backlog {
    /// Each with its encoded size.
    messages: VecDeque<(Message, usize)>,
    is_coalescing: bool,
}

impl Backlog {
    pub fn is_full(&self) -> bool {
        self.messages.iter().map(|(_, byte_count)| byte_count).sum::<usize>() >= MAX_BYTES
    }

    /// A backlog of up to `max_lossless_count` messages loses none.
    pub fn push_message(&mut self, message: Message, max_lossless_count: usize) {
        let byte_count = borsh::object_length(&message).expect("the message was decoded from a frame");
        self.messages.push_back((message, byte_count));
        self.is_coalescing |= self.messages.len() > max_lossless_count;
        if !self.is_coalescing {
            return;
        }
        for entry in std::mem::take(&mut self.messages) {
            self.messages.retain(|(older, _)| discriminant(older) != discriminant(&entry.0));
            self.messages.push_back(entry);
        }
    }

    pub fn pop_message(&mut self) -> Option<Message> {
        self.messages.pop_front().map(|(message, _)| message)
    }
}
