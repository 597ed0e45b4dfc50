//! Tells the gateways of other machines of a selection before the app gets its response.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use reqwest::RequestBuilder;
use serde::Serialize;
use serde_json::Value;
use tokio::runtime::Handle;
use tokio::sync::watch;
use wildgate_api::CONTROL_TOKEN_HEADER;
use wildgate_node::{INSTANCE_HEADER, NodeConfig, build_http_client};
use wildgate_types::Peer;

/// A gateway takes a list of `RemoteSelection` on this path, with the control token.
pub(crate) const SELECTIONS_PATH: &str = "/internal/selections";
/// A node that does not answer delays responses by this once, and not again until it has answered.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// For one node. Further messages are dropped.
const MAX_QUEUED_COUNT: usize = 4_096;
const MAX_BATCH_COUNT: usize = 256;

#[derive(Default)]
struct Outbox {
    messages: VecDeque<Arc<Value>>,
    delivered_count: usize,
    has_failed: bool,
}

/// It has no nodes on a network of one machine.
#[derive(Default)]
pub(crate) struct RemoteNodes {
    outboxes: Vec<watch::Sender<Outbox>>,
    message_count: AtomicU64,
}

async fn deliver_messages(request: RequestBuilder, outbox: watch::Sender<Outbox>) {
    let mut changes = outbox.subscribe();
    while changes.wait_for(|outbox| !outbox.messages.is_empty()).await.is_ok() {
        let messages = Vec::from_iter(outbox.borrow().messages.iter().take(MAX_BATCH_COUNT).cloned());
        let attempt = request.try_clone().expect("the request has no body yet");
        let attempt = attempt.json(&Vec::from_iter(messages.iter().map(Arc::as_ref)));
        let result = attempt.send().await.and_then(reqwest::Response::error_for_status);
        outbox.send_modify(|outbox| {
            outbox.has_failed = result.is_err();
            if result.is_ok() {
                outbox.delivered_count += outbox.messages.drain(..messages.len()).count();
            }
        });
        if let Err(error) = result {
            tracing::debug!(%error, "a node on another machine did not take {} messages", messages.len());
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

impl RemoteNodes {
    pub fn start_delivery(config: &NodeConfig, runtime: &Handle) -> reqwest::Result<Arc<Self>> {
        let (http, access) = (build_http_client().timeout(DELIVERY_TIMEOUT).build()?, &config.http_access);
        let start_outbox = |(_, address): &(Peer, String)| {
            let mut request = http
                .post(format!("http://{address}{SELECTIONS_PATH}"))
                .header(INSTANCE_HEADER, &access.instance_id)
                .header(CONTROL_TOKEN_HEADER, access.control_token.as_deref().unwrap_or_default());
            if let Some(token) = &access.write_token {
                request = request.bearer_auth(token);
            }
            let outbox = watch::Sender::default();
            runtime.spawn(deliver_messages(request, outbox.clone()));
            outbox
        };
        let outboxes = config
            .remote_nodes
            .iter()
            .filter(|(node, _)| matches!(node, Peer::Producer(_)))
            .map(start_outbox)
            .collect();
        Ok(Arc::new(Self { outboxes, message_count: AtomicU64::new(0) }))
    }

    pub fn is_empty(&self) -> bool {
        self.outboxes.is_empty()
    }

    pub fn send_message(&self, message: &impl Serialize) {
        let mut value = None;
        for outbox in &self.outboxes {
            let value = value.get_or_insert_with(|| Arc::new(serde_json::json!(message)));
            outbox.send_modify(|outbox| {
                outbox.messages.extend((outbox.messages.len() < MAX_QUEUED_COUNT).then(|| value.clone()))
            });
            self.message_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn count_messages(&self) -> u64 {
        self.message_count.load(Ordering::Relaxed)
    }

    /// Completes once the nodes have the messages that followed the first `message_count`, or have failed to take them.
    pub async fn flush_messages(&self, message_count: u64) {
        if self.count_messages() != message_count {
            // Boxed, because every connection reserves space for this future.
            Box::pin(self.wait_for_delivery()).await;
        }
    }

    async fn wait_for_delivery(&self) {
        let wait_for_outbox = async |outbox: &watch::Sender<Outbox>| {
            let mut queued_count = None;
            let is_delivered = |outbox: &Outbox| {
                let queued_count =
                    *queued_count.get_or_insert(outbox.delivered_count + outbox.messages.len());
                outbox.has_failed || outbox.delivered_count >= queued_count
            };
            let _ = outbox.subscribe().wait_for(is_delivered).await;
        };
        let waits = Vec::from_iter(self.outboxes.iter().map(wait_for_outbox));
        let _ = tokio::time::timeout(DELIVERY_TIMEOUT, futures::future::join_all(waits)).await;
    }
}
