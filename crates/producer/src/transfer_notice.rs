//! Decides when a producer announces its transfer timeout, repeats the notice and withdraws it.
//!
//! A notice lengthens the block interval for all producers, so it lasts only while a transfer runs, whatever the timeout.

use std::time::Duration;

use wildgate_consensus::RETRANSMISSION_INTERVAL;

/// A notice outlasts its transfer by this much, which covers the bytes in flight and the time until the next probe.
const WITHDRAWAL_DELAY: Duration = Duration::from_secs(1);
/// The commit of a batch with a shorter transfer time ends the notice without that delay.
const MIN_SLOW_TRANSFER_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(crate) struct TransferAnnouncer {
    /// Whether a view has ended during a transfer since the last commit. No notice starts otherwise.
    is_interrupted: bool,
    /// When the notice is withdrawn unless a transfer makes progress.
    end_time: Duration,
    /// Zero without a notice. It is constant within a view, since a change would reach the leader after its followers.
    announced_timeout: Duration,
    repeat_time: Duration,
}

impl TransferAnnouncer {
    /// A transfer counts as running until `transfer_end_time`.
    pub fn record_progress(&mut self, transfer_end_time: Duration) {
        self.end_time = self.end_time.max(transfer_end_time + WITHDRAWAL_DELAY);
    }

    pub fn start_view(&mut self, now: Duration, is_interrupted: bool) {
        self.is_interrupted |= is_interrupted;
        self.end_time = if self.is_interrupted { now + WITHDRAWAL_DELAY } else { now };
        self.repeat_time = now;
    }

    pub fn record_commit(&mut self, transfer_time: Duration) {
        self.is_interrupted = false;
        if transfer_time < MIN_SLOW_TRANSFER_TIME {
            self.end_time = Duration::ZERO;
        }
    }

    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted
    }

    pub fn get_repeat_time(&self) -> Option<Duration> {
        (!self.announced_timeout.is_zero()).then_some(self.repeat_time)
    }

    /// The timeout of the notice that is due, if any; zero is a withdrawal. No withdrawal is due while the leader's connection
    /// `has_unsent_bytes`, since the followers would stop reporting a block interval that the leader still keeps.
    pub fn poll_notice(
        &mut self,
        now: Duration,
        timeout: Duration,
        has_unsent_bytes: bool,
    ) -> Option<Duration> {
        let is_running = now < self.end_time || (has_unsent_bytes && !self.announced_timeout.is_zero());
        let timeout = match (is_running, self.is_interrupted) {
            (true, true) => timeout,
            (true, false) => self.announced_timeout,
            (false, _) => Duration::ZERO,
        };
        if timeout == self.announced_timeout && self.get_repeat_time().is_none_or(|time| now < time) {
            return None;
        }
        (self.announced_timeout, self.repeat_time) = (timeout, now + RETRANSMISSION_INTERVAL);
        Some(timeout)
    }
}
