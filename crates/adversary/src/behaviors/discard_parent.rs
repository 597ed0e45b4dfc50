//! `discard_parent`: starts its view on the parent of the highest certified block, to orphan that block.
//!
//! A validator whose lock refuses the conflicting block receives the regular proposal instead, so that the
//! leader can keep its view. Colluders vote for the fork whatever their locks are.

use std::collections::BTreeMap;

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{Block, Message, Peer, Proposal, View};

use crate::attack::{Attack, AttackContext};
use crate::conflicting_block::{ConflictingBlock, build_sync_info};

struct Attempt {
    fork: ConflictingBlock,
    /// The replica's proposals for the fork's rank, by recipient.
    held_proposals: BTreeMap<Vec<Peer>, Message>,
}

#[derive(Default)]
pub(super) struct DiscardParent {
    attempt: Option<Attempt>,
    last_view: Option<View>,
}

fn find_highest_block<'a>(context: &AttackContext<'a>) -> Option<&'a Block> {
    context.replica.find_certified_path()?.pop()
}

fn start_attempt(context: &mut AttackContext<'_>, block: &Block) -> Option<Attempt> {
    let Block { parent_certificate, first_position, .. } = find_highest_block(context)?.clone();
    let fork = ConflictingBlock::create_empty(
        context,
        Block { parent_certificate, first_position, ..block.clone() },
    );
    context.record_action();
    context.send_message(context.get_committee().list_validators(), fork.build_message());
    Some(Attempt { fork, held_proposals: BTreeMap::new() })
}

impl Attack for DiscardParent {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        if let Input::Message(sender, Message::Proposal(Proposal { block, .. })) = &input
            && context.is_colluder(*sender)
            && find_highest_block(context).is_some_and(|highest| highest.get_parent() == block.get_parent())
        {
            context.send_unconditional_vote(*sender, block);
        }
        let Some(attempt) = &mut self.attempt else { return Some(input) };
        if attempt.fork.collect_vote(&input) {
            self.attempt.take_if(|attempt| attempt.fork.inject_certificate(context));
            return None;
        }
        if let Input::Message(
            sender,
            Message::SyncInfo(_) | Message::SyncResponse(_) | Message::DeferredCertificate(..),
        ) = &input
            && let Some((recipients, message)) = attempt.held_proposals.remove_entry(&vec![*sender])
        {
            context.send_envelope(Envelope { recipients, message });
        }
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        let Message::Proposal(Proposal { block, .. }) = &envelope.message else {
            return context.send_envelope(envelope);
        };
        self.attempt.take_if(|attempt| attempt.fork.proposal.block.rank != block.rank);
        if context.poll_view_change(&mut self.last_view) && block.rank.step == 1 {
            self.attempt = start_attempt(context, block);
        }
        match &mut self.attempt {
            Some(attempt) => drop(attempt.held_proposals.insert(envelope.recipients, envelope.message)),
            None => context.send_envelope(envelope),
        }
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        self.attempt.take_if(|attempt| attempt.fork.proposal.block.rank.view != context.replica.get_view());
        // As a voter, it offers each new leader the certificate below the highest one.
        if !context.is_leader()
            && context.poll_view_change(&mut self.last_view)
            && let Some(block) = find_highest_block(context)
        {
            context.record_action();
            let message = Message::SyncInfo(build_sync_info(block.parent_certificate.clone()));
            context.send_message([context.replica.get_leader()], message);
        }
    }
}
