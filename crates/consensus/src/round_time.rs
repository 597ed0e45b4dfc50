//! Estimates the time between an honest leader's blocks while work is pending.

use std::collections::VecDeque;
use std::time::Duration;

const VIEW_SAMPLE_COUNT: usize = 8;
const MAX_GAP_COUNT: usize = 64;
const COLD_PROPOSAL_COUNT: u32 = 5;
/// On a slow or busy machine some rounds take several block intervals while the others keep pace, so a view's
/// first round and its slowest tenth count too, with these weights.
const FIRST_GAP_WEIGHT: f64 = 0.9;
const SLOW_GAP_WEIGHT: f64 = 0.6;
/// Beyond this multiple of the median, a gap is an outage.
const MAX_GAP_RATIO: u32 = 4;
pub(crate) const MAX_ESTIMATE: Duration = Duration::from_secs(2);

/// Each view contributes one sample, and the estimate is their lower quartile. Slow leaders could
/// ratchet an average up, but move this only by holding three quarters of the recent views.
#[derive(Default)]
pub(crate) struct RoundTime {
    /// The time of the view's last proposal, if it had batches and so needed a successor.
    busy_since: Option<Duration>,
    gaps: Vec<Duration>,
    view_samples: VecDeque<Duration>,
    estimate: Duration,
    /// The proposals left until the initial estimate expires.
    cold_proposal_count: u32,
}

fn find_quantile(mut samples: Vec<Duration>, divisor: usize) -> Option<Duration> {
    samples.sort_unstable();
    samples.get(samples.len() / divisor).copied()
}

impl RoundTime {
    /// `estimate` holds for the first few proposals.
    pub fn new(estimate: Duration) -> Self {
        // Otherwise a slow leader of the first view would set the estimate by itself.
        Self {
            estimate,
            cold_proposal_count: COLD_PROPOSAL_COUNT,
            view_samples: [Duration::ZERO].into(),
            ..Self::default()
        }
    }

    pub fn get_estimate(&self) -> Duration {
        self.estimate
    }

    pub fn record_proposal(&mut self, now: Duration, is_work_pending: bool) {
        if let Some(start_time) = self.busy_since
            && self.gaps.len() < MAX_GAP_COUNT
        {
            self.gaps.push(now.saturating_sub(start_time));
        }
        self.busy_since = is_work_pending.then_some(now);
        if self.cold_proposal_count == 1 {
            self.update_estimate();
        }
        self.cold_proposal_count = self.cold_proposal_count.saturating_sub(1);
    }

    pub fn finish_view(&mut self) {
        self.busy_since = None;
        // The longest gap may be an outage, which must not be a view's only sample.
        let mut gaps = std::mem::take(&mut self.gaps);
        let first_gap = gaps.first().copied().unwrap_or_default();
        gaps.sort_unstable();
        gaps.pop();
        let slow_gap = gaps.get(gaps.len() * 9 / 10).copied().unwrap_or_default();
        let Some(median) = find_quantile(gaps, 2) else { return };
        if self.view_samples.len() == VIEW_SAMPLE_COUNT {
            self.view_samples.pop_front();
        }
        let weighted_gaps = [(first_gap, FIRST_GAP_WEIGHT), (slow_gap, SLOW_GAP_WEIGHT)]
            .into_iter()
            .filter(|&(gap, _)| gap <= median * MAX_GAP_RATIO);
        self.view_samples
            .push_back(weighted_gaps.map(|(gap, weight)| gap.mul_f64(weight)).fold(median, Duration::max));
        self.update_estimate();
    }

    fn update_estimate(&mut self) {
        let quartile = find_quantile(self.view_samples.iter().copied().collect(), 4);
        self.estimate = quartile.unwrap_or_default().min(MAX_ESTIMATE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_from_view(proposal_times_ms: &[u64]) -> u128 {
        let mut round_time = RoundTime::default();
        proposal_times_ms
            .iter()
            .for_each(|&time| round_time.record_proposal(Duration::from_millis(time), true));
        round_time.finish_view();
        round_time.get_estimate().as_millis()
    }

    #[test]
    fn outage_in_the_first_view_does_not_become_the_estimate() {
        assert_eq!(estimate_from_view(&[0, 30_000]), 0);
        assert_eq!(estimate_from_view(&[0, 50, 30_000]), 50);
        assert_eq!(estimate_from_view(&[0, 30_000, 30_050]), 50);
        assert_eq!(estimate_from_view(&[0, 500, 1_000]), 500);
    }

    #[test]
    fn slow_first_round_raises_the_estimate() {
        assert_eq!(estimate_from_view(&[0, 150, 200, 250, 300]), 135);
    }
}
