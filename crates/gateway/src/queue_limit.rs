//! Bounds the time that writes wait in the write queue, before their commit latency starts.
//!
//! A write is refused only while earlier ones wait behind the producer's window. So a refusal never leaves the leader
//! without batches, and no error in the estimates can lower the commit rate. The commit latency is not an input: a slow
//! network only has more bytes in flight. See `journal/queue-limit.md`.

use std::collections::VecDeque;
use std::time::Duration;

use wildgate_client::SharedReceipt;

/// The limit is what the network commits in this time,
const MAX_QUEUE_TIME: Duration = Duration::from_millis(250);
/// and at least the largest batch. A queue of that size shows that the network is *saturated*.
const SATURATION_BYTES: usize = 4 << 20;
/// A longer queue is left to drain while writes arrive at less than this share of the capacity, as after an outage.
const MAX_DRAINING_LOAD: f64 = 0.8;
/// The time constant of the arrival rate.
const ARRIVAL_INTERVAL: Duration = Duration::from_secs(1);
/// The first commits with a full window still have the smaller blocks from before.
const WARMUP_SAMPLE_COUNT: usize = 2;
const MAX_SAMPLE_COUNT: usize = 16;
/// A sample ends with the first commit after this time.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(250);
/// A sample that takes over this multiple of the upper quartile contains a stall. The median would not do: the window
/// holds two full blocks of the three that a commit takes, so short and long samples alternate.
const STALL_FACTOR: u32 = 4;
/// The writes that are admitted within this time share one `WriteGroup`.
const GROUP_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the network is overloaded: {queued_bytes} bytes of writes wait for their commit behind those in flight; \
     the limit is now {limit_bytes}"
)]
pub(crate) struct QueueExcess {
    queued_bytes: usize,
    limit_bytes: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct QueueState {
    pub queued_bytes: usize,
    /// See `ClientStatus::has_maximum_window`.
    pub has_maximum_window: bool,
}

/// Consecutive writes, which are committed in their order.
struct WriteGroup {
    start_time: Duration,
    byte_count: usize,
    last_receipt: SharedReceipt,
}

#[derive(Default)]
struct OpenSample {
    start_time: Duration,
    committed_bytes: usize,
    has_full_queue: bool,
    /// The previous sample's `has_full_queue`. A commit empties a limited queue, and the next can follow before it has refilled.
    follows_full_queue: bool,
    /// The gateway itself then limited the commit rate.
    has_reduced_window: bool,
}

#[derive(Default)]
pub(crate) struct QueueLimit {
    uncommitted_groups: VecDeque<WriteGroup>,
    sample: OpenSample,
    /// The consecutive samples of a saturated network with the maximum window.
    saturated_count: usize,
    /// The duration and the committed bytes of the latest such samples after `WARMUP_SAMPLE_COUNT`.
    samples: VecDeque<(Duration, usize)>,
    /// In bytes per second. Without it, only the size of the write queue limits that.
    capacity: Option<f64>,
    /// The bytes per second of new writes, admitted or not, at `arrival_time`.
    arrival_rate: f64,
    arrival_time: Duration,
}

impl QueueLimit {
    pub fn record_arrival(&mut self, now: Duration, byte_count: usize) {
        let decay = (-(now - self.arrival_time).div_duration_f64(ARRIVAL_INTERVAL)).exp();
        self.arrival_rate = self.arrival_rate * decay + byte_count as f64 / ARRIVAL_INTERVAL.as_secs_f64();
        self.arrival_time = now;
    }

    /// Includes `record_arrival`.
    pub fn record_admission(&mut self, now: Duration, byte_count: usize, last_receipt: SharedReceipt) {
        self.record_arrival(now, byte_count);
        match self.uncommitted_groups.back_mut().filter(|group| now < group.start_time + GROUP_DURATION) {
            Some(group) => {
                (group.byte_count, group.last_receipt) = (group.byte_count + byte_count, last_receipt)
            }
            None => {
                self.uncommitted_groups.push_back(WriteGroup { start_time: now, byte_count, last_receipt })
            }
        }
    }

    /// Whether a new write is admitted. `now` must not decrease between any calls.
    pub fn check_queue(&mut self, now: Duration, queue: QueueState) -> Result<(), QueueExcess> {
        self.update_samples(now, queue);
        let Some(capacity) = self.capacity else { return Ok(()) };
        self.record_arrival(now, 0);
        let limit_bytes = SATURATION_BYTES.max((capacity * MAX_QUEUE_TIME.as_secs_f64()) as usize);
        if queue.queued_bytes < limit_bytes || self.arrival_rate < MAX_DRAINING_LOAD * capacity {
            return Ok(());
        }
        Err(QueueExcess { queued_bytes: queue.queued_bytes, limit_bytes })
    }

    fn update_samples(&mut self, now: Duration, queue: QueueState) {
        let earlier_bytes = self.sample.committed_bytes;
        let is_committed = |group: &mut WriteGroup| group.last_receipt.get_result().is_some();
        while let Some(group) = self.uncommitted_groups.pop_front_if(is_committed) {
            self.sample.committed_bytes += group.byte_count;
        }
        let duration = now - self.sample.start_time;
        let has_commit = self.sample.committed_bytes > earlier_bytes;
        if self.uncommitted_groups.is_empty() || (has_commit && duration >= MIN_SAMPLE_DURATION) {
            self.sample.has_reduced_window |= !queue.has_maximum_window;
            let next_sample = OpenSample {
                start_time: now,
                follows_full_queue: self.sample.has_full_queue,
                ..OpenSample::default()
            };
            let sample = std::mem::replace(&mut self.sample, next_sample);
            self.insert_sample(duration, &sample);
        }
        self.sample.has_full_queue |= queue.queued_bytes >= SATURATION_BYTES;
        self.sample.has_reduced_window |= !queue.has_maximum_window;
    }

    /// Evidence of a capacity expires as fast as it was gathered, and with the last uncommitted write.
    fn insert_sample(&mut self, duration: Duration, sample: &OpenSample) {
        let is_saturated = sample.has_full_queue || sample.follows_full_queue;
        let is_at_capacity = is_saturated && !sample.has_reduced_window;
        self.saturated_count = if is_at_capacity { self.saturated_count + 1 } else { 0 };
        if self.uncommitted_groups.is_empty() {
            self.samples.clear();
            self.saturated_count = 0;
        } else if !is_saturated {
            self.samples.pop_front();
        } else if self.saturated_count > WARMUP_SAMPLE_COUNT {
            if self.samples.len() == MAX_SAMPLE_COUNT {
                self.samples.pop_front();
            }
            self.samples.push_back((duration, sample.committed_bytes));
        }
        self.capacity = estimate_capacity(&self.samples);
    }
}

/// The bytes of `samples` over their time without stalls. The longest sample always counts as one, so a single sample
/// gives no estimate, and few give a high one.
fn estimate_capacity(samples: &VecDeque<(Duration, usize)>) -> Option<f64> {
    let mut durations: Vec<_> = samples.iter().map(|&(duration, _)| duration).collect();
    durations.sort_unstable();
    durations.pop();
    let quartile = durations[durations.len().checked_sub(1)? * 3 / 4];
    let total_time: Duration =
        durations.into_iter().filter(|&duration| duration <= STALL_FACTOR * quartile).sum();
    Some(samples.iter().map(|&(_, byte_count)| byte_count).sum::<usize>() as f64 / total_time.as_secs_f64())
}

#[cfg(test)]
mod tests;
