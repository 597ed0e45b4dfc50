//! `supervisor.lease`: shows a running supervisor to processes that do not share its file locks.
//!
//! A free lock proves that its holder has ended only within one *lock domain*: a local disk, or one mount of any other
//! file system in one boot of one kernel. The lease names its holder's domain, and has a counter that the holder increments. A process of
//! another domain takes the holder for ended only once the file is removed, or the counter has stood still for
//! `EXPIRY_TIMEOUT`. Nodes can outlast
//! a frozen holder, so their logs must stand still too. No wall clock is compared. `journal/lock-domains.md` has the options.
//!
//! The file is one line, `DOMAIN HOLDER COUNTER`, which a renewal overwrites in place. A process that has seen it
//! expire writes the lease and the logs' times to `supervisor.expired`, so that no other waits while they are the same.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write as _};
use std::os::unix::fs::{FileExt as _, MetadataExt as _, OpenOptionsExt as _};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::fs::FsWord;
use wildgate_directory::boot_id::get_boot_id;
use wildgate_directory::data_dir::{
    DataDir, PRIVATE_FILE_MODE, ignore_not_found, list_directory, recreate_file, remove_file,
};
use wildgate_directory::role::Role;
use wildgate_directory::working_directory::expand_working_directory;
use wildgate_node::reserve_descriptor_table;
use wildgate_types::LOG_FILE_NAME;
use wildgate_types::{ByteArray, hash_parts};

use crate::descriptor::NetworkDescriptor;
use crate::history::MachineHistory;
use crate::legacy_liveness::{UnfinishedLaunch, get_liveness_path};
use crate::lock::has_copied_lock;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// Covers a busy disk, and the attribute caches of FUSE and NFS.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(10);
/// Of several processes that replace an expired lease at once, all but the last exit within this time.
const TAKEOVER_DELAY: Duration = RENEWAL_INTERVAL.saturating_mul(4);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOG_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The `EXPIRED_CONTENT` of a directory without a lease whose logs have stood still.
const EARLIER_RELEASE_CONTENT: &[u8] = b"no lease";
/// Covers the listeners and channels of 1,000 validators, which the supervisor opens while the lease's thread runs.
const SUPERVISOR_DESCRIPTOR_COUNT: usize = 1 << 13;
/// ext4 and XFS. One kernel at a time mounts such a disk, and all its mounts share their locks. So a reboot, which
/// changes the boot id and may change the device number, needs no wait.
const LOCAL_FILE_SYSTEMS: [FsWord; 2] = [0xef53, 0x5846_5342];

/// A process supervises at most one directory.
static HELD_LEASE: OnceLock<Lease> = OnceLock::new();
/// The content that this process has last seen expire, so that a command waits for it only once.
static EXPIRED_CONTENT: Mutex<Option<Vec<u8>>> = Mutex::new(None);

/// Equal for two running processes only if they share the locks of the files in `directory`.
pub(crate) fn compute_lock_domain(directory: &Path) -> io::Result<String> {
    let (device, file_system) = (fs::metadata(directory)?.dev(), rustix::fs::statfs(directory)?.f_type);
    // 9p reports the file system of its server, but has no block device.
    let hash = if LOCAL_FILE_SYSTEMS.contains(&file_system) && rustix::fs::major(device) != 0 {
        hash_parts(&[b"wildgate/v1/local_disk"])
    } else {
        let boot_id = get_boot_id().unwrap_or_else(|| ByteArray(rand::random()));
        hash_parts(&[b"wildgate/v1/lock_domain", &boot_id.0, &device.to_le_bytes()])
    };
    Ok(hash.to_string()[..16].to_owned())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LeaseState {
    Released,
    /// The holder is or was in this lock domain, so the locks show whether it has ended.
    Local,
    /// The holder runs in another lock domain.
    Renewed,
    /// The holder was in another lock domain, and was killed or is frozen.
    Expired,
}

/// Watches the modification times of the validators' logs.
struct LogActivity<'a> {
    data_dir: &'a DataDir,
    next_time: Instant,
    times: Option<LogTimes>,
}

impl<'a> LogActivity<'a> {
    /// The first reading is delayed, because a cache may have times from before the nodes were killed.
    fn new(data_dir: &'a DataDir) -> Self {
        Self { data_dir, next_time: Instant::now() + 2 * LOG_POLL_INTERVAL, times: None }
    }

    fn has_changed(&mut self, is_last_read: bool) -> Result<bool> {
        if Instant::now() < self.next_time && !is_last_read {
            return Ok(false);
        }
        self.next_time = Instant::now() + LOG_POLL_INTERVAL;
        let times = read_log_times(self.data_dir)?;
        Ok(self.times.replace(times.clone()).is_some_and(|previous| previous != times))
    }
}

/// By the name of the validator's directory.
type LogTimes = BTreeMap<OsString, SystemTime>;

