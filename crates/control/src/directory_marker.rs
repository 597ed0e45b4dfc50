//! Distinguishes a data directory from its copies, and from a backup that was restored over it.
//!
//! Each launch and each stop creates an empty file with a new name, stores what the file system reports about it in
//! `history.json`, and removes the previous one. A copy or a restore has to create that file again, and no tool can set
//! its change time, creation time or inode number.
//!
//! A backup of the running launch has the same marker, which a restore over the killed original skips or overwrites in
//! place. So the marker of a launch also covers the gateways' [confirmation files](wildgate_directory::confirmation_file).

use std::fs::{self, File, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};
use wildgate_directory::ConfirmedBlock;
use wildgate_directory::confirmation_file::{
    create_confirmation_files, list_confirmation_files, remove_other_confirmation_files,
};
use wildgate_directory::data_dir::{
    DataDir, PRIVATE_FILE_MODE, ignore_not_found, list_directory, recreate_file, remove_file,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectoryMarker {
    id: u32,
    inode: u64,
    /// Seconds and nanoseconds.
    change_time: (i64, i64),
    /// FUSE and NFS may report none.
    creation_time: Option<SystemTime>,
    /// A hard link of the marker is the same file in another directory. Release 0.5.0 stored none.
    #[serde(default)]
    directory_inode: Option<u64>,
    /// The creation times of the confirmation files, by gateway index.
    #[serde(default)]
    confirmation_times: Vec<Option<SystemTime>>,
    /// Whether each of those files has a second link instead, which a restore that creates the file again omits.
    #[serde(default)]
    has_confirmation_links: bool,
}

/// Bypasses the attribute caches of FUSE and NFS. `None` if the file system does not report it.
fn read_link_count(path: &Path) -> Option<u32> {
    let status = statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::NLINK).ok()?;
    (status.stx_mask & StatxFlags::NLINK.bits() != 0).then_some(status.stx_nlink)
}

/// Also `None` for a file that a running gateway has just renamed.
pub fn read_creation_time(path: &Path) -> Result<Option<SystemTime>> {
    let metadata =
        ignore_not_found(fs::metadata(path)).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(metadata.and_then(|metadata| metadata.created().ok()))
}

impl DirectoryMarker {
    fn new(id: u32, metadata: &Metadata, data_dir: &DataDir) -> Result<Self> {
        let (change_time, directory_inode) =
            ((metadata.ctime(), metadata.ctime_nsec()), Some(data_dir.read_inode()?));
        Ok(Self {
            id,
            inode: metadata.ino(),
            change_time,
            creation_time: metadata.created().ok(),
            directory_inode,
            confirmation_times: Vec::new(),
            has_confirmation_links: false,
        })
    }

