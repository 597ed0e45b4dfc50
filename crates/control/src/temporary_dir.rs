//! Temporary data directories, and the removal of those whose processes were killed.
//!
//! The launcher holds a lock on the directory itself, and the network's processes hold `supervisor.lock`.
//! A directory with neither lock has no process left that would remove it.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use tempfile::TempDir;
use wildgate_node::data_dir::DataDir;

use crate::lock::wait_for_killed_processes;

const NAME_PREFIX: &str = "wildgate-ephemeral-";

/// Removed on drop.
pub(crate) struct TemporaryDataDir {
    directory: TempDir,
    _lock: File,
}

impl TemporaryDataDir {
    pub fn create_directory() -> Result<Self> {
        loop {
            let directory = TempDir::with_prefix(NAME_PREFIX)?;
            let lock = File::open(directory.path()).and_then(|file| file.lock().map(|()| file));
            // Until it is locked, another launcher can take the directory for an orphan.
            if directory.path().exists() {
                return Ok(Self { directory, _lock: lock.context("cannot lock a temporary directory")? });
            }
        }
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

fn remove_if_orphaned(path: &Path) -> Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    if !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() {
        return Ok(());
    }
    let directory = File::open(path)?;
    directory.try_lock()?;
    wait_for_killed_processes(&DataDir::new(path)?)?;
    Ok(fs::remove_dir_all(path)?)
}

/// Removes this user's temporary data directories that no process uses.
pub(crate) fn remove_orphaned_directories() {
    for entry in fs::read_dir(std::env::temp_dir()).into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(NAME_PREFIX.as_bytes()) {
            // A directory that is in use or cannot be removed is left for a later launch.
            let _ = remove_if_orphaned(&entry.path());
        }
    }
}
