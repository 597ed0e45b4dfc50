//! The state that a transport's handle, its poller and its tasks share.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use wildgate_node::NodeFaults;
use wildgate_types::Peer;

use crate::handshake::Credentials;
use crate::link::Link;
use crate::link_table::LinkTable;
use crate::poller::Notice;

pub(crate) struct Endpoint {
    pub credentials: Credentials,
    pub links: LinkTable,
    /// Whether validators connect to each other ahead of need.
    pub has_mesh: bool,
    pub faults: watch::Receiver<NodeFaults>,
    pub notices: mpsc::Sender<Notice>,
    pub waker: mio::Waker,
    pub runtime: Handle,
    pub shutdown: CancellationToken,
}

impl Endpoint {
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> tokio::task::AbortHandle {
        // Without the box, the wrapping futures reserve space for three copies of `task`.
        self.runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(Box::pin(task))).abort_handle()
    }

    pub async fn send_notice(&self, notice: Notice) {
        if self.notices.send(notice).await.is_ok() {
            self.wake_poller();
        }
    }

    pub fn wake_poller(&self) {
        self.waker.wake().expect("the waker's descriptor is open");
    }

    /// Writes the frames of `link` that a delay fault holds back, each at its time.
    pub fn ensure_release_timer(self: &Arc<Self>, link: &Link) {
        if link.claim_release_timer() {
            let (endpoint, peer) = (self.clone(), link.peer);
            self.spawn_task(async move {
                while let Some(time) = endpoint.links[peer].release_frames() {
                    tokio::time::sleep_until(time.into()).await;
                }
            });
        }
    }

    /// The delay that the link faults add to a message for `peer`; `None` if they drop it.
    pub fn sample_delay(&self, peer: Peer) -> Option<Duration> {
        let faults = &self.faults.borrow().links;
        if matches!(peer, Peer::Validator(index) if faults.blocked_validators.contains(&index)) {
            return None;
        }
        let delay =
            faults.delay.map(|fault| fault.delay.saturating_add(fault.jitter.mul_f64(rand::random())));
        Some(delay.unwrap_or_default())
    }
}
