//! Reads a log file from its start, and tells a torn tail from corruption.

use std::io::{self, BufReader, Read as _, Seek as _, SeekFrom};
use std::os::unix::fs::FileExt as _;

use wildgate_types::{Block, Height};

use crate::StorageError;
use crate::error::IoContext as _;
use crate::frame::{BodyCodec, FRAME_HEADER_BYTES, FrameFile, FrameHeader, FrameKind, Location};
use crate::index::{EntryError, Index};

const READ_BUFFER_BYTES: usize = 64 << 10;

/// What was wrong with a log when it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    /// The offset of a damaged frame that had been fsynced. The voting state and all later frames are lost.
    pub corrupt_offset: Option<u64>,
    /// The offset of an incomplete write, which no vote depended on.
    pub torn_offset: Option<u64>,
    /// The data frames with a damaged body. Their heights are missing, unless they were repaired later.
    pub damaged_data_count: usize,
}

pub struct Replay {
    pub index: Index,
    pub codec: BodyCodec,
    pub damage: Damage,
    /// The end of the valid frames.
    pub end_offset: u64,
    /// The valid frames that no later frame proves durable.
    pub volatile_frames: Vec<Location>,
}

/// What a replay passes, in file order.
pub enum ReplayEvent<'a> {
    /// The encoded state that the file continues from, unless it starts at genesis.
    Checkpoint(&'a [u8]),
    /// A frame that follows an fsync, before it is applied.
    FsyncPoint {
        offset: u64,
        committed_height: Height,
    },
    Committed(&'a Block),
}

/// What follows the valid frames.
enum Remainder {
    Zeros,
    Torn,
    /// A later frame proves that the first invalid one had been fsynced.
    Durable,
}

impl Replay {
    /// Applies the frames from `first_offset` on to the empty `index`.
    pub fn read_log(
        frames: &FrameFile,
        first_offset: u64,
        index: Index,
        mut visit_event: impl FnMut(ReplayEvent<'_>),
    ) -> Result<Self, StorageError> {
        let mut replay = Self {
            index,
            codec: BodyCodec::default(),
            damage: Damage::default(),
            end_offset: first_offset,
            volatile_frames: Vec::new(),
        };
        // A concurrent writer can complete a frame and its successor between two reads, so a frame is
        // damaged only if it is still invalid after its successor was seen.
        let mut suspect_offset = None;
        loop {
            let invalid_data = replay.apply_frames(frames, suspect_offset, &mut visit_event)?;
            let offset = Some(replay.end_offset);
            if suspect_offset == offset {
                replay.damage.corrupt_offset = offset;
                replay.index.voting_state = None;
                return Ok(replay);
            }
            suspect_offset = offset;
            if let Some(location) = invalid_data
                && frames.has_frame(location.get_end_offset())?
            {
                continue;
            }
            match classify_remainder(frames, replay.end_offset).name_operation("read", &frames.path)? {
                Remainder::Zeros => return Ok(replay),
                Remainder::Torn => {
                    replay.damage.torn_offset = offset;
                    return Ok(replay);
                }
                Remainder::Durable => {}
            }
        }
    }

    /// Advances `end_offset` to the first invalid frame, other than a data frame at `suspect_offset`.
    /// Returns its location if it is a data frame with a valid header.
    fn apply_frames(
        &mut self,
        frames: &FrameFile,
        suspect_offset: Option<u64>,
        visit_event: &mut impl FnMut(ReplayEvent<'_>),
    ) -> Result<Option<Location>, StorageError> {
        let mut input = BufReader::with_capacity(READ_BUFFER_BYTES, &frames.file);
        input.seek(SeekFrom::Start(self.end_offset)).name_operation("read", &frames.path)?;
        let mut bytes = Vec::new();
        let mut read_bytes = |bytes: &mut Vec<u8>, size: usize| {
            bytes.clear();
            let result = input.by_ref().take(size as u64).read_to_end(bytes);
            result.map(|read_size| read_size == size).name_operation("read", &frames.path)
        };
        while read_bytes(&mut bytes, FRAME_HEADER_BYTES)? {
            let offset = self.end_offset;
            // What has a valid checksum is no damage, and must not be truncated.
            let create_encoding_error =
                || StorageError::UnknownEncoding { path: frames.path.clone(), offset };
            let Some(fields) = FrameHeader::verify_fields(frames.salt, offset, &bytes) else { break };
            let header: FrameHeader = borsh::from_slice(fields).map_err(|_| create_encoding_error())?;
            if !read_bytes(&mut bytes, header.body_size as usize)? {
                break;
            }
            if header.follows_fsync {
                self.volatile_frames.clear();
                visit_event(ReplayEvent::FsyncPoint {
                    offset,
                    committed_height: self.index.get_committed_height(),
                });
            }
            let location = Location { offset, body_size: header.body_size };
            if header.matches_body(&bytes) {
                let entry = self.codec.decode_entry(header.kind, &bytes).ok_or_else(create_encoding_error)?;
                match self
                    .index
                    .apply_entry(location, entry, |block| visit_event(ReplayEvent::Committed(block)))
                {
                    // `Log::append` has reported such an entry, and it had no effect then either.
                    Ok(()) | Err(EntryError::UnlinkedCommit(_)) => self.volatile_frames.push(location),
                    Err(EntryError::HeightTable(cause)) => {
                        return Err(cause).name_operation("index", &frames.path);
                    }
                }
            } else if header.kind != FrameKind::Data {
                break;
            } else if suspect_offset == Some(offset) {
                self.damage.damaged_data_count += 1;
            } else {
                return Ok(Some(location));
            }
            self.end_offset = location.get_end_offset();
        }
        Ok(None)
    }
}

/// Tries every offset after `invalid_offset`, because a damaged header hides the next frame's offset.
fn classify_remainder(frames: &FrameFile, invalid_offset: u64) -> io::Result<Remainder> {
    let mut buffer = vec![0; READ_BUFFER_BYTES];
    let (mut offset, mut remainder) = (invalid_offset, Remainder::Zeros);
    loop {
        let size = frames.file.read_at(&mut buffer, offset)?;
        if buffer[..size].iter().any(|&byte| byte != 0) {
            remainder = Remainder::Torn;
            let is_fsync_point = |(offset, bytes): (u64, &[u8])| {
                let header = FrameHeader::decode_header(frames.salt, offset, bytes);
                offset > invalid_offset && header.is_some_and(|header| header.follows_fsync)
            };
            if (offset..).zip(buffer[..size].windows(FRAME_HEADER_BYTES)).any(is_fsync_point) {
                return Ok(Remainder::Durable);
            }
        }
        if size < FRAME_HEADER_BYTES {
            return Ok(remainder);
        }
        offset += (size - FRAME_HEADER_BYTES + 1) as u64;
    }
}
