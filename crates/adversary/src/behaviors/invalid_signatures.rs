//! `invalid_signatures`: replaces the signatures of its votes, timeouts and certificates. Most
//! replacements are valid curve points, which only a pairing check can refuse.
//!
//! As a leader it exploits deferred verification. It mixes blocks whose parent certificate is forged
//! with valid ones, collects the votes for them, and presents each result as a commit proof. As the next leader it answers
//! each timeout and probe with a proposal on a forged timeout certificate.

use wildgate_consensus::{Envelope, Input};
use wildgate_types::{
    AggregateSignature, Block, BlsSignature, CommitProof, CommittedSegment, Digest, Message, Peer, Progress,
    Proposal, QuorumCertificate, Rank, SignerSet, SyncResponse, Timeout, TimeoutCertificate, ValidatorIndex,
    View,
};

use crate::attack::{Attack, AttackContext};
use crate::conflicting_block::{ConflictingBlock, build_empty_child, build_sync_info};

/// One in this many replacements is not a curve point.
const MALFORMED_DIVISOR: usize = 4;
/// One in this many proposals has a forged parent certificate.
const FORGERY_DIVISOR: usize = 2;
/// After one in this many false proofs the leader abandons its view, so that the next one orphans the blocks.
const ABANDON_DIVISOR: usize = 3;

#[derive(Default)]
pub(super) struct InvalidSignatures {
    unrelated_signature: Option<BlsSignature>,
    /// The rank of the replica's last proposal, and the block that replaces it, if any.
    rank: Rank,
    forgery: Option<ConflictingBlock>,
}

fn find_signature(message: &mut Message) -> Option<&mut BlsSignature> {
    Some(match message {
        Message::Vote(vote) => &mut vote.signature,
        Message::Timeout(Timeout { signature, .. })
        | Message::ProbeReply { signature: Some(signature), .. } => signature,
        Message::SyncInfo(sync_info) | Message::Status { sync_info, .. } => {
            match &mut sync_info.timeout_certificate {
                Some(certificate) => &mut certificate.aggregate.signature,
                None => &mut sync_info.highest_certificate.aggregate.signature,
            }
        }
        Message::SyncResponse(response) => &mut response.sync_info.highest_certificate.aggregate.signature,
        _ => return None,
    })
}

impl InvalidSignatures {
    fn forge_signature(&mut self, context: &mut AttackContext<'_>) -> BlsSignature {
        context.record_action();
        match context.choose_index(MALFORMED_DIVISOR) {
            0 => BlsSignature::default(),
            _ => {
                *self.unrelated_signature.get_or_insert_with(|| context.signer.sign_share(&Digest::default()))
            }
        }
    }

    /// Proposes to `targets` in the attempt after `view`, as if `view` had timed out.
    fn offer_false_view(
        &mut self,
        context: &mut AttackContext<'_>,
        targets: Vec<ValidatorIndex>,
        view: View,
    ) {
        let (committee, rank) = (context.get_committee(), Rank { view: view.get_next_attempt(), step: 1 });
        let Some(block) = build_empty_child(context, rank) else { return };
        let signers = SignerSet::new(committee.get_validator_count(), committee.list_validators());
        let aggregate = AggregateSignature { signers, signature: self.forge_signature(context) };
        let timeout_certificate = Some(TimeoutCertificate { view, aggregate });
        let proposal = Proposal { timeout_certificate, ..context.sign_proposal(block) };
        context.send_message(targets, Message::Proposal(proposal));
    }

    /// The proof is valid but for the certificate inside `child`. It goes to the producers and to the
    /// honest validator whose view is furthest off.
    fn offer_false_proof(context: &mut AttackContext<'_>, child: Block, certificate: QuorumCertificate) {
        let blocks: Vec<_> = context.replica.find_certified_path().into_iter().flatten().cloned().collect();
        let uncommitted = blocks.iter().chain([&child]).cloned().collect();
        let sync_info = build_sync_info(certificate.clone());
        let committed = Some(CommittedSegment { blocks, proof: CommitProof { child, certificate } });
        let progress = Progress {
            committed: committed.clone(),
            sync_info: sync_info.clone(),
            next_proposal_delay_us: None,
        };
        context.send_envelope(Envelope {
            recipients: context.replica.list_producers(),
            message: Message::Progress(progress),
        });
        let target = context.partition_validators().1.pop();
        context.send_message(target, Message::SyncInfo(sync_info.clone()));
        // Without the proof, the target has the blocks and the valid certificate, and must find the forgery itself.
        let committed = committed.filter(|_| context.choose_index(2) == 0);
        context
            .send_message(target, Message::SyncResponse(SyncResponse { committed, uncommitted, sync_info }));
    }
}

impl Attack for InvalidSignatures {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        let (replica, view) = (context.replica, context.replica.get_view());
        if replica.get_schedule().get_leader(view.get_next_attempt().attempt) == replica.get_index() {
            match &input {
                Input::Message(Peer::Validator(sender), Message::Timeout(timeout))
                    if timeout.view == view =>
                {
                    self.offer_false_view(context, vec![*sender], view);
                }
                Input::Message(_, Message::Probe(_)) => {
                    self.offer_false_view(context, context.partition_validators().1, view);
                }
                _ => {}
            }
        }
        if let Some(forgery) = &mut self.forgery
            && forgery.collect_vote(&input)
            && let Some(certificate) = forgery.build_certificate(context)
        {
            if context.choose_index(ABANDON_DIVISOR) > 0 {
                forgery.inject_certificate(context);
            }
            let child = self.forgery.take()?.proposal.block;
            Self::offer_false_proof(context, child, certificate);
        }
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        match &mut envelope.message {
            Message::Proposal(proposal) => {
                if std::mem::replace(&mut self.rank, proposal.block.rank) != self.rank {
                    self.forgery = (context.choose_index(FORGERY_DIVISOR) == 0).then(|| {
                        let mut block = proposal.block.clone();
                        block.parent_certificate.aggregate.signature = self.forge_signature(context);
                        ConflictingBlock::new(context, block)
                    });
                }
                if let Some(forgery) = &self.forgery {
                    forgery.replace_block(proposal);
                }
            }
            message => {
                if let Some(signature) = find_signature(message) {
                    *signature = self.forge_signature(context);
                }
            }
        }
        context.send_envelope(envelope);
    }
}
