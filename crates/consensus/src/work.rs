//! The batches that producers have announced and that are not yet committed.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::limits::MAX_BATCH_PAYLOAD_BYTES;
use wildgate_types::{Announcement, BatchNumber, ProducerId, compute_transfer_time};

use crate::batch_pool::MAX_PENDING_BATCH_COUNT;
use crate::chain::ChainState;

/// A smaller backlog delays a view's first proposal by less than that deadline's own slack.
const MIN_BULK_PAYLOAD_BYTES: usize = 1 << 20;

/// The time that a leader earns for each committed batch, besides its transfer time.
const BATCH_CREDIT: Duration = Duration::from_millis(1);
/// Other producers' batches cannot postpone a deadline by more than this.
const MAX_CREDIT: Duration = Duration::from_secs(10);

struct AnnouncedBatch {
    time: Duration,
    initial_credit: Duration,
    payload_size: usize,
}

#[derive(Default)]
pub(crate) struct PendingWork {
    streams: BTreeMap<ProducerId, BTreeMap<BatchNumber, AnnouncedBatch>>,
    /// The total time earned by committing batches, so that a backlog does not depose an honest leader.
    credit: Duration,
    view_initial_credit: Duration,
    /// Whether the peers are on this machine, where a small backlog takes no time to transfer.
    pub is_local: bool,
}

impl PendingWork {
    pub fn insert_announcement(
        &mut self,
        now: Duration,
        chain: &ChainState,
        producer: ProducerId,
        announcement: Announcement,
    ) {
        let stream = self.streams.entry(producer).or_default();
        if announcement.number >= chain.get_cursor(producer).next && stream.len() < MAX_PENDING_BATCH_COUNT {
            let payload_size = announcement.payload_size as usize;
            let time = now.saturating_sub(Duration::from_micros(announcement.age_us.into()));
            stream.entry(announcement.number).or_insert(AnnouncedBatch {
                time,
                initial_credit: self.credit,
                payload_size,
            });
        }
    }

    /// A producer that is gone cannot send its batches to a new leader, so they no longer count.
    pub fn remove_producer(&mut self, producer: ProducerId) {
        self.streams.remove(&producer);
    }

    pub fn remove_committed(&mut self, chain: &ChainState) {
        for producer in self.streams.keys().copied().collect::<Vec<_>>() {
            self.remove_batches_below(producer, chain.get_cursor(producer).next);
        }
    }

    /// Returns whether any batch was pending.
    pub fn remove_batches_below(&mut self, producer: ProducerId, next: BatchNumber) -> bool {
        let Some(stream) = self.streams.get_mut(&producer) else { return false };
        let previous_credit = self.credit;
        for (_, batch) in stream.extract_if(..next, |_, _| true) {
            self.credit += BATCH_CREDIT + compute_transfer_time(batch.payload_size);
        }
        self.credit > previous_credit
    }

    pub fn is_empty(&self) -> bool {
        self.list_batches().next().is_none()
    }

    pub fn start_view(&mut self) {
        self.view_initial_credit = self.credit;
    }

    /// What the current leader has earned since the oldest batch was announced. A backlog from earlier
    /// views would otherwise have to commit at once, however steadily it drains.
    pub fn get_view_credit(&self) -> Duration {
        let oldest = self.find_oldest_batch();
        let initial_credit =
            oldest.map_or(self.credit, |batch| batch.initial_credit.max(self.view_initial_credit));
        (self.credit - initial_credit).min(MAX_CREDIT)
    }

    /// Whether any producer has announced the batch `get_next_number` gives for it, or a later one.
    pub fn has_batch_from(&self, get_next_number: impl Fn(ProducerId) -> BatchNumber) -> bool {
        self.find_earliest_time_from(get_next_number).is_some()
    }

    fn find_earliest_time_from(
        &self,
        get_next_number: impl Fn(ProducerId) -> BatchNumber,
    ) -> Option<Duration> {
        let unproposed = self
            .streams
            .iter()
            .filter_map(|(&producer, stream)| stream.range(get_next_number(producer)..).next());
        unproposed.map(|(_, batch)| batch.time).min()
    }

    /// When the oldest batch is due, if batches get `allowance` plus their transfer time from `start_time`.
    pub fn get_deadline(&self, start_time: Duration, allowance: Duration) -> Option<Duration> {
        let oldest = self.find_oldest_batch()?;
        let credit = (self.credit - oldest.initial_credit).min(MAX_CREDIT);
        Some((oldest.time + credit).max(start_time) + allowance + self.compute_backlog_time())
    }

    /// When the leader should have the oldest batch that it has not yet proposed.
    pub fn get_delivery_time(
        &self,
        start_time: Duration,
        allowance: Duration,
        get_next_number: impl Fn(ProducerId) -> BatchNumber,
    ) -> Option<Duration> {
        let earliest_time = self.find_earliest_time_from(get_next_number)?;
        Some(earliest_time.max(start_time) + allowance + self.compute_backlog_time())
    }

    /// The time that a new leader needs to receive a large backlog, which producers send all at once.
    pub fn compute_handover_time(&self) -> Duration {
        compute_transfer_time(self.sum_backlog_bytes().saturating_sub(MIN_BULK_PAYLOAD_BYTES))
    }

    fn compute_backlog_time(&self) -> Duration {
        if self.is_local {
            self.compute_handover_time()
        } else {
            compute_transfer_time(self.sum_backlog_bytes())
        }
    }

    fn sum_backlog_bytes(&self) -> usize {
        let payload_bytes: usize = self.list_batches().map(|batch| batch.payload_size).sum();
        payload_bytes.min(MAX_BATCH_PAYLOAD_BYTES)
    }

    fn find_oldest_batch(&self) -> Option<&AnnouncedBatch> {
        self.list_batches().min_by_key(|batch| batch.time)
    }

    fn list_batches(&self) -> impl Iterator<Item = &AnnouncedBatch> {
        self.streams.values().flat_map(BTreeMap::values)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_earns_time_only_for_the_backlog_that_it_commits() {
        let (producer, mut work) = (ProducerId(0), PendingWork::default());
        let get_number = |sequence| BatchNumber { sequence, ..BatchNumber::default() };
        let create_batch = |sequence| {
            let batch = AnnouncedBatch {
                time: Duration::ZERO,
                initial_credit: Duration::ZERO,
                payload_size: 1_000_000,
            };
            (get_number(sequence), batch)
        };
        work.streams.insert(producer, (0..4).map(create_batch).collect());
        work.remove_batches_below(producer, get_number(1));
        work.start_view();
        assert_eq!(work.get_view_credit(), Duration::ZERO);
        work.remove_batches_below(producer, get_number(3));
        assert_eq!(work.get_view_credit(), 2 * (BATCH_CREDIT + compute_transfer_time(1_000_000)));
    }
}
