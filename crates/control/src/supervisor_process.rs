//! Finds supervisors through `/proc`, for callers that cannot use a data directory's lock.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::Pid;

use crate::launcher::{PROCESS_NAME, SUPERVISOR_COMMAND};
use crate::rendezvous::RENDEZVOUS_COMMAND;

pub fn list_processes() -> Result<Vec<Pid>> {
    let entries = fs::read_dir("/proc").context("cannot read /proc")?.flatten();
    Ok(entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)).collect())
}

/// Whether `pid` is a supervisor or a rendezvous that has not exited.
pub fn is_supervisor(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|words| {
        [SUPERVISOR_COMMAND, RENDEZVOUS_COMMAND]
            .iter()
            .any(|name| words == format!("{PROCESS_NAME}\0{name}\0"))
    })
}

/// A supervisor works in its data directory, and the kernel gives that path without the file system.
pub(crate) fn find_by_working_directory(path: &Path) -> Result<Option<Pid>> {
    let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
    // In another mount namespace, the same path can name another directory.
    let own_namespace = fs::read_link("/proc/self/ns/mnt").context("cannot read /proc/self/ns/mnt")?;
    Ok(list_processes()?.into_iter().find(|pid| {
        let has_link = |name, target: &Path| {
            fs::read_link(format!("/proc/{pid}/{name}")).is_ok_and(|link| link == target)
        };
        is_supervisor(*pid) && has_link("cwd", &path) && has_link("ns/mnt", &own_namespace)
    }))
}
