//! For each saved draw, the latest round that may have been public when it was saved: its *cutoff*.
//!
//! A draw whose round is at or below its cutoff is late. With a periodic beacon the cutoff is the round of
//! a clock that a writer read after it had verified the draw's commit. No validator's claim enters it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wildgate_types::{
    BatchHeader, Cutoff, DrawNotice, Height, PageStore, PagedMap, Position, ProducerId, Round,
};

/// After this many rounds, any writer gives the cutoff of a draw whose own writer is silent.
pub const TAKEOVER_ROUND_COUNT: u64 = 20;

/// A batch with draws that no header covers yet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UncoveredBatch {
    first_position: Position,
    pub height: Height,
    /// That of the batch's own clock.
    round: Round,
}

impl UncoveredBatch {
    /// Whether any writer whose clock shows `round` gives its cutoff.
    pub fn is_abandoned(&self, round: Round) -> bool {
        round.0.saturating_sub(self.round.0) >= TAKEOVER_ROUND_COUNT
    }
}

#[derive(Clone, Debug)]
pub(crate) struct DrawCutoffs {
    /// The first position of each run of draws with one cutoff. A run usually spans a round.
    runs: PagedMap<Position, Option<Round>>,
    /// By writer, and never empty. Each has a run of its own, without a cutoff.
    uncovered: BTreeMap<ProducerId, VecDeque<UncoveredBatch>>,
}

impl DrawCutoffs {
    pub fn new(store: Option<Arc<dyn PageStore>>) -> Self {
        Self { runs: PagedMap::new(store), uncovered: BTreeMap::new() }
    }

    /// Adds a batch whose cutoff is known at its commit.
    pub fn push_covered_batch(&mut self, first_position: Position, cutoff: Round) {
        if self.get_cutoff(first_position) != Some(cutoff) {
            self.runs.insert_value(first_position, Some(cutoff));
        }
    }

    /// `round` is that of the batch's own clock.
    pub fn push_uncovered_batch(
        &mut self,
        first_position: Position,
        height: Height,
        producer: ProducerId,
        round: Round,
    ) {
        self.runs.insert_value(first_position, None);
        let batch = UncoveredBatch { first_position, height, round };
        self.uncovered.entry(producer).or_default().push_back(batch);
    }

    /// Takes a header whose block is above those of all pushed batches.
    pub fn append_header(&mut self, header: &BatchHeader) {
        match (&header.notice, header.clock) {
            (Some(DrawNotice::Cutoffs(cutoffs)), _) => {
                for Cutoff { producer, clock } in cutoffs {
                    let Some(batches) = self.uncovered.get_mut(producer) else { continue };
                    while let Some(batch) =
                        batches.pop_front_if(|batch| batch.height <= clock.verified_height)
                    {
                        set_cutoff(&mut self.runs, batch.first_position, clock.round);
                    }
                }
            }
            // The chains of release 0.2.0 have their cutoffs in the headers' clocks.
            (_, Some(clock)) => {
                for (&producer, batches) in &mut self.uncovered {
                    batches.retain(|batch| {
                        let is_covered = batch.height <= clock.verified_height
                            && (producer == header.producer || batch.is_abandoned(clock.round));
                        if is_covered {
                            set_cutoff(&mut self.runs, batch.first_position, clock.round);
                        }
                        !is_covered
                    });
                }
            }
            (_, None) => {}
        }
        self.uncovered.retain(|_, batches| !batches.is_empty());
    }

    /// `None` until a header covers the draw at `position`.
    pub fn get_cutoff(&self, position: Position) -> Option<Round> {
        self.runs.list_up_to(position).next()?.1
    }

    /// By writer, in ascending order of height. They grow for as long as two operators are unreachable.
    pub fn get_uncovered_batches(&self) -> &BTreeMap<ProducerId, VecDeque<UncoveredBatch>> {
        &self.uncovered
    }
}

/// Gives the run at `position` the cutoff `round`, and merges it with equal neighbors.
fn set_cutoff(runs: &mut PagedMap<Position, Option<Round>>, position: Position, round: Round) {
    let cutoff = Some(round);
    let (previous, next) = (runs.list_up_to(position).nth(1), runs.list_after(position).next());
    if let Some((next_position, _)) = next.filter(|&(_, next_cutoff)| next_cutoff == cutoff) {
        runs.remove_value(next_position);
    }
    if previous.is_some_and(|(_, previous_cutoff)| previous_cutoff == cutoff) {
        runs.remove_value(position);
    } else {
        runs.insert_value(position, cutoff);
    }
}
