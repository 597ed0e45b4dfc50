//! The command of `wildgate run`: its environment, its signals and its exit.

use std::ffi::OsString;
use std::io::IsTerminal;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::process::{Child, Command};
use wildgate_control::access::{CONTROL_URL_VARIABLE, WRITE_TOKEN_VARIABLE};
use wildgate_control::signals::SIGNAL_GRACE_PERIOD;
use wildgate_control::{LaunchedNetwork, StopSignals, signal_process_and_group};

pub enum CommandOutcome {
    Exited(u8),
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

fn spawn_command(words: &[OsString], network: &LaunchedNetwork, has_own_group: bool) -> Result<Child> {
    let (program, arguments) = words.split_first().context("COMMAND is empty")?;
    let descriptor = network.get_descriptor();
    let mut command = Command::new(program);
    command
        .args(arguments)
        .env("WILDGATE_URL", &descriptor.gateway_url)
        .env("WILDGATE_DATA_DIR", network.get_data_dir());
    // The URL of another network would misdirect the command.
    command.env_remove(CONTROL_URL_VARIABLE);
    command.envs(descriptor.instance_id.iter().map(|id| ("WILDGATE_INSTANCE", id)));
    command.envs(descriptor.write_token.iter().map(|token| (WRITE_TOKEN_VARIABLE, token)));
    if has_own_group {
        command.process_group(0);
    }
    network.spawn_owned_process(command).with_context(|| format!("cannot run {}", program.display()))
}

/// Returns once the command, and what it left in its process group, has been ended.
pub async fn run_user_command(
    words: &[OsString],
    network: &mut LaunchedNetwork,
    signals: &mut StopSignals,
) -> Result<CommandOutcome> {
    // Its own group lets its descendants be killed with it, but a background group cannot read the terminal.
    let has_own_group = !std::io::stdin().is_terminal();
    let spawn_result = spawn_command(words, network, has_own_group);
    if spawn_result.is_err() {
        let _ = network.release_owned_process().await;
    }
    let mut child = spawn_result?;
    let pid = child.id().context("the command has no pid")?;
    let outcome = tokio::select! {
        biased;
        stop = signals.receive_signal() => {
            if has_own_group || !stop.is_from_terminal {
                signal_process_and_group(pid, stop.signal);
            }
            let _ = tokio::time::timeout(SIGNAL_GRACE_PERIOD, child.wait()).await;
            Ok(CommandOutcome::Interrupted(stop.signal))
        }
        status = child.wait() => status.map(|status| CommandOutcome::Exited(convert_exit_status(status))),
        _ = network.wait_for_exit() => Ok(CommandOutcome::NetworkStopped),
    };
    signal_process_and_group(pid, Signal::KILL);
    // A supervisor that has exited cannot take this message; `wait_for_exit` reports that.
    let _ = network.release_owned_process().await;
    Ok(outcome?)
}
