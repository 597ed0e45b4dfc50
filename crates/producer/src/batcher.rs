//! Takes batches from the write queue when they are due, and keeps them in order while they are being sealed.

use std::collections::VecDeque;
use std::time::Duration;

use crate::pacer::SealPacer;
use crate::rounds::ROUND_POLL_INTERVAL;
use crate::{SealJob, SealedWrites, WriteQueue};

/// The batches that are being sealed, or that wait for the window to open.
const MAX_SEALING_BATCH_COUNT: usize = 6;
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

pub(crate) struct Batcher<Reply> {
    pub pacer: SealPacer,
    allow_forced_draws: bool,
    /// See `compute_writer_spacing`.
    spacing: Duration,
    /// For each batch that is not yet sent, how long its first request had been queued.
    queue_times: VecDeque<Duration>,
    sealed_batches: VecDeque<SealedWrites<Reply>>,
    /// The batches sent since the last commit of one, or since the last view change.
    unanswered_count: u32,
    /// When the next seal job is due, unless that takes an input.
    seal_time: Option<Duration>,
}

impl<Reply> Batcher<Reply> {
    pub fn new(block_interval: Duration, spacing: Duration, allow_forced_draws: bool) -> Self {
        Self {
            pacer: SealPacer::new(block_interval),
            allow_forced_draws,
            spacing,
            queue_times: VecDeque::new(),
            sealed_batches: VecDeque::new(),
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
        self.sealed_batches.push_back(writes);
    }

    pub fn peek_sealed_writes(&self) -> Option<&SealedWrites<Reply>> {
        self.sealed_batches.front()
    }

    /// The next batch to send, and how long its first request had been queued.
    pub fn take_sealed_writes(&mut self) -> Option<(SealedWrites<Reply>, Duration)> {
        let writes = self.sealed_batches.pop_front()?;
        self.unanswered_count += 1;
        Some((writes, self.queue_times.pop_front().unwrap_or_default()))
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
            self.queue_times.push_back(self.pacer.record_seal(conditions.now));
            jobs.push(SealJob {
                writes: queue.take_batch(),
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
        if self.queue_times.len() >= MAX_SEALING_BATCH_COUNT {
            return None;
        }
        let is_sealing = !self.queue_times.is_empty();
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
