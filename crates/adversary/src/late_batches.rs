//! The batches that a hostile leader adds to a block that its replica built earlier.

use std::collections::VecDeque;

use wildgate_consensus::ChainState;
use wildgate_types::limits::{MAX_BLOCK_BATCH_COUNT, MAX_BLOCK_PAYLOAD_BYTES};
use wildgate_types::{Batch, Block, ShardSet};

use crate::attack::AttackContext;

#[derive(Default)]
pub(crate) struct LateBatches {
    /// In order of arrival, and together no larger than a block.
    batches: VecDeque<Batch>,
}

fn get_payload_size(batch: &Batch) -> usize {
    batch.signed_header.header.payload_size as usize
}

impl LateBatches {
    pub fn insert_batch(&mut self, batch: &Batch) {
        self.batches.push_back(batch.clone());
        while self.batches.len() > MAX_BLOCK_BATCH_COUNT
            || self.batches.iter().map(get_payload_size).sum::<usize>() > MAX_BLOCK_PAYLOAD_BYTES
        {
            self.batches.pop_front();
        }
    }

    /// Drops the batches that `chain` has committed or fenced.
    pub fn prune_batches(&mut self, chain: &ChainState) {
        self.batches.retain(|batch| {
            let header = &batch.signed_header.header;
            header.number >= chain.get_cursor(header.producer).next
        });
    }

    /// Appends the batches that continue a producer's stream in `block`, which must be a child of the replica's
    /// highest certificate. Returns their shards.
    pub fn extend_block(&self, context: &AttackContext<'_>, block: &mut Block) -> Vec<ShardSet> {
        let (committee, mut shards) = (context.get_committee(), Vec::new());
        let ancestors = context.replica.find_certified_path().unwrap_or_default();
        for batch in &self.batches {
            let header = &batch.signed_header.header;
            let headers = ancestors.iter().copied().chain([&*block]).flat_map(Block::list_headers);
            let last_header = headers.filter(|earlier| earlier.producer == header.producer).last();
            let last_hash = last_header
                .map_or(context.replica.get_chain().get_cursor(header.producer).last_hash, |last| {
                    last.compute_hash(committee)
                });
            let has_capacity = block.batches.len() < MAX_BLOCK_BATCH_COUNT
                && block.sum_payload_bytes() + get_payload_size(batch) <= MAX_BLOCK_PAYLOAD_BYTES;
            if header.previous == last_hash
                && has_capacity
                && let Ok(set) = batch.verify_shards(committee)
            {
                block.batches.push(batch.signed_header.clone());
                shards.push(set);
            }
        }
        shards
    }
}
