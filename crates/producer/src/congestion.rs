//! The extra time that a leader gets while commits are slow.
//!
//! On saturated cores a probe often passes the queues that a block waits in, so the base timeout is too short.
//! A view's congestion margin is fixed when it starts, so no leader can raise its own.

use std::time::Duration;

use crate::round_timeout::RoundTimeout;

/// A commit latency of up to this many block intervals shows a quiet machine.
const FREE_LATENCY_FACTOR: f64 = 3.0;
/// The congestion margin is this share of the mean latency above that,
const MARGIN_FACTOR: f64 = 0.7;
/// to which a commit contributes at most this much.
const MAX_EXCESS: Duration = Duration::from_millis(300);
/// Of the latest commit in the mean.
const SAMPLE_WEIGHT: f64 = 0.0625;

#[derive(Default)]
pub struct Congestion {
    mean_latency: Duration,
}

impl Congestion {
    /// `latency` is that of a commit's oldest record, and `block_interval` the configured one.
    pub fn record_commit(&mut self, latency: Duration, block_interval: Duration) {
        let sample = latency.min(block_interval.mul_f64(FREE_LATENCY_FACTOR) + MAX_EXCESS);
        self.mean_latency = self.mean_latency.mul_f64(1.0 - SAMPLE_WEIGHT) + sample.mul_f64(SAMPLE_WEIGHT);
    }

    pub fn compute_round_timeout(&self, block_interval: Duration) -> RoundTimeout {
        RoundTimeout::new(block_interval, self.mean_latency)
    }

    /// The excess of `base_timeout` over `block_interval` does not count, since each deadline has it at least once.
    pub fn compute_margin(&self, block_interval: Duration, base_timeout: Duration) -> Duration {
        self.mean_latency
            .saturating_sub(block_interval.mul_f64(FREE_LATENCY_FACTOR - 1.0) + base_timeout)
            .mul_f64(MARGIN_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(30);

    fn measure_margin_ms(latency_ms: u64, commit_count: usize) -> u128 {
        let mut congestion = Congestion::default();
        (0..commit_count).for_each(|_| congestion.record_commit(Duration::from_millis(latency_ms), INTERVAL));
        congestion.compute_margin(INTERVAL, INTERVAL).as_millis()
    }

    #[test]
    fn only_many_slow_commits_give_a_congestion_margin_and_it_is_bounded() {
        assert_eq!(measure_margin_ms(90, 200), 0);
        assert_eq!(measure_margin_ms(60_000, 3), 0);
        assert_eq!(measure_margin_ms(190, 200), 69);
        assert_eq!(measure_margin_ms(60_000, 200), 209);
    }

    #[test]
    fn raised_base_timeout_counts_once_against_the_congestion_margin() {
        let congestion = Congestion { mean_latency: 3 * INTERVAL + Duration::from_millis(200) };
        let margins = [0, 100, 300].map(|excess_ms| {
            congestion.compute_margin(INTERVAL, INTERVAL + Duration::from_millis(excess_ms)).as_millis()
        });
        assert_eq!(margins, [140, 70, 0]);
    }
}
