//! `slow_leader`: holds each proposal for as long as it can without losing its view, and votes late.
//!
//! It computes the producers' deadline with their own code, and answers no probe, which makes probes as slow as it can.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{BatchHeader, Block, Message, Peer, Rank};

use crate::attack::{Attack, AttackContext};
use crate::producer_deadline::ProducerDeadline;

/// A view's first proposals leave at once, to measure the voting time and to earn the first commit's slack.
const PROMPT_PROPOSAL_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct SlowLeader {
    deadline: ProducerDeadline,
    rank: Rank,
    /// The batches of the proposal of `rank`.
    held_headers: Vec<BatchHeader>,
    /// By recipient, so that a repeated proposal replaces the first.
    held_proposals: BTreeMap<Vec<Peer>, Message>,
    is_parent_published: bool,
    /// When the proposal of `rank` left, until it is certified.
    release_time: Option<Duration>,
    /// A decaying maximum of the time from a proposal to its certificate.
    voting_time: Duration,
    held_vote: Option<(Duration, Envelope)>,
}

impl SlowLeader {
    /// The latest time that leaves enough votes to commit each pending batch by its deadline.
    fn compute_release_time(&self, context: &AttackContext<'_>) -> Duration {
        let path = context.replica.find_certified_path().unwrap_or_default();
        let subtract_blocks = |deadline: Duration, block_count: u32| {
            deadline.saturating_sub(self.voting_time * block_count + context.block_interval / 4)
        };
        let compute_time = |(header, deadline): (&BatchHeader, Duration)| {
            let is_certified =
                path.iter().copied().flat_map(Block::list_headers).any(|other| other == header);
            let block_count = if is_certified {
                1
            } else if self.held_headers.contains(header) {
                2
            } else {
                3
            };
            subtract_blocks(deadline, block_count)
        };
        let idle_time =
            subtract_blocks(context.replica.get_view_deadline().0, 3).saturating_sub(context.block_interval);
        self.deadline.list_deadlines(context).into_iter().map(compute_time).fold(idle_time, Duration::min)
    }

    fn release_proposals(&mut self, context: &mut AttackContext<'_>) {
        self.release_time = Some(context.now);
        for (recipients, message) in std::mem::take(&mut self.held_proposals) {
            context.send_envelope(Envelope { recipients, message });
        }
    }
}

impl Attack for SlowLeader {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        self.deadline.record_input(context, &input);
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        match &envelope.message {
            Message::Proposal(proposal) => {
                if proposal.block.rank != self.rank {
                    self.rank = proposal.block.rank;
                    self.held_headers = proposal.block.list_headers().cloned().collect();
                    self.held_proposals.clear();
                    self.is_parent_published = false;
                }
                self.held_proposals.insert(envelope.recipients, envelope.message);
            }
            Message::Vote(_) if !context.has_colluding_leader() => {
                context.record_action();
                self.held_vote = Some((context.now + context.block_interval / 2, envelope));
            }
            Message::ProbeReply { .. } => {}
            _ if context.is_resignation(&envelope) => {}
            _ => context.send_envelope(envelope),
        }
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        self.deadline.advance_state(context);
        if let Some((_, envelope)) = self.held_vote.take_if(|(time, _)| context.poll_timer(*time)) {
            context.send_envelope(envelope);
        }
        if self.rank.view != context.replica.get_view() {
            self.held_proposals.clear();
            self.release_time = None;
        }
        let certified_rank = || context.replica.build_sync_info().highest_certificate.vote.rank;
        let has_voting_ended =
            |_: &mut Duration| !self.held_proposals.is_empty() || certified_rank() >= self.rank;
        if let Some(release_time) = self.release_time.take_if(has_voting_ended) {
            self.voting_time = (context.now - release_time).max(self.voting_time * 7 / 8);
        }
        if self.held_proposals.is_empty() {
            return;
        }
        if self.rank.step <= PROMPT_PROPOSAL_COUNT || context.poll_timer(self.compute_release_time(context)) {
            self.release_proposals(context);
        } else if !std::mem::replace(&mut self.is_parent_published, true) {
            // The commit that moved this validator's no-commit deadline must move the others' too.
            context.record_action();
            let sync_info = Message::SyncInfo(context.replica.build_sync_info());
            context.send_message(context.get_committee().list_validators(), sync_info);
        }
    }
}
