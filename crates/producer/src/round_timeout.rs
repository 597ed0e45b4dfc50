//! The time that a leader has for one round of votes.
//!
//! The base timeout is at least a block interval, which on scarce cores is about three rounds. A leader that got it for
//! its round too could stay that much slower than an honest one for its whole view.

use std::time::Duration;

/// The round timeout is at least this multiple of the part of the mean latency above two block intervals,
const MEASURED_ROUND_FACTOR: f64 = 1.5;
/// this share of the interval, up to which a round does not make the leader stretch the interval,
const MIN_INTERVAL_SHARE: f64 = 0.5;
/// and this much, since a delay in the scheduler does not shorten with the round.
const MIN_ROUND_TIMEOUT: Duration = Duration::from_millis(30);
/// It grows by this multiple of what probes and failed views add to the base timeout, and so reaches that timeout.
const GROWTH_FACTOR: u32 = 2;
/// To the leader and back, and two votes. That part of a commit's latency is no congestion.
pub(crate) const COMMIT_ROUND_TRIP_COUNT: u32 = 3;

/// The latency in it is fixed when a view starts, so no leader can raise its own.
#[derive(Clone, Copy, Debug)]
pub struct RoundTimeout {
    min_base_timeout: Duration,
    /// While the base timeout is `min_base_timeout`.
    min_value: Duration,
    /// The time of a commit on the wire.
    wire_time: Duration,
}

impl RoundTimeout {
    /// `mean_latency` is that of the latest commits before the view, without their time on the wire.
    pub fn new(min_base_timeout: Duration, mean_latency: Duration) -> Self {
        let min_value = (mean_latency.saturating_sub(2 * min_base_timeout).mul_f64(MEASURED_ROUND_FACTOR))
            .max(min_base_timeout.mul_f64(MIN_INTERVAL_SHARE))
            .max(MIN_ROUND_TIMEOUT);
        Self { min_base_timeout, min_value, wire_time: Duration::ZERO }
    }

    pub(crate) fn set_round_trip(&mut self, round_trip: Duration) {
        self.wire_time = round_trip * COMMIT_ROUND_TRIP_COUNT;
    }

    /// At most `base_timeout`.
    pub(crate) fn compute_value(self, base_timeout: Duration) -> Duration {
        let growth = base_timeout.saturating_sub(self.min_base_timeout) * GROWTH_FACTOR;
        base_timeout.min(self.min_value + self.wire_time + growth)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_value_ms(min_base_timeout_ms: u64, mean_latency_ms: u64, base_timeout_ms: u64) -> u128 {
        let [min_base_timeout, mean_latency, base_timeout] =
            [min_base_timeout_ms, mean_latency_ms, base_timeout_ms].map(Duration::from_millis);
        RoundTimeout::new(min_base_timeout, mean_latency).compute_value(base_timeout).as_millis()
    }

    #[test]
    fn follows_the_measured_round_between_half_an_interval_and_the_base_timeout() {
        let values = [0, 280, 300, 60_000].map(|latency_ms| compute_value_ms(120, latency_ms, 120));
        assert_eq!(values, [60, 60, 90, 120]);
    }

    #[test]
    fn is_at_least_30_ms_unless_the_base_timeout_is_shorter() {
        assert_eq!(
            [20, 30, 45].map(|interval_ms| compute_value_ms(interval_ms, 0, interval_ms)),
            [20, 30, 30]
        );
    }

    #[test]
    fn reaches_a_raised_base_timeout() {
        assert_eq!([140, 180, 5_000].map(|base_ms| compute_value_ms(120, 0, base_ms)), [100, 180, 5_000]);
    }
}
