//! Gets the payloads of committed blocks from `data_shards` verified shards of each batch.
//!
//! Blocks are fetched in groups of bounded size, several groups at a time. A group asks the fewest
//! validators that should suffice, and asks more as soon as one lies, lacks a shard or is late.

mod collector;
mod copies;
mod own_shards;
mod producer_requests;
mod ranking;
mod serving;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{FutureExt as _, Stream, StreamExt as _, TryStreamExt as _, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};
use wildgate_storage::LogReader;
use wildgate_transport::Transport;
use wildgate_types::{
    Blob, Block, BlockData, Committee, Height, Message, Peer, Shard, ValidatorIndex, compute_transfer_time,
};

use self::collector::ShardCollector;
pub use self::copies::{CopyFetcher, GatewayOverload};
pub use self::own_shards::{OwnShardFetcher, OwnShards};
use self::ranking::{Outcome, PeerRanking};
pub use self::serving::{CopyRequest, PayloadRequest, PeerRequest, RequestQueue, ShardRequest};

/// A group's payloads total at most this much, unless it is a single block.
const MAX_GROUP_PAYLOAD_BYTES: usize = 512 << 10;
/// Each batch adds a Merkle path to every response.
const MAX_GROUP_BATCH_COUNT: usize = 256;
const MAX_PIPELINE_GROUP_COUNT: usize = 8;
/// The payload that one stream has in flight. A larger block is fetched alone.
const PRODUCER_PIPELINE_BYTES: usize = 16 << 20;
/// A leader that withholds shards makes a third of the validators repair at once.
const VALIDATOR_PIPELINE_BYTES: usize = 1 << 20;

/// After this long, plus the transfer time, more validators are asked. A late response still counts.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(120);
/// On busy cores all validators are late, and asking more would only add to their load. So the timeout is at least this
/// many of the producer's base timeouts, up to `MAX_ADAPTED_TIMEOUT`.
const BASE_TIMEOUT_FACTOR: u32 = 2;
const MAX_ADAPTED_TIMEOUT: Duration = Duration::from_secs(2);
/// A larger committee sends more responses per group, so it gets a multiple of `RESPONSE_TIMEOUT`.
const VALIDATORS_PER_TIMEOUT: usize = 200;
/// The first pause after every validator was asked. A block that was just committed needs a short one.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A group fails after this long without a new shard, and without bytes of a response.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("only {shard_count} of the {required_count} required shards of height {height} are available")]
pub struct FetchError {
    pub height: Height,
    pub shard_count: usize,
    pub required_count: usize,
}

/// A block with one payload per batch, which `decode_batch` or `rebuild_shard` then checks.
#[derive(Clone, Debug)]
pub struct FetchedBlock {
    pub block: Block,
    pub payloads: Vec<Blob>,
}

/// The validator that is fetching. Its own shards count without a request.
pub struct LocalShards {
    pub owner: ValidatorIndex,
    pub log: LogReader,
}

/// The operations of a [`Transport`] that a fetcher uses. Tests replace it, to run on a paused clock.
pub trait RequestTransport: Send + Sync + 'static {
    fn send_request(&self, peer: Peer, request: &Message);
    fn is_connected(&self, peer: Peer) -> bool;
    fn is_receiving(&self, peer: Peer) -> bool;
}

impl RequestTransport for Transport {
    fn send_request(&self, peer: Peer, request: &Message) {
        self.send(peer, request);
    }

    fn is_connected(&self, peer: Peer) -> bool {
        Transport::is_connected(self, peer)
    }

    fn is_receiving(&self, peer: Peer) -> bool {
        Transport::is_receiving(self, peer)
    }
}

/// The content of a `ShardResponse`: one shard per batch of each height.
pub type HeightShards = Vec<(Height, Vec<Shard>)>;
type Response = (ValidatorIndex, HeightShards);

/// Where a group's responses go. `senders` admits one response per request, which bounds the channel.
struct ResponseRoute {
    senders: BTreeSet<ValidatorIndex>,
    channel: mpsc::UnboundedSender<Response>,
}

struct FetcherState {
    ranking: PeerRanking,
    next_request_id: u64,
    routes: BTreeMap<u64, ResponseRoute>,
}

struct SharedFetcher {
    committee: Arc<Committee>,
    transport: Box<dyn RequestTransport>,
    local: Option<LocalShards>,
    state: Mutex<FetcherState>,
    /// Atomic, because a fetch of low priority may hold `state`.
    base_timeout_us: AtomicU64,
}

/// A cheap handle. The owner of the transport's events passes each `ShardResponse` to it.
#[derive(Clone)]
pub struct ShardFetcher(Arc<SharedFetcher>);

impl ShardFetcher {
    pub fn new(
        committee: Arc<Committee>,
        transport: impl RequestTransport,
        local: Option<LocalShards>,
    ) -> Self {
        let ranking = PeerRanking::new(&committee, local.is_none());
        let state = Mutex::new(FetcherState { ranking, next_request_id: 0, routes: BTreeMap::new() });
        Self(Arc::new(SharedFetcher {
            committee,
            transport: Box::new(transport),
            local,
            state,
            base_timeout_us: AtomicU64::new(0),
        }))
    }

