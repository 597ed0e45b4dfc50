//! Ends what the command of `wildgate run` has left running outside its process group.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, WaitOptions, getpid, kill_process, set_child_subreaper, waitid,
    waitpid,
};
use wildgate_control::supervisor_process::{has_own_proc_mount, is_supervisor, list_processes};

/// For the supervisor of a network that the command has started, which removes its temporary directory or its Nomad job.
const SUPERVISOR_EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Does not reap `pid`, and fails if it is no child of this process.
pub fn has_exited(pid: Pid) -> rustix::io::Result<bool> {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    Ok(waitid(WaitId::Pid(pid), options)?.is_some())
}

pub fn list_children() -> Result<Vec<Pid>> {
    Ok(list_processes()?.into_iter().filter(|pid| has_exited(*pid).is_ok()).collect())
}

/// The default value has only the children of this process.
#[derive(Default)]
pub struct Descendants {
    /// Set where orphans do not become children of this process. Its name is unique, so nested runs each add one.
    marker_variable: Option<String>,
}

impl Descendants {
    /// Call it before `command` is spawned.
    pub fn track_command(command: &mut Command) -> Self {
        // gVisor and user-mode emulators lack this call.
        let marker_variable = (set_child_subreaper(Some(getpid())).is_err() && has_own_proc_mount())
            .then(|| format!("WILDGATE_RUN_{:016X}", rand::random::<u64>()));
        command.envs(marker_variable.iter().map(|name| (name, "1")));
        Self { marker_variable }
    }

    fn has_marker(&self, pid: Pid) -> bool {
        self.marker_variable.as_ref().is_some_and(|name| {
            let variables = std::fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
            variables.split(|byte| *byte == 0).any(|variable| variable.starts_with(name.as_bytes()))
        })
    }

    /// Repeats for the orphans that this process inherits. Skips another user's process, which it may not signal.
    pub fn kill_processes(&self) -> Result<()> {
        let deadline = Instant::now() + SUPERVISOR_EXIT_TIMEOUT;
        loop {
            let mut pids = list_processes()?;
            pids.retain(|pid| {
                if has_exited(*pid).is_err() && !self.has_marker(*pid) {
                    return false;
                }
                let signals: &[Signal] = if is_supervisor(*pid) && Instant::now() < deadline {
                    &[Signal::TERM, Signal::CONT]
                } else {
                    &[Signal::KILL]
                };
                signals.iter().all(|signal| kill_process(*pid, *signal).is_ok())
            });
            if pids.is_empty() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
            for pid in pids.into_iter().filter(|pid| has_exited(*pid).is_ok()) {
                waitpid(Some(pid), WaitOptions::NOHANG)?;
            }
        }
    }
}
