//! The deadline of a producer's oldest uncommitted batch.
//!
//! An honest leader commits a record within two block intervals and one round of votes, so a batch is due after two base
//! timeouts and a round timeout. A leader earns slack by committing early and spends it while a batch is overdue. So a new
//! leader that does nothing is deposed quickly, an established one survives a pause of its machine, and none stays late
//! for long.

use std::time::Duration;

use wildgate_types::View;

use crate::round_timeout::RoundTimeout;

/// In base timeouts, besides a round timeout: from the arrival of a batch's first record.
pub(crate) const PACING_FACTOR: f64 = 2.0;
/// The same before a view's first commit. Its first blocks are not paced, but it may have started on an idle network.
const FIRST_PACING_FACTOR: f64 = 1.0;
/// In round timeouts: from the start of a view to its first certificate.
const FIRST_CERTIFICATE_FACTOR: f64 = 1.2;
/// In base timeouts: from there to its first commit.
const FIRST_COMMIT_FACTOR: f64 = 1.0;
/// Each this many uncommitted payload bytes add a round timeout,
const BYTES_PER_TIMEOUT: f64 = (1 << 20) as f64;
/// but for these, which the other factors cover.
const FREE_BYTES: usize = 256 << 10;

/// After a view's first commit, for the rest of its backlog and the fsyncs of its commit proofs.
const INITIAL_SLACK: f64 = 0.7;
/// The share of the time by which a commit is early that becomes slack.
const SLACK_GAIN: f64 = 0.25;
const MAX_SLACK: f64 = 3.0;
/// In relay delays: the slack that a view's first commits add. A new leader's handshakes and retries fill a small machine's
/// core for about five blocks, which no probe measures, and its successor would have the same work and a backlog.
const RELAY_SLACK_FACTOR: u32 = 2;
/// Each of this many commits adds an equal part. Even a leader that censors commits its predecessor's batches.
const RELAY_SLACK_COMMIT_COUNT: u32 = 3;

/// What the deadline needs to know of an uncommitted batch.
#[derive(Clone, Copy, Debug)]
pub struct PendingBatch {
    /// When its first record arrived, not counting a wait for the window or behind an earlier upload.
    pub start_time: Duration,
    /// The weighted size of the uncommitted batches when it was sent to the current leader, its own included.
    pub backlog_bytes: usize,
}

/// The state of one leader's view.
#[derive(Clone, Debug)]
pub struct CommitDeadline {
    view_start_time: Duration,
    round_timeout: RoundTimeout,
    follows_failed_view: bool,
    relay_delay: Duration,
    commit_count: u32,
    first_certificate_time: Option<Duration>,
    /// `None` before the view's first commit. It does not grow with the base timeout, which a coalition can raise.
    slack: Option<Duration>,
    /// Lateness before this time is already deducted from `slack`.
    last_commit_time: Duration,
    /// The least base timeout that would have allowed the view's first certificate and first commit.
    start_timeout: Duration,
}

impl CommitDeadline {
    pub fn new(view: View, view_start_time: Duration, round_timeout: RoundTimeout) -> Self {
        Self {
            view_start_time,
            round_timeout,
            follows_failed_view: view.attempt > 0,
            relay_delay: Duration::ZERO,
            commit_count: 0,
            first_certificate_time: None,
            slack: None,
            last_commit_time: view_start_time,
            start_timeout: Duration::ZERO,
        }
    }

    /// Allows for relays, whose retries can delay a block by `relay_delay`. Call at the view's start.
    pub fn with_relay_delay(mut self, relay_delay: Duration) -> Self {
        self.restart_view(self.view_start_time + relay_delay);
        Self { relay_delay, ..self }
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_timeout.set_round_trip(round_trip);
    }

    pub fn get_start_timeout(&self) -> Duration {
        self.start_timeout
    }

    /// Discards the time before `start_time`. Requires a view without a commit.
    pub fn restart_view(&mut self, start_time: Duration) {
        self.first_certificate_time = self.first_certificate_time.and(Some(start_time));
        (self.view_start_time, self.last_commit_time) = (start_time, start_time);
    }

    pub fn has_certificate(&self) -> bool {
        self.first_certificate_time.is_some()
    }

    pub fn has_commit(&self) -> bool {
        self.slack.is_some()
    }

    /// A block of this view has a verified certificate, from which the time for the first commit counts.
    pub fn record_certificate(&mut self, now: Duration) {
        self.first_certificate_time = Some(now.max(self.view_start_time));
    }

    /// An earlier leader has reported a commit during this view. It earns no slack, but the leader may have to propose
    /// again on that block, so it has the time of a further certificate.
    pub fn record_predecessor_commit(&mut self, now: Duration) {
        self.record_certificate(now);
    }

    /// It is `base_timeout` until the first commit after a failed view, which can leave a backlog and certificates that
    /// every voter must verify. It also is after a first certificate, since the blocks from there on may be paced.
    pub fn compute_round_timeout(&self, base_timeout: Duration) -> Duration {
        if !self.has_commit() && (self.follows_failed_view || self.has_certificate()) {
            base_timeout
        } else {
            self.round_timeout.compute_value(base_timeout)
        }
    }

    /// When `batch` starts to use up the leader's slack.
    pub fn compute_due_time(&self, batch: PendingBatch, base_timeout: Duration) -> Duration {
        self.add_timeouts(batch, base_timeout, self.compute_round_timeout(base_timeout))
    }

    /// When `batch` is later than any round timeout explains, which suggests a longer base timeout than `base_timeout`.
    pub fn compute_late_time(&self, batch: PendingBatch, base_timeout: Duration) -> Duration {
        self.add_timeouts(batch, base_timeout, base_timeout)
    }

