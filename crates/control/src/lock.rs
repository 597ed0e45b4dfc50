//! The lock that admits one supervisor per directory, and stopping a network through it.
//!
//! Every node holds a duplicate of the lock's descriptor, so a free lock means that no process of the
//! network is left, even after its supervisor was killed. The supervisor also holds a POSIX record lock on
//! `supervisor.pid`, through which the kernel gives its pid in the PID namespace of whoever asks. A shared
//! lock on the directory itself shows a supervisor that is still stopping after both files were removed.
//!
//! All that holds only where the locks are shared, so each answer here also consults the `lease`.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, Pid, Signal, fcntl_getlk, kill_process};
use wildgate_directory::data_dir::{
    DataDir, PRIVATE_FILE_MODE, ignore_not_found, read_versioned_json, recreate_file, remove_file,
};

use crate::control_client::ControlClient;
use crate::descriptor::NetworkDescriptor;
use crate::lease::{Lease, LeaseState, check_earlier_release, observe_lease};
pub use crate::lease::{release_lease, set_expired_lease};
use crate::machine_dir::{find_local_machine, is_client_dir};
use crate::open_file::OpenFile;
use crate::rendezvous::RendezvousFile;
use crate::settings::Settings;
use crate::supervisor_process::find_by_working_directory;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Covers the exit of a supervisor that was just killed.
const SUPERVISOR_EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the exit of its nodes, on a busy machine.
const NODE_EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const TERMINATE_TIMEOUT: Duration = Duration::from_secs(5);
/// For a rendezvous with a launcher, which waits up to 15 s for its machines and 10 s for the removal of its job.
const JOB_TERMINATE_TIMEOUT: Duration = Duration::from_secs(27);
pub(crate) const STOP_TIMEOUT: Duration = Duration::from_secs(30);

fn is_acquired(result: Result<(), TryLockError>) -> Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error).context("cannot lock the data directory"),
    }
}

/// A supervisor's right to change its data directory.
pub struct DirectoryLock {
    lock_file: OpenFile,
    /// The process must not open this file again, which would release its record lock.
    pid_file: Option<OpenFile>,
    lease: &'static Lease,
    _directory: File,
}

impl DirectoryLock {
    /// Writes the directory's inode number to `supervisor.lock`, and this process's id to `supervisor.pid`.
    pub fn record_owner(&mut self, data_dir: &DataDir) -> Result<()> {
        let (mut lock_file, inode) = (self.lock_file.get_file(), data_dir.read_inode()?);
        (lock_file.set_len(0).and_then(|()| lock_file.write_all(format!("{inode}\n").as_bytes())))
            .with_context(|| format!("cannot write {}", data_dir.get_lock_path().display()))?;
        let path = data_dir.get_pid_path();
        let create_locked = || {
            let mut file = recreate_file(&path, PRIVATE_FILE_MODE)?;
            fcntl_lock(&file, FlockOperation::LockExclusive)?;
            writeln!(file, "{}", std::process::id())?;
            OpenFile::new(file, &path)
        };
        self.pid_file = Some(create_locked().with_context(|| format!("cannot write {}", path.display()))?);
        Ok(())
    }

    fn list_files(&self) -> impl Iterator<Item = &OpenFile> {
        std::iter::once(&self.lock_file).chain(&self.pid_file)
    }

    /// Whether the last supervisor's end is known only from the expiry of its lease. Its nodes may then be frozen.
    pub(crate) fn is_takeover(&self) -> bool {
        self.lease.is_takeover
    }

    /// Whether one of the three files was removed or replaced. After that the supervisor must stop: the lock excludes
    /// no other one, no command could find it, or one has no other way to reach it.
    pub fn is_removed(&self) -> bool {
        self.lease.is_removed() || self.list_files().any(|file| matches!(file.is_at_path(), Ok(false)))
    }

    /// Call it before each change of the directory. With neither file left, its contents may be another network's.
    pub fn check_held(&self) -> Result<()> {
        for file in self.list_files() {
            if file.is_at_path().with_context(|| format!("cannot read {}", file.get_path().display()))? {
                return Ok(());
            }
        }
        bail!("the contents of the data directory were removed or replaced")
    }
}

impl AsFd for DirectoryLock {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.lock_file.get_file().as_fd()
    }
}

enum SupervisorProcess {
    Absent,
    Visible(Pid),
    /// In another PID namespace or lock domain.
    Unreachable,
}

fn find_supervisor(data_dir: &DataDir) -> Result<SupervisorProcess> {
    if ignore_removed_directory(data_dir, observe_lease(data_dir), LeaseState::Released)?
        == LeaseState::Renewed
    {
        return Ok(SupervisorProcess::Unreachable);
    }
    let Some(file) = open_existing(&data_dir.get_pid_path())? else { return Ok(SupervisorProcess::Absent) };
    Ok(match fcntl_getlk(file, &FlockType::WriteLock.into())? {
        Some(lock) => lock.pid.map_or(SupervisorProcess::Unreachable, SupervisorProcess::Visible),
        None => SupervisorProcess::Absent,
    })
}

