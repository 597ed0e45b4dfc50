//! Keeps the hostile validators, and those that have lost their state, within the fault limit.
//!
//! The plan checks the limits against what it knows. This module supplies that knowledge: the state of the
//! local validators and, on several machines, the plans of a majority.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::Instant;
use wildgate_control::history::MachineHistory;
use wildgate_control::plan::{FaultPlan, FaultStart, LastingState, Moment, StartStep};
use wildgate_control::settings::Settings;
use wildgate_control::state::ProcessState;
use wildgate_node::data_dir::DataDir;
use wildgate_node::role::Role;
use wildgate_types::Peer;

use crate::{State, Supervisor};

const MAX_LISTED_INDEX_COUNT: usize = 10;
const MAX_CONFLICT_BACKOFF: Duration = Duration::from_millis(250);

fn check_recoverable(settings: &Settings, lost_indexes: &[u16], cause: &str) -> Result<()> {
    let (lost_count, limit) = (lost_indexes.len(), settings.scenario.get_fault_limit());
    ensure!(
        lost_count <= limit.into(),
        "the network cannot recover: {lost_count} validators {cause}, among them {:?}, and it tolerates at most \
         {limit}; restore their directories, or on one machine start a copy with `wildgate up --from DIR --data-dir NEW_DIR`",
        &lost_indexes[..lost_count.min(MAX_LISTED_INDEX_COUNT)]
    );
    Ok(())
}

fn get_validator_index(identity: Peer) -> Option<u16> {
    let (role, index) = Role::split_identity(identity);
    (role == Role::Validator).then_some(index)
}

/// Runs before any node starts, because a validator would put an empty log in place of a missing one.
pub(crate) fn check_stored_validators(
    data_dir: &DataDir,
    settings: &Settings,
    history: &MachineHistory,
) -> Result<()> {
    let mut missing_indexes = Vec::new();
    for &identity in &history.started_nodes {
        if !data_dir.has_node_data(identity)? {
            missing_indexes.extend(get_validator_index(identity));
        }
    }
    let cause = format!("have no data in {}", data_dir.get_role_dir(Role::Validator).display());
    check_recoverable(settings, &missing_indexes, &cause)
}

impl State {
    /// Copies losses and recoveries into `lasting`. The nodes' directives must follow from the present plan,
    /// or a validator that is about to be wiped would count as recovered.
    pub(crate) fn update_state_losses(&self, data_dir: &DataDir, lasting: &mut LastingState) {
        for (identity, node) in &self.nodes {
            let Some(index) = get_validator_index(*identity) else { continue };
            let (status, directive) = (node.handle.status.borrow(), node.handle.directive.borrow());
            let is_creating_log = directive.should_run
                && directive.is_first_start
                && !status.was_ready
                && status.process != ProcessState::Failed;
            // A validator that is down or paused cannot report that its files are gone, and a running one does so late.
            let is_lost = status.is_state_lost
                || (!is_creating_log
                    && self.history.started_nodes.contains(identity)
                    && matches!(data_dir.has_node_data(*identity), Ok(false)));
            if is_lost || (status.revision == directive.revision && status.report.is_settled()) {
                lasting.set_state_lost(index, is_lost);
            }
        }
    }
}

impl Supervisor {
    /// Fails if too many validators have found their logs damaged.
    pub(crate) fn check_loaded_validators(&self) -> Result<()> {
        let state = self.state.lock();
        let lost = state.nodes.iter().filter(|(_, node)| node.handle.status.borrow().is_state_lost);
        let lost_indexes: Vec<_> = lost.filter_map(|(identity, _)| get_validator_index(*identity)).collect();
        check_recoverable(self.get_settings(), &lost_indexes, "have lost their voting state")
    }

    /// A duty of the coordinator: adapts the faults in force to the losses that have become known since their start.
    pub(crate) fn protect_recovery(self: &Arc<Self>) {
        let (settings, state) = (self.get_settings(), self.state.lock());
        let missing = state.links.list_missing_validators(settings, state.links.deferral_time);
        let can_resolve = state.plan.can_resolve_deferred_losses(&settings.scenario, &missing);
        let is_blocked = state.plan.is_recovery_blocked(&settings.scenario, state.clock.get_time_ms());
        drop(state);
        if can_resolve {
            self.change_plan(|plan, now| plan.resolve_deferred_losses(&settings.scenario, &missing, now));
        }
        if is_blocked {
            self.change_plan(|plan, _| plan.suspend_launch_faults());
        }
        if can_resolve || is_blocked {
            self.spawn_replication();
        }
    }

    /// As `change_plan`, for a change that may start faults. The plan stays as it is if the history cannot be stored.
    pub(crate) async fn start_faults<T>(&self, change: impl Fn(&mut FaultPlan, Moment) -> T) -> Result<T> {
        let _guard = self.fault_start_lock.lock().await;
        let leader = self.get_network_state().leader;
        let (mut start, mut is_in_minority) = (FaultStart::default(), false);
        loop {
            let backoff = {
                let state = &mut *self.state.lock();
                // The limits must see the latest losses.
                self.update_directives(state)??;
                let now = Moment { is_in_minority, ..self.get_moment(state, leader) };
                let step = start.advance_start(&mut state.plan, now, &change);
                if let StartStep::Finish(mut plan, result) = step {
                    let (settings, start_time) = (self.get_settings(), Instant::now());
                    let missing = state.links.list_missing_validators(settings, start_time);
                    if plan.defer_new_losses(&state.plan, &settings.scenario, &missing) {
                        state.links.deferral_time = start_time;
                    }
                    self.store_history(state, state.build_history(&plan))?;
                    state.plan = *plan;
                    state.plan.version.record_change(now.machine, state.links.majority_clock_ms);
                    self.environment.status_changed.notify_one();
                    // At once, because a short fault may have expired during the fsync.
                    return self.update_directives(state)?.map(|()| result);
                }
                self.store_history(state, state.build_history(&state.plan))?;
                matches!(step, StartStep::Backoff).then(|| MAX_CONFLICT_BACKOFF.mul_f64(rand::random()))
            };
            tokio::time::sleep(backoff.unwrap_or_default()).await;
            is_in_minority = !self.replicate_to_majority().await;
        }
    }
}
