//! The state that a transport's handle, its poller and its tasks share.

use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Instant;

use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio_util::sync::CancellationToken;
use wildgate_directives::NodeFaults;

use crate::dial_window::DialWindow;
use crate::error::ConnectionError;
use crate::handshake::Credentials;
use crate::link::{Direction, Link};
use crate::link_table::LinkTable;
use crate::poller::Notice;

pub(crate) struct Endpoint {
    pub credentials: Credentials,
    pub links: LinkTable,
    /// Whether validators connect to each other ahead of need.
    pub has_mesh: bool,
    pub dial_window: DialWindow,
    /// The origin of the rate limits' clock.
    pub start_time: Instant,
    pub throttle_count: AtomicU64,
    /// The committed blocks that the poller has not yet credited.
    pub new_block_count: AtomicU32,
    pub faults: watch::Receiver<NodeFaults>,
    /// Signals that delayed frames may be due earlier.
    pub delay_change: Notify,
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

    /// Waits until the rate limit allows a key exchange on `link`.
    pub async fn wait_for_handshake_budget(
        &self,
        link: &Link,
        direction: Direction,
    ) -> Result<(), ConnectionError> {
        let wait = link.reserve_handshake(direction, self.start_time.elapsed());
        let wait = wait.ok_or(ConnectionError::HandshakeRate(link.peer))?;
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        Ok(())
    }

    pub fn wake_poller(&self) {
        self.waker.wake().expect("the waker's descriptor is open");
    }
}
