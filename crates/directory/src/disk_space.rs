//! Measures directories and their file system.

use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;

use crate::data_dir::{DataDir, list_directory};
use crate::role::Role;

/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;

/// The disk space of all files below `directory`. Those that vanish or cannot be read count as empty.
pub fn measure_directory(directory: &Path) -> u64 {
    let measure_entry = |entry: io::Result<std::fs::DirEntry>| {
        let entry = entry.ok()?;
        let metadata = entry.metadata().ok()?;
        Some(
            metadata.blocks() * BLOCK_BYTES
                + if metadata.is_dir() { measure_directory(&entry.path()) } else { 0 },
        )
    };
    std::fs::read_dir(directory).map_or(0, |entries| entries.filter_map(measure_entry).sum())
}

/// Like [`measure_directory`], and includes the network's directories that are symbolic links.
pub fn measure_data_dir(data_dir: &DataDir) -> u64 {
    let role_dirs = [Role::Validator, Role::Gateway, Role::Operator].map(|role| data_dir.get_role_dir(role));
    let node_dirs = role_dirs.iter().flat_map(|directory| list_directory(directory).unwrap_or_default());
    let other_dirs = [data_dir.get_log_dir(), data_dir.get_trace_dir(), data_dir.get_archive_dir()];
    let paths = node_dirs.chain(role_dirs.clone()).chain(other_dirs).chain(data_dir.get_retention_dirs());
    let linked_bytes: u64 = paths.filter(|path| path.is_symlink()).map(|path| measure_directory(&path)).sum();
    measure_directory(data_dir.get_path()) + linked_bytes
}

/// The space that an unprivileged process can use. `None` if the file system states no size.
pub fn read_free_bytes(directory: &Path) -> Option<u64> {
    let statistics = rustix::fs::statvfs(directory).ok()?;
    (statistics.f_blocks > 0).then_some(statistics.f_bavail * statistics.f_frsize)
}
