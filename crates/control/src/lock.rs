//! The lock that admits one supervisor per directory, and stopping a network through it.
//!
//! Every node holds a duplicate of the lock's descriptor, so a free lock means that no process of the
//! network is left, even after its supervisor was killed. The supervisor also holds a POSIX record lock on
//! `supervisor.pid`, through which the kernel gives its pid in the PID namespace of whoever asks.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, Pid, Signal, fcntl_getlk, kill_process};
use wildgate_node::data_dir::DataDir;

use crate::control_client::ControlClient;
use crate::descriptor::NetworkDescriptor;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Covers the exit of a supervisor that was just killed.
const SUPERVISOR_EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the exit of its nodes, on a busy machine.
const NODE_EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const TERMINATE_TIMEOUT: Duration = Duration::from_secs(5);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

fn try_lock(file: &File) -> Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error).context("cannot lock the data directory"),
    }
}

/// The supervisor's lock on `supervisor.pid`. The process must not open that file again, which would release it.
pub struct PidFile(File);

impl PidFile {
    /// Requires the directory's lock.
    pub fn create_file(data_dir: &DataDir) -> Result<Self> {
        let path = data_dir.get_pid_path();
        let create_locked = || -> std::io::Result<File> {
            let mut file = File::create(&path)?;
            fcntl_lock(&file, FlockOperation::LockExclusive)?;
            writeln!(file, "{}", std::process::id())?;
            Ok(file)
        };
        create_locked().map(Self).with_context(|| format!("cannot write {}", path.display()))
    }

    /// After that the supervisor must stop: no command could find it, or one has no other way to reach it.
    pub fn is_removed(&self) -> Result<bool> {
        Ok(self.0.metadata()?.nlink() == 0)
    }
}

enum SupervisorProcess {
    Absent,
    Visible(Pid),
    InOtherNamespace,
}

fn find_supervisor(data_dir: &DataDir) -> Result<SupervisorProcess> {
    let Some(file) = open_existing(&data_dir.get_pid_path())? else { return Ok(SupervisorProcess::Absent) };
    Ok(match fcntl_getlk(file, &FlockType::WriteLock.into())? {
        Some(lock) => lock.pid.map_or(SupervisorProcess::InOtherNamespace, SupervisorProcess::Visible),
        None => SupervisorProcess::Absent,
    })
}

fn open_existing(path: &Path) -> Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot open {}", path.display())),
    }
}

/// Keeps the network in `data_dir` from starting while the result exists. Fails if it is running.
pub(crate) fn acquire_read_lock(data_dir: &DataDir) -> Result<Option<File>> {
    let file = open_existing(&data_dir.get_lock_path())?;
    ensure!(
        file.as_ref().is_none_or(|file| file.try_lock_shared().is_ok()),
        "the network in {} is running; stop it with `wildgate down`",
        data_dir.get_path().display()
    );
    Ok(file)
}

/// Whether a lock that was first tried at `start_time` can still be held only by processes that were killed.
fn is_release_expected(data_dir: &DataDir, start_time: Instant) -> Result<bool> {
    let has_supervisor = !matches!(find_supervisor(data_dir)?, SupervisorProcess::Absent);
    Ok(start_time.elapsed() < if has_supervisor { SUPERVISOR_EXIT_TIMEOUT } else { NODE_EXIT_TIMEOUT })
}

/// Blocks until no process of the network is left. Fails if it is running.
pub(crate) fn wait_for_killed_processes(data_dir: &DataDir) -> Result<()> {
    let Some(file) = open_existing(&data_dir.get_lock_path())? else { return Ok(()) };
    let start_time = Instant::now();
    while !try_lock(&file)? {
        ensure!(is_release_expected(data_dir, start_time)?, "the network is running");
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// The lock is held until this process and its nodes have exited.
pub async fn acquire_lock(data_dir: &DataDir) -> Result<&'static File> {
    let directory = data_dir.get_path().display();
    let file = data_dir
        .create_directory()
        .and_then(|()| File::options().create(true).append(true).open(data_dir.get_lock_path()))
        .with_context(|| format!("cannot use {directory} as the data directory"))?;
    let start_time = Instant::now();
    while !try_lock(&file)? {
        ensure!(
            is_release_expected(data_dir, start_time)?,
            "a network is already running in {directory}; stop it with `wildgate down`, or use another --data-dir"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(Box::leak(Box::new(file)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopScope {
    ThisMachine,
    AllMachines,
}

/// Stops the network in `path` and keeps its data. Succeeds if nothing is running.
///
/// Returns the control URLs of the machines that did not respond.
pub async fn stop_network(path: &Path, scope: StopScope) -> Result<Vec<String>> {
    let data_dir = DataDir::new(path)?;
    let is_spread = |descriptor: &NetworkDescriptor| {
        descriptor.machines.len() > 1 || !data_dir.get_settings_path().exists()
    };
    // The local processes are stopped even if the descriptor is missing or unreadable.
    let descriptor = NetworkDescriptor::read_from(path).ok().filter(is_spread);
    let unreachable_urls = match descriptor.filter(|_| scope == StopScope::AllMachines) {
        Some(descriptor) => ControlClient::new(&descriptor)?.stop_machines().await,
        None => Vec::new(),
    };
    stop_local_processes(&data_dir).await?;
    Ok(unreachable_urls)
}

async fn stop_local_processes(data_dir: &DataDir) -> Result<()> {
    let Some(file) = open_existing(&data_dir.get_lock_path())? else { return Ok(()) };
    let (start_time, mut last_sent) = (Instant::now(), None);
    while !try_lock(&file)? {
        let elapsed = start_time.elapsed();
        ensure!(elapsed < STOP_TIMEOUT, "the network's processes did not exit within {STOP_TIMEOUT:?}");
        let signal = if elapsed < TERMINATE_TIMEOUT { Signal::TERM } else { Signal::KILL };
        match find_supervisor(data_dir)? {
            SupervisorProcess::Visible(pid) if last_sent != Some((pid, signal)) => {
                last_sent = Some((pid, signal));
                match kill_process(pid, signal) {
                    Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                    Err(error) => bail!("cannot signal supervisor pid {pid}: {error}"),
                }
            }
            SupervisorProcess::InOtherNamespace => std::fs::remove_file(data_dir.get_pid_path())?,
            SupervisorProcess::Visible(_) | SupervisorProcess::Absent => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
