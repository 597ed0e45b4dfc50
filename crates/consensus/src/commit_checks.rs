//! Schedules the pairing checks with which a voter commits its deferred blocks, at a different time on each validator.
//!
//! If all voters checked in one block, that block would take several times as long as others. No rule for safety or
//! liveness depends on this schedule: a validator also checks before it times out. See `journal/staggered-checks.md`.

use std::time::Duration;

use wildgate_beacon::get_epoch_start;
use wildgate_types::{Committee, VoteData};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::deferral::MAX_DEFERRED_HEIGHT_COUNT;
use crate::effects::Effects;
use crate::timers::Timer;

/// The most blocks over which the validators spread the checks that a height causes.
const MAX_SPREAD_BLOCK_COUNT: u64 = 16;
/// The last part of the no-commit timeout, over which the validators spread the checks that it causes.
const TIMEOUT_SPREAD_FRACTION: f64 = 0.3;
/// Bounds the lag of the committed height. With it, the first periodic check comes after an epoch of 80 ms blocks.
const MAX_EXTENSION: Duration = Duration::from_millis(2_500);

/// The blocks over which the validators spread their checks of the commit that ends an epoch.
pub(crate) fn count_spread_blocks(committee: &Committee) -> u64 {
    let epoch_length = u64::from(committee.get_parameters().epoch_length);
    (epoch_length / 4).min(committee.get_validator_count() as u64 / 6).clamp(1, MAX_SPREAD_BLOCK_COUNT)
}

/// In `0..1`: this validator's offset in each spread.
pub(crate) fn get_spread_fraction(context: &Context) -> f64 {
    f64::from(context.index.0) / context.committee.get_validator_count() as f64
}

/// Whether the deferred certificate for `vote` is at or above this validator's offset after the epoch's end, or before
/// the limit on deferred heights.
fn is_height_due(context: &Context, certificates: &Certificates, vote: &VoteData) -> bool {
    let spread_count = count_spread_blocks(&context.committee);
    let offset = (get_spread_fraction(context) * spread_count as f64) as u64;
    let epoch_end = get_epoch_start(context.committee.get_parameters(), vote.rank.view.epoch.get_next());
    let height_limit = certificates.get_chain().get_height().0 + MAX_DEFERRED_HEIGHT_COUNT;
    (certificates.ends_epoch(vote) && vote.height.0 > epoch_end.0 + offset)
        || vote.height.0 + spread_count > height_limit + offset
}

/// One block interval for each height that a check would commit, up to `max_count`. It postpones both the periodic check
/// and the no-commit timeout, so that a leader at full rate causes only the check at its epoch's end.
pub(crate) fn compute_extension(context: &Context, certificates: &Certificates, max_count: u32) -> Duration {
    let height = certificates.get_highest_vote().get_committed_height().unwrap_or_default();
    let height_count = height.0.saturating_sub(certificates.get_chain().get_height().0).min(max_count.into());
    (context.timing.get_min_block_interval().saturating_mul(height_count as u32)).min(MAX_EXTENSION)
}

pub(crate) struct CommitChecks {
    /// Of the latest commit or scheduled check. A change of view does not reset it, since all validators share that time.
    last_check_time: Duration,
    /// Of the check that a height has made due. It follows the vote, so that it delays none.
    due_time: Option<Duration>,
    /// The longest since `last_check_time`, so that a new view's first certificate makes no check due.
    extension: Duration,
}

impl CommitChecks {
    pub fn new(now: Duration) -> Self {
        Self { last_check_time: now, due_time: None, extension: Duration::ZERO }
    }

    /// A commit of any cause replaces the next check.
    pub fn record_commit(&mut self, now: Duration) {
        *self = Self::new(now);
    }

    pub fn advance_schedule(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        effects: &mut Effects,
    ) {
        self.extension = self.extension.max(compute_extension(context, certificates, u32::MAX));
        let deferred = certificates.get_safety().get_highest_deferred();
        if deferred.is_some_and(|deferred| is_height_due(context, certificates, &deferred.vote)) {
            self.due_time.get_or_insert(context.now + context.timing.get_min_block_interval() / 2);
        }
        if self.get_check_time(context) <= context.now {
            certificates.verify_commit(effects);
            *self = Self::new(context.now);
        }
        effects.timers.set_timer(Timer::CommitCheck, self.get_check_time(context));
    }

    fn get_check_time(&self, context: &Context) -> Duration {
        let factor = 1.0 - TIMEOUT_SPREAD_FRACTION * (1.0 - get_spread_fraction(context));
        // A probe that lowers the present timeout would make all checks within the difference due at once.
        let periodic_time = self.last_check_time
            + context.timing.get_min_no_commit_timeout().mul_f64(factor)
            + self.extension;
        self.due_time.map_or(periodic_time, |time| time.min(periodic_time))
    }
}
