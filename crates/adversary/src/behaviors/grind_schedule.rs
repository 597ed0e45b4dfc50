//! `grind_schedule`: fills the block that seeds the next epoch so that colluders lead it, and holds each
//! proposal as `slow_leader` does, but adds the batches that arrive meanwhile. Every gap is then near the
//! deadline, which stretches any timer that follows the leader's pace.
//!
//! It asks the operators for old rounds, and keeps enough of them as choices. Each further one fills another block
//! if voters accept it there, which costs each a pairing check. Each choice is evaluated with the production ledger, so the search follows the chain's rules.

use std::collections::BTreeMap;

use wildgate_beacon::{BeaconLedger, get_due_time_ms, get_schedule_seed};
use wildgate_consensus::{Envelope, Input, Schedule};
use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{
    BeaconAttestation, BeaconEntry, Block, Message, OperatorIndex, Peer, Proposal, Round, ShardSet,
    ValidatorIndex, View,
};

use super::slow_leader::SlowLeader;
use crate::attack::{Attack, AttackContext};
use crate::conflicting_block::ConflictingBlock;
use crate::late_batches::LateBatches;

/// With 3 colluders of 100, this many choices yield a colluding leader in 98% of the views.
const MAX_ROUND_COUNT: usize = 128;
/// The rounds that are kept for the deciding block.
const RESERVED_ROUND_COUNT: usize = MAX_ROUND_COUNT / 2;
/// How far below the latest round it looks for uncommitted ones.
const MAX_ROUND_AGE: usize = 4_096;

/// What leaves instead of the replica's latest block.
struct Replacement {
    block: ConflictingBlock,
    /// The shards of the batches that follow the replica's.
    added_shards: Vec<ShardSet>,
    is_collecting: bool,
}

#[derive(Default)]
pub(super) struct GrindSchedule {
    pacing: SlowLeader,
    /// The attestations of the latest uncommitted rounds, by operator.
    attestations: BTreeMap<Round, BTreeMap<OperatorIndex, BeaconAttestation>>,
    latest_round: Round,
    late_batches: LateBatches,
    replacement: Option<Replacement>,
    last_view: Option<View>,
}

fn build_entry(attestations: &BTreeMap<OperatorIndex, BeaconAttestation>) -> Option<BeaconEntry> {
    let mut attestations = attestations.values();
    let BeaconAttestation { round, group_signature, signer } = *attestations.next()?;
    let second = attestations.find(|other| other.group_signature == group_signature)?;
    Some(BeaconEntry { round, group_signature, signers: [signer, second.signer] })
}

/// Whether voters accept a leader's entry of `round` in the next block.
fn is_admitted(context: &AttackContext<'_>, round: Round) -> bool {
    let Some(path) = context.replica.find_certified_path() else { return false };
    let ledger = context.replica.get_chain().get_ledger();
    let mut clock = ledger.get_clock();
    path.iter().for_each(|block| clock.append_block(block));
    let height = path.last().map_or(ledger.get_height(), |block| block.get_height()).get_next();
    clock.admits_leader_entry(round, height)
        && !ledger.contains_round(round)
        && path.into_iter().flat_map(Block::list_beacon_entries).all(|entry| entry.round != round)
}

/// Whether the next epoch's seed is the beacon state that `block` decides.
fn is_deciding_block(context: &AttackContext<'_>, block: &Block) -> bool {
    let parameters = context.get_committee().get_parameters();
    let epoch_start = block.rank.view.epoch.get_next().0.saturating_mul(parameters.epoch_length.into());
    block.get_height().0 + u64::from(parameters.beacon_lag) == epoch_start
}

/// The colluders that lead the next epoch before any honest validator, if `block` extends `ledger`.
fn count_colluding_leaders(context: &AttackContext<'_>, mut ledger: BeaconLedger, block: &Block) -> usize {
    let (committee, epoch) = (context.get_committee(), block.rank.view.epoch.get_next());
    ledger.append_block(block);
    let seed = get_schedule_seed(committee.get_parameters(), &ledger, epoch);
    let schedule = Schedule::new(committee, epoch, seed);
    let leaders = (0..committee.get_validator_count() as u32).map(|attempt| schedule.get_leader(attempt));
    leaders.take_while(|&leader| context.is_colluder(Peer::Validator(leader))).count()
}

impl GrindSchedule {
    fn insert_attestation(&mut self, attestation: BeaconAttestation) {
        self.latest_round = self.latest_round.max(attestation.round);
        let attestations = self.attestations.entry(attestation.round).or_default();
        attestations.insert(attestation.signer.operator, attestation);
        if self.attestations.len() > MAX_ROUND_COUNT {
            self.attestations.pop_first();
        }
    }

    fn request_old_rounds(&mut self, context: &mut AttackContext<'_>) {
        let ledger = context.replica.get_chain().get_ledger();
        self.attestations.retain(|&round, _| !ledger.contains_round(round));
        let operators: Vec<_> = (0..OPERATOR_COUNT as u8).map(OperatorIndex).map(Peer::Operator).collect();
        let rounds = (1..self.latest_round.0).rev().take(MAX_ROUND_AGE).map(Round);
        let uncommitted = rounds.filter(|&round| !ledger.contains_round(round)).take(MAX_ROUND_COUNT);
        for round in uncommitted.filter(|round| !self.attestations.contains_key(round)) {
            let message = Message::AttestationRequest { round };
            context.send_envelope(Envelope { recipients: operators.clone(), message });
        }
    }

