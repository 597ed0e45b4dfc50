//! `equivocate`: proposes conflicting blocks to two sides, and votes for both sides of every rank.
//!
//! The replica's own block goes to the fewest honest validators that certify it with the colluders,
//! and a conflicting block to the rest. Colluders receive both. With more than `f` colluders the fork is
//! certified too, and is then extended until its side commits it.

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{Block, Message, Peer, Proposal, Rank, ValidatorIndex, View, VoteData, hash_parts};

use crate::attack::{Attack, AttackContext};
use crate::conflicting_block::ConflictingBlock;

/// A conflicting branch ends at this step, so that it cannot run without pacing for ever.
const MAX_FORK_STEP: u32 = 8;

/// The split of the validators in one of this leader's views.
struct Split {
    view: View,
    colluders: Vec<ValidatorIndex>,
    fork_side: Vec<ValidatorIndex>,
    can_certify_both: bool,
    fork: Option<ConflictingBlock>,
    /// The fork does not run ahead of this, or colluders would leave the replica's side before it commits.
    replica_step: u32,
}

impl Split {
    fn new(context: &AttackContext<'_>) -> Self {
        let (colluders, mut honest) = context.partition_validators();
        let required_count = context.get_committee().get_quorum().saturating_sub(colluders.len() + 1);
        let fork_side = honest.split_off(required_count.max(1).min(honest.len()));
        let can_certify_both = fork_side.len() >= required_count;
        Self {
            view: context.replica.get_view(),
            colluders,
            fork_side,
            can_certify_both,
            fork: None,
            replica_step: 0,
        }
    }

    fn propose_fork(&mut self, context: &mut AttackContext<'_>, block: Block) {
        let fork = ConflictingBlock::create_empty(context, block);
        context.record_action();
        context.send_message(self.fork_side.iter().copied(), fork.build_message());
        self.fork = Some(fork);
    }

    /// Colluders receive the fork after the replica's block, which their own replicas then follow.
    fn share_fork(&self, context: &mut AttackContext<'_>, recipients: &[Peer]) {
        let colluders =
            self.colluders.iter().copied().filter(|&index| recipients.contains(&Peer::Validator(index)));
        if let Some(fork) = &self.fork {
            context.send_message(colluders, fork.build_message());
        }
    }

    fn route_proposal(
        &mut self,
        context: &mut AttackContext<'_>,
        mut recipients: Vec<Peer>,
        proposal: Proposal,
    ) {
        let block = &proposal.block;
        self.replica_step = block.rank.step;
        let is_outdated =
            |fork: &ConflictingBlock| !self.can_certify_both && fork.proposal.block.rank < block.rank;
        if self.fork.as_ref().is_none_or(is_outdated) {
            self.propose_fork(
                context,
                Block { proposer_time_ms: block.proposer_time_ms ^ 1, ..block.clone() },
            );
        }
        // If the fork lacks votes, one validator of its side is asked to vote for both blocks.
        let excluded = &self.fork_side[usize::from(!self.can_certify_both).min(self.fork_side.len())..];
        recipients.retain(|peer| !matches!(peer, Peer::Validator(index) if excluded.contains(index)));
        context
            .send_envelope(Envelope { recipients: recipients.clone(), message: Message::Proposal(proposal) });
        self.share_fork(context, &recipients);
        self.extend_fork(context);
    }

    fn extend_fork(&mut self, context: &mut AttackContext<'_>) {
        let last_step = self.replica_step.min(MAX_FORK_STEP);
        let Some(fork) = self.fork.as_mut().filter(|fork| fork.proposal.block.rank.step < last_step) else {
            return;
        };
        let Some(parent_certificate) = fork.build_certificate(context) else { return };
        let parent = fork.proposal.block.clone();
        let rank = Rank { step: parent.rank.step + 1, ..parent.rank };
        self.propose_fork(context, Block { rank, parent_certificate, ..parent });
        self.share_fork(context, &self.colluders.iter().copied().map(Peer::Validator).collect::<Vec<_>>());
    }
}

#[derive(Default)]
pub(super) struct Equivocate {
    split: Option<Split>,
    /// The rank of the last colluder's proposal that reached the replica.
    forwarded_rank: Rank,
}

impl Attack for Equivocate {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        if let Some(split) = &mut self.split
            && split.fork.as_mut().is_some_and(|fork| fork.collect_vote(&input))
        {
            split.extend_fork(context);
            return None;
        }
        if let Input::Message(sender, Message::Proposal(Proposal { block, .. })) = &input
            && context.is_colluder(*sender)
        {
            context.send_unconditional_vote(*sender, block);
            // The replica would report a second proposal, and time out on the colluder.
            if block.rank <= self.forwarded_rank {
                return None;
            }
            self.forwarded_rank = block.rank;
        }
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        self.split.take_if(|split| split.view != context.replica.get_view());
        match envelope.message {
            Message::Proposal(proposal) => {
                let split = self.split.get_or_insert_with(|| Split::new(context));
                return split.route_proposal(context, envelope.recipients, proposal);
            }
            Message::Vote(vote) if !envelope.recipients.iter().any(|&peer| context.is_colluder(peer)) => {
                let data = VoteData { block: hash_parts(&[&vote.data.block.0]), ..vote.data };
                let message = Message::Vote(context.sign_vote(data));
                context.record_action();
                context.send_envelope(Envelope { recipients: envelope.recipients.clone(), message });
            }
            _ => {}
        }
        if let Some(split) = self.split.as_ref().filter(|split| split.can_certify_both) {
            let is_fork_side =
                |peer: &Peer| matches!(peer, Peer::Validator(index) if split.fork_side.contains(index));
            envelope.recipients.retain(|peer| !is_fork_side(peer));
        }
        context.send_envelope(envelope);
    }
}
