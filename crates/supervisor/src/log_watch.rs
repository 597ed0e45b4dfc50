//! Notices that another program has changed the log of a validator while that was down.
//!
//! An older copy of a log is a valid log, and so is one whose last write is corrupt. The validator then counts as rolled
//! back until it has caught up, so a change that keeps the content costs nothing more.

use std::os::unix::fs::MetadataExt as _;
use std::path::Path;
use std::time::SystemTime;

use wildgate_storage::LOG_FILE_NAME;

/// The inode number, the size and the modification time.
type LogMetadata = (u64, u64, SystemTime);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum LogWatch {
    #[default]
    Idle,
    /// As the last process has left the log.
    Down(LogMetadata),
    /// A process has started from a changed log, and has not caught up.
    Changed,
}

fn read_metadata(directory: &Path) -> Option<LogMetadata> {
    let metadata = directory.join(LOG_FILE_NAME).metadata().ok()?;
    Some((metadata.ino(), metadata.len(), metadata.modified().ok()?))
}

impl LogWatch {
    /// A log that is gone is no rollback: its validator abstains.
    pub fn has_change(&self, directory: &Path) -> bool {
        match self {
            Self::Idle => false,
            Self::Down(expected) => read_metadata(directory).is_some_and(|metadata| metadata != *expected),
            Self::Changed => true,
        }
    }

    pub fn record_start(&mut self, directory: &Path) {
        *self = if self.has_change(directory) { Self::Changed } else { Self::Idle };
    }

    pub fn record_exit(&mut self, directory: &Path) {
        if *self == Self::Idle {
            *self = read_metadata(directory).map_or(Self::Idle, Self::Down);
        }
    }
}
