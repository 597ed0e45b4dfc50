//! Gives the controlling terminal to a command in its own process group, once the kernel stops it for using the terminal.
//!
//! Until then the group of `run` keeps the terminal, because a pager or a calling script in that group may need it.
//! Afterwards a probe in the command's group detects the terminal's signals, which are forwarded to the group of `run`.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::process::Child;
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process_group, test_kill_process_group, waitid,
};
use rustix::termios::{tcgetpgrp, tcsetpgrp};

use crate::command_reaper::{create_probe_command, stop_probe};

/// No signal reports a change of the foreground group.
pub const FOREGROUND_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct JobControl {
    terminal: File,
    run_group: Pid,
    command_group: Pid,
    probe: Option<Child>,
    /// The terminal's signal that has stopped `command_group`.
    stop_signal: Option<Signal>,
}

impl JobControl {
    /// `None` without a controlling terminal. The command must have started, or it would inherit the ignored signals.
    #[expect(unsafe_code)]
    pub fn open_terminal(run_group: Pid, command_group: Pid) -> Option<Self> {
        let terminal = File::open("/dev/tty").ok()?;
        // `tcsetpgrp` requires this of a background process. A probe that stopped before its `exec` would block `spawn`.
        for signal in [libc::SIGTTIN, libc::SIGTTOU] {
            // SAFETY: no handler is installed or replaced.
            unsafe { libc::signal(signal, libc::SIG_IGN) };
        }
        Some(Self { terminal, run_group, command_group, probe: None, stop_signal: None })
    }

    pub fn get_probe_pid(&self) -> Option<Pid> {
        self.probe.as_ref().map(Pid::from_child)
    }

    fn is_foreground(&self, group: Pid) -> bool {
        tcgetpgrp(&self.terminal) == Ok(group)
    }

    /// Continues a stopped command if it may run, and stops the group of `run` if a shell has to take part.
    pub fn poll_command(&mut self) {
        // One interval after Ctrl-Z, the shell has taken the terminal, unless an orphaned `run_group` ignored the signal.
        if self.stop_signal == Some(Signal::TSTP) {
            self.continue_command();
        }
        if let Some(signal) = self.take_stop_signal() {
            self.stop_signal = Some(signal);
            let is_background_job =
                !self.is_foreground(self.run_group) && !self.is_foreground(self.command_group);
            if signal == Signal::TSTP || is_background_job {
                let _ = kill_process_group(self.run_group, signal);
                return;
            }
        }
        if self.stop_signal.is_some() && self.is_foreground(self.run_group) {
            let group = self.command_group.as_raw_nonzero().get();
            self.probe =
                self.probe.take().or_else(|| create_probe_command().process_group(group).spawn().ok());
            let _ = tcsetpgrp(&self.terminal, self.command_group);
        }
        if self.stop_signal.is_some() && self.is_foreground(self.command_group) {
            self.continue_command();
        }
    }

    /// Leaves out a signal that another process has sent to pause the command.
    fn take_stop_signal(&self) -> Option<Signal> {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG;
        let status = waitid(WaitId::Pgid(Some(self.command_group)), options).ok()??;
        Signal::from_named_raw(status.stopping_signal()?).filter(|signal| match *signal {
            Signal::TSTP => self.is_foreground(self.command_group),
            signal => matches!(signal, Signal::TTIN | Signal::TTOU),
        })
    }

    fn continue_command(&mut self) {
        self.stop_signal = None;
        let _ = kill_process_group(self.command_group, Signal::CONT);
    }

    /// Ends the probe. If one of the terminal's signals had ended it, forwards that signal and returns `true`.
    /// With `is_signaled`, the probe's signal came from `run` and is not sent back.
    pub fn forward_probe_signal(&mut self, is_signaled: bool) -> bool {
        self.probe.take().and_then(stop_probe).is_some_and(|signal| {
            !is_signaled
                && matches!(signal, Signal::INT | Signal::QUIT | Signal::HUP)
                && kill_process_group(self.run_group, signal).is_ok()
        })
    }

    /// Returns the terminal to the group of `run`, unless a running process, such as a shell, has taken it.
    pub fn restore_foreground(&self) {
        let is_ended =
            |group| group == self.command_group || test_kill_process_group(group) == Err(Errno::SRCH);
        if tcgetpgrp(&self.terminal).is_ok_and(is_ended) {
            let _ = tcsetpgrp(&self.terminal, self.run_group);
        }
    }
}
