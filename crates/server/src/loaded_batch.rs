//! A decompressed batch at its position in the log, and the search for its matching entries.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use either::Either;
use wildgate_payload::{DecodedBatch, LabelFilter};
use wildgate_types::merkle::MerkleTree;
use wildgate_types::{Digest, Height, Position};

use crate::label_table::{LabelTable, TABLE_BYTES_PER_RECORD};

/// Building a batch's label table takes about as long as this many searches of its text.
const MAX_TEXT_SEARCH_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryKind {
    Record,
    Draw,
}

pub(crate) struct LoadedBatch {
    pub height: Height,
    pub first_position: Position,
    pub records: Arc<DecodedBatch>,
    search_count: AtomicUsize,
    label_table: OnceLock<LabelTable>,
    tree: OnceLock<MerkleTree>,
}

impl LoadedBatch {
    pub fn new(height: Height, first_position: Position, records: Arc<DecodedBatch>) -> Self {
        Self {
            height,
            first_position,
            records,
            search_count: AtomicUsize::new(0),
            label_table: OnceLock::new(),
            tree: OnceLock::new(),
        }
    }

    /// Includes the label table, whether or not it is built.
    pub fn count_bytes(&self) -> usize {
        let tree_bytes_per_record = self.tree.get().map_or(0, |_| 2 * size_of::<Digest>());
        self.records.count_bytes()
            + self.records.count_records() * (TABLE_BYTES_PER_RECORD + tree_bytes_per_record)
    }

    /// The Merkle path of the record at `index`. The first call hashes the whole batch.
    pub fn build_path(&self, index: usize) -> Vec<Digest> {
        self.tree.get_or_init(|| self.records.build_tree()).build_path(index)
    }

    /// The index in this batch of the first record at or after `position`.
    pub fn find_index(&self, position: Position) -> usize {
        position.0.saturating_sub(self.first_position.0) as usize
    }

    pub fn get_position(&self, index: usize) -> Position {
        Position(self.first_position.0 + index as u64)
    }

    pub fn get_end_position(&self) -> Position {
        self.get_position(self.records.count_records())
    }

    /// The indexes of the entries at or after `position` that pass `filter`.
    pub fn list_matches(
        &self,
        position: Position,
        kind: EntryKind,
        filter: &LabelFilter,
    ) -> impl Iterator<Item = usize> {
        let first_index = self.find_index(position);
        let is_match =
            |&index: &usize| self.records.get_record(index).is_some_and(|text| filter.is_match(text));
        if kind == EntryKind::Draw {
            let indexes = self.records.list_draw_indexes().filter(move |&index| index >= first_index);
            return Either::Left(indexes.filter(is_match));
        }
        let label = filter.list_labels().last();
        if label.is_some() {
            self.prepare_searches(self.search_count.fetch_add(1, Ordering::Relaxed) + 1);
        }
        Either::Right(match label.zip(self.label_table.get()) {
            Some((label, table)) => Either::Left(
                table.list_candidates(label).skip_while(move |&index| index < first_index).filter(is_match),
            ),
            None => Either::Right(self.records.list_matches(first_index, filter)),
        })
    }

    /// Builds the label table if it pays for `search_count` searches.
    pub fn prepare_searches(&self, search_count: usize) {
        if search_count > MAX_TEXT_SEARCH_COUNT {
            self.label_table.get_or_init(|| LabelTable::new(&self.records));
        }
    }
}
