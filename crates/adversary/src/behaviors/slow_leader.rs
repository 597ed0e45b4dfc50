//! `slow_leader`: holds each proposal for as long as it can without losing its turn, and votes late.
//!
//! It announces each batch to its own replica, which then computes the honest validators' deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{Announcement, BatchHeader, Message, Peer, Rank};

use crate::attack::{Attack, AttackContext};

/// A turn's first proposals leave at once. The first measures a round, and voters allow less time for the next
/// ones than the replica computes, since it is a block ahead of them.
const PROMPT_PROPOSAL_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct SlowLeader {
    rank: Rank,
    /// By recipient, so that a repeated proposal replaces the first.
    held_proposals: BTreeMap<Vec<Peer>, Message>,
    is_parent_published: bool,
    /// When the proposal of `rank` left, until it is certified.
    release_time: Option<Duration>,
    last_release_time: Duration,
    /// The replica's deadline counts from its held proposal, and the voters' from the previous one.
    deadline_offset: Duration,
    /// A decaying maximum of the time from a proposal to its certificate.
    round_time: Duration,
    held_vote: Option<(Duration, Envelope)>,
}

impl SlowLeader {
    /// The latest time that leaves enough rounds to commit the oldest pending batch and its successor.
    fn compute_release_time(&self, context: &AttackContext<'_>) -> Duration {
        let path = context.replica.find_certified_path().unwrap_or_default();
        let round_count = if path.iter().any(|block| !block.batches.is_empty()) { 2 } else { 3 };
        let (deadline, _) = context.replica.get_view_deadline();
        let margin = self.round_time * round_count + self.deadline_offset.max(context.block_interval / 2);
        deadline.saturating_sub(margin)
    }

    fn release_proposals(&mut self, context: &mut AttackContext<'_>) {
        self.release_time = Some(context.now);
        self.last_release_time = context.now;
        for (recipients, message) in std::mem::take(&mut self.held_proposals) {
            context.send_envelope(Envelope { recipients, message });
        }
    }
}

impl Attack for SlowLeader {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        if let Input::Message(producer, Message::Batch(batch)) = &input {
            let BatchHeader { number, payload_size, .. } = batch.signed_header.header;
            let announcement = Message::Announcement(Announcement { number, payload_size, age_us: 0 });
            context.effects.injected_inputs.push_back(Input::Message(*producer, announcement));
        }
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        match &envelope.message {
            Message::Proposal(proposal) => {
                if proposal.block.rank != self.rank {
                    self.rank = proposal.block.rank;
                    self.deadline_offset =
                        (context.now - self.last_release_time).min(context.block_interval * 5 / 4);
                    self.held_proposals.clear();
                    self.is_parent_published = false;
                }
                self.held_proposals.insert(envelope.recipients, envelope.message);
            }
            Message::Vote(_) if !context.is_colluder(Peer::Validator(context.replica.get_leader())) => {
                context.record_action();
                self.held_vote = Some((context.now + context.block_interval / 2, envelope));
            }
            _ if context.is_resignation(&envelope) => {}
            _ => context.send_envelope(envelope),
        }
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        if let Some((_, envelope)) = self.held_vote.take_if(|(time, _)| context.poll_timer(*time)) {
            context.send_envelope(envelope);
        }
        if self.rank.view != context.replica.get_view() {
            self.held_proposals.clear();
            self.release_time = None;
        }
        let certified_rank = || context.replica.build_evidence().highest_certificate.vote.rank;
        let has_round_ended =
            |_: &mut Duration| !self.held_proposals.is_empty() || certified_rank() >= self.rank;
        if let Some(release_time) = self.release_time.take_if(has_round_ended) {
            self.round_time = (context.now - release_time).max(self.round_time * 7 / 8);
        }
        if self.held_proposals.is_empty() {
            return;
        }
        if self.rank.step <= PROMPT_PROPOSAL_COUNT || context.poll_timer(self.compute_release_time(context)) {
            self.release_proposals(context);
        } else if !std::mem::replace(&mut self.is_parent_published, true) {
            // The commit that moved this validator's deadline must move the others' too.
            context.record_action();
            let evidence = Message::Evidence(context.replica.build_evidence());
            context.send_message(context.get_committee().list_validators(), evidence);
        }
    }
}
