//! Fair draws: a draw is late if two operators had sent their partial signatures of its round before its commit.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_beacon::BatchRounds;
use wildgate_consensus::ChainState;
use wildgate_types::{Block, Digest, Height, OperatorIndex, Position, Round};

use super::{CheckResult, require_condition};

/// The draws that have a cutoff.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DrawCounts {
    /// The value was known before the commit.
    pub known: usize,
    pub unknown_and_late: usize,
    pub unknown_and_timely: usize,
}

#[derive(Clone, Copy, Debug)]
struct SavedDraw {
    position: Position,
    height: Height,
    round: Round,
    was_known: bool,
}

#[derive(Default)]
pub(crate) struct FairDrawChecker {
    signers: BTreeMap<Round, BTreeSet<OperatorIndex>>,
    /// The round of each record of a batch with draws, by the batch's `records_root`.
    batch_rounds: BTreeMap<Digest, Vec<Option<Round>>>,
    unchecked_draws: Vec<SavedDraw>,
    /// What a gateway would read from the payloads of the committed batches.
    pub saved_rounds: BatchRounds,
    pub counts: DrawCounts,
}

impl FairDrawChecker {
    pub fn record_partial(&mut self, operator: OperatorIndex, round: Round) {
        self.signers.entry(round).or_default().insert(operator);
    }

    pub fn record_batch(&mut self, records_root: Digest, rounds: Vec<Option<Round>>) {
        self.batch_rounds.insert(records_root, rounds);
    }

    /// Takes each block when the first node commits it.
    pub(super) fn record_block(&mut self, block: &Block) {
        for (first_position, header) in block.locate_headers() {
            let rounds = self.batch_rounds.get(&header.records_root).cloned().unwrap_or_default();
            for (position, round) in (first_position.0..).map(Position).zip(rounds) {
                let Some(round) = round else { continue };
                self.saved_rounds.entry(first_position).or_default().insert(round);
                let was_known = self.signers.get(&round).is_some_and(|signers| signers.len() >= 2);
                self.unchecked_draws.push(SavedDraw {
                    position,
                    height: block.get_height(),
                    round,
                    was_known,
                });
            }
        }
    }

    /// Checks each draw on the first chain that has its cutoff.
    pub(super) fn check_flags(&mut self, chain: &ChainState) -> CheckResult {
        let ledger = chain.get_ledger();
        let has_cutoff = |draw: &mut SavedDraw| {
            draw.height <= chain.get_height() && ledger.find_uncovered_block_hash(draw.height).is_none()
        };
        self.unchecked_draws.extract_if(.., has_cutoff).try_for_each(|draw| {
            let is_late = ledger.get_draw_state(draw.round, draw.position, draw.height).is_late;
            *match (draw.was_known, is_late) {
                (true, _) => &mut self.counts.known,
                (false, true) => &mut self.counts.unknown_and_late,
                (false, false) => &mut self.counts.unknown_and_timely,
            } += 1;
            require_condition(is_late || !draw.was_known, || format!("{draw:?} is not late"))
        })
    }
}
