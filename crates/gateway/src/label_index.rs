//! Finds the batches that may hold a record with a given `kind` or `key`, with one Bloom filter per batch.
//!
//! The index covers a prefix of the log. Readers scan whatever lies beyond it, so it is
//! extended in the background, and built again after each start. See `journal/filtered-reads.md`.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fastbloom::BloomFilter;
use parking_lot::Mutex;
use wildgate_payload::{
    DecodedBatch, LabelFilter, Record, Request, SealedPayload, list_indexed_prefixes, read_labels,
};
use wildgate_server::ChainIndex;
use wildgate_types::{Digest, Height, History, Position};
use xxhash_rust::xxh3::xxh3_64;

use crate::label_pages::{self, LabelPages};
use crate::local_log::LocalLog;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// The index stops at a payload that the gateway has not fetched, and then takes no filter from `sealed`.
const MAX_SEALED_COUNT: usize = 256;

/// `records` are canonical text.
fn build_filter<'a>(records: impl Iterator<Item = &'a [u8]>) -> BloomFilter {
    let (mut hashes, mut last_kind, mut last_segment) = (Vec::new(), None, None);
    for [kind, key] in records.map(read_labels) {
        if kind != last_kind {
            hashes.extend(kind.map(xxh3_64));
            last_kind = kind;
        }
        hashes.extend(key.map(xxh3_64));
        for (prefix, depth) in key.into_iter().flat_map(list_indexed_prefixes).zip(0..) {
            // Most keys share their first segment, and each repeat would lengthen the sort.
            if depth > 0 || last_segment.replace(prefix) != Some(prefix) {
                hashes.push(xxh3_64(prefix));
            }
        }
    }
    hashes.sort_unstable();
    hashes.dedup();
    label_pages::build_filter(&hashes)
}

pub(crate) struct LabelIndex {
    pages: LabelPages,
    /// The filters of this gateway's newest batches by `records_root`, which then need no decompression.
    sealed: Mutex<HashMap<Digest, BloomFilter>>,
}

