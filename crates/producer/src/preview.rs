//! Paces a producer's previews by the validators' idle CPU time. See `journal/backlog-pace.md`.
//!
//! Validators check a preview on idle CPU time, and then reply. One preview is open at a time, until the replies have
//! arrived. The checks start in turn over a *spread*, which follows their duration, so that few are runnable at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use wildgate_beacon::{CHECK_SPREAD_FRACTION, RoundPolicy, build_validator_hint, compute_check_offset};
use wildgate_types::limits::MAX_BATCH_BEACON_ENTRY_COUNT;
use wildgate_types::{BeaconEntry, Committee, Message, Round, TokenBucket, ValidatorIndex};

/// In check windows. Without idle CPU time the checks run on the voting threads, and this bounds their share there.
const TIMEOUT_FACTOR: u32 = 8;
/// In check windows: the timeout of a preview that ends its backlog. The draws of a 30 s outage then resolve in about
/// 7 s even without idle CPU time.
const SHORT_TIMEOUT_FACTOR: f64 = 2.5;
/// The windows of such previews take at most 1 / `TIMEOUT_FACTOR` of the time, and run ahead of that by this many
/// windows of one entry.
const SHORT_BURST_WINDOW_COUNT: u32 = 2;
/// In check windows: the spread without a measurement. It lets the draws of a 30 s outage resolve within 5 s. With a shorter
/// one, a busy core starts more checks than it finishes, and the voting threads repeat them.
const INITIAL_SPREAD_FACTOR: f64 = 1.1;
/// The same for a full preview, whose successors will be measured.
const INITIAL_FULL_SPREAD_FACTOR: f64 = 1.5;
/// In median durations of a check: the target spread, at which two checks of 100 overlap. Linux gives each runnable
/// idle thread some time slices even on a busy core, so many at once would delay the votes.
const TARGET_SPREAD_FACTOR: u32 = 48;
/// A preview that starts later than this after the last one belongs to a new backlog, and the load may have changed.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(2);
/// In times that a quorum took to reply. If a third of the validators lie, a quorum includes half of the others.
const MAX_REPLY_TIME_FACTOR: u32 = 2;

struct Preview {
    message: Message,
    /// That of the first entry, which replies name.
    round: Round,
    window: Duration,
    spread: Duration,
    start_time: Duration,
    timeout_time: Duration,
    end_time: Duration,
    /// From each validator's turn to its reply.
    check_durations: BTreeMap<ValidatorIndex, Duration>,
    /// From `start_time` until a quorum had replied.
    quorum_duration: Option<Duration>,
}

pub(crate) struct PreviewPacer {
    committee: Arc<Committee>,
    preview: Option<Preview>,
    /// In check windows: the spread that the last preview's replies call for.
    spread_factor: Option<f64>,
    last_end_time: Duration,
    short_timeouts: TokenBucket,
    /// Neither a quorum's replies nor a commit has followed the start of the last preview.
    pub is_unanswered: bool,
}

