//! What a launch checks of the directory that it finds, and what a launch and a stop store for the next one.

use std::collections::BTreeMap;

use anyhow::Result;
use wildgate_control::NetworkDescriptor;
use wildgate_control::addresses::derive_instance_id;
use wildgate_control::history::MachineHistory;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::{DataDir, PRIVATE_FILE_MODE, recreate_file, remove_file};
use wildgate_directory::disk_space::read_free_bytes;
use wildgate_directory::role::Role;
use wildgate_snapshot::{check_copy, check_resume};
use wildgate_storage::LOG_FILE_NAME;
use wildgate_types::{Peer, Rank};

use crate::legacy_leaks::import_leaked_rounds;
use crate::limits::{check_stored_validators, get_validator_index};
use crate::{State, Supervisor};

/// Fails, and changes nothing, unless the directory can be resumed with every confirmed record. Returns a lost vote of
/// each validator whose log is known to be an older one.
pub(crate) fn check_directory(
    data_dir: &DataDir,
    settings: &Settings,
    history: &MachineHistory,
) -> Result<BTreeMap<u16, Rank>> {
    if history.started_nodes.is_empty() {
        return Ok(BTreeMap::new());
    }
    let is_whole_network = settings.placement.hosts.len() == 1;
    check_copy(data_dir, history, is_whole_network)?;
    check_stored_validators(data_dir, settings, history)?;
    if is_whole_network { check_resume(data_dir, &settings.scenario, history) } else { Ok(BTreeMap::new()) }
}

/// The stored id, unless `data_dir` is a copy or a restored backup. `launch_dir` is the path that the user gave.
pub(crate) fn select_instance_id(
    data_dir: &DataDir,
    launch_dir: &DataDir,
    settings: &Settings,
    history: &MachineHistory,
) -> Result<String> {
    let (network_id, inode) = (data_dir.read_genesis()?.compute_network_id(), data_dir.read_inode()?);
    // Hard links and file system snapshots keep the marker. A rename changes only the path, and a remount only the numbers.
    let is_elsewhere = match NetworkDescriptor::read_from(data_dir.get_path()) {
        Ok(previous) if previous.data_dir.as_deref() != Some(launch_dir.get_path()) => {
            previous.is_from_other_device(data_dir)? || previous.directory_inode != Some(inode.to_string())
        }
        _ => false,
    };
    if is_elsewhere || history.is_copy(data_dir)? {
        return Ok(derive_instance_id(network_id, inode, rand::random()));
    }
    Ok(settings
        .instance_id
        .clone()
        .unwrap_or_else(|| derive_instance_id(network_id, inode, settings.copy_id)))
}

/// Makes `data_dir` the original, which lacks a clean stop. Call it before any node starts.
pub(crate) fn record_launch(
    data_dir: &DataDir,
    settings: &Settings,
    history: &mut MachineHistory,
) -> Result<()> {
    let Settings { scenario, placement, machine, .. } = settings;
    let validator_count = placement.count_validators(*machine, scenario.get_node_count(Role::Validator));
    history.awaits_confirmations |= placement.hosts.len() > 1
        && validator_count > 0
        && !history.started_nodes.is_empty()
        && history.is_copy(data_dir)?;
    if history.may_be_copy(data_dir)? {
        data_dir.fsync_copied_files()?;
    }
    history.lacks_clean_stop = true;
    history.empty_nodes.clear();
    history.renew_marker(data_dir, scenario.get_node_count(Role::Gateway))?;
    // The launch itself needs no such space.
    if let Err(error) = reserve_space(data_dir) {
        tracing::debug!(%error, "cannot reserve disk space for the stop");
    }
    Ok(())
}

/// Without the record of a clean stop, a directory that has filled its disk could not be moved to a larger one.
fn reserve_space(data_dir: &DataDir) -> std::io::Result<()> {
    const HISTORY_GROWTH_BYTES: u64 = 128 << 10;
    // A larger reserve would fail as a whole, or leave the launch no space.
    let max_growth_bytes = read_free_bytes(data_dir.get_path()).map_or(u64::MAX, |free_bytes| free_bytes / 2);
    let size = data_dir.get_history_path().metadata()?.len() + HISTORY_GROWTH_BYTES.min(max_growth_bytes);
    let file = recreate_file(&data_dir.get_reserve_path(), PRIVATE_FILE_MODE)?;
    Ok(rustix::fs::fallocate(file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, size)?)
}

/// A copy cannot know which rounds its original has published since, so its nodes must not rely on what they have stored.
/// `is_new_instance` also holds for a snapshot of the file system at another path. Call it before `record_launch`.
pub(crate) fn record_beacon_continuity(
    data_dir: &DataDir,
    settings: &Settings,
    is_new_instance: bool,
    history: &mut MachineHistory,
) -> Result<()> {
    import_leaked_rounds(data_dir, settings, history)?;
    let may_be_copy = is_new_instance || history.may_be_copy(data_dir)?;
    let last_launch_id = history.launch_id.replace(rand::random());
    if !std::mem::replace(&mut history.is_launch_id_unused, true) {
        (history.previous_launch_id, history.has_common_origin) = (last_launch_id, last_launch_id.is_none());
    }
    // The directory of a single machine has the files of all operators.
    if may_be_copy && settings.placement.hosts.len() > 1 {
        history.previous_launch_id = None;
        history.has_common_origin &= history.started_nodes.is_empty();
    }
    if history.marker.is_none() && settings.round_seed.is_some() {
        (history.needs_round_jump, history.round_jump_seed) = (true, settings.round_seed);
    } else if may_be_copy && (settings.copy_id != 0 || !history.started_nodes.is_empty()) {
        (history.needs_round_jump, history.round_jump_seed) = (true, None);
    }
    Ok(())
}

/// Call it while no node runs.
pub(crate) fn store_final_history(data_dir: &DataDir, history: &mut MachineHistory) -> Result<()> {
    remove_file(&data_dir.get_reserve_path())?;
    // Then a backup from before the stop, which is restored over the directory, has to create its marker again.
    history.renew_marker(data_dir, 0)
}

impl Supervisor {
    /// Stores the history after all nodes have exited. If the launch was not completed, `is_clean` is false, and the
    /// stop is as clean as the previous one.
    pub(crate) fn record_stop(&self, state: &mut State, is_clean: bool) -> Result<()> {
        let data_dir = &self.environment.data_dir;
        let lacks_log = |node: &Peer| {
            let log_path = data_dir.get_node_dir(*node).join(LOG_FILE_NAME);
            !matches!(node, Peer::Operator(_)) && matches!(log_path.try_exists(), Ok(false))
        };
        let mut history = state.collect_history();
        history.lacks_clean_stop = !is_clean && state.found_unclean_stop;
        history.empty_nodes = state.nodes.keys().copied().filter(lacks_log).collect();
        // A single machine has all certificates, which show the same.
        for (identity, node) in state.nodes.iter().filter(|_| self.has_other_machines()) {
            let min_vote = node.handle.status.borrow().min_vote;
            history.last_votes.extend(get_validator_index(*identity).map(|index| (index, min_vote)));
        }
        self.environment.lock.check_held()?;
        store_final_history(data_dir, &mut history)?;
        state.history = history;
        Ok(())
    }
}
