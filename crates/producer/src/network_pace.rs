//! The block interval that the validators' machines allow now. All of a producer's timers are multiples of it.
//!
//! It is the median of all validators' reports, so hostile ones keep it within the range of the honest ones.

use std::time::Duration;

use wildgate_types::ValidatorIndex;

pub(crate) struct NetworkPace {
    min_interval: Duration,
    /// By validator.
    intervals: Vec<Duration>,
}

impl NetworkPace {
    pub fn new(validator_count: usize, min_interval: Duration) -> Self {
        Self { min_interval, intervals: vec![min_interval; validator_count] }
    }

    /// Returns the resulting block interval.
    pub fn record_interval(&mut self, validator: ValidatorIndex, interval: Duration) -> Duration {
        self.intervals[validator.to_usize()] = interval.max(self.min_interval);
        let median_index = self.intervals.len() / 2;
        *self.intervals.clone().select_nth_unstable(median_index).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(30);

    #[test]
    fn a_third_of_the_validators_can_neither_raise_nor_lower_the_interval() {
        let mut pace = NetworkPace::new(100, INTERVAL);
        let mut report = |indexes: std::ops::Range<u16>, interval| {
            indexes.map(|index| pace.record_interval(ValidatorIndex(index), interval)).last()
        };
        assert_eq!(report(0..33, Duration::MAX), Some(INTERVAL));
        assert_eq!(report(33..100, 3 * INTERVAL), Some(3 * INTERVAL));
        assert_eq!(report(0..33, Duration::ZERO), Some(3 * INTERVAL));
        assert_eq!(report(33..100, Duration::ZERO), Some(INTERVAL));
    }
}
