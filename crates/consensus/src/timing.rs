//! The timing policy: every multiplier, the block interval, and the base timeout.
//!
//! Nothing here affects safety. No input is a quantity that a leader controls: the block interval follows the
//! validator's own delay, and the backoff the views that failed. `docs/protocol.md` has the table of timers.

use std::time::Duration;

use wildgate_types::{Height, View};

// Multiples of the base timeout. A spurious view change costs more than three of them, and its load causes
// further ones, so each deadline leaves an honest leader about twice the time that it needs.
/// Until a view's first proposal. An honest leader's is usually the message that starts the view.
pub(crate) const FIRST_PROPOSAL_FACTOR: f64 = 1.0;
/// Between proposals while work is pending.
pub(crate) const NEXT_PROPOSAL_FACTOR: f64 = 2.5;
/// The same after each of a view's first blocks, whose successors the block interval does not delay.
pub(crate) const BURST_PROPOSAL_FACTOR: f64 = 1.6;
/// From the sending of a batch to its commit.
pub(crate) const WORK_FACTOR: f64 = 3.0;
/// A validator that notices a deadline later than this was waiting for a core, and so probably was the leader.
pub(crate) const LATE_TIMER_FACTOR: f64 = 0.1;
/// It then waits this multiple of its own delay,
pub(crate) const GRACE_PERIOD_FACTOR: f64 = 3.0;
/// and at most this many base timeouts in all between two commits.
pub(crate) const MAX_GRACE_FACTOR: f64 = 8.0;
/// Added to that for the backlog at a view's start, whose first rounds compete with the view change.
pub(crate) const VIEW_START_FACTOR: f64 = 1.0;
/// For an announced batch to reach the leader, after which proposals should include it.
pub(crate) const BATCH_DELIVERY_FACTOR: f64 = 1.0;
/// Without any commit; at least `MIN_NO_COMMIT_TIMEOUT`.
pub(crate) const NO_COMMIT_FACTOR: f64 = 8.0;
/// For a new leader's first proposal, which spares the broadcast of the view's evidence. Each relay waits
/// this much longer than the one before it.
pub(crate) const EVIDENCE_BROADCAST_FACTOR: f64 = 0.35;
/// From the first group of timeout relays to the second; it doubles with each group.
pub(crate) const RELAY_GROUP_FACTOR: f64 = 0.75;
/// For the remaining timeouts, before a relay makes every validator check `f + 1` of them.
pub(crate) const AMPLIFICATION_FACTOR: f64 = 2.0;
/// Per earlier relay, before a search for invalid shares, so that one relay searches at a time.
pub(crate) const SHARE_SEARCH_FACTOR: f64 = 2.0;
/// For the shares of recent signers, before a collector uses the others.
pub(crate) const SHARE_RESERVE_FACTOR: f64 = 0.25;
/// Per proposal of the view, for votes after a refusal, before the leader proposes on the higher certificate.
pub(crate) const REFUSAL_FACTOR: f64 = 0.5;
/// For the response after a full segment, which also has to cover storing that segment.
pub(crate) const BULK_SYNC_FACTOR: f64 = 8.0;

// Multiples of the block interval.
/// A leader waits this long for a batch that a producer is about to send.
pub(crate) const BATCH_WAIT_FACTOR: f64 = 0.25;
/// A new leader waits this long for the next batch of a producer's backlog.
pub(crate) const BACKLOG_WAIT_FACTOR: f64 = 0.05;

/// After a pause, this many blocks beyond the first may follow back to back: enough for a commit.
pub(crate) const BURST_BLOCK_COUNT: u32 = 2;
/// An idle leader proposes this often.
pub(crate) const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const MIN_NO_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// The first pause before a proposal is sent again, besides its transfer time. It doubles up to the maximum.
pub(crate) const MIN_PROPOSAL_RESEND_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const MAX_PROPOSAL_RESEND_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const STATUS_RESEND_INTERVAL: Duration = Duration::from_millis(400);
/// Between the retransmissions of a timeout or a sync request, once they have backed off.
pub(crate) const RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);
/// Lets the peers of a process that has just started connect before it blames the leader.
pub(crate) const RESTART_GRACE_PERIOD: Duration = Duration::from_millis(300);
/// At a launch the peers are connected already, but do not all start at the same moment.
pub(crate) const LAUNCH_GRACE_PERIOD: Duration = Duration::from_millis(100);

