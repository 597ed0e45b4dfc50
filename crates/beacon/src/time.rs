//! Converts between Unix time and rounds, as drand does: round 1 is due at the genesis time.

use wildgate_types::{Parameters, Round};

/// The distance between a round and the chain's time up to which heights show that round.
pub const MAX_AGE_PERIOD_COUNT: u64 = 2;
/// The time that a new draw has to reach the gateway before `get_next_draw_round` is due.
pub const DRAW_MARGIN_MS: u64 = 2_000;

pub fn get_period_ms(parameters: &Parameters) -> u64 {
    u64::from(parameters.beacon_period_s) * 1_000
}

/// The Unix time at which `round` is due. Saturates for extreme rounds.
pub fn get_due_time_ms(parameters: &Parameters, round: Round) -> u64 {
    let offset_ms = round.0.saturating_sub(1).saturating_mul(get_period_ms(parameters));
    parameters.beacon_genesis_time_s.saturating_mul(1_000).saturating_add(offset_ms)
}

/// The highest round that is due at `unix_ms`; 0 before the genesis time.
pub fn get_current_round(parameters: &Parameters, unix_ms: u64) -> Round {
    let elapsed_ms = unix_ms.checked_sub(get_due_time_ms(parameters, Round(1)));
    Round(elapsed_ms.map_or(0, |elapsed_ms| elapsed_ms / get_period_ms(parameters) + 1))
}

/// The first round that is due at least `DRAW_MARGIN_MS` after `unix_ms`.
pub fn get_next_draw_round(parameters: &Parameters, unix_ms: u64) -> Round {
    get_current_round(parameters, unix_ms.saturating_add(DRAW_MARGIN_MS - 1)).get_next()
}

/// The rule of format version 1: `proposer_time_ms` is within the maximum age of the round's due time.
pub(crate) fn is_timely(parameters: &Parameters, round: Round, proposer_time_ms: u64) -> bool {
    let max_age_ms = MAX_AGE_PERIOD_COUNT * get_period_ms(parameters);
    get_due_time_ms(parameters, round).abs_diff(proposer_time_ms) <= max_age_ms
}
