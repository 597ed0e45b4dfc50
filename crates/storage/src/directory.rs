//! A node's directory: its writer lock, and the durable creation of its log file.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use wildgate_types::Digest;

use crate::StorageError;
use crate::error::IoContext as _;
use crate::frame::FileHeader;
use crate::height_table::HeightTable;

pub const LOG_FILE_NAME: &str = "chain.log";

/// Holds an exclusive `flock` on the directory, which the kernel releases when the process ends.
pub(crate) struct LockedDirectory {
    handle: File,
    pub log_path: PathBuf,
}

/// A new directory survives power loss only once its parent is fsynced.
fn create_directories(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directories(parent)?;
    fs::create_dir_all(path)?;
    File::open(parent)?.sync_all()
}

impl LockedDirectory {
    /// Creates `path` if it does not exist.
    pub fn acquire_lock(path: &Path) -> Result<Self, StorageError> {
        std::path::absolute(path)
            .and_then(|path| create_directories(&path))
            .name_operation("create", path)?;
        let handle = File::open(path).name_operation("open", path)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { handle, log_path: path.join(LOG_FILE_NAME) }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: path.to_owned() }),
            Err(TryLockError::Error(cause)) => Err(cause).name_operation("lock", path),
        }
    }

    pub fn open_log(&self) -> Result<File, StorageError> {
        File::options().read(true).write(true).open(&self.log_path).name_operation("open", &self.log_path)
    }

    /// `None` if the file system has no direct IO.
    pub fn open_direct_log(&self) -> Option<File> {
        let flags = OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC;
        rustix::fs::open(&self.log_path, flags, Mode::empty()).ok().map(File::from)
    }

    pub fn create_height_table(&self) -> HeightTable {
        HeightTable::with_directory(self.log_path.with_file_name("."))
    }

    /// Atomically replaces the log with an empty one.
    pub fn create_log(&self, network_id: Digest) -> Result<(), StorageError> {
        self.replace_log(&FileHeader { network_id, salt: rand::random() }.encode_header()[..])
    }

    /// Atomic, and leaves the previous file to the readers that have it open.
    pub fn replace_log(&self, mut content: impl io::Read) -> Result<(), StorageError> {
        let temporary_path = self.log_path.with_extension("new");
        let mut create_file = || {
            let mut file = File::create(&temporary_path)?;
            io::copy(&mut content, &mut file)?;
            file.sync_all()?;
            fs::rename(&temporary_path, &self.log_path)?;
            self.handle.sync_all()?;
            // Whoever created the directory may not have fsynced its entry.
            File::open(self.log_path.with_file_name(".."))?.sync_all()
        };
        create_file().name_operation("create", &self.log_path)
    }
}
