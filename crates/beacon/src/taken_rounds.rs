//! When a producer closes the on-demand rounds that draws have named.
//!
//! A round is *taken* when its first draw leaves a producer's queue: new draws are then given the next one. That producer
//! closes it a *grace period* later. The period is zero until a draw arrives for a taken round, and then twice that
//! draw's lateness, so a distant client is refused about once however often others draw.
//!
//! If other producers take rounds too, a header requests the period of all of them. This *shared* period starts at the
//! commit of the header that takes a round, since the other producers offer that round until then.

use std::collections::VecDeque;

use wildgate_types::{BatchHeader, Round};

use crate::DRAW_MARGIN_MS;

/// A draw has as long to reach its producer as with a periodic beacon.
pub const MAX_GRACE_MS: u64 = DRAW_MARGIN_MS;
/// A grace period lasts this long after the last draw that needed half of it.
const GRACE_LIFETIME_MS: u64 = 5_000;
/// A producer repeats its request for a shared period at most this often.
const REQUEST_INTERVAL_MS: u64 = 1_000;

/// What a committed header states about on-demand rounds.
#[derive(Clone, Copy, Debug)]
pub struct RoundClaim {
    is_own: bool,
    taken_round: Round,
    grace_ms: u64,
}

impl RoundClaim {
    /// `None` if `header` neither has a draw nor reserves a round.
    pub fn from_header(header: &BatchHeader, is_own: bool) -> Option<Self> {
        let reservation = header.get_reservation();
        let taken_round = header.clock?.round.max(reservation.map_or(Round(0), |it| it.taken_round));
        let grace_ms = reservation.map_or(0, |reservation| MAX_GRACE_MS.min(reservation.grace_ms.into()));
        (header.draw_count > 0 || reservation.is_some()).then_some(Self { is_own, taken_round, grace_ms })
    }
}

#[derive(Clone, Copy, Default)]
struct GracePeriod {
    duration_ms: u64,
    /// When a draw last needed it.
    unix_ms: u64,
}

impl GracePeriod {
    /// Returns whether `needed_ms` was enough to renew it.
    fn renew_period(&mut self, needed_ms: u64, unix_ms: u64) -> bool {
        let is_needed = needed_ms > 0 && 2 * needed_ms >= self.duration_ms;
        if is_needed {
            *self = Self { duration_ms: self.duration_ms.max(needed_ms), unix_ms };
        }
        is_needed
    }

    fn expire_period(&mut self, unix_ms: u64) {
        if unix_ms.abs_diff(self.unix_ms) > GRACE_LIFETIME_MS {
            self.duration_ms = 0;
        }
    }
}

/// A draw takes every free round up to its own.
struct RoundRange {
    first_round: Round,
    last_round: Round,
    /// When this producer stopped offering them.
    unix_ms: u64,
    /// Another producer closes its own.
    is_own: bool,
    /// When this producer saw the commit of its header that takes them.
    commit_unix_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct TakenRounds {
    /// Those that are open, or were taken in the last `MAX_GRACE_MS`, ascending.
    ranges: VecDeque<RoundRange>,
    own_grace: GracePeriod,
    shared_grace: GracePeriod,
    /// The last request for a shared period, and whether a header has yet to take it.
    requested_grace: GracePeriod,
    has_new_request: bool,
    /// When another producer last took a round.
    foreign_unix_ms: Option<u64>,
}

impl TakenRounds {
    pub fn get_last_round(&self) -> Round {
        self.ranges.back().map_or(Round(0), |range| range.last_round)
    }

    /// Takes the rounds above `closed_round` and up to `last_round` that are free.
    pub fn take_rounds(&mut self, closed_round: Round, last_round: Round, is_own: bool, unix_ms: u64) {
        let first_round = closed_round.max(self.get_last_round()).get_next();
        if first_round <= last_round {
            self.ranges.push_back(RoundRange {
                first_round,
                last_round,
                unix_ms,
                is_own,
                commit_unix_ms: None,
            });
        }
    }

    pub fn record_claim(&mut self, closed_round: Round, claim: RoundClaim, unix_ms: u64) {
        self.shared_grace.expire_period(unix_ms);
        self.shared_grace.renew_period(claim.grace_ms, unix_ms);
        if !claim.is_own {
            self.foreign_unix_ms = Some(unix_ms);
            return self.take_rounds(closed_round, claim.taken_round, false, unix_ms);
        }
        for range in self.ranges.iter_mut().take_while(|range| range.last_round <= claim.taken_round) {
            range.commit_unix_ms.get_or_insert(unix_ms);
        }
    }

    pub fn expire_state(&mut self, closed_round: Round, unix_ms: u64) {
        self.own_grace.expire_period(unix_ms);
        self.shared_grace.expire_period(unix_ms);
        let is_obsolete = |range: &mut RoundRange| {
            range.last_round <= closed_round && unix_ms.abs_diff(range.unix_ms) > MAX_GRACE_MS
        };
        while self.ranges.pop_front_if(is_obsolete).is_some() {}
    }

    /// The last round of each open range that this producer closes, and the time until then. A range whose shared
    /// period has not started is left out.
    pub fn list_closure_delays(
        &self,
        closed_round: Round,
        unix_ms: u64,
    ) -> impl Iterator<Item = (Round, u64)> {
        let compute_delay = move |period: GracePeriod, start_unix_ms: Option<u64>| match start_unix_ms {
            Some(start_unix_ms) => Some(period.duration_ms.saturating_sub(unix_ms.abs_diff(start_unix_ms))),
            None => (period.duration_ms == 0).then_some(0),
        };
        let index = self.ranges.partition_point(|range| range.last_round <= closed_round);
        self.ranges.range(index..).filter(|range| range.is_own).filter_map(move |range| {
            let own_delay_ms = compute_delay(self.own_grace, Some(range.unix_ms))?;
            Some((
                range.last_round,
                own_delay_ms.max(compute_delay(self.shared_grace, range.commit_unix_ms)?),
            ))
        })
    }

    /// A draw on `round` has arrived.
    pub fn record_lateness(&mut self, round: Round, unix_ms: u64) {
        let index = self.ranges.partition_point(|range| range.last_round < round);
        let Some(range) = self.ranges.get(index).filter(|range| range.first_round <= round) else { return };
        let lateness_ms = unix_ms.abs_diff(range.unix_ms) + 1;
        if lateness_ms > MAX_GRACE_MS
            || !self.own_grace.renew_period(MAX_GRACE_MS.min(2 * lateness_ms), unix_ms)
        {
            return;
        }
        let has_other_producer =
            self.foreign_unix_ms.is_some_and(|time| unix_ms.abs_diff(time) <= GRACE_LIFETIME_MS);
        let is_request_due = self.own_grace.duration_ms > self.requested_grace.duration_ms
            || unix_ms.abs_diff(self.requested_grace.unix_ms) >= REQUEST_INTERVAL_MS;
        if has_other_producer && is_request_due {
            (self.requested_grace, self.has_new_request) = (self.own_grace, true);
        }
    }

    pub fn take_grace_request(&mut self) -> Option<u64> {
        std::mem::take(&mut self.has_new_request).then_some(self.requested_grace.duration_ms)
    }
}
