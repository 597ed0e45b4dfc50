//! `liveness.bin`, which only release 0.4.0 wrote: a robust futex word, and then JSON.
//!
//! The word has the supervisor's thread id, which the kernel clears at its exit, also after SIGKILL. So it remains only
//! while that supervisor runs, in a copy from that time, and after a power loss.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

use serde::Deserialize;
use wildgate_directory::data_dir::DataDir;

const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const FUTEX_THREAD_ID_MASK: u32 = 0x3fff_ffff;

#[derive(Deserialize)]
struct GenesisIdentity {
    change_time: (i64, i64),
}

#[derive(PartialEq, Deserialize)]
struct InodeIdentity {
    inode: u64,
    creation_time: Option<SystemTime>,
}

/// The record of a launch whose supervisor had not exited when the file was last written or copied.
#[derive(Deserialize)]
pub(crate) struct UnfinishedLaunch {
    boot_id: String,
    genesis_identity: GenesisIdentity,
    own_identity: InodeIdentity,
}

pub(crate) fn get_liveness_path(data_dir: &DataDir) -> PathBuf {
    data_dir.get_path().join("liveness.bin")
}

impl UnfinishedLaunch {
    /// `None` also if the file is absent or damaged.
    pub fn read_from(data_dir: &DataDir) -> Option<Self> {
        let bytes = fs::read(get_liveness_path(data_dir)).ok()?;
        let (word, json) = bytes.split_first_chunk()?;
        serde_json::from_slice(json).ok().filter(|_| u32::from_ne_bytes(*word) & FUTEX_THREAD_ID_MASK != 0)
    }

    pub fn is_from_this_boot(&self) -> bool {
        fs::read_to_string(BOOT_ID_PATH).is_ok_and(|boot_id| boot_id == self.boot_id)
    }

    /// A remount keeps the change time of `genesis.json`, and `chown` the inode of this file. A copy changes both.
    pub fn is_copy(&self, data_dir: &DataDir) -> bool {
        let is_new_genesis = fs::metadata(data_dir.get_genesis_path())
            .is_ok_and(|file| (file.ctime(), file.ctime_nsec()) != self.genesis_identity.change_time);
        let identity = fs::metadata(get_liveness_path(data_dir))
            .map(|file| InodeIdentity { inode: file.ino(), creation_time: file.created().ok() });
        is_new_genesis && identity.is_ok_and(|identity| identity != self.own_identity)
    }
}
