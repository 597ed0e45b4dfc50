//! One producer's batches with draws that have no cutoff yet. They accumulate while two operators are unreachable.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{Digest, Height, PageStore, PagedMap, Position, Round};

use crate::CommitTime;

/// After this many rounds, any producer gives the cutoff of a draw whose own producer is silent.
pub const TAKEOVER_ROUND_COUNT: u64 = 20;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct UncoveredBatch {
    pub first_position: Position,
    pub height: Height,
    pub block_hash: Digest,
    /// That of the batch's own clock.
    pub round: Round,
}

impl UncoveredBatch {
    /// Whether any producer whose clock shows `round` gives its cutoff.
    pub fn is_abandoned(&self, round: Round) -> bool {
        round.0.saturating_sub(self.round.0) >= TAKEOVER_ROUND_COUNT
    }

    fn get_key(&self) -> (Height, Position) {
        (self.height, self.first_position)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct UncoveredBatches(pub PagedMap<(Height, Position), UncoveredBatch>);

impl UncoveredBatches {
    pub fn new(store: Option<Arc<dyn PageStore>>) -> Self {
        Self(PagedMap::new(store))
    }

    pub fn is_empty(&self) -> bool {
        self.0.count_entries() == 0
    }

    pub fn push_batch(&mut self, batch: UncoveredBatch) {
        self.0.insert_value(batch.get_key(), batch);
    }

    /// The batches from `first_height` on, ascending.
    pub fn list_from(&self, first_height: Height) -> impl Iterator<Item = UncoveredBatch> {
        self.0
            .list_after((Height(first_height.0.saturating_sub(1)), Position(u64::MAX)))
            .map(|(_, batch)| batch)
    }

    pub fn list_descending(&self) -> impl Iterator<Item = UncoveredBatch> {
        self.0.list_up_to((Height(u64::MAX), Position(u64::MAX))).map(|(_, batch)| batch)
    }

    /// Removes and returns the batches up to `last_height` that pass `filter`.
    pub fn remove_batches(
        &mut self,
        last_height: Height,
        filter: impl Fn(&UncoveredBatch) -> bool,
    ) -> Vec<UncoveredBatch> {
        let batches = self.list_from(Height(1)).take_while(|batch| batch.height <= last_height);
        let batches: Vec<_> = batches.filter(filter).collect();
        batches.iter().for_each(|batch| self.0.remove_value(batch.get_key()));
        batches
    }

    /// Whether `commit` is that of one of these batches, and not from another chain. Without a `block_hash` it is from
    /// before an upgrade, and so cannot concern a batch that was signed in a later round.
    pub fn contains_commit(&self, commit: &CommitTime) -> bool {
        self.list_from(commit.height).next().is_some_and(|batch| {
            batch.height == commit.height
                && commit
                    .block_hash
                    .map_or(batch.round <= commit.clock_round, |hash| hash == batch.block_hash)
        })
    }
}
