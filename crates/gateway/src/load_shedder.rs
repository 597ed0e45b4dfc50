//! Refuses new writes before they are parsed, while they arrive faster than this gateway or the validators take them.
//! See `journal/load-shedding.md`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wildgate_client::{Client, SharedReceipt};
use wildgate_types::TokenBucket;

use crate::queue_limit::{QueueExcess, QueueLimit, QueueState};
use crate::refused_keys::RefusedKeys;

/// An overloaded thread admits writes at 2 MB/s, so that refusals cannot take all of its time.
const RESERVED_TIME_PER_BYTE: Duration = Duration::from_nanos(500);
const RESERVED_BURST: Duration = Duration::from_millis(250);
/// A request costs about as much CPU time as this many bytes of records.
const REQUEST_COST_BYTES: usize = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Overload {
    #[error("the gateway is overloaded: requests arrive faster than it parses them")]
    Intake,
    #[error(transparent)]
    Queue(#[from] QueueExcess),
}

#[derive(Default)]
struct ShedderState {
    queue_limit: QueueLimit,
    reserve: TokenBucket,
    refused_keys: RefusedKeys,
}

impl ShedderState {
    fn reserve_bytes(&mut self, now: Duration, byte_count: usize) -> bool {
        let cost = RESERVED_TIME_PER_BYTE * (byte_count + REQUEST_COST_BYTES) as u32;
        self.reserve.reserve_cost(now, cost, RESERVED_BURST)
    }
}

pub(crate) struct LoadShedder {
    start_time: Instant,
    state: Mutex<ShedderState>,
}

impl LoadShedder {
    pub fn new() -> Self {
        Self { start_time: Instant::now(), state: Mutex::default() }
    }

    /// Call it on the HTTP thread of a write with `byte_count` bytes.
    pub fn check_write(&self, client: &Client, key: Option<&str>, byte_count: usize) -> Result<(), Overload> {
        let queue = QueueState {
            queued_bytes: client.get_queued_bytes(),
            has_maximum_window: client.get_status().has_maximum_window,
        };
        let mut state = self.state.lock();
        let now = self.start_time.elapsed();
        state.queue_limit.check_queue(now, queue)?;
        let is_admitted = !wildgate_http::is_thread_overloaded()
            || state.refused_keys.waive_refusal(now, key)
            || state.reserve_bytes(now, byte_count);
        is_admitted.then_some(()).ok_or(Overload::Intake)
    }

    /// Call it in the order of the write queue.
    pub fn record_admission(&self, byte_count: usize, receipt: &SharedReceipt) {
        self.state.lock().queue_limit.record_admission(
            self.start_time.elapsed(),
            byte_count,
            receipt.clone(),
        );
    }

    /// Call it for each new write that gets 429, and not for the retry of a known key.
    pub fn record_refusal(&self, key: Option<&str>, byte_count: usize) {
        let mut state = self.state.lock();
        state.queue_limit.record_arrival(self.start_time.elapsed(), byte_count);
        key.into_iter().for_each(|key| state.refused_keys.insert_key(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_admits_two_megabytes_per_second() {
        let mut state = ShedderState::default();
        let is_admitted = |&time_us: &u64| state.reserve_bytes(Duration::from_micros(time_us), 9_000);
        assert_eq!((0..10_000_000).step_by(100).filter(is_admitted).count(), 2_050);
    }
}