impl PreviewPacer {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            preview: None,
            spread_factor: None,
            last_end_time: Duration::ZERO,
            short_timeouts: TokenBucket::FULL,
            is_unanswered: false,
        }
    }

    /// Returns the message for the validators, unless `entries` is empty.
    pub fn start_preview(&mut self, now: Duration, entries: Vec<BeaconEntry>) -> Option<Message> {
        let round = entries.first()?.round;
        let policy = RoundPolicy::new(&self.committee);
        let window = policy.compute_check_window(entries.len());
        let is_full = entries.len() == MAX_BATCH_BEACON_ENTRY_COUNT;
        let burst = policy.compute_check_window(1) * SHORT_BURST_WINDOW_COUNT * TIMEOUT_FACTOR;
        let timeout = window * TIMEOUT_FACTOR;
        let is_short = !is_full && self.short_timeouts.reserve_cost(now, timeout, burst);
        let timeout = if is_short { window.mul_f64(SHORT_TIMEOUT_FACTOR) } else { timeout };
        let factor = (self.spread_factor.take().filter(|_| now <= self.last_end_time + MEASUREMENT_LIFETIME))
            .unwrap_or(if is_full { INITIAL_FULL_SPREAD_FACTOR } else { INITIAL_SPREAD_FACTOR });
        let spread = window.mul_f64(factor).min(timeout.mul_f64(CHECK_SPREAD_FRACTION));
        let [spread_ms, timeout_ms] = [spread, timeout].map(|duration| duration.as_millis() as u32);
        let claims: Vec<_> = entries.iter().map(|entry| (entry.round, entry.group_signature)).collect();
        let hint = build_validator_hint(&self.committee, &claims);
        let message = Message::EntryPreview { entries, hint, spread_ms, timeout_ms };
        self.is_unanswered = true;
        self.preview = Some(Preview {
            message: message.clone(),
            round,
            window,
            spread,
            start_time: now,
            timeout_time: now + timeout,
            end_time: now + timeout,
            check_durations: BTreeMap::new(),
            quorum_duration: None,
        });
        Some(message)
    }

    /// The open preview, unless `validator` has replied to it.
    pub fn get_unanswered_preview(&self, validator: ValidatorIndex) -> Option<&Message> {
        let preview = self.preview.as_ref()?;
        (!preview.check_durations.contains_key(&validator)).then_some(&preview.message)
    }

    pub fn record_reply(&mut self, now: Duration, sender: ValidatorIndex, round: Round) {
        let is_expected =
            |preview: &&mut Preview| preview.round == round && !preview.check_durations.contains_key(&sender);
        let Some(preview) = self.preview.as_mut().filter(is_expected) else { return };
        let elapsed = now - preview.start_time;
        let offset = compute_check_offset(&self.committee, sender, preview.spread);
        preview.check_durations.insert(sender, elapsed.saturating_sub(offset));
        let reply_count = preview.check_durations.len();
        if reply_count == self.committee.get_quorum() {
            (preview.quorum_duration, self.is_unanswered) = (Some(elapsed), false);
            // Most validators of a quorum are honest, so the median lies between the durations of two honest ones.
            let mut durations: Vec<_> = preview.check_durations.values().copied().collect();
            let median = *durations.select_nth_unstable(reply_count / 2).1;
            let spread = (preview.spread + median * TARGET_SPREAD_FACTOR) / 2;
            self.spread_factor =
                Some(spread.min(elapsed * MAX_REPLY_TIME_FACTOR).div_duration_f64(preview.window));
        }
        if reply_count == self.committee.get_validator_count() {
            preview.end_time = now;
        } else if let Some(duration) = preview.quorum_duration {
            preview.end_time =
                preview.timeout_time.min(preview.start_time + duration * MAX_REPLY_TIME_FACTOR);
        }
    }

    /// `None` unless a preview is open.
    pub fn get_end_time(&self) -> Option<Duration> {
        self.preview.as_ref().map(|preview| preview.end_time)
    }

    /// Returns whether a preview has ended.
    pub fn end_preview(&mut self, now: Duration) -> bool {
        let has_ended = self.preview.take_if(|preview| preview.end_time <= now).is_some();
        if has_ended {
            self.last_end_time = now;
        }
        has_ended
    }

    /// The most entries that the validators verify per `interval` at the open preview's pace.
    pub fn count_verified_entries(&self, interval: Duration) -> usize {
        let spread = self.preview.as_ref().map_or(interval, |preview| preview.spread.max(interval));
        (interval * MAX_BATCH_BEACON_ENTRY_COUNT as u32).div_duration_f64(spread).ceil() as usize
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Digest, OperatorIndex, OperatorSignature, Parameters, generate_genesis};

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn create_pacer() -> PreviewPacer {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(100, 0), 100, 1);
        PreviewPacer::new(Arc::new(Committee::new(genesis).unwrap()))
    }

    /// Opens a preview of rounds 1 to `entry_count` at `now`, and returns its spread.
    fn start_preview(pacer: &mut PreviewPacer, now: Duration, entry_count: u64) -> Duration {
        let signers = [0, 1]
            .map(|index| OperatorSignature { operator: OperatorIndex(index), signature: Default::default() });
        let build_entry =
            |round| BeaconEntry { round: Round(round), group_signature: Default::default(), signers };
        let entries = (1..=entry_count).map(build_entry).collect();
        pacer.start_preview(now, entries).unwrap();
        pacer.preview.as_ref().unwrap().spread
    }

    /// Validator `i` replies at `reply_times[i]`, in ascending order, while the preview is open. Returns its end time.
    fn record_replies(pacer: &mut PreviewPacer, reply_times: impl IntoIterator<Item = Duration>) -> Duration {
        for (index, time) in reply_times.into_iter().enumerate() {
            if time < pacer.get_end_time().unwrap() {
                pacer.record_reply(time, ValidatorIndex(index as u16), Round(1));
            }
        }
        pacer.get_end_time().unwrap()
    }

    /// The times of 12 full previews, if the machine completes one check per `check_interval`.
    fn measure_previews(pacer: &mut PreviewPacer, check_interval: Duration) -> Vec<Duration> {
        let measure_preview = |_| {
            let spread = start_preview(pacer, Duration::ZERO, 16);
            record_replies(
                pacer,
                (1..=100).map(|count| (spread / 100).max(check_interval) * count + MILLISECOND),
            )
        };
        (0..12).map(measure_preview).collect()
    }

    #[test]
    fn the_pace_follows_the_idle_time() {
        let mut pacer = create_pacer();
        assert!(measure_previews(&mut pacer, MILLISECOND / 2)[11] < 150 * MILLISECOND);
        let durations = measure_previews(&mut pacer, 60 * MILLISECOND);
        assert!(durations.iter().all(|&time| time > 6_000 * MILLISECOND && time < 12_000 * MILLISECOND));
        assert!(start_preview(&mut pacer, Duration::ZERO, 16) > 4_000 * MILLISECOND);
    }

    #[test]
    fn only_a_new_backlog_resets_the_spread() {
        let mut pacer = create_pacer();
        let initial_spread = start_preview(&mut pacer, Duration::ZERO, 16);
        measure_previews(&mut pacer, MILLISECOND);
        for entry_count in [3, 16] {
            assert!(start_preview(&mut pacer, Duration::ZERO, entry_count) < initial_spread / 10);
            record_replies(&mut pacer, [MILLISECOND; 100]);
        }
        assert!(pacer.end_preview(MILLISECOND));
        assert_eq!(start_preview(&mut pacer, 3_000 * MILLISECOND, 16), initial_spread);
    }

    #[test]
    fn a_third_can_neither_end_a_preview_early_nor_hold_it_open() {
        let list_honest_times = || (1..=67).map(|count| 10 * MILLISECOND * count);
        let measure_end_time = |reply_times: Vec<Duration>| {
            let mut pacer = create_pacer();
            start_preview(&mut pacer, Duration::ZERO, 16);
            record_replies(&mut pacer, reply_times).as_millis()
        };
        assert_eq!(
            measure_end_time([Duration::ZERO; 33].into_iter().chain(list_honest_times()).collect()),
            670
        );
        assert_eq!(measure_end_time(list_honest_times().collect()), 1_340);
        let late_times = (7..40).map(|count| 100 * MILLISECOND * count);
        assert_eq!(measure_end_time(list_honest_times().chain(late_times).collect()), 1_340);
    }

    #[test]
    fn short_timeouts_take_a_bounded_share_of_the_time() {
        let mut pacer = create_pacer();
        let mut measure_timeout_ms = |time_s, entry_count| {
            let now = Duration::from_secs(time_s);
            start_preview(&mut pacer, now, entry_count);
            (pacer.get_end_time().unwrap() - now).as_millis()
        };
        let timeouts = [(0, 16), (0, 7), (3, 13), (7, 1), (23, 1), (24, 1)]
            .map(|(time_s, count)| measure_timeout_ms(time_s, count));
        assert_eq!(timeouts, [28_000, 5_000, 7_500, 8_000, 8_000, 2_500]);
    }

    #[test]
    fn without_a_quorum_of_replies_a_preview_times_out() {
        let mut pacer = create_pacer();
        start_preview(&mut pacer, Duration::ZERO, 1);
        record_replies(&mut pacer, [MILLISECOND; 66]);
        pacer.record_reply(MILLISECOND, ValidatorIndex(0), Round(1));
        pacer.record_reply(MILLISECOND, ValidatorIndex(99), Round(2));
        assert_eq!([2_499, 2_500].map(|time_ms| pacer.end_preview(time_ms * MILLISECOND)), [false, true]);
    }
}