    /// The previous marker stays until `remove_other_markers`, so that `history.json` names an existing one after any crash.
    /// `gateway_count` is 0 at a stop.
    pub fn create_marker(data_dir: &DataDir, gateway_count: u16) -> Result<Self> {
        let id = rand::random();
        let paths = match gateway_count {
            0 => Vec::new(),
            _ => create_confirmation_files(data_dir, id, gateway_count)?,
        };
        let confirmation_times =
            paths.iter().map(|path| read_creation_time(path)).collect::<Result<Vec<_>>>()?;
        let has_confirmation_links = confirmation_times.contains(&None)
            && paths.iter().enumerate().all(|(index, path)| {
                fs::hard_link(path, data_dir.get_marker_link_path(id, index)).is_ok()
                    && File::open(path).and_then(|file| file.sync_all()).is_ok()
                    && read_link_count(path) == Some(2)
            });
        let path = data_dir.get_marker_path(id);
        let create_file = || {
            recreate_file(&path, PRIVATE_FILE_MODE)?.sync_all()?;
            File::open(data_dir.get_path())?.sync_all()?;
            fs::metadata(&path)
        };
        let metadata = create_file().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { confirmation_times, has_confirmation_links, ..Self::new(id, &metadata, data_dir)? })
    }

    /// Call it once `history.json` has this marker.
    pub fn remove_other_markers(&self, data_dir: &DataDir) -> Result<()> {
        let link_paths =
            (0..self.confirmation_times.len()).map(|index| data_dir.get_marker_link_path(self.id, index));
        let own_paths = Vec::from_iter(link_paths.chain([data_dir.get_marker_path(self.id)]));
        let paths = list_directory(data_dir.get_path())?;
        let mut other_paths =
            paths.iter().filter(|path| data_dir.is_marker_path(path) && !own_paths.contains(path));
        other_paths.try_for_each(|path| remove_file(path))?;
        remove_other_confirmation_files(data_dir, self.id)
    }

    /// Seconds and nanoseconds.
    pub fn get_change_time(&self) -> (i64, i64) {
        self.change_time
    }

    pub fn get_id(&self) -> u32 {
        self.id
    }

    /// The last blocks that the gateways of this marker's launch have confirmed.
    pub(crate) fn list_confirmed_blocks(&self, data_dir: &DataDir) -> Result<Vec<ConfirmedBlock>> {
        let names = list_confirmation_files(data_dir)?.into_iter().map(|(_, name)| name);
        Ok(names
            .filter(|name| name.marker_id == self.id && name.block.record_count > 0)
            .map(|name| name.block)
            .collect())
    }

    /// Whether each gateway has one confirmation file, which is the one that `create_marker` created.
    fn has_own_confirmation_files(&self, data_dir: &DataDir) -> Result<bool> {
        let mut files = list_confirmation_files(data_dir)?;
        files.retain(|(_, name)| name.marker_id == self.id);
        files.sort_by_key(|(_, name)| name.gateway_index);
        let mut is_own = files
            .iter()
            .map(|(_, name)| usize::from(name.gateway_index))
            .eq(0..self.confirmation_times.len());
        for ((path, _), expected_time) in files.iter().zip(&self.confirmation_times) {
            is_own &=
                expected_time.zip(read_creation_time(path)?).is_none_or(|(expected, time)| expected == time);
            is_own &= !self.has_confirmation_links || read_link_count(path) != Some(1);
        }
        Ok(is_own)
    }

    /// Whether `data_dir` has the files that `create_marker` created.
    pub(crate) fn is_original(&self, data_dir: &DataDir) -> Result<bool> {
        let path = data_dir.get_marker_path(self.id);
        let metadata = ignore_not_found(fs::metadata(&path))
            .with_context(|| format!("cannot read {}", path.display()))?;
        let Some(metadata) = metadata else { return Ok(false) };
        Ok(self.is_same_file(&Self::new(self.id, &metadata, data_dir)?)
            && self.has_own_confirmation_files(data_dir)?)
    }

    /// A remount can change the inode numbers, and `chown` or a link the change time. A new file can get a removed one's inode number.
    fn is_same_file(&self, other: &Self) -> bool {
        let creation_times = self.creation_time.zip(other.creation_time);
        self.change_time == other.change_time
            || (self.inode == other.inode
                && creation_times.is_none_or(|(own, other)| own == other)
                && self.directory_inode.is_none_or(|inode| Some(inode) == other.directory_inode))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn remount_and_chown_keep_the_identity_and_a_new_file_does_not() {
        let create_marker = |inode, change_time_s, creation_time_s: Option<u64>| DirectoryMarker {
            id: 0,
            inode,
            change_time: (change_time_s, 0),
            creation_time: creation_time_s
                .map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)),
            directory_inode: Some(1),
            confirmation_times: Vec::new(),
            has_confirmation_links: false,
        };
        for (case, other, expected) in [
            ("remount", create_marker(8, 100, None), true),
            ("chown", create_marker(7, 200, Some(100)), true),
            ("chown on FUSE", create_marker(7, 200, None), true),
            (
                "hard link",
                DirectoryMarker { directory_inode: Some(2), ..create_marker(7, 200, Some(100)) },
                false,
            ),
            ("copy", create_marker(8, 200, None), false),
            ("copy with a reused inode number", create_marker(7, 200, Some(200)), false),
        ] {
            assert_eq!(create_marker(7, 100, Some(100)).is_same_file(&other), expected, "{case}");
        }
    }
}
