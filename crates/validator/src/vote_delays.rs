//! The recent times from reading a proposal to sending its vote, for `/metrics`.

use std::time::Duration;

const SAMPLE_COUNT: usize = 15;

#[derive(Default)]
pub(crate) struct VoteDelays {
    microseconds: [u32; SAMPLE_COUNT],
    vote_count: usize,
}

impl VoteDelays {
    pub fn record_delay(&mut self, delay: Duration) {
        self.microseconds[self.vote_count % SAMPLE_COUNT] = delay.as_micros().try_into().unwrap_or(u32::MAX);
        self.vote_count += 1;
    }

    /// Zero before the first vote.
    pub fn compute_median(&self) -> Duration {
        let mut samples = self.microseconds[..self.vote_count.min(SAMPLE_COUNT)].to_vec();
        samples.sort_unstable();
        Duration::from_micros(samples.get(samples.len() / 2).copied().unwrap_or(0).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn median_covers_only_the_recorded_and_recent_votes() {
        let mut delays = VoteDelays::default();
        assert_eq!(delays.compute_median(), Duration::ZERO);
        for (range, expected_ms) in [(1..=3, 2), (4..=100, 93)] {
            range.for_each(|delay_ms| delays.record_delay(Duration::from_millis(delay_ms)));
            assert_eq!(delays.compute_median(), Duration::from_millis(expected_ms));
        }
    }
}