    pub fn set_base_timeout(&self, timeout: Duration) {
        self.0.base_timeout_us.store(timeout.as_micros() as u64, Ordering::Relaxed);
    }

    /// Never blocks. Drops a response that was not requested, or whose group has finished.
    pub fn handle_response(&self, sender: Peer, request_id: u64, blocks: HeightShards) {
        if let Peer::Validator(sender) = sender
            && let Some(route) = self.0.state.lock().routes.get_mut(&request_id)
            && route.senders.remove(&sender)
        {
            _ = route.channel.send((sender, blocks));
        }
    }

    /// Yields the committed `blocks` in their order, in groups. `blocks` is consumed lazily, so memory is
    /// bounded for any number of them. A failed group yields an error, and the later groups follow.
    pub fn stream_groups<I: IntoIterator<Item = Block>>(
        &self,
        blocks: I,
    ) -> impl Stream<Item = Result<Vec<FetchedBlock>, FetchError>> + use<I> {
        let limit = if self.0.local.is_some() { VALIDATOR_PIPELINE_BYTES } else { PRODUCER_PIPELINE_BYTES };
        let (shared, budget) = (self.0.clone(), Arc::new(Semaphore::new(limit)));
        let reserve_bytes = move |blocks: Vec<Block>| {
            let permit = budget.clone().acquire_many_owned(sum_payload_bytes(&blocks).min(limit) as u32);
            permit.map(|permit| (blocks, permit))
        };
        // A group that finishes out of order holds its bytes until it is yielded.
        let fetch_group = move |(blocks, permit)| {
            GroupFetch::new(shared.clone(), blocks).fetch_payloads().map(|result| (result, permit))
        };
        let groups =
            stream::iter(split_groups(blocks.into_iter(), MAX_GROUP_PAYLOAD_BYTES)).then(reserve_bytes);
        groups.map(fetch_group).buffered(MAX_PIPELINE_GROUP_COUNT).map(|(result, _permit)| result)
    }

    /// The payloads of each of the committed `blocks`, all in memory at once.
    pub async fn fetch_payloads(&self, blocks: &[Block]) -> Result<Vec<Vec<Blob>>, FetchError> {
        let fetched = self.stream_groups(Vec::from(blocks)).try_concat().await?;
        Ok(fetched.into_iter().map(|fetched| fetched.payloads).collect())
    }
}

fn sum_payload_bytes(blocks: &[Block]) -> usize {
    blocks.iter().map(Block::sum_payload_bytes).sum()
}

fn split_groups(
    blocks: impl Iterator<Item = Block>,
    max_payload_bytes: usize,
) -> impl Iterator<Item = Vec<Block>> {
    let mut blocks = blocks.peekable();
    std::iter::from_fn(move || {
        let (mut group, mut byte_count, mut batch_count) = (Vec::new(), 0, 0);
        while let Some(block) = blocks.next_if(|block| {
            byte_count += block.sum_payload_bytes();
            batch_count += block.batches.len().max(1);
            group.is_empty() || byte_count <= max_payload_bytes && batch_count <= MAX_GROUP_BATCH_COUNT
        }) {
            group.push(block);
        }
        (!group.is_empty()).then_some(group)
    })
}

/// The requests of one group. They share one request id.
struct GroupFetch {
    shared: Arc<SharedFetcher>,
    request_id: u64,
    responses: mpsc::UnboundedReceiver<Response>,
    collector: ShardCollector,
    /// The validators that were asked since the last retry.
    asked: BTreeSet<ValidatorIndex>,
    /// The validators whose responses are expected and not yet late, with the time of the request.
    awaited: BTreeMap<ValidatorIndex, Instant>,
    response_timeout: Duration,
    /// Validators to ask beyond the need. It doubles on each timeout, to get past a long silent run.
    spare_count: usize,
}

impl GroupFetch {
    fn new(shared: Arc<SharedFetcher>, blocks: Vec<Block>) -> Self {
        let (channel, responses) = mpsc::unbounded_channel();
        let request_id = {
            let mut state = shared.state.lock();
            let request_id = state.next_request_id;
            state.next_request_id += 1;
            state.routes.insert(request_id, ResponseRoute { senders: BTreeSet::new(), channel });
            request_id
        };
        // The shards arrive on many connections.
        let transfer_time = compute_transfer_time(sum_payload_bytes(&blocks)) / 2;
        let timeout_factor = shared.committee.get_validator_count().div_ceil(VALIDATORS_PER_TIMEOUT) as u32;
        let base_timeout = Duration::from_micros(shared.base_timeout_us.load(Ordering::Relaxed));
        let adapted_timeout = MAX_ADAPTED_TIMEOUT.min(base_timeout * BASE_TIMEOUT_FACTOR);
        Self {
            collector: ShardCollector::new(shared.committee.clone(), blocks),
            shared,
            request_id,
            responses,
            asked: BTreeSet::new(),
            awaited: BTreeMap::new(),
            response_timeout: adapted_timeout.max(RESPONSE_TIMEOUT * timeout_factor) + transfer_time,
            spare_count: 0,
        }
    }

