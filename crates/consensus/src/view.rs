//! The evidence for the current view, and the choice of the next one.
//!
//! A validator stays with an epoch's last leader for a few blocks after the commit that ends the epoch, which
//! keeps that commit's pairing checks out of the change of leader.

use std::time::Duration;

use wildgate_beacon::get_epoch_start;
use wildgate_types::{Message, ValidatorIndex, View, VoteData};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::effects::{Effects, Unsynced};
use crate::schedule::Schedule;
use crate::timers::Timer;
use crate::timing::EVIDENCE_BROADCAST_FACTOR;

/// The blocks of a view above its epoch's last height. The checks of that height's commit delay the first two,
/// the third catches up with the producers, and the fourth commits the third.
const TRAILING_BLOCK_COUNT: u64 = 4;

/// The blocks that the leader of `vote` may still add to that block in its view.
pub(crate) fn count_remaining_blocks(context: &Context, vote: &VoteData) -> u64 {
    let epoch_end = get_epoch_start(context.committee.get_parameters(), vote.rank.view.epoch.get_next());
    epoch_end.0.saturating_add(TRAILING_BLOCK_COUNT).saturating_sub(vote.height.0)
}

/// What brought the evidence for a view change, which decides who is told.
#[derive(Clone, Copy)]
pub(crate) enum EvidenceSource {
    /// This validator formed a quorum certificate that ends its view.
    OwnVotes,
    /// This validator holds the timeouts, and formed their certificate or got it from a peer but the new leader.
    Timeouts,
    Validator(ValidatorIndex),
    Other,
}

#[derive(Default)]
pub(crate) struct ViewTracker {
    /// The leaders of the proven view's epoch, if that is a later one and the chain determines them.
    next_schedule: Option<(View, Schedule)>,
    /// A peer has moved on, so the validator does not wait for the leader's trailing blocks.
    is_leader_replaced: bool,
    /// When to broadcast the view's evidence, if this validator formed it.
    broadcast_time: Option<Duration>,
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
        let highest = certificates.safety.get_highest_vote();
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

    /// Tells the leader of the view that was just entered, from whom the source may have hidden the evidence.
    /// Whoever formed it tells all other validators later, unless the leader's proposal has done so by then.
    pub fn forward_evidence(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        source: EvidenceSource,
        effects: &mut Effects,
    ) {
        let message = || Message::Evidence(certificates.build_evidence(context.view));
        let broadcast_delay = match source {
            EvidenceSource::Validator(sender) if sender == context.leader => return,
            EvidenceSource::Validator(_) | EvidenceSource::Other => {
                return effects.send_message([context.leader], message());
            }
            // Any relay but the new leader has already waited for it.
            EvidenceSource::Timeouts if !context.is_leader() => Duration::ZERO,
            _ => context.timing.scale_base_timeout(EVIDENCE_BROADCAST_FACTOR),
        };
        // A timeout certificate can contain a share that was signed for this same input.
        effects.send_after_sync([context.leader], Unsynced::new(message()));
        self.broadcast_time = Some(context.now + broadcast_delay);
    }

    /// Call while the view has no proposal.
    pub fn advance_broadcast(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        effects: &mut Effects,
    ) {
        let Some(time) = self.broadcast_time else { return };
        if effects.timers.poll_timer(Timer::EvidenceBroadcast, time) {
            self.broadcast_time = None;
            let followers = context.list_successors().into_iter().filter(|&index| index != context.leader);
            let message = Message::Evidence(certificates.build_evidence(context.view));
            effects.send_after_sync(followers, Unsynced::new(message));
        }
    }
}
