//! The verified batches that a leader can propose.

use std::collections::BTreeMap;

use wildgate_beacon::verify_entries;
use wildgate_types::limits::{
    MAX_BATCH_PAYLOAD_BYTES, MAX_IN_FLIGHT_BATCH_COUNT, MAX_IN_FLIGHT_PAYLOAD_BYTES,
};
use wildgate_types::{Batch, BatchNumber, Committee, ProducerId, ShardSet, SignedBatchHeader};

use crate::chain::{Branch, ChainState, is_within_block_limits};
use crate::interface::Violation;

/// Leaves room for a new generation's batches beside those of the one that it fences.
pub(crate) const MAX_PENDING_BATCH_COUNT: usize = 2 * MAX_IN_FLIGHT_BATCH_COUNT;
const MAX_PENDING_PAYLOAD_BYTES: usize = MAX_IN_FLIGHT_PAYLOAD_BYTES + MAX_BATCH_PAYLOAD_BYTES;

#[derive(Clone)]
pub(crate) struct PooledBatch {
    pub signed_header: SignedBatchHeader,
    pub shards: ShardSet,
}

impl PooledBatch {
    fn get_payload_size(&self) -> usize {
        self.signed_header.header.payload_size as usize
    }
}

#[derive(Default)]
pub(crate) struct BatchPool {
    streams: BTreeMap<ProducerId, BTreeMap<BatchNumber, PooledBatch>>,
}

impl BatchPool {
    /// Whether the batch is neither committed nor pooled.
    pub fn is_batch_new(&self, chain: &ChainState, signed_header: &SignedBatchHeader) -> bool {
        let header = &signed_header.header;
        let pooled = self.streams.get(&header.producer).and_then(|stream| stream.get(&header.number));
        header.number >= chain.get_cursor(header.producer).next
            && pooled.is_none_or(|pooled| pooled.signed_header != *signed_header)
    }

    /// Drops a batch that is committed, already pooled, or beyond its producer's limits.
    pub fn insert_batch(&mut self, chain: &ChainState, batch: Batch) -> Result<(), Violation> {
        let (committee, header) = (chain.get_committee(), &batch.signed_header.header);
        if !self.is_batch_new(chain, &batch.signed_header) {
            return Ok(());
        }
        batch.signed_header.verify_signature(committee)?;
        let stream = self.streams.entry(header.producer).or_default();
        // The producer has seen the batches before its window committed, even if this validator lags.
        let window_start = header.number.sequence.saturating_sub(MAX_IN_FLIGHT_BATCH_COUNT as u64);
        stream.retain(|number, _| {
            number.generation != header.number.generation || number.sequence >= window_start
        });
        if stream.len() >= MAX_PENDING_BATCH_COUNT
            || stream.values().map(PooledBatch::get_payload_size).sum::<usize>() > MAX_PENDING_PAYLOAD_BYTES
        {
            return Ok(());
        }
        verify_entries(committee, &header.beacon_entries)?;
        let shards = batch.verify_shards(committee)?;
        stream.insert(header.number, PooledBatch { signed_header: batch.signed_header, shards });
        Ok(())
    }

    pub fn prune_batches(&mut self, chain: &ChainState) {
        self.streams.retain(|&producer, stream| {
            stream.retain(|number, _| *number >= chain.get_cursor(producer).next);
            !stream.is_empty()
        });
    }

    /// Fills a block on `branch`, taking producers in turn from an index that `rotation` selects.
    pub fn select_batches(
        &self,
        committee: &Committee,
        branch: &mut Branch<'_>,
        rotation: usize,
    ) -> Vec<&PooledBatch> {
        let mut producers: Vec<_> = self.streams.keys().copied().collect();
        let first_index = rotation % producers.len().max(1);
        producers.rotate_left(first_index);
        let compute_size = |batch: &PooledBatch| batch.signed_header.header.compute_weighted_size(committee);
        let (mut selected, mut block_size) = (Vec::new(), 0);
        while !producers.is_empty() {
            producers.retain(|&producer| {
                let Some(batch) = self.find_next_batch(branch, producer).filter(|batch| {
                    is_within_block_limits(selected.len() + 1, block_size + compute_size(batch))
                }) else {
                    return false;
                };
                branch.append_header(&batch.signed_header.header);
                block_size += compute_size(batch);
                selected.push(batch);
                true
            });
        }
        selected
    }

    fn find_next_batch(&self, branch: &Branch<'_>, producer: ProducerId) -> Option<&PooledBatch> {
        let (stream, cursor) = (self.streams.get(&producer)?, branch.get_cursor(producer)?);
        let candidates = [cursor.get_fence_number(), cursor.next];
        candidates
            .iter()
            .filter_map(|number| stream.get(number))
            .find(|batch| cursor.accepts_header(&batch.signed_header.header))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use wildgate_types::*;

    use super::*;

    fn create_batch(committee: &Committee, sequence: u64) -> Batch {
        let shards = ShardSet::new(vec![vec![0; 2].into(); count_distinct_shards(committee)]);
        let header = BatchHeader {
            producer: ProducerId(0),
            number: BatchNumber { generation: 1, sequence },
            previous: Digest::default(),
            record_count: 0,
            draw_count: 0,
            payload_size: 0,
            records_root: Digest::default(),
            shards_root: shards.get_root(),
            clock: Some(Default::default()),
            ..BatchHeader::default()
        };
        let signer =
            Ed25519Signer::new(&NodeKeys::derive_from_seed(1, Peer::Producer(ProducerId(0))).ed25519);
        let signature = signer.sign_digest(&header.compute_hash(committee));
        Batch {
            signed_header: SignedBatchHeader { header, signature },
            shards: shards.into_shards(),
            writer_macs: Vec::new(),
        }
    }

    #[test]
    fn a_lagging_validator_keeps_only_the_latest_window_of_batches() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let (chain, mut pool) =
            (ChainState::new(Arc::new(Committee::new(genesis).unwrap())), BatchPool::default());
        for sequence in (0..100).chain([120]) {
            pool.insert_batch(&chain, create_batch(chain.get_committee(), sequence)).unwrap();
        }
        assert!(pool.streams[&ProducerId(0)].keys().map(|number| number.sequence).eq((88..100).chain([120])));
    }
}
