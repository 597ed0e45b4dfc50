//! Verifies beacon entries before a block carries them, at a different time on each validator.
//!
//! If all voters verified an entry when its block arrived, that block would take several times as long as others.
//! So a new round under load, and each preview of a producer, opens a window, and the block follows the window.
//! Checks on idle CPU time start in ascending order of the validators. The *fallbacks*, on the voting threads, descend
//! at a low and even rate over the whole window. So few checks run twice, and idle time ends the work early.
//! A preview's producer gets a reply after each check, so it can end the window early.
//! This changes no vote: a voter verifies whatever it has not.
//!
//! Of the operators' rounds only the newest is verified or proposed. Producers submit the older ones that draws need.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_beacon::{AttestationPool, BeaconLedger, HintedEntries, RoundPolicy, compute_check_offset};
use wildgate_types::{
    BeaconEntry, Block, Committee, Epoch, Message, Peer, ProducerId, Round, ValidatorIndex,
};

use crate::chain::ChainState;
use crate::context::Context;
use crate::effects::Effects;
use crate::timers::Timer;

/// In windows: the times between which the validators' fallbacks are spread, from the highest index to the lowest.
const FIRST_FALLBACK_FRACTION: f64 = 0.05;
const LAST_FALLBACK_FRACTION: f64 = 0.95;
/// In windows: the spread of a new round's checks on idle CPU time. They meet the fallbacks after 0.6 windows.
const ROUND_SPREAD_FACTOR: f64 = 1.4;
/// In windows: the time by which a new epoch postpones the remaining fallbacks.
const IDLE_WAIT_FRACTION: f64 = 0.4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckStep {
    Start,
    Fallback,
}

/// This validator's times in one window. Each is `None` once it has passed.
struct CheckTimes {
    start_time: Option<Duration>,
    fallback_time: Option<Duration>,
}

impl CheckTimes {
    fn new(context: &Context, spread: Duration, window: Duration) -> Self {
        Self::compute_times(&context.committee, context.index, context.now, spread, window)
    }

    fn compute_times(
        committee: &Committee,
        index: ValidatorIndex,
        now: Duration,
        spread: Duration,
        window: Duration,
    ) -> Self {
        let compute_offset = |spread| compute_check_offset(committee, index, spread);
        let start_time = now + compute_offset(spread);
        let fallback_time = now + window.mul_f64(LAST_FALLBACK_FRACTION)
            - compute_offset(window.mul_f64(LAST_FALLBACK_FRACTION - FIRST_FALLBACK_FRACTION));
        Self {
            start_time: (start_time < fallback_time).then_some(start_time),
            fallback_time: Some(fallback_time),
        }
    }

    fn take_due_step(&mut self, now: Duration) -> Option<CheckStep> {
        let is_start_due = self.start_time.take_if(|time| *time <= now).is_some();
        let fallback = self.fallback_time.take_if(|time| *time <= now).map(|_| CheckStep::Fallback);
        fallback.or(is_start_due.then_some(CheckStep::Start))
    }

    fn get_next_time(&self) -> Option<Duration> {
        self.start_time.or(self.fallback_time)
    }
}

struct Window {
    round: Round,
    times: CheckTimes,
    end_time: Duration,
    /// The epoch in which the window opened; `None` once the window has been extended.
    start_epoch: Option<Epoch>,
}

impl Window {
    /// An epoch's first blocks are not paced, so they leave no idle CPU time, and their leader has the least slack.
    /// Checks on the voting threads would make it miss its deadline, so the wait for idle CPU time is granted again.
    /// That happens once per window, or short epochs would postpone the round forever.
    fn extend_for_new_epoch(&mut self, current_epoch: Epoch, window_duration: Duration) {
        if self.start_epoch.take_if(|epoch| *epoch < current_epoch).is_some() {
            let idle_wait = window_duration.mul_f64(IDLE_WAIT_FRACTION);
            self.times.fallback_time = self.times.fallback_time.map(|time| time + idle_wait);
            self.end_time += idle_wait;
        }
    }
}

#[derive(Default)]
pub(crate) struct RoundChecks {
    /// That of the operators' newest round.
    window: Option<Window>,
    /// The network counts as loaded until then.
    load_end_time: Duration,
    /// Each producer's latest preview, until it is verified.
    previews: BTreeMap<ProducerId, (CheckTimes, HintedEntries)>,
}

fn get_window_duration(context: &Context) -> Duration {
    RoundPolicy::new(&context.committee).compute_check_window(1)
}

fn find_newest_round(context: &Context, ledger: &BeaconLedger, pool: &AttestationPool) -> Option<Round> {
    pool.find_newest_round(ledger, ledger.get_policy().get_last_proposable_round(context.unix_ms))
}

/// Whether a vote for a block with `entry` would need a check.
pub(crate) fn is_entry_unverified(
    ledger: &BeaconLedger,
    pool: &AttestationPool,
    entry: &BeaconEntry,
) -> bool {
    !ledger.contains_round(entry.round) && !pool.is_entry_verified(entry)
}