fn open_existing(path: &Path) -> Result<Option<File>> {
    ignore_not_found(File::open(path)).with_context(|| format!("cannot open {}", path.display()))
}

/// Whether a process of the network in `data_dir` exists. Blocks while a lease from another lock domain expires.
pub fn is_running(data_dir: &DataDir) -> Result<bool> {
    ignore_removed_directory(data_dir, has_live_holder(data_dir), false)
}

/// The launcher of a temporary network removes the directory after the stop, which can be between two reads of it.
fn ignore_removed_directory<T>(data_dir: &DataDir, result: Result<T>, stopped_value: T) -> Result<T> {
    match result {
        Err(_) if matches!(data_dir.get_path().try_exists(), Ok(false)) => Ok(stopped_value),
        result => result,
    }
}

fn has_live_holder(data_dir: &DataDir) -> Result<bool> {
    let Some(directory) = open_existing(data_dir.get_path())? else { return Ok(false) };
    let is_free = match open_existing(&data_dir.get_lock_path())? {
        Some(file) => {
            // A copy that was made with links shares the original's locks.
            if has_copied_lock(data_dir)? {
                return Ok(observe_lease(data_dir)? == LeaseState::Renewed);
            }
            is_acquired(file.try_lock_shared())?
        }
        // A supervisor's lock is shared, so an exclusive one is another program's.
        None => is_acquired(directory.try_lock())? || !is_acquired(directory.try_lock_shared())?,
    };
    Ok(!is_free || !matches!(find_supervisor(data_dir)?, SupervisorProcess::Absent))
}

/// Whether the lock file has the inode number of another directory. Releases up to 0.3.0 wrote none; 0.1.0 wrote its
/// pid, without a line end.
pub(crate) fn has_copied_lock(data_dir: &DataDir) -> Result<bool> {
    let Some(file) = open_existing(&data_dir.get_lock_path())? else { return Ok(false) };
    let Some(Ok(inode)) = io::read_to_string(&file)?.strip_suffix('\n').map(str::parse::<u64>) else {
        return Ok(false);
    };
    Ok(inode != data_dir.read_inode()?)
}