/// The least block interval, in the validator's median delays from a proposal's arrival to its vote. That delay
/// is about a third of a round on a shared machine, so the network leaves part of its cores unused.
const VOTE_DELAY_FACTOR: f64 = 7.0;
/// A long delay is mostly a queue, and nearly a whole round. So the interval exceeds two delays by at most this.
const MAX_IDLE_TIME: Duration = Duration::from_millis(100);
const VOTE_DELAY_SAMPLE_COUNT: usize = 15;
/// A throttled disk or CPU quota is fast until its burst is spent, which the median misses. So the interval is also
/// at least this multiple of the third longest delay, up to a maximum.
const SLOW_DELAY_FACTOR: f64 = 1.25;
const SLOW_DELAY_SAMPLE_INDEX: usize = 12;
const MAX_THROTTLED_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of that bound's decay. It is long, since the delays vanish as soon as the bound works.
const THROTTLE_MEMORY: Duration = Duration::from_secs(15);
/// A longer block interval than this shows that cores are scarce. Rounds then vary more, and a spurious view
/// change costs more, so the base timeout also gets this multiple of the excess.
const AMPLE_BLOCK_INTERVAL: Duration = Duration::from_millis(40);
const EXCESS_INTERVAL_FACTOR: f64 = 1.4;
/// The least base timeout, in network round trips. A block takes one, but TCP's slow start needs several more
/// to bring a batch to a new leader.
const ROUND_TRIP_FACTOR: u32 = 3;
const MAX_LOOPBACK_ROUND_TRIP: Duration = Duration::from_micros(100);
/// Bounds the effect of measurements. The backoff has no bound.
const MAX_MEASURED_TIMEOUT: Duration = Duration::from_secs(2);

/// A few hostile leaders in a row are normal, so the backoff starts at this attempt of an epoch.
const FIRST_BACKOFF_ATTEMPT: u32 = 4;
/// Each such attempt adds a quarter up to this much, so the base timeout grows with the root of an outage's length.
const MAX_BACKOFF_STEP: Duration = Duration::from_millis(500);
/// Relays end a view within a few base timeouts, whatever a coalition does. If several view changes in a row
/// take more than this many, not counting the backoff, the network is slow, and growth by quarters would take minutes.
const SLOW_VIEW_CHANGE_FACTOR: u32 = 8;
/// Fewer could be separate outages.
const SLOW_VIEW_CHANGE_COUNT: usize = 3;
/// A view change takes at least one message delay, and the deadlines need a base timeout of two.
const VIEW_CHANGE_TIMEOUT_FACTOR: u32 = 2;
const MAX_SLOW_NETWORK_TIMEOUT: Duration = Duration::from_secs(12);
/// The backoff halves with every eight blocks,
const BACKOFF_DECAY_PER_BLOCK: f64 = 0.917;
/// but for this many per view once a view of the epoch has failed. On an overloaded machine each view commits a few before it fails.
const BACKOFF_HOLD_BLOCK_COUNT: u64 = 8;

/// A lower bound of the base timeout that rises with failed views and halves with progress.
struct Backoff {
    /// The value at `height`.
    timeout: Duration,
    height: Height,
    hold_block_count: u64,
    /// How long each of the last failed views was overdue; zeros after a commit that needed no backoff.
    overdue_times: [Duration; SLOW_VIEW_CHANGE_COUNT],
}

pub(crate) struct Timing {
    min_block_interval: Duration,
    vote_delays: [Duration; VOTE_DELAY_SAMPLE_COUNT],
    next_sample_index: usize,
    throttled_interval: Duration,
    round_trip: Duration,
    backoff: Backoff,
    committed_height: Height,
    /// The step of the current leader's last block. It is unverified, so it lowers only that leader's timeouts.
    step: u32,
    block_interval: Duration,
    base_timeout: Duration,
}

impl Timing {
    pub fn new(min_block_interval: Duration, committed_height: Height) -> Self {
        // Caches are cold at first, and other processes are still starting.
        let timeout = 2 * min_block_interval;
        Self {
            min_block_interval,
            vote_delays: Default::default(),
            next_sample_index: 0,
            throttled_interval: Duration::ZERO,
            round_trip: Duration::ZERO,
            backoff: Backoff {
                timeout,
                height: committed_height,
                hold_block_count: 0,
                overdue_times: Default::default(),
            },
            committed_height,
            step: 0,
            block_interval: min_block_interval,
            base_timeout: timeout,
        }
    }

    /// No honest leader is faster, whatever this validator measures.
    pub fn get_min_block_interval(&self) -> Duration {
        self.min_block_interval
    }

    /// The time between this validator's blocks under load.
    pub fn get_block_interval(&self) -> Duration {
        self.block_interval
    }

