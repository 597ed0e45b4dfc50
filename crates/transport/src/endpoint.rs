//! The state that a transport's handle and its tasks share.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use wildgate_node::NodeFaults;
use wildgate_types::Peer;

use crate::event::Event;
use crate::handshake::Credentials;
use crate::link::Link;

pub(crate) struct Endpoint {
    pub credentials: Credentials,
    pub links: BTreeMap<Peer, Link>,
    /// Whether validators connect to each other ahead of need.
    pub has_mesh: bool,
    pub faults: watch::Receiver<NodeFaults>,
    pub events: mpsc::Sender<Event>,
    pub runtime: Handle,
    pub shutdown: CancellationToken,
}

impl Endpoint {
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> tokio::task::AbortHandle {
        // Without the box, the wrapping futures reserve space for three copies of `task`.
        self.runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(Box::pin(task))).abort_handle()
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
