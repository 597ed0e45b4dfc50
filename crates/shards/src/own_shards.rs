//! Gets a validator's own shards from a producer that stores the payloads, such as a gateway.
//!
//! That moves `data_shards` times fewer bytes than a repair from peers, and needs no decoding. The producer
//! is not trusted: each shard is verified against its header, and whatever is left is the caller's to rebuild.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use futures::{Stream, StreamExt as _, stream};
use wildgate_types::{Block, Committee, Message, ProducerId, Shard, ValidatorIndex};

use super::{HeightShards, RequestTransport, split_groups};
use crate::producer_requests::ProducerRequests;

/// The shards of one response total about this much, unless they are of a single block.
const MAX_GROUP_SHARD_BYTES: usize = 256 << 10;
/// Bounds the producer's time for one response, for which the other validators' requests wait.
const MAX_GROUP_PAYLOAD_BYTES: usize = 2 << 20;
/// The producer encodes one group while the validator stores another.
const MAX_PIPELINE_GROUP_COUNT: usize = 2;

/// The result for one group of blocks.
#[derive(Default)]
pub struct OwnShards {
    /// With one verified shard per batch.
    pub fetched: Vec<(Block, Vec<Shard>)>,
    pub unavailable: Vec<Block>,
}

pub struct OwnShardFetcher {
    committee: Arc<Committee>,
    owner: ValidatorIndex,
    requests: ProducerRequests<HeightShards>,
}

impl OwnShardFetcher {
    pub fn new(committee: Arc<Committee>, owner: ValidatorIndex, transport: impl RequestTransport) -> Self {
        Self { committee, owner, requests: ProducerRequests::new(transport) }
    }

    /// Never blocks. Drops a response that is not awaited.
    pub fn handle_response(&self, sender: ProducerId, request_id: u64, blocks: HeightShards) {
        self.requests.handle_response(sender, request_id, blocks);
    }

    /// Yields the committed `blocks` in groups, and consumes them lazily.
    pub fn stream_groups(&self, blocks: impl Iterator<Item = Block>) -> impl Stream<Item = OwnShards> {
        let data_shard_count = usize::from(self.committee.get_parameters().data_shards);
        let max_payload_bytes = MAX_GROUP_PAYLOAD_BYTES.min(MAX_GROUP_SHARD_BYTES * data_shard_count);
        let groups = stream::iter(split_groups(blocks, max_payload_bytes));
        groups.map(|blocks| self.fetch_group(blocks)).buffered(MAX_PIPELINE_GROUP_COUNT)
    }

    async fn fetch_group(&self, blocks: Vec<Block>) -> OwnShards {
        let mut group = OwnShards { fetched: Vec::new(), unavailable: blocks };
        for producer in (0..self.committee.get_genesis().writers.len() as u16).map(ProducerId) {
            if group.unavailable.is_empty() || !self.requests.is_candidate(producer) {
                continue;
            }
            let heights = group.unavailable.iter().map(Block::get_height).collect();
            let build_request = |request_id| Message::ShardRequest { request_id, heights };
            let response = self.requests.send_request(producer, build_request, || false).await;
            if !response.is_some_and(|response| self.insert_shards(&mut group, response)) {
                self.requests.exclude_producer(producer);
            }
        }
        group
    }

    /// Returns `false` at the first element of `response` that is not requested or not valid.
    fn insert_shards(&self, group: &mut OwnShards, response: HeightShards) -> bool {
        response.into_iter().all(|(height, shards)| {
            let is_match = |block: &Block| {
                let mut batches = block.list_headers().zip(&shards);
                block.get_height() == height
                    && block.batches.len() == shards.len()
                    && batches
                        .all(|(header, shard)| shard.verify_path(&self.committee, header, self.owner).is_ok())
            };
            let index = group.unavailable.iter().position(is_match);
            group.fetched.extend(index.map(|index| (group.unavailable.remove(index), shards)));
            index.is_some()
        })
    }
}
