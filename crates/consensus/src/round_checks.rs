//! Verifies a new beacon round before a block carries it, at a different time on each validator.
//!
//! If all voters verified an entry when its block arrived, that block would take several times as long as others.
//! Under load, a new round therefore opens a window. Each validator verifies the round at its own time in that
//! window, and a leader proposes it after the window. This changes no vote: a voter verifies whatever it has not.

use std::time::Duration;

use wildgate_beacon::AttestationPool;
use wildgate_types::{BeaconEntry, Block, Round};

use crate::chain::ChainState;
use crate::context::Context;
use crate::timers::{Timer, Timers};
use crate::timing::{MAX_ROUND_CHECK_WINDOW, ROUND_CHECK_WINDOW_FACTOR};

struct Window {
    round: Round,
    /// `None` once the round is checked.
    check_time: Option<Duration>,
    end_time: Duration,
}

/// One window is open at a time, which also bounds the checks that false attestations can cause.
#[derive(Default)]
pub(crate) struct RoundChecks {
    window: Option<Window>,
    /// The network counts as loaded until then.
    load_end_time: Duration,
}

fn get_window_duration(context: &Context) -> Duration {
    context.timing.scale_block_interval(ROUND_CHECK_WINDOW_FACTOR).min(MAX_ROUND_CHECK_WINDOW)
}

impl RoundChecks {
    /// On demand, a draw waits for each round, so there is no window.
    pub fn record_block(&mut self, context: &Context, block: &Block) {
        if block.count_records() > 0 && !context.committee.get_parameters().is_on_demand() {
            self.load_end_time = context.now + get_window_duration(context);
        }
    }

    pub fn advance_window(
        &mut self,
        context: &Context,
        chain: &ChainState,
        pool: &mut AttestationPool,
        timers: &mut Timers,
    ) {
        if let Some(window) = &mut self.window
            && window.check_time.take_if(|time| *time <= context.now).is_some()
        {
            pool.verify_round(window.round);
        }
        self.window.take_if(|window| window.end_time <= context.now);
        if self.window.is_none() && context.now < self.load_end_time {
            let duration = get_window_duration(context);
            let offset =
                duration * (u32::from(context.index.0) + 1) / context.committee.get_validator_count() as u32;
            let (check_time, end_time) = (Some(context.now + offset), context.now + duration);
            let round =
                pool.find_unverified_round(context.unix_ms, |round| chain.get_ledger().contains_round(round));
            self.window = round.map(|round| Window { round, check_time, end_time });
        }
        if let Some(time) = self
            .window
            .as_ref()
            .and_then(|window| window.check_time.or(context.is_leader().then_some(window.end_time)))
        {
            timers.set_timer(Timer::RoundCheck, time);
        }
    }

    /// The entry for a leader's next block. Under load, it is one whose window has ended.
    pub fn select_entry(
        &self,
        context: &Context,
        pool: &mut AttestationPool,
        is_in_chain: impl Fn(Round) -> bool,
    ) -> Option<BeaconEntry> {
        if context.now >= self.load_end_time {
            return pool.select_entry(context.unix_ms, is_in_chain);
        }
        let open_round = self.window.as_ref().map(|window| window.round);
        pool.find_verified_entry(context.unix_ms, |round| open_round == Some(round) || is_in_chain(round))
    }
}
