//! The operations that make files and their names durable. The crash test observes each of them.

use std::fs::File;
use std::io;
use std::path::Path;

use crate::offload;

/// Makes the content and the size of `file` durable.
pub fn fsync_file(file: &File) -> io::Result<()> {
    match offload::fsync_file(file) {
        Some(result) => result?,
        // Not through libc, each of whose pages costs a vote a miss of the TLB.
        None => rustix::io::retry_on_intr(|| rustix::fs::fdatasync(file))?,
    }
    #[cfg(test)]
    crate::crash_tests::observe_fsync(file);
    Ok(())
}

/// Also makes the other metadata durable, and the entries of a directory.
pub fn fsync_all(file: &File) -> io::Result<()> {
    file.sync_all()?;
    #[cfg(test)]
    crate::crash_tests::observe_fsync(file);
    Ok(())
}

pub fn rename_file(source: &Path, target: &Path) -> io::Result<()> {
    std::fs::rename(source, target)?;
    #[cfg(test)]
    crate::crash_tests::observe_change();
    Ok(())
}

/// An absent file is no error.
pub fn remove_file(path: &Path) -> io::Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    }
    #[cfg(test)]
    crate::crash_tests::observe_change();
    Ok(())
}
