//! Raises the cutoff of each batch that names a round which the operators published before its due time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wildgate_types::limits::{MAX_EARLY_ROUND_COUNT, OPERATOR_COUNT};
use wildgate_types::{Committee, EarlyRound, Height, Position, PublishedRound, ReadingList, Round};

use crate::reading_subject::OPERATOR_QUORUM;
use crate::uncovered_batches::UncoveredBatch;

/// Bounds the memory while draws get no cutoffs. The rounds of a further batch are loaded when they are needed.
const MAX_BATCH_ROUND_COUNT: usize = 4_096;

/// The rounds that the draws of committed batches name, by each batch's first position.
pub type BatchRounds = BTreeMap<Position, BTreeSet<Round>>;

/// Why a batch has no cutoff yet.
pub(crate) enum CutoffBlocker {
    /// The cutoff depends on the batch's rounds, which only its payload has.
    MissingBatchRounds,
    /// One operator lists a round that is due by now, another does not, and the third has not replied.
    MissingReply,
}

/// The early rounds in one operator's reply. They are not verified.
#[derive(Default)]
pub(crate) struct EarlyRoundReport {
    /// Each with the writer's round at its first arrival. Any operator has the signatures up to that, so those prove nothing.
    rounds: BTreeMap<Round, (EarlyRound, Round)>,
    /// With the writer's round at the arrival of the last reply.
    drift_rounds: Vec<(EarlyRound, Round)>,
}

impl EarlyRoundReport {
    /// The entry by which `round` may have been public before the commit at `height`. The commit at `reply_height`
    /// preceded the reply, whose drift may have ended before any later one.
    fn find_round(&self, round: Round, height: Height, reply_height: Height) -> Option<&(EarlyRound, Round)> {
        let next_entry = self.rounds.range(round..).next().map(|(_, entry)| entry);
        let drift_entries = self.drift_rounds.iter().filter(|_| reply_height >= height);
        next_entry.into_iter().chain(drift_entries).find(|(early, _)| {
            (early.first_round..=early.published.round).contains(&round) && early.saved_height < height
        })
    }

    fn list_last_rounds(&self) -> impl Iterator<Item = Round> {
        self.rounds.values().chain(&self.drift_rounds).map(|(early, _)| early.published.round)
    }

    pub fn replace_rounds(&mut self, list: &ReadingList, arrival_round: Round) {
        let build_entry = |&early: &EarlyRound| {
            let unchanged =
                self.rounds.get(&early.published.round).filter(|(previous, _)| *previous == early);
            (early.published.round, unchanged.copied().unwrap_or((early, arrival_round)))
        };
        self.rounds = list.early_rounds.iter().map(build_entry).collect();
        self.drift_rounds = list.drift_rounds.iter().map(|&rounds| (rounds, arrival_round)).collect();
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
    ///
    /// Two operators list an early round before it is public, so only two replies without it refute one with it.
    /// `reply_heights` has, by operator, a height that was committed before its reply.
    pub fn find_known_round(
        &mut self,
        reports: &[EarlyRoundReport; OPERATOR_COUNT],
        batch: UncoveredBatch,
        cutoff: Round,
        reply_heights: [Height; OPERATOR_COUNT],
        has_reply_timed_out: bool,
    ) -> Result<Option<Round>, CutoffBlocker> {
        let range = (batch.first_position, Round(0))..=(batch.first_position, Round(u64::MAX));
        let mut rounds: BTreeSet<_> = self.batch_rounds.range(range).map(|(_, round)| *round).collect();
        let loaded_rounds = self.loaded_rounds.get(&batch.first_position);
        let are_rounds_missing = rounds.is_empty() && loaded_rounds.is_none();
        rounds.extend(loaded_rounds.into_iter().flatten());
        if are_rounds_missing {
            rounds = reports.iter().flat_map(EarlyRoundReport::list_last_rounds).collect();
        }
        for round in rounds.into_iter().rev().take_while(|round| *round > cutoff) {
            let entries: [_; OPERATOR_COUNT] = std::array::from_fn(|index| {
                reports[index].find_round(round, batch.height, reply_heights[index])
            });
            let refutes_round =
                |&index: &usize| entries[index].is_none() && reply_heights[index] >= batch.height;
            let is_refuted = (0..OPERATOR_COUNT).filter(refutes_round).count() >= OPERATOR_QUORUM;
            let mut is_certain = entries.iter().flatten().count() >= OPERATOR_QUORUM;
            if !is_certain {
                let entry = (0..OPERATOR_COUNT).find_map(|index| Some((index, entries[index]?)));
                let Some((index, (early, arrival_round))) = entry else { continue };
                is_certain = round > *arrival_round;
                if (is_refuted && !is_certain) || !self.verify_proof(index, &early.published) {
                    continue;
                }
            }
            if are_rounds_missing {
                return Err(CutoffBlocker::MissingBatchRounds);
            }
            return if is_certain || has_reply_timed_out {
                Ok(Some(round))
            } else {
                Err(CutoffBlocker::MissingReply)
            };
        }
        Ok(None)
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
