//! Gets a payload, or an excerpt of its records, from a gateway's copy, for a reader of a validator.
//!
//! That takes one request, whereas shards take one to a quarter of the validators.

use std::ops::Range;

use wildgate_types::{Blob, Height, Message, ProducerId};

use crate::RequestTransport;
use crate::producer_requests::ProducerRequests;

/// The gateway that copies the payloads of all writers.
const FIRST_GATEWAY: ProducerId = ProducerId(0);

pub struct CopyFetcher {
    requests: ProducerRequests<Blob>,
    gateway_count: u16,
}

impl CopyFetcher {
    pub fn new(transport: impl RequestTransport, gateway_count: u16) -> Self {
        Self { requests: ProducerRequests::new(transport), gateway_count }
    }

    /// Never blocks. Drops a response that is not awaited.
    pub fn handle_response(&self, sender: ProducerId, request_id: u64, payload: Blob) {
        self.requests.handle_response(sender, request_id, payload);
    }

    /// Asks the batch's `writer` and then the first gateway, until `verify` accepts a response. An embedded client is
    /// not asked: it could serve the records of a batch whose shards it has encoded wrongly.
    pub async fn fetch_copy<T, Verification: Future<Output = Option<T>>>(
        &self,
        writer: ProducerId,
        (height, batch_index): (Height, u32),
        excerpt: Option<Range<u32>>,
        verify: impl Fn(Blob) -> Verification,
    ) -> Option<T> {
        let mut producers = vec![writer, FIRST_GATEWAY];
        producers.dedup();
        producers.retain(|producer| producer.0 < self.gateway_count);
        for producer in producers.into_iter().filter(|&producer| self.requests.is_candidate(producer)) {
            let excerpt = excerpt.clone();
            let build_request =
                |request_id| Message::PayloadRequest { request_id, height, batch_index, excerpt };
            let verified = match self.requests.send_request(producer, build_request).await {
                Some(payload) if payload.is_empty() => continue,
                Some(payload) => verify(payload).await,
                None => None,
            };
            match verified {
                Some(_) => return verified,
                None => self.requests.exclude_producer(producer),
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;
    use wildgate_types::Peer;

    use super::*;

    const WRITER: ProducerId = ProducerId(3);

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
    async fn list_asked_producers(gateway_count: u16, writer_answer: Option<&[u8]>) -> Vec<ProducerId> {
        let (sender, mut requests) = mpsc::unbounded_channel();
        let (fetcher, mut asked) = (CopyFetcher::new(MockTransport(sender), gateway_count), Vec::new());
        let serve_requests = async {
            while let Some((Peer::Producer(producer), Message::PayloadRequest { request_id, .. })) =
                requests.recv().await
            {
                asked.push(producer);
                if let Some(answer) = if producer == WRITER { writer_answer } else { Some(&b"valid"[..]) } {
                    fetcher.handle_response(producer, request_id, answer.to_vec().into());
                }
            }
        };
        let fetch_twice = async {
            for _ in 0..2 {
                let verify = async |payload: Blob| (&payload[..] == b"valid").then_some(());
                fetcher.fetch_copy(WRITER, (Height(1), 0), None, verify).await.unwrap();
            }
        };
        tokio::select! {
            () = serve_requests => unreachable!("every request is for a payload"),
            () = fetch_twice => asked,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn writer_is_asked_first_and_excluded_only_if_it_is_silent_or_wrong() {
        assert_eq!(list_asked_producers(4, Some(b"valid")).await, [WRITER, WRITER]);
        assert_eq!(list_asked_producers(4, Some(b"")).await, [WRITER, FIRST_GATEWAY, WRITER, FIRST_GATEWAY]);
        for answer in [Some(&b"forged"[..]), None] {
            assert_eq!(list_asked_producers(4, answer).await, [WRITER, FIRST_GATEWAY, FIRST_GATEWAY]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn embedded_client_is_not_asked_for_its_batch() {
        assert_eq!(list_asked_producers(3, Some(b"valid")).await, [FIRST_GATEWAY, FIRST_GATEWAY]);
    }
}
