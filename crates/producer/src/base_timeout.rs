//! The base timeout: the unit of a producer's deadlines.
//!
//! Only probes and failed views raise it. The time that a leader takes can lower it, but never raise it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::deadline::PACING_FACTOR;

/// A round of votes, a change of leader and a delay in the scheduler do not shorten with the block interval.
pub const MIN_BASE_TIMEOUT: Duration = Duration::from_millis(20);
/// A probe that takes at most this share of the least base timeout shows a quiet machine.
const FREE_PROBE_FACTOR: f64 = 0.5;
/// The base timeout exceeds its minimum by this multiple of a probe's further time.
const PROBE_FACTOR: f64 = 3.0;
/// Above this much, that time counts half up to `BaseTimeout::max_burst_time`, without the round trip. Under a lasting
/// load, the congestion margin makes up for the rest.
const MIN_BURST_TIME: Duration = Duration::from_millis(10);
/// What hostile validators can add to a probe on shared cores, with messages that the rate limits admit.
const BURST_TIME_PER_VALIDATOR: Duration = Duration::from_micros(1_500);
const MAX_BURST_TIME: Duration = Duration::from_millis(150);
/// The fsyncs of a round, one after the other: the leader's, and then the voters'. A probe has only one.
const ROUND_FSYNC_COUNT: u32 = 2;
/// A batch waits for the open round, and then needs two.
const BATCH_ROUND_COUNT: u32 = 3;
/// A machine that was busy twice will be busy again, so the two longest probe times decay with this half-life.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(2);
/// They also decay by this factor with each commit that is on time at the least base timeout, which shows a quiet machine.
const PEAK_DECAY_PER_COMMIT: f64 = 0.8;
/// A longer probe shows an outage or a slow network, and counts only until the next probe or commit.
const MAX_PEAK: Duration = Duration::from_millis(80);

/// A few hostile leaders in a row are normal, so the backoff starts above this count of recent failed views.
const FREE_FAILURE_COUNT: f64 = 3.5;
/// Each further one adds a quarter, up to this much, so the backoff grows with the root of the time that views fail.
const MAX_BACKOFF_STEP: Duration = Duration::from_millis(500);
/// Above this backoff, and above the next factor times the slowest reply, views most likely fail because of a partition
/// among the validators. No deadline helps then, and a faulty leader would use all of it after the heal.
pub(crate) const MAX_UNEXPLAINED_BACKOFF: Duration = Duration::from_millis(500);
/// Well above `PROBE_FACTOR`, which a view on a slow network can miss.
const REPLY_BACKOFF_FACTOR: u32 = 8;
/// A hostile validator chooses the delay of its reply, so a reply counts up to this much unless a quorum was as slow.
const MAX_SINGLE_REPLY: Duration = Duration::from_millis(150);
/// The step from there on, while a longer view may help.
const SLOW_BACKOFF_STEP: Duration = Duration::from_millis(10);
/// If one vote has a delay, another may need this multiple of it, such as for a further retransmission.
const DELAY_BACKOFF_FACTOR: u32 = 4;
/// The growth of the vote backoff per failed view, and its limit as a multiple of the slowest reply, proposal or vote.
const VOTE_BACKOFF_FACTOR: f64 = 1.5;
/// Of that count with each commit, and of the backoff with each early one.
const DECAY_PER_COMMIT: f64 = 0.9;

#[derive(Default)]
pub(crate) struct BaseTimeout {
    minimum: Duration,
    /// To a quorum, on the wire.
    pub round_trip: Duration,
    max_burst_time: Duration,
    latest_probe: Duration,
    /// The longest first, as of `peak_time`. Only the second counts, so a single pause leaves no trace.
    peak_probes: [Duration; 2],
    peak_time: Duration,
    /// Of any validator to a probe, since the last commit.
    slowest_reply: Duration,
    failure_count: f64,
    backoff: Duration,
    /// The part of `backoff` that failed views have added. The rest is from the probe at a failure.
    step_sum: Duration,
    /// Like `backoff`, but only for the views whose proposal may have reached a quorum. It grows geometrically.
    vote_backoff: Duration,
    /// The value of `vote_backoff` before the current view restored it.
    previous_vote_backoff: Option<Duration>,
    /// Between validators: the highest value that any has reported since the last failed view, cut to the latency of each later commit.
    proposal_delay: Duration,
    /// The `proposal_delay` of each of the latest failed views, the newest first.
    earlier_proposal_delays: VecDeque<Duration>,
    /// The block interval that leaders keep for some producer's transfer.
    transfer_interval: Duration,
}

