//! Keeps the hostile validators, and those that have lost their state, within the fault limit.
//!
//! The plan checks the limits against what it knows. This module supplies that knowledge: the state of the
//! local validators and, on several machines, the plans of a majority.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use wildgate_control::history::MachineHistory;
use wildgate_control::plan::{FaultPlan, Moment};
use wildgate_control::settings::Settings;
use wildgate_node::data_dir::DataDir;
use wildgate_node::role::Role;
use wildgate_types::Peer;

use crate::{State, Supervisor};

const MAX_LISTED_INDEX_COUNT: usize = 10;

fn check_recoverable(settings: &Settings, lost_indexes: &[u16], cause: &str) -> Result<()> {
    let (lost_count, limit) = (lost_indexes.len(), settings.scenario.get_fault_limit());
    ensure!(
        lost_count <= limit.into(),
        "the network cannot recover: {lost_count} validators {cause}, among them {:?}, and it tolerates at most \
         {limit}; restore their directories, or use another --data-dir",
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
    /// Copies losses and recoveries into the plan. The nodes' directives must follow from the present plan,
    /// or a validator that is about to be wiped would count as recovered.
    pub(crate) fn update_state_losses(&mut self) {
        for (identity, node) in &self.nodes {
            let Some(index) = get_validator_index(*identity) else { continue };
            let status = node.handle.status.borrow();
            let is_current = status.revision == node.handle.directive.borrow().revision;
            if status.is_state_lost || (is_current && status.report.is_settled()) {
                self.plan.lasting.set_state_lost(index, status.is_state_lost);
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

    /// As `change_plan`, for a change that may start faults.
    ///
    /// A change that makes validators hostile first reserves them, and is made once a majority holds exactly
    /// the reservations that this machine knows. Any two majorities share a machine, so of two such changes
    /// one has seen all that the other has. A wipe or rollback needs only the current losses of a majority.
    pub(crate) async fn start_faults<T>(&self, change: impl Fn(&mut FaultPlan, Moment) -> T) -> T {
        let leader = self.get_network_state().leader;
        let mut replicated: Option<BTreeSet<u16>> = None;
        let mut is_in_minority = false;
        while self.get_settings().placement.hosts.len() > 1 && !is_in_minority {
            let sent = {
                let state = &mut *self.state.lock();
                let mut changed = state.plan.clone();
                change(&mut changed, state.get_moment(leader));
                let hostile = changed.lasting.list_hostile();
                if changed.lasting == state.plan.lasting || replicated.as_ref() == Some(&hostile) {
                    break;
                }
                // The first exchange only finds a majority, so that a refused change reserves nothing.
                if replicated.is_some() {
                    state.plan.lasting.reserved_hostile = hostile;
                }
                state.plan.lasting.list_hostile()
            };
            is_in_minority = !self.replicate_to_majority().await;
            replicated = Some(sent);
        }
        self.change_plan(|plan, now| change(plan, Moment { leader, is_in_minority, ..now }))
    }
}
