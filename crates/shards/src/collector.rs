//! Verifies and holds the shards of a group of blocks until every batch has enough.

use std::sync::Arc;

use wildgate_payload::restore_payload;
use wildgate_types::{Blob, Block, Committee, Height, Shard, ValidatorIndex};

use super::ranking::Outcome;
use super::{FetchError, FetchedBlock};

/// At most `data_shards` verified shards of one batch, from distinct owners.
type BatchShards = Vec<(ValidatorIndex, Blob)>;

pub struct ShardCollector {
    committee: Arc<Committee>,
    required_count: usize,
    blocks: Vec<(Block, Vec<BatchShards>)>,
}

fn is_shard_needed(shards: &BatchShards, owner: ValidatorIndex, required_count: usize) -> bool {
    shards.len() < required_count && shards.iter().all(|(other, _)| *other != owner)
}

impl ShardCollector {
    pub fn new(committee: Arc<Committee>, blocks: Vec<Block>) -> Self {
        let add_batches = |block: Block| {
            let batches = vec![Vec::new(); block.batches.len()];
            (block, batches)
        };
        let required_count = committee.get_parameters().data_shards.into();
        Self { committee, required_count, blocks: blocks.into_iter().map(add_batches).collect() }
    }

    pub fn count_shards(&self) -> usize {
        self.blocks.iter().flat_map(|(_, batches)| batches).map(Vec::len).sum()
    }

    /// Fails with the batch that has the fewest shards, unless all have enough.
    pub fn check_shard_count(&self) -> Result<(), FetchError> {
        let counts = self
            .blocks
            .iter()
            .flat_map(|(block, batches)| batches.iter().map(|shards| (shards.len(), block.get_height())));
        let required_count = self.required_count;
        match counts.min().filter(|(shard_count, _)| *shard_count < required_count) {
            Some((shard_count, height)) => Err(FetchError { height, shard_count, required_count }),
            None => Ok(()),
        }
    }

    pub fn list_needed_heights(&self, owner: ValidatorIndex) -> Vec<Height> {
        let is_needed = |shards| is_shard_needed(shards, owner, self.required_count);
        let blocks = self.blocks.iter().filter(|(_, batches)| batches.iter().any(is_needed));
        blocks.map(|(block, _)| block.get_height()).collect()
    }

    /// Verifies only the shards that are still needed, and stops at the first invalid one.
    pub fn insert_shards(&mut self, owner: ValidatorIndex, response: Vec<(Height, Vec<Shard>)>) -> Outcome {
        if response.len() > self.blocks.len() {
            return Outcome::Invalid;
        }
        for (height, shards) in response {
            let Some((block, batches)) =
                self.blocks.iter_mut().find(|(block, _)| block.get_height() == height)
            else {
                return Outcome::Invalid;
            };
            for ((header, collected), shard) in block.list_headers().zip(batches).zip(shards) {
                // An empty shard stands for one that its owner could not rebuild.
                if shard.data.is_empty() || !is_shard_needed(collected, owner, self.required_count) {
                    continue;
                }
                if shard.verify_path(&self.committee, header, owner).is_err() {
                    return Outcome::Invalid;
                }
                collected.push((owner, shard.data));
            }
        }
        if self.list_needed_heights(owner).is_empty() { Outcome::Complete } else { Outcome::Incomplete }
    }

    /// Requires that [`Self::check_shard_count`] passes.
    pub fn take_payloads(&mut self) -> Vec<FetchedBlock> {
        let restore_block = |(block, batches): (Block, Vec<BatchShards>)| {
            let payloads = block.list_headers().zip(batches).map(|(header, shards)| {
                restore_payload(&self.committee, header, &shards)
                    .expect("the batch has enough verified shards")
            });
            FetchedBlock { payloads: payloads.collect(), block }
        };
        self.blocks.drain(..).map(restore_block).collect()
    }
}
