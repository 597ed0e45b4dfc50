//! The lock that admits one supervisor per directory, and stopping a network through it.
//!
//! Every node holds a duplicate of the lock's descriptor, so a free lock means that no process of the
//! network is left, even after its supervisor was killed. The file contains the supervisor's pid.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use wildgate_node::data_dir::DataDir;

use crate::control_client::ControlClient;
use crate::descriptor::NetworkDescriptor;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Covers the exit of the nodes of a supervisor that was just killed.
const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(2);
const TERMINATE_TIMEOUT: Duration = Duration::from_secs(5);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);

fn try_lock(file: &File) -> Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error).context("cannot lock the data directory"),
    }
}

fn read_pid(data_dir: &DataDir) -> Option<Pid> {
    let pid: i32 = std::fs::read_to_string(data_dir.get_lock_path()).ok()?.parse().ok()?;
    Pid::from_raw(pid.max(0))
}

/// The lock is held until this process and its nodes have exited.
pub async fn acquire_lock(data_dir: &DataDir) -> Result<&'static File> {
    let directory = data_dir.get_path().display();
    let mut file = data_dir
        .create_directory()
        .and_then(|()| File::options().create(true).append(true).open(data_dir.get_lock_path()))
        .with_context(|| format!("cannot use {directory} as the data directory"))?;
    let deadline = Instant::now() + ACQUIRE_TIMEOUT;
    while !try_lock(&file)? {
        ensure!(
            Instant::now() < deadline,
            "a network is already running in {directory} (supervisor pid {}); stop it with `wildgate down`, \
             or use another --data-dir",
            Pid::as_raw(read_pid(data_dir))
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    file.set_len(0)?;
    file.write_all(std::process::id().to_string().as_bytes())?;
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
    let file = match File::open(data_dir.get_lock_path()) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot open {}", data_dir.get_lock_path().display()))?,
    };
    let (start_time, mut last_sent) = (Instant::now(), None);
    while !try_lock(&file)? {
        let elapsed = start_time.elapsed();
        ensure!(elapsed < STOP_TIMEOUT, "the network's processes did not exit within {STOP_TIMEOUT:?}");
        let signal = if elapsed < TERMINATE_TIMEOUT { Signal::TERM } else { Signal::KILL };
        if let Some(pid) = read_pid(data_dir).filter(|pid| last_sent != Some((*pid, signal))) {
            last_sent = Some((pid, signal));
            match kill_process(pid, signal) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                Err(error) => {
                    return Err(error).with_context(|| format!("cannot signal supervisor pid {pid}"));
                }
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
