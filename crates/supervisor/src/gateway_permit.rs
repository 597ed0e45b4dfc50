//! Lets a gateway process fence only while a majority confirms that no other machine has adopted the gateway.
//!
//! A fence takes the writes away from every other process with the same key. One from the former machine of an
//! adopted gateway would leave no gateway, because that machine stops its process once it learns of the adoption.

use std::time::Duration;

use wildgate_control::plan::Adoption;
use wildgate_control::state::ProcessState;
use wildgate_node::SUPERSESSION_COUNTER;
use wildgate_types::Peer;

use crate::Supervisor;
use crate::node::NodeStatus;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct GatewayPermit {
    is_granted: bool,
    /// The gateway should run, and its process has not been ready yet.
    is_needed: bool,
    supersession_count: u64,
    /// The adoption after which a superseded process has been restarted.
    restarted_adoption: Option<Adoption>,
}

impl GatewayPermit {
    /// Returns whether the process may run. After each `adoption` a superseded process is restarted once: a machine
    /// that was paused during its fence cannot notice the loss of its majority in time.
    pub fn update_permit(
        &mut self,
        should_run: bool,
        status: &NodeStatus,
        adoption: Option<Adoption>,
    ) -> bool {
        let count = status.report.counters.get(SUPERSESSION_COUNTER).copied().unwrap_or(0);
        let needs_restart = std::mem::replace(&mut self.supersession_count, count) < count
            && std::mem::replace(&mut self.restarted_adoption, adoption) != adoption;
        let can_run = should_run && status.process != ProcessState::Failed;
        self.is_needed = can_run && !status.was_ready;
        self.is_granted &= can_run && !needs_restart;
        self.is_granted
    }

    pub fn is_requested(&self) -> bool {
        self.is_needed && !self.is_granted
    }
}

impl Supervisor {
    fn list_starting_gateways(&self) -> Vec<Peer> {
        let state = self.state.lock();
        let nodes = state
            .nodes
            .iter()
            .filter(|(_, node)| node.permit.as_ref().is_some_and(|permit| permit.is_needed));
        nodes.map(|(identity, _)| *identity).collect()
    }

    pub(crate) async fn grant_permits(&self) {
        loop {
            let identities = self.list_starting_gateways();
            if !identities.is_empty() {
                let has_majority = self.replicate_to_majority().await;
                for (identity, node) in &mut self.state.lock().nodes {
                    if let Some(permit) = node
                        .permit
                        .as_mut()
                        .filter(|permit| permit.is_needed && identities.contains(identity))
                    {
                        permit.is_granted = has_majority;
                    }
                }
                self.environment.status_changed.notify_one();
                if !has_majority {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
            let _ = tokio::time::timeout(RENEWAL_INTERVAL, self.permit_requested.notified()).await;
        }
    }
}
