//! Makes the last writes of stopped nodes visible to incremental backups.
//!
//! Nodes and the plan are written in place, so a file can change and keep both its size and the second of its modification time, which are
//! all that `rsync` compares.

use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use wildgate_directory::data_dir::{DataDir, is_present, list_directory};
use wildgate_directory::role::Role;

/// Gives the nodes' files and the stored plan a second that no earlier copy of them has. Call it after the nodes' processes
/// have ended. The roles' directories keep that time for the next call, which may come within the same second.
pub(crate) fn advance_modification_times(data_dir: &DataDir) -> Result<()> {
    let mut paths = Vec::from_iter(data_dir.get_plan_paths().into_iter().filter(|path| path.is_file()));
    for role_dir in [Role::Validator, Role::Gateway, Role::Operator].map(|role| data_dir.get_role_dir(role)) {
        for node_dir in list_directory(&role_dir)?.iter().filter(|path| path.is_dir()) {
            paths.extend(list_directory(node_dir)?.into_iter().filter(|path| path.is_file()));
        }
        paths.extend(is_present(&role_dir)?.then_some(role_dir));
    }
    // A file that cannot be changed, as on a failed disk, must not keep the others from it.
    let times = paths.iter().filter_map(|path| path.metadata().ok()?.modified().ok());
    let time = times.fold(SystemTime::UNIX_EPOCH, SystemTime::max) + Duration::from_secs(1);
    let set_time = |path: &PathBuf| {
        File::open(path)?.set_modified(time).with_context(|| format!("cannot change {}", path.display()))
    };
    paths.iter().map(set_time).fold(Ok(()), Result::and)
}
