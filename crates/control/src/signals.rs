//! The signals that end a foreground command or a supervisor.

use std::io;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tokio::signal::unix::{self, SignalKind};

/// While this exists, SIGINT, SIGTERM and SIGHUP are queued instead of ending the process.
pub struct StopSignals([unix::Signal; 3]);

impl StopSignals {
    pub fn new() -> io::Result<Self> {
        let [interrupt, terminate, hangup] =
            [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(unix::signal);
        Ok(Self([interrupt?, terminate?, hangup?]))
    }

    pub async fn receive_signal(&mut self) -> Signal {
        let [interrupt, terminate, hangup] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => Signal::INT,
            _ = terminate.recv() => Signal::TERM,
            _ = hangup.recv() => Signal::HUP,
        }
    }
}

/// Signals the process group that `pid` leads, or else only `pid`. Neither has to exist.
pub fn signal_process_and_group(pid: u32, signal: Signal) {
    if let Some(pid) = i32::try_from(pid).ok().and_then(Pid::from_raw) {
        let _ = kill_process_group(pid, signal).or_else(|_| kill_process(pid, signal));
    }
}
