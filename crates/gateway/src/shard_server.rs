//! Serves validators from the local log, on one thread of low priority: their lost shards, and payloads for
//! their readers.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context as _;
use parking_lot::{Condvar, Mutex};
use tokio::sync::mpsc;
use wildgate_client::shards::{CopyRequest, HeightShards, PeerRequest, RequestQueue, ShardRequest};
use wildgate_node::{ThreadPriority, lower_thread_priority};
use wildgate_payload::SingleShardEncoder;
use wildgate_types::{Message, Peer, StoredPayload};

use crate::repair_pacer::RepairPacer;
use crate::state::Gateway;

const MAX_UNSENT_RESPONSE_COUNT: usize = 2;

#[derive(Default)]
struct Queues {
    repairs: RequestQueue<CopyRequest>,
    reads: RequestQueue<CopyRequest>,
    is_repair_next: bool,
}

#[derive(Default)]
struct SharedRequests {
    queues: Mutex<Queues>,
    arrival: Condvar,
}

impl SharedRequests {
    fn push_request(&self, request: CopyRequest) {
        let Queues { repairs, reads, .. } = &mut *self.queues.lock();
        let queue = if matches!(request, CopyRequest::Shards(_)) { repairs } else { reads };
        queue.push_request(request);
        self.arrival.notify_one();
    }

    /// Reads and repairs take turns, but no repair is served before `repair_time`.
    fn wait_for_request(&self, repair_time: Instant) -> CopyRequest {
        let mut queues = self.queues.lock();
        loop {
            let is_repair = !queues.repairs.is_empty()
                && (queues.is_repair_next || queues.reads.is_empty())
                && repair_time <= Instant::now();
            queues.is_repair_next = !is_repair;
            let queue = if is_repair { &mut queues.repairs } else { &mut queues.reads };
            match queue.pop_request() {
                Some(request) => return request,
                None if queues.repairs.is_empty() => self.arrival.wait(&mut queues),
                None => _ = self.arrival.wait_until(&mut queues, repair_time),
            }
        }
    }
}

pub(crate) async fn serve_shards(gateway: Arc<Gateway>) -> anyhow::Result<()> {
    let requests = Arc::<SharedRequests>::default();
    let (response_sender, mut responses) = mpsc::channel(MAX_UNSENT_RESPONSE_COUNT);
    let (thread_gateway, thread_requests) = (gateway.clone(), requests.clone());
    std::thread::Builder::new().name("gateway-shards".to_owned()).spawn(move || {
        lower_thread_priority(ThreadPriority::Service);
        let mut pacer = RepairPacer::new(Instant::now());
        loop {
            let request = thread_requests.wait_for_request(pacer.get_ready_time());
            let start_time = Instant::now();
            let response = build_response(&thread_gateway, &request);
            if matches!(request, CopyRequest::Shards(_)) {
                let queued_count = thread_requests.queues.lock().repairs.count_requests();
                let record_count = thread_gateway.chain_index.get_record_count();
                pacer.record_response(Instant::now(), start_time.elapsed(), record_count, queued_count);
            }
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
