//! Serves the readers of validators from the local log: a batch's payload, or an excerpt of its records.
//!
//! The log has only payloads that this gateway has sealed or has verified in full, so a validator that gets one need
//! not encode its shards again. See `journal/validator-reads.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use wildgate_client::shards::PayloadRequest;
use wildgate_payload::{DecodedBatch, GroupTree};
use wildgate_types::{Blob, Height, History, Message};

use crate::local_log::LocalLog;

/// The trees of this many records take 4 MiB.
const MAX_CACHED_RECORD_COUNT: usize = 1 << 21;
/// A tree's allocations take as much memory as this many records.
const MIN_TREE_RECORD_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct CopyServer {
    /// By height and batch index, each with the records that it counts as. The lowest heights are evicted first.
    trees: BTreeMap<(Height, usize), (GroupTree, usize)>,
    cached_record_count: usize,
}

impl CopyServer {
    pub fn build_response(&mut self, log: &LocalLog, request: &PayloadRequest) -> Message {
        let key = (request.height, request.batch_index as usize);
        let payload = match request.excerpt.clone() {
            Some(Range { start, end }) => self.encode_excerpt(log, key, start as usize..end as usize),
            None => log.read_payload(key.0, key.1),
        };
        request.build_response(payload.unwrap_or_default())
    }

    fn encode_excerpt(
        &mut self,
        log: &LocalLog,
        key: (Height, usize),
        indexes: Range<usize>,
    ) -> Option<Blob> {
        let (block, payload) = (log.read_block(key.0)?, log.read_payload(key.0, key.1)?);
        let batch = DecodedBatch::from_verified_payload(block.list_headers().nth(key.1)?, &payload);
        if batch.is_placeholder() {
            return None;
        }
        let (tree, _) = self.trees.entry(key).or_insert_with(|| {
            let record_count = batch.count_records().max(MIN_TREE_RECORD_COUNT);
            self.cached_record_count += record_count;
            (GroupTree::new(&batch), record_count)
        });
        let excerpt = tree.encode_excerpt(&batch, indexes);
        while self.cached_record_count > MAX_CACHED_RECORD_COUNT
            && let Some((_, (_, record_count))) = self.trees.pop_first()
        {
            self.cached_record_count -= record_count;
        }
        Some(excerpt)
    }
}