impl RoundChecks {
    pub fn record_block(&mut self, context: &Context, block: &Block) {
        if block.count_records() > 0 && !RoundPolicy::new(&context.committee).is_draw_urgent() {
            self.load_end_time = context.now + get_window_duration(context);
        }
    }

    pub fn insert_preview(
        &mut self,
        context: &Context,
        producer: ProducerId,
        preview: HintedEntries,
        spread: Duration,
        timeout: Duration,
    ) {
        self.previews.insert(producer, (CheckTimes::new(context, spread, timeout), preview));
    }

    pub fn advance_window(
        &mut self,
        context: &Context,
        chain: &ChainState,
        pool: &mut AttestationPool,
        effects: &mut Effects,
    ) {
        self.advance_previews(context, chain.get_ledger(), pool, effects);
        if let Some(window) = &mut self.window {
            window.extend_for_new_epoch(context.view.epoch, get_window_duration(context));
            let Window { round, times, .. } = window;
            times.fallback_time.take_if(|_| pool.build_entry(*round).is_some());
            match times.take_due_step(context.now) {
                Some(CheckStep::Start) => {
                    effects.output.entry_checks.extend(pool.build_unverified_entry(*round))
                }
                Some(CheckStep::Fallback) => pool.verify_rounds(context.now, &[*round]),
                None => {}
            }
        }
        self.window.take_if(|window| window.end_time <= context.now);
        if context.now < self.load_end_time
            && let Some(round) = find_newest_round(context, chain.get_ledger(), pool)
            && self.window.as_ref().is_none_or(|window| window.round < round)
            && pool.build_entry(round).is_none()
        {
            let duration = get_window_duration(context);
            let end_time = context.now + duration;
            let times = CheckTimes::new(context, duration.mul_f64(ROUND_SPREAD_FACTOR), duration);
            self.window = Some(Window { round, times, end_time, start_epoch: Some(context.view.epoch) });
        }
        let get_window_time =
            |window: &Window| window.times.get_next_time().or(context.is_leader().then_some(window.end_time));
        let preview_times = self.previews.values().filter_map(|(times, _)| times.get_next_time());
        match preview_times.chain(self.window.as_ref().and_then(get_window_time)).min() {
            Some(time) => effects.timers.set_timer(Timer::RoundCheck, time),
            None => effects.timers.stop_timer(Timer::RoundCheck),
        }
    }

    fn advance_previews(
        &mut self,
        context: &Context,
        ledger: &BeaconLedger,
        pool: &mut AttestationPool,
        effects: &mut Effects,
    ) {
        self.previews.retain(|&producer, (times, preview)| {
            if let Some(step) = times.take_due_step(context.now)
                && let Some(unverified) =
                    preview.select_entries(|entry| is_entry_unverified(ledger, pool, entry))
            {
                match step {
                    CheckStep::Start => effects.output.entry_checks.push(unverified),
                    CheckStep::Fallback => pool.verify_preview(context.now, &unverified),
                }
            }
            let entries = &preview.entries;
            if entries.iter().any(|entry| is_entry_unverified(ledger, pool, entry)) {
                return times.fallback_time.is_some();
            }
            if let Some(&BeaconEntry { round, .. }) = entries.first() {
                effects.send_message([Peer::Producer(producer)], Message::PreviewVerified { round });
            }
            false
        });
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

#[cfg(test)]
mod tests {
    use wildgate_types::{Digest, Parameters, generate_genesis};

    use super::*;

    #[test]
    fn fallbacks_fill_the_window_evenly_and_begin_with_validators_that_start_no_idle_check() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(100, 0), 100, 1);
        let (committee, window) = (Committee::new(genesis).unwrap(), Duration::from_secs(1));
        let mut counts_per_tenth = [0; 10];
        for index in committee.list_validators() {
            let times = CheckTimes::compute_times(&committee, index, Duration::ZERO, window / 2, window);
            let fallback_time = times.fallback_time.unwrap();
            counts_per_tenth[fallback_time.as_millis() as usize / 100] += 1;
            assert!(times.start_time.is_none() || fallback_time > window / 3, "validator {index}");
        }
        assert!(counts_per_tenth.iter().all(|&count| count <= 12), "{counts_per_tenth:?}");
    }

    #[test]
    fn only_the_first_new_epoch_extends_a_window() {
        let duration = Duration::from_secs(1);
        let times = CheckTimes { start_time: None, fallback_time: Some(duration / 2) };
        let mut window = Window { round: Round(1), times, end_time: duration, start_epoch: Some(Epoch(0)) };
        let times_ms = [0, 1, 2].map(|epoch| {
            window.extend_for_new_epoch(Epoch(epoch), duration);
            (window.times.fallback_time.unwrap().as_millis(), window.end_time.as_millis())
        });
        assert_eq!(times_ms, [(500, 1_000), (900, 1_400), (900, 1_400)]);
    }
}
