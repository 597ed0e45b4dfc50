//! Spreads the pairing checks that forged certificates cause over a second, at a different time on each validator.
//!
//! A forgery reaches all validators at once, so each would otherwise stall them all, at a time of the forger's choice.
//! Sync info waits here for a bounded time, like a slow message, so liveness holds. See `journal/postponed-checks.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::{SyncInfo, ValidatorIndex};

use crate::budgets::CHECK_SUSPENSION;
use crate::commit_checks::get_spread_fraction;
use crate::context::Context;
use crate::timers::{Timer, Timers};
use crate::timing::RETRANSMISSION_INTERVAL;

/// The spread grows by this much with each validator, up to `RETRANSMISSION_INTERVAL`.
const SPREAD_PER_VALIDATOR: Duration = Duration::from_millis(10);

/// When this validator runs a check whose cause may have reached all validators just now.
pub(crate) fn compute_check_time(context: &Context) -> Duration {
    let spread = SPREAD_PER_VALIDATOR * context.committee.get_validator_count() as u32;
    context.now + spread.min(RETRANSMISSION_INTERVAL).mul_f64(get_spread_fraction(context))
}

#[derive(Default)]
pub(crate) struct PostponedChecks {
    /// Until then, followers' certificates wait.
    end_time: Duration,
    /// The latest of each sender, which proves at least as much as its earlier ones.
    sync_infos: BTreeMap<ValidatorIndex, SyncInfo>,
}

impl PostponedChecks {
    /// A validator other than the leader has sent an invalid certificate.
    pub fn record_forgery(&mut self, now: Duration) {
        self.end_time = now + CHECK_SUSPENSION;
    }

    pub fn has_recent_forgery(&self, now: Duration) -> bool {
        now < self.end_time
    }

    pub fn has_sync_info(&self, sender: ValidatorIndex) -> bool {
        self.sync_infos.contains_key(&sender)
    }

    /// `sync_info` is due with any other that is waiting, or else at `check_time`.
    pub fn insert_sync_info(
        &mut self,
        sender: ValidatorIndex,
        sync_info: SyncInfo,
        check_time: Duration,
        timers: &mut Timers,
    ) {
        if self.sync_infos.is_empty() {
            timers.set_timer(Timer::PostponedCheck, check_time);
        }
        self.sync_infos.insert(sender, sync_info);
    }

    pub fn take_due_sync_info(&mut self, timers: &Timers) -> Option<(ValidatorIndex, SyncInfo)> {
        timers.has_expired(Timer::PostponedCheck).then(|| self.sync_infos.pop_first()).flatten()
    }
}