    pub fn scale_block_interval(&self, factor: f64) -> Duration {
        self.block_interval.mul_f64(factor)
    }

    pub fn get_base_timeout(&self) -> Duration {
        self.base_timeout
    }

    pub fn scale_base_timeout(&self, factor: f64) -> Duration {
        self.base_timeout.mul_f64(factor)
    }

    /// Whether the peers are on this machine, where a small backlog takes no time to transfer.
    pub fn is_network_local(&self) -> bool {
        self.round_trip <= MAX_LOOPBACK_ROUND_TRIP
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip.min(MAX_MEASURED_TIMEOUT);
        self.update_base_timeout();
    }

    pub fn record_vote_delay(&mut self, delay: Duration) {
        self.vote_delays[self.next_sample_index] = delay.min(MAX_MEASURED_TIMEOUT);
        self.next_sample_index = (self.next_sample_index + 1) % VOTE_DELAY_SAMPLE_COUNT;
        let mut delays = self.vote_delays;
        delays.sort_unstable();
        let slow_interval =
            delays[SLOW_DELAY_SAMPLE_INDEX].mul_f64(SLOW_DELAY_FACTOR).min(MAX_THROTTLED_INTERVAL);
        let decay = 1.0 - self.block_interval.div_duration_f64(THROTTLE_MEMORY).min(1.0);
        self.throttled_interval = slow_interval.max(self.throttled_interval.mul_f64(decay));
        let median = delays[VOTE_DELAY_SAMPLE_COUNT / 2];
        let interval =
            median.mul_f64(VOTE_DELAY_FACTOR).min(2 * median + MAX_IDLE_TIME).max(self.throttled_interval);
        self.block_interval = self.min_block_interval.max(interval.min(MAX_MEASURED_TIMEOUT));
        self.update_base_timeout();
    }

    pub fn record_step(&mut self, step: u32) {
        self.step = step;
        self.update_base_timeout();
    }

    pub fn record_commit(&mut self, height: Height) {
        self.committed_height = height;
        if self.compute_backoff(0) <= self.get_measured_timeout() {
            self.backoff.overdue_times = Default::default();
        }
        self.update_base_timeout();
    }

    /// `overdue_time` is how long the previous view's deadline had passed.
    pub fn start_view(&mut self, view: View, overdue_time: Duration) {
        if view.attempt == 0 {
            self.backoff.hold_block_count = 0;
        }
        self.backoff.timeout = self.compute_backoff(0);
        self.backoff.height = self.committed_height;
        self.record_step(0);
        if view.attempt == 0 {
            return;
        }
        self.backoff.hold_block_count = BACKOFF_HOLD_BLOCK_COUNT;
        if view.attempt >= FIRST_BACKOFF_ATTEMPT {
            self.backoff.timeout = self.base_timeout + MAX_BACKOFF_STEP.min(self.base_timeout / 4);
        }
        self.backoff.overdue_times.rotate_right(1);
        self.backoff.overdue_times[0] = overdue_time;
        let view_change_time = self.backoff.overdue_times.into_iter().min().unwrap_or_default();
        if view_change_time > self.get_measured_timeout() * SLOW_VIEW_CHANGE_FACTOR {
            let timeout = MAX_SLOW_NETWORK_TIMEOUT.min(view_change_time * VIEW_CHANGE_TIMEOUT_FACTOR);
            self.backoff.timeout = self.backoff.timeout.max(timeout);
        }
        self.update_base_timeout();
    }

    /// The base timeout without the backoff.
    fn get_measured_timeout(&self) -> Duration {
        let excess = self.block_interval.saturating_sub(AMPLE_BLOCK_INTERVAL);
        let timeout = (self.block_interval + excess.mul_f64(EXCESS_INTERVAL_FACTOR))
            .max(self.round_trip * ROUND_TRIP_FACTOR);
        self.block_interval.max(timeout.min(MAX_MEASURED_TIMEOUT))
    }

    fn compute_backoff(&self, step: u32) -> Duration {
        let block_count = (self.committed_height.0 - self.backoff.height.0).max(step.into());
        let block_count = block_count.saturating_sub(self.backoff.hold_block_count);
        self.backoff.timeout.mul_f64(BACKOFF_DECAY_PER_BLOCK.powi(block_count.try_into().unwrap_or(i32::MAX)))
    }

    fn update_base_timeout(&mut self) {
        self.base_timeout = self.get_measured_timeout().max(self.compute_backoff(self.step));
    }
}

#[cfg(test)]
mod tests;
