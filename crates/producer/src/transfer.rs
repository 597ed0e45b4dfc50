//! Postpones a leader's deadline while the oldest batch is on its way to the leader, or from it to the voters.
//!
//! No rate is assumed. A view that ends during a transfer gives the next one twice that transfer's time. A leader can
//! therefore not extend its own view by reading or sending slowly. A repeated copy is no transfer: copies continue for as
//! long as a view lasts, so they would double each view of a partition.

use std::time::Duration;

use crate::deadline::PendingBatch;
use crate::transfer_notice::TransferAnnouncer;

/// An upload counts as running for this long after its latest progress, which covers a retransmission by TCP.
pub(crate) const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A completed upload counts as running for this share of its time more, since a change of leader would repeat all of it.
const COMPLETED_UPLOAD_FACTOR: f64 = 0.5;
/// The limit of that extension, since most of an upload's time may be an outage that has ended.
const MAX_COMPLETED_UPLOAD_EXTENSION: Duration = Duration::from_secs(5);
const GROWTH_FACTOR: u32 = 2;
/// Each commit lowers the timeout by this factor, but not below `GROWTH_FACTOR` times its own transfer's time.
const DECAY_PER_COMMIT: f64 = 0.9;

#[derive(Default)]
pub(crate) struct TransferTimer {
    timeout: Duration,
    /// The start of the view, or its latest commit.
    reset_time: Duration,
    /// Of the first transfer since then, plus the pauses between transfers.
    start_time: Duration,
    /// It is in the future while a transfer counts as running.
    end_time: Duration,
    /// Like `end_time`, for the receivers of `record_unproven_progress`.
    unproven_end_time: Duration,
    /// Of the oldest batch, at the latest sample.
    unsent_bytes: usize,
    /// Whether all of the oldest batch has left for this leader.
    is_upload_complete: bool,
    pub announcer: TransferAnnouncer,
}

impl TransferTimer {
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// The transfer counts as running for `idle_timeout` from `now`.
    pub fn record_progress(&mut self, now: Duration, idle_timeout: Duration) {
        if self.end_time <= now {
            self.start_time += now - self.end_time;
        }
        self.end_time = self.end_time.max(now + idle_timeout);
        self.announcer.record_progress(self.end_time);
    }

    /// At most `f` validators claim to be receiving. A certificate may need their votes, and their claims may be false,
    /// so they extend the proven transfer by at most its own time, and add nothing to the timeout.
    pub fn record_unproven_progress(&mut self, now: Duration, idle_timeout: Duration) {
        self.unproven_end_time = (now + idle_timeout).min(self.end_time + (self.end_time - self.start_time));
        self.announcer.record_progress(self.unproven_end_time);
    }

    pub fn get_end_time(&self) -> Duration {
        self.end_time.max(self.unproven_end_time)
    }

    pub fn record_unsent_bytes(&mut self, now: Duration, unsent_bytes: usize) {
        if self.is_upload_complete {
            return;
        }
        match (std::mem::replace(&mut self.unsent_bytes, unsent_bytes), unsent_bytes) {
            (0, 0) => {}
            (_, 0) => {
                let end_time = self.end_time.min(now);
                let extension = (end_time - self.start_time).mul_f64(COMPLETED_UPLOAD_FACTOR);
                self.end_time = end_time + extension.min(MAX_COMPLETED_UPLOAD_EXTENSION);
                self.is_upload_complete = true;
            }
            (previous, _) if previous == 0 || unsent_bytes < previous => {
                self.record_progress(now, UPLOAD_IDLE_TIMEOUT)
            }
            _ => {}
        }
    }

    /// `batch` as if it had arrived at the end of its transfer.
    pub fn postpone_batch(&self, batch: PendingBatch) -> PendingBatch {
        let latest_time = batch.start_time.max(self.reset_time) + self.timeout;
        PendingBatch { start_time: self.get_end_time().clamp(batch.start_time, latest_time), ..batch }
    }

    pub fn start_view(&mut self, now: Duration) {
        let is_interrupted = now < self.get_end_time();
        let min_timeout = if is_interrupted { self.compute_min_timeout(now) } else { Duration::ZERO };
        self.announcer.start_view(now, is_interrupted);
        self.reset_transfer(now, self.timeout.max(min_timeout));
    }

    pub fn record_commit(&mut self, now: Duration) {
        let timeout =
            self.compute_min_timeout(now).clamp(self.timeout.mul_f64(DECAY_PER_COMMIT), self.timeout);
        self.announcer.record_commit(self.compute_elapsed_time(now));
        self.reset_transfer(now, timeout);
    }

    fn reset_transfer(&mut self, now: Duration, timeout: Duration) {
        *self = Self { timeout, reset_time: now, announcer: self.announcer, ..Self::default() };
    }

    fn compute_elapsed_time(&self, now: Duration) -> Duration {
        self.end_time.min(now) - self.start_time
    }

    fn compute_min_timeout(&self, now: Duration) -> Duration {
        self.compute_elapsed_time(now) * GROWTH_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn completed_upload_leaves_time_for_its_commit_within_the_timeout() {
        let start_times = [10, 20].map(|timeout_s| {
            let mut timer = TransferTimer { timeout: Duration::from_secs(timeout_s), ..Default::default() };
            (0..=80).for_each(|step| {
                timer.record_unsent_bytes(Duration::from_millis(100 * step), 80 - step as usize)
            });
            timer
                .postpone_batch(PendingBatch { start_time: Duration::ZERO, backlog_bytes: 0 })
                .start_time
                .as_secs()
        });
        assert_eq!(start_times, [10, 12]);
    }
}
