//! Keeps a network usable by its owner when root resumes it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt as _;
use std::process::Command;

use anyhow::{Context, Result};
use nix::unistd::{geteuid, getuid, setegid, seteuid};

use crate::data_dir::DataDir;

const OWNER_VARIABLE: &str = "WILDGATE_NODE_OWNER_UID";

/// Makes a process of root, and its children, create files as the user who owns the network and its directory.
/// The real user id stays, so that the process can still signal the command of a run.
pub fn switch_to_network_owner(data_dir: &DataDir) -> Result<()> {
    // Every launch replaces the history, so it belongs to the user of the last one. A rendezvous has none.
    let mut paths = [data_dir.get_history_path(), data_dir.get_rendezvous_path()].into_iter();
    let Some(path) = paths.find(|path| geteuid().is_root() && path.exists()) else { return Ok(()) };
    let (file, directory) = (fs::metadata(path)?, fs::metadata(data_dir.get_path())?);
    if file.uid() == 0 || file.uid() != directory.uid() {
        return Ok(());
    }
    let result = setegid(file.gid().into()).and_then(|()| seteuid(file.uid().into()));
    // Root can lack the capability. It needs none on a mount that reports one owner for every file, as CIFS does.
    let read_new_owner = || tempfile::tempfile_in(data_dir.get_path())?.metadata().map(|file| file.uid());
    if result.is_err() && read_new_owner().is_ok_and(|uid| uid == file.uid()) {
        return Ok(());
    }
    result.with_context(|| {
        format!("cannot switch to user {}, who owns {}", file.uid(), data_dir.get_path().display())
    })
}

/// After [`switch_to_network_owner`], lets `command` start as root, since the owner may not be allowed to execute the
/// binary. The child must call [`restore_network_owner`] before it opens a file.
pub fn execute_as_root(command: &mut Command) {
    if getuid().is_root() && !geteuid().is_root() {
        command.uid(0).env(OWNER_VARIABLE, geteuid().to_string());
    }
}

pub fn restore_network_owner() -> Result<()> {
    let Ok(uid) = std::env::var(OWNER_VARIABLE) else { return Ok(()) };
    seteuid(uid.parse::<u32>()?.into()).with_context(|| format!("cannot switch to user {uid}"))
}
