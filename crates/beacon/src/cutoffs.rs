//! For each saved draw, the latest round that may have been public when it was saved: its *cutoff*.
//!
//! A draw whose round is at or below its cutoff is late. With a periodic beacon the cutoff is the round of
//! a clock that a writer read after it had verified the draw's commit. No validator's claim enters it.

use std::sync::Arc;

use wildgate_types::{Height, PageStore, PagedMap, Position, ProducerId, Round, WriterClock};

/// After this many rounds, any writer's clock gives the cutoff of a draw whose own writer is silent.
pub const TAKEOVER_ROUND_COUNT: u64 = 20;

/// A batch with draws that no header covers yet.
#[derive(Clone, Copy, Debug)]
struct UncoveredBatch {
    first_position: Position,
    height: Height,
    producer: ProducerId,
    round: Round,
}

#[derive(Clone, Debug)]
pub(crate) struct DrawCutoffs {
    /// The first position of each run of draws with one cutoff. A run usually spans a round.
    runs: PagedMap<Position, Option<Round>>,
    /// Each has a run of its own, without a cutoff.
    uncovered: Vec<UncoveredBatch>,
}

impl DrawCutoffs {
    pub fn new(store: Option<Arc<dyn PageStore>>) -> Self {
        Self { runs: PagedMap::new(store), uncovered: Vec::new() }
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
        self.uncovered.push(UncoveredBatch { first_position, height, producer, round });
    }

    /// Takes the clock of a header whose block is above those of all pushed batches.
    pub fn cover_batches(&mut self, producer: ProducerId, clock: WriterClock) {
        let is_covered = |batch: &mut UncoveredBatch| {
            let is_abandoned = clock.round.0.saturating_sub(batch.round.0) >= TAKEOVER_ROUND_COUNT;
            batch.height <= clock.verified_height && (batch.producer == producer || is_abandoned)
        };
        for batch in self.uncovered.extract_if(.., is_covered) {
            let (position, cutoff) = (batch.first_position, Some(clock.round));
            let (previous, next) =
                (self.runs.list_up_to(position).nth(1), self.runs.list_after(position).next());
            if let Some((next_position, _)) = next.filter(|&(_, next_cutoff)| next_cutoff == cutoff) {
                self.runs.remove_value(next_position);
            }
            if previous.is_some_and(|(_, previous_cutoff)| previous_cutoff == cutoff) {
                self.runs.remove_value(position);
            } else {
                self.runs.insert_value(position, cutoff);
            }
        }
    }

    /// `None` until a header covers the draw at `position`.
    pub fn get_cutoff(&self, position: Position) -> Option<Round> {
        self.runs.list_up_to(position).next()?.1
    }

    pub fn has_uncovered_batch(&self) -> bool {
        !self.uncovered.is_empty()
    }

    /// The heights of the draws of `producer` that no header covers, ascending.
    pub fn list_uncovered_heights(&self, producer: ProducerId) -> impl DoubleEndedIterator<Item = Height> {
        self.uncovered.iter().filter(move |batch| batch.producer == producer).map(|batch| batch.height)
    }
}
