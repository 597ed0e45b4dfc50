//! `split_views`: as a leader, lets only `f + 1` honest validators learn that its view has ended. The coalition then
//! helps neither half: it answers no probe, and a colluder that leads next proposes nothing.
//!
//! The leader keeps its epoch's last blocks from the others, unless it obtains a timeout certificate first, which it
//! hides in the same way. A validator times out on a leader that violates the protocol, but also ignores it for the
//! second until its timeout leaves. So the leader provokes two groups in turn.

use std::collections::BTreeSet;

use wildgate_consensus::{Envelope, Input, ShareCollector};
use wildgate_types::{Message, Peer, TimeoutCertificate, ValidatorIndex, View};

use crate::attack::{Attack, AttackContext};

/// The state of one view that this validator leads.
struct ViewState {
    timeouts: ShareCollector,
    /// The validators that have been sent a violation, and whose timeouts have not arrived.
    provoked: BTreeSet<ValidatorIndex>,
    /// The `f` honest validators whose views are last.
    lagging: Vec<Peer>,
    /// It has proposed a block above its epoch's last height.
    is_ending: bool,
    is_silent: bool,
}

#[derive(Default)]
pub(super) struct SplitViews {
    last_view: Option<View>,
    was_leader_colluding: bool,
    /// The last view whose colluding leader has proposed, and so can take a timeout.
    supported_view: Option<View>,
    view_state: Option<ViewState>,
}

impl ViewState {
    fn new(context: &AttackContext<'_>, is_silent: bool) -> Self {
        let view = context.replica.get_view();
        let mut timeouts =
            ShareCollector::new(TimeoutCertificate::hash_message(context.get_committee(), view));
        timeouts.insert_share(context.replica.get_index(), context.sign_timeout(view).signature);
        let late_leaders = context.partition_validators().1.into_iter().rev();
        let lagging =
            late_leaders.take(context.get_committee().get_fault_limit()).map(Peer::Validator).collect();
        Self { timeouts, provoked: BTreeSet::new(), lagging, is_ending: false, is_silent }
    }

    fn advance_attack(&mut self, context: &mut AttackContext<'_>) {
        // Before the view's first certificate, the validators may still follow the previous leader.
        let has_started = || {
            context.replica.build_sync_info().highest_certificate.vote.rank.view == context.replica.get_view()
        };
        if self.is_silent || !self.provoked.is_empty() || !has_started() {
            return;
        }
        let (committee, (colluders, mut honest)) = (context.get_committee(), context.partition_validators());
        // The next leaders are last.
        honest.reverse();
        if let Some(aggregate) = self.timeouts.build_aggregate(committee) {
            self.is_silent = true;
            context.record_action();
            honest.truncate(committee.get_fault_limit() + 1);
            let certificate = TimeoutCertificate { view: context.replica.get_view(), aggregate };
            return context.send_message(
                honest.into_iter().chain(colluders),
                context.build_timeout_message(certificate),
            );
        }
        let missing_count = (committee.get_quorum() - 1).saturating_sub(colluders.len());
        let group_size = missing_count.div_ceil(2).min(committee.get_fault_limit());
        let candidates =
            honest.into_iter().take(missing_count).rev().filter(|&index| !self.timeouts.has_share(index));
        self.provoked = candidates.take(group_size).collect();
        // Only a producer may send this message.
        let violation = Message::ProgressRequest { first_height: context.replica.get_chain().get_height() };
        context.send_message(self.provoked.iter().copied(), violation);
    }
}

/// Gives a colluding leader a timeout, and the next honest leader a certificate to waste a check on.
fn support_leader(context: &mut AttackContext<'_>) {
    let timeout = context.sign_timeout(context.replica.get_view());
    context.send_message([context.replica.get_leader()], Message::Timeout(timeout));
    let message = context.build_timeout_message(context.forge_timeout_certificate());
    context.record_action();
    context.send_message(context.partition_validators().1.first().copied(), message);
}

impl Attack for SplitViews {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        if let Input::Message(sender, Message::Proposal(proposal)) = &input
            && context.is_colluder(*sender)
            && proposal.block.rank.view == context.replica.get_view()
            && context.poll_view_change(&mut self.supported_view)
        {
            support_leader(context);
        }
        let Input::Message(Peer::Validator(sender), Message::Timeout(timeout)) = &input else {
            return Some(input);
        };
        if let Some(view_state) = self.view_state.as_mut().filter(|_| Some(timeout.view) == self.last_view) {
            view_state.timeouts.insert_share(*sender, timeout.signature);
            view_state.provoked.remove(sender);
        }
        None
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        if let Some(view_state) = &mut self.view_state {
            if let Message::Proposal(proposal) = &envelope.message {
                let epoch_length = context.get_committee().get_parameters().epoch_length;
                view_state.is_ending |= proposal.block.build_vote_data().is_at_epoch_end(epoch_length);
            }
            // A validator that ignores the leader would still charge each message to its rate limit.
            envelope.recipients.retain(
                |peer| !matches!(peer, Peer::Validator(index) if view_state.provoked.contains(index)),
            );
            if view_state.is_ending {
                envelope.recipients.retain(|peer| !view_state.lagging.contains(peer));
            }
        }
        let is_withheld = match envelope.message {
            Message::Vote(_) => !context.has_colluding_leader(),
            Message::Timeout(_) | Message::ProbeReply { .. } => true,
            Message::SyncInfo(_) | Message::SyncResponse(_) if !context.is_leader() => true,
            _ => self.view_state.as_ref().is_some_and(|view_state| view_state.is_silent),
        };
        if is_withheld {
            context.record_action();
            envelope.recipients.retain(|&peer| context.is_colluder(peer));
        }
        context.send_envelope(envelope);
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        if context.poll_view_change(&mut self.last_view) {
            let is_after_colluder =
                std::mem::replace(&mut self.was_leader_colluding, context.has_colluding_leader());
            self.view_state = context.is_leader().then(|| ViewState::new(context, is_after_colluder));
        }
        if let Some(view_state) = &mut self.view_state {
            view_state.advance_attack(context);
        }
    }
}
