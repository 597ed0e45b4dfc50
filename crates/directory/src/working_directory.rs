//! Binds a process to one directory, whatever later happens to that directory's path.
//!
//! A supervisor enters its data directory and a node enters its own. Paths below the root that
//! `enter_directory` returns follow a rename and fail after a removal, so they never name a successor's files.

use std::fs::File;
use std::os::fd::IntoRawFd as _;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// Unlike `.`, it is absolute, so no library replaces it with the directory's present path.
const WORKING_DIRECTORY_LINK: &str = "/proc/self/cwd";

/// Makes `path` the working directory, and returns a path that always resolves to it.
pub fn enter_directory(path: &Path) -> Result<PathBuf> {
    std::env::set_current_dir(path).with_context(|| format!("cannot enter {}", path.display()))?;
    Ok(WORKING_DIRECTORY_LINK.into())
}

/// Returns a path that resolves to the directory `path` for the rest of this process's life.
pub fn pin_directory(path: &Path) -> Result<PathBuf> {
    let directory = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(format!("/proc/self/fd/{}", directory.into_raw_fd()).into())
}

/// Makes the paths in `message` valid outside this process.
pub fn expand_working_directory(message: &str) -> String {
    let path = std::fs::read_link(WORKING_DIRECTORY_LINK).unwrap_or_else(|_| ".".into());
    message.replace(WORKING_DIRECTORY_LINK, &path.to_string_lossy())
}
