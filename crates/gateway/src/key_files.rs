//! The idempotency index as a sequence of files, so that keys expire with their payloads by the removal of a file.
//!
//! `idempotency-H.index` continues an index that is complete up to height `H`. Without `retain` there is one file, which
//! starts at height 0 and is named `idempotency.index`. Each file is a [`KeyIndex`].

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;
use wildgate_types::{Height, Round};

use crate::identity::{IndexUpdate, SavedRequest, ShortHash};
use crate::key_buckets::SEGMENT_ENTRY_COUNT;
use crate::key_index::{Checkpoint, ENTRY_BYTES, IndexError, KeyIndex};

const FIRST_FILE_NAME: &str = "idempotency.index";

#[derive(Clone)]
struct KeyFile {
    start_height: Height,
    index: KeyIndex,
}

fn build_file_name(start_height: Height) -> String {
    if start_height == Height(0) {
        FIRST_FILE_NAME.to_owned()
    } else {
        format!("idempotency-{start_height}.index")
    }
}

fn parse_file_name(name: &str) -> Option<Height> {
    let parse_height = || name.strip_prefix("idempotency-")?.strip_suffix(".index")?.parse().ok();
    if name == FIRST_FILE_NAME { Some(Height(0)) } else { parse_height().map(Height) }
}

fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    std::fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// Also removes the file's summary and filters, which go first so that a crash leaves none of them behind.
fn remove_file(directory: &Path, start_height: Height) -> io::Result<()> {
    let (prefix, mut names) = (build_file_name(start_height), list_file_names(directory)?);
    names.retain(|name| name.starts_with(&prefix));
    names.sort();
    names.iter().rev().try_for_each(|name| std::fs::remove_file(directory.join(name)))
}

impl KeyFile {
    fn open(directory: &Path, start_height: Height) -> Result<Self, IndexError> {
        Ok(Self { start_height, index: KeyIndex::open(&directory.join(build_file_name(start_height)))? })
    }

    fn get_height(&self) -> Height {
        self.index.get_height().max(self.start_height)
    }
}

struct SharedFiles {
    directory: PathBuf,
    /// Ascending, and at least one.
    files: RwLock<Arc<[KeyFile]>>,
}

/// Only one task may change it. The functions that change it block on the disk.
#[derive(Clone)]
pub(crate) struct KeyFiles(Arc<SharedFiles>);

impl KeyFiles {
    /// Keeps the files that cover the heights from `first_height` without a gap.
    pub fn open(directory: &Path, first_height: Height) -> Result<Self, IndexError> {
        let removed_height = Height(first_height.0.saturating_sub(1));
        let start_heights =
            BTreeSet::from_iter(list_file_names(directory)?.iter().filter_map(|name| parse_file_name(name)));
        let mut files = Vec::<KeyFile>::new();
        for &start_height in &start_heights {
            let continues_files = files.last().is_some_and(|last| start_height <= last.get_height());
            if !continues_files && start_height <= removed_height {
                files.clear();
            } else if !continues_files {
                break;
            }
            files.push(KeyFile::open(directory, start_height)?);
        }
        if files.last().is_some_and(|last| last.get_height().get_next() < first_height) {
            files.clear();
        }
        for start_height in start_heights {
            if files.iter().all(|file| file.start_height != start_height) {
                remove_file(directory, start_height)?;
            }
        }
        if files.is_empty() {
            files.push(KeyFile::open(directory, removed_height)?);
        }
        Ok(Self::from_files(directory, files))
    }

    fn from_files(directory: &Path, files: Vec<KeyFile>) -> Self {
        Self(Arc::new(SharedFiles { directory: directory.to_owned(), files: RwLock::new(files.into()) }))
    }

    #[cfg(test)]
    pub fn from_index(index: KeyIndex) -> Self {
        Self::from_files(Path::new(""), vec![KeyFile { start_height: Height(0), index }])
    }

    fn list_files(&self) -> Arc<[KeyFile]> {
        self.0.files.read().clone()
    }

    fn get_last_file(&self) -> KeyFile {
        self.0.files.read().last().expect("there is at least one file").clone()
    }

    /// Open the index again afterwards.
    pub fn remove_files(self) -> Result<(), IndexError> {
        Ok(self
            .list_files()
            .iter()
            .rev()
            .try_for_each(|file| remove_file(&self.0.directory, file.start_height))?)
    }

