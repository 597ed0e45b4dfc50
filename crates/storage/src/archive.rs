//! The payloads of the retained heights whose shards release 0.5.0 has removed.
//!
//! No node can fetch those again, so they are in files that belong to no node. Each has the format of a `.data` file.

use std::io;
use std::path::{Path, PathBuf};

use wildgate_types::{Digest, Height, StoredPayload, encode_value, hash_parts};

use crate::StorageError;
use crate::durability::{fsync_all, fsync_file, remove_file, rename_file};
use crate::error::IoContext as _;
use crate::segment_files::{DATA_EXTENSION, SegmentFiles, build_file_name, list_segment_files};
use crate::slot_file::{Slot, SlotFile};

const TEMPORARY_FILE_NAME: &str = "data.new";
const MAX_FILE_BYTES: usize = 8 << 20;
const MAX_FILE_HEIGHT_COUNT: u64 = 2_048;

fn compute_key(network_id: Digest, first_height: Height) -> Digest {
    hash_parts(&[&network_id.0, &first_height.0.to_le_bytes()])
}

fn count_slots(first_height: Height, last_height: Height) -> usize {
    (last_height.0 + 1).saturating_sub(first_height.0) as usize
}

fn build_path(directory: &Path, first_height: Height, last_height: Height) -> PathBuf {
    directory.join(build_file_name(first_height, last_height, DATA_EXTENSION))
}

/// The files that existed when it was opened.
pub struct Archive {
    network_id: Digest,
    /// Each copy's directory, and its files in ascending order.
    copies: Vec<(PathBuf, Vec<SegmentFiles>)>,
}

impl Archive {
    /// An absent directory is an empty copy.
    pub fn open(directories: &[PathBuf], network_id: Digest) -> Result<Self, StorageError> {
        let list_files = |directory: &PathBuf| match list_segment_files(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok((directory.clone(), Vec::new())),
            result => Ok((directory.clone(), result.name_operation("read", directory)?)),
        };
        Ok(Self {
            network_id,
            copies: directories.iter().map(list_files).collect::<Result<_, StorageError>>()?,
        })
    }

    fn list_holders(&self, height: Height) -> impl Iterator<Item = (&Path, SegmentFiles)> {
        self.copies.iter().filter_map(move |(directory, files)| {
            let files = *files.get(files.partition_point(|files| files.last_height < height))?;
            (files.first_height <= height).then_some((directory.as_path(), files))
        })
    }

    /// The number of copies with a file whose range includes `height`.
    pub fn count_copies(&self, height: Height) -> usize {
        self.list_holders(height).count()
    }

    /// `None` if every copy is absent or damaged. A copy that cannot be read is an error, unless another one is intact.
    pub fn read_payloads(&self, height: Height) -> Result<Option<Vec<StoredPayload>>, StorageError> {
        let mut result = Ok(None);
        for (directory, SegmentFiles { first_height, last_height, .. }) in self.list_holders(height) {
            let (path, key) = (
                build_path(directory, first_height, last_height),
                compute_key(self.network_id, first_height),
            );
            let read_body = || {
                let Some(file) = SlotFile::open(&path, count_slots(first_height, last_height), key)? else {
                    return Ok(None);
                };
                let body = file.read_body((height.0 - first_height.0) as usize)?;
                body.map(|body| borsh::from_slice(&body)).transpose()
            };
            match read_body().name_operation("read", &path) {
                Ok(None) => {}
                Err(error) => result = Err(error),
                payloads => return payloads,
            }
        }
        result
    }

    /// Removes the files that end at `removed_height` or below.
    pub fn remove_files(&self, removed_height: Height) -> Result<(), StorageError> {
        for (directory, files) in &self.copies {
            for files in files.iter().filter(|files| files.last_height <= removed_height) {
                let path = build_path(directory, files.first_height, files.last_height);
                remove_file(&path).name_operation("remove", &path)?;
            }
        }
        Ok(())
    }
}

/// Takes ascending heights.
pub struct ArchiveWriter {
    network_id: Digest,
    /// They must exist.
    directories: Vec<PathBuf>,
    bodies: Vec<(Height, Vec<u8>)>,
    byte_count: usize,
}

impl ArchiveWriter {
    pub fn new(directories: Vec<PathBuf>, network_id: Digest) -> Self {
        Self { network_id, directories, bodies: Vec::new(), byte_count: 0 }
    }

    pub fn append_payloads(
        &mut self,
        height: Height,
        payloads: &[StoredPayload],
    ) -> Result<(), StorageError> {
        let is_distant =
            self.bodies.first().is_some_and(|(first, _)| height.0 - first.0 >= MAX_FILE_HEIGHT_COUNT);
        if is_distant || self.byte_count >= MAX_FILE_BYTES {
            self.finish_file()?;
        }
        let body = encode_value(&payloads);
        self.byte_count += body.len();
        self.bodies.push((height, body));
        Ok(())
    }

    /// Makes all appended payloads durable.
    pub fn finish_file(&mut self) -> Result<(), StorageError> {
        let bodies = std::mem::take(&mut self.bodies);
        self.byte_count = 0;
        let Some((&(first_height, _), &(last_height, _))) = bodies.first().zip(bodies.last()) else {
            return Ok(());
        };
        let key = compute_key(self.network_id, first_height);
        for directory in &self.directories {
            let (path, temporary_path) =
                (build_path(directory, first_height, last_height), directory.join(TEMPORARY_FILE_NAME));
            let write_file = || {
                remove_file(&temporary_path)?;
                let mut slots = vec![Slot::default(); count_slots(first_height, last_height)];
                let mut file = SlotFile::open_writable(&temporary_path, slots.len(), key)?;
                for (height, body) in &bodies {
                    let index = (height.0 - first_height.0) as usize;
                    slots[index] = file.append_body(index, body)?;
                }
                file.write_slots(0, &slots)?;
                fsync_file(&file.file)?;
                rename_file(&temporary_path, &path)?;
                fsync_all(&std::fs::File::open(directory)?)
            };
            write_file().name_operation("write", &path)?;
        }
        Ok(())
    }
}
