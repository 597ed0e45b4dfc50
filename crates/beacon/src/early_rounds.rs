//! Raises the cutoff of each batch that names a round which the operators published before its due time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wildgate_types::limits::{MAX_EARLY_ROUND_COUNT, OPERATOR_COUNT};
use wildgate_types::{Committee, EarlyRound, Position, PublishedRound, Round};

use crate::reading_subject::OPERATOR_QUORUM;
use crate::uncovered_batches::UncoveredBatch;

/// Bounds the memory while draws get no cutoffs. The rounds of a further batch are loaded when they are needed.
const MAX_BATCH_ROUND_COUNT: usize = 4_096;

/// The rounds that the draws of committed batches name, by each batch's first position.
pub type BatchRounds = BTreeMap<Position, BTreeSet<Round>>;

/// A batch's cutoff depends on its rounds, which only its payload has.
pub(crate) struct MissingBatchRounds;

/// The early rounds in one operator's reply. They are not verified.
#[derive(Default)]
pub(crate) struct EarlyRoundReport {
    /// Each with the writer's round at its first arrival. Any operator has the signatures up to that, so those prove nothing.
    rounds: BTreeMap<Round, (EarlyRound, Round)>,
}

impl EarlyRoundReport {
    fn find_round(&self, round: Round) -> Option<&(EarlyRound, Round)> {
        self.rounds
            .range(round..)
            .next()
            .map(|(_, entry)| entry)
            .filter(|(early, _)| early.first_round <= round)
    }

    pub fn replace_rounds(&mut self, rounds: &[EarlyRound], arrival_round: Round) {
        let build_entry = |&early: &EarlyRound| {
            let unchanged =
                self.rounds.get(&early.published.round).filter(|(previous, _)| *previous == early);
            (early.published.round, unchanged.copied().unwrap_or((early, arrival_round)))
        };
        self.rounds = rounds.iter().map(build_entry).collect();
    }
}

pub(crate) struct EarlyRoundChecker {
    committee: Arc<Committee>,
    /// The first position of each uncovered batch of this process, with each round that its draws name.
    batch_rounds: BTreeSet<(Position, Round)>,
    /// The last result of reading payloads.
    pub loaded_rounds: BatchRounds,
    /// The rounds that an operator has proved to be published.
    proven_rounds: BTreeSet<Round>,
    /// By operator. Its proofs are then ignored, since each costs a pairing check.
    has_forged_proof: [bool; OPERATOR_COUNT],
}

impl EarlyRoundChecker {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            batch_rounds: BTreeSet::new(),
            loaded_rounds: BatchRounds::new(),
            proven_rounds: BTreeSet::new(),
            has_forged_proof: [false; _],
        }
    }

    pub fn insert_batch(&mut self, first_position: Position, rounds: &BTreeSet<Round>) {
        if self.batch_rounds.len() + rounds.len() <= MAX_BATCH_ROUND_COUNT {
            self.batch_rounds.extend(rounds.iter().map(|&round| (first_position, round)));
        }
    }

    pub fn remove_batches_before(&mut self, position: Position) {
        while self.batch_rounds.first().is_some_and(|(first_position, _)| *first_position < position) {
            self.batch_rounds.pop_first();
        }
    }

    /// The highest round above `cutoff` that `batch` names and that may have been public before its commit.
    pub fn find_known_round(
        &mut self,
        reports: &[EarlyRoundReport; OPERATOR_COUNT],
        batch: UncoveredBatch,
        cutoff: Round,
    ) -> Result<Option<Round>, MissingBatchRounds> {
        let range = (batch.first_position, Round(0))..=(batch.first_position, Round(u64::MAX));
        let mut rounds: BTreeSet<_> = self.batch_rounds.range(range).map(|(_, round)| *round).collect();
        let loaded_rounds = self.loaded_rounds.get(&batch.first_position);
        let are_rounds_missing = rounds.is_empty() && loaded_rounds.is_none();
        rounds.extend(loaded_rounds.into_iter().flatten());
        if are_rounds_missing {
            rounds = reports.iter().flat_map(|report| report.rounds.keys()).copied().collect();
        }
        let known_round = rounds.into_iter().rev().take_while(|round| *round > cutoff).find(|round| {
            let proofs = reports.each_ref().map(|report| {
                report.find_round(*round).filter(|(early, _)| early.saved_height < batch.height)
            });
            let has_proof = |index: usize| {
                proofs[index].is_some_and(|(early, arrival_round)| {
                    round > arrival_round && self.verify_proof(index, &early.published)
                })
            };
            proofs.iter().flatten().count() >= OPERATOR_QUORUM || (0..OPERATOR_COUNT).any(has_proof)
        });
        if are_rounds_missing && known_round.is_some() { Err(MissingBatchRounds) } else { Ok(known_round) }
    }

    pub fn verify_proof(&mut self, operator_index: usize, published: &PublishedRound) -> bool {
        let has_forged = &mut self.has_forged_proof[operator_index];
        if !*has_forged && !self.proven_rounds.contains(&published.round) {
            *has_forged =
                !self.committee.get_scheme().verify_beacon_round(published.round, &published.group_signature);
            if self.proven_rounds.len() == MAX_EARLY_ROUND_COUNT {
                self.proven_rounds.pop_first();
            }
            self.proven_rounds.extend((!*has_forged).then_some(published.round));
        }
        !*has_forged
    }
}
