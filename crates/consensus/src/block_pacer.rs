//! Spaces a leader's blocks by the time that its own voting takes, so that a busy machine gives a slower chain.

use std::time::Duration;

use crate::context::Context;
use crate::timing::BURST_BLOCK_COUNT;

/// A block that takes at most this share of the configured interval to certify shows a quiet machine.
const FREE_VOTING_FACTOR: f64 = 0.5;
/// The interval grows by this multiple of any further time, which leaves cores to the app and to other networks.
const VOTING_TIME_FACTOR: f64 = 4.0;
/// The most by which the interval exceeds the voting time.
/// A long voting time is mostly a queue or a slow disk, which more idle time would not shorten.
const MAX_IDLE_TIME: Duration = Duration::from_millis(120);
const SAMPLE_COUNT: usize = 7;

/// The state of one view.
#[derive(Default)]
pub(crate) struct BlockPacer {
    last_proposal_time: Duration,
    /// The blocks that were ahead of the interval at that time, that one included. It counts blocks and not time,
    /// because the interval changes.
    lead_count: f64,
    /// The latest first. A view's first blocks are its slowest, so the zeros that they replace hide them.
    voting_times: [Duration; SAMPLE_COUNT],
}

impl BlockPacer {
    pub fn record_voting_time(&mut self, duration: Duration) {
        self.voting_times.rotate_right(1);
        self.voting_times[0] = duration;
    }

    pub fn record_proposal(&mut self, context: &Context) {
        let elapsed_count =
            (context.now - self.last_proposal_time).div_duration_f64(self.compute_interval(context));
        (self.last_proposal_time, self.lead_count) =
            (context.now, (self.lead_count - elapsed_count).max(0.0) + 1.0);
    }

    /// The earliest time of the next proposal.
    pub fn get_ready_time(&self, context: &Context) -> Duration {
        let excess_count = self.lead_count - f64::from(BURST_BLOCK_COUNT);
        let distance = self.compute_interval(context).mul_f64(excess_count.abs());
        if excess_count > 0.0 {
            self.last_proposal_time + distance
        } else {
            self.last_proposal_time.saturating_sub(distance)
        }
    }

    /// Time on the wire uses no core, so it is not multiplied.
    pub fn compute_interval(&self, context: &Context) -> Duration {
        let (timing, mut times) = (&context.timing, self.voting_times);
        let median = *times.select_nth_unstable(SAMPLE_COUNT / 2).1;
        let minimum = timing.get_min_block_interval();
        let excess = median.saturating_sub(timing.get_round_trip() + minimum.mul_f64(FREE_VOTING_FACTOR));
        let interval = (minimum + excess.mul_f64(VOTING_TIME_FACTOR)).min(median + MAX_IDLE_TIME);
        interval.clamp(timing.get_min_block_interval(), timing.get_base_timeout())
    }
}
