//! Delays a command while a signal has stopped a process.
//!
//! Its machine answers exchanges at once, and the process may serve requests before it reads its directive.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tokio::time::Instant;
use wildgate_control::ProcessState;
use wildgate_control::fault::{Effect, Fault, Selector};
use wildgate_node::role::Role;
use wildgate_types::Peer;

use crate::Supervisor;
use crate::node::NodeStatus;

/// From the start of a command, which waits equally long for a paused machine.
const STOPPED_PROCESS_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Supervisor {
    /// Waits for the stopped processes that `fault` may need. `apply_plan` awaits the local ones too, but within the
    /// fault's duration. Fails if a heal comes meanwhile, since its caller expects that no fault follows.
    pub(super) async fn wait_for_stopped_processes(
        &self,
        fault: &Fault,
        command_time: Instant,
    ) -> Result<()> {
        let is_candidate = |identity, status: &NodeStatus| {
            status.process == ProcessState::Running && may_need_acknowledgement(fault, identity)
        };
        let heal_count = self.state.lock().plan.heal_count;
        while command_time.elapsed() < STOPPED_PROCESS_TIMEOUT {
            let mut local_statuses = self.list_local_statuses(&self.state.lock());
            local_statuses.retain(|(identity, status)| is_candidate(*identity, status));
            let has_stopped_process = local_statuses.iter().any(|(_, status)| status.is_stopped)
                || self.has_remote_process(|identity, status| {
                    is_candidate(identity, status) && status.is_stopped
                });
            let has_stopping_process =
                move || local_statuses.iter().filter_map(|(_, status)| status.pid).any(is_stopping);
            if !has_stopped_process
                && !tokio::task::spawn_blocking(has_stopping_process).await.unwrap_or(false)
            {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            ensure!(
                self.state.lock().plan.heal_count == heal_count,
                "the fault has not started: the network was healed while the fault waited for a stopped process"
            );
        }
        Ok(())
    }

    /// As `apply_plan`. If `fault` has a duration, this skips the stopped processes that it does not need, which may
    /// have an earlier directive to acknowledge.
    pub(super) async fn apply_fault_locally(&self, fault: &Fault) -> Result<()> {
        self.apply_plan_until(|identity, status, revision| {
            if fault.duration.is_none() || may_need_acknowledgement(fault, identity) {
                status.has_applied(revision)
            } else {
                status.has_applied_or_is_blocked(revision)
            }
        })
        .await
    }

    /// Waits for the stopped processes that have not acknowledged their directives.
    pub(super) async fn wait_for_blocked_processes(&self, command_time: Instant) {
        let is_blocked = |_, status: &NodeStatus| {
            status.process == ProcessState::Running && status.blocked_revision.is_some()
        };
        while command_time.elapsed() < STOPPED_PROCESS_TIMEOUT && self.has_remote_process(is_blocked) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The periodic exchanges update the statuses.
    fn has_remote_process(&self, is_selected: impl Fn(Peer, &NodeStatus) -> bool) -> bool {
        let state = self.state.lock();
        self.get_settings().scenario.list_processes().any(|identity| {
            let machine = self.addresses.get_machine(identity, &state.plan.lasting);
            is_selected(identity, &state.links.get_node_status(machine, identity))
        })
    }
}

fn may_need_acknowledgement(fault: &Fault, identity: Peer) -> bool {
    let ((role, index), target_role) = (Role::split_identity(identity), fault.get_target_role());
    match (&fault.effect, &fault.selector) {
        (Effect::Crash { .. } | Effect::GatewayCrash { .. }, _) => false,
        (Effect::Request { action, .. }, _) if role == Role::Operator => action.is_about_rounds(),
        // These also change the directives of nodes that are no targets.
        (Effect::Partition { .. } | Effect::Hostile { .. } | Effect::BeaconEquivocation { .. }, _) => {
            role == target_role
        }
        (_, Selector::Indexes(indexes)) => role == target_role && indexes.contains(&index),
        _ => role == target_role,
    }
}

/// Whether a SIGSTOP is pending for `pid` or has stopped one of its threads. `poll_stop` reports a stop only once
/// every thread has been scheduled. The signal is read first, because the thread that dequeues it stops at once.
fn is_stopping(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending_mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:\t")?, 16).ok());
    let is_thread_stopped = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") T "))
    };
    pending_mask.is_some_and(|mask| mask & (1 << (Signal::STOP.as_raw() - 1)) != 0)
        || fs::read_dir(format!("/proc/{pid}/task"))
            .is_ok_and(|threads| threads.flatten().any(is_thread_stopped))
}
