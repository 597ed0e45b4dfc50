//! Takes batches from the write queue when they are due, and keeps them in order while they are being sealed.

use std::collections::VecDeque;
use std::time::Duration;

use wildgate_types::Committee;

use crate::pacer::SealPacer;
use crate::rounds::ROUND_POLL_INTERVAL;
use crate::{SealJob, SealedWrites, WriteQueue};

/// The batches that are being sealed, or that wait for the window to open.
const MAX_SEALING_BATCH_COUNT: usize = 6;
/// No further batch is sealed once the requests of those take this much.
const MAX_SEALING_BYTES: usize = 24 << 20;
/// After this many batches without a commit or a new leader, only full ones are sealed.
/// Further batches would only wait for the next leader, where each would cost every validator a check.
const MAX_UNANSWERED_BATCH_COUNT: u32 = 4;

/// What the batcher needs to know of the rest of the producer.
pub(crate) struct SealConditions {
    pub now: Duration,
    pub block_interval: Duration,
    pub has_uncommitted_batch: bool,
    /// The time until a header is needed even without records.
    pub empty_batch_delay: Option<Duration>,
}

struct UnsentBatch {
    /// How long its first request had been queued.
    queue_time: Duration,
    /// The size of its requests, which bounds that of its payload.
    request_bytes: usize,
}

pub(crate) struct Batcher<Reply> {
    pub pacer: SealPacer,
    allow_forced_draws: bool,
    /// See `compute_producer_spacing`.
    pub spacing: Duration,
    unsent_batches: VecDeque<UnsentBatch>,
    sealed_batches: VecDeque<SealedWrites<Reply>>,
    /// The running seal jobs whose results are dropped.
    discarded_job_count: usize,
    /// The batches sent since the last commit of one, or since the last view change.
    unanswered_count: u32,
    /// When the next seal job is due, unless that takes an input.
    seal_time: Option<Duration>,
}

impl<Reply> Batcher<Reply> {
    pub fn new(block_interval: Duration, spacing: Duration, committee: &Committee) -> Self {
        Self {
            pacer: SealPacer::new(block_interval),
            allow_forced_draws: committee.get_parameters().allow_forced_draws,
            spacing,
            unsent_batches: VecDeque::new(),
            sealed_batches: VecDeque::new(),
            discarded_job_count: 0,
            unanswered_count: 0,
            seal_time: None,
        }
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.seal_time
    }

    /// A batch has been committed, or the leader has changed.
    pub fn record_progress(&mut self) {
        self.unanswered_count = 0;
    }

    pub fn insert_sealed_writes(&mut self, now: Duration, writes: SealedWrites<Reply>) {
        self.pacer.record_seal_duration(now - writes.start_time);
        match self.discarded_job_count.checked_sub(1) {
            Some(job_count) => self.discarded_job_count = job_count,
            None => self.sealed_batches.push_back(writes),
        }
    }

    /// Drops every write that has left the queue and is not sent.
    pub fn discard_writes(&mut self) {
        self.discarded_job_count += self.unsent_batches.drain(..).len() - self.sealed_batches.drain(..).len();
        self.record_progress();
    }

    /// The next batch to send, and how long its first request had been queued.
    pub fn take_sealed_writes(&mut self) -> Option<(SealedWrites<Reply>, Duration)> {
        let writes = self.sealed_batches.pop_front()?;
        self.unanswered_count += 1;
        Some((writes, self.unsent_batches.pop_front().map(|batch| batch.queue_time).unwrap_or_default()))
    }

    /// Starts to seal every batch that is due. `conditions` is `None` while the window is closed.
    pub fn start_seal_jobs(
        &mut self,
        conditions: Option<SealConditions>,
        queue: &mut WriteQueue<Reply>,
        jobs: &mut Vec<SealJob<Reply>>,
    ) {
        self.seal_time = None;
        let Some(conditions) = conditions else { return };
        while let Some(time) = self.compute_seal_time(&conditions, queue) {
            if time > conditions.now {
                self.seal_time = Some(time);
                return;
            }
            let writes = queue.take_batch();
            self.unsent_batches.push_back(UnsentBatch {
                queue_time: self.pacer.record_seal(conditions.now),
                request_bytes: writes.iter().map(|write| write.byte_count).sum(),
            });
            jobs.push(SealJob {
                writes,
                releasable_round: queue.gate.get_releasable_round(),
                allow_forced_draws: self.allow_forced_draws,
                start_time: conditions.now,
            });
        }
    }

    /// `None` if the next batch waits for an input.
    fn compute_seal_time(
        &mut self,
        conditions: &SealConditions,
        queue: &WriteQueue<Reply>,
    ) -> Option<Duration> {
        let &SealConditions { now, block_interval, has_uncommitted_batch, empty_batch_delay } = conditions;
        let request_bytes: usize = self.unsent_batches.iter().map(|batch| batch.request_bytes).sum();
        if self.unsent_batches.len() >= MAX_SEALING_BATCH_COUNT || request_bytes >= MAX_SEALING_BYTES {
            return None;
        }
        let is_sealing = !self.unsent_batches.is_empty();
        if queue.is_empty() {
            let delay = empty_batch_delay.filter(|_| !is_sealing)?;
            if !delay.is_zero() {
                return Some(now + delay.min(ROUND_POLL_INTERVAL));
            }
        } else {
            self.pacer.record_queued_request(now);
        }
        if queue.has_full_batch() {
            return Some(now);
        }
        if self.unanswered_count >= MAX_UNANSWERED_BATCH_COUNT
            || (has_uncommitted_batch && !self.spacing.is_zero())
        {
            return None;
        }
        // An empty batch may decide whether a draw is late.
        let spacing = if queue.is_empty() { Duration::ZERO } else { self.spacing };
        let paced_time =
            self.pacer.compute_seal_time(now, is_sealing || has_uncommitted_batch, block_interval);
        Some(paced_time.max(self.pacer.compute_spaced_time(spacing)))
    }
}

#[cfg(test)]
mod tests {
    use wildgate_consensus::ChainState;
    use wildgate_payload::{Record, Request};
    use wildgate_types::{Digest, Parameters, generate_genesis};

    use super::*;

    #[test]
    fn fewer_batches_are_sealed_ahead_the_larger_they_are() {
        let text = format!(r#"{{"kind":"bet","data":"{}"}}"#, "x".repeat(1_000_000));
        for (record_count, expected_job_count) in [(1, MAX_SEALING_BATCH_COUNT), (8, 4), (16, 2)] {
            let parameters = Parameters::new(20, 0);
            let committee =
                Committee::new(generate_genesis(1, Digest::default(), parameters, 20, 1)).unwrap();
            let (now, block_interval) = (Duration::ZERO, Duration::from_millis(50));
            let mut batcher = Batcher::new(block_interval, Duration::ZERO, &committee);
            let mut queue = WriteQueue::new(&ChainState::new(committee.into()), 0);
            for _ in 0..8 {
                let records =
                    (0..record_count).map(|_| Record::parse_json(text.as_bytes()).unwrap()).collect();
                queue.push_request(Request { idempotency_key: None, records }, (), 0).unwrap();
            }
            let conditions =
                SealConditions { now, block_interval, has_uncommitted_batch: false, empty_batch_delay: None };
            let mut jobs = Vec::new();
            batcher.start_seal_jobs(Some(conditions), &mut queue, &mut jobs);
            assert_eq!(jobs.len(), expected_job_count, "record_count is {record_count}");
        }
    }
}
