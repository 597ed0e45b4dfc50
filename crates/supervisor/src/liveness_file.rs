//! `liveness.bin`: shows whether a directory was copied while its supervisor ran.
//!
//! The logs cannot show that: those of a running network's copy can equal those of a killed network after a rollback.
//! The file is a robust futex word, then a `LaunchRecord` as JSON. The word holds the supervisor's thread id, which
//! the kernel clears when the process ends, also after SIGKILL. A power loss leaves it set, and changes the boot id.

use std::io::{self, Write as _};
use std::os::unix::fs::{FileExt as _, MetadataExt as _};
use std::time::SystemTime;
use std::{fs, ptr};

use anyhow::{Context, Result};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use serde::{Deserialize, Serialize};
use wildgate_control::history::MachineHistory;
use wildgate_node::data_dir::{
    DataDir, PRIVATE_FILE_MODE, ignore_not_found, is_present, recreate_file, remove_file,
};
use wildgate_types::Height;

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const FUTEX_TID_MASK: u32 = 0x3fff_ffff;

#[derive(Serialize, Deserialize)]
struct LaunchRecord {
    boot_id: String,
    /// Tells a copy, even one that is restored in place, from the original on a file system that has failed.
    genesis_identity: FileIdentity,
    /// This file's, for a restore that skips the unchanged `genesis.json`.
    own_identity: Option<InodeIdentity>,
    confirmed_height: Height,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct FileIdentity {
    inode: u64,
    change_time: (i64, i64),
}

/// Unlike a `FileIdentity`, stays the same when the file is written.
#[derive(PartialEq, Serialize, Deserialize)]
struct InodeIdentity {
    inode: u64,
    creation_time: Option<SystemTime>,
}

impl From<fs::Metadata> for InodeIdentity {
    fn from(metadata: fs::Metadata) -> Self {
        Self { inode: metadata.ino(), creation_time: metadata.created().ok() }
    }
}

/// A directory whose files were read at different moments of a run.
#[derive(Clone, Copy, Default)]
pub(crate) struct RunningCopy {
    /// Was confirmed before the last launch. It is 0 for a declared copy, which may have begun before that launch.
    pub confirmed_height: Height,
}

fn read_genesis_identity(data_dir: &DataDir) -> io::Result<FileIdentity> {
    let metadata = fs::metadata(data_dir.get_genesis_path())?;
    Ok(FileIdentity { inode: metadata.ino(), change_time: (metadata.ctime(), metadata.ctime_nsec()) })
}

/// `Some` if `liveness.bin` proves that `data_dir` is such a copy, or if the user has declared it one.
pub(crate) fn detect_running_copy(data_dir: &DataDir) -> Result<Option<RunningCopy>> {
    if is_present(&data_dir.get_running_copy_path())? {
        return Ok(Some(RunningCopy::default()));
    }
    let path = data_dir.get_liveness_path();
    let bytes =
        ignore_not_found(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()))?;
    let find_proof = || {
        let (word, json) = bytes.as_ref()?.split_first_chunk()?;
        let record: LaunchRecord = serde_json::from_slice(json).ok()?;
        let own_identity = InodeIdentity::from(fs::metadata(&path).ok()?);
        let is_copy = record.genesis_identity != read_genesis_identity(data_dir).ok()?
            || record.own_identity.is_some_and(|identity| identity != own_identity);
        let is_proven = u32::from_ne_bytes(*word) & FUTEX_TID_MASK != 0
            && record.boot_id == fs::read_to_string(BOOT_ID_PATH).ok()?
            && is_copy;
        is_proven.then_some(RunningCopy { confirmed_height: record.confirmed_height })
    };
    Ok(find_proof())
}

/// Replaces what `detect_running_copy` reads. Call it before any node starts, on a thread that ends with the process.
pub(crate) fn record_launch(data_dir: &DataDir, history: &MachineHistory) -> Result<()> {
    let path = data_dir.get_liveness_path();
    remove_file(&data_dir.get_running_copy_path())?;
    remove_file(&path)?;
    let create_file = || {
        let mut file = recreate_file(&path, PRIVATE_FILE_MODE)?;
        let record = LaunchRecord {
            boot_id: fs::read_to_string(BOOT_ID_PATH)?,
            genesis_identity: read_genesis_identity(data_dir)?,
            own_identity: Some(file.metadata()?.into()),
            confirmed_height: history.get_confirmed_height(),
        };
        file.write_all(&[&0_u32.to_ne_bytes(), &serde_json::to_vec(&record)?[..]].concat())?;
        register_robust_futex(&fs::File::options().read(true).write(true).open(&path)?)?;
        file.write_all_at(&rustix::thread::gettid().as_raw_nonzero().get().to_ne_bytes(), 0)
    };
    // A copy then counts as that of a stopped network.
    if let Err(error) = create_file() {
        tracing::warn!("cannot create {}: {error}", path.display());
    }
    Ok(())
}

/// The kernel's `robust_list_head`, followed by the list's only entry.
#[derive(Default)]
#[repr(C)]
struct RobustList {
    first_entry_address: usize,
    futex_offset: usize,
    pending_entry_address: usize,
    /// Points to the head, which ends the list.
    entry: usize,
}

/// Makes the first word of `file` the calling thread's only robust futex. A robust `pthread_mutex_t` would make the
/// file's layout depend on the C library.
#[expect(unsafe_code)]
fn register_robust_futex(file: &fs::File) -> io::Result<()> {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: The kernel chooses the address, and is alone in accessing the mapping.
    let word = unsafe { mmap(ptr::null_mut(), size_of::<u32>(), protection, MapFlags::SHARED, file, 0) }?;
    let list: &mut RobustList = Box::leak(Box::default());
    list.first_entry_address = (&raw const list.entry).expose_provenance();
    list.futex_offset = word.addr().wrapping_sub(list.first_entry_address);
    list.entry = ptr::from_ref(list).expose_provenance();
    // SAFETY: The list and the mapping are never freed. The C library's list, which this replaces, is empty, because
    // the program has no robust mutex.
    let result = unsafe {
        libc::syscall(libc::SYS_set_robust_list, list.entry, std::mem::offset_of!(RobustList, entry))
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