impl BaseTimeout {
    /// `block_interval` is the configured one.
    pub fn new(block_interval: Duration, validator_count: usize) -> Self {
        let max_burst_time = MAX_BURST_TIME.min(BURST_TIME_PER_VALIDATOR * validator_count as u32);
        Self { minimum: block_interval.max(MIN_BASE_TIMEOUT), max_burst_time, ..Self::default() }
    }

    pub fn get_minimum(&self) -> Duration {
        self.minimum
    }

    /// Without the backoff. It is the longest block interval that the producer expects.
    pub fn get_measured_value(&self) -> Duration {
        self.convert_probe_time(self.latest_probe.max(self.peak_probes[1])).max(self.transfer_interval)
    }

    pub fn set_transfer_interval(&mut self, transfer_interval: Duration) {
        self.transfer_interval = transfer_interval;
    }

    pub fn is_set_by_latest_probe(&self) -> bool {
        self.convert_probe_time(self.latest_probe)
            > self.convert_probe_time(self.peak_probes[1]).max(self.backoff)
    }

    /// The value without the part that `round_trip` alone would add.
    pub fn compute_local_value(&self, round_trip: Duration) -> Duration {
        self.minimum + self.get_value().saturating_sub(self.convert_probe_time(round_trip))
    }

    fn convert_probe_time(&self, probe_time: Duration) -> Duration {
        let excess = probe_time.saturating_sub(self.minimum.mul_f64(FREE_PROBE_FACTOR));
        let discounted =
            excess.saturating_sub(self.round_trip).min(self.max_burst_time).saturating_sub(MIN_BURST_TIME);
        self.minimum + (excess - discounted / 2).mul_f64(PROBE_FACTOR)
    }

    /// The extra time for a batch while the validators' fsyncs take `fsync_time`. Up to `max_burst_time`, the base timeout takes
    /// their time for a burst, and so covers less than a round. Raising it instead would let leaders stretch the block interval.
    pub fn compute_fsync_margin(&self, fsync_time: Duration) -> Duration {
        let excess = (fsync_time * ROUND_FSYNC_COUNT).saturating_sub(self.minimum.mul_f64(FREE_PROBE_FACTOR));
        excess.min(self.max_burst_time) * BATCH_ROUND_COUNT
    }

    pub fn get_value(&self) -> Duration {
        self.get_measured_value().max(self.backoff)
    }

    /// With `is_repeated`, the probe left before the last one was answered, so it may measure the same pause again.
    pub fn record_probe(&mut self, now: Duration, duration: Duration, is_repeated: bool) {
        let decay = 0.5_f64.powf((now - self.peak_time).div_duration_f64(PEAK_HALF_LIFE));
        let [first, second] = self.peak_probes.map(|peak| peak.mul_f64(decay));
        let sample = if is_repeated { Duration::ZERO } else { duration.min(MAX_PEAK) };
        self.peak_probes = [first.max(sample), second.max(first.min(sample))];
        (self.latest_probe, self.peak_time) = (duration, now);
        self.slowest_reply = self.slowest_reply.max(duration);
        // The probe at a failure may have taken as long as an outage that has ended since.
        self.backoff = self.backoff.min(self.get_measured_value() + self.step_sum + MAX_BACKOFF_STEP);
    }

    /// `latency` is that of a commit's oldest record.
    pub fn decay_peaks(&mut self, latency: Duration) {
        if latency <= self.minimum.mul_f64(PACING_FACTOR + 1.0) {
            self.peak_probes = self.peak_probes.map(|peak| peak.mul_f64(PEAK_DECAY_PER_COMMIT));
        }
    }

    pub fn record_reply(&mut self, duration: Duration) {
        self.slowest_reply = self.slowest_reply.max(duration.min(MAX_SINGLE_REPLY));
    }

    /// Slower replies than `duration` no longer explain a failure.
    pub fn limit_slowest_reply(&mut self, duration: Duration) {
        self.slowest_reply = self.slowest_reply.min(duration);
    }

