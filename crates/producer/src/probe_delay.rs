//! How long a probe that is due waits before it leaves.
//!
//! A leader has twice a probe's time from when the probe is due: once for the replies, and once for the votes ahead of them.
//! On a quiet machine no votes are ahead, so most of that second part comes before the probe. A view then ends no later,
//! and a round that is slightly late finishes without a probe, which costs as much CPU time as the round.
//! See `journal/delayed-probes.md`.

use std::collections::VecDeque;
use std::time::Duration;

/// The latest results, of which the shortest stands for a quiet machine.
const SAMPLE_COUNT: usize = 8;
/// The delay's share of that time. The rest is for the leader's check, fsync and report.
const DELAY_FACTOR: f64 = 0.75;

#[derive(Default)]
pub(crate) struct ProbeDelay {
    /// The newest first.
    durations: VecDeque<Duration>,
    /// When the latest probe left, and how long it had waited.
    latest_probe: (Duration, Duration),
}

impl ProbeDelay {
    pub fn record_probe(&mut self, send_time: Duration, delay: Duration) {
        self.latest_probe = (send_time, delay);
    }

    pub fn record_result(&mut self, duration: Duration) {
        self.durations.push_front(duration);
        self.durations.truncate(SAMPLE_COUNT);
    }

    /// Time on the wire uses no core, and a probe that takes longer than `min_base_timeout` besides shows no quiet machine.
    pub fn compute_value(&self, min_base_timeout: Duration, round_trip: Duration) -> Duration {
        let shortest = self.durations.iter().min().map(|duration| duration.saturating_sub(round_trip));
        shortest.filter(|&duration| duration <= min_base_timeout).unwrap_or_default().mul_f64(DELAY_FACTOR)
    }

    /// Of the probe that left at `send_time`. An earlier probe than the latest counts as one without a delay.
    pub fn get_due_time(&self, send_time: Duration) -> Duration {
        let (latest_time, delay) = self.latest_probe;
        if send_time == latest_time { send_time - delay } else { send_time }
    }
}