fn read_log_times(data_dir: &DataDir) -> Result<LogTimes> {
    let read_time = |directory: PathBuf| {
        let time = File::open(directory.join(LOG_FILE_NAME)).ok()?.metadata().ok()?.modified().ok()?;
        Some((directory.file_name()?.to_owned(), time))
    };
    Ok(list_directory(&data_dir.get_role_dir(Role::Validator))?.into_iter().filter_map(read_time).collect())
}

/// The content of `supervisor.expired`.
fn compute_expiry_hash(content: &[u8], times: &LogTimes) -> String {
    hash_parts(&[b"wildgate/v1/expired_lease", content, format!("{times:?}").as_bytes()]).to_string()
}

/// A copy, which may be a backup, stays unchanged. After a failure, as in a read-only directory, the next process waits too.
fn store_expiry(data_dir: &DataDir, hash: &str) -> Result<()> {
    if data_dir.get_lock_path().exists() && !has_copied_lock(data_dir)? {
        recreate_file(&data_dir.get_lease_expiry_path(), PRIVATE_FILE_MODE)?.write_all(hash.as_bytes())?;
    }
    Ok(())
}

/// Release 0.4.0 holds no lease, so only its logs show that it runs in this directory through another mount.
fn observe_earlier_release(data_dir: &DataDir) -> Result<LeaseState> {
    let may_run_elsewhere = || {
        let descriptor = NetworkDescriptor::read_from(data_dir.get_path())?;
        anyhow::Ok(
            descriptor.supervisor_pid.is_some()
                && descriptor.directory_inode == Some(data_dir.read_inode()?.to_string())
                && descriptor.is_from_other_device(data_dir)?
                && MachineHistory::read_from(data_dir)?.marker.is_none(),
        )
    };
    let mut expired_content = EXPIRED_CONTENT.lock().expect("no holder of the mutex panics");
    if expired_content.as_deref() != Some(EARLIER_RELEASE_CONTENT) && matches!(may_run_elsewhere(), Ok(true))
    {
        if wait_for_log_change(data_dir)? {
            return Ok(LeaseState::Renewed);
        }
        *expired_content = Some(EARLIER_RELEASE_CONTENT.to_vec());
    }
    Ok(LeaseState::Released)
}

/// Returns `false` after `EXPIRY_TIMEOUT`.
fn wait_for_log_change(data_dir: &DataDir) -> Result<bool> {
    let (deadline, mut logs) = (Instant::now() + EXPIRY_TIMEOUT, LogActivity::new(data_dir));
    while Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
        if logs.has_changed(Instant::now() >= deadline)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails if a release without a lease runs in `data_dir`. Call it before a launch that has found the locks free.
pub(crate) fn check_earlier_release(data_dir: &DataDir) -> Result<()> {
    let lacks_marker = || MachineHistory::read_from(data_dir).is_ok_and(|history| history.marker.is_none());
    let descriptor = NetworkDescriptor::read_from(data_dir.get_path()).ok();
    let Some(descriptor) = descriptor.filter(|file| file.has_local_supervisor() && lacks_marker()) else {
        return Ok(());
    };
    let problem =
        "a network of an earlier release is already running in it through another mount; stop it there";
    // Releases up to 0.3.0 stored no device number, so each mount may be another one.
    ensure!(descriptor.directory_device.is_some() || !wait_for_log_change(data_dir)?, "{problem}");
    let is_alive = |launch: UnfinishedLaunch| launch.is_from_this_boot() && !launch.is_copy(data_dir);
    ensure!(
        !(descriptor.is_from_other_device(data_dir)?
            && UnfinishedLaunch::read_from(data_dir).is_some_and(is_alive)),
        "{problem}. If this is a snapshot of its file system, or that has failed, delete {}",
        get_liveness_path(data_dir).display()
    );
    Ok(())
}

/// Blocks for up to `EXPIRY_TIMEOUT` if the lease is from another lock domain.
pub(crate) fn observe_lease(data_dir: &DataDir) -> Result<LeaseState> {
    let path = data_dir.get_lease_path();
    let read_content =
        || ignore_not_found(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()));
    let Some(first_content) = read_content()? else { return observe_earlier_release(data_dir) };
    if first_content.starts_with(compute_lock_domain(data_dir.get_path())?.as_bytes()) {
        return Ok(LeaseState::Local);
    }
    let mut expired_content = EXPIRED_CONTENT.lock().expect("no holder of the mutex panics");
    if let Ok(hash) = fs::read_to_string(data_dir.get_lease_expiry_path())
        && hash == compute_expiry_hash(&first_content, &read_log_times(data_dir)?)
    {
        *expired_content = Some(first_content.clone());
    }
    let (deadline, mut logs) = (Instant::now() + EXPIRY_TIMEOUT, LogActivity::new(data_dir));
    while expired_content.as_ref() != Some(&first_content) {
        std::thread::sleep(POLL_INTERVAL);
        let is_last_read = Instant::now() >= deadline;
        match read_content()? {
            None => return Ok(LeaseState::Released),
            Some(content) if content != first_content => return Ok(LeaseState::Renewed),
            Some(_) if logs.has_changed(is_last_read)? => return Ok(LeaseState::Renewed),
            content if is_last_read => {
                let times = logs.times.as_ref().expect("`has_changed` has read them");
                let _ = store_expiry(data_dir, &compute_expiry_hash(&first_content, times));
                *expired_content = content;
            }
            Some(_) => {}
        }
    }
    Ok(LeaseState::Expired)
}

