//! One sealed segment: an immutable file of compressed blocks, and a file of their data to which repairs append.
//!
//! Each operation opens the file that it needs, so a long log holds no descriptors.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use wildgate_types::{Block, BlockData, Digest, Height, encode_value};

use crate::StorageError;
use crate::block_page::{encode_page, restore_votes};
use crate::bulk_io::IoMode;
use crate::directory::TEMPORARY_BLOCKS_FILE_NAME;
use crate::durability::{fsync_file, remove_file, rename_file};
use crate::error::IoContext as _;
use crate::segment_files::{BLOCKS_EXTENSION, DATA_EXTENSION, build_file_name};
use crate::slot_file::{Slot, SlotFile};

/// Consecutive blocks repeat or imply most of each other's fields, so a page compresses far better than one block.
const PAGE_BLOCK_COUNT: usize = 32;
const COMPRESSION_LEVEL: i32 = 1;
/// Of the blocks file. It lists the offsets of the heights that have batches, and the pages follow it.
const BATCH_LIST_SLOT: usize = 0;
/// Writing a whole segment back at once would delay the fsyncs of the votes on the same disk.
const MAX_VOLATILE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentRange {
    pub first_height: Height,
    pub last_height: Height,
    /// The hash of the block before `first_height`.
    pub parent_hash: Digest,
    pub last_hash: Digest,
}

impl SegmentRange {
    /// `None` unless `blocks` are a hash chain, and not empty.
    pub fn from_blocks(blocks: &[Block]) -> Option<Self> {
        let (first, last) = (blocks.first()?, blocks.last()?);
        blocks.windows(2).all(|pair| pair[1].get_parent() == pair[0].compute_hash()).then(|| Self {
            first_height: first.get_height(),
            last_height: last.get_height(),
            parent_hash: first.get_parent(),
            last_hash: last.compute_hash(),
        })
    }

    pub fn list_heights(self) -> impl Iterator<Item = Height> {
        (self.first_height.0..=self.last_height.0).map(Height)
    }

    fn count_heights(self) -> usize {
        (self.last_height.0 + 1 - self.first_height.0) as usize
    }
}

/// A height's distance from the first one of its segment.
type HeightOffset = u32;

pub struct Segment {
    pub range: SegmentRange,
    directory: Arc<Path>,
    has_damaged_blocks: AtomicBool,
    /// The heights that have batches and no data; `None` until the files have been examined. No IO holds this lock.
    missing: Mutex<Option<BTreeSet<HeightOffset>>>,
    /// The slots of appended data. They enter the table after its fsync, so no slot points to bytes that a power loss drops.
    volatile_slots: Mutex<BTreeMap<HeightOffset, Slot>>,
}

impl Segment {
    pub fn new(directory: Arc<Path>, range: SegmentRange) -> Self {
        let (has_damaged_blocks, missing, volatile_slots) = Default::default();
        Self { range, directory, has_damaged_blocks, missing, volatile_slots }
    }

    fn build_path(&self, extension: &str) -> PathBuf {
        self.directory.join(build_file_name(self.range.first_height, self.range.last_height, extension))
    }

    fn locate_height(&self, height: Height) -> HeightOffset {
        height.0.saturating_sub(self.range.first_height.0) as HeightOffset
    }

    fn get_height(&self, offset: HeightOffset) -> Height {
        Height(self.range.first_height.0 + u64::from(offset))
    }

    fn count_block_slots(&self) -> usize {
        1 + self.range.count_heights().div_ceil(PAGE_BLOCK_COUNT)
    }

