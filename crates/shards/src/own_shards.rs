//! Gets a validator's own shards from a producer that stores the payloads, such as a gateway.
//!
//! That moves `data_shards` times fewer bytes than a repair from peers, and needs no decoding. The producer
//! is not trusted: each shard is verified against its header, and whatever is left is the caller's to rebuild.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt as _, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use wildgate_types::{Block, Committee, Message, Peer, ProducerId, Shard, ValidatorIndex};

use super::{HeightShards, RequestTransport, split_groups};

/// The shards of one response total about this much, unless they are of a single block.
const MAX_GROUP_SHARD_BYTES: usize = 256 << 10;
/// The producer encodes one group while the validator stores another.
const MAX_PIPELINE_GROUP_COUNT: usize = 2;
/// Long, because the producer answers at a low priority, and the alternative costs the machine far more.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// Starts when the timeout is noticed. A validator that was paused has not read its sockets by then.
const GRACE_PERIOD: Duration = Duration::from_millis(500);
/// A producer that was late or sent an invalid shard is not asked for this long.
const EXCLUSION_DURATION: Duration = Duration::from_secs(8);

/// The result for one group of blocks.
#[derive(Default)]
pub struct OwnShards {
    /// With one verified shard per batch.
    pub fetched: Vec<(Block, Vec<Shard>)>,
    pub unavailable: Vec<Block>,
}

#[derive(Default)]
struct FetcherState {
    next_request_id: u64,
    awaited: BTreeMap<(ProducerId, u64), oneshot::Sender<HeightShards>>,
    excluded_until: BTreeMap<ProducerId, Instant>,
}

pub struct OwnShardFetcher {
    committee: Arc<Committee>,
    owner: ValidatorIndex,
    transport: Box<dyn RequestTransport>,
    state: Mutex<FetcherState>,
}

impl OwnShardFetcher {
    pub fn new(committee: Arc<Committee>, owner: ValidatorIndex, transport: impl RequestTransport) -> Self {
        Self { committee, owner, transport: Box::new(transport), state: Mutex::default() }
    }

    /// Never blocks. Drops a response that is not awaited.
    pub fn handle_response(&self, sender: ProducerId, request_id: u64, blocks: HeightShards) {
        if let Some(channel) = self.state.lock().awaited.remove(&(sender, request_id)) {
            _ = channel.send(blocks);
        }
    }

    /// Yields the committed `blocks` in groups, and consumes them lazily.
    pub fn stream_groups(&self, blocks: impl Iterator<Item = Block>) -> impl Stream<Item = OwnShards> {
        let data_shard_count = usize::from(self.committee.get_parameters().data_shards);
        let groups = stream::iter(split_groups(blocks, MAX_GROUP_SHARD_BYTES * data_shard_count));
        groups.map(|blocks| self.fetch_group(blocks)).buffered(MAX_PIPELINE_GROUP_COUNT)
    }

    async fn fetch_group(&self, blocks: Vec<Block>) -> OwnShards {
        let mut group = OwnShards { fetched: Vec::new(), unavailable: blocks };
        for producer in (0..self.committee.get_genesis().writers.len() as u16).map(ProducerId) {
            if group.unavailable.is_empty() || !self.is_candidate(producer) {
                continue;
            }
            let response = self.request_shards(producer, &group.unavailable).await;
            if !response.is_some_and(|response| self.insert_shards(&mut group, response)) {
                tracing::warn!(
                    "producer {producer} sent an invalid shard, or none within {:?}",
                    RESPONSE_TIMEOUT + GRACE_PERIOD
                );
                self.state.lock().excluded_until.insert(producer, Instant::now() + EXCLUSION_DURATION);
            }
        }
        group
    }

    fn is_candidate(&self, producer: ProducerId) -> bool {
        self.transport.is_connected(Peer::Producer(producer))
            && self.state.lock().excluded_until.get(&producer).is_none_or(|&time| time <= Instant::now())
    }

    /// `None` after a timeout.
    async fn request_shards(&self, producer: ProducerId, blocks: &[Block]) -> Option<HeightShards> {
        let (channel, mut response) = oneshot::channel();
        let request_id = {
            let mut state = self.state.lock();
            state.next_request_id += 1;
            let request_id = state.next_request_id;
            state.awaited.retain(|_, channel| !channel.is_closed());
            state.awaited.insert((producer, request_id), channel);
            request_id
        };
        let heights = blocks.iter().map(Block::get_height).collect();
        self.transport.send_request(Peer::Producer(producer), &Message::ShardRequest { request_id, heights });
        match timeout(RESPONSE_TIMEOUT, &mut response).await {
            Ok(result) => result.ok(),
            Err(_) => timeout(GRACE_PERIOD, response).await.ok()?.ok(),
        }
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