/// The content that `observe_lease` has last seen expire. Only a renewal can change it, so it needs no second wait.
pub(crate) fn get_expired_lease() -> Option<Vec<u8>> {
    EXPIRED_CONTENT.lock().expect("no holder of the mutex panics").clone()
}

/// Gives a supervisor its launcher's `get_expired_lease`.
pub fn set_expired_lease(content: Option<Vec<u8>>) {
    *EXPIRED_CONTENT.lock().expect("no holder of the mutex panics") = content;
}

pub(crate) struct Lease {
    path: PathBuf,
    /// `DOMAIN HOLDER `
    prefix: String,
    pub is_takeover: bool,
}

impl Lease {
    /// Requires the directory's lock. `None` if a process of another lock domain holds the lease.
    pub fn acquire(data_dir: &DataDir) -> Result<Option<&'static Self>> {
        let (path, state) = (data_dir.get_lease_path(), observe_lease(data_dir)?);
        match state {
            LeaseState::Renewed => return Ok(None),
            LeaseState::Local | LeaseState::Expired => remove_file(&path)?,
            LeaseState::Released => {}
        }
        // In a directory without a lease, a file of that name is the user's.
        if state != LeaseState::Released {
            remove_file(&data_dir.get_lease_expiry_path())?;
        }
        let domain = compute_lock_domain(data_dir.get_path())?;
        let prefix = format!("{domain} {:016x} ", rand::random::<u64>());
        let describe_failure = || format!("cannot write {}", path.display());
        let mut file = match File::options().write(true).create_new(true).mode(PRIVATE_FILE_MODE).open(&path)
        {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(None),
            result => result.with_context(describe_failure)?,
        };
        (file.write_all(format!("{prefix}0\n").as_bytes()))
            .inspect_err(|_| _ = fs::remove_file(&path))
            .with_context(describe_failure)?;
        drop(file);
        let lease =
            HELD_LEASE.get_or_init(|| Self { path, prefix, is_takeover: state == LeaseState::Expired });
        reserve_descriptor_table(SUPERVISOR_DESCRIPTOR_COUNT)?;
        // Its own thread, because the supervisor's main thread waits for fsyncs and copies logs.
        let builder = std::thread::Builder::new().name("lease".into());
        builder.spawn(|| lease.renew_forever()).context("cannot start a thread")?;
        if lease.is_takeover {
            std::thread::sleep(TAKEOVER_DELAY);
        }
        Ok(Some(lease))
    }

    /// Returns `false` if the file is another holder's. NFS and FUSE publish a write when its file is closed.
    fn renew_once(&self, counter: u64) -> io::Result<bool> {
        let file = File::options().read(true).write(true).open(&self.path)?;
        let is_held = io::read_to_string(&file)?.starts_with(&self.prefix);
        if is_held {
            file.write_all_at(format!("{counter}\n").as_bytes(), self.prefix.len() as u64)?;
        }
        Ok(is_held)
    }

    /// After a takeover the process exits at once, which kills its nodes: a clean stop would write to the directory.
    fn renew_forever(&self) {
        // A lease that a power loss has emptied names no domain, and costs the next launch `EXPIRY_TIMEOUT`.
        let _ = File::open(&self.path).and_then(|file| file.sync_data());
        for counter in 1.. {
            std::thread::sleep(RENEWAL_INTERVAL);
            if matches!(self.renew_once(counter), Ok(false)) {
                let path = expand_working_directory(&self.path.to_string_lossy());
                let _ = writeln!(io::stderr(), "error: another supervisor has taken over {path}");
                std::process::exit(1);
            }
        }
    }

    pub fn is_removed(&self) -> bool {
        matches!(self.path.try_exists(), Ok(false))
    }
}

/// Call it once no node of this supervisor is left. After a failure the lease expires, as after a kill.
pub fn release_lease() {
    if let Some(lease) = HELD_LEASE.get()
        && fs::read(&lease.path).is_ok_and(|content| content.starts_with(lease.prefix.as_bytes()))
    {
        let _ = fs::remove_file(&lease.path);
    }
}
