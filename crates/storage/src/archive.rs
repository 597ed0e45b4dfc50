//! The payloads of the retained heights whose shards release 0.5.0 has removed.
//!
//! No node can fetch those again, so they are in files that belong to no node. Each has the layout of a `.data` file.
//! A body starts with its block's hash, because a restore over the directory can leave the files of another history.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use wildgate_types::{Block, Digest, Height, StoredPayload, encode_value, hash_parts};

use crate::StorageError;
use crate::durability::{fsync_all, fsync_file, remove_file, rename_file};
use crate::error::IoContext as _;
use crate::segment_files::{DATA_EXTENSION, SegmentFiles, build_file_name, list_segment_files};
use crate::slot_file::{Slot, SlotFile};

const TEMPORARY_FILE_NAME: &str = "data.new";
const MAX_FILE_BYTES: usize = 8 << 20;
const MAX_FILE_HEIGHT_COUNT: u64 = 2_048;

/// The first and the last height of a file.
type HeightRange = (Height, Height);

fn get_range(files: &SegmentFiles) -> HeightRange {
    (files.first_height, files.last_height)
}

fn compute_key(network_id: Digest, (first_height, _): HeightRange) -> Digest {
    hash_parts(&[&network_id.0, &first_height.0.to_le_bytes()])
}

fn count_slots((first_height, last_height): HeightRange) -> usize {
    (last_height.0 + 1).saturating_sub(first_height.0) as usize
}

fn build_path(directory: &Path, (first_height, last_height): HeightRange) -> PathBuf {
    directory.join(build_file_name(first_height, last_height, DATA_EXTENSION))
}

/// The bodies of the slots at `indexes`, with `None` for each absent or damaged one.
fn read_bodies(
    directory: &Path,
    network_id: Digest,
    range: HeightRange,
    indexes: std::ops::Range<usize>,
) -> Result<Vec<Option<Vec<u8>>>, StorageError> {
    let path = build_path(directory, range);
    let read_file = || {
        let file = SlotFile::open(&path, count_slots(range), compute_key(network_id, range))?;
        indexes
            .map(|index| file.as_ref().map_or(Ok(None), |file| file.read_body(index)))
            .collect::<io::Result<_>>()
    };
    read_file().name_operation("read", &path)
}

/// Atomically and durably. `bodies` has one element per slot.
fn write_bodies(
    directory: &Path,
    network_id: Digest,
    range: HeightRange,
    bodies: &[Option<Vec<u8>>],
) -> Result<(), StorageError> {
    let (path, temporary_path) = (build_path(directory, range), directory.join(TEMPORARY_FILE_NAME));
    let write_file = || {
        remove_file(&temporary_path)?;
        let mut file =
            SlotFile::open_writable(&temporary_path, bodies.len(), compute_key(network_id, range))?;
        let mut slots = Vec::new();
        for (index, body) in bodies.iter().enumerate() {
            slots.push(body.as_ref().map_or(Ok(Slot::default()), |body| file.append_body(index, body))?);
        }
        file.write_slots(0, &slots)?;
        fsync_file(&file.file)?;
        rename_file(&temporary_path, &path)?;
        fsync_all(&std::fs::File::open(directory)?)
    };
    write_file().name_operation("write", &path)
}

/// The files that existed when it was opened.
pub struct Archive {
    network_id: Digest,
    /// Each copy's directory and files. Their ranges can overlap.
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

    fn list_files(&self) -> impl Iterator<Item = (&Path, HeightRange)> {
        self.copies
            .iter()
            .flat_map(|(directory, files)| files.iter().map(|files| (directory.as_path(), get_range(files))))
    }

    fn list_holders(&self, height: Height) -> impl Iterator<Item = (&Path, HeightRange)> {
        self.list_files().filter(move |&(_, (first, last))| (first..=last).contains(&height))
    }

    /// Whether the range of a file includes `height`.
    pub fn covers_height(&self, height: Height) -> bool {
        self.list_holders(height).next().is_some()
    }

