//! The command of `wildgate run`: its environment, its signals and its exit.

use std::ffi::OsString;
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsRawFd as _;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use wildgate_control::access::{CONTROL_URL_VARIABLE, WRITE_TOKEN_VARIABLE};
use wildgate_control::signals::SIGNAL_GRACE_PERIOD;
use wildgate_control::{LaunchedNetwork, StopSignals};

use crate::command_reaper::{KILL_REQUEST, REAPER_COMMAND, create_subcommand, set_parent_exit_signal};

/// A killed process can hang in the kernel, and must not hold up the reports. The reaper keeps waiting for it.
const KILL_TIMEOUT: Duration = Duration::from_secs(2);

pub enum CommandOutcome {
    Exited(u8),
    NotStarted {
        exit_code: u8,
        cause: String,
    },
    /// `wildgate run` received the signal.
    Interrupted(Signal),
    NetworkStopped,
}

/// The shell's exit code for a process that `signal` ended.
pub fn convert_signal(signal: i32) -> u8 {
    128 + signal as u8
}

pub fn convert_exit_status(status: ExitStatus) -> u8 {
    status.signal().map_or(status.code().unwrap_or(1) as u8, convert_signal)
}

fn spawn_reaper(words: &[OsString], network: &LaunchedNetwork, error_pipe: &PipeWriter) -> Result<Child> {
    rustix::io::fcntl_setfd(error_pipe, rustix::io::FdFlags::empty())?;
    let descriptor = network.get_descriptor();
    let mut command = create_subcommand(REAPER_COMMAND);
    command
        .arg(format!("--error-descriptor={}", error_pipe.as_raw_fd()))
        .arg("--")
        .args(words)
        .env("WILDGATE_URL", &descriptor.gateway_url)
        .env("WILDGATE_DATA_DIR", network.get_data_dir());
    // The URL of another network would misdirect the command.
    command.env_remove(CONTROL_URL_VARIABLE);
    command.envs(descriptor.instance_id.iter().map(|id| ("WILDGATE_INSTANCE", id)));
    command.envs(descriptor.write_token.iter().map(|token| (WRITE_TOKEN_VARIABLE, token)));
    set_parent_exit_signal(&mut command, KILL_REQUEST);
    Command::from(command).spawn().context("cannot start the command's parent process")
}

/// Call it after the reaper's exit, which closes `error_pipe`.
fn read_outcome(status: ExitStatus, error_pipe: PipeReader) -> io::Result<CommandOutcome> {
    let (exit_code, cause) = (convert_exit_status(status), io::read_to_string(error_pipe)?);
    Ok(if cause.is_empty() {
        CommandOutcome::Exited(exit_code)
    } else {
        CommandOutcome::NotStarted { exit_code, cause }
    })
}

/// Sends `signal` unless `reaper` was reaped, and waits for its exit for at most `timeout`.
async fn stop_reaper(reaper: &mut Child, signal: Signal, timeout: Duration) {
    if let Some(pid) = reaper.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
        let _ = kill_process(pid, signal);
        let _ = tokio::time::timeout(timeout, reaper.wait()).await;
    }
}

/// Returns once the command and its descendants have been ended.
pub async fn run_user_command(
    words: &[OsString],
    network: &mut LaunchedNetwork,
    signals: &mut StopSignals,
) -> Result<CommandOutcome> {
    let (error_reader, error_writer) = io::pipe().context("cannot create a pipe")?;
    let mut reaper = spawn_reaper(words, network, &error_writer)?;
    drop(error_writer);
    // A signal to the whole process tree can reach the supervisor first.
    let wait_for_stop = async {
        let _ = network.wait_for_stop().await;
        tokio::time::sleep(SIGNAL_GRACE_PERIOD).await;
    };
    let outcome = tokio::select! {
        biased;
        stop = signals.receive_signal() => {
            stop_reaper(&mut reaper, stop.signal, SIGNAL_GRACE_PERIOD).await;
            Ok(CommandOutcome::Interrupted(stop.signal))
        }
        status = reaper.wait() => status.and_then(|status| read_outcome(status, error_reader)),
        () = wait_for_stop => Ok(CommandOutcome::NetworkStopped),
    };
    stop_reaper(&mut reaper, KILL_REQUEST, KILL_TIMEOUT).await;
    Ok(outcome?)
}
