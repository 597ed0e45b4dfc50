//! The process between `wildgate run` and its command, which outlives a killed `run` and ends the command's descendants.
//!
//! `run` sends it a stop signal to forward, or `KILL_REQUEST`, which the kernel also sends when `run` exits. It exits with
//! the command's code. It signals only its own children and the command's group, and only before it has reaped
//! them, so no pid can have been reused. The exception is a system on which it inherits no orphans: see `Descendants`.
//!
//! If standard input is a terminal, the command stays in the process group of `run`. Otherwise it has its own.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, Write as _};
use std::os::fd::{FromRawFd as _, RawFd};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitCode, Stdio};

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Signal, WaitOptions, getpgid, getpid, getppid, kill_process, set_parent_process_death_signal,
    setpgid, waitpid,
};
use tokio::signal::unix::{SignalKind, signal};
use wildgate_control::{StopSignals, signal_process_and_group};

use crate::descendants::{Descendants, has_exited, list_children};
use crate::job_control::{
    FOREGROUND_POLL_INTERVAL, JobControl, install_terminal_handlers, join_command_group, spawn_stop_probe,
};
use crate::user_command::convert_exit_status;

pub const REAPER_COMMAND: &str = "reap-command";
pub const PROBE_COMMAND: &str = "probe-signals";
pub const KILL_REQUEST: Signal = Signal::USR1;

#[derive(clap::Args)]
pub struct Arguments {
    /// An inherited pipe, for the reason why the command could not be started
    #[arg(long)]
    error_descriptor: RawFd,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// The process is named `subcommand`, so a signal to all processes named `wildgate` does not reach it.
pub fn create_subcommand(subcommand: &str) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0(subcommand).arg(subcommand);
    command
}

/// The child gets `signal` when the calling thread exits, and does not start if this process has exited already.
#[expect(unsafe_code)]
pub fn set_parent_exit_signal(command: &mut Command, signal: Signal) {
    let parent_pid = getpid();
    let set_signal = move || {
        set_parent_process_death_signal(Some(signal))?;
        if getppid() == Some(parent_pid) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: `set_signal` neither allocates nor locks.
    unsafe { command.pre_exec(set_signal) };
}

/// The body of a process that a stop signal to its group ends. The signal itself does not say what its target was.
pub fn run_probe(is_terminal_only: bool, joins_group: bool) -> Result<ExitCode> {
    if joins_group {
        join_command_group()?;
    }
    if is_terminal_only {
        install_terminal_handlers();
    }
    io::read_to_string(io::stdin())?;
    Ok(ExitCode::SUCCESS)
}

pub fn create_probe_command() -> Command {
    let mut command = create_subcommand(PROBE_COMMAND);
    command.stdin(Stdio::piped());
    command
}

/// Returns the signal that had ended `probe` or was pending, if any.
pub fn stop_probe(mut probe: Child) -> Option<Signal> {
    kill_process(Pid::from_child(&probe), Signal::CONT).ok()?;
    Signal::from_named_raw(probe.wait().ok()?.signal()?)
}

/// Whether `signal` was sent to the group of `probe`, and `command_pid` is still a member. Ends `probe`.
fn has_group_delivered(probe: Child, command_pid: Pid, signal: Signal) -> Result<bool> {
    let probe_pid = Pid::from_child(&probe);
    let is_member = getpgid(Some(command_pid))? == getpgid(Some(probe_pid))?;
    Ok(stop_probe(probe) == Some(signal) && is_member)
}

/// Returns the command and, if that shares the group of `run`, a probe in the group. This process leaves the group.
#[expect(unsafe_code)]
fn spawn_command(words: &[OsString]) -> Result<(Child, Option<Child>, Descendants)> {
    let (program, arguments) = words.split_first().context("COMMAND is empty")?;
    let mut command = Command::new(program);
    set_parent_exit_signal(command.args(arguments), Signal::KILL);
    let describe_failure = || format!("cannot run {}", program.display());
    if !io::stdin().is_terminal() {
        setpgid(None, None).context("setpgid failed").with_context(describe_failure)?;
        let descendants = Descendants::track_command(command.process_group(0));
        spawn_stop_probe(&mut command).with_context(describe_failure)?;
        return Ok((command.spawn().with_context(describe_failure)?, None, descendants));
    }
    let probe = create_probe_command().spawn().with_context(describe_failure)?;
    let child = command.spawn().with_context(describe_failure)?;
    // A parent elsewhere in the session would let Ctrl-Z stop an orphaned group, which no shell continues.
    // SAFETY: the call takes no argument. It cannot fail, because this process leads no group.
    unsafe { libc::setsid() };
    // What a user starts from an interactive command, such as an editor or an agent, may outlive it.
    Ok((child, Some(probe), Descendants::default()))
}

/// `None` if the group's leader is outside this PID namespace.
#[expect(unsafe_code)]
fn get_process_group() -> Option<Pid> {
    // SAFETY: the call takes no argument and cannot fail. `rustix` assumes that its result is not 0.
    Pid::from_raw(unsafe { libc::getpgrp() })
}

/// The parent of `run` may have blocked SIGCHLD or `KILL_REQUEST`.
#[expect(unsafe_code)]
fn unblock_signals() {
    // SAFETY: zeros are the empty set, and the previous set is not requested.
    unsafe { libc::sigprocmask(libc::SIG_SETMASK, &std::mem::zeroed(), std::ptr::null_mut()) };
}

/// As a shell does: 127 for a command that does not exist, and 126 for any other that cannot be executed.
fn convert_start_error(error: &anyhow::Error) -> u8 {
    let is_missing =
        error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::NotFound);
    if is_missing { 127 } else { 126 }
}

