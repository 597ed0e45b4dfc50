//! The base timeout: the unit of a producer's deadlines.
//!
//! Only probes and failed turns raise it. The time that a leader takes can lower it, but never raise it.

use std::time::Duration;

/// In probe times. A block takes about two: the leader's fsync and sends, and the voters' fsyncs and replies.
const PROBE_FACTOR: f64 = 2.5;
/// A machine that was busy a moment ago will be busy again, so the longest probe time decays with this half-life.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(2);
/// A longer probe shows an outage or a slow network, and counts only until the next one.
const MAX_PEAK: Duration = Duration::from_millis(100);

/// A few hostile leaders in a row are normal, so the backoff starts above this count of recent failed turns.
const FREE_FAILURE_COUNT: f64 = 3.5;
/// Each further one adds a quarter, up to this much, so the backoff grows with the root of the time that turns fail.
const MAX_BACKOFF_STEP: Duration = Duration::from_millis(500);
/// Of that count with each commit, and of the backoff with each early one.
const DECAY_PER_COMMIT: f64 = 0.9;

pub(crate) struct BaseTimeout {
    minimum: Duration,
    latest_probe: Duration,
    peak_probe: Duration,
    /// When `peak_probe` was last updated.
    peak_time: Duration,
    failure_count: f64,
    backoff: Duration,
}

impl BaseTimeout {
    /// `minimum` is the configured block interval.
    pub fn new(minimum: Duration) -> Self {
        let zero = Duration::ZERO;
        Self {
            minimum,
            latest_probe: zero,
            peak_probe: zero,
            peak_time: zero,
            failure_count: 0.0,
            backoff: zero,
        }
    }

    pub fn get_minimum(&self) -> Duration {
        self.minimum
    }

    /// Without the backoff. It is the longest block interval that the producer expects.
    pub fn get_measured_value(&self) -> Duration {
        self.latest_probe.max(self.peak_probe).mul_f64(PROBE_FACTOR).max(self.minimum)
    }

    pub fn get_value(&self) -> Duration {
        self.get_measured_value().max(self.backoff)
    }

    /// With `is_repeated`, the probe left before the last one was answered, so it measures the same delay again.
    pub fn record_probe(&mut self, now: Duration, duration: Duration, is_repeated: bool) {
        let decay = 0.5_f64.powf((now - self.peak_time).div_duration_f64(PEAK_HALF_LIFE));
        let earlier_peak = if is_repeated { Duration::ZERO } else { self.peak_probe.mul_f64(decay) };
        (self.peak_probe, self.peak_time) = (earlier_peak.max(duration.min(MAX_PEAK)), now);
        self.latest_probe = duration;
    }

    /// A leader has missed its deadline.
    pub fn record_failure(&mut self) {
        self.failure_count += 1.0;
        if self.failure_count > FREE_FAILURE_COUNT {
            self.backoff = self.get_value() + MAX_BACKOFF_STEP.min(self.get_value() / 4);
        }
    }

    /// A commit `is_early` if it would also have been on time with a lower backoff.
    pub fn record_commit(&mut self, is_early: bool) {
        self.failure_count *= DECAY_PER_COMMIT;
        if is_early {
            self.backoff = self.backoff.mul_f64(DECAY_PER_COMMIT);
        }
    }
}
