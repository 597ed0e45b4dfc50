//! Decides which validators to ask for progress, and which to ignore.
//!
//! The leader pushes every commit, and loses its view if it withholds one that this producer waits for. Polling is
//! the slow path, by which an idle or lagging producer follows the chain whatever the leader does.

use std::time::Duration;

use wildgate_consensus::{HEARTBEAT_INTERVAL, RETRANSMISSION_INTERVAL};
use wildgate_types::limits::MAX_URGENT_SYNC_BLOCK_COUNT;
use wildgate_types::{Height, ProducerId, ValidatorIndex};

/// The validators that the first poll asks.
/// A poll costs each validator up to three pairing checks. The width doubles with each poll that brings nothing.
pub(crate) const INITIAL_POLL_WIDTH: usize = 4;
/// Limits a hostile validator to one failed pairing check in this time.
const PENALTY_DURATION: Duration = Duration::from_secs(2);
/// With its doubling, the second poll follows an idle leader's next commit, and neither interval reaches 1 s.
const SILENT_LEADER_POLL_INTERVAL: Duration = Duration::from_millis(400);
/// The leader counts as silent once its heartbeat is this late.
const MAX_HEARTBEAT_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
struct ValidatorState {
    /// `None` until the transport has reported either.
    is_connected: Option<bool>,
    penalty_end: Option<Duration>,
    /// The committed height at which it was disconnected.
    absence_height: Option<Height>,
    /// The first height that it was asked for since the last poll.
    requested_height: Option<Height>,
}

pub(crate) struct ProgressPoller {
    /// Lower for a producer with a high index, so that 60 gateways do not keep a stalled network busy.
    max_poll_width: usize,
    validators: Vec<ValidatorState>,
    /// The index at which the next poll starts.
    cursor: usize,
    /// The last progress or poll.
    start_time: Duration,
    /// Since the last progress.
    poll_count: u32,
    /// A heartbeat is missing, or the last commit came from a validator that does not lead. The next may not be pushed.
    pub is_leader_silent: bool,
    /// When the leader's next report or heartbeat is overdue; `None` after the poll for that.
    heartbeat_deadline: Option<Duration>,
}

impl ProgressPoller {
    pub fn new(validator_count: usize, producer: ProducerId, now: Duration) -> Self {
        Self {
            max_poll_width: INITIAL_POLL_WIDTH.max(validator_count / producer.to_usize().max(1)),
            validators: vec![ValidatorState::default(); validator_count],
            cursor: 0,
            start_time: now,
            poll_count: 0,
            is_leader_silent: false,
            heartbeat_deadline: None,
        }
    }

    pub fn set_connected(&mut self, validator: ValidatorIndex, is_connected: bool) {
        self.validators[validator.to_usize()].is_connected = Some(is_connected);
    }

    pub fn start_absence(&mut self, validator: ValidatorIndex, committed_height: Height) {
        self.validators[validator.to_usize()].absence_height.get_or_insert(committed_height);
    }

    /// A validator that has missed many blocks can neither lead nor answer a poll before it has fetched them.
    pub fn end_absence(&mut self, now: Duration, validator: ValidatorIndex, committed_height: Height) {
        let absence_height = self.validators[validator.to_usize()].absence_height.take();
        if absence_height.is_some_and(|height| committed_height.0 > height.0 + MAX_URGENT_SYNC_BLOCK_COUNT) {
            self.penalize_validator(now, validator);
        }
    }

    pub fn count_connected(&self) -> usize {
        self.validators.iter().filter(|validator| validator.is_connected == Some(true)).count()
    }

    /// Whether `validator` is known to be unreachable.
    pub fn is_disconnected(&self, validator: ValidatorIndex) -> bool {
        self.validators[validator.to_usize()].is_connected == Some(false)
    }

    pub fn penalize_validator(&mut self, now: Duration, validator: ValidatorIndex) {
        self.validators[validator.to_usize()].penalty_end = Some(now + PENALTY_DURATION);
    }

    pub fn is_penalized(&self, now: Duration, validator: ValidatorIndex) -> bool {
        self.validators[validator.to_usize()].penalty_end.is_some_and(|end| now < end)
    }

    /// Call on each verified commit or view change.
    pub fn record_progress(&mut self, now: Duration) {
        (self.start_time, self.poll_count) = (now, 0);
    }

    /// Call on each report or heartbeat of the leader.
    pub fn record_leader_message(&mut self, now: Duration) {
        self.heartbeat_deadline = Some(now + HEARTBEAT_INTERVAL + MAX_HEARTBEAT_DELAY);
    }

    /// Whether to ask `claimant` for the blocks from `first_height`. Each is asked once, whatever the others claim.
    pub fn reserve_request(&mut self, claimant: ValidatorIndex, first_height: Height) -> bool {
        self.validators[claimant.to_usize()].requested_height.replace(first_height) != Some(first_height)
    }

