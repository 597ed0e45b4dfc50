//! Delays a command while another machine has a process that a signal has stopped.
//!
//! Such a machine answers exchanges at once, and the process may serve requests before it reads its directive.

use std::time::Duration;

use tokio::time::Instant;
use wildgate_control::ProcessState;
use wildgate_node::role::Role;

use crate::Supervisor;
use crate::node::NodeStatus;

/// From the start of a command, which waits equally long for a paused machine.
const STOPPED_PROCESS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Supervisor {
    /// Waits for the stopped processes that a fault on `target_role` may affect.
    pub(super) async fn wait_for_stopped_processes(&self, target_role: Role, command_time: Instant) {
        // Operators apply the gateways' faults about rounds.
        let is_affected =
            |role| role == target_role || (target_role, role) == (Role::Gateway, Role::Operator);
        self.wait_for_remote_processes(command_time, |role, status| status.is_stopped && is_affected(role))
            .await
    }

    /// Waits for the stopped processes that have not acknowledged their directives.
    pub(super) async fn wait_for_blocked_processes(&self, command_time: Instant) {
        self.wait_for_remote_processes(command_time, |_, status| status.blocked_revision.is_some()).await
    }

    /// The periodic exchanges update the statuses.
    async fn wait_for_remote_processes(
        &self,
        command_time: Instant,
        is_awaited: impl Fn(Role, &NodeStatus) -> bool,
    ) {
        let has_awaited_process = || {
            let state = self.state.lock();
            self.get_settings().scenario.list_processes().any(|identity| {
                let machine = self.addresses.get_machine(identity, &state.plan.lasting);
                let status = state.links.get_node_status(machine, identity);
                status.process == ProcessState::Running
                    && is_awaited(Role::split_identity(identity).0, &status)
            })
        };
        while command_time.elapsed() < STOPPED_PROCESS_TIMEOUT && has_awaited_process() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
