//! The signals that end a foreground command or a supervisor.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use signal_hook_tokio::SignalsInfo;

/// How long the command of a run may clean up after a stop signal before it is killed.
pub const SIGNAL_GRACE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct StopSignal {
    pub signal: Signal,
    /// Ctrl-C, which the terminal has sent to every process of this process group.
    pub is_from_terminal: bool,
}

/// While this exists, SIGINT, SIGTERM and SIGHUP are queued instead of ending the process.
pub struct StopSignals(SignalsInfo<WithRawSiginfo>);

#[expect(unsafe_code)]
pub fn is_signal_ignored(signal: Signal) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and without a new action the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal.as_raw(), std::ptr::null(), &raw mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

impl StopSignals {
    pub fn new() -> io::Result<Self> {
        // `nohup` ignores SIGHUP on purpose. A shell ignores SIGINT in every background job, which `kill -INT` must stop.
        let hangup = (!is_signal_ignored(Signal::HUP)).then_some(Signal::HUP);
        SignalsInfo::new([Signal::INT, Signal::TERM].into_iter().chain(hangup).map(Signal::as_raw)).map(Self)
    }

    /// Cancel-safe.
    pub async fn receive_signal(&mut self) -> StopSignal {
        let info = self.0.next().await.expect("the stream is never closed");
        let signal = Signal::from_named_raw(info.si_signo).expect("only named signals are registered");
        StopSignal { signal, is_from_terminal: signal == Signal::INT && info.si_code == libc::SI_KERNEL }
    }
}

/// Signals the process group that `pid` leads, or else only `pid`. Neither has to exist.
pub fn signal_process_and_group(pid: u32, signal: Signal) {
    if let Some(pid) = i32::try_from(pid).ok().and_then(Pid::from_raw) {
        let _ = kill_process_group(pid, signal).or_else(|_| kill_process(pid, signal));
    }
}
