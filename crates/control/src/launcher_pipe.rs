//! The end of the pipes from [`crate::launcher`] that a supervisor or a rendezvous has.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::unix::pipe;
use wildgate_directory::working_directory::expand_working_directory;
use wildgate_node::node_process::encode_line;

use crate::launcher::{LaunchRequest, LaunchResponse, LaunchResult, LauncherMessage};
use crate::signals::SIGNAL_GRACE_PERIOD;

/// Covers the time in which `wildgate run` ends its command, which must not see `wildgate down` return.
pub const LAUNCHER_CLOSE_TIMEOUT: Duration = SIGNAL_GRACE_PERIOD.saturating_mul(2);

/// Afterwards a terminal's signals reach only the launcher.
///
/// A network that is not detached stays in its launcher's session. Linux's autogroup scheduling compares nice values
/// only within a session, so the followers would otherwise outrank the app. See `journal/many-networks.md`.
pub fn leave_launcher_group(request: &LaunchRequest) -> Result<()> {
    if request.is_detached {
        // Under some versions of gVisor the call returns 0, which `rustix` takes for a process id.
        nix::unistd::setsid().map(drop).context("setsid failed")
    } else {
        rustix::process::setpgid(None, None).context("setpgid failed")
    }
}

pub struct LauncherPipe {
    lines: Lines<BufReader<pipe::Receiver>>,
    pub expects_snapshot: bool,
}

impl LauncherPipe {
    /// Reads the first line of standard input.
    pub async fn receive_request() -> Result<(Self, LaunchRequest)> {
        let input = pipe::Receiver::from_owned_fd(rustix::io::dup(std::io::stdin()).context("dup failed")?)
            .context("standard input is not a launcher's pipe")?;
        let mut lines = BufReader::new(input).lines();
        let request = serde_json::from_str(&lines.next_line().await?.context("no launch request")?)?;
        Ok((Self { lines, expects_snapshot: false }, request))
    }

    /// Returns `false` at the end of the input, and never returns after `Detach`.
    async fn handle_message(&mut self) -> bool {
        let Ok(Some(line)) = self.lines.next_line().await else { return false };
        match serde_json::from_str(&line) {
            Ok(LauncherMessage::Detach) => std::future::pending().await,
            Ok(LauncherMessage::ExpectSnapshot) => self.expects_snapshot = true,
            Err(error) => {
                tracing::error!(%error, "invalid message from the launcher");
                return false;
            }
        }
        true
    }

    pub async fn wait_for_close(&mut self) {
        while self.handle_message().await {}
        self.expects_snapshot = false;
    }
}

pub fn send_launch_result(result: Result<LaunchResponse, &anyhow::Error>) {
    let result: LaunchResult = result.map_err(|error| expand_working_directory(&format!("{error:#}")));
    send_to_launcher(&result);
}

pub fn send_to_launcher(message: &impl serde::Serialize) {
    // A launcher that has exited needs no message.
    let _ = std::io::stdout().write_all(&encode_line(message));
}
