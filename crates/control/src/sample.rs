//! One interval of a network's timeline.

use serde::{Deserialize, Serialize};

/// What was committed in one interval. Times are in milliseconds since the network became ready.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub start_ms: u64,
    pub end_ms: u64,
    pub record_count: u64,
    pub height_count: u64,
    /// From the gateway's acceptance of a request to its receipt; `None` without receipts.
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    /// Regular changes of leader, at the end of an epoch.
    pub epoch_change_count: u64,
    /// Views that ended with a timeout certificate.
    pub view_timeout_count: u64,
    pub missing_beacon_height_count: u64,
}

impl Sample {
    pub fn compute_records_per_second(&self) -> f64 {
        self.record_count as f64 * 1000.0 / (self.end_ms - self.start_ms).max(1) as f64
    }

    /// Keeps the higher latency, so that merging hides no spike.
    pub fn merge_next(self, next: Self) -> Self {
        let get_maximum = |a: Option<f64>, b| a.into_iter().chain(b).reduce(f64::max);
        Self {
            start_ms: self.start_ms,
            end_ms: next.end_ms,
            record_count: self.record_count + next.record_count,
            height_count: self.height_count + next.height_count,
            latency_p50_ms: get_maximum(self.latency_p50_ms, next.latency_p50_ms),
            latency_p99_ms: get_maximum(self.latency_p99_ms, next.latency_p99_ms),
            epoch_change_count: self.epoch_change_count + next.epoch_change_count,
            view_timeout_count: self.view_timeout_count + next.view_timeout_count,
            missing_beacon_height_count: self.missing_beacon_height_count + next.missing_beacon_height_count,
        }
    }
}
