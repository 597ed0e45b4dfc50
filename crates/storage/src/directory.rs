//! A node's directory: its writer lock, and the durable creation of its log file.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt as _, FileExt as _, OpenOptionsExt as _};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{Mode, OFlags};
use wildgate_types::Digest;
pub use wildgate_types::LOG_FILE_NAME;

use crate::active_file::ActiveFile;
use crate::appender::Appender;
use crate::base::{Base, StoredBase};
use crate::durability::{fsync_all, fsync_file, remove_file, rename_file};
use crate::error::IoContext as _;
use crate::frame::{BodyCodec, FileHeader, FrameFile, MAGIC};
use crate::height_table::HeightTable;
use crate::index::Index;
use crate::sealed::SealedSegments;
use crate::segment_files::parse_file_name;
use crate::writer::FileWriter;
use crate::{LogReader, StorageError};

pub const TEMPORARY_LOG_FILE_NAME: &str = "chain.new";
pub const TEMPORARY_BLOCKS_FILE_NAME: &str = "blocks.new";

/// Holds an exclusive `flock` on the directory, which the kernel releases when the process ends.
pub(crate) struct LockedDirectory {
    handle: File,
    pub log_path: PathBuf,
    /// Whether a power loss could bring the former log back.
    has_volatile_rename: AtomicBool,
}

/// Whether `directory` is that of a validator or a gateway, of any network.
pub fn has_log(directory: &Path) -> bool {
    let (path, mut magic) = (directory.join(LOG_FILE_NAME), [0; MAGIC.len()]);
    path.is_file()
        && File::open(path).and_then(|file| file.read_exact_at(&mut magic, 0)).is_ok()
        && magic == MAGIC
}

/// A file that they create is private under any umask.
pub fn build_write_options() -> fs::OpenOptions {
    let mut options = File::options();
    options.write(true).mode(0o600);
    options
}

/// They are private under any umask. A new directory survives power loss only once its parent is fsynced.
fn create_directories(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directories(parent)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}

/// `None` if the file system has no direct IO.
pub fn open_direct_file(path: &Path) -> Option<File> {
    rustix::fs::open(path, OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty())
        .ok()
        .map(File::from)
}

impl LockedDirectory {
    /// Creates `path` if it does not exist.
    pub fn acquire_lock(path: &Path) -> Result<Self, StorageError> {
        std::path::absolute(path)
            .and_then(|path| create_directories(&path))
            .name_operation("create", path)?;
        let handle = File::open(path).name_operation("open", path)?;
        match handle.try_lock() {
            Ok(()) => {
                Ok(Self { handle, log_path: path.join(LOG_FILE_NAME), has_volatile_rename: false.into() })
            }
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: path.to_owned() }),
            Err(TryLockError::Error(cause)) => Err(cause).name_operation("lock", path),
        }
    }

    pub fn open_log(&self) -> Result<File, StorageError> {
        File::options().read(true).write(true).open(&self.log_path).name_operation("open", &self.log_path)
    }

    pub fn create_height_table(&self) -> HeightTable {
        HeightTable::with_directory(self.log_path.with_file_name("."))
    }

    /// Atomically replaces the log with an empty one.
    pub fn create_log(&self, network_id: Digest) -> Result<(), StorageError> {
        self.replace_log(
            &FileHeader { network_id, salt: rand::random(), has_base: false }.encode_header()[..],
        )
    }

    /// Atomic, and leaves the previous file to the readers that have it open.
    pub fn replace_log(&self, mut content: impl io::Read) -> Result<(), StorageError> {
        let temporary_path = self.get_temporary_path();
        let mut create_file = || {
            let mut file = build_write_options().create(true).truncate(true).open(&temporary_path)?;
            io::copy(&mut content, &mut file)?;
            fsync_all(&file)?;
            rename_file(&temporary_path, &self.log_path)?;
            fsync_all(&self.handle)?;
            // Whoever created the directory may not have fsynced its entry.
            File::open(self.log_path.with_file_name(".."))?.sync_all()
        };
        create_file().name_operation("create", &self.log_path)
    }

    fn get_temporary_path(&self) -> PathBuf {
        self.log_path.with_file_name(TEMPORARY_LOG_FILE_NAME)
    }

    /// A file that has only `base` and `checkpoint`, and that [`Self::rename_successor`] puts in the place of `log`.
    pub fn create_successor(
        &self,
        log: &LogReader,
        base: Base,
        checkpoint: &[u8],
    ) -> Result<FileWriter, StorageError> {
        let (path, salt) = (self.get_temporary_path(), log.get_salt());
        let create_file = || {
            remove_file(&path)?;
            let file = build_write_options().read(true).create_new(true).open(&path)?;
            file.write_all_at(
                &FileHeader { network_id: log.0.network_id, salt, has_base: true }.encode_header(),
                0,
            )?;
            Ok(FrameFile::new(file, &self.log_path, salt))
        };
        let frames = create_file().name_operation("create", &path)?;
        let index = Index::new(base.height, base.hash, self.create_height_table());
        let stored = StoredBase::write_frame(&frames, base, checkpoint)?;
        let appender = fsync_file(&frames.file)
            .and_then(|()| Appender::new(&frames, open_direct_file(&path), stored.location.get_end_offset()))
            .name_operation("write", &path)?;
        Ok(FileWriter::new(
            Arc::new(ActiveFile::new(frames, index, Some(stored))),
            BodyCodec::default(),
            appender,
        ))
    }

    /// No later append is durable without [`Self::fsync_rename`].
    pub fn rename_successor(&self) -> Result<(), StorageError> {
        self.has_volatile_rename.store(true, Ordering::Relaxed);
        rename_file(&self.get_temporary_path(), &self.log_path).name_operation("replace", &self.log_path)
    }

    pub fn has_volatile_rename(&self) -> bool {
        self.has_volatile_rename.load(Ordering::Relaxed)
    }

    pub fn fsync_rename(&self) -> Result<(), StorageError> {
        self.fsync_entries()?;
        self.has_volatile_rename.store(false, Ordering::Relaxed);
        Ok(())
    }

    pub fn fsync_entries(&self) -> Result<(), StorageError> {
        fsync_all(&self.handle).name_operation("fsync the directory of", &self.log_path)
    }

    /// Removes what an interrupted rotation has left, and the later segments under a restored backup. Such files have no
    /// effect, so a failure is only logged.
    pub fn remove_unlisted_files(&self, sealed: &SealedSegments) {
        let is_listed = |first_height, last_height| {
            let range = sealed.find_segment(first_height).map(|segment| segment.range);
            range.is_some_and(|range| (range.first_height, range.last_height) == (first_height, last_height))
        };
        let is_unlisted = |name: &str| match parse_file_name(name) {
            Some((first_height, last_height, _)) => !is_listed(first_height, last_height),
            None => [TEMPORARY_LOG_FILE_NAME, TEMPORARY_BLOCKS_FILE_NAME].contains(&name),
        };
        let remove_files = || {
            fs::read_dir(&sealed.directory)?.try_for_each(|entry| {
                let entry = entry?;
                if entry.file_name().to_str().is_some_and(is_unlisted) {
                    remove_file(&entry.path())
                } else {
                    Ok(())
                }
            })
        };
        if let Err(error) = remove_files() {
            tracing::warn!("cannot remove the unused files in {}: {error}", sealed.directory.display());
        }
    }
}
