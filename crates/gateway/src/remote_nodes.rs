//! Tells nodes on other machines what they must know before the app gets a response.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use reqwest::RequestBuilder;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::runtime::Handle;
use tokio::sync::watch;
use wildgate_api::CONTROL_TOKEN_HEADER;
use wildgate_findings::{NodeObserver, Observation, REPLICATION_PATH};
use wildgate_node::{INSTANCE_HEADER, NodeConfig, build_http_client, get_unix_time_ms};
use wildgate_types::{Height, Peer};

use crate::request_faults::RemoteSelection;

/// A gateway takes a list of `GatewayMessage` on this path, with the control token.
pub(crate) const SELECTIONS_PATH: &str = "/internal/selections";
/// A node that does not answer delays responses by this once, and not again until it has answered.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// For one node. Further messages are dropped.
const MAX_QUEUED_COUNT: usize = 4_096;
const MAX_BATCH_COUNT: usize = 256;

tokio::task_local! {
    /// Whether the request in `delay_response` has sent a message to an operator.
    static HAS_SENT_OBSERVATION: Cell<bool>;
}

/// Call it in the `should_wait` of `delay_response`.
pub(crate) fn has_sent_observation() -> bool {
    HAS_SENT_OBSERVATION.with(Cell::get)
}

/// From a gateway on another machine.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum GatewayMessage {
    Selection(RemoteSelection),
    DrawCommit { height: Height },
}

/// Counts an unchecked request if it is dropped with its observer.
struct DisconnectGuard(Option<Arc<NodeObserver>>);

impl Drop for DisconnectGuard {
    fn drop(&mut self) {
        if let Some(observer) = &self.0 {
            observer.record_observation(Observation::WriteUnchecked, get_unix_time_ms());
        }
    }
}

#[derive(Default)]
struct Outbox {
    /// A null causes a request, which omits it.
    messages: VecDeque<Arc<Value>>,
    delivered_count: usize,
    has_failed: bool,
}

/// It has no nodes on a network of one machine.
#[derive(Default)]
pub(crate) struct RemoteNodes {
    outboxes: Vec<(Peer, watch::Sender<Outbox>)>,
    message_count: AtomicU64,
}

async fn deliver_messages(request: RequestBuilder, outbox: watch::Sender<Outbox>) {
    let mut changes = outbox.subscribe();
    while changes.wait_for(|outbox| !outbox.messages.is_empty()).await.is_ok() {
        let messages = Vec::from_iter(outbox.borrow().messages.iter().take(MAX_BATCH_COUNT).cloned());
        let attempt = request.try_clone().expect("the request has no body yet");
        let attempt =
            attempt.json(&Vec::from_iter(messages.iter().map(Arc::as_ref).filter(|value| !value.is_null())));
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
        let start_outbox = |(node, address): &(Peer, String)| {
            let path = if matches!(node, Peer::Producer(_)) { SELECTIONS_PATH } else { REPLICATION_PATH };
            let mut request = http
                .post(format!("http://{address}{path}"))
                .header(INSTANCE_HEADER, &access.instance_id)
                .header(CONTROL_TOKEN_HEADER, access.control_token.as_deref().unwrap_or_default());
            if let Some(token) = &access.write_token {
                request = request.bearer_auth(token);
            }
            let outbox = watch::Sender::default();
            runtime.spawn(deliver_messages(request, outbox.clone()));
            (*node, outbox)
        };
        let outboxes = config.remote_nodes.iter().map(start_outbox).collect();
        Ok(Arc::new(Self { outboxes, message_count: AtomicU64::new(0) }))
    }

    pub fn is_empty(&self) -> bool {
        self.outboxes.is_empty()
    }

    pub fn send_message(&self, is_recipient: fn(&Peer) -> bool, message: &impl Serialize) {
        let mut value = None;
        for (node, outbox) in self.outboxes.iter().filter(|(node, _)| is_recipient(node)) {
            if matches!(node, Peer::Operator(_)) {
                let _ = HAS_SENT_OBSERVATION.try_with(|flag| flag.set(true));
            }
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
            Box::pin(self.wait_for_delivery(|_| true)).await;
        }
    }

    /// Completes once the other machines' gateways know that a draw at `height` is committed, or have failed to answer.
    pub async fn report_draw_commit(&self, height: Height) {
        let message = serde_json::json!(GatewayMessage::DrawCommit { height });
        self.exchange_message(|node| matches!(node, Peer::Producer(_)), message).await;
    }

    /// Completes once each node has answered or failed to, so that the next `flush_messages` waits for no silent one.
    pub async fn probe_nodes(&self) {
        self.exchange_message(|_| true, Value::Null).await;
    }

    /// Only the caller waits for `message`, and a node that has failed does not get it.
    async fn exchange_message(&self, is_recipient: fn(&Peer) -> bool, message: Value) {
        let message = Arc::new(message);
        for (_, outbox) in self.outboxes.iter().filter(|(node, _)| is_recipient(node)) {
            outbox.send_if_modified(|outbox| {
                let is_sent = !outbox.has_failed
                    && outbox.messages.len() < MAX_QUEUED_COUNT
                    && !outbox.messages.contains(&message);
                outbox.messages.extend(is_sent.then(|| message.clone()));
                is_sent
            });
        }
        self.wait_for_delivery(is_recipient).await;
    }

    /// Flushes the messages that were sent during `answer`, if `should_wait` holds for its response. If that response
    /// has resolved a lost write and its client disconnects meanwhile, `observer` counts an unchecked request.
    pub fn delay_response<T>(
        self: Arc<Self>,
        answer: impl Future<Output = T>,
        should_wait: impl FnOnce(&T) -> bool,
        observer: Arc<NodeObserver>,
    ) -> impl Future<Output = T> {
        let message_count = self.count_messages();
        let delayed_answer = answer.then(async move |response| {
            if should_wait(&response) {
                let mut guard = DisconnectGuard(has_sent_observation().then_some(observer));
                self.flush_messages(message_count).await;
                guard.0.take();
            }
            response
        });
        HAS_SENT_OBSERVATION.scope(Cell::new(false), delayed_answer)
    }

    async fn wait_for_delivery(&self, is_recipient: fn(&Peer) -> bool) {
        let wait_for_outbox = async |outbox: &watch::Sender<Outbox>| {
            let mut queued_count = None;
            let is_delivered = |outbox: &Outbox| {
                let queued_count =
                    *queued_count.get_or_insert(outbox.delivered_count + outbox.messages.len());
                outbox.has_failed || outbox.delivered_count >= queued_count
            };
            let _ = outbox.subscribe().wait_for(is_delivered).await;
        };
        let outboxes = self.outboxes.iter().filter(|(node, _)| is_recipient(node));
        let waits = Vec::from_iter(outboxes.map(|(_, outbox)| wait_for_outbox(outbox)));
        let _ = tokio::time::timeout(DELIVERY_TIMEOUT, futures::future::join_all(waits)).await;
    }
}
