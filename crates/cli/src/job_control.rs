//! Gives the controlling terminal to a command in its own process group, once the kernel stops it for using the terminal.
//!
//! Until then the group of `run` keeps the terminal, because a pager or a calling script in that group may need it.
//! One probe in the command's group shows each such stop, since the process that has used the terminal may be no child.
//! Afterwards a second probe in the command's group detects the terminal's signals, which are forwarded to the group of `run`.

use std::fs::File;
use std::io::{self, Read as _, Write as _};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use procfs::process::Process;
use rustix::io::Errno;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process_group, setpgid,
    test_kill_process_group, waitid,
};
use rustix::termios::{tcgetpgrp, tcsetpgrp};
use wildgate_control::signals::is_signal_ignored;

use crate::command_reaper::{REAPER_COMMAND, create_probe_command, set_parent_exit_signal, stop_probe};

/// No signal reports a change of the foreground group.
pub const FOREGROUND_POLL_INTERVAL: Duration = Duration::from_millis(100);

const TERMINAL_SIGNALS: [Signal; 3] = [Signal::INT, Signal::QUIT, Signal::HUP];
/// The kernel sends them to a background group in which a process uses the terminal.
const ACCESS_SIGNALS: [Signal; 2] = [Signal::TTIN, Signal::TTOU];

