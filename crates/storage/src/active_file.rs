//! One `chain.log` with its index. A rotation replaces it, and readers that hold the former one can still read it.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;
use std::sync::OnceLock;

use parking_lot::Mutex;
use wildgate_types::{Block, BlockData, Digest, Height};

use crate::base::StoredBase;
use crate::error::IoContext as _;
use crate::frame::{BodyCodec, DataBody, FILE_HEADER_BYTES, FileHeader, FrameFile, Location};
use crate::height_table::{HeightEntry, HeightTable};
use crate::index::{Index, MISSING_DATA, NO_BATCHES};
use crate::recent_blocks::RecentBlocks;
use crate::replay::{Replay, ReplayEvent};
use crate::{Damage, StorageError};

pub struct ActiveFile {
    pub frames: FrameFile,
    pub index: Mutex<Index>,
    pub recent_blocks: Mutex<RecentBlocks>,
    /// `None` if the file starts at genesis.
    pub base: Option<StoredBase>,
    /// The first block frame that a read has found damaged.
    damaged_block_offset: OnceLock<u64>,
}

/// The state that a writer continues from.
pub struct FileEnd {
    pub codec: BodyCodec,
    pub end_offset: u64,
    pub volatile_frames: Vec<Location>,
    pub damage: Damage,
}

impl ActiveFile {
    pub fn new(frames: FrameFile, index: Index, base: Option<StoredBase>) -> Self {
        Self {
            frames,
            index: Mutex::new(index),
            recent_blocks: Mutex::default(),
            base,
            damaged_block_offset: OnceLock::new(),
        }
    }

    pub fn replay_file(
        file: File,
        path: &Path,
        expected: Digest,
        heights: HeightTable,
        mut visit_event: impl FnMut(ReplayEvent<'_>),
    ) -> Result<(Self, FileEnd), StorageError> {
        let FileHeader { network_id, salt, has_base } = FileHeader::read_header(&file, path)?;
        if network_id != expected {
            return Err(StorageError::Network { path: path.to_owned(), actual: network_id, expected });
        }
        let frames = FrameFile::new(file, path, salt);
        let (base, index, first_offset) = if has_base {
            let (stored, checkpoint) = StoredBase::read_frame(&frames)?;
            visit_event(ReplayEvent::Checkpoint(&checkpoint));
            let (index, offset) =
                (Index::new(stored.base.height, stored.base.hash, heights), stored.location.get_end_offset());
            (Some(stored), index, offset)
        } else {
            (None, Index::new(Height(0), network_id, heights), FILE_HEADER_BYTES as u64)
        };
        let Replay { index, codec, damage, end_offset, volatile_frames } =
            Replay::read_log(&frames, first_offset, index, visit_event)?;
        Ok((Self::new(frames, index, base), FileEnd { codec, end_offset, volatile_frames, damage }))
    }

    pub fn get_base_height(&self) -> Height {
        self.base.as_ref().map_or(Height(0), |stored| stored.base.height)
    }

    /// Damage since the file was opened, which only opening it again repairs. An IO error is none.
    pub fn find_new_damage(&self) -> Option<StorageError> {
        let FrameFile { file, path, salt, .. } = &self.frames;
        let is_overwritten = match FileHeader::read_header(file, path) {
            Ok(header) => header.salt != *salt || header.has_base != self.base.is_some(),
            Err(error) => !matches!(error, StorageError::Io { .. }),
        };
        let final_offset = self.frames.tail.read().get_final_offset();
        let probes = self.index.lock().overwrite_check.select_probes(final_offset);
        let is_rolled_back = probes.into_iter().flatten().any(|offset| self.frames.has_lost_frame(offset));
        if self.is_unlinked() || is_overwritten || is_rolled_back {
            Some(StorageError::Replaced { path: path.clone() })
        } else if let Some(&offset) = self.damaged_block_offset.get() {
            Some(StorageError::DamagedFrame { path: path.clone(), offset })
        } else {
            self.index
                .lock()
                .heights
                .is_damaged
                .then(|| StorageError::DamagedHeightTable { path: path.clone() })
        }
    }

    fn is_unlinked(&self) -> bool {
        match self.frames.path.metadata() {
            Ok(named) => self.frames.file.metadata().is_ok_and(|opened| opened.ino() != named.ino()),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    /// `None` if `height` is not one of the file's committed heights.
    pub fn read_entry(&self, height: Height) -> Result<Option<HeightEntry>, StorageError> {
        self.index.lock().read_entry(height).name_operation("read the height table of", &self.frames.path)
    }

    /// Passes damage to [`Self::find_new_damage`].
    pub fn record_error(&self, error: &StorageError) {
        if let &StorageError::DamagedFrame { offset, .. } = error {
            self.damaged_block_offset.get_or_init(|| offset);
        }
    }

    pub fn read_block(&self, height: Height) -> Result<Option<Block>, StorageError> {
        let Some(entry) = self.read_entry(height)? else { return Ok(None) };
        let body = self.recent_blocks.lock().copy_body(entry.block);
        let block = body.and_then(|body| borsh::from_slice(&body).ok());
        block
            .map_or_else(|| self.frames.read_body(entry.block), Ok)
            .map(Some)
            .inspect_err(|error| self.record_error(error))
    }

    /// `None` if `location` is no frame, or a damaged one.
    pub fn read_data_frame(&self, location: Location) -> Result<Option<BlockData>, StorageError> {
        if [NO_BATCHES, MISSING_DATA].contains(&location) {
            return Ok(None);
        }
        match self.frames.read_body::<DataBody>(location) {
            Err(StorageError::DamagedFrame { .. }) => Ok(None),
            result => result.map(|(_, _, data)| Some(data)),
        }
    }

    /// The data of a block that may be uncommitted. `None` if it is missing or damaged.
    pub fn read_block_data(&self, height: Height, hash: Digest) -> Result<Option<BlockData>, StorageError> {
        let mut index = self.index.lock();
        let entry = index.read_entry(height).name_operation("read the height table of", &self.frames.path)?;
        let entry = entry.or_else(|| index.get_uncommitted_entry(height, hash));
        drop(index);
        entry.map_or(Ok(None), |entry| self.read_data_frame(entry.data))
    }

    /// See [`crate::LogReader::read_valid_data`].
    pub fn read_valid_data<T>(
        &self,
        height: Height,
        validate_data: impl FnOnce(BlockData) -> Option<T>,
    ) -> Result<Option<T>, StorageError> {
        let location = self.read_entry(height)?.map_or(NO_BATCHES, |entry| entry.data);
        let data = self.read_data_frame(location)?.and_then(validate_data);
        if data.is_none() && ![NO_BATCHES, MISSING_DATA].contains(&location) {
            tracing::warn!(%height, "the stored data is damaged or invalid; it is fetched again");
            let mut index = self.index.lock();
            // After an error, the next read of this height tries again.
            if index.read_entry(height).is_ok_and(|entry| entry.is_some_and(|entry| entry.data == location)) {
                index.set_data(height, MISSING_DATA).name_operation("index", &self.frames.path)?;
            }
        }
        Ok(data)
    }
}
