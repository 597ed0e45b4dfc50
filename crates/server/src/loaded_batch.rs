//! A decompressed batch at its position in the log, and the search for its matching entries.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use either::Either;
use wildgate_payload::{DecodedBatch, LabelFilter};
use wildgate_types::merkle::MerkleTree;
use wildgate_types::{Digest, Height, Position};

use crate::key_order::{KeyOrder, ORDER_BYTES_PER_RECORD};
use crate::label_table::{LabelTable, TABLE_BYTES_PER_RECORD};

/// Building a batch's label table or key order takes about as long as this many searches of its text.
const MAX_TEXT_SEARCH_COUNT: usize = 4;
/// If one in this many records has a prefix, a search of the text finds them as fast as sorting their indexes does.
const MIN_PREFIX_SELECTIVITY: usize = 4;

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
    prefix_search_count: AtomicUsize,
    key_order: OnceLock<KeyOrder>,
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
            prefix_search_count: AtomicUsize::new(0),
            key_order: OnceLock::new(),
            tree: OnceLock::new(),
        }
    }

    /// Includes the label table and the key order, whether or not they are built.
    pub fn count_bytes(&self) -> usize {
        let tree_bytes_per_record = self.tree.get().map_or(0, |_| 2 * size_of::<Digest>());
        self.records.count_bytes()
            + self.records.count_records()
                * (TABLE_BYTES_PER_RECORD + ORDER_BYTES_PER_RECORD + tree_bytes_per_record)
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
            return Either::Left(Either::Left(indexes).filter(is_match));
        }
        if let Some(indexes) =
            filter.get_key_prefix().and_then(|prefix| self.search_prefix(prefix, first_index))
        {
            return Either::Left(Either::Right(indexes.into_iter()).filter(is_match));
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

    /// The ascending indexes from `first_index` on whose key's label starts with `prefix`; `None` if a search of the
    /// text is as fast.
    fn search_prefix(&self, prefix: &[u8], first_index: usize) -> Option<Vec<usize>> {
        if self.prefix_search_count.fetch_add(1, Ordering::Relaxed) < MAX_TEXT_SEARCH_COUNT {
            return None;
        }
        let indexes =
            self.key_order.get_or_init(|| KeyOrder::new(&self.records)).find_records(&self.records, prefix);
        (indexes.len() * MIN_PREFIX_SELECTIVITY <= self.records.count_records()).then(|| {
            let indexes = indexes.iter().map(|&index| index as usize);
            let mut indexes = Vec::from_iter(indexes.filter(|&index| index >= first_index));
            indexes.sort_unstable();
            indexes
        })
    }

    /// Builds the label table if it pays for `search_count` searches.
    pub fn prepare_searches(&self, search_count: usize) {
        if search_count > MAX_TEXT_SEARCH_COUNT {
            self.label_table.get_or_init(|| LabelTable::new(&self.records));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use serde_json::json;

    use super::*;
    use crate::test_log::TestLog;

    #[tokio::test]
    async fn repeated_prefix_searches_use_the_key_order_and_find_every_match() {
        let ((log, reader), mut rng) = (TestLog::create_reader(), rand::rngs::SmallRng::seed_from_u64(1));
        let mut create_text = |max_length| {
            let length = rng.random_range(0..=max_length);
            String::from_iter((0..length).map(|_| ['a', '!', '/', '"', '\\', 'é'].choose(&mut rng).unwrap()))
        };
        let keys = Vec::from_iter((0..500).map(|index| (index % 9 > 0).then(|| create_text(4))));
        let get_kind = |index: usize| ["bet", "deal"][index % 2];
        let create_record =
            |(index, key)| json!({"kind": get_kind(index), "key": key, "data": 0}).to_string();
        log.append_batch(keys.iter().enumerate().map(create_record));
        let batch = reader.load_batch_at(Position(0)).await.ok().unwrap();
        for first_index in 0..keys.len() {
            let (prefix, kind) = (create_text(3), (first_index % 3 == 0).then_some("bet"));
            let is_match = |&index: &usize| {
                keys[index].as_ref().is_some_and(|key| key.starts_with(&prefix))
                    && kind.is_none_or(|kind| kind == get_kind(index))
            };
            let filter = LabelFilter::new(kind, None).with_key_prefix(Some(&prefix));
            let indexes = batch.list_matches(Position(first_index as u64), EntryKind::Record, &filter);
            assert!(
                indexes.eq((first_index..keys.len()).filter(is_match)),
                "prefix={prefix:?}, kind={kind:?}"
            );
        }
        assert!(batch.key_order.get().is_some());
    }
}