/// Lets `TERMINAL_SIGNALS` end this probe only if the kernel has sent them, and unblocks them.
#[expect(unsafe_code)]
pub fn install_terminal_handlers() {
    extern "C" fn handle_signal(signal: i32, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
        // SAFETY: `SA_SIGINFO` makes `info` valid, and both calls are async-signal-safe.
        unsafe {
            if (*info).si_code == libc::SI_KERNEL {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
    for signal in TERMINAL_SIGNALS.into_iter().filter(|signal| !is_signal_ignored(*signal)) {
        // SAFETY: zeros are a valid `sigaction`, and `handle_signal` neither allocates nor locks.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = handle_signal as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
            libc::sigaddset(&raw mut action.sa_mask, signal.as_raw());
            libc::sigaction(signal.as_raw(), &raw const action, std::ptr::null_mut());
            libc::sigprocmask(libc::SIG_UNBLOCK, &raw const action.sa_mask, std::ptr::null_mut());
        }
    }
}

/// The probe starts with all but `stop_signals` blocked, so that it outlives the signals that the command sends to its group.
#[expect(unsafe_code)]
fn create_masked_probe(stop_signals: &'static [Signal]) -> Command {
    let mut command = create_probe_command();
    // SAFETY: zeros are a valid signal set, and the closure neither allocates nor locks.
    unsafe {
        command.pre_exec(move || {
            let mut signals = std::mem::zeroed();
            libc::sigfillset(&raw mut signals);
            for signal in stop_signals {
                libc::sigdelset(&raw mut signals, signal.as_raw());
            }
            libc::sigprocmask(libc::SIG_SETMASK, &raw const signals, std::ptr::null_mut());
            Ok(())
        });
    }
    command
}

fn spawn_terminal_probe(group: Pid) -> io::Result<Child> {
    create_masked_probe(&[Signal::TSTP])
        .arg("--terminal-only")
        .process_group(group.as_raw_nonzero().get())
        .spawn()
}

/// With a controlling terminal, starts a probe that is in the group of `command` before that executes, and stops with it.
#[expect(unsafe_code)]
pub fn spawn_stop_probe(command: &mut Command) -> io::Result<()> {
    if File::open("/dev/tty").is_err() {
        return Ok(());
    }
    let mut probe = create_masked_probe(&ACCESS_SIGNALS);
    set_parent_exit_signal(&mut probe, Signal::KILL);
    let mut probe = probe.arg("--join-group").stdout(Stdio::piped()).spawn()?;
    // The probe runs until its input ends, which is at the exit of this process.
    let input: &OwnedFd = Box::leak(Box::new(probe.stdin.take().expect("it is a pipe").into()));
    let mut output = probe.stdout.take().expect("it is a pipe");
    let wait_for_probe = move || {
        rustix::io::write(input, &getpid().as_raw_nonzero().get().to_ne_bytes())?;
        output.read_exact(&mut [0])
    };
    // SAFETY: `wait_for_probe` neither allocates nor locks.
    unsafe { command.pre_exec(wait_for_probe) };
    Ok(())
}

/// The probe's side of `spawn_stop_probe`.
#[expect(unsafe_code)]
pub fn join_command_group() -> io::Result<()> {
    for signal in ACCESS_SIGNALS {
        // SAFETY: no handler is installed or replaced.
        unsafe { libc::signal(signal.as_raw(), libc::SIG_DFL) };
    }
    let mut group = [0; 4];
    io::stdin().read_exact(&mut group)?;
    setpgid(None, Pid::from_raw(i32::from_ne_bytes(group)))?;
    io::stdout().write_all(b"\n")
}

fn open_process(pid: Pid) -> Option<Process> {
    Process::new(pid.as_raw_nonzero().get()).ok()
}

fn open_parent(process: &Process) -> Option<Process> {
    Process::new(process.stat().ok()?.ppid).ok()
}

fn is_run_stopped() -> bool {
    getppid().and_then(open_process).is_some_and(|run| run.stat().is_ok_and(|stat| stat.state == 'T'))
}

/// The group of the `run` whose command leads `command_group`, if there is one.
fn find_run_group(command_group: Pid) -> Option<Pid> {
    let reaper = open_parent(&open_process(command_group)?)?;
    let is_reaper = reaper.cmdline().ok()?.first()? == REAPER_COMMAND;
    Pid::from_raw(open_parent(&reaper)?.stat().ok()?.pgrp).filter(|_| is_reaper)
}

fn has_group_ended(group: Pid) -> bool {
    test_kill_process_group(group) == Err(Errno::SRCH)
}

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
        for signal in ACCESS_SIGNALS {
            // SAFETY: no handler is installed or replaced.
            unsafe { libc::signal(signal.as_raw(), libc::SIG_IGN) };
        }
        Some(Self { terminal, run_group, command_group, probe: None, stop_signal: None })
    }

    pub fn get_probe_pid(&self) -> Option<Pid> {
        self.probe.as_ref().map(Pid::from_child)
    }

    fn is_foreground(&self, group: Pid) -> bool {
        tcgetpgrp(&self.terminal) == Ok(group)
    }

    /// Whether `run_group` has the terminal, or the command of any `run` in that group.
    fn is_foreground_job(&self) -> bool {
        tcgetpgrp(&self.terminal).is_ok_and(|group| {
            [self.run_group, self.command_group].contains(&group)
                || find_run_group(group) == Some(self.run_group)
        })
    }

    /// Continues a stopped command if it may run, and stops the group of `run` if a shell has to take part.
    pub fn poll_command(&mut self) {
        // Ctrl-Z reaches only `run_group` while that has the terminal.
        if is_run_stopped() && !self.is_foreground_job() {
            if self.stop_signal.is_none() {
                self.stop_signal = Some(Signal::TSTP);
                let _ = kill_process_group(self.command_group, Signal::TSTP);
            }
            return;
        }
        // One interval after Ctrl-Z, the shell has taken the terminal, unless an orphaned `run_group` ignored the signal.
        if self.stop_signal == Some(Signal::TSTP) {
            self.continue_command();
        }
        if let Some(signal) = self.take_stop_signal() {
            self.stop_signal = Some(signal);
            // Another `run` may be about to return the terminal of its ended command.
            let is_background_job =
                !self.is_foreground_job() && !tcgetpgrp(&self.terminal).is_ok_and(has_group_ended);
            if signal == Signal::TSTP || is_background_job {
                let _ = kill_process_group(self.run_group, signal);
                return;
            }
        }
        if self.stop_signal.is_some() && self.is_foreground_job() {
            self.probe = self.probe.take().or_else(|| spawn_terminal_probe(self.command_group).ok());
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
            signal => ACCESS_SIGNALS.contains(&signal),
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
                && TERMINAL_SIGNALS.contains(&signal)
                && kill_process_group(self.run_group, signal).is_ok()
        })
    }

    /// Returns the terminal to the group of `run`, unless a running process, such as a shell, has taken it.
    pub fn restore_foreground(&self) {
        let is_ended = |group| group == self.command_group || has_group_ended(group);
        if tcgetpgrp(&self.terminal).is_ok_and(is_ended) {
            let _ = tcsetpgrp(&self.terminal, self.run_group);
        }
    }
}
