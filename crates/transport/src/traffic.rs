//! Counts what a node sends.

use std::collections::BTreeMap;

use wildgate_types::Message;

use crate::framing::get_message_tag;

/// Totals of the messages of one kind that were accepted for sending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrafficCount {
    pub message_count: u64,
    pub byte_count: u64,
}

#[derive(Default)]
pub(crate) struct Traffic {
    /// By message tag, with the name of that kind.
    sent: Vec<Option<(&'static str, TrafficCount)>>,
    pub dropped_count: u64,
}

impl Traffic {
    /// `frame` is the encoding of `message`.
    pub fn record_frames(&mut self, message: &Message, frame: &[u8], sent_count: u64, dropped_count: u64) {
        let tag = get_message_tag(frame);
        if self.sent.len() <= tag {
            self.sent.resize(tag + 1, None);
        }
        let (_, count) = self.sent[tag].get_or_insert_with(|| (message.into(), TrafficCount::default()));
        count.message_count += sent_count;
        count.byte_count += sent_count * frame.len() as u64;
        self.dropped_count += dropped_count;
    }

    pub fn list_sent_counts(&self) -> BTreeMap<&'static str, TrafficCount> {
        self.sent.iter().flatten().copied().collect()
    }
}