    /// A leader has missed its deadline. `SLOW_BACKOFF_STEP` applies only below `max_backoff`.
    pub fn record_failure(&mut self, max_backoff: Duration) {
        self.failure_count += 1.0;
        if self.failure_count > FREE_FAILURE_COUNT {
            let value = self.get_value();
            let is_below_backoff_limit =
                value < MAX_UNEXPLAINED_BACKOFF.max(self.slowest_reply * REPLY_BACKOFF_FACTOR);
            let step = if is_below_backoff_limit {
                MAX_BACKOFF_STEP.min(value / 4)
            } else if value < max_backoff {
                SLOW_BACKOFF_STEP
            } else {
                Duration::ZERO
            };
            (self.backoff, self.step_sum) = (value + step, self.step_sum + step);
        }
        // A slower probe than the latest may have measured an outage, so it explains only this failure.
        self.limit_slowest_reply(MAX_SINGLE_REPLY.max(self.latest_probe));
    }

    pub fn get_vote_backoff(&self) -> Duration {
        self.vote_backoff
    }

    /// Call after `record_failure` if at most `f` validators lacked the leader's proposal.
    pub fn record_vote_failure(&mut self, slowest_reply: Duration) {
        if self.failure_count > FREE_FAILURE_COUNT {
            self.vote_backoff = self.vote_backoff.max(self.get_value()).mul_f64(VOTE_BACKOFF_FACTOR);
            self.limit_vote_backoff(slowest_reply);
        }
    }

    /// A new or idle producer has not counted `failed_view_count` views. If it began with short views, each such producer
    /// would repeat the growth of the vote backoff. More than `f` validators must state `proven_delay`. A delay that
    /// fewer state counts up to a block interval per failed view, which those views have already taken.
    pub fn restore_vote_backoff(&mut self, failed_view_count: u32, proven_delay: Duration) {
        if (self.failure_count..f64::from(failed_view_count)).contains(&FREE_FAILURE_COUNT) {
            self.record_proposal_delay(proven_delay);
            let delay = self.proposal_delay.min(proven_delay.max(self.minimum * failed_view_count));
            self.previous_vote_backoff.get_or_insert(self.vote_backoff);
            self.vote_backoff = self.vote_backoff.max(delay.mul_f64(VOTE_BACKOFF_FACTOR));
        }
    }

    /// Validators also state delays during a partition that no timeout ends. So a restored vote backoff outlasts its view
    /// only if that view `may_have_late_votes`, like one that raises it.
    pub fn end_view(&mut self, may_have_late_votes: bool) {
        if let Some(previous) = self.previous_vote_backoff.take().filter(|_| !may_have_late_votes) {
            self.vote_backoff = self.vote_backoff.min(previous);
        }
    }

    pub fn limit_vote_backoff(&mut self, slowest_reply: Duration) {
        let max_delay = self.find_longest_delay().max(slowest_reply);
        self.vote_backoff = self.vote_backoff.min(max_delay.mul_f64(VOTE_BACKOFF_FACTOR));
    }

    fn find_longest_delay(&self) -> Duration {
        self.earlier_proposal_delays.iter().copied().fold(self.proposal_delay, Duration::max)
    }

    /// The longest backoff that a view's first certificate may need. A late vote raises it on arrival, and a lost one does not.
    pub fn compute_certificate_backoff(&self) -> Duration {
        self.find_longest_delay() * DELAY_BACKOFF_FACTOR
    }

    pub fn record_proposal_delay(&mut self, proposal_delay: Duration) {
        self.proposal_delay = self.proposal_delay.max(proposal_delay);
    }

    /// Call after each failed view. Reports depend on the leader, so a delay counts until it has not recurred in
    /// `leader_count` such views.
    pub fn expire_proposal_delays(&mut self, leader_count: usize) {
        self.earlier_proposal_delays.push_front(std::mem::take(&mut self.proposal_delay));
        self.earlier_proposal_delays.truncate(leader_count);
    }

    /// No message that a commit needed has taken longer than its `latency`.
    pub fn limit_delays(&mut self, latency: Duration) {
        self.proposal_delay = self.proposal_delay.min(latency);
        self.earlier_proposal_delays.iter_mut().for_each(|delay| *delay = latency.min(*delay));
        self.limit_vote_backoff(latency);
    }

    /// A commit `is_early` if it would also have been on time with a lower backoff.
    /// It shows that the latest probe's delay has ended, but for `open_probe_age`, which a later probe has already taken.
    pub fn record_commit(&mut self, is_early: bool, open_probe_age: Duration) {
        (self.latest_probe, self.slowest_reply) = (self.latest_probe.min(open_probe_age), Duration::ZERO);
        self.failure_count *= DECAY_PER_COMMIT;
        if is_early {
            [self.backoff, self.step_sum, self.vote_backoff] =
                [self.backoff, self.step_sum, self.vote_backoff].map(|it| it.mul_f64(DECAY_PER_COMMIT));
        }
    }
}