impl LabelIndex {
    /// Keeps the filters of older batches in an unnamed file in `directory`.
    pub fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self { pages: LabelPages::new(tempfile::tempfile_in(directory)?), sealed: Mutex::default() })
    }

    /// See [`LogSource::find_candidate`](wildgate_server::LogSource::find_candidate).
    pub fn find_candidate(&self, position: Position, filter: &LabelFilter) -> Position {
        if filter.is_empty() {
            return position;
        }
        let hashes: Vec<_> = filter.list_index_terms().map(xxh3_64).collect();
        self.pages.find_candidate(position, &hashes)
    }

    pub fn observe_seal(&self, requests: &[Request], sealed: &SealedPayload) {
        if sealed.record_count > 0 {
            let filter =
                build_filter(requests.iter().flat_map(|request| &request.records).map(Record::as_bytes));
            let mut filters = self.sealed.lock();
            if filters.len() == MAX_SEALED_COUNT {
                filters.clear();
            }
            filters.insert(sealed.records_root, filter);
        }
    }

    /// `None` if `log` does not have the block at `height` with the payloads that this needs.
    fn append_block(&self, log: &LocalLog, height: Height) -> Option<()> {
        let block = log.read_block(height)?;
        let batches = block.list_headers().enumerate().filter(|(_, header)| header.record_count > 0);
        let (mut filters, mut payloads) = (Vec::new(), None);
        for (batch_index, header) in batches {
            let sealed = self.sealed.lock().remove(&header.records_root);
            let filter = sealed.or_else(|| {
                let payload =
                    payloads.get_or_insert_with(|| log.read_payloads(height)).as_ref()?.get(batch_index)?;
                Some(build_filter(DecodedBatch::from_verified_payload(header, &payload.bytes).list_records()))
            });
            filters.push((header.record_count, filter?));
        }
        filters.into_iter().for_each(|(record_count, filter)| self.pages.append_filter(record_count, filter));
        Some(())
    }

    pub async fn follow_log(self: Arc<Self>, log: Arc<LocalLog>, chain_index: Arc<ChainIndex>) {
        let mut height = Height(1);
        loop {
            let retention = chain_index.read_retained().retention;
            self.pages.remove_filters(retention.first_position);
            height = height.max(retention.first_height);
            if self.append_block(&log, height).is_some() {
                height = height.get_next();
                tokio::task::yield_now().await;
            } else {
                tokio::time::sleep(UPDATE_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Committee, Parameters, generate_genesis};

    use super::*;
    use crate::label_pages::skip_all_misses;

    const BATCH_COUNT: u64 = 200;
    const RECORDS_PER_BATCH: u64 = 50;

    #[test]
    fn filters_of_sealed_batches_are_bounded_while_the_index_does_not_advance() {
        let index = LabelIndex::create(&std::env::temp_dir()).unwrap();
        let committee =
            Committee::new(generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1)).unwrap();
        for amount in 0..=MAX_SEALED_COUNT {
            let record =
                Record::parse_json(format!(r#"{{"kind":"bet","data":{amount}}}"#).as_bytes()).unwrap();
            let requests = [Request { idempotency_key: None, records: vec![record] }];
            index.observe_seal(&requests, &wildgate_payload::seal_batch(&committee, &requests).unwrap());
        }
        assert!(index.sealed.lock().len() <= MAX_SEALED_COUNT);
    }

    #[test]
    fn key_prefix_skips_batches_by_its_last_indexed_separator() {
        let index = LabelIndex::create(&std::env::temp_dir()).unwrap();
        for key in ["user:1", "table/1/a/b/c", "table/2/a/b/c"] {
            let record = format!(r#"{{"kind":"bet","key":"{key}","data":0}}"#);
            index.pages.append_filter(1, build_filter([record.as_bytes()].into_iter()));
        }
        for (prefix, expected) in
            [("", 0), ("tab", 0), ("user:", 0), ("table/2", 1), ("table/2/a/b/", 2), ("x/", 3)]
        {
            let filter = LabelFilter::default().with_key_prefix(Some(prefix));
            assert_eq!(index.find_candidate(Position(0), &filter), Position(expected), "{prefix}");
        }
    }

    #[test]
    fn skips_no_match_and_nearly_every_batch_without_one() {
        let index = LabelIndex::create(&std::env::temp_dir()).unwrap();
        for first_position in (0..BATCH_COUNT).map(|batch_index| batch_index * RECORDS_PER_BATCH) {
            let records: Vec<_> = (first_position..first_position + RECORDS_PER_BATCH)
                .map(|position| format!(r#"{{"kind":"bet","key":"{position}","data":0}}"#))
                .map(|json| Record::parse_json(json.as_bytes()).unwrap())
                .collect();
            index
                .pages
                .append_filter(RECORDS_PER_BATCH as u32, build_filter(records.iter().map(Record::as_bytes)));
        }
        let end_position = BATCH_COUNT * RECORDS_PER_BATCH;
        let mut false_count = 0;
        for position in (0..end_position).step_by(37) {
            let filter = LabelFilter::new(Some("bet"), Some(&position.to_string()));
            assert_eq!(index.find_candidate(Position(position), &filter), Position(position));
            let candidate = skip_all_misses(Position(0), |from| index.find_candidate(from, &filter)).0;
            assert!(candidate <= position);
            false_count += u64::from(position - candidate >= RECORDS_PER_BATCH);
        }
        assert!(false_count < 40, "false_count is {false_count}");
        let absent = LabelFilter::new(Some("other"), Some("absent"));
        assert_eq!(
            skip_all_misses(Position(3), |from| index.find_candidate(from, &absent)),
            Position(end_position)
        );
        assert_eq!(index.find_candidate(Position(end_position + 9), &absent), Position(end_position + 9));
    }
}
