//! Spaces a leader's blocks by the time that its own voting takes, so that a busy machine gives a slower chain.

use std::time::Duration;

use crate::context::Context;
use crate::rate_limiter::RateLimiter;
use crate::timing::BURST_BLOCK_COUNT;

/// The block interval, in median times from a proposal to its certificate. It leaves cores to the app under test.
const VOTING_TIME_FACTOR: u32 = 2;
const SAMPLE_COUNT: usize = 7;

/// The state of one view.
#[derive(Default)]
pub(crate) struct BlockPacer {
    blocks: RateLimiter,
    /// The latest first. A view's first blocks are its slowest, so the zeros that they replace hide them.
    voting_times: [Duration; SAMPLE_COUNT],
}

impl BlockPacer {
    pub fn record_voting_time(&mut self, duration: Duration) {
        self.voting_times.rotate_right(1);
        self.voting_times[0] = duration;
    }

    pub fn record_proposal(&mut self, context: &Context) {
        self.blocks.charge_cost(context.now, self.compute_interval(context));
    }

    /// The earliest time of the next proposal.
    pub fn get_ready_time(&self, context: &Context) -> Duration {
        self.blocks.get_ready_time(self.compute_interval(context) * BURST_BLOCK_COUNT)
    }

    /// Time on the wire uses no core, so it is not multiplied.
    pub fn compute_interval(&self, context: &Context) -> Duration {
        let (timing, mut times) = (&context.timing, self.voting_times);
        let median = *times.select_nth_unstable(SAMPLE_COUNT / 2).1;
        let interval = median + median.saturating_sub(timing.get_round_trip()) * (VOTING_TIME_FACTOR - 1);
        interval.clamp(timing.get_min_block_interval(), timing.get_base_timeout())
    }
}
