//! For each saved draw, the latest round that may have been public when it was saved: its *cutoff*.
//!
//! A draw whose round is at or below its cutoff is late. With a periodic beacon the cutoff is the round of
//! a clock that a writer read after it had verified the draw's commit. No validator's claim enters it.

use std::sync::Arc;

use wildgate_types::{
    BatchHeader, DrawNotice, Height, PageStore, PagedMap, Position, ProducerId, Round, WriterClock,
};

/// After this many rounds, any writer gives the cutoff of a draw whose own writer is silent.
pub const TAKEOVER_ROUND_COUNT: u64 = 20;

/// A batch with draws that no header covers yet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UncoveredBatch {
    first_position: Position,
    pub height: Height,
    pub producer: ProducerId,
    /// That of the batch's own clock.
    pub round: Round,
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

    /// Takes a header whose block is above those of all pushed batches.
    pub fn append_header(&mut self, header: &BatchHeader) {
        match (&header.notice, header.clock) {
            (Some(DrawNotice::Cutoffs(cutoffs)), _) => {
                for cutoff in cutoffs {
                    self.cover_batches(cutoff.clock, |batch| batch.producer == cutoff.producer);
                }
            }
            // The chains of release 0.2.0 have their cutoffs in the headers' clocks.
            (_, Some(clock)) => self.cover_batches(clock, |batch| {
                batch.producer == header.producer
                    || clock.round.0.saturating_sub(batch.round.0) >= TAKEOVER_ROUND_COUNT
            }),
            (_, None) => {}
        }
    }

    fn cover_batches(&mut self, clock: WriterClock, is_eligible: impl Fn(&UncoveredBatch) -> bool) {
        let is_covered =
            |batch: &mut UncoveredBatch| batch.height <= clock.verified_height && is_eligible(batch);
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

    /// In ascending order of height.
    pub fn list_uncovered_batches(&self) -> &[UncoveredBatch] {
        &self.uncovered
    }
}
