//! Measures directories and their file system.

use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;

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

/// The space that an unprivileged process can use. `None` if the file system states no size.
pub fn read_free_bytes(directory: &Path) -> Option<u64> {
    let statistics = rustix::fs::statvfs(directory).ok()?;
    (statistics.f_blocks > 0).then_some(statistics.f_bavail * statistics.f_frsize)
}
