//! A validator's requests to the producers that store payloads, and the exclusion of those that fail them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use wildgate_types::{Message, Peer, ProducerId};

use crate::RequestTransport;

/// Long, because the producer answers at a low priority, and the alternative costs the machine far more.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1_500);
/// Starts when the timeout is noticed. A validator that was paused has not read its sockets by then.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_millis(500);
/// For a producer that is known to be running.
pub(crate) const EXTENDED_TIMEOUT: Duration = Duration::from_secs(10);
const EXCLUSION_DURATION: Duration = Duration::from_secs(8);

struct RequestState<Response> {
    last_request_id: u64,
    awaited: BTreeMap<(ProducerId, u64), oneshot::Sender<Response>>,
    excluded_until: BTreeMap<ProducerId, Instant>,
}

pub(crate) struct ProducerRequests<Response> {
    transport: Box<dyn RequestTransport>,
    state: Mutex<RequestState<Response>>,
}

impl<Response> ProducerRequests<Response> {
    pub fn new(transport: impl RequestTransport) -> Self {
        let state =
            RequestState { last_request_id: 0, awaited: BTreeMap::new(), excluded_until: BTreeMap::new() };
        Self { transport: Box::new(transport), state: Mutex::new(state) }
    }

    /// Never blocks. Drops a response that is not awaited.
    pub fn handle_response(&self, sender: ProducerId, request_id: u64, response: Response) {
        if let Some(channel) = self.state.lock().awaited.remove(&(sender, request_id)) {
            _ = channel.send(response);
        }
    }

    pub fn is_candidate(&self, producer: ProducerId) -> bool {
        self.transport.is_connected(Peer::Producer(producer))
            && self.state.lock().excluded_until.get(&producer).is_none_or(|&time| time <= Instant::now())
    }

    /// For a producer whose response was late or invalid.
    pub fn exclude_producer(&self, producer: ProducerId) {
        let timeout = RESPONSE_TIMEOUT + GRACE_PERIOD;
        tracing::warn!("producer {producer} sent invalid data, or none within {timeout:?}");
        self.state.lock().excluded_until.insert(producer, Instant::now() + EXCLUSION_DURATION);
    }

    /// `build_request` gets the request id. Returns `None` after a timeout at which no message from `producer` is arriving.
    /// That is `EXTENDED_TIMEOUT` if `is_running`.
    pub async fn send_request(
        &self,
        producer: ProducerId,
        build_request: impl FnOnce(u64) -> Message,
        is_running: impl Fn() -> bool,
    ) -> Option<Response> {
        let (channel, mut response) = oneshot::channel();
        let request_id = {
            let mut state = self.state.lock();
            state.last_request_id += 1;
            let request_id = state.last_request_id;
            state.awaited.retain(|_, channel| !channel.is_closed());
            state.awaited.insert((producer, request_id), channel);
            request_id
        };
        self.transport.send_request(Peer::Producer(producer), &build_request(request_id));
        let start_time = Instant::now();
        loop {
            match timeout(RESPONSE_TIMEOUT, &mut response).await {
                Ok(result) => return result.ok(),
                Err(_) if self.transport.is_receiving(Peer::Producer(producer)) => {}
                Err(_) => match timeout(GRACE_PERIOD, &mut response).await {
                    Err(_) if is_running() && start_time.elapsed() < EXTENDED_TIMEOUT => {}
                    result => return result.ok()?.ok(),
                },
            }
        }
    }
}
