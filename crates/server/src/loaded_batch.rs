//! A decompressed batch at its position in the log, and the search for its matching entries.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use either::Either;
use wildgate_payload::{DecodedBatch, LabelFilter, read_labels};
use wildgate_types::{Height, Position};
use xxhash_rust::xxh3::xxh3_64;

/// Building a batch's label table takes about as long as this many searches of its text.
const MAX_TEXT_SEARCH_COUNT: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryKind {
    Record,
    Draw,
}

/// The hash of a label, and the index of a record that has it.
type LabelEntry = (u32, u32);

pub(crate) struct LoadedBatch {
    pub height: Height,
    pub first_position: Position,
    pub records: Arc<DecodedBatch>,
    search_count: AtomicU32,
    /// Sorted.
    label_table: OnceLock<Vec<LabelEntry>>,
}

fn hash_label(label: &[u8]) -> u32 {
    xxh3_64(label) as u32
}

impl LoadedBatch {
    pub fn new(height: Height, first_position: Position, records: Arc<DecodedBatch>) -> Self {
        Self {
            height,
            first_position,
            records,
            search_count: AtomicU32::new(0),
            label_table: OnceLock::new(),
        }
    }

    /// Includes the label table, whether or not it is built.
    pub fn count_bytes(&self) -> usize {
        self.records.count_bytes() + self.records.count_records() * 2 * size_of::<LabelEntry>()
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
        Either::Right(match filter.list_labels().last() {
            Some(label) if self.search_count.fetch_add(1, Ordering::Relaxed) >= MAX_TEXT_SEARCH_COUNT => {
                Either::Left(self.look_up_label(label, first_index).filter(is_match))
            }
            _ => Either::Right(self.records.list_matches(first_index, filter)),
        })
    }

    /// The ascending indexes, from `first_index` on, of the records that have a label with the hash of `label`.
    fn look_up_label(&self, label: &[u8], first_index: usize) -> impl Iterator<Item = usize> + use<'_> {
        let (table, hash) = (self.label_table.get_or_init(|| self.build_label_table()), hash_label(label));
        let start = table.partition_point(|entry| *entry < (hash, first_index as u32));
        table[start..].iter().take_while(move |entry| entry.0 == hash).map(|entry| entry.1 as usize)
    }

    fn build_label_table(&self) -> Vec<LabelEntry> {
        let mut table = Vec::with_capacity(2 * self.records.count_records());
        for (index, record) in (0..).zip(self.records.list_records()) {
            table.extend(read_labels(record).into_iter().flatten().map(|label| (hash_label(label), index)));
        }
        table.sort_unstable();
        // A record's `kind` and `key` may have one hash.
        table.dedup();
        table
    }
}
