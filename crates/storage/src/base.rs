//! The first frame of an active file of version 2: the sealed segments below it, and the checkpoint at their end.

use std::os::unix::fs::FileExt as _;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{CheckpointId, Digest, Height, Peer, encode_value};

use crate::StorageError;
use crate::error::IoContext as _;
use crate::frame::{FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FrameFile, FrameHeader, FrameKind, Location};
use crate::segment::SegmentRange;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Base {
    pub owner: Peer,
    /// The file's frames continue the chain from this block.
    pub height: Height,
    pub hash: Digest,
    /// Contiguous, and ending at `height`. They start above height 1 after a join or a removal.
    pub segments: Vec<SegmentRange>,
    /// Ascending. The last one is that of the checkpoint, which follows this structure in the frame.
    pub checkpoint_ids: Vec<CheckpointId>,
}

pub struct StoredBase {
    pub base: Base,
    pub location: Location,
    checkpoint_size: usize,
}

const OFFSET: u64 = FILE_HEADER_BYTES as u64;

impl StoredBase {
    pub fn write_frame(frames: &FrameFile, base: Base, checkpoint: &[u8]) -> Result<Self, StorageError> {
        let body = [&encode_value(&base), checkpoint].concat();
        let header = FrameHeader::new(FrameKind::Base, true, &body);
        (frames.file.write_all_at(&header.encode_header(frames.salt, OFFSET), OFFSET))
            .and_then(|()| frames.file.write_all_at(&body, OFFSET + FRAME_HEADER_BYTES as u64))
            .name_operation("write", &frames.path)?;
        let location = Location { offset: OFFSET, body_size: header.body_size };
        Ok(Self { base, location, checkpoint_size: checkpoint.len() })
    }

    /// Also returns the checkpoint. No later frame has a meaning without this one, so its damage is that of the header.
    pub fn read_frame(frames: &FrameFile) -> Result<(Self, Vec<u8>), StorageError> {
        let read_bytes = |(_, location)| Ok((location, frames.read_frame(location)?));
        let (location, mut bytes) = match frames.locate_frame(OFFSET).and_then(read_bytes) {
            Err(StorageError::DamagedFrame { path, .. }) => return Err(StorageError::CorruptHeader { path }),
            result => result?,
        };
        let mut remainder = &bytes[FRAME_HEADER_BYTES..];
        let base = Base::deserialize(&mut remainder)
            .map_err(|_| StorageError::UnknownEncoding { path: frames.path.clone(), offset: OFFSET })?;
        let checkpoint_size = remainder.len();
        bytes.drain(..bytes.len() - checkpoint_size);
        Ok((Self { base, location, checkpoint_size }, bytes))
    }

    /// Up to `max_size` bytes of the checkpoint from `start` on, which are not checked. Empty beyond its end.
    pub fn read_checkpoint_part(
        &self,
        frames: &FrameFile,
        start: usize,
        max_size: usize,
    ) -> Result<Vec<u8>, StorageError> {
        let remaining_size = self.checkpoint_size.saturating_sub(start);
        frames
            .read_bytes(self.location.get_end_offset() - remaining_size as u64, remaining_size.min(max_size))
    }
}
