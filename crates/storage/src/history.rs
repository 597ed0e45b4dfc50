//! What a log offers for its sealed history: its checkpoint, the scrub, the restore of blocks and their removal.

use wildgate_types::{Block, CHECKPOINT_PART_BYTES, CheckpointId, Height, Peer};

use crate::base::StoredBase;
use crate::bulk_io::IoMode;
use crate::segment::SegmentRange;
use crate::{ChainSize, Floors, LogReader, StorageError};

impl LogReader {
    /// The height of the checkpoint, at which the sealed segments end; 0 without one.
    pub fn get_sealed_height(&self) -> Height {
        self.get_file().get_base_height()
    }

    /// The size of the committed blocks above [`Self::get_sealed_height`].
    pub fn measure_unsealed(&self) -> ChainSize {
        self.get_file().index.lock().committed_size
    }

    /// The lowest height that the log has. It is above 1 after a join, and after a removal.
    pub fn get_first_height(&self) -> Height {
        let next_height = self.get_sealed_height().get_next();
        self.0.sealed.list_segments().first().map_or(next_height, |segment| segment.range.first_height)
    }

    /// The highest height of a stored block, committed or not.
    pub fn get_stored_height(&self) -> Height {
        self.list_uncommitted_blocks().last().map_or(self.get_committed_height(), Block::get_height)
    }

    /// The node that stored the checkpoint.
    pub fn get_owner(&self) -> Option<Peer> {
        self.get_file().base.as_ref().map(|stored| stored.base.owner)
    }

    /// The ids of the latest checkpoints, ascending. The log has the last one.
    pub fn list_checkpoint_ids(&self) -> Vec<CheckpointId> {
        self.get_file().base.as_ref().map_or_else(Vec::new, |stored| stored.base.checkpoint_ids.clone())
    }

    /// The encoded state at [`Self::get_sealed_height`]; `None` at genesis.
    pub fn read_checkpoint(&self) -> Result<Option<Vec<u8>>, StorageError> {
        let file = self.get_file();
        let Some(stored) = &file.base else { return Ok(None) };
        let result = StoredBase::read_frame(&file.frames).map_err(|error| match error {
            StorageError::CorruptHeader { path } => {
                StorageError::DamagedFrame { path, offset: stored.location.offset }
            }
            error => error,
        });
        Ok(Some(result.inspect_err(|error| file.record_error(error))?.1))
    }

    /// `None` unless the checkpoint is that of `height`. The recipient checks the part against its id.
    pub fn read_checkpoint_part(&self, height: Height, index: u32) -> Option<Vec<u8>> {
        let file = self.get_file();
        let stored = file.base.as_ref().filter(|stored| stored.base.height == height)?;
        stored
            .read_checkpoint_part(&file.frames, index as usize * CHECKPOINT_PART_BYTES, CHECKPOINT_PART_BYTES)
            .ok()
    }

    /// Ascending.
    pub fn list_segments(&self) -> Vec<SegmentRange> {
        self.0.sealed.list_segments().iter().map(|segment| segment.range).collect()
    }

    /// The highest segment whose blocks a read or the scrub has found absent or damaged.
    pub fn find_damaged_segment(&self) -> Option<SegmentRange> {
        self.0
            .sealed
            .list_segments()
            .iter()
            .rfind(|segment| segment.has_damaged_blocks())
            .map(|segment| segment.range)
    }

    /// Whether the log starts at its floor or below, and knows of no damaged blocks.
    pub fn has_all_blocks(&self) -> bool {
        self.get_first_height() <= self.get_floors().block_height.max(Height(1))
            && self.find_damaged_segment().is_none()
    }

    /// Writes the file of `blocks` again, which must be all those of one segment.
    pub fn restore_blocks(&self, blocks: &[Block]) -> Result<(), StorageError> {
        let find_segment = |range: SegmentRange| {
            self.0.sealed.find_segment(range.first_height).filter(|segment| segment.range == range)
        };
        let segment = SegmentRange::from_blocks(blocks).and_then(find_segment);
        segment.ok_or(StorageError::UnlinkedSegment)?.write_blocks(blocks)?;
        self.0.sealed.fsync_entries()
    }

    /// Reads all of the segment with `height`. Damaged data becomes missing, and damaged blocks are an error.
    pub fn scrub_segment(&self, height: Height) -> Result<(), StorageError> {
        let Some(segment) = self.0.sealed.find_segment(height) else { return Ok(()) };
        let data_height = self.get_floors().data_height;
        let mode = self.get_owner().map_or(IoMode::Buffered, IoMode::for_owner);
        for height in segment.list_suspect_heights(mode)?.filter(|&height| height >= data_height) {
            if segment.read_data(height)?.is_none() {
                self.0.sealed.mark_missing(height)?;
            }
        }
        segment.verify_blocks()
    }

    pub fn get_floors(&self) -> Floors {
        self.0.sealed.get_floors()
    }

    /// Removes the segments and the data that end below `floors`, and no longer counts lower heights as missing. The
    /// floors are not stored. It must not be called during a [`crate::Rotation`].
    pub fn apply_floors(&self, floors: Floors) -> Result<(), StorageError> {
        self.0.sealed.apply_floors(floors)
    }

    /// The data that has been appended to sealed segments since [`Self::fsync_sealed_data`].
    pub fn count_volatile_sealed_bytes(&self) -> usize {
        self.0.sealed.count_volatile_bytes()
    }

    /// Makes the repaired data of sealed heights durable. It needs no lock of the log, so no vote waits for it.
    pub fn fsync_sealed_data(&self) -> Result<(), StorageError> {
        self.0.sealed.fsync_data()
    }
}