    /// Atomically writes the file of `blocks`, which must be those of `range`. The caller fsyncs the directory.
    pub fn write_blocks(&self, blocks: &[Block]) -> Result<(), StorageError> {
        let (path, temporary_path) =
            (self.build_path(BLOCKS_EXTENSION), self.directory.join(TEMPORARY_BLOCKS_FILE_NAME));
        let write_file = || {
            remove_file(&temporary_path)?;
            let mut file =
                SlotFile::open_writable(&temporary_path, self.count_block_slots(), self.range.last_hash)?;
            let offsets = (0..).zip(blocks).filter(|(_, block)| !block.batches.is_empty());
            let offsets: Vec<HeightOffset> = offsets.map(|(offset, _)| offset).collect();
            let bodies = [encode_value(&offsets)].into_iter();
            let bodies = bodies.chain(blocks.chunks(PAGE_BLOCK_COUNT).map(encode_page));
            let (mut compressor, mut slots) = (zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?, Vec::new());
            for (index, body) in bodies.enumerate() {
                slots.push(file.append_body(index, &compressor.compress(&body)?)?);
            }
            file.write_slots(0, &slots)?;
            fsync_file(&file.file)?;
            rename_file(&temporary_path, &path)
        };
        write_file().name_operation("write", &path)?;
        self.has_damaged_blocks.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Writes the data file of a segment that no log lists yet. The caller fsyncs the directory.
    pub fn write_data(
        &self,
        mode: IoMode,
        mut read_data: impl FnMut(Height) -> Result<Option<BlockData>, StorageError>,
    ) -> Result<(), StorageError> {
        let path = self.build_path(DATA_EXTENSION);
        let file =
            remove_file(&path).and_then(|()| self.open_data_writer()).name_operation("create", &path)?;
        let mut writer = file.start_bodies(mode).name_operation("write", &path)?;
        let (mut slots, mut volatile_bytes) = (vec![Slot::default(); self.range.count_heights()], 0);
        for (index, height) in self.range.list_heights().enumerate() {
            let Some(body) = read_data(height)?.as_ref().map(encode_value) else { continue };
            slots[index] =
                file.create_slot(index, writer.get_end_offset(), &body).name_operation("write", &path)?;
            writer.append_bytes(&body).name_operation("write", &path)?;
            volatile_bytes += body.len();
            if volatile_bytes > MAX_VOLATILE_BYTES {
                volatile_bytes = 0;
                fsync_file(&file.file).name_operation("write", &path)?;
            }
        }
        if slots.iter().all(|slot| slot.is_empty()) {
            return remove_file(&path).name_operation("remove", &path);
        }
        writer
            .finish_file()
            .and_then(|()| file.write_slots(0, &slots))
            .and_then(|()| fsync_file(&file.file))
            .name_operation("write", &path)
    }

    fn open_data_writer(&self) -> io::Result<SlotFile> {
        SlotFile::open_writable(
            &self.build_path(DATA_EXTENSION),
            self.range.count_heights(),
            self.range.last_hash,
        )
    }

    fn open_data(&self) -> io::Result<Option<SlotFile>> {
        SlotFile::open(&self.build_path(DATA_EXTENSION), self.range.count_heights(), self.range.last_hash)
    }

    fn read_compressed_slot(&self, index: usize) -> Result<Vec<u8>, StorageError> {
        let path = self.build_path(BLOCKS_EXTENSION);
        let file = SlotFile::open(&path, self.count_block_slots(), self.range.last_hash);
        let body = file.and_then(|file| file.map_or(Ok(None), |file| file.read_body(index)));
        body.name_operation("read", &path)?.ok_or_else(|| {
            self.has_damaged_blocks.store(true, Ordering::Relaxed);
            StorageError::DamagedSegment { path }
        })
    }

    fn read_block_slot<T: BorshDeserialize>(&self, index: usize) -> Result<T, StorageError> {
        let bytes = zstd::decode_all(&self.read_compressed_slot(index)?[..]);
        bytes
            .and_then(|bytes| borsh::from_slice(&bytes))
            .name_operation("decode", &self.build_path(BLOCKS_EXTENSION))
    }

    /// The consecutive blocks that are stored together with the one at `height`.
    pub fn read_page(&self, height: Height) -> Result<Vec<Block>, StorageError> {
        self.read_block_slot(1 + self.locate_height(height) as usize / PAGE_BLOCK_COUNT).map(restore_votes)
    }

    pub fn list_batch_heights(&self) -> Result<impl Iterator<Item = Height>, StorageError> {
        let offsets: Vec<HeightOffset> = self.read_block_slot(BATCH_LIST_SLOT)?;
        Ok(offsets.into_iter().map(|offset| self.get_height(offset)))
    }

    pub fn verify_blocks(&self) -> Result<(), StorageError> {
        (0..self.count_block_slots()).try_for_each(|index| self.read_compressed_slot(index).map(drop))
    }

    /// Whether a read has found the blocks file absent or damaged.
    pub fn has_damaged_blocks(&self) -> bool {
        self.has_damaged_blocks.load(Ordering::Relaxed)
    }

    /// `None` if the data is absent or damaged.
    pub fn read_data(&self, height: Height) -> Result<Option<BlockData>, StorageError> {
        let offset = self.locate_height(height);
        let volatile_slot = self.volatile_slots.lock().get(&offset).copied();
        let read_body = || {
            let body = match (self.open_data()?, volatile_slot) {
                (None, _) => None,
                (Some(file), Some(slot)) => file.read_slot_body(offset as usize, slot)?,
                (Some(file), None) => file.read_body(offset as usize)?,
            };
            body.map(|body| borsh::from_slice(&body)).transpose()
        };
        read_body().name_operation("read", &self.build_path(DATA_EXTENSION))
    }

    /// The heights with batches whose data a bulk read does not find intact. [`Self::read_data`] decides on those.
    pub fn list_suspect_heights(&self, mode: IoMode) -> Result<impl Iterator<Item = Height>, StorageError> {
        let results =
            self.open_data().and_then(|file| file.map_or(Ok(Vec::new()), |file| file.verify_bodies(mode)));
        let results = results.name_operation("read", &self.build_path(DATA_EXTENSION))?;
        let is_suspect =
            move |&height: &Height| results.get(self.locate_height(height) as usize) != Some(&true);
        Ok(self.list_batch_heights()?.filter(is_suspect))
    }

    /// The height whose stored data has the most bytes.
    pub fn find_largest_data(&self) -> Result<Option<Height>, StorageError> {
        let slots = (0..).zip(self.read_data_slots()?).filter(|(_, slot)| !slot.is_empty());
        Ok(slots.max_by_key(|(_, slot)| slot.get_body_size()).map(|(offset, _)| self.get_height(offset)))
    }

    /// Empty if the file is absent.
    fn read_data_slots(&self) -> Result<Vec<Slot>, StorageError> {
        let read_slots = |file: SlotFile| file.read_slots(0, self.range.count_heights());
        let slots = self.open_data().and_then(|file| file.map_or(Ok(Vec::new()), read_slots));
        slots.name_operation("read", &self.build_path(DATA_EXTENSION))
    }

    pub fn is_examined(&self) -> bool {
        self.missing.lock().is_some()
    }

    /// Reads the tables of both files, unless that has been done.
    pub fn examine_files(&self) -> Result<(), StorageError> {
        if !self.is_examined() {
            let offsets = self.list_batch_heights()?.map(|height| self.locate_height(height));
            let slots = self.read_data_slots()?;
            let is_missing =
                |offset: &HeightOffset| slots.get(*offset as usize).is_none_or(|slot| slot.is_empty());
            self.missing.lock().get_or_insert(offsets.filter(is_missing).collect());
        }
        Ok(())
    }

    /// The lowest `limit` of `heights` that have batches and no data. If the files cannot be examined, the first one.
    pub fn list_missing_heights(&self, heights: RangeInclusive<Height>, limit: usize) -> Vec<Height> {
        let first_height = self.range.first_height.max(*heights.start());
        if self.examine_files().is_err() {
            return vec![first_height];
        }
        let missing = self.missing.lock();
        let offsets = missing.iter().flat_map(|missing| missing.range(self.locate_height(first_height)..));
        let missing_heights = offsets.map(|&offset| self.get_height(offset));
        missing_heights.take_while(|height| height <= heights.end()).take(limit).collect()
    }

    /// A segment that has not been examined counts as one, so that the repair examines it.
    pub fn count_missing_heights(&self, first_height: Height) -> usize {
        match (&*self.missing.lock(), self.locate_height(first_height)) {
            (None, _) => 1,
            (Some(missing), 0) => missing.len(),
            (Some(missing), offset) => missing.range(offset..).count(),
        }
    }

    /// The block at `height` must have batches. The mark lasts until the next start.
    pub fn mark_missing(&self, height: Height) -> Result<(), StorageError> {
        self.examine_files()?;
        self.missing.lock().get_or_insert_default().insert(self.locate_height(height));
        Ok(())
    }

    /// Returns the bytes written. They are durable after [`Self::fsync_data`], and lost if the process exits before.
    /// It writes nothing while the files cannot be examined: that is no failed write, and the data stays missing.
    pub fn append_data(&self, height: Height, data: &BlockData) -> Result<usize, StorageError> {
        if self.examine_files().is_err() {
            return Ok(0);
        }
        let (offset, body) = (self.locate_height(height), encode_value(data));
        let mut slots = self.volatile_slots.lock();
        let slot = self.open_data_writer().and_then(|mut file| file.append_body(offset as usize, &body));
        slots.insert(offset, slot.name_operation("write", &self.build_path(DATA_EXTENSION))?);
        self.missing.lock().get_or_insert_default().remove(&offset);
        Ok(body.len())
    }

    /// Returns whether there was appended data; the caller then fsyncs the directory. After an error it is missing again.
    pub fn fsync_data(&self) -> Result<bool, StorageError> {
        let slots = self.volatile_slots.lock().clone();
        if slots.is_empty() {
            return Ok(false);
        }
        let result = self.open_data_writer().and_then(|file| {
            fsync_file(&file.file)?;
            slots.iter().try_for_each(|(&offset, &slot)| file.write_slots(offset as usize, &[slot]))?;
            fsync_file(&file.file)
        });
        self.volatile_slots.lock().retain(|offset, slot| slots.get(offset) != Some(slot));
        if result.is_err() {
            self.missing.lock().get_or_insert_default().extend(slots.keys());
        }
        result.map(|()| true).name_operation("write", &self.build_path(DATA_EXTENSION))
    }

    pub fn remove_data(&self) -> Result<(), StorageError> {
        let path = self.build_path(DATA_EXTENSION);
        self.volatile_slots.lock().clear();
        remove_file(&path).name_operation("remove", &path)?;
        *self.missing.lock() = None;
        Ok(())
    }

    pub fn remove_files(&self) -> Result<(), StorageError> {
        let path = self.build_path(BLOCKS_EXTENSION);
        self.remove_data()?;
        remove_file(&path).name_operation("remove", &path)
    }
}
