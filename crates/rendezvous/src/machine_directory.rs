//! The data directory of `wildgate join`, and `join.json`, which tells whose files it has.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use wildgate_control::NetworkDescriptor;
use wildgate_control::addresses::derive_instance_id;
use wildgate_control::history::MachineHistory;
use wildgate_control::lock::wait_for_killed_processes;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::{
    DataDir, FORMAT_VERSION, JOIN_FILE_NAME, JOIN_LOCK_FILE_NAME, PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE,
    create_directories, is_present, list_directory, read_versioned_json, remove_directory,
    remove_empty_directory, remove_file, write_json_durably,
};
use wildgate_directory::file_copies::{get_copy_path, restore_absent_files};

use crate::share::Share;

/// It precedes every other file of its network, and is removed after them.
#[derive(Serialize, Deserialize)]
struct JoinFile {
    format_version: u32,
    instance_id: String,
    host: String,
    is_temporary: bool,
}

fn read_instance_id(data_dir: &DataDir, settings: &Settings) -> Result<String> {
    let network_id = data_dir.read_genesis()?.compute_network_id();
    Ok(settings.instance_id.clone().unwrap_or_else(|| derive_instance_id(network_id, 0, settings.copy_id)))
}

/// Writes `join.json` again from its copy if only that names the network and the host of `settings.json`.
fn repair_join_file(data_dir: &DataDir, path: &Path) -> Result<()> {
    let read_matching = |path: &Path| {
        let settings: Settings = read_versioned_json(&data_dir.get_settings_path()).ok()?;
        let (instance_id, host) =
            (read_instance_id(data_dir, &settings).ok()?, settings.placement.hosts.get(settings.machine)?);
        let file: JoinFile = read_versioned_json(path).ok()?;
        (file.instance_id == instance_id && file.host == *host).then_some(file)
    };
    match (read_matching(path), read_matching(&get_copy_path(path))) {
        (None, Some(copy)) => write_json_durably(path, &copy),
        _ => Ok(()),
    }
}

pub(crate) struct MachineDirectory {
    pub data_dir: DataDir,
    owner: Option<JoinFile>,
    /// The restored file that `append_chunk` has written last.
    open_file: Option<(String, File)>,
    _lock: File,
}

/// Removes the files that a network has in `data_dir`, except `.gitignore`, which may be the user's.
pub(crate) fn remove_network_files(data_dir: &DataDir) -> Result<()> {
    let subdirectories = [data_dir.get_key_dir(), data_dir.get_log_dir()];
    // Without the history, what an interrupted removal leaves is not taken for a machine that has run.
    remove_directory(&data_dir.get_copy_dir())?;
    remove_file(&data_dir.get_history_path())?;
    for directory in subdirectories.iter().map(AsRef::as_ref).chain([data_dir.get_path()]) {
        for path in list_directory(directory)? {
            if data_dir.is_network_path(&path) && path != data_dir.get_gitignore_path() {
                if path.is_dir() { remove_directory(&path)? } else { remove_file(&path)? }
            }
        }
    }
    subdirectories.iter().try_for_each(|path| remove_empty_directory(path))
}

impl MachineDirectory {
    pub fn open_directory(path: &Path) -> Result<Self> {
        let data_dir = DataDir::new(path)?;
        let open_lock = || {
            data_dir.create_directory()?;
            File::options()
                .create(true)
                .append(true)
                .mode(PRIVATE_FILE_MODE)
                .open(path.join(JOIN_LOCK_FILE_NAME))
        };
        let lock =
            open_lock().with_context(|| format!("cannot use {} as the data directory", path.display()))?;
        ensure!(
            lock.try_lock().is_ok(),
            "{} is in use by another `wildgate join`; use another --data-dir",
            path.display()
        );
        restore_absent_files(&data_dir)?;
        let join_path = path.join(JOIN_FILE_NAME);
        repair_join_file(&data_dir, &join_path)?;
        let owner: Option<JoinFile> =
            is_present(&join_path)?.then(|| read_versioned_json(&join_path)).transpose()?;
        let directory = Self { data_dir, owner, open_file: None, _lock: lock };
        directory.check_other_users()?;
        Ok(directory)
    }

