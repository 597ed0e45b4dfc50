//! Queues peers' shard requests fairly, and answers each within a size limit.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, Range};

use wildgate_types::limits::MAX_SHARD_REQUEST_HEIGHT_COUNT;
use wildgate_types::{Blob, Height, Message, Peer, Shard};

use super::HeightShards;

/// A response ends with the first block that reaches this size.
const MAX_RESPONSE_BYTES: usize = 4 << 20;
const MAX_QUEUED_REQUEST_COUNT_PER_PEER: usize = 64;

pub struct ShardRequest {
    pub peer: Peer,
    pub request_id: u64,
    pub heights: Vec<Height>,
}

impl ShardRequest {
    /// The requested heights for which `read_shards` has a result, up to the size limit of a response.
    pub fn collect_shards(&self, mut read_shards: impl FnMut(Height) -> Option<Vec<Shard>>) -> HeightShards {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for &height in &self.heights {
            if byte_count >= MAX_RESPONSE_BYTES {
                break;
            }
            if let Some(shards) = read_shards(height) {
                byte_count +=
                    shards.iter().map(|shard| shard.data.len() + size_of_val(&shard.path[..])).sum::<usize>();
                blocks.push((height, shards));
            }
        }
        blocks
    }

    pub fn build_response(&self, blocks: HeightShards) -> Message {
        Message::ShardResponse { request_id: self.request_id, blocks }
    }
}

/// See `Message::PayloadRequest`.
pub struct PayloadRequest {
    pub peer: Peer,
    pub request_id: u64,
    pub height: Height,
    pub batch_index: u32,
    pub excerpt: Option<Range<u32>>,
}

impl PayloadRequest {
    pub fn build_response(&self, payload: Blob) -> Message {
        Message::PayloadResponse { request_id: self.request_id, payload }
    }
}

/// What a validator asks of a producer that stores payloads.
pub enum CopyRequest {
    Shards(ShardRequest),
    Payload(PayloadRequest),
}

impl CopyRequest {
    /// With its recipient. It lets the validator ask its peers without waiting for a timeout.
    pub fn build_empty_response(&self) -> (Peer, Message) {
        match self {
            Self::Shards(request) => (request.peer, request.build_response(Vec::new())),
            Self::Payload(request) => (request.peer, request.build_response(Blob::default())),
        }
    }
}

pub trait PeerRequest {
    fn get_peer(&self) -> Peer;

    /// Drops the part that no response would cover.
    fn truncate_request(&mut self) {}
}

impl PeerRequest for ShardRequest {
    fn get_peer(&self) -> Peer {
        self.peer
    }

    fn truncate_request(&mut self) {
        self.heights.truncate(MAX_SHARD_REQUEST_HEIGHT_COUNT);
        self.heights.shrink_to_fit();
    }
}

impl PeerRequest for PayloadRequest {
    fn get_peer(&self) -> Peer {
        self.peer
    }
}

/// Round-robin over the peers, so that one peer's backlog does not delay another's request.
pub struct RequestQueue<Request = ShardRequest> {
    /// No queue is empty.
    queues: BTreeMap<Peer, VecDeque<Request>>,
    last_served: Option<Peer>,
}

impl<Request> Default for RequestQueue<Request> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), last_served: None }
    }
}

impl<Request: PeerRequest> RequestQueue<Request> {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn count_requests(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    /// Drops the request if its peer has too many queued; the peer then asks another node.
    pub fn push_request(&mut self, mut request: Request) {
        request.truncate_request();
        let queue = self.queues.entry(request.get_peer()).or_default();
        if queue.len() < MAX_QUEUED_REQUEST_COUNT_PER_PEER {
            queue.push_back(request);
        }
    }

    pub fn pop_request(&mut self) -> Option<Request> {
        let start = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
        let (&peer, _) = self.queues.range((start, Bound::Unbounded)).chain(&self.queues).next()?;
        let queue = self.queues.get_mut(&peer)?;
        let request = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&peer);
        }
        self.last_served = Some(peer);
        request
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::ValidatorIndex;

    use super::*;

    #[test]
    fn a_flooding_peer_is_bounded_and_does_not_delay_another() {
        let [flooder, other] = [0, 1].map(|index| Peer::Validator(ValidatorIndex(index)));
        let mut queue = RequestQueue::default();
        for peer in [flooder; 1_000].into_iter().chain([other]) {
            queue.push_request(ShardRequest { peer, request_id: 0, heights: vec![Height(1); 1_000] });
        }
        let requests: Vec<_> = std::iter::from_fn(|| queue.pop_request()).collect();
        assert_eq!(requests.len(), MAX_QUEUED_REQUEST_COUNT_PER_PEER + 1);
        assert_eq!(requests[1].peer, other);
        assert!(requests.iter().all(|request| request.heights.len() == MAX_SHARD_REQUEST_HEIGHT_COUNT));
        assert!(queue.is_empty());
    }
}