    /// Starts the next file once the last one has `max_file_bytes`, and removes those with no key from `first_height` on.
    pub fn rotate_files(&self, max_file_bytes: u64, first_height: Height) -> Result<(), IndexError> {
        const SEGMENT_BYTES: u64 = SEGMENT_ENTRY_COUNT * ENTRY_BYTES as u64;
        // A file that ends just after a full segment opens at once.
        let excess_bytes = if max_file_bytes > SEGMENT_BYTES { max_file_bytes % SEGMENT_BYTES } else { 0 };
        let (mut files, last) = (self.list_files().to_vec(), self.get_last_file());
        if last.index.count_bytes() > max_file_bytes - excess_bytes && last.get_height() > last.start_height {
            last.index.fsync_file()?;
            files.push(KeyFile::open(&self.0.directory, last.get_height())?);
        }
        let is_expired = |file: &&KeyFile| file.index.get_anchor_height() < first_height;
        let expired_count = files[..files.len() - 1].iter().take_while(is_expired).count();
        *self.0.files.write() = files[expired_count..].into();
        Ok(files[..expired_count]
            .iter()
            .try_for_each(|file| remove_file(&self.0.directory, file.start_height))?)
    }

    /// Every request of a gateway that has not expired is in the index, up to this height.
    pub fn get_height(&self) -> Height {
        self.get_last_file().get_height()
    }

    pub fn get_anchor_height(&self) -> Height {
        self.list_checkpoints().last().map_or(Height(0), |checkpoint| checkpoint.anchor_height)
    }

    /// The last one of each file.
    pub fn list_checkpoints(&self) -> Vec<Checkpoint> {
        self.list_files().iter().filter_map(|file| file.index.get_checkpoint()).collect()
    }

    pub fn list_draw_rounds(&self) -> BTreeSet<Round> {
        self.list_files().iter().flat_map(|file| file.index.list_draw_rounds()).collect()
    }

    pub fn may_contain_key(&self, key_hash: ShortHash) -> bool {
        self.0.files.read().iter().any(|file| file.index.may_contain_key(key_hash))
    }

    pub fn find_requests(&self, key_hash: ShortHash) -> Result<Vec<SavedRequest>, IndexError> {
        let mut requests = Vec::new();
        for file in &*self.list_files() {
            requests.extend(file.index.find_requests(key_hash)?);
        }
        Ok(requests)
    }

    /// `update` must complete the index up to `checkpoint`.
    pub fn write_update(&self, update: &IndexUpdate, checkpoint: Checkpoint) -> Result<(), IndexError> {
        self.get_last_file().index.write_update(update, checkpoint)
    }

    pub fn fsync_file(&self) -> Result<(), IndexError> {
        self.get_last_file().index.fsync_file()
    }
}

#[cfg(test)]
mod tests {
    use wildgate_api::Receipt;
    use wildgate_types::{Position, ProducerId};

    use super::*;
    use crate::identity::RequestIdentity;
    use crate::key_index::tests::create_checkpoint;

    fn hash_key(height: u64) -> ShortHash {
        ShortHash([height as u8; _])
    }

    /// Heights 1 to 9 with one key each, in files that start at 0, 3, 6 and 9.
    fn write_files(directory: &Path) -> KeyFiles {
        let files = KeyFiles::open(directory, Height(0)).unwrap();
        for height in 1..=9 {
            let request = SavedRequest {
                identity: RequestIdentity { key_hash: hash_key(height), records_hash: hash_key(0) },
                receipt: Receipt {
                    first_position: Position(height),
                    record_count: 1,
                    height: Height(height),
                },
                producer: ProducerId(0),
            };
            let update = IndexUpdate { requests: vec![request], ..IndexUpdate::default() };
            files.write_update(&update, create_checkpoint(Height(height))).unwrap();
            files.rotate_files(6 * ENTRY_BYTES as u64, Height(0)).unwrap();
        }
        files
    }

    fn list_known_heights(files: &KeyFiles) -> Vec<u64> {
        (1..=9).filter(|&height| !files.find_requests(hash_key(height)).unwrap().is_empty()).collect()
    }

    #[test]
    fn a_file_expires_only_with_its_last_key() {
        let directory = tempfile::tempdir().unwrap();
        let files = write_files(directory.path());
        files.rotate_files(u64::MAX, Height(6)).unwrap();
        assert_eq!(list_known_heights(&files), [4, 5, 6, 7, 8, 9]);
        assert_eq!(list_file_names(directory.path()).unwrap().len(), 3);
        let files = KeyFiles::open(directory.path(), Height(6)).unwrap();
        assert_eq!((files.get_height(), list_known_heights(&files).len()), (Height(9), 6));
    }

    #[test]
    fn the_index_never_claims_a_height_above_a_lost_file_with_retained_keys() {
        for (lost_start, first_height, expected_height, expected_keys) in
            [(3, 1, 3, &[1, 2, 3][..]), (0, 1, 0, &[]), (0, 3, 2, &[]), (3, 6, 5, &[]), (3, 7, 9, &[7, 8, 9])]
        {
            let directory = tempfile::tempdir().unwrap();
            write_files(directory.path());
            remove_file(directory.path(), Height(lost_start)).unwrap();
            let files = KeyFiles::open(directory.path(), Height(first_height)).unwrap();
            assert_eq!(
                (files.get_height().0, &list_known_heights(&files)[..]),
                (expected_height, expected_keys)
            );
        }
    }
}
