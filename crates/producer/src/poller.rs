//! Decides which validators to ask for progress, and which to ignore.
//!
//! The leader pushes every commit. Polling is the backstop that keeps it from
//! withholding a commit or hiding a view change.

use std::time::Duration;

use wildgate_types::{Height, ProducerId, ValidatorIndex};

use crate::share::compute_writer_spacing;

const INITIAL_POLL_WIDTH: usize = 4;
/// A poll costs each validator up to three pairing checks, and most polls fail because nothing has committed.
/// Wider polls would add that load to a view change, so the width grows only after the delay has.
const POLLS_PER_DELAY: u32 = 2;
const NARROW_POLL_COUNT: u32 = 8;
/// An idle leader commits about once a second.
const IDLE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The pause between polls of all validators stops growing here.
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);
/// The validators that are asked for one gap before the regular poll takes over.
const MAX_GAP_REQUEST_COUNT: usize = 3;
/// Limits a hostile validator to one failed pairing check in this time.
const PENALTY_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct ValidatorState {
    is_connected: bool,
    penalty_end: Option<Duration>,
}

pub(crate) struct ProgressPoller {
    pub block_interval: Duration,
    /// These three shrink the polls of a writer with a high index. Otherwise 60 gateways that wait for one late
    /// block would keep the validators too busy to produce it.
    initial_poll_width: usize,
    max_poll_width: usize,
    min_poll_delay: Duration,
    validators: Vec<ValidatorState>,
    /// The index at which the next poll starts.
    cursor: usize,
    last_progress_time: Duration,
    /// The time of the last poll and the number of polls, since the last progress.
    polls: Option<(Duration, u32)>,
    gap_height: Height,
    gap_validators: Vec<ValidatorIndex>,
}

impl ProgressPoller {
    pub fn new(
        validator_count: usize,
        producer: ProducerId,
        block_interval: Duration,
        now: Duration,
    ) -> Self {
        let min_poll_delay = compute_writer_spacing(producer, block_interval);
        Self {
            block_interval,
            initial_poll_width: if min_poll_delay.is_zero() { INITIAL_POLL_WIDTH } else { 1 },
            max_poll_width: INITIAL_POLL_WIDTH.max(validator_count / producer.to_usize().max(1)),
            min_poll_delay,
            validators: vec![ValidatorState::default(); validator_count],
            cursor: 0,
            last_progress_time: now,
            polls: None,
            gap_height: Height(0),
            gap_validators: Vec::new(),
        }
    }

    pub fn set_connected(&mut self, validator: ValidatorIndex, is_connected: bool) {
        self.validators[validator.to_usize()].is_connected = is_connected;
    }

    pub fn penalize_validator(&mut self, now: Duration, validator: ValidatorIndex) {
        self.validators[validator.to_usize()].penalty_end = Some(now + PENALTY_DURATION);
    }

    pub fn is_penalized(&self, now: Duration, validator: ValidatorIndex) -> bool {
        self.validators[validator.to_usize()].penalty_end.is_some_and(|end| now < end)
    }

    /// Call on each verified commit or view change.
    pub fn record_progress(&mut self, now: Duration) {
        self.last_progress_time = now;
        self.polls = None;
    }

    /// Whom to ask for the blocks from `first_height`, which `claimant` claims to have.
    ///
    /// One more validator is asked, in case `claimant` lies or has used up its budget for replies.
    pub fn select_gap_validators(
        &mut self,
        now: Duration,
        claimant: ValidatorIndex,
        first_height: Height,
    ) -> Vec<ValidatorIndex> {
        if self.gap_height != first_height {
            self.gap_height = first_height;
            self.gap_validators.clear();
        }
        let known_count = self.gap_validators.len();
        let companions = if known_count == 0 { self.rotate_validators(now, 1) } else { Vec::new() };
        for validator in [claimant].into_iter().chain(companions) {
            if self.gap_validators.len() < MAX_GAP_REQUEST_COUNT && !self.gap_validators.contains(&validator)
            {
                self.gap_validators.push(validator);
            }
        }
        self.gap_validators[known_count..].to_vec()
    }

    /// `oldest_send_time` is that of the oldest uncommitted batch.
    pub fn compute_poll_time(
        &self,
        oldest_send_time: Option<Duration>,
        leader: Option<ValidatorIndex>,
    ) -> Duration {
        if let Some((last_poll_time, poll_count)) = self.polls {
            let factor = 2_u32.saturating_pow((poll_count - 1) / POLLS_PER_DELAY);
            return last_poll_time
                + self.block_interval.saturating_mul(factor).min(MAX_POLL_DELAY).max(self.min_poll_delay);
        }
        let idle_time = self.last_progress_time + IDLE_TIMEOUT.max(self.block_interval * 4);
        // A batch commits within two blocks, and under load each block brings progress. If the leader's reports
        // are ignored, polls are the only source of receipts.
        let is_leader_ignored =
            leader.is_some_and(|leader| self.is_penalized(self.last_progress_time, leader));
        let silence = self.block_interval * if is_leader_ignored { 1 } else { 2 };
        oldest_send_time.map_or(idle_time, |send_time| {
            (send_time + self.block_interval * 5 / 2)
                .max(self.last_progress_time + silence.max(self.min_poll_delay))
        })
    }