    fn add_timeouts(&self, batch: PendingBatch, base_timeout: Duration, round_timeout: Duration) -> Duration {
        let transfer_factor = batch.backlog_bytes.saturating_sub(FREE_BYTES) as f64 / BYTES_PER_TIMEOUT;
        // With relays, each of the first two blocks after a failed view has `relay_delay`, which also covers a backlog.
        let recovery_delay = self.relay_delay * u32::from(self.follows_failed_view);
        let backlog_delay = recovery_delay * u32::from(!self.has_commit());
        let step_time = match self.first_certificate_time {
            Some(time) => time + base_timeout.mul_f64(FIRST_COMMIT_FACTOR) + recovery_delay,
            None => self.view_start_time + round_timeout.mul_f64(FIRST_CERTIFICATE_FACTOR),
        };
        let pacing_factor = if self.has_commit() { PACING_FACTOR } else { FIRST_PACING_FACTOR };
        step_time.max(batch.start_time + base_timeout.mul_f64(pacing_factor) + round_timeout)
            + round_timeout.mul_f64(transfer_factor).saturating_sub(backlog_delay)
    }

    /// When the leader loses its view unless `batch` is committed.
    pub fn compute_deadline(&self, batch: PendingBatch, base_timeout: Duration) -> Duration {
        self.compute_due_time(batch, base_timeout).max(self.last_commit_time)
            + self.slack.unwrap_or_default().min(base_timeout.mul_f64(MAX_SLACK))
    }

    /// `oldest` is the oldest of the batches that were committed together. Slack is for pauses of a machine, which distance
    /// does not lengthen, so its bound is in `local_timeout`: the base timeout without the wire's share.
    pub fn record_commit(
        &mut self,
        now: Duration,
        oldest: PendingBatch,
        base_timeout: Duration,
        local_timeout: Duration,
    ) {
        if !self.has_commit() {
            let certificate_time = self.first_certificate_time.unwrap_or(now.max(self.view_start_time));
            self.start_timeout = (certificate_time - self.view_start_time)
                .div_f64(FIRST_CERTIFICATE_FACTOR)
                .max(now.saturating_sub(certificate_time).div_f64(FIRST_COMMIT_FACTOR));
        }
        let due_time = self.compute_due_time(oldest, base_timeout);
        let earned = due_time.saturating_sub(now).mul_f64(SLACK_GAIN);
        let spent = now.saturating_sub(due_time.max(self.last_commit_time));
        let mut slack = self
            .slack
            .map_or(base_timeout.mul_f64(INITIAL_SLACK), |slack| (slack + earned).saturating_sub(spent));
        if self.commit_count < RELAY_SLACK_COMMIT_COUNT {
            self.commit_count += 1;
            slack += self.relay_delay * RELAY_SLACK_FACTOR / RELAY_SLACK_COMMIT_COUNT;
        }
        self.slack = Some(slack.min(local_timeout.mul_f64(MAX_SLACK)));
        self.last_commit_time = now;
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::Epoch;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(150);

    /// The deadlines of a view that starts at 0: before its certificate, after that, and after each of four commits.
    fn list_deadlines_ms(attempt: u32, relay_delay: Duration, backlog_bytes: usize) -> Vec<u128> {
        let (view, round_timeout) =
            (View::new(Epoch(1), attempt), RoundTimeout::new(INTERVAL, Duration::ZERO));
        let mut deadline =
            CommitDeadline::new(view, Duration::ZERO, round_timeout).with_relay_delay(relay_delay);
        let mut batch = PendingBatch { start_time: Duration::ZERO, backlog_bytes };
        let mut times = vec![deadline.compute_deadline(batch, INTERVAL)];
        deadline.record_certificate(2 * INTERVAL);
        for commit_index in 0..4 {
            times.push(deadline.compute_deadline(batch, INTERVAL));
            // A commit at its due time neither earns nor spends slack.
            let now = deadline.compute_due_time(batch, INTERVAL).min((3 + 3 * commit_index) * INTERVAL);
            deadline.record_commit(now, batch, INTERVAL, INTERVAL);
            batch = PendingBatch {
                start_time: (4 + 3 * commit_index) * INTERVAL - INTERVAL / 2,
                backlog_bytes: 0,
            };
        }
        times.push(deadline.compute_deadline(batch, INTERVAL));
        times.iter().map(Duration::as_millis).collect()
    }

    fn list_relay_gains_ms(attempt: u32, backlog_bytes: usize) -> Vec<u128> {
        let [direct, relayed] =
            [Duration::ZERO, INTERVAL].map(|delay| list_deadlines_ms(attempt, delay, backlog_bytes));
        relayed.iter().zip(direct).map(|(relayed, direct)| relayed - direct).collect()
    }

    #[test]
    fn relays_add_slack_with_each_of_the_first_three_commits() {
        assert_eq!(list_relay_gains_ms(0, 0), [15, 0, 100, 200, 300, 300]);
    }

    #[test]
    fn the_relay_delay_after_a_failed_view_covers_the_first_mebibyte_of_a_backlog() {
        assert_eq!(list_relay_gains_ms(1, 0)[..2], [30, 150]);
        let get_first_deadlines = |backlog_bytes| list_deadlines_ms(1, INTERVAL, backlog_bytes)[..2].to_vec();
        assert_eq!(
            [0, FREE_BYTES + (1 << 20), FREE_BYTES + (2 << 20)].map(get_first_deadlines),
            [[330, 600], [330, 600], [480, 750]]
        );
    }
}
