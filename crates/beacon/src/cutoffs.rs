//! For each saved draw, the latest round that may have been public when it was saved: its *cutoff*.
//!
//! A draw whose round is at or below its cutoff is late. With a periodic beacon a producer states the cutoff,
//! from the operators' answers after it has verified the draw's commit. No validator's claim enters it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{
    BatchHeader, Cutoff, DrawNotice, Height, PageStore, PagedMap, Position, ProducerId, Round,
};

use crate::uncovered_batches::{UncoveredBatch, UncoveredBatches};

#[derive(Clone, Debug)]
pub(crate) struct DrawCutoffs {
    /// The first position of each run of draws with one cutoff. A run usually spans a round.
    runs: PagedMap<Position, Option<Round>>,
    /// By producer, and never empty. Each has a run of its own, without a cutoff.
    uncovered: BTreeMap<ProducerId, UncoveredBatches>,
    store: Option<Arc<dyn PageStore>>,
}

impl DrawCutoffs {
    pub fn new(store: Option<Arc<dyn PageStore>>) -> Self {
        Self { runs: PagedMap::new(store.clone()), uncovered: BTreeMap::new(), store }
    }

    pub fn encode_state(&self, writer: &mut impl io::Write) -> io::Result<()> {
        let Self { runs, uncovered, store: _ } = self;
        runs.encode_entries(writer)?;
        Vec::from_iter(uncovered.keys()).serialize(writer)?;
        uncovered.values().try_for_each(|batches| batches.0.encode_entries(writer))
    }

    pub fn decode_state(store: Option<Arc<dyn PageStore>>, reader: &mut impl io::Read) -> io::Result<Self> {
        let (runs, mut uncovered) = (PagedMap::decode_entries(store.clone(), reader)?, BTreeMap::new());
        for producer in Vec::<ProducerId>::deserialize_reader(reader)? {
            uncovered.insert(producer, UncoveredBatches(PagedMap::decode_entries(store.clone(), reader)?));
        }
        Ok(Self { runs, uncovered, store })
    }

    /// Whether all draws are in the blocks up to `height`, and below `end_position`.
    pub fn is_within_bounds(&self, height: Height, end_position: Position) -> bool {
        let mut batches = self.uncovered.values().flat_map(UncoveredBatches::list_descending);
        self.runs.list_up_to(Position(u64::MAX)).next().is_none_or(|(position, _)| position < end_position)
            && batches.all(|batch| batch.height <= height && batch.first_position < end_position)
    }

    /// Adds a batch whose cutoff is known at its commit.
    pub fn push_covered_batch(&mut self, first_position: Position, cutoff: Round) {
        if self.get_cutoff(first_position) != Some(cutoff) {
            self.runs.insert_value(first_position, Some(cutoff));
        }
    }

    pub fn push_uncovered_batch(&mut self, producer: ProducerId, batch: UncoveredBatch) {
        self.runs.insert_value(batch.first_position, None);
        self.uncovered
            .entry(producer)
            .or_insert_with(|| UncoveredBatches::new(self.store.clone()))
            .push_batch(batch);
    }

    /// Takes a header whose height is above those of all pushed batches.
    pub fn append_header(&mut self, header: &BatchHeader) {
        let mut cover_batch =
            |batch: UncoveredBatch, round| set_cutoff(&mut self.runs, batch.first_position, round);
        match (&header.notice, header.clock) {
            (Some(DrawNotice::Cutoffs(cutoffs)), _) => {
                for Cutoff { producer, clock } in cutoffs {
                    let Some(batches) = self.uncovered.get_mut(producer) else { continue };
                    for batch in batches.remove_batches(clock.verified_height, |_| true) {
                        cover_batch(batch, clock.round);
                    }
                }
            }
            // The chains of release 0.2.0 have their cutoffs in the headers' clocks.
            (_, Some(clock)) => {
                for (&producer, batches) in &mut self.uncovered {
                    let is_covered = |batch: &UncoveredBatch| {
                        producer == header.producer || batch.is_abandoned(clock.round)
                    };
                    for batch in batches.remove_batches(clock.verified_height, is_covered) {
                        cover_batch(batch, clock.round);
                    }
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

    pub fn get_uncovered_batches(&self) -> &BTreeMap<ProducerId, UncoveredBatches> {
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
