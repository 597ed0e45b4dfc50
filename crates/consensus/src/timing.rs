//! A validator's durations. None affects safety, and none follows a quantity that a leader controls.
//!
//! The deadline for a batch is its producer's. `docs/protocol.md` has the table of all timers.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::{ProducerId, Tuning};

/// Between the copies of any message that is repeated until it has its effect. An idle leader proposes as often.
pub const RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time between a leader's messages to a producer. An idle leader sends one heartbeat between two commits.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(550);
/// After a pause, this many blocks beyond the first may follow back to back: enough for a commit.
pub(crate) const BURST_BLOCK_COUNT: u32 = 2;

/// The part of the no-commit timeout that does not follow the base timeout.
/// An idle leader commits once per `RETRANSMISSION_INTERVAL`.
const MIN_NO_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// In base timeouts. With the minimum, it outlasts a producer's deadline.
const NO_COMMIT_FACTOR: u32 = 8;
/// In base timeouts: how long a leader waits for a message that is due, such as a backlog or a recent signer's vote.
const GRACE_FACTOR: f64 = 0.25;
/// A producer's base timeout lasts this long, plus the next factor times itself.
/// A producer repeats its base timeout once a second while its batches are slow.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
const REPORT_LIFETIME_FACTOR: u32 = 4;
/// After another producer's report, a base timeout lasts this long from its own, and only for the no-commit timeout.
const SUPERSEDED_REPORT_LIFETIME: Duration = Duration::from_secs(5);
/// A producer repeats its `TransferNotice` once per `RETRANSMISSION_INTERVAL` while the transfer runs.
const TRANSFER_NOTICE_LIFETIME: Duration = Duration::from_secs(5);
/// A `TransferNotice` counts up to this much, plus the time since its producer's first. So each epoch can last
/// `e` times as long as the one before, while an honest producer's timeout only doubles.
const INITIAL_TRANSFER_TIMEOUT_LIMIT: Duration = Duration::from_secs(60);

/// A producer repeats its `Probe::min_view_duration_ms` once per `RETRANSMISSION_INTERVAL` until one of its batches commits.
const MIN_VIEW_DURATION_LIFETIME: Duration = Duration::from_secs(5);

/// With relays, the validators send a leader at most this many messages of the slow path per `RETRANSMISSION_INTERVAL`.
const MAX_SLOW_PATH_MESSAGE_COUNT: usize = 125;

/// The slow path is direct, and would otherwise fill the core of each leader that needs relays.
pub(crate) fn compute_slow_path_factor(tuning: &Tuning, validator_count: usize) -> u32 {
    if tuning.has_relays { validator_count.div_ceil(MAX_SLOW_PATH_MESSAGE_COUNT) as u32 } else { 1 }
}

/// A validator that needs this whole time to send its status requests never reads the replies. After a restart of all,
/// each also answers as many, and repeats that come sooner add to those queues.
pub(crate) fn compute_status_resend_interval(validator_count: usize) -> Duration {
    const MIN_INTERVAL: Duration = Duration::from_millis(400);
    const TIME_PER_REQUEST: Duration = Duration::from_millis(4);
    MIN_INTERVAL.max(TIME_PER_REQUEST * validator_count as u32)
}

/// A producer's latest `TransferNotice`.
struct Transfer {
    timeout: Duration,
    /// At this block interval an epoch lasts `timeout`.
    block_interval: Duration,
    end_time: Duration,
}

pub(crate) struct Timing {
    min_block_interval: Duration,
    round_trip: Duration,
    /// A producer's base timeout, and when it expires.
    report: Option<(Duration, Duration)>,
    /// The same for each producer, with `SUPERSEDED_REPORT_LIFETIME`.
    recent_reports: BTreeMap<ProducerId, (Duration, Duration)>,
    transfers: BTreeMap<ProducerId, Transfer>,
    first_notice_times: BTreeMap<ProducerId, Duration>,
    /// Each producer's latest `Probe::min_view_duration_ms` above 0, and when it expires.
    min_view_durations: BTreeMap<ProducerId, (Duration, Duration)>,
}

impl Timing {
    pub fn new(min_block_interval: Duration) -> Self {
        Self {
            min_block_interval,
            round_trip: Duration::ZERO,
            report: None,
            recent_reports: BTreeMap::new(),
            transfers: BTreeMap::new(),
            first_notice_times: BTreeMap::new(),
            min_view_durations: BTreeMap::new(),
        }
    }

