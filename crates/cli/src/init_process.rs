//! The duties of PID 1 in a container, which gets no default signal actions and inherits every orphan.

use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use rustix::process::{Pid, WaitOptions, kill_process, wait};
use tokio::signal::unix::{SignalKind, signal};
use wildgate_control::StopSignals;

use crate::user_command::convert_exit_status;

/// Runs this command line as a child, forwards stop signals to it, and reaps processes until it exits.
pub async fn run_as_init() -> Result<ExitCode> {
    let (mut stop_signals, mut child_exits) = (StopSignals::new()?, signal(SignalKind::child())?);
    let child = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).spawn();
    let child_pid = Pid::from_child(&child.context("cannot start a copy of this process")?);
    loop {
        tokio::select! {
            stop = stop_signals.receive_signal() => if !stop.is_from_terminal {
                kill_process(child_pid, stop.signal)?;
            },
            _ = child_exits.recv() => while let Some((pid, status)) = wait(WaitOptions::NOHANG)? {
                if pid == child_pid {
                    return Ok(convert_exit_status(ExitStatusExt::from_raw(status.as_raw())).into());
                }
            },
        }
    }
}
