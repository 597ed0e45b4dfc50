//! `forge_beacon`: proposes false beacon entries, and sends leaders attestations in operators' names.

use wildgate_consensus::{Envelope, Input};
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    BeaconAttestation, BeaconEntry, Block, Message, OperatorIndex, OperatorSignature, Round, View, hash_round,
};

use crate::attack::{Attack, AttackContext};
use crate::conflicting_block::ConflictingBlock;

#[derive(Default)]
pub(super) struct ForgeBeacon {
    /// Each operator's latest attestation. Those of equivocating operators make the best forgeries.
    attestations: [Option<BeaconAttestation>; OPERATOR_COUNT],
    /// The latest entry that a leader has proposed, and the latest such entry that is committed.
    proposed_entry: Option<BeaconEntry>,
    committed_entry: Option<BeaconEntry>,
    forgery: Option<ConflictingBlock>,
    last_view: Option<View>,
}

impl ForgeBeacon {
    fn get_attestation(&self, operator: usize) -> BeaconAttestation {
        let signer =
            OperatorSignature { operator: OperatorIndex(operator as u8), signature: Default::default() };
        let unsigned = BeaconAttestation { round: Round(1), group_signature: Default::default(), signer };
        self.attestations[operator].unwrap_or(unsigned)
    }

    fn forge_entry(&self, context: &mut AttackContext<'_>) -> BeaconEntry {
        let [first, second] = [0, 1 + context.choose_index(2)].map(|operator| self.get_attestation(operator));
        let BeaconAttestation { round, group_signature, signer } = first;
        let entry = BeaconEntry { round, group_signature, signers: [signer, second.signer] };
        let is_true = |entry: &BeaconEntry| {
            context.get_committee().get_scheme().verify_beacon_round(entry.round, &entry.group_signature)
        };
        if !is_true(&entry) {
            return entry;
        }
        match (context.choose_index(4), self.committed_entry) {
            (0, Some(committed)) => committed,
            (1, _) => BeaconEntry { signers: [signer, signer], ..entry },
            (2, _) => BeaconEntry { round: round.get_next(), ..entry },
            _ => BeaconEntry { group_signature: context.signer.sign_share(&hash_round(round)), ..entry },
        }
    }
}

impl Attack for ForgeBeacon {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        self.forgery.take_if(|forgery| forgery.collect_vote(&input) && forgery.inject_certificate(context));
        if let Input::Message(_, Message::Attestation(attestation, _)) = &input
            && let Some(slot) = self.attestations.get_mut(attestation.signer.operator.to_usize())
        {
            *slot = Some(*attestation);
        }
        let is_committed =
            |entry: &mut BeaconEntry| context.replica.get_chain().get_ledger().contains_round(entry.round);
        self.committed_entry = self.proposed_entry.take_if(is_committed).or(self.committed_entry);
        if let Input::Message(_, Message::Proposal(proposal)) = &input {
            self.proposed_entry = proposal.block.beacon_entries.first().copied().or(self.proposed_entry);
        }
        Some(input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, mut envelope: Envelope) {
        if let Message::Proposal(proposal) = &mut envelope.message {
            let forgery =
                self.forgery.take().filter(|forgery| forgery.proposal.block.rank == proposal.block.rank);
            let forgery = forgery.unwrap_or_else(|| {
                let beacon_entries = vec![self.forge_entry(context)];
                context.record_action();
                ConflictingBlock::new(context, Block { beacon_entries, ..proposal.block.clone() })
            });
            forgery.replace_block(proposal);
            self.forgery = Some(forgery);
        }
        context.send_envelope(envelope);
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        if context.poll_view_change(&mut self.last_view) && !context.is_leader() {
            let genuine = self.get_attestation(context.choose_index(OPERATOR_COUNT));
            let attestation = BeaconAttestation { round: genuine.round.get_next(), ..genuine };
            context.record_action();
            context.send_message(
                [context.replica.get_leader()],
                Message::Attestation(attestation, Default::default()),
            );
        }
    }
}
