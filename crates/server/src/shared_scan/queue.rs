//! The scans of one scanner, by the position that each waits for.

use std::collections::BTreeMap;
use std::ops::Range;

use wildgate_types::Position;

use super::Subscriber;
use crate::reader::ReadState;

const MIN_PURGE_INTERVAL: usize = 256;

#[allow(clippy::vec_box, reason = "each step moves its subscribers to other groups")]
pub(super) type Subscribers = Vec<Box<Subscriber>>;

struct Group {
    /// Ascends with the time of creation.
    sequence: u64,
    subscribers: Subscribers,
}

#[derive(Default)]
pub(super) struct ScanQueue {
    groups: BTreeMap<Position, Group>,
    next_sequence: u64,
    subscriber_count: usize,
    /// No step visits a stream beyond the end of the log. Those whose client has left are removed at this count.
    purge_count: usize,
}

impl ScanQueue {
    pub fn count_subscribers(&self) -> usize {
        self.subscriber_count
    }

    pub fn insert_subscriber(&mut self, subscriber: Box<Subscriber>) {
        self.next_sequence += 1;
        let create_group = || Group { sequence: self.next_sequence, subscribers: Vec::new() };
        self.groups.entry(subscriber.scan.position).or_insert_with(create_group).subscribers.push(subscriber);
        self.subscriber_count += 1;
        if self.subscriber_count > self.purge_count {
            self.groups.retain(|_, group| {
                group.subscribers.retain(|subscriber| !subscriber.sender.is_closed());
                !group.subscribers.is_empty()
            });
            self.subscriber_count = self.groups.values().map(|group| group.subscribers.len()).sum();
            self.purge_count = 2 * self.subscriber_count + MIN_PURGE_INTERVAL;
        }
    }

    pub fn find_lowest(&self) -> Option<Position> {
        self.groups.keys().next().copied()
    }

    /// The position before `end_position` that has waited longest.
    pub fn find_oldest(&self, end_position: Position) -> Option<Position> {
        self.groups
            .range(..end_position)
            .min_by_key(|(_, group)| group.sequence)
            .map(|(&position, _)| position)
    }

    pub fn list_positions(&self, positions: Range<Position>) -> impl Iterator<Item = Position> {
        self.groups.range(positions).map(|(&position, _)| position)
    }

    /// Whether a scan that waits at `position` may have a match in that batch.
    pub fn has_candidate(&self, reader: &ReadState, position: Position) -> bool {
        let mut subscribers = self.groups.get(&position).into_iter().flat_map(|group| &group.subscribers);
        subscribers
            .any(|subscriber| reader.source.find_candidate(position, &subscriber.scan.filter) == position)
    }

    /// Removes the subscribers at `positions`, and returns those whose client has not left.
    pub fn take_subscribers(&mut self, positions: Range<Position>) -> Subscribers {
        let groups = self.groups.extract_if(positions, |_, _| true);
        let mut subscribers: Subscribers = groups.flat_map(|(_, group)| group.subscribers).collect();
        self.subscriber_count -= subscribers.len();
        subscribers.retain(|subscriber| !subscriber.sender.is_closed());
        subscribers
    }
}
