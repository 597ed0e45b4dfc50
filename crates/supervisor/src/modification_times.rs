//! Makes the last writes of stopped nodes visible to incremental backups.
//!
//! Nodes write in place, so a file can change and keep both its size and the second of its modification time, which are
//! all that `rsync` compares.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use wildgate_directory::data_dir::{is_present, list_directory};

/// Gives the files of the nodes in `role_dir` a second that no earlier copy of them has. Call it after their processes
/// have ended. `role_dir` itself keeps that time for the next call, which may come within the same second.
pub(crate) fn advance_modification_times(role_dir: &Path) -> Result<()> {
    let mut paths = Vec::from_iter(is_present(role_dir)?.then(|| role_dir.to_owned()));
    for node_dir in list_directory(role_dir)?.iter().filter(|path| path.is_dir()) {
        paths.extend(list_directory(node_dir)?.into_iter().filter(|path| path.is_file()));
    }
    let mut max_time = SystemTime::UNIX_EPOCH;
    for path in &paths {
        max_time = max_time.max(path.metadata()?.modified()?);
    }
    Ok(paths.iter().try_for_each(|path| File::open(path)?.set_modified(max_time + Duration::from_secs(1)))?)
}
