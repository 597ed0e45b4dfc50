//! Finds the batches that may hold a record with a given `kind` or `key`, with one Bloom filter per batch.
//!
//! The index is in memory and covers a prefix of the log. Readers scan whatever lies beyond it, so it is
//! built in the background, after the receipts, and again after each start. See `journal/filtered-reads.md`.

use std::sync::Arc;
use std::time::Duration;

use fastbloom::BloomFilter;
use parking_lot::RwLock;
use wildgate_payload::{DecodedBatch, RecordFilter, read_labels};
use wildgate_types::{Height, History, Position};
use xxhash_rust::xxh3::xxh3_64;

use crate::local_log::LocalLog;

/// With these, a reader decompresses about 1 in 1,700 of the batches that have no match.
const BITS_PER_LABEL: usize = 16;
const HASH_COUNT: u32 = 8;
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

struct BatchLabels {
    end_position: Position,
    filter: BloomFilter,
}

#[derive(Default)]
pub(crate) struct LabelIndex {
    /// Consecutive, from position 0.
    batches: RwLock<Vec<BatchLabels>>,
}

impl LabelIndex {
    /// The first position from `position` on that is in a batch with a possible match, or beyond the index.
    pub fn find_candidate(&self, position: Position, filter: &RecordFilter) -> Position {
        if filter.is_empty() {
            return position;
        }
        let hashes: Vec<_> = filter.list_labels().map(xxh3_64).collect();
        let batches = self.batches.read();
        batches[batches.partition_point(|batch| batch.end_position <= position)..]
            .iter()
            .take_while(|batch| !hashes.iter().all(|&hash| batch.filter.contains_hash(hash)))
            .last()
            .map_or(position, |batch| batch.end_position)
    }

    fn append_batch(&self, batch: &DecodedBatch) {
        let mut hashes: Vec<_> = batch.list_records().flat_map(read_labels).flatten().map(xxh3_64).collect();
        hashes.sort_unstable();
        hashes.dedup();
        let mut filter = BloomFilter::with_num_bits(BITS_PER_LABEL * hashes.len().max(1)).hashes(HASH_COUNT);
        hashes.into_iter().for_each(|hash| _ = filter.insert_hash(hash));
        let mut batches = self.batches.write();
        let first_position = batches.last().map_or(0, |last| last.end_position.0);
        batches.push(BatchLabels {
            end_position: Position(first_position + batch.count_records() as u64),
            filter,
        });
    }

    /// `None` if `log` does not have the block at `height` with its payloads.
    fn append_block(&self, log: &LocalLog, height: Height) -> Option<()> {
        let block = log.read_block(height)?;
        if block.count_records() > 0 {
            let batches = block.list_headers().zip(log.read_payloads(height)?);
            for (header, payload) in batches.filter(|(header, _)| header.record_count > 0) {
                self.append_batch(&DecodedBatch::from_verified_payload(header, &payload.bytes));
            }
        }
        Some(())
    }

    pub async fn follow_log(self: Arc<Self>, log: Arc<LocalLog>) {
        let mut height = Height(1);
        loop {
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
    use wildgate_payload::{Record, Request, seal_batch};
    use wildgate_types::{Committee, Parameters, ProducerId, generate_genesis};

    use super::*;

    const BATCH_COUNT: u64 = 200;
    const RECORDS_PER_BATCH: u64 = 50;

    #[test]
    fn skips_no_match_and_nearly_every_batch_without_one() {
        let genesis = generate_genesis(1, Default::default(), Parameters::new(4, 0), 4, 1);
        let (committee, index) = (Committee::new(genesis).unwrap(), LabelIndex::default());
        for first_position in (0..BATCH_COUNT).map(|batch_index| batch_index * RECORDS_PER_BATCH) {
            let records = (first_position..first_position + RECORDS_PER_BATCH)
                .map(|position| format!(r#"{{"kind":"bet","key":"{position}","data":0}}"#))
                .map(|json| Record::parse_json(json.as_bytes()).unwrap())
                .collect();
            let sealed = seal_batch(&committee, &[Request { idempotency_key: None, records }]).unwrap();
            let header = sealed.build_header(ProducerId(0), Default::default(), Default::default());
            index.append_batch(&DecodedBatch::from_verified_payload(&header, &sealed.payload));
        }
        let end_position = BATCH_COUNT * RECORDS_PER_BATCH;
        let mut false_count = 0;
        for position in (0..end_position).step_by(37) {
            let filter = RecordFilter::new(Some("bet"), Some(&position.to_string()));
            assert_eq!(index.find_candidate(Position(position), &filter), Position(position));
            let candidate = index.find_candidate(Position(0), &filter).0;
            assert!(candidate <= position);
            false_count += u64::from(position - candidate >= RECORDS_PER_BATCH);
        }
        assert!(false_count < 40, "false_count is {false_count}");
        let absent = RecordFilter::new(Some("other"), Some("absent"));
        assert_eq!(index.find_candidate(Position(3), &absent), Position(end_position));
        assert_eq!(index.find_candidate(Position(end_position + 9), &absent), Position(end_position + 9));
    }
}