    /// `block` with a stale time, with each usable entry and a matching time, and each of those without its
    /// batches, whose headers carry entries and rounds of their own. `block` itself is last, to win a tie.
    fn list_choices(&self, context: &AttackContext<'_>, block: &Block) -> Vec<Block> {
        let parameters = context.get_committee().get_parameters();
        let entries = self.attestations.values().filter_map(build_entry);
        let with_entries = entries.filter(|entry| is_admitted(context, entry.round)).map(|entry| Block {
            proposer_time_ms: get_due_time_ms(parameters, entry.round),
            beacon_entries: vec![entry],
            ..block.clone()
        });
        let choices: Vec<_> =
            with_entries.chain([Block { proposer_time_ms: 0, ..block.clone() }, block.clone()]).collect();
        let latest_choices = choices.iter().rev().take(5).rev();
        let without_batches = latest_choices.map(|choice| Block { batches: Vec::new(), ..choice.clone() });
        without_batches.collect::<Vec<_>>().into_iter().chain(choices).collect()
    }

    fn choose_block(&self, context: &AttackContext<'_>, block: &Block) -> Option<Block> {
        let mut ledger = context.replica.get_chain().get_ledger().clone();
        context.replica.find_certified_path()?.into_iter().for_each(|ancestor| ledger.append_block(ancestor));
        let choices = self.list_choices(context, block).into_iter();
        choices.max_by_key(|choice| count_colluding_leaders(context, ledger.clone(), choice))
    }

    fn take_spare_entry(&mut self, context: &AttackContext<'_>) -> Option<BeaconEntry> {
        if self.attestations.len() <= RESERVED_ROUND_COUNT {
            return None;
        }
        let entry = build_entry(&self.attestations.pop_first()?.1)?;
        is_admitted(context, entry.round).then_some(entry)
    }

    fn create_replacement(&mut self, context: &AttackContext<'_>, original: &Block) -> Replacement {
        let mut block = original.clone();
        let added_shards = self.late_batches.extend_block(context, &mut block);
        if is_deciding_block(context, &block) {
            context.record_action();
            block = self.choose_block(context, &block).unwrap_or(block);
        } else {
            block.beacon_entries = self.take_spare_entry(context).into_iter().collect();
        }
        // The replica collects the votes for its own block.
        let is_collecting = block != *original;
        Replacement { block: ConflictingBlock::new(context, block), added_shards, is_collecting }
    }

    fn replace_block(
        &mut self,
        context: &AttackContext<'_>,
        proposal: &mut Proposal,
        recipient: ValidatorIndex,
    ) {
        let replacement = match self.replacement.take() {
            Some(replacement) if replacement.block.proposal.block.rank == proposal.block.rank => replacement,
            _ => self.create_replacement(context, &proposal.block),
        };
        replacement.block.replace_block(proposal);
        proposal.shards.extend(replacement.added_shards.iter().map(|shards| shards.build_shard(recipient)));
        proposal.shards.truncate(proposal.block.batches.len());
        self.replacement = Some(replacement);
    }
}

impl Attack for GrindSchedule {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        match &input {
            Input::Message(Peer::Operator(_), Message::Attestation(attestation, _)) => {
                self.insert_attestation(*attestation);
                return None;
            }
            Input::Message(Peer::Producer(_), Message::Batch(batch)) => self.late_batches.insert_batch(batch),
            _ => {}
        }
        if let Some(Replacement { block, is_collecting, .. }) = &mut self.replacement
            && *is_collecting
            && block.collect_vote(&input)
        {
            if block.inject_certificate(context) {
                *is_collecting = false;
                // Makes the replica commit on that certificate, and report the commit to the producers.
                context.effects.injected_inputs.push_back(Input::ReadRequested);
            }
            return None;
        }
        self.pacing.intercept_input(context, input)
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        if !(context.has_colluding_leader() && matches!(envelope.message, Message::Timeout(_))) {
            self.pacing.intercept_envelope(context, envelope);
        }
    }

    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        let chain = context.replica.get_chain();
        self.late_batches.prune_batches(chain);
        self.replacement.take_if(|old| old.block.proposal.block.get_height() <= chain.get_height());
        if self.latest_round > Round(0)
            && context.poll_view_change(&mut self.last_view)
            && context.is_leader()
        {
            self.request_old_rounds(context);
        }
        // The choice is made when a proposal is released, so it includes the rounds that arrived meanwhile.
        self.pacing.advance_state(context);
        for mut envelope in std::mem::take(&mut context.effects.envelopes) {
            if let Message::Proposal(proposal) = &mut envelope.message
                && let [Peer::Validator(recipient)] = envelope.recipients[..]
            {
                self.replace_block(context, proposal, recipient);
            }
            context.send_envelope(envelope);
        }
    }
}