    /// With `urgent_interval`, a verified certificate shows that blocks are missing.
    pub fn compute_poll_time(&self, urgent_interval: Option<Duration>) -> Duration {
        // An idle leader commits once per `RETRANSMISSION_INTERVAL`.
        let interval = RETRANSMISSION_INTERVAL * if self.poll_count == 0 { 3 } else { 2 } / 2;
        let urgent_interval =
            urgent_interval.or(self.is_leader_silent.then_some(SILENT_LEADER_POLL_INTERVAL));
        let back_off = |urgent: Duration| urgent.saturating_mul(2_u32.saturating_pow(self.poll_count));
        let time = self.start_time + urgent_interval.map_or(interval, back_off).min(interval);
        self.heartbeat_deadline.filter(|_| self.poll_count == 0).map_or(time, |deadline| deadline.min(time))
    }

    /// The next validators in rotation.
    pub fn select_validators(&mut self, now: Duration) -> Vec<ValidatorIndex> {
        self.is_leader_silent |= self.heartbeat_deadline.take_if(|deadline| *deadline <= now).is_some();
        let width = INITIAL_POLL_WIDTH.saturating_mul(2_usize.saturating_pow(self.poll_count));
        (self.start_time, self.poll_count) = (now, self.poll_count.saturating_add(1));
        self.validators.iter_mut().for_each(|validator| validator.requested_height = None);
        self.rotate_validators(now, width.min(self.max_poll_width))
    }

    fn rotate_validators(&mut self, now: Duration, count: usize) -> Vec<ValidatorIndex> {
        let validator_count = self.validators.len();
        let selected: Vec<_> = (self.cursor..self.cursor + validator_count)
            .map(|index| ValidatorIndex((index % validator_count) as u16))
            .filter(|&index| {
                self.validators[index.to_usize()].is_connected == Some(true) && !self.is_penalized(now, index)
            })
            .take(count)
            .collect();
        self.cursor = selected.last().map_or(self.cursor, |last| last.to_usize() + 1);
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_connected_poller() -> (ProgressPoller, Duration) {
        let start = Duration::from_secs(1);
        let mut poller = ProgressPoller::new(100, ProducerId(0), start);
        (0..100).for_each(|index| poller.set_connected(ValidatorIndex(index), true));
        (poller, start)
    }

    #[test]
    fn only_a_validator_that_has_missed_many_blocks_is_penalized_at_its_return() {
        let ((mut poller, start), validator) = (create_connected_poller(), ValidatorIndex(2));
        for (missed_count, expected) in
            [(MAX_URGENT_SYNC_BLOCK_COUNT, false), (MAX_URGENT_SYNC_BLOCK_COUNT + 1, true)]
        {
            poller.start_absence(validator, Height(1_000));
            poller.start_absence(validator, Height(1_100));
            poller.end_absence(start, validator, Height(1_000 + missed_count));
            assert_eq!(poller.is_penalized(start, validator), expected);
        }
    }

    #[test]
    fn widens_to_all_validators_until_there_is_progress() {
        let (mut poller, start) = create_connected_poller();
        let widths: Vec<_> =
            (0..7).map(|_| poller.select_validators(poller.compute_poll_time(None)).len()).collect();
        assert_eq!(widths, [4, 8, 16, 32, 64, 100, 100]);
        assert_eq!(poller.compute_poll_time(None) - start, Duration::from_millis(8_500));
        poller.record_progress(start);
        assert_eq!(poller.select_validators(start).len(), INITIAL_POLL_WIDTH);
    }

    /// While a leader is known, polls do not depend on the block interval.
    #[test]
    fn sixty_producers_send_a_stalled_network_fewer_than_300_polls_per_second() {
        let count_requests = |producer| {
            let mut poller = ProgressPoller::new(100, ProducerId(producer), Duration::ZERO);
            (0..100).for_each(|index| poller.set_connected(ValidatorIndex(index), true));
            let poll_validators = || {
                let time = poller.compute_poll_time(None);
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
    fn asks_each_claimant_once_per_gap_and_poll() {
        let (mut poller, start) = create_connected_poller();
        let mut reserve = |(index, height)| poller.reserve_request(ValidatorIndex(index), Height(height));
        assert!((0..33).all(|index| reserve((index, 5))));
        assert_eq!([(7, 5), (50, 5), (7, 6)].map(reserve), [false, true, true]);
        poller.select_validators(start);
        assert!(poller.reserve_request(ValidatorIndex(50), Height(5)));
    }

    #[test]
    fn polls_sooner_while_the_leader_is_silent() {
        let (mut poller, start) = create_connected_poller();
        assert_eq!(poller.compute_poll_time(None) - start, Duration::from_millis(1_500));
        poller.is_leader_silent = true;
        let times = [(); 2].map(|()| {
            let time = poller.compute_poll_time(None);
            poller.select_validators(time);
            (time - start).as_millis()
        });
        assert_eq!(times, [400, 1_200]);
    }

    #[test]
    fn polls_sooner_for_blocks_that_are_known_to_exist() {
        let (mut poller, start) = create_connected_poller();
        let delays = [(); 6].map(|()| {
            let time = poller.compute_poll_time(Some(Duration::from_millis(100)));
            poller.select_validators(start);
            (time - start).as_millis()
        });
        assert_eq!(delays, [100, 200, 400, 800, 1_000, 1_000]);
    }
}