#[expect(unsafe_code)]
fn take_error_pipe(descriptor: RawFd) -> Result<File> {
    // SAFETY: `run` has left it open for this process, in which nothing else owns it.
    let pipe = unsafe { File::from_raw_fd(descriptor) };
    rustix::io::fcntl_setfd(&pipe, rustix::io::FdFlags::CLOEXEC)?;
    Ok(pipe)
}

pub async fn run_reaper(arguments: Arguments) -> Result<ExitCode> {
    let mut error_pipe = take_error_pipe(arguments.error_descriptor)?;
    let (mut stop_signals, mut child_exits) = (StopSignals::new()?, signal(SignalKind::child())?);
    let mut kill_requests = signal(SignalKind::from_raw(KILL_REQUEST.as_raw()))?;
    unblock_signals();
    let run_group = get_process_group();
    let (mut child, mut probe, descendants) = match spawn_command(&arguments.command) {
        Ok(children) => children,
        Err(error) => {
            write!(error_pipe, "{error:#}")?;
            return Ok(convert_start_error(&error).into());
        }
    };
    drop(error_pipe);
    let (command_pid, mut is_signaled) = (Pid::from_child(&child), false);
    let mut job_control =
        run_group.filter(|_| probe.is_none()).and_then(|group| JobControl::open_terminal(group, command_pid));
    let mut foreground_polls = tokio::time::interval(FOREGROUND_POLL_INTERVAL);
    foreground_polls.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    while !has_exited(command_pid)? {
        tokio::select! {
            _ = kill_requests.recv() => break,
            stop = stop_signals.receive_signal(), if !is_signaled => {
                is_signaled = true;
                let delivery = probe.take().map(|probe| has_group_delivered(probe, command_pid, stop.signal));
                if !matches!(delivery, Some(Ok(true))) {
                    signal_process_and_group(child.id(), stop.signal);
                }
            }
            _ = child_exits.recv() => for pid in list_children()? {
                if let Some(control) = job_control.as_mut().filter(|control| control.get_probe_pid() == Some(pid)) {
                    is_signaled |= has_exited(pid)? && control.forward_probe_signal(is_signaled);
                } else if pid != command_pid && Some(pid) != probe.as_ref().map(Pid::from_child) {
                    waitpid(Some(pid), WaitOptions::NOHANG)?;
                }
            },
            _ = foreground_polls.tick(), if job_control.is_some() => {
                job_control.iter_mut().for_each(JobControl::poll_command);
            }
        }
    }
    if let Some(control) = &mut job_control {
        control.forward_probe_signal(is_signaled);
    }
    signal_process_and_group(child.id(), Signal::KILL);
    let status = child.wait()?;
    descendants.kill_processes()?;
    job_control.iter().for_each(JobControl::restore_foreground);
    Ok(convert_exit_status(status).into())
}
