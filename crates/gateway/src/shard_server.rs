//! Serves validators from the local log: their lost shards on one thread of low priority, and their readers on another.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context as _;
use parking_lot::{Condvar, Mutex};
use tokio::sync::mpsc;
use wildgate_client::shards::{
    CopyRequest, HeightShards, PayloadRequest, PeerRequest, RequestQueue, ShardRequest,
};
use wildgate_node::{ThreadPriority, lower_thread_priority};
use wildgate_payload::{SingleShardEncoder, encode_excerpt};
use wildgate_types::{Blob, Message, Peer, StoredPayload};

use crate::local_log::LocalLog;
use crate::repair_pacer::RepairPacer;
use crate::state::Gateway;

const MAX_UNSENT_RESPONSE_COUNT: usize = 2;

struct SharedQueue<Request> {
    requests: Mutex<RequestQueue<Request>>,
    arrival: Condvar,
}

impl<Request: PeerRequest> SharedQueue<Request> {
    fn push_request(&self, request: Request) {
        self.requests.lock().push_request(request);
        self.arrival.notify_one();
    }

    fn wait_for_request(&self) -> Request {
        let mut requests = self.requests.lock();
        loop {
            match requests.pop_request() {
                Some(request) => return request,
                None => self.arrival.wait(&mut requests),
            }
        }
    }
}

/// Starts a thread that passes the result of `serve_next` to `responses` for as long as that is open.
fn start_server<Request: PeerRequest + Send + 'static>(
    name: &str,
    priority: ThreadPriority,
    responses: mpsc::Sender<(Peer, Message)>,
    mut serve_next: impl FnMut(&SharedQueue<Request>) -> (Peer, Message) + Send + 'static,
) -> std::io::Result<Arc<SharedQueue<Request>>> {
    let queue = Arc::new(SharedQueue { requests: Mutex::default(), arrival: Condvar::new() });
    let thread_queue = queue.clone();
    std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        lower_thread_priority(priority);
        while responses.blocking_send(serve_next(&thread_queue)).is_ok() {}
    })?;
    Ok(queue)
}

pub(crate) async fn serve_shards(gateway: Arc<Gateway>) -> anyhow::Result<()> {
    let (sender, mut responses) = mpsc::channel(MAX_UNSENT_RESPONSE_COUNT);
    let log = gateway.log.clone();
    let reads = start_server("gateway-copies", ThreadPriority::Read, sender.clone(), move |queue| {
        let request: PayloadRequest = queue.wait_for_request();
        (request.peer, request.build_response(read_copy(&log, &request).unwrap_or_default()))
    })?;
    let (thread_gateway, mut pacer) = (gateway.clone(), RepairPacer::new(Instant::now()));
    let serve_repair = move |queue: &SharedQueue<ShardRequest>| {
        std::thread::sleep(pacer.get_ready_time().saturating_duration_since(Instant::now()));
        let (request, start_time) = (queue.wait_for_request(), Instant::now());
        let response = request.build_response(encode_requested_shards(&thread_gateway, &request));
        let queued_count = queue.requests.lock().count_requests();
        let record_count = thread_gateway.chain_index.get_record_count();
        pacer.record_response(Instant::now(), start_time.elapsed(), record_count, queued_count);
        (request.peer, response)
    };
    let repairs = start_server("gateway-shards", ThreadPriority::Service, sender, serve_repair)?;
    gateway.client.set_shard_server(move |request| match request {
        CopyRequest::Shards(request) => repairs.push_request(request),
        CopyRequest::Payload(request) => reads.push_request(request),
    });
    loop {
        // Sending locks the connection, so a preempted thread of low priority would hold up the client.
        let (peer, response) = responses.recv().await.context("the serving threads have stopped")?;
        gateway.client.get_transport().send(peer, &response);
    }
}

/// The log has only payloads that this gateway has sealed or has verified in full, so a validator that gets an excerpt
/// need not check the shards. See `journal/validator-reads.md`.
fn read_copy(log: &LocalLog, request: &PayloadRequest) -> Option<Blob> {
    let payload = log.read_payload(request.height, request.batch_index as usize)?;
    match &request.excerpt {
        Some(indexes) => encode_excerpt(&payload, indexes.start as usize..indexes.end as usize),
        None => Some(payload),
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
