//! Why a log cannot be opened or written.

use std::io;
use std::path::{Path, PathBuf};

use wildgate_types::{Digest, Height};

use crate::LOG_FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} is locked by another process", path.display())]
    Locked { path: PathBuf },
    #[error("{} has format version {version}; this release reads versions up to {LOG_FORMAT_VERSION}", path.display())]
    FormatVersion { path: PathBuf, version: u32 },
    #[error("{} belongs to network {actual}, not to network {expected}", path.display())]
    Network { path: PathBuf, actual: Digest, expected: Digest },
    #[error("the file header of {} is corrupt", path.display())]
    CorruptHeader { path: PathBuf },
    #[error(
        "the frame at offset {offset} of {} is intact, but this release cannot decode it; use the release that wrote it",
        path.display()
    )]
    UnknownEncoding { path: PathBuf, offset: u64 },
    #[error("the frame at offset {offset} of {} is damaged", path.display())]
    DamagedFrame { path: PathBuf, offset: u64 },
    #[error("{} is absent or damaged", path.display())]
    DamagedSegment { path: PathBuf },
    #[error("the blocks are not a hash chain that matches the adjacent segment")]
    UnlinkedSegment,
    #[error("the log has blocks above the checkpoint at height {height}")]
    OldCheckpoint { height: Height },
    #[error("the unnamed height table of {} is damaged", path.display())]
    DamagedHeightTable { path: PathBuf },
    #[error("{} was deleted or replaced while it was open", path.display())]
    Replaced { path: PathBuf },
    #[error("the blocks in the log do not link height {height}, which a certificate commits, to the chain")]
    UnlinkedCommit { height: Height },
    #[error("an earlier write to {} failed; the log must be opened again", path.display())]
    Failed { path: PathBuf },
}

pub(crate) trait IoContext<T> {
    fn name_operation(self, operation: &'static str, path: &Path) -> Result<T, StorageError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn name_operation(self, operation: &'static str, path: &Path) -> Result<T, StorageError> {
        self.map_err(|cause| StorageError::Io { operation, path: path.to_owned(), cause })
    }
}
