//! Every rule that differs between the two beacon modes, and the times that all processes derive from genesis.
//!
//! A round is *closed* once its value may be released: by the clock in periodic mode, and by a committed header on demand.

use std::time::Duration;

use wildgate_types::limits::MAX_BATCH_BEACON_ENTRY_COUNT;
use wildgate_types::{BeaconMode, Committee, Parameters, ProducerClock, Round, ValidatorIndex};

use crate::{get_current_round, get_due_time_ms, get_next_draw_round, get_period_ms};

/// How far an honest operator's clock may be ahead of a producer's without a wrong `late` flag.
pub const CLOCK_MARGIN_MS: u64 = 500;
/// The most rounds by which an on-demand draw may be ahead of the closed round.
/// On demand a draw closes every round up to its own, so one extreme round would leave none for later draws.
pub const MAX_ROUND_ADVANCE: u64 = 1 << 20;
/// 4 to 13 times a round's check, so the checks of all validators take at most a quarter of one core during their window.
const CHECK_WINDOW_PER_VALIDATOR: Duration = Duration::from_millis(10);
const MAX_CHECK_WINDOW: Duration = Duration::from_secs(1);
/// One pairing check covers a list of entries, so this many further ones extend the window as much as the first.
const FURTHER_ENTRIES_PER_WINDOW: u32 = 6;
/// In timeouts of a preview: the longest spread of its checks on idle CPU time.
pub const CHECK_SPREAD_FRACTION: f64 = 0.55;
/// The time after the check window in which a leader can commit a round.
const PROPOSAL_TIME_MS: u64 = 200;
const MIN_OVERDUE_AGE_MS: u64 = 600;
/// The time in which operators that have published a round on time answer a producer's request for it.
const ANSWER_TIME_MS: u64 = 750;
/// On demand: the rounds that can be closed and uncommitted while the operators keep up.
const PIPELINED_ROUND_COUNT: u64 = 4;
/// On demand: the old rounds that each newly closed round exempts from pacing. Above 1, a backlog shrinks under load.
const CATCH_UP_FACTOR: u64 = 2;

/// On demand: the count of old rounds that are exempt from pacing, up to a header's, after `closed_count` rounds close.
pub fn add_catch_up_rounds(catch_up_count: usize, closed_count: u64) -> usize {
    let sum = closed_count.saturating_mul(CATCH_UP_FACTOR).saturating_add(catch_up_count as u64);
    sum.min(MAX_BATCH_BEACON_ENTRY_COUNT as u64) as usize
}

/// The time at which `validator` starts a check, if all start in turn over `spread`.
pub fn compute_check_offset(committee: &Committee, validator: ValidatorIndex, spread: Duration) -> Duration {
    spread * u32::from(validator.0 + 1) / committee.get_validator_count() as u32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundPolicy {
    parameters: Parameters,
    check_window: Duration,
}

impl RoundPolicy {
    pub fn new(committee: &Committee) -> Self {
        let parameters = *committee.get_parameters();
        let check_window = (CHECK_WINDOW_PER_VALIDATOR * committee.get_validator_count() as u32)
            .min(Duration::from_millis(get_period_ms(&parameters) / 3))
            .min(MAX_CHECK_WINDOW);
        Self { parameters, check_window }
    }

    /// The parameters of the rounds' times; `None` on demand, where no round follows a clock.
    pub(crate) fn get_time_parameters(&self) -> Option<&Parameters> {
        (self.parameters.beacon_mode == BeaconMode::Periodic).then_some(&self.parameters)
    }

    /// The highest round that the time `unix_ms` has closed; `None` on demand.
    pub fn get_clock_round(&self, unix_ms: u64) -> Option<Round> {
        Some(get_current_round(self.get_time_parameters()?, unix_ms))
    }

    /// The time that closes `round`; `None` on demand.
    pub fn get_due_time_ms(&self, round: Round) -> Option<u64> {
        Some(get_due_time_ms(self.get_time_parameters()?, round))
    }

    /// `get_clock_round` for an operator whose clock is `CLOCK_MARGIN_MS` ahead.
    pub fn get_margin_round(&self, unix_ms: u64) -> Option<Round> {
        self.get_clock_round(unix_ms.saturating_add(CLOCK_MARGIN_MS))
    }

    /// The highest round that a leader proposes. On demand, the operators may verify a closure before it does.
    pub fn get_last_proposable_round(&self, unix_ms: u64) -> Round {
        self.get_clock_round(unix_ms).unwrap_or(Round(u64::MAX))
    }

    /// The lowest round that leaves a new draw the time to reach its producer.
    pub fn get_first_draw_round(&self, unix_ms: u64) -> Round {
        self.get_time_parameters().map_or(Round(1), |parameters| get_next_draw_round(parameters, unix_ms))
    }

    /// The highest round that a new draw may name.
    pub(crate) fn get_last_draw_round(&self, closed_round: Round) -> Round {
        let advance = self.get_time_parameters().map_or(MAX_ROUND_ADVANCE, |_| u64::MAX);
        Round(closed_round.0.saturating_add(advance))
    }

    /// The highest round that a header closes, or `None` if its clock is a reading of the time.
    pub fn get_closed_round(&self, clock: ProducerClock) -> Option<Round> {
        self.get_time_parameters().is_none().then_some(clock.round)
    }

    /// The highest round that was due by the producer's time, or `None` if its clock is a closure.
    pub fn get_stated_round(&self, clock: ProducerClock) -> Option<Round> {
        self.get_time_parameters().map(|_| clock.round)
    }

    /// Whether a draw's round follows its commit at once. The blocks are then all of its latency, so they are not paced.
    pub fn is_draw_urgent(&self) -> bool {
        self.get_time_parameters().is_none()
    }

    /// The time over which the validators spread their checks of `entry_count` entries.
    pub fn compute_check_window(&self, entry_count: usize) -> Duration {
        self.check_window
            + self.check_window * entry_count.saturating_sub(1) as u32 / FURTHER_ENTRIES_PER_WINDOW
    }

    fn get_overdue_age_ms(&self) -> u64 {
        (self.check_window.as_millis() as u64 + PROPOSAL_TIME_MS).max(MIN_OVERDUE_AGE_MS)
    }

    /// The highest round that a producer requests from the operators. `chain_round` is the chain's clock.
    pub fn get_overdue_round(&self, unix_ms: u64, chain_round: Round) -> Round {
        self.get_clock_round(unix_ms.saturating_sub(self.get_overdue_age_ms())).unwrap_or(chain_round)
    }

    /// Whether a producer submits `round` without a preview: the validators have had its check window already, or
    /// on demand it belongs to no backlog.
    pub fn is_round_on_time(&self, round: Round, unix_ms: u64, ledger: &crate::BeaconLedger) -> bool {
        let Some(parameters) = self.get_time_parameters() else {
            return round.0.saturating_add(PIPELINED_ROUND_COUNT) > ledger.get_clock_round().0;
        };
        let age_ms = unix_ms.saturating_sub(get_due_time_ms(parameters, round));
        age_ms <= self.get_overdue_age_ms() + ANSWER_TIME_MS && ledger.contains_round(Round(round.0 - 1))
    }
}
