//! Verifies beacon entries before a block carries them, at a different time on each validator.
//!
//! If all voters verified an entry when its block arrived, that block would take several times as long as others.
//! So a new round under load, and each preview of a writer, opens a window. Each validator checks at its own time in
//! that window, and the block follows it. This changes no vote: a voter verifies whatever it has not.
//!
//! Of the operators' rounds only the newest is verified or proposed. Writers submit the older ones that draws need.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_beacon::{AttestationPool, BeaconLedger, RoundPolicy};
use wildgate_types::{BeaconEntry, Block, ProducerId, Round};

use crate::chain::ChainState;
use crate::context::Context;
use crate::timers::{Timer, Timers};

struct Window {
    round: Round,
    /// `None` once the round is checked.
    check_time: Option<Duration>,
    end_time: Duration,
}

#[derive(Default)]
pub(crate) struct RoundChecks {
    /// That of the operators' newest round.
    window: Option<Window>,
    /// The network counts as loaded until then.
    load_end_time: Duration,
    /// Each writer's latest preview, with the time of its check.
    previews: BTreeMap<ProducerId, (Duration, Vec<BeaconEntry>)>,
}

fn compute_window_duration(context: &Context, entry_count: usize) -> Duration {
    RoundPolicy::new(&context.committee).compute_check_window(entry_count)
}

/// This validator's time in a window of `entry_count` entries that starts now.
fn compute_check_time(context: &Context, entry_count: usize) -> Duration {
    let slot_count = context.committee.get_validator_count() as u32 + 1;
    context.now
        + compute_window_duration(context, entry_count) * (u32::from(context.index.0) + 1) / slot_count
}

fn find_newest_round(context: &Context, ledger: &BeaconLedger, pool: &AttestationPool) -> Option<Round> {
    pool.find_newest_round(ledger, ledger.get_policy().get_last_proposable_round(context.unix_ms))
}

impl RoundChecks {
    pub fn record_block(&mut self, context: &Context, block: &Block) {
        if block.count_records() > 0 && !RoundPolicy::new(&context.committee).is_draw_urgent() {
            self.load_end_time = context.now + compute_window_duration(context, 1);
        }
    }

    pub fn insert_preview(&mut self, context: &Context, producer: ProducerId, entries: Vec<BeaconEntry>) {
        self.previews.insert(producer, (compute_check_time(context, entries.len()), entries));
    }

    pub fn advance_window(
        &mut self,
        context: &Context,
        chain: &ChainState,
        pool: &mut AttestationPool,
        timers: &mut Timers,
    ) {
        for (_, (_, entries)) in self.previews.extract_if(.., |_, (time, _)| *time <= context.now) {
            pool.verify_preview(context.now, chain.get_ledger(), entries);
        }
        if let Some(window) = &mut self.window
            && window.check_time.take_if(|time| *time <= context.now).is_some()
        {
            pool.verify_rounds(context.now, &[window.round]);
        }
        self.window.take_if(|window| window.end_time <= context.now);
        if context.now < self.load_end_time
            && let Some(round) = find_newest_round(context, chain.get_ledger(), pool)
            && self.window.as_ref().is_none_or(|window| window.round < round)
            && pool.build_entry(round).is_none()
        {
            let end_time = context.now + compute_window_duration(context, 1);
            self.window = Some(Window { round, check_time: Some(compute_check_time(context, 1)), end_time });
        }
        let get_window_time =
            |window: &Window| window.check_time.or(context.is_leader().then_some(window.end_time));
        let preview_times = self.previews.values().map(|(time, _)| *time);
        if let Some(time) = preview_times.chain(self.window.as_ref().and_then(get_window_time)).min() {
            timers.set_timer(Timer::RoundCheck, time);
        }
    }

    /// The entry for a leader's next block, unless `is_admitted` excludes its round. Under load, its window has ended.
    pub fn select_entry(
        &self,
        context: &Context,
        ledger: &BeaconLedger,
        pool: &mut AttestationPool,
        is_admitted: impl Fn(Round) -> bool,
    ) -> Option<BeaconEntry> {
        let round = find_newest_round(context, ledger, pool).filter(|round| is_admitted(*round))?;
        if context.now >= self.load_end_time {
            pool.verify_rounds(context.now, &[round]);
        } else if self.window.as_ref().is_some_and(|window| window.round == round) {
            return None;
        }
        pool.build_entry(round)
    }
}
