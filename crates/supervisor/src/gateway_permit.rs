//! Lets a gateway process fence only while a majority confirms that no other machine has adopted the gateway.
//!
//! A fence takes the writes away from every other process with the same key. One from the former machine of an
//! adopted gateway would leave no gateway, because that machine stops its process once it learns of the adoption.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::Instant;
use wildgate_control::fault::FaultType;
use wildgate_control::plan::Adoption;
use wildgate_control::state::ProcessState;
use wildgate_node::SUPERSESSION_COUNTER;
use wildgate_types::Peer;

use crate::Supervisor;
use crate::node::NodeStatus;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a command waits for a permit.
const START_TIMEOUT: Duration = Duration::from_secs(8);
const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct GatewayPermit {
    is_granted: bool,
    /// The gateway should run, and its process has neither been ready nor confirmed a block, which follow its fence.
    is_needed: bool,
    supersession_count: u64,
    /// The adoption after which a superseded process has been restarted.
    restarted_adoption: Option<Adoption>,
    is_superseded: bool,
    /// Set from `request_restart_if_superseded` until the next `update_permit`.
    is_restart_requested: bool,
    /// A majority has answered since the supersession, so this machine knows whether it was replaced.
    is_successor_checked: bool,
    /// The plan's `heal_count` up to which no heal restarts the running process.
    start_heal_count: u64,
}

impl GatewayPermit {
    /// Returns whether the process may run. After each `adoption` a superseded process is restarted once: a machine
    /// that was paused during its fence cannot notice the loss of its majority in time. So it is after each heal.
    /// A process can learn of its supersession only after that heal, so with `is_replacement` any heal since its start
    /// counts, unless `record_successor_check` finds that this machine was itself replaced.
    pub fn update_permit(
        &mut self,
        should_run: bool,
        status: &NodeStatus,
        adoption: Option<Adoption>,
        heal_count: u64,
        is_replacement: bool,
    ) -> bool {
        let count = status.report.counters.get(SUPERSESSION_COUNTER).copied().unwrap_or(0);
        let is_new_supersession = std::mem::replace(&mut self.supersession_count, count) < count;
        self.is_superseded |= is_new_supersession;
        let is_new_adoption =
            is_new_supersession && std::mem::replace(&mut self.restarted_adoption, adoption) != adoption;
        let needs_restart = std::mem::take(&mut self.is_restart_requested)
            || is_new_adoption
            || (self.is_successor_checked && self.start_heal_count != heal_count);
        let can_run = should_run && status.process != ProcessState::Failed;
        self.is_needed = can_run && !status.was_ready && status.confirmed.is_none();
        self.is_granted &= can_run && !needs_restart;
        if !self.is_granted || !(self.is_superseded || is_replacement) {
            (self.is_superseded, self.start_heal_count) = (false, heal_count);
            self.is_successor_checked = false;
        }
        self.is_granted
    }

    /// For an adoption by this machine. The plan's `Adoption` cannot cause the restart, because it names a replaced
    /// machine and its replacement alike.
    pub fn request_restart_if_superseded(&mut self) {
        self.is_restart_requested = self.is_superseded;
    }

    pub fn is_requested(&self) -> bool {
        (self.is_needed && !self.is_granted) || self.needs_successor_check()
    }

    fn needs_successor_check(&self) -> bool {
        self.is_superseded && !self.is_successor_checked
    }

    /// With `has_successor`, no heal up to `heal_count` restarts the process, which would take the writes back.
    fn record_successor_check(&mut self, has_successor: bool, heal_count: u64) {
        self.is_successor_checked = true;
        if has_successor {
            self.start_heal_count = heal_count;
        }
    }
}

impl Supervisor {
    fn list_gateways(&self, is_selected: fn(&GatewayPermit) -> bool) -> Vec<Peer> {
        let state = self.state.lock();
        let nodes = state.nodes.iter().filter(|(_, node)| node.permit.as_ref().is_some_and(is_selected));
        nodes.map(|(identity, _)| *identity).collect()
    }

    /// The index of a selected gateway that should run on a machine that answers, and has no process yet.
    fn find_unstarted_gateway(&self, is_selected: impl Fn(u16) -> bool) -> Option<u16> {
        let mut network = self.get_network_state();
        network.faults.retain(|record| record.fault.get_type() == FaultType::GatewayCrash);
        let gateway = network.gateways.iter().find(|node| {
            is_selected(node.index)
                && matches!(node.process, ProcessState::Starting | ProcessState::Crashed)
                && !network.faults.iter().any(|record| record.has_target(node.role, node.index))
        });
        gateway.map(|node| node.index)
    }

    /// Returns once the selected gateways have started or failed. A machine confirms a plan before that, since a
    /// permit needs the answers of others.
    pub(crate) async fn wait_for_gateway_starts(&self, is_selected: impl Fn(u16) -> bool) -> Result<()> {
        if self.find_unstarted_gateway(&is_selected).is_none() {
            return Ok(());
        }
        let start_time = Instant::now();
        while let Some(index) = self.find_unstarted_gateway(&is_selected) {
            ensure!(
                start_time.elapsed() < START_TIMEOUT,
                "gateway {index} has not started within {START_TIMEOUT:?}; it starts once its machine reaches \
                 machines with more than half of the validators"
            );
            tokio::join!(self.refresh_statuses(), tokio::time::sleep(START_POLL_INTERVAL));
        }
        self.apply_plan_everywhere().await
    }

    pub(crate) async fn grant_permits(&self) {
        loop {
            let starting = self.list_gateways(|permit| permit.is_needed);
            let superseded = self.list_gateways(GatewayPermit::needs_successor_check);
            if !starting.is_empty() || !superseded.is_empty() {
                let has_majority = self.replicate_to_majority().await;
                {
                    let state = &mut *self.state.lock();
                    for (identity, node) in &mut state.nodes {
                        let Some(permit) = &mut node.permit else { continue };
                        if permit.is_needed && starting.contains(identity) {
                            permit.is_granted = has_majority;
                        }
                        if has_majority && permit.needs_successor_check() && superseded.contains(identity) {
                            permit.record_successor_check(state.links.has_successor, state.plan.heal_count);
                        }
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
