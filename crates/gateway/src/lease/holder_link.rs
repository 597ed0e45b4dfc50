//! Sends writes to the holder of one tenure. Concurrent writes share a request, so their number is not limited by connections.

use std::sync::Arc;
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use wildgate_api::CONTROL_TOKEN_HEADER;
use wildgate_node::{HttpAccess, INSTANCE_HEADER, build_http_client};
use wildgate_types::{ProducerId, encode_value};

use super::forwarded_writes::{ForwardOutcome, TARGET_BATCH_BYTES, WRITES_PATH};

/// The least time between two requests.
const REQUEST_INTERVAL: Duration = Duration::from_millis(1);
/// Of one queue. Each has a connection until its writes are committed, and further writes wait in the queue.
const MAX_REQUEST_COUNT: usize = 256;

/// A client whose requests have the network's tokens.
pub(super) fn build_gateway_client(access: &HttpAccess) -> anyhow::Result<reqwest::Client> {
    let mut headers = HeaderMap::new();
    headers.insert(INSTANCE_HEADER, access.instance_id.parse()?);
    if let Some(token) = &access.control_token {
        headers.insert(CONTROL_TOKEN_HEADER, token.parse()?);
    }
    if let Some(token) = &access.write_token {
        headers.insert(AUTHORIZATION, format!("Bearer {token}").parse()?);
    }
    Ok(build_http_client().default_headers(headers).build()?)
}

/// Appends a `ForwardedWrite` to a batch. It owns the write's share of a limit, which bounds the queue.
pub(super) type WriteEncoder = Box<dyn FnOnce(&mut Vec<u8>) + Send>;

struct Reply {
    outcome: oneshot::Sender<ForwardOutcome>,
    queue_signal: Option<oneshot::Sender<()>>,
}

#[derive(Clone)]
pub(super) struct LinkQueue {
    writes: mpsc::UnboundedSender<(WriteEncoder, Reply)>,
    /// Has `MAX_REQUEST_COUNT` permits.
    requests: Arc<Semaphore>,
}

#[derive(Clone)]
pub(super) struct HolderLink {
    pub url: Arc<str>,
    pub writes: LinkQueue,
    /// Apart from `writes`, whose requests all stay open during an outage.
    pub lookups: LinkQueue,
}

impl HolderLink {
    /// The link closes when the returned future is dropped.
    pub fn create_link(
        http: reqwest::Client,
        url: &str,
        origin: ProducerId,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        let create_queue = || {
            let ((writes, receiver), requests) =
                (mpsc::unbounded_channel(), Arc::new(Semaphore::new(MAX_REQUEST_COUNT)));
            let task =
                send_batches(http.clone(), format!("{url}{WRITES_PATH}"), origin, receiver, requests.clone());
            (LinkQueue { writes, requests }, task)
        };
        let ((writes, write_task), (lookups, lookup_task)) = (create_queue(), create_queue());
        (Self { url: url.into(), writes, lookups }, async { _ = tokio::join!(write_task, lookup_task) })
    }

    pub fn is_closed(&self) -> bool {
        self.writes.writes.is_closed()
    }

    pub async fn wait_until_closed(&self) {
        self.writes.writes.closed().await;
    }
}

impl LinkQueue {
    /// The future gives `None` if the outcome is unknown, because the connection or the link has closed.
    pub fn forward_write(
        &self,
        encoder: WriteEncoder,
        queue_signal: Option<oneshot::Sender<()>>,
    ) -> impl Future<Output = Option<ForwardOutcome>> + use<> {
        let (outcome, receiver) = oneshot::channel();
        let _ = self.writes.send((encoder, Reply { outcome, queue_signal }));
        async { receiver.await.ok() }
    }

    /// Whether a further write may soon have to wait for the commit of earlier ones.
    pub fn is_congested(&self) -> bool {
        self.requests.available_permits() < MAX_REQUEST_COUNT / 2
    }
}

async fn send_batches(
    http: reqwest::Client,
    url: String,
    origin: ProducerId,
    mut queue: mpsc::UnboundedReceiver<(WriteEncoder, Reply)>,
    permits: Arc<Semaphore>,
) {
    let mut requests = JoinSet::new();
    while let Some(first_write) = queue.recv().await {
        let permit = permits.clone().acquire_owned().await;
        while requests.try_join_next().is_some() {}
        let (mut batch, mut replies) = (encode_value(&origin), Vec::new());
        let writes = std::iter::once(first_write).chain(std::iter::from_fn(|| queue.try_recv().ok()));
        for (encode_write, reply) in writes.filter(|(_, reply)| !reply.outcome.is_closed()) {
            encode_write(&mut batch);
            replies.push(Some(reply));
            if batch.len() >= TARGET_BATCH_BYTES {
                break;
            }
        }
        let (is_full, request) = (batch.len() >= TARGET_BATCH_BYTES, http.post(&url).body(batch));
        requests.spawn(async move {
            if let Err(error) = receive_outcomes(request, replies).await {
                tracing::debug!(
                    "the holder of the write lease did not answer every forwarded write: {error:#}"
                );
            }
            drop(permit);
        });
        if !is_full {
            tokio::time::sleep(REQUEST_INTERVAL).await;
        }
    }
}

async fn receive_outcomes(
    request: reqwest::RequestBuilder,
    mut replies: Vec<Option<Reply>>,
) -> anyhow::Result<()> {
    let (mut response, mut buffer) = (request.send().await?.error_for_status()?, Vec::new());
    while let Some(chunk) = response.chunk().await? {
        buffer.extend_from_slice(&chunk);
        let line_bytes = memchr::memrchr(b'\n', &buffer).map_or(0, |index| index + 1);
        for line in serde_json::Deserializer::from_slice(&buffer[..line_bytes]).into_iter() {
            let (index, outcome): (usize, ForwardOutcome) = line?;
            let Some(reply) = replies.get_mut(index) else { continue };
            // The receivers may be gone.
            match outcome {
                ForwardOutcome::Queued => {
                    let _ = reply
                        .as_mut()
                        .and_then(|reply| reply.queue_signal.take())
                        .map(|signal| signal.send(()));
                }
                outcome => _ = reply.take().map(|reply| reply.outcome.send(outcome)),
            }
        }
        buffer.drain(..line_bytes);
    }
    Ok(())
}
