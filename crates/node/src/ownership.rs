//! Keeps a network usable by its owner when root resumes it.

use std::fs;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result};
use nix::unistd::{geteuid, setegid, seteuid};

use crate::data_dir::{DataDir, is_present};

/// Makes a process of root, and its children, create files as the user who owns the network and its directory.
/// The real user id stays, so that the process can still signal the command of a run.
pub fn switch_to_network_owner(data_dir: &DataDir) -> Result<()> {
    // Every launch replaces this file, so it belongs to the user of the last one.
    let history_path = data_dir.get_history_path();
    if !geteuid().is_root() || !is_present(&history_path)? {
        return Ok(());
    }
    let (history, directory) = (fs::metadata(history_path)?, fs::metadata(data_dir.get_path())?);
    if history.uid() == 0 || history.uid() != directory.uid() {
        return Ok(());
    }
    setegid(history.gid().into()).and_then(|()| seteuid(history.uid().into())).with_context(|| {
        format!("cannot switch to user {}, who owns {}", history.uid(), data_dir.get_path().display())
    })
}
