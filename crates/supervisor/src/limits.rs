//! Keeps the hostile validators, and those that have lost their state, within the fault limit.
//!
//! The plan checks the limits against what it knows. This module supplies the state of the local validators, which
//! each machine reports to the controller.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use wildgate_control::history::MachineHistory;
use wildgate_control::settings::Settings;
use wildgate_control::state::ProcessState;
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::role::Role;
use wildgate_scenario::fault::Disk;
use wildgate_storage::LOG_FILE_NAME;
use wildgate_types::Peer;

use crate::{State, Supervisor};

const MAX_LISTED_INDEX_COUNT: usize = 10;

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

pub(crate) fn get_validator_index(identity: Peer) -> Option<u16> {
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
    /// Copies losses and recoveries into `history`. The nodes' directives must follow from the present plan,
    /// or a validator that is about to be wiped would count as recovered.
    pub(crate) fn update_state_losses(&self, data_dir: &DataDir, history: &mut MachineHistory) {
        let MachineHistory { lasting, unproven_validators, .. } = history;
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
                    // It takes a third of the time of a listing, and runs for every validator each second.
                    && !data_dir.get_node_dir(*identity).join(LOG_FILE_NAME).exists()
                    && matches!(data_dir.has_node_data(*identity), Ok(false)));
            let is_proven = !is_lost && status.revision == directive.revision && status.report.is_settled();
            if is_proven {
                unproven_validators.remove(&index);
            }
            let unproven_disk = unproven_validators.get(&index).copied();
            if is_lost || is_proven || unproven_disk.is_some() {
                lasting.set_state_lost(index, !is_proven);
            }
            if unproven_disk == Some(Disk::Rollback)
                || status.log_watch.has_change(&data_dir.get_node_dir(*identity))
            {
                lasting.record_rollback(index);
            }
        }
    }

    /// The validators that have not opened their logs since their machine has started, and do not count as lost anyway.
    pub(crate) fn list_unchecked_validators(&self) -> BTreeSet<u16> {
        let local = self.nodes.iter().filter(|(_, node)| node.handle.status.borrow().is_log_unchecked);
        let unchecked = local.map(|(identity, _)| *identity).chain(self.links.list_unchecked_nodes());
        &unchecked.filter_map(get_validator_index).collect() - &self.plan.lasting.list_lost()
    }

    /// The validators whose state is unknown, and may stay so for long.
    pub(crate) fn list_unavailable_validators(&self, settings: &Settings) -> BTreeSet<u16> {
        let machines = BTreeSet::from_iter(self.links.list_unreachable());
        let validators = settings.scenario.list_identities(Role::Validator);
        let unreachable = validators.filter(|node| machines.contains(&settings.placement.get_machine(*node)));
        unreachable.filter_map(get_validator_index).chain(self.list_unchecked_validators()).collect()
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
}