    /// Fails if another command has a network in the directory. Call it while this machine's supervisor does not run.
    pub fn check_other_users(&self) -> Result<()> {
        wait_for_killed_processes(&self.data_dir).map_err(|_| {
            anyhow!(
                "a network is already running in {}; use another --data-dir",
                self.data_dir.get_path().display()
            )
        })?;
        if self.has_own_files()? { Ok(()) } else { self.data_dir.check_unused() }
    }

    /// No other command removes `join.json`, so it can outlast its network, and then describes none of the files.
    fn has_own_files(&self) -> Result<bool> {
        let Some(owner) = &self.owner else { return Ok(false) };
        if !is_present(&self.data_dir.get_history_path())? {
            return Ok(true);
        }
        let settings: Settings = read_versioned_json(&self.data_dir.get_settings_path())?;
        Ok(read_instance_id(&self.data_dir, &settings)? == owner.instance_id)
    }

    pub fn is_temporary(&self) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.is_temporary)
    }

    /// Whether `host` has run here in the network `instance_id`. Fails if a share would replace data that must be kept.
    pub fn has_share(&self, instance_id: Option<&str>, host: &str) -> Result<bool> {
        // A share has no descriptor, so that shows a launch even if the history has been deleted.
        let has_run = is_present(&self.data_dir.get_history_path())?
            || (!self.is_temporary() && NetworkDescriptor::read_from(self.data_dir.get_path()).is_ok());
        let Some(owner) = self.owner.as_ref().filter(|_| has_run) else { return Ok(false) };
        let (is_same_network, directory) =
            (Some(&*owner.instance_id) == instance_id, self.data_dir.get_path().display());
        ensure!(
            is_same_network || owner.is_temporary,
            "{directory} holds the data of another network; remove it, or use another --data-dir"
        );
        ensure!(
            !is_same_network || owner.host == host,
            "--host is {host:?}, but {directory} belongs to machine {:?}",
            owner.host
        );
        Ok(is_same_network)
    }

    /// Call it only if `has_share` is false.
    pub fn install_share(&mut self, share: &Share, host: &str) -> Result<()> {
        self.check_other_users()?;
        self.open_file = None;
        remove_network_files(&self.data_dir)?;
        let owner = JoinFile {
            format_version: FORMAT_VERSION,
            instance_id: share.instance_id.clone(),
            host: host.to_owned(),
            is_temporary: share.is_temporary,
        };
        write_json_durably(&self.data_dir.get_path().join(JOIN_FILE_NAME), self.owner.insert(owner))?;
        share.write_files(&self.data_dir)
    }

    pub fn append_chunk(&mut self, relative_path: String, bytes: &[u8]) -> Result<()> {
        let path = self.data_dir.get_path().join(&relative_path);
        ensure!(
            !relative_path.contains("..") && self.data_dir.is_network_path(&path),
            "the rendezvous has sent the invalid file name {relative_path:?}"
        );
        if self.open_file.as_ref().is_none_or(|(open_path, _)| *open_path != relative_path) {
            path.parent().map_or(Ok(()), |parent| create_directories(parent, PRIVATE_DIRECTORY_MODE))?;
            let file = File::options().write(true).create_new(true).mode(PRIVATE_FILE_MODE).open(&path);
            self.open_file =
                Some((relative_path, file.with_context(|| format!("cannot create {}", path.display()))?));
        }
        let (_, file) = self.open_file.as_mut().expect("it was just opened");
        file.write_all(bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Call it before the supervisor starts. An fsync during the transfer could outlast the connection's timeout.
    pub fn complete_share(&mut self, is_replacement: bool) -> Result<()> {
        if self.open_file.take().is_some() {
            self.data_dir.fsync_copied_files()?;
        }
        if is_replacement {
            MachineHistory { has_predecessor: true, ..MachineHistory::new() }.write_to(&self.data_dir)?;
        }
        Ok(())
    }

    /// Call it only after the network's processes have exited.
    pub fn remove_share(&mut self) -> Result<()> {
        remove_network_files(&self.data_dir)?;
        self.owner = None;
        remove_file(&self.data_dir.get_path().join(JOIN_FILE_NAME))
    }
}

impl Drop for MachineDirectory {
    fn drop(&mut self) {
        // A lock file that remains is reused.
        let _ = remove_file(&self.data_dir.get_path().join(JOIN_LOCK_FILE_NAME));
    }
}
