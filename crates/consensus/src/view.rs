//! The choice of the next view.
//!
//! A validator stays with an epoch's last leader for some blocks after the commit that ends the epoch, which
//! keeps that commit's pairing checks out of the change of leader. If the validators leave earlier, they all check at once,
//! so no other follower can make them leave.

use wildgate_beacon::get_epoch_start;
use wildgate_types::{ValidatorIndex, View, VoteData};

use crate::certificates::Certificates;
use crate::commit_checks::count_spread_blocks;
use crate::context::Context;
use crate::schedule::Schedule;

/// The blocks of a view above its epoch's last height, besides those over which the voters spread their checks. The first
/// completes that height's commit proof, and the last two commit the batches that have waited for the checks.
const FIXED_TRAILING_BLOCK_COUNT: u64 = 3;

/// The blocks that the leader of `vote` may still add to that block in its view.
pub(crate) fn count_remaining_blocks(context: &Context, vote: &VoteData) -> u64 {
    let epoch_end = get_epoch_start(context.committee.get_parameters(), vote.rank.view.epoch.get_next());
    let trailing_count = FIXED_TRAILING_BLOCK_COUNT + count_spread_blocks(&context.committee);
    epoch_end.0.saturating_add(trailing_count).saturating_sub(vote.height.0)
}

#[derive(Default)]
pub(crate) struct ViewTracker {
    /// The leaders of the proven view's epoch, if that is a later one and the chain determines them.
    next_schedule: Option<(View, Schedule)>,
    /// A producer or the incoming leader has moved on, so the validator does not wait for the leader's trailing blocks.
    is_leader_replaced: bool,
}

impl ViewTracker {
    /// The leaders of the epoch of `view`, which is not an earlier one; `None` while blocks are missing.
    fn load_schedule<'a>(
        &'a mut self,
        context: &'a Context,
        certificates: &Certificates,
        view: View,
    ) -> Option<&'a Schedule> {
        if view.epoch == context.view.epoch {
            return Some(&context.schedule);
        }
        if self.next_schedule.as_ref().is_none_or(|(cached, _)| cached.epoch != view.epoch) {
            self.next_schedule = Some((view, certificates.get_chain().compute_schedule(view.epoch)?));
        }
        self.next_schedule.as_ref().map(|(_, schedule)| schedule)
    }

    /// The leader of the proven view, if that is later than the current one.
    pub fn load_incoming_leader(
        &mut self,
        context: &Context,
        certificates: &Certificates,
    ) -> Option<ValidatorIndex> {
        let view = certificates.get_proven_view();
        if view <= context.view {
            return None;
        }
        Some(self.load_schedule(context, certificates, view)?.get_leader(view.attempt))
    }

    /// Ends the wait for trailing blocks if `validator`, which acts as a leader, is the incoming one.
    pub fn record_acting_leader(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        validator: ValidatorIndex,
    ) {
        self.is_leader_replaced |= self.load_incoming_leader(context, certificates) == Some(validator);
    }

    /// Ends the wait for trailing blocks if a producer is in `view`, and that is the proven one.
    pub fn record_producer_view(&mut self, context: &Context, certificates: &Certificates, view: View) {
        self.is_leader_replaced |= context.view < view && view == certificates.get_proven_view();
    }

    /// Whether a timeout certificate for `view` would end that wait, although it proves no later view.
    pub fn would_end_wait(&self, context: &Context, certificates: &Certificates, view: View) -> bool {
        !self.is_leader_replaced && (context.view..certificates.get_proven_view()).contains(&view)
    }

    /// Ends that wait if a peer has a valid timeout certificate for `view`, and that is not an earlier one.
    pub fn record_ended_view(&mut self, context: &Context, certificates: &Certificates, view: View) {
        self.is_leader_replaced |= context.view <= view && context.view < certificates.get_proven_view();
    }

    /// The view that the validator has to enter, even if its leader is not known yet.
    pub fn find_next_view(
        &self,
        context: &Context,
        certificates: &Certificates,
        is_overdue: impl FnOnce() -> bool,
    ) -> Option<View> {
        let (view, proven_view) = (context.view, certificates.get_proven_view());
        if proven_view <= view {
            return None;
        }
        let highest = certificates.get_highest_vote();
        let has_trailing_blocks = proven_view == View::new(view.epoch.get_next(), 0)
            && highest.rank.view == view
            && count_remaining_blocks(context, highest) > 0;
        let is_staying = has_trailing_blocks && !self.is_leader_replaced && !is_overdue();
        (!is_staying).then_some(proven_view)
    }

    /// Resets the state for `view`, and returns its schedule; `None` while the blocks that determine it are missing.
    pub fn start_view(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        view: View,
    ) -> Option<Schedule> {
        let schedule = self.load_schedule(context, certificates, view)?.clone();
        *self = Self::default();
        Some(schedule)
    }
}
