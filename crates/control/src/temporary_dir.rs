//! Temporary data directories, and the removal of those whose processes were killed.
//!
//! The launcher holds a lock on the directory itself, and the network's processes hold `supervisor.lock`.
//! The name ends with the launcher's lock domain, in which a directory with neither lock has no process left, and then
//! with its own inode number, which distinguishes it from a copy and from a user's directory.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use wildgate_directory::data_dir::{
    DataDir, PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, ignore_not_found, recreate_file,
};

use crate::lease::compute_lock_domain;
use crate::lock::wait_for_killed_processes;
use crate::open_file::OpenFile;

const NAME_PREFIX: &str = "wildgate-ephemeral-";
/// For a directory of another lock domain. Unlike the expiry of a lease it delays no launch, and it covers any time zone.
const ORPHAN_AGE: Duration = Duration::from_secs(48 * 3_600);
const MAX_REMOVAL_ATTEMPT_COUNT: usize = 50;
const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(2);

/// Removed on drop. The launcher and the supervisor each hold one, because either may be killed.
pub struct TemporaryDataDir(OpenFile);

/// A directory in `TMPDIR` that no other user can enter, under any umask.
pub fn create_private_directory(prefix: &str) -> io::Result<tempfile::TempDir> {
    tempfile::Builder::new()
        .prefix(prefix)
        .permissions(Permissions::from_mode(PRIVATE_DIRECTORY_MODE))
        .tempdir()
}

fn format_name_suffix(directory: &Path) -> io::Result<String> {
    Ok(format!("-{}-{}", compute_lock_domain(directory)?, fs::metadata(directory)?.ino()))
}

impl TemporaryDataDir {
    pub fn create_directory() -> Result<Self> {
        let mut initial = create_private_directory(NAME_PREFIX)?;
        let lock = File::open(&initial)?;
        lock.lock().context("cannot lock a temporary directory")?;
        // With this file, no process needs to test the lock on the directory to find a supervisor.
        recreate_file(&DataDir::new(initial.path())?.get_lock_path(), PRIVATE_FILE_MODE)?;
        let mut path = initial.path().to_owned();
        path.as_mut_os_string().push(format_name_suffix(initial.path())?);
        fs::rename(&initial, &path).with_context(|| format!("cannot create {}", path.display()))?;
        initial.disable_cleanup(true);
        Ok(Self(OpenFile::new(lock, &path)?))
    }

    /// For the supervisor, whose launcher has created `path`.
    pub fn open_directory(path: &Path) -> io::Result<Self> {
        OpenFile::new(File::open(path)?, path).map(Self)
    }

    pub fn get_path(&self) -> &Path {
        self.0.get_path()
    }
}

impl Drop for TemporaryDataDir {
    /// A failure leaves the directory to its other holder, or to the next launch. On FUSE and NFS, no process
    /// can remove a directory in which a file is open.
    fn drop(&mut self) {
        // The supervisor of a cancelled launch can create files until the directory itself is removed.
        for _ in 0..MAX_REMOVAL_ATTEMPT_COUNT {
            let has_new_files = self.0.is_at_path().unwrap_or(false)
                && fs::remove_dir_all(self.get_path())
                    .is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty);
            if !has_new_files {
                return;
            }
            std::thread::sleep(REMOVAL_RETRY_DELAY);
        }
    }
}

/// A running supervisor modifies its lease several times a second.
fn is_abandoned(data_dir: &DataDir, directory: Metadata) -> io::Result<bool> {
    let lease = ignore_not_found(fs::metadata(data_dir.get_lease_path()))?;
    let modification_time = directory.modified()?.max(lease.unwrap_or(directory).modified()?);
    Ok(modification_time.elapsed().is_ok_and(|age| age > ORPHAN_AGE))
}

fn remove_if_orphaned(path: &Path) -> Result<()> {
    let (metadata, name) = (fs::symlink_metadata(path)?, path.to_string_lossy());
    let is_generated = name.ends_with(&format!("-{}", metadata.ino()));
    if !is_generated || !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() {
        return Ok(());
    }
    let directory = File::open(path)?;
    directory.try_lock()?;
    let data_dir = DataDir::new(path)?;
    if name.ends_with(&format_name_suffix(path)?) {
        wait_for_killed_processes(&data_dir)?;
    } else if !is_abandoned(&data_dir, metadata)? {
        return Ok(());
    }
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