    pub fn advance_time(&mut self, now: Duration, is_leader: bool) {
        self.report.take_if(|(_, end_time)| *end_time <= now);
        self.recent_reports.retain(|_, (_, end_time)| *end_time > now);
        self.min_view_durations.retain(|_, (_, end_time)| *end_time > now);
        // On the leader's connection, the repeated notices are queued behind the upload.
        if !is_leader {
            self.transfers.retain(|_, transfer| transfer.end_time > now);
        }
    }

    /// Keeps the end of an epoch and the no-commit timeout from interrupting a transfer that takes `timeout`.
    pub fn extend_views(
        &mut self,
        now: Duration,
        producer: ProducerId,
        timeout: Duration,
        epoch_length: u32,
    ) {
        let first_notice_time = *self.first_notice_times.entry(producer).or_insert(now);
        let timeout = timeout.min(INITIAL_TRANSFER_TIMEOUT_LIMIT + (now - first_notice_time));
        let (block_interval, end_time) = (timeout / epoch_length, now + TRANSFER_NOTICE_LIFETIME);
        self.transfers.insert(producer, Transfer { timeout, block_interval, end_time });
    }

    pub fn remove_transfer(&mut self, producer: ProducerId) {
        self.transfers.remove(&producer);
    }

    pub fn get_transfer_interval(&self) -> Duration {
        self.transfers.values().map(|transfer| transfer.block_interval).max().unwrap_or_default()
    }

    /// Of several producers, the latest counts. One that needs a shorter interval finds its batch late, and probes.
    pub fn set_base_timeout(&mut self, now: Duration, producer: ProducerId, base_timeout: Duration) {
        self.recent_reports.insert(producer, (base_timeout, now + SUPERSEDED_REPORT_LIFETIME));
        self.report = Some((base_timeout, now + REPORT_LIFETIME + base_timeout * REPORT_LIFETIME_FACTOR));
    }

    pub fn set_min_view_duration(&mut self, now: Duration, producer: ProducerId, duration: Duration) {
        if !duration.is_zero() {
            self.min_view_durations.insert(producer, (duration, now + MIN_VIEW_DURATION_LIFETIME));
        }
    }

    /// The age from which `producer` may end a view. The validators' own timeouts do not depend on it.
    pub fn find_min_view_duration(&self, producer: ProducerId) -> Duration {
        let others = self.min_view_durations.iter().filter(|(other, _)| **other != producer);
        others.map(|(_, &(duration, _))| duration).max().unwrap_or_default()
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// No honest leader is faster under sustained load.
    pub fn get_min_block_interval(&self) -> Duration {
        self.min_block_interval.max(self.get_transfer_interval())
    }

    /// The longest block interval that meets the producers' deadlines.
    pub fn get_base_timeout(&self) -> Duration {
        self.report
            .map_or(Duration::ZERO, |(base_timeout, _)| base_timeout)
            .max(self.get_min_block_interval())
    }

    pub fn get_grace_period(&self) -> Duration {
        self.get_base_timeout().mul_f64(GRACE_FACTOR)
    }

    /// A lower bound of the no-commit timeout that no probe changes.
    pub fn get_min_no_commit_timeout(&self) -> Duration {
        MIN_NO_COMMIT_TIMEOUT + self.min_block_interval * NO_COMMIT_FACTOR
    }

    /// Each view of the epoch in which this timeout expired adds a second, without a bound. It must outlast every
    /// producer's deadline, so the longest recent report counts: a process that has just started has measured nothing.
    pub fn compute_no_commit_timeout(&self, expired_view_count: u32) -> Duration {
        let base_timeouts = self.recent_reports.values().map(|&(base_timeout, _)| base_timeout);
        MIN_NO_COMMIT_TIMEOUT
            + self.transfers.values().map(|transfer| transfer.timeout).max().unwrap_or_default()
            + base_timeouts.fold(self.get_base_timeout(), Duration::max) * NO_COMMIT_FACTOR
            + RETRANSMISSION_INTERVAL * expired_view_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn superseded_report_sets_only_the_no_commit_timeout_and_only_while_it_is_repeated() {
        let (short_timeout, long_timeout) = (Duration::from_secs(1), Duration::from_secs(900));
        let mut timing = Timing::new(short_timeout);
        timing.set_base_timeout(Duration::ZERO, ProducerId(0), long_timeout);
        timing.set_base_timeout(Duration::ZERO, ProducerId(1), short_timeout);
        assert_eq!(timing.get_base_timeout(), short_timeout);
        assert!(timing.compute_no_commit_timeout(0) > long_timeout);
        timing.advance_time(SUPERSEDED_REPORT_LIFETIME, false);
        assert_eq!(
            timing.compute_no_commit_timeout(0),
            Timing::new(short_timeout).compute_no_commit_timeout(0)
        );
    }
}
