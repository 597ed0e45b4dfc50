//! An open file or directory, and whether its path still names it.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use wildgate_directory::data_dir::ignore_not_found;

pub struct OpenFile {
    /// While it is open, no other file gets its inode number.
    file: File,
    path: PathBuf,
    /// Read once, because `fstat` of a removed file fails on some file systems.
    file_id: (u64, u64),
}

fn get_file_id(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

impl OpenFile {
    pub fn new(file: File, path: &Path) -> io::Result<Self> {
        Ok(Self { file_id: get_file_id(&file.metadata()?), file, path: path.to_owned() })
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// A path that names this file after any rename, in this process and until `self` is dropped.
    pub fn get_descriptor_link(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    /// The link count cannot tell: a hard link keeps it above 0, and so does fuse-overlayfs.
    pub fn is_at_path(&self) -> io::Result<bool> {
        let metadata = ignore_not_found(fs::metadata(&self.path))?;
        Ok(metadata.is_some_and(|metadata| get_file_id(&metadata) == self.file_id))
    }
}
