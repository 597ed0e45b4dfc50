//! The validator's part in checkpoints: it joins from its peers', serves its own, and lets its log be sealed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::Notify;
use wildgate_adversary::HistoryForger;
use wildgate_checkpoint::{HistoryFetcher, JoinState, MaintainedLog, build_reply};
use wildgate_storage::{Log, LogReader, SharedLog, StorageError};
use wildgate_transport::{AsyncPoller, Transport, TransportEvent};
use wildgate_types::{HistoryQuery, HistoryReply, Message, Peer};

use crate::Validator;

/// The requests that the driver has passed to the main thread.
#[derive(Default)]
pub(crate) struct HistoryRequests {
    /// In order of arrival, with only the latest request of each peer.
    queue: Mutex<VecDeque<(Peer, u64, HistoryQuery)>>,
    arrival: Notify,
    pub forger: Mutex<Option<HistoryForger>>,
}

impl HistoryRequests {
    pub fn push_request(&self, peer: Peer, request_id: u64, query: HistoryQuery) {
        let mut queue = self.queue.lock();
        queue.retain(|(sender, ..)| *sender != peer);
        queue.push_back((peer, request_id, query));
        self.arrival.notify_one();
    }
}

/// Takes at most half of the main thread's time, however many requests arrive.
pub(crate) async fn serve_history(validator: Arc<Validator>) {
    let Validator { history_requests: requests, committee, reader, transport, .. } = &*validator;
    loop {
        let Some((peer, request_id, query)) = requests.queue.lock().pop_front() else {
            requests.arrival.notified().await;
            continue;
        };
        let (start_time, forger) = (Instant::now(), requests.forger.lock().clone());
        let mut reply = Some(build_reply(committee, reader, query));
        if let Some(forger) = forger {
            let read_part = |height, index| reader.read_checkpoint_part(height, index);
            reply = reply.and_then(|reply| forger.edit_reply(request_id, reply, read_part));
        }
        if let Some(reply) = reply {
            transport.send(peer, &Message::HistoryResponse { request_id, reply });
        }
        tokio::time::sleep(start_time.elapsed()).await;
    }
}

/// Runs before the state machine exists. That gets the connections from `early_events`, and tolerates lost messages.
pub(crate) async fn join_network(
    fetch_state: impl Future<Output = Option<JoinState>>,
    fetcher: &HistoryFetcher,
    transport: &Transport,
    poller: &mut AsyncPoller,
    early_events: &mut Vec<TransportEvent>,
) -> std::io::Result<Option<JoinState>> {
    let mut state = std::pin::pin!(fetch_state);
    loop {
        let event = tokio::select! {
            state = &mut state => return Ok(state),
            event = poller.receive_event() => event?,
        };
        match event {
            TransportEvent::Message(sender, Message::HistoryResponse { request_id, reply }) => {
                fetcher.handle_response(sender, request_id, reply)
            }
            // Validators that were wiped together would otherwise wait for each other.
            TransportEvent::Message(peer, Message::HistoryRequest { request_id, .. }) => {
                let reply = HistoryReply::CheckpointIds(Vec::new());
                transport.send(peer, &Message::HistoryResponse { request_id, reply });
            }
            TransportEvent::Message(..) => {}
            TransportEvent::Connected(peer) | TransportEvent::Disconnected(peer) => {
                early_events.retain(|earlier| {
                    !matches!(earlier, TransportEvent::Connected(other) | TransportEvent::Disconnected(other) if *other == peer)
                });
                early_events.push(event);
            }
        }
    }
}

impl SharedLog for Validator {
    fn with_log<T>(&self, operation: impl FnOnce(&mut Log) -> T) -> Result<T, StorageError> {
        self.log.with_log(operation)
    }
}

impl MaintainedLog for Validator {
    fn get_reader(&self) -> Option<LogReader> {
        Some(self.reader.clone())
    }

    fn request_repair(&self) {
        self.repair.request_repair();
    }
}
