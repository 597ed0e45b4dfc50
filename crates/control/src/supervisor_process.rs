//! Finds supervisors through `/proc`, for callers that cannot use a data directory's lock.

use std::os::fd::AsRawFd as _;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use rustix::process::Pid;

use crate::launcher::{PROCESS_NAME, SUPERVISOR_COMMAND};
use crate::rendezvous::RENDEZVOUS_COMMAND;

pub fn list_processes() -> Result<Vec<Pid>> {
    let entries = fs::read_dir("/proc").context("cannot read /proc")?.flatten();
    Ok(entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)).collect())
}

/// `false` if `/proc` is that of an outer PID namespace, whose pids name other processes in a signal.
pub fn has_own_proc_mount() -> bool {
    fs::read_link("/proc/self").is_ok_and(|link| link == Path::new(&std::process::id().to_string()))
}

/// Whether `pid` is a supervisor or a rendezvous that has not exited. The Rust SDK starts one under the binary's path.
pub fn is_supervisor(pid: Pid) -> bool {
    let command_line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    matches!(
        Vec::from_iter(command_line.split_terminator('\0'))[..],
        [program, SUPERVISOR_COMMAND | RENDEZVOUS_COMMAND]
            if program.rsplit('/').next().is_some_and(|name| name.starts_with(PROCESS_NAME))
    )
}

/// The canonical form of a path, and the mount that contains it.
struct ResolvedPath {
    path: PathBuf,
    /// `None` if the kernel does not report it.
    mount_id: Option<String>,
}

/// `O_PATH` reads nothing from the file system, so it opens at least the root of a failed one.
fn resolve_path(path: &Path) -> io::Result<ResolvedPath> {
    let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let fields = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).unwrap_or_default();
    Ok(ResolvedPath {
        path: fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?,
        mount_id: fields.lines().find_map(|line| line.strip_prefix("mnt_id:")).map(str::to_owned),
    })
}

/// A supervisor works in its data directory, and the kernel gives that path without the file system.
pub(crate) fn find_by_working_directory(path: &Path) -> Result<Option<Pid>> {
    let path = std::path::absolute(path)?;
    let expected = path.ancestors().find_map(|ancestor| {
        let resolved = resolve_path(ancestor).ok()?;
        Some(ResolvedPath { path: resolved.path.join(path.strip_prefix(ancestor).ok()?), ..resolved })
    });
    let Some(expected) = expected.filter(|_| has_own_proc_mount()) else { return Ok(None) };
    // The kernel shows a directory of FUSE or NFS as deleted once a lookup of it has failed.
    let invalidated_path =
        PathBuf::from(format!("{} (deleted)", expected.path.components().as_path().display()));
    // In another mount namespace, or under a later mount, the same path can name another directory.
    let own_namespace = fs::read_link("/proc/self/ns/mnt").context("cannot read /proc/self/ns/mnt")?;
    Ok(list_processes()?.into_iter().find(|pid| {
        let get_path = |name| PathBuf::from(format!("/proc/{pid}/{name}"));
        let has_link = |name, target: &Path| fs::read_link(get_path(name)).is_ok_and(|link| link == target);
        is_supervisor(*pid)
            && (has_link("cwd", &expected.path) || has_link("cwd", &invalidated_path))
            && has_link("ns/mnt", &own_namespace)
            // A stale directory of NFS cannot be opened.
            && !resolve_path(&get_path("cwd")).is_ok_and(|actual| actual.mount_id != expected.mount_id)
    }))
}