    /// `None` if every copy is absent, damaged or of another block. A copy that cannot be read is an error, unless
    /// another one is intact.
    pub fn read_payloads(&self, block: &Block) -> Result<Option<Vec<StoredPayload>>, StorageError> {
        let (height, hash, mut result) = (block.get_height(), block.compute_hash(), Ok(None));
        for (directory, range) in self.list_holders(height) {
            let index = (height.0 - range.0.0) as usize;
            match read_bodies(directory, self.network_id, range, index..index + 1) {
                Ok(bodies) => {
                    let encoding = bodies[0].as_ref().and_then(|body| body.strip_prefix(&hash.0[..]));
                    if let Some(payloads) = encoding.and_then(|encoding| borsh::from_slice(encoding).ok()) {
                        return Ok(Some(payloads));
                    }
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Gives each copy every intact body of one file. Consecutive values of `file_index` select all files in turn.
    pub fn repair_file(&self, file_index: usize) -> Result<(), StorageError> {
        let ranges = BTreeSet::from_iter(self.list_files().map(|(_, range)| range));
        let Some(&range) = ranges.iter().nth(file_index % ranges.len().max(1)) else { return Ok(()) };
        let indexes = 0..count_slots(range);
        let mut copies = Vec::new();
        for (directory, _) in &self.copies {
            copies.push((directory, read_bodies(directory, self.network_id, range, indexes.clone())?));
        }
        let find_body = |index: usize| copies.iter().find_map(|(_, bodies)| bodies[index].clone());
        let intact_bodies = Vec::from_iter(indexes.map(find_body));
        for (directory, _) in copies.iter().filter(|(_, bodies)| *bodies != intact_bodies) {
            write_bodies(directory, self.network_id, range, &intact_bodies)?;
        }
        Ok(())
    }

    /// Removes the files that end at `removed_height` or below.
    pub fn remove_files(&self, removed_height: Height) -> Result<(), StorageError> {
        self.remove_selected_files(|(_, last_height)| last_height <= removed_height)
    }

    fn remove_selected_files(&self, is_selected: impl Fn(HeightRange) -> bool) -> Result<(), StorageError> {
        for (directory, range) in self.list_files().filter(|&(_, range)| is_selected(range)) {
            let path = build_path(directory, range);
            remove_file(&path).name_operation("remove", &path)?;
        }
        Ok(())
    }
}

/// Takes ascending heights.
pub struct ArchiveWriter {
    network_id: Digest,
    /// They must exist.
    directories: Vec<PathBuf>,
    first_height: Height,
    /// One per height from `first_height` on.
    bodies: Vec<Option<Vec<u8>>>,
    byte_count: usize,
    written_ranges: BTreeSet<HeightRange>,
}

impl ArchiveWriter {
    pub fn new(directories: Vec<PathBuf>, network_id: Digest) -> Self {
        let (first_height, bodies, written_ranges) = Default::default();
        Self { network_id, directories, first_height, bodies, byte_count: 0, written_ranges }
    }

    pub fn append_payloads(&mut self, block: &Block, payloads: &[StoredPayload]) -> Result<(), StorageError> {
        let height = block.get_height();
        if height.0 - self.first_height.0 >= MAX_FILE_HEIGHT_COUNT || self.byte_count >= MAX_FILE_BYTES {
            self.finish_file()?;
        }
        if self.bodies.is_empty() {
            self.first_height = height;
        }
        let body = [&block.compute_hash().0[..], &encode_value(&payloads)].concat();
        self.byte_count += body.len();
        self.bodies.resize((height.0 - self.first_height.0) as usize, None);
        self.bodies.push(Some(body));
        Ok(())
    }

    /// Makes all appended payloads durable in every copy.
    pub fn finish_file(&mut self) -> Result<(), StorageError> {
        let bodies = std::mem::take(&mut self.bodies);
        self.byte_count = 0;
        if bodies.is_empty() {
            return Ok(());
        }
        let range = (self.first_height, Height(self.first_height.0 + bodies.len() as u64 - 1));
        self.written_ranges.insert(range);
        self.directories
            .iter()
            .try_for_each(|directory| write_bodies(directory, self.network_id, range, &bodies))
    }

    /// Removes the files that this writer has not written.
    pub fn remove_other_files(self) -> Result<(), StorageError> {
        Archive::open(&self.directories, self.network_id)?
            .remove_selected_files(|range| !self.written_ranges.contains(&range))
    }
}