    async fn fetch_payloads(mut self) -> Result<Vec<FetchedBlock>, FetchError> {
        self.collect_local_shards();
        let (mut progress_time, mut retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
        let local_shard_count = self.collector.count_shards();
        while let Err(error) = self.collector.check_shard_count() {
            if self.is_response_arriving() {
                progress_time = Instant::now();
            } else if progress_time.elapsed() > PROGRESS_TIMEOUT {
                return Err(error);
            }
            self.send_requests(error.required_count - error.shard_count);
            let deadline = self.awaited.values().min().map(|&time| time + self.response_timeout);
            match timeout_at(deadline.unwrap_or(Instant::now() + retry_delay), self.responses.recv()).await {
                Ok(response) => {
                    let (sender, blocks) = response.expect("the route lives as long as the group");
                    if self.apply_response(sender, blocks) {
                        progress_time = Instant::now();
                    }
                }
                // All responses are slow, so this node's link probably is, and many more would only share it.
                Err(_)
                    if deadline.is_some()
                        && self.collector.count_shards() == local_shard_count
                        && self.is_response_arriving() =>
                {
                    self.response_timeout += self.response_timeout.min(PROGRESS_TIMEOUT / 2);
                    self.spare_count += 1;
                }
                Err(_) if deadline.is_some() => self.expire_requests(),
                Err(_) => {
                    self.asked.retain(|&peer| self.collector.list_needed_heights(peer).is_empty());
                    retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
                }
            }
        }
        Ok(self.collector.take_payloads())
    }

    /// Whether a validator whose response is missing is sending it, or an earlier message.
    fn is_response_arriving(&self) -> bool {
        let senders = &self.shared.state.lock().routes[&self.request_id].senders;
        senders.iter().any(|&sender| self.shared.transport.is_receiving(sender.into()))
    }

    fn collect_local_shards(&mut self) {
        let Some(LocalShards { owner, log }) = &self.shared.local else { return };
        let read_shards = |height| match log.read_data(height)? {
            BlockData::Shards(shards) => Some((height, shards)),
            BlockData::Payloads(_) => None,
        };
        let blocks = self.collector.list_needed_heights(*owner).into_iter().filter_map(read_shards).collect();
        self.collector.insert_shards(*owner, blocks);
    }

    fn send_requests(&mut self, missing_count: usize) {
        let SharedFetcher { transport, local, state, .. } = &*self.shared;
        let is_candidate =
            |peer| !self.asked.contains(&peer) && local.as_ref().is_none_or(|local| local.owner != peer);
        let is_connected = |peer| transport.is_connected(Peer::Validator(peer));
        let mut state = state.lock();
        let awaited = self.awaited.keys().copied();
        let chosen =
            state.ranking.choose_peers(missing_count + self.spare_count, awaited, is_candidate, is_connected);
        let probed =
            if self.asked.is_empty() { state.ranking.choose_probes(is_candidate) } else { Vec::new() };
        let mut requests = Vec::new();
        for &peer in probed.iter().chain(&chosen) {
            let heights = self.collector.list_needed_heights(peer);
            if self.asked.insert(peer) && !heights.is_empty() {
                self.awaited.extend(chosen.contains(&peer).then(|| (peer, Instant::now())));
                state.routes.entry(self.request_id).and_modify(|route| _ = route.senders.insert(peer));
                requests.push((peer, Message::ShardRequest { request_id: self.request_id, heights }));
            }
        }
        drop(state);
        requests.iter().for_each(|(peer, request)| transport.send_request(Peer::Validator(*peer), request));
    }

    /// Returns whether the response had a new shard.
    fn apply_response(&mut self, sender: ValidatorIndex, blocks: HeightShards) -> bool {
        self.awaited.remove(&sender);
        let previous_count = self.collector.count_shards();
        let outcome = self.collector.insert_shards(sender, blocks);
        self.shared.state.lock().ranking.record_outcome(sender, outcome);
        self.collector.count_shards() > previous_count
    }

    fn expire_requests(&mut self) {
        // Requests that were sent together expire together.
        let cutoff = Instant::now() + self.response_timeout / 8;
        let mut state = self.shared.state.lock();
        for (peer, _) in self.awaited.extract_if(.., |_, time| *time + self.response_timeout <= cutoff) {
            state.ranking.record_outcome(peer, Outcome::Late);
        }
        self.spare_count = (2 * self.spare_count + 1).min(self.shared.committee.get_validator_count());
    }
}

impl Drop for GroupFetch {
    fn drop(&mut self) {
        self.shared.state.lock().routes.remove(&self.request_id);
    }
}