/// Keeps the network in `data_dir` from starting while the result exists. Fails if it is running.
pub(crate) fn acquire_read_lock(data_dir: &DataDir) -> Result<Option<File>> {
    let file = open_existing(&data_dir.get_lock_path())?;
    ensure!(
        wait_for_killed_processes(data_dir).is_ok()
            && file.as_ref().is_none_or(|file| file.try_lock_shared().is_ok()),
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
pub fn wait_for_killed_processes(data_dir: &DataDir) -> Result<()> {
    let start_time = Instant::now();
    while is_running(data_dir)? {
        ensure!(is_release_expected(data_dir, start_time)?, "the network is running");
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// The lock is held until this process and its nodes have exited.
pub async fn acquire_lock(data_dir: &DataDir) -> Result<&'static mut DirectoryLock> {
    let (directory, start_time) = (data_dir.get_path().display(), Instant::now());
    loop {
        let lock = try_acquire_lock(data_dir)
            .with_context(|| format!("cannot use {directory} as the data directory"))?;
        if let Some(lock) = lock {
            return Ok(Box::leak(Box::new(lock)));
        }
        ensure!(
            is_release_expected(data_dir, start_time)?,
            "a network is already running in {directory}; stop it with `wildgate down`, or use another --data-dir"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn try_acquire_lock(data_dir: &DataDir) -> Result<Option<DirectoryLock>> {
    if is_running(data_dir)? {
        return Ok(None);
    }
    check_earlier_release(data_dir)?;
    let path = data_dir.get_lock_path();
    let file = File::options().create(true).append(true).mode(PRIVATE_FILE_MODE).open(&path)?;
    if !is_acquired(file.try_lock())? {
        return Ok(None);
    }
    let directory = File::open(data_dir.get_path())?;
    // If another process has locked the directory, as the launcher of a temporary one has, that lock serves too.
    is_acquired(directory.try_lock_shared())?;
    let lock_file = OpenFile::new(file, &path)?;
    let lease = Lease::acquire(data_dir)?;
    Ok(lease.map(|lease| DirectoryLock { lock_file, pid_file: None, lease, _directory: directory }))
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
    let result = stop_through_directory(path, scope).await;
    if result.is_err()
        && is_running(&DataDir::new(path)?).is_err()
        && let Some(pid) = find_by_working_directory(path)?
    {
        let mut request = StopRequest::new(TERMINATE_TIMEOUT);
        while find_by_working_directory(path)? == Some(pid) {
            request.signal_and_wait(Some(pid)).await?;
        }
        return result.context(
            "stopped the processes on this machine, but cannot find the network's other machines, if any",
        );
    }
    result
}

async fn stop_through_directory(path: &Path, scope: StopScope) -> Result<Vec<String>> {
    if scope == StopScope::ThisMachine {
        return stop_local_processes(&find_local_machine(path)?).await.map(|()| Vec::new());
    }
    let data_dir = DataDir::new(path)?;
    // The local processes are stopped even if the descriptor is missing or unreadable.
    let unreachable_urls =
        request_machine_stops(&data_dir, is_running(&data_dir)? && !is_client_dir(&data_dir)?).await;
    stop_local_processes(&data_dir).await?;
    unreachable_urls
}

/// With `is_local`, the machine of `data_dir` need not respond: signals stop it.
async fn request_machine_stops(data_dir: &DataDir, is_local: bool) -> Result<Vec<String>> {
    let settings_path = data_dir.get_settings_path();
    let descriptor = NetworkDescriptor::read_from(data_dir.get_path());
    let machine_count = match &descriptor {
        Ok(descriptor) => descriptor.machines.len(),
        Err(_) => {
            read_versioned_json(&settings_path).map_or(1, |settings: Settings| settings.placement.hosts.len())
        }
    };
    if machine_count == 1 && !is_client_dir(data_dir)? {
        return Ok(Vec::new());
    }
    let descriptor = descriptor.context("cannot stop the network's other machines")?;
    let mut urls = ControlClient::new(&descriptor)?.stop_machines().await;
    urls.retain(|url| !(is_local && *url == descriptor.control_url));
    Ok(urls)
}

async fn stop_local_processes(data_dir: &DataDir) -> Result<()> {
    let has_job =
        RendezvousFile::read_from(data_dir).is_ok_and(|file| file.is_some_and(|file| file.has_launcher));
    let mut request = StopRequest::new(if has_job { JOB_TERMINATE_TIMEOUT } else { TERMINATE_TIMEOUT });
    while is_running(data_dir)? {
        let pid = match find_supervisor(data_dir)? {
            SupervisorProcess::Visible(pid) => Some(pid),
            SupervisorProcess::Unreachable => remove_file(&data_dir.get_pid_path()).map(|()| None)?,
            SupervisorProcess::Absent => None,
        };
        request.signal_and_wait(pid).await?;
    }
    Ok(())
}

/// Sends a supervisor SIGTERM once, and SIGKILL after `terminate_timeout`.
struct StopRequest {
    start_time: Instant,
    terminate_timeout: Duration,
    last_sent: Option<(Pid, Signal)>,
}

impl StopRequest {
    fn new(terminate_timeout: Duration) -> Self {
        Self { start_time: Instant::now(), terminate_timeout, last_sent: None }
    }

    /// Waits for one `POLL_INTERVAL`. Fails after `STOP_TIMEOUT`.
    async fn signal_and_wait(&mut self, supervisor_pid: Option<Pid>) -> Result<()> {
        let elapsed = self.start_time.elapsed();
        ensure!(elapsed < STOP_TIMEOUT, "the network's processes did not exit within {STOP_TIMEOUT:?}");
        let signal = if elapsed < self.terminate_timeout { Signal::TERM } else { Signal::KILL };
        if let Some(pid) = supervisor_pid
            && self.last_sent.replace((pid, signal)) != Some((pid, signal))
        {
            match kill_process(pid, signal) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                Err(error) => bail!("cannot signal supervisor pid {pid}: {error}"),
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;
    use std::thread::JoinHandle;

    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;

    /// The file at `get_path` is a FIFO, so its reader waits until the directory has been removed.
    fn remove_during_read(get_path: fn(&DataDir) -> PathBuf) -> (DataDir, JoinHandle<()>) {
        let directory = tempfile::tempdir().unwrap();
        let data_dir = DataDir::new(directory.path()).unwrap();
        let path = get_path(&data_dir);
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        let remover = std::thread::spawn(move || {
            let mut file = File::options().write(true).open(path).unwrap();
            file.write_all(b"1\n").unwrap();
            while rustix::io::ioctl_fionread(&file).unwrap() > 0 {
                std::thread::yield_now();
            }
            directory.close().unwrap();
        });
        (data_dir, remover)
    }

    #[tokio::test]
    async fn directory_that_is_removed_during_a_poll_counts_as_stopped() {
        let (data_dir, remover) = remove_during_read(DataDir::get_lock_path);
        stop_local_processes(&data_dir).await.unwrap();
        remover.join().unwrap();
    }

    #[test]
    fn directory_that_is_removed_during_a_read_is_not_running() {
        for get_path in [DataDir::get_lock_path, DataDir::get_lease_path] {
            let (data_dir, remover) = remove_during_read(get_path);
            assert!(!is_running(&data_dir).unwrap());
            remover.join().unwrap();
        }
        let (data_dir, remover) = remove_during_read(DataDir::get_lease_path);
        assert!(matches!(find_supervisor(&data_dir).unwrap(), SupervisorProcess::Absent));
        remover.join().unwrap();
    }
}
