//! `--from`: a new data directory with the history of a stopped network.
//!
//! The copy's settings are written first, as `settings.pending.json`, and get their own name last. Until then
//! they tell the next launch which files an interrupted copy has left.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use wildgate_node::data_dir::{
    DataDir, PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directories, fsync_paths, is_present,
    list_directory, read_versioned_json, remove_file, write_json_durably,
};

use crate::history::MachineHistory;
use crate::lock::acquire_read_lock;
use crate::network_options::NetworkOptions;
use crate::plan::FaultPlan;
use crate::scenario::Scenario;
use crate::settings::Settings;

/// Adds the new paths to `created`. The copy is writable by its owner only, even if the source is read-only.
fn copy_tree(source: &Path, target: &Path, created: &mut Vec<PathBuf>) -> Result<()> {
    created.push(target.to_owned());
    if !source.is_dir() {
        let mut file = File::options().write(true).create_new(true).mode(PRIVATE_FILE_MODE).open(target)?;
        io::copy(&mut File::open(source)?, &mut file)?;
        return Ok(());
    }
    create_directories(target, PRIVATE_DIRECTORY_MODE)?;
    list_directory(source)?
        .iter()
        .try_for_each(|path| copy_tree(path, &target.join(path.strip_prefix(source)?), created))
}

fn list_static_files(data_dir: &DataDir, settings: &Settings) -> Vec<PathBuf> {
    let key_paths = settings.list_key_owners().map(|identity| data_dir.get_key_path(identity));
    key_paths.chain([data_dir.get_genesis_path()]).collect()
}

/// Returns the new paths, and the directories that contain them.
fn copy_stored_data(source: &DataDir, target: &DataDir, settings: &Settings) -> Result<Vec<PathBuf>> {
    let list_paths = |data_dir: &DataDir| -> Vec<_> {
        let node_dirs = settings.scenario.list_processes().map(|identity| data_dir.get_node_dir(identity));
        node_dirs.chain(list_static_files(data_dir, settings)).collect()
    };
    let mut created = Vec::new();
    for (from, to) in list_paths(source).into_iter().zip(list_paths(target)) {
        if is_present(&from)? {
            let parent = to.parent().expect("the path is in the data directory");
            created.push(parent.to_owned());
            create_directories(parent, PRIVATE_DIRECTORY_MODE)
                .map_err(anyhow::Error::from)
                .and_then(|()| copy_tree(&from, &to, &mut created))
                .with_context(|| format!("cannot copy {} to {}", from.display(), to.display()))?;
        }
    }
    created.sort();
    created.dedup();
    Ok(created)
}

/// A stopped network, which cannot start while this exists.
struct CopySource {
    settings: Settings,
    history: MachineHistory,
    _lock: Option<File>,
}

impl CopySource {
    fn open_network(source: &DataDir) -> Result<Self> {
        let (source_name, lock) = (source.get_path().display(), acquire_read_lock(source)?);
        let settings = Settings::read_resumable(source)?
            .with_context(|| format!("--from {source_name} has no network"))?;
        ensure!(
            !settings.is_spread(),
            "--from {source_name} is one machine of a network from `wildgate init`"
        );
        Ok(Self { settings, history: MachineHistory::read_from(source)?, _lock: lock })
    }

    /// Fails if `scenario` has other faults, with which a copy cannot start. The stored ones are accepted as in a
    /// resume, because an earlier release may have had other limits.
    fn derive_history(&self, scenario: &Scenario) -> Result<MachineHistory> {
        let mut history = self.history.clone();
        if scenario.list_faults() != self.settings.scenario.list_faults() {
            history.lasting.forget_schedule();
            FaultPlan::new(scenario, history.lasting.clone()).check_launch()?;
        }
        Ok(history)
    }
}

/// The scenario of a copy of the network in `source`.
pub(crate) fn select_copy_scenario(source: &DataDir, options: &NetworkOptions) -> Result<Scenario> {
    let mut stored = CopySource::open_network(source)?;
    // Release 0.1.0 had another default.
    let epoch_length = source.read_genesis()?.parameters.epoch_length;
    if stored.settings.scenario.get_parameters(0).epoch_length != epoch_length {
        stored.settings.scenario.epoch_length = Some(epoch_length);
    }
    let scenario = options.derive_scenario(&stored.settings.scenario, source.get_path())?;
    stored.derive_history(&scenario)?;
    Ok(scenario)
}

pub(crate) fn check_copy_target(target: &DataDir) -> Result<()> {
    ensure!(
        !is_present(&target.get_settings_path())?,
        "{} already has a network; omit --from to resume it, or use another --data-dir",
        target.get_path().display()
    );
    check_replaceable(target)
}

/// As `check_unused`, but accepts an interrupted copy. The supervisor checks again once it has removed that.
pub(crate) fn check_replaceable(data_dir: &DataDir) -> Result<()> {
    if is_present(&data_dir.get_pending_settings_path())? { Ok(()) } else { data_dir.check_unused() }
}

/// Removes the files of a copy that was not completed. Requires the directory's lock.
pub fn remove_interrupted_copy(data_dir: &DataDir) -> Result<()> {
    let pending_path = data_dir.get_pending_settings_path();
    if !is_present(&pending_path)? || is_present(&data_dir.get_settings_path())? {
        return Ok(());
    }
    let settings: Settings = read_versioned_json(&pending_path)?;
    settings.remove_node_data(data_dir)?;
    let mut paths = list_static_files(data_dir, &settings);
    paths.extend([data_dir.get_history_path(), pending_path]);
    paths.iter().try_for_each(|path| remove_file(path))
}

/// Copies the network in `source` to `target`, with its own tokens and addresses. Requires the lock of `target`.
pub fn copy_network(source: &DataDir, target: &DataDir, scenario: &Scenario, is_lasting: bool) -> Result<()> {
    let stored = CopySource::open_network(source)?;
    check_copy_target(target)?;
    let history = stored.derive_history(scenario)?;
    let mut settings = Settings::new(scenario.clone(), stored.settings.placement.clone(), None);
    settings.renew_copy_id();
    write_json_durably(&target.get_pending_settings_path(), &settings)?;
    let describe_failure = || format!("cannot fsync the files in {}", target.get_path().display());
    let copy_files = || {
        let created = copy_stored_data(source, target, &settings)?;
        // The validators will take what their logs hold as durable.
        if is_lasting {
            fsync_paths(&created).with_context(describe_failure)?;
        }
        MachineHistory::remove_stale_files(source, target)?;
        history.write_to(target)?;
        fs::rename(target.get_pending_settings_path(), target.get_settings_path())?;
        fsync_paths(&[target.get_path().to_owned()]).with_context(describe_failure)
    };
    // This frees a full disk. If it fails too, the next launch repeats it.
    copy_files().inspect_err(|_| _ = remove_interrupted_copy(target))
}
