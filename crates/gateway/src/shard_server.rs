//! Serves validators from the local log, on one thread of low priority: their lost shards, and payloads for
//! their readers.
//!
//! That thread also paces the repairs: however many validators wait for it, they get at most one core.

use std::sync::Arc;

use anyhow::Context as _;
use parking_lot::{Condvar, Mutex};
use tokio::sync::mpsc;
use wildgate_client::shards::{CopyRequest, HeightShards, PeerRequest, RequestQueue, ShardRequest};
use wildgate_node::{ThreadPriority, lower_thread_priority};
use wildgate_payload::SingleShardEncoder;
use wildgate_types::{Message, Peer, StoredPayload};

use crate::state::Gateway;

const MAX_UNSENT_RESPONSE_COUNT: usize = 2;

#[derive(Default)]
struct SharedRequests {
    queue: Mutex<RequestQueue<CopyRequest>>,
    arrival: Condvar,
}

impl SharedRequests {
    fn push_request(&self, request: CopyRequest) {
        self.queue.lock().push_request(request);
        self.arrival.notify_one();
    }

    fn wait_for_request(&self) -> Option<CopyRequest> {
        let mut queue = self.queue.lock();
        self.arrival.wait_while(&mut queue, |queue| queue.is_empty());
        queue.pop_request()
    }
}

pub(crate) async fn serve_shards(gateway: Arc<Gateway>) -> anyhow::Result<()> {
    let requests = Arc::<SharedRequests>::default();
    let (response_sender, mut responses) = mpsc::channel(MAX_UNSENT_RESPONSE_COUNT);
    let (thread_gateway, thread_requests) = (gateway.clone(), requests.clone());
    std::thread::Builder::new().name("gateway-shards".to_owned()).spawn(move || {
        lower_thread_priority(ThreadPriority::Repair);
        while let Some(request) = thread_requests.wait_for_request() {
            let response = build_response(&thread_gateway, &request);
            if response_sender.blocking_send((request.get_peer(), response)).is_err() {
                break;
            }
        }
    })?;
    gateway.client.set_shard_server(move |request| requests.push_request(request));
    loop {
        // Sending locks the connection, so a preempted thread of low priority would hold up the client.
        let (peer, response) = responses.recv().await.context("the shard thread has stopped")?;
        gateway.client.get_transport().send(peer, &response);
    }
}

fn build_response(gateway: &Gateway, request: &CopyRequest) -> Message {
    match *request {
        CopyRequest::Shards(ref request) => request.build_response(encode_requested_shards(gateway, request)),
        CopyRequest::Payload { request_id, height, batch_index, .. } => {
            let payload = gateway.log.read_payload(height, batch_index as usize).unwrap_or_default();
            Message::PayloadResponse { request_id, payload }
        }
    }
}

fn encode_requested_shards(gateway: &Gateway, request: &ShardRequest) -> HeightShards {
    let Peer::Validator(owner) = request.peer else { return Vec::new() };
    let encoder = SingleShardEncoder::new(gateway.chain_index.get_committee(), owner);
    // The log has no bytes for a batch that does not match its header.
    let encode_shard =
        |payload: &StoredPayload| (!payload.bytes.is_empty()).then(|| encoder.encode_shard(payload));
    request.collect_shards(|height| gateway.log.read_payloads(height)?.iter().map(encode_shard).collect())
}
