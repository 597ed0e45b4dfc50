//! Runs a [`Poller`] inside a Tokio runtime.

use std::io;
use std::time::Duration;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;

use crate::event::{EventReceiver, TransportEvent};
use crate::poller::Poller;

const MAX_QUEUED_EVENT_COUNT: usize = 32;

pub struct AsyncPoller(AsyncFd<Poller>);

impl AsyncPoller {
    #[allow(unsafe_code, reason = "Tokio has no safe registration")]
    pub fn new(poller: Poller) -> io::Result<Self> {
        // SAFETY: `poller` owns its descriptor, and nothing in this module replaces it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(poller, Interest::READABLE) }?))
    }

    pub fn into_poller(self) -> Poller {
        self.0.into_inner()
    }

    /// Cancel-safe.
    pub async fn receive_event(&mut self) -> io::Result<TransportEvent> {
        loop {
            let poller = self.0.get_mut();
            if let Some(event) = poller.take_event() {
                return Ok(event);
            }
            if poller.has_input() {
                poller.poll_sockets(Duration::ZERO)?;
                tokio::task::coop::consume_budget().await;
            } else {
                self.wait_for_readiness().await?;
            }
        }
    }

    async fn wait_for_readiness(&mut self) -> io::Result<()> {
        match self.0.get_ref().get_retry_delay() {
            None => self.0.readable().await?.clear_ready(),
            Some(delay) => {
                if let Ok(readiness) = tokio::time::timeout(delay, self.0.readable()).await {
                    readiness?.clear_ready();
                }
            }
        }
        self.0.get_mut().poll_sockets(Duration::ZERO)
    }

    /// The task that passes all events to the receiver. It ends when that is dropped.
    pub(crate) fn create_forwarder(mut self) -> (impl Future<Output = ()>, EventReceiver) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_EVENT_COUNT);
        let task = async move {
            if let Err(error) = self.forward_events(&sender).await {
                tracing::error!("cannot poll the peer connections: {error}");
            }
        };
        (task, receiver)
    }

    async fn forward_events(&mut self, sender: &mpsc::Sender<TransportEvent>) -> io::Result<()> {
        loop {
            // Queued frames are written even while the receiver takes no events.
            tokio::select! {
                biased;
                permit = sender.reserve() => match permit {
                    Ok(permit) => permit.send(self.receive_event().await?),
                    Err(_) => return Ok(()),
                },
                result = self.wait_for_readiness() => result?,
            }
        }
    }
}
