//! Gets a payload, or an excerpt of its records, from a gateway's copy, for a reader of a validator.
//!
//! That takes one request, whereas shards take one to a quarter of the validators.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use wildgate_types::{Blob, Height, Message, ProducerId};

use crate::RequestTransport;
use crate::producer_requests::{EXTENDED_TIMEOUT, ProducerRequests};

/// The gateway that copies the payloads of all producers.
const FIRST_GATEWAY: ProducerId = ProducerId(0);

/// A gateway is running, but has not answered. A fetch of shards would add many times the load, so the read must fail.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("gateway {0} is overloaded, and has not sent the records within {EXTENDED_TIMEOUT:?}")]
pub struct GatewayOverload(ProducerId);

pub struct CopyFetcher {
    requests: ProducerRequests<Blob>,
    /// By gateway: the messages that this validator has received from it.
    message_counts: Vec<AtomicU64>,
}

impl CopyFetcher {
    pub fn new(transport: impl RequestTransport, gateway_count: u16) -> Self {
        Self {
            requests: ProducerRequests::new(transport),
            message_counts: (0..gateway_count).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    /// Call it for each message from a producer. It shows that a late gateway is running.
    pub fn record_message(&self, sender: ProducerId) {
        if let Some(count) = self.message_counts.get(sender.to_usize()) {
            count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Never blocks. Drops a response that is not awaited.
    pub fn handle_response(&self, sender: ProducerId, request_id: u64, payload: Blob) {
        self.requests.handle_response(sender, request_id, payload);
    }

    /// Asks the batch's `origin` and then the first gateway, until `verify` accepts a response. An embedded client is
    /// not asked: it could serve the records of a batch whose shards it has encoded wrongly.
    pub async fn fetch_copy<T, Verification: Future<Output = Option<T>>>(
        &self,
        origin: ProducerId,
        (height, batch_index): (Height, u32),
        excerpt: Option<Range<u32>>,
        verify: impl Fn(Blob) -> Verification,
    ) -> Result<Option<T>, GatewayOverload> {
        let mut producers = vec![origin, FIRST_GATEWAY];
        producers.dedup();
        producers.retain(|producer| producer.to_usize() < self.message_counts.len());
        for producer in producers.into_iter().filter(|&producer| self.requests.is_candidate(producer)) {
            let excerpt = excerpt.clone();
            let build_request =
                |request_id| Message::PayloadRequest { request_id, height, batch_index, excerpt };
            let read_count = || self.message_counts[producer.to_usize()].load(Ordering::Relaxed);
            let initial_count = read_count();
            let is_running = || read_count() > initial_count;
            let verified = match self.requests.send_request(producer, build_request, is_running).await {
                Some(payload) if payload.is_empty() => continue,
                Some(payload) => verify(payload).await,
                None if is_running() => return Err(GatewayOverload(producer)),
                None => None,
            };
            match verified {
                Some(_) => return Ok(verified),
                None => self.requests.exclude_producer(producer),
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;
    use wildgate_types::Peer;

    use super::*;

    const ORIGIN: ProducerId = ProducerId(3);

    struct MockTransport(mpsc::UnboundedSender<(Peer, Message)>);

    impl RequestTransport for MockTransport {
        fn send_request(&self, peer: Peer, request: &Message) {
            self.0.send((peer, request.clone())).unwrap();
        }

        fn is_receiving(&self, _peer: Peer) -> bool {
            false
        }

        fn is_connected(&self, _: Peer) -> bool {
            true
        }
    }

    /// Fetches twice. Returns the producers that were asked; the first gateway always has the valid payload.
    async fn list_asked_producers(gateway_count: u16, origin_answer: Option<&[u8]>) -> Vec<ProducerId> {
        let (sender, mut requests) = mpsc::unbounded_channel();
        let (fetcher, mut asked) = (CopyFetcher::new(MockTransport(sender), gateway_count), Vec::new());
        let serve_requests = async {
            while let Some((Peer::Producer(producer), Message::PayloadRequest { request_id, .. })) =
                requests.recv().await
            {
                asked.push(producer);
                if let Some(answer) = if producer == ORIGIN { origin_answer } else { Some(&b"valid"[..]) } {
                    fetcher.handle_response(producer, request_id, answer.to_vec().into());
                }
            }
        };
        let fetch_twice = async {
            for _ in 0..2 {
                let verify = async |payload: Blob| (&payload[..] == b"valid").then_some(());
                fetcher.fetch_copy(ORIGIN, (Height(1), 0), None, verify).await.unwrap().unwrap();
            }
        };
        tokio::select! {
            () = serve_requests => unreachable!("every request is for a payload"),
            () = fetch_twice => asked,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn origin_is_asked_first_and_excluded_only_if_it_is_silent_or_wrong() {
        assert_eq!(list_asked_producers(4, Some(b"valid")).await, [ORIGIN, ORIGIN]);
        assert_eq!(list_asked_producers(4, Some(b"")).await, [ORIGIN, FIRST_GATEWAY, ORIGIN, FIRST_GATEWAY]);
        for answer in [Some(&b"forged"[..]), None] {
            assert_eq!(list_asked_producers(4, answer).await, [ORIGIN, FIRST_GATEWAY, FIRST_GATEWAY]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn late_gateway_is_awaited_longer_if_it_sends_other_messages() {
        for (is_running, delay_s, expected) in
            [(false, 5, Ok(None)), (true, 5, Ok(Some(()))), (true, 20, Err(GatewayOverload(FIRST_GATEWAY)))]
        {
            let (sender, _requests) = mpsc::unbounded_channel();
            let fetcher = CopyFetcher::new(MockTransport(sender), 1);
            let answer_late = async {
                if is_running {
                    fetcher.record_message(FIRST_GATEWAY);
                }
                tokio::time::sleep(std::time::Duration::from_secs(delay_s)).await;
                fetcher.handle_response(FIRST_GATEWAY, 1, b"valid".to_vec().into());
            };
            let fetch = fetcher.fetch_copy(FIRST_GATEWAY, (Height(1), 0), None, async |_| Some(()));
            assert_eq!(tokio::join!(fetch, answer_late).0, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn embedded_client_is_not_asked_for_its_batch() {
        assert_eq!(list_asked_producers(3, Some(b"valid")).await, [FIRST_GATEWAY, FIRST_GATEWAY]);
    }
}
