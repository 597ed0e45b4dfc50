//! The directory that `--from` fills.
//!
//! Its settings are written first, as `settings.pending.json`, and get their own name last. Until then they tell the
//! next launch which files an interrupted restore has left.

use std::fs;

use anyhow::{Context, Result, ensure};
use wildgate_directory::data_dir::{
    DataDir, fsync_paths, is_present, read_versioned_json, remove_empty_directory, remove_file,
    write_json_durably,
};
use wildgate_scenario::Scenario;

use super::{RestoreSummary, SnapshotManifest};
use crate::history::MachineHistory;
use crate::placement::Placement;
use crate::settings::Settings;

pub(crate) fn check_restore_target(target: &DataDir) -> Result<()> {
    ensure!(
        !is_present(&target.get_settings_path())?,
        "{} already has a network; omit --from to resume it, or use another --data-dir",
        target.get_path().display()
    );
    check_replaceable(target)
}

/// As `check_unused`, but accepts an interrupted restore. The supervisor checks again once it has removed that.
pub(crate) fn check_replaceable(data_dir: &DataDir) -> Result<()> {
    if is_present(&data_dir.get_pending_settings_path())? { Ok(()) } else { data_dir.check_unused() }
}

/// Removes the files of a restore that was not completed. Requires the directory's lock.
pub fn remove_interrupted_restore(data_dir: &DataDir) -> Result<()> {
    let pending_path = data_dir.get_pending_settings_path();
    if !is_present(&pending_path)? || is_present(&data_dir.get_settings_path())? {
        return Ok(());
    }
    let settings: Settings = read_versioned_json(&pending_path)?;
    settings.remove_node_data(data_dir)?;
    let key_paths = settings.list_key_owners().map(|identity| data_dir.get_key_path(identity));
    for path in key_paths.chain([data_dir.get_genesis_path(), data_dir.get_history_path()]) {
        remove_file(&path.with_added_extension("wildgate-partial"))?;
        remove_file(&path)?;
    }
    remove_empty_directory(&data_dir.get_key_dir())?;
    remove_file(&pending_path)
}

/// Creates the network of `manifest` in `target`, with its own tokens and instance id. Requires the lock of `target`.
/// `write_logs` must durably write the logs of the validators and gateways.
pub fn create_restored_network(
    target: &DataDir,
    manifest: &SnapshotManifest,
    scenario: &Scenario,
    round_seed: Option<u64>,
    write_logs: impl FnOnce() -> Result<RestoreSummary>,
) -> Result<()> {
    check_restore_target(target)?;
    let mut settings = Settings::new(scenario.clone(), Placement::create_local(), None);
    settings.has_duplicate_share = manifest.has_duplicate_share;
    settings.renew_copy_id(round_seed);
    let history = MachineHistory {
        was_ready: true,
        started_nodes: scenario.list_processes().collect(),
        lasting: manifest.create_lasting_state(),
        ..MachineHistory::new()
    };
    write_json_durably(&target.get_pending_settings_path(), &settings)?;
    let write_files = || {
        settings.write_static_files(target, &manifest.genesis, &manifest.keys)?;
        manifest.write_node_files(&|node| target.get_node_dir(node))?;
        manifest.write_prefixes(target, settings.copy_id)?;
        MachineHistory { unreported_restore: Some(write_logs()?), ..history }.write_to(target)?;
        fs::rename(target.get_pending_settings_path(), target.get_settings_path())
            .and_then(|()| fsync_paths(&[target.get_path().to_owned()]))
            .with_context(|| format!("cannot write {}", target.get_settings_path().display()))
    };
    // This frees a full disk. If it fails too, the next launch repeats it.
    write_files().inspect_err(|_| _ = remove_interrupted_restore(target))
}
