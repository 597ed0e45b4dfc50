//! Decides when a gateway with waiting writes takes the lease from its holder. It has no IO or clock.

use std::time::Duration;

use wildgate_types::{Height, ProducerId};

use super::forwarded_writes::HolderStatus;
use crate::maintenance::FULL_COPY_COUNT;

/// For a gateway that has a full copy of the log, and so a current index.
const STANDBY_SILENCE_TIMEOUT: Duration = Duration::from_millis(700);
/// The other gateways must first fetch and index the log, so they leave the time for a standby's takeover.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1_500);
const SILENCE_TIMEOUT_PER_GATEWAY: Duration = Duration::from_millis(50);
/// The further time for a holder that commits or answers, but is unreachable, not ready or behind the chain.
const FAILURE_MARGIN: Duration = Duration::from_millis(2_500);
/// A longer interval between two calls of `advance_time` is a pause of this process, and is not the holder's fault.
const MAX_STEP: Duration = Duration::from_millis(100);

pub(super) struct TakeoverTimer {
    silence_timeout: Duration,
    /// Since the holder's last answer or commit.
    silence: Duration,
    /// Since its last answer that showed that it can save writes.
    failure_time: Duration,
    batch_count: u64,
    /// This gateway's height at that answer. A holder that is cut off from the validators stays below it.
    required_height: Height,
}

impl TakeoverTimer {
    pub fn new(gateway: ProducerId) -> Self {
        let silence_timeout = match gateway.0 {
            index if index < FULL_COPY_COUNT => STANDBY_SILENCE_TIMEOUT,
            index => SILENCE_TIMEOUT + SILENCE_TIMEOUT_PER_GATEWAY * index.into(),
        };
        let (silence, failure_time, batch_count, required_height) = Default::default();
        Self { silence_timeout, silence, failure_time, batch_count, required_height }
    }

    /// `batch_count` is that of the holder's tenure.
    pub fn advance_time(&mut self, step: Duration, batch_count: u64) {
        self.silence += step.min(MAX_STEP);
        self.failure_time += step.min(MAX_STEP);
        if std::mem::replace(&mut self.batch_count, batch_count) != batch_count {
            self.silence = Duration::ZERO;
        }
    }

    pub fn record_answer(&mut self, status: HolderStatus, own_height: Height) {
        self.silence = Duration::ZERO;
        if status.holds_lease && status.is_ready && status.height >= self.required_height {
            (self.failure_time, self.required_height) = (Duration::ZERO, own_height);
        }
    }

    pub fn is_holder_silent(&self) -> bool {
        self.silence >= self.silence_timeout
    }

    pub fn is_takeover_due(&self) -> bool {
        self.is_holder_silent() || self.failure_time >= self.silence_timeout + FAILURE_MARGIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEALTHY: HolderStatus = HolderStatus { holds_lease: true, is_ready: true, height: Height(0) };

    /// `run_step` gets the number of each step of 100 ms, and returns the holder's batch count and answer.
    fn measure_takeover_ms(
        gateway: u16,
        run_step: impl Fn(u64) -> (u64, Option<HolderStatus>),
    ) -> Option<u64> {
        let mut timer = TakeoverTimer::new(ProducerId(gateway));
        let is_due = |&step: &u64| {
            let (batch_count, answer) = run_step(step);
            timer.advance_time(MAX_STEP, batch_count);
            answer.into_iter().for_each(|status| timer.record_answer(status, Height(step)));
            timer.is_takeover_due()
        };
        (1..600).find(is_due).map(|step| step * 100)
    }

    #[test]
    fn silent_holder_is_replaced_by_a_standby_first() {
        let times = [0, 1, 2, 58].map(|gateway| measure_takeover_ms(gateway, |_| (0, None)));
        assert_eq!(times, [700, 700, 1_600, 4_400].map(Some));
    }

    #[test]
    fn holder_that_answers_keeps_the_lease_without_commits_and_while_it_lags() {
        let answer = |step: u64| HolderStatus { height: Height(step.saturating_sub(15)), ..HEALTHY };
        assert_eq!(measure_takeover_ms(1, |step| (0, Some(answer(step)))), None);
    }

    #[test]
    fn running_holder_that_saves_no_forwarded_write_is_replaced_later() {
        let full_disk = |step| HolderStatus { is_ready: false, height: Height(step), ..HEALTHY };
        assert_eq!(measure_takeover_ms(1, |step| (step, None)), Some(3_200));
        assert_eq!(measure_takeover_ms(1, |step| (0, Some(full_disk(step)))), Some(3_200));
        assert_eq!(measure_takeover_ms(1, |_| (0, Some(HEALTHY))), Some(3_300));
    }

    #[test]
    fn own_pause_does_not_count_as_silence() {
        let mut timer = TakeoverTimer::new(ProducerId(1));
        timer.advance_time(Duration::from_secs(60), 0);
        assert!(!timer.is_takeover_due());
    }
}