    /// The next validators in rotation; twice as many each time after `NARROW_POLL_COUNT` polls without progress.
    pub fn select_validators(&mut self, now: Duration) -> Vec<ValidatorIndex> {
        let poll_count = self.polls.map_or(0, |(_, poll_count)| poll_count);
        self.polls = Some((now, poll_count.saturating_add(1)));
        self.rotate_validators(
            now,
            self.initial_poll_width
                .saturating_mul(2_usize.saturating_pow(poll_count.saturating_sub(NARROW_POLL_COUNT - 1)))
                .min(self.max_poll_width),
        )
    }

    fn rotate_validators(&mut self, now: Duration, count: usize) -> Vec<ValidatorIndex> {
        let validator_count = self.validators.len();
        let selected: Vec<_> = (self.cursor..self.cursor + validator_count)
            .map(|index| ValidatorIndex((index % validator_count) as u16))
            .filter(|&index| self.validators[index.to_usize()].is_connected && !self.is_penalized(now, index))
            .take(count)
            .collect();
        self.cursor = selected.last().map_or(self.cursor, |last| last.to_usize() + 1);
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(80);

    fn create_connected_poller() -> (ProgressPoller, Duration) {
        let start = Duration::from_secs(1);
        let mut poller = ProgressPoller::new(100, ProducerId(0), INTERVAL, start);
        (0..100).for_each(|index| poller.set_connected(ValidatorIndex(index), true));
        (poller, start)
    }

    #[test]
    fn backs_off_and_then_widens_to_all_validators() {
        let (mut poller, start) = create_connected_poller();
        let (mut widths, mut times) = (Vec::new(), Vec::new());
        for _ in 0..100 {
            times.push(poller.compute_poll_time(Some(start), None));
            widths.push(poller.select_validators(*times.last().unwrap()).len());
        }
        assert_eq!(widths[..14], [4, 4, 4, 4, 4, 4, 4, 4, 8, 16, 32, 64, 100, 100]);
        assert_eq!(times[6] - times[0], INTERVAL * 14);
        assert_eq!(times[99] - times[98], MAX_POLL_DELAY);
        poller.record_progress(times[99]);
        assert_eq!(poller.compute_poll_time(None, None), times[99] + IDLE_TIMEOUT);
        assert_eq!(poller.select_validators(times[99]).len(), INITIAL_POLL_WIDTH);
    }

    #[test]
    fn sixty_writers_send_a_stalled_network_fewer_than_300_polls_per_second() {
        let count_requests = |producer| {
            let mut poller = ProgressPoller::new(100, ProducerId(producer), INTERVAL, Duration::ZERO);
            (0..100).for_each(|index| poller.set_connected(ValidatorIndex(index), true));
            let poll_validators = || {
                let time = poller.compute_poll_time(Some(Duration::ZERO), None);
                (time < Duration::from_secs(5)).then(|| poller.select_validators(time).len())
            };
            std::iter::from_fn(poll_validators).sum::<usize>()
        };
        assert!((0..60).map(count_requests).sum::<usize>() < 5 * 300);
    }

    #[test]
    fn rotates_past_disconnected_and_penalized_validators() {
        let (mut poller, start) = create_connected_poller();
        poller.set_connected(ValidatorIndex(0), false);
        poller.penalize_validator(start, ValidatorIndex(2));
        assert_eq!(poller.select_validators(start), [1, 3, 4, 5].map(ValidatorIndex));
        assert_eq!(poller.select_validators(start)[0], ValidatorIndex(6));
        assert!(!poller.is_penalized(start + PENALTY_DURATION, ValidatorIndex(2)));
    }

    #[test]
    fn limits_the_requests_for_one_gap() {
        let (mut poller, start) = create_connected_poller();
        let mut select =
            |index, height| poller.select_gap_validators(start, ValidatorIndex(index), Height(height));
        assert_eq!(select(7, 5), [7, 0].map(ValidatorIndex));
        assert_eq!([select(7, 5).len(), select(8, 5).len(), select(9, 5).len()], [0, 1, 0]);
        assert_eq!(select(7, 6), [7, 1].map(ValidatorIndex));
    }
}
