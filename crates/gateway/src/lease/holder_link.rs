//! Sends writes to the holder of one tenure. Concurrent writes share a request, so their number is not limited by connections.

use std::sync::Arc;
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::task::JoinSet;
use wildgate_api::CONTROL_TOKEN_HEADER;
use wildgate_node::{HttpAccess, INSTANCE_HEADER, build_http_client};
use wildgate_types::ProducerId;

use super::forwarded_writes::{
    ForwardOutcome, ForwardedBatch, ForwardedWrite, TARGET_BATCH_BYTES, WRITES_PATH,
};

/// The least time between two requests.
const REQUEST_INTERVAL: Duration = Duration::from_millis(1);
/// Each has a connection until its writes are committed. Further writes wait in the link's queue.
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

struct QueuedWrite {
    write: ForwardedWrite,
    reply: oneshot::Sender<ForwardOutcome>,
    /// The write's share of the limit on forwarded bytes, which also bounds the queue.
    _permit: Arc<OwnedSemaphorePermit>,
}

#[derive(Clone)]
pub(super) struct HolderLink {
    pub url: Arc<str>,
    queue: mpsc::UnboundedSender<QueuedWrite>,
}

impl HolderLink {
    /// The link closes when the returned future is dropped.
    pub fn create_link(
        http: reqwest::Client,
        url: &str,
        origin: ProducerId,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        let (queue, writes) = mpsc::unbounded_channel();
        (Self { url: url.into(), queue }, send_batches(http, format!("{url}{WRITES_PATH}"), origin, writes))
    }

    /// `None` if the outcome is unknown, because the connection or the link has closed.
    pub async fn forward_write(
        &self,
        write: ForwardedWrite,
        permit: Arc<OwnedSemaphorePermit>,
    ) -> Option<ForwardOutcome> {
        let (reply, outcome) = oneshot::channel();
        self.queue.send(QueuedWrite { write, reply, _permit: permit }).ok()?;
        outcome.await.ok()
    }

    pub fn is_closed(&self) -> bool {
        self.queue.is_closed()
    }

    pub async fn wait_until_closed(&self) {
        self.queue.closed().await;
    }
}

async fn send_batches(
    http: reqwest::Client,
    url: String,
    origin: ProducerId,
    mut queue: mpsc::UnboundedReceiver<QueuedWrite>,
) {
    let mut requests = JoinSet::new();
    while let Some(first_write) = queue.recv().await {
        while requests.try_join_next().is_some() {}
        if requests.len() >= MAX_REQUEST_COUNT {
            requests.join_next().await;
        }
        let (mut batch, mut replies, mut byte_count) =
            (ForwardedBatch { origin, writes: Vec::new() }, Vec::new(), 0);
        let writes = std::iter::once(first_write).chain(std::iter::from_fn(|| queue.try_recv().ok()));
        for QueuedWrite { write, reply, _permit } in writes.filter(|queued| !queued.reply.is_closed()) {
            byte_count += borsh::object_length(&write).expect("a request has fewer than 2^32 records");
            batch.writes.push(write);
            replies.push(Some(reply));
            if byte_count >= TARGET_BATCH_BYTES {
                break;
            }
        }
        let request =
            http.post(&url).body(borsh::to_vec(&batch).expect("a batch has fewer than 2^32 writes"));
        requests.spawn(async move {
            if let Err(error) = receive_outcomes(request, replies).await {
                tracing::debug!(
                    "the holder of the write lease did not answer every forwarded write: {error:#}"
                );
            }
        });
        if byte_count < TARGET_BATCH_BYTES {
            tokio::time::sleep(REQUEST_INTERVAL).await;
        }
    }
}

async fn receive_outcomes(
    request: reqwest::RequestBuilder,
    mut replies: Vec<Option<oneshot::Sender<ForwardOutcome>>>,
) -> anyhow::Result<()> {
    let (mut response, mut buffer) = (request.send().await?.error_for_status()?, Vec::new());
    while let Some(chunk) = response.chunk().await? {
        buffer.extend_from_slice(&chunk);
        let line_bytes = memchr::memrchr(b'\n', &buffer).map_or(0, |index| index + 1);
        for line in serde_json::Deserializer::from_slice(&buffer[..line_bytes]).into_iter() {
            let (index, outcome): (usize, ForwardOutcome) = line?;
            if let Some(reply) = replies.get_mut(index).and_then(Option::take) {
                // The app may have disconnected.
                let _ = reply.send(outcome);
            }
        }
        buffer.drain(..line_bytes);
    }
    Ok(())
}
