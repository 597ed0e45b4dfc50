//! Replaces the active file with one that lists further segments and has only the records above them.
//!
//! The segments and the new file are written and fsynced beside the log, which stays in use. One rename then switches
//! to them, so at every instant `chain.log` and the segments that it lists hold every fsynced record. The writer's
//! lock is held for that rename, and for an fsync only if appends have outrun every attempt without the lock.

use std::sync::Arc;

use parking_lot::Mutex;
use wildgate_types::{
    Block, CheckpointId, Digest, Height, LogRecord, OFFERED_CHECKPOINT_COUNT, Peer, QuorumCertificate,
    VotingState,
};

use crate::active_file::ActiveFile;
use crate::base::Base;
use crate::bulk_io::IoMode;
use crate::directory::LockedDirectory;
use crate::frame::{BodyCodec, FRAME_HEADER_BYTES};
use crate::segment::{Segment, SegmentRange};
use crate::writer::FileWriter;
use crate::{Log, LogReader, StorageError};

/// An attempt fails if a record is appended during its fsync.
const MAX_UNLOCKED_ATTEMPT_COUNT: usize = 8;
/// Bounds the memory of a copy, and the bytes of each of its fsyncs.
const COPY_CHUNK_BYTES: usize = 256 << 10;
const MAX_VOLATILE_BYTES: u64 = 2 << 20;

/// A log that several threads write.
pub trait SharedLog {
    /// Fails if the log cannot be written at present.
    fn with_log<T>(&self, operation: impl FnOnce(&mut Log) -> T) -> Result<T, StorageError>;
}

impl SharedLog for Mutex<Log> {
    fn with_log<T>(&self, operation: impl FnOnce(&mut Log) -> T) -> Result<T, StorageError> {
        Ok(operation(&mut self.lock()))
    }
}

/// What the source's frames before `Rotation::copied_offset` added up to at the start.
struct Snapshot {
    committed_height: Height,
    uncommitted_blocks: Vec<Block>,
    commit_certificate: Option<QuorumCertificate>,
    voting_state: Option<VotingState>,
}

/// A log has at most one at a time. Dropping it removes the files that the log does not list.
pub struct Rotation {
    owner: Peer,
    reader: LogReader,
    directory: Arc<LockedDirectory>,
    source: Arc<ActiveFile>,
    snapshot: Snapshot,
    /// The source's later frames are copied one by one.
    copied_offset: u64,
    codec: BodyCodec,
    /// Those of the log, and the new ones. They end at the new base.
    segments: Vec<Arc<Segment>>,
    base_height: Height,
    base_hash: Digest,
    checkpoint_ids: Vec<CheckpointId>,
    has_files: bool,
}

impl Rotation {
    /// Does no IO.
    pub fn new(log: &Log, owner: Peer) -> Self {
        let source = log.writer.file.clone();
        let index = source.index.lock();
        let snapshot = Snapshot {
            committed_height: index.get_committed_height(),
            uncommitted_blocks: index.list_stored_uncommitted_blocks(),
            commit_certificate: index.latest_proof.as_ref().map(|proof| proof.certificate.clone()),
            voting_state: index.voting_state.clone(),
        };
        drop(index);
        Self {
            owner,
            reader: log.get_reader(),
            directory: log.directory.clone(),
            snapshot,
            copied_offset: log.writer.appender.get_end_offset(),
            codec: log.writer.codec.clone(),
            segments: log.0.sealed.list_segments().to_vec(),
            base_height: source.get_base_height(),
            base_hash: source.base.as_ref().map_or(log.0.network_id, |stored| stored.base.hash),
            checkpoint_ids: log.list_checkpoint_ids(),
            source,
            has_files: false,
        }
    }

    pub fn get_reader(&self) -> &LogReader {
        &self.reader
    }

    /// The committed height at the start. It stays in the active file with its proof, and all lower ones can be sealed.
    pub fn get_committed_height(&self) -> Height {
        self.snapshot.committed_height
    }

    fn create_segment(
        &mut self,
        range: SegmentRange,
        blocks: &[Block],
    ) -> Result<Arc<Segment>, StorageError> {
        self.has_files = true;
        let segment = Segment::new(self.reader.0.sealed.directory.clone(), range);
        segment.write_blocks(blocks)?;
        Ok(Arc::new(segment))
    }

    /// Copies `blocks`, which must be the log's next ones, and their data to a new segment.
    pub fn seal_blocks(&mut self, blocks: &[Block]) -> Result<(), StorageError> {
        let range = SegmentRange::from_blocks(blocks)
            .filter(|range| {
                range.parent_hash == self.base_hash && range.last_height < self.get_committed_height()
            })
            .ok_or(StorageError::UnlinkedSegment)?;
        let segment = self.create_segment(range, blocks)?;
        segment
            .write_data(IoMode::for_owner(self.owner), |height| self.source.read_valid_data(height, Some))?;
        segment.examine_files()?;
        self.segments.push(segment);
        (self.base_height, self.base_hash) = (range.last_height, range.last_hash);
        Ok(())
    }

    /// Lets the log vouch for `checkpoint`, the encoded state after the last sealed block, also once it has sealed more.
    pub fn record_checkpoint(&mut self, checkpoint: &[u8]) {
        let ids = &mut self.checkpoint_ids;
        ids.retain(|id| id.height < self.base_height);
        ids.push(CheckpointId::new(self.base_height, checkpoint));
        ids.drain(..ids.len().saturating_sub(OFFERED_CHECKPOINT_COUNT));
    }

    /// The height and the hash of the block below the lowest one that the log will have.
    pub fn get_history_end(&self) -> (Height, Digest) {
        self.segments.first().map_or((self.base_height, self.base_hash), |segment| {
            (Height(segment.range.first_height.0 - 1), segment.range.parent_hash)
        })
    }

    /// Writes `blocks`, which must end at [`Self::get_history_end`], to a new segment whose data is missing.
    pub fn prepend_blocks(&mut self, blocks: &[Block]) -> Result<(), StorageError> {
        let range = SegmentRange::from_blocks(blocks)
            .filter(|range| (range.last_height, range.last_hash) == self.get_history_end())
            .ok_or(StorageError::UnlinkedSegment)?;
        let segment = self.create_segment(range, blocks)?;
        self.segments.insert(0, segment);
        Ok(())
    }

    /// Switches `log` to the new file. `checkpoint` is the encoded state after the last sealed block.
    pub fn finish(mut self, checkpoint: &[u8], log: &impl SharedLog) -> Result<(), StorageError> {
        self.has_files = true;
        self.record_checkpoint(checkpoint);
        let checkpoint_ids = self.checkpoint_ids.clone();
        let segments = self.segments.iter().map(|segment| segment.range).collect();
        let base = Base {
            owner: self.owner,
            height: self.base_height,
            hash: self.base_hash,
            segments,
            checkpoint_ids,
        };
        let mut target = self.directory.create_successor(&self.reader, base, checkpoint)?;
        self.copy_snapshot(&mut target)?;
        self.directory.fsync_entries()?;
        if let Some(damage) = self.source.find_new_damage() {
            return Err(damage);
        }
        for attempt in 0.. {
            self.copy_new_frames(&mut target)?;
            let has_switched = log.with_log(|log| {
                if attempt == MAX_UNLOCKED_ATTEMPT_COUNT {
                    self.copy_new_frames(&mut target)?;
                }
                if !Arc::ptr_eq(&log.writer.file, &self.source) {
                    return Err(StorageError::Replaced { path: self.source.frames.path.clone() });
                }
                let is_current = log.writer.appender.get_end_offset() == self.copied_offset;
                if is_current {
                    log.switch_file(&mut target, self.segments.as_slice().into())?;
                }
                Ok(is_current)
            })??;
            if has_switched {
                break;
            }
        }
        // The former file is closed afterwards, and so frees its blocks without the lock.
        self.directory.fsync_rename()
    }

    fn copy_snapshot(&self, target: &mut FileWriter) -> Result<(), StorageError> {
        let Snapshot { committed_height, uncommitted_blocks, commit_certificate, voting_state } =
            &self.snapshot;
        let read_block = |height| {
            self.source
                .read_block(Height(height))?
                .ok_or(StorageError::UnlinkedCommit { height: Height(height) })
        };
        let committed_blocks = (self.base_height.0 + 1..=committed_height.0).map(read_block);
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for block in committed_blocks.chain(uncommitted_blocks.iter().cloned().map(Ok)) {
            let block = block?;
            let (height, hash) = (block.get_height(), block.compute_hash());
            let data = self.source.read_block_data(height, hash)?;
            byte_count += block.count_encoded_bytes() + borsh::object_length(&data).unwrap_or(0);
            records.push(LogRecord::Block(block));
            records.extend(data.map(|data| LogRecord::Data { height, block: hash, data }));
            if byte_count > COPY_CHUNK_BYTES {
                byte_count = 0;
                append_records(target, &std::mem::take(&mut records))?;
            }
        }
        records.extend(commit_certificate.clone().map(LogRecord::Commit));
        target.append(&records)?;
        // A frame after an fsync lets a replay distinguish damage to the earlier ones from a torn write.
        target.fsync_file()?;
        let state = voting_state.clone().map(LogRecord::VotingState);
        target.append(state.or(commit_certificate.clone().map(LogRecord::Commit)).as_slice())
    }

    /// Copies the frames that have been appended to the source, and makes them durable.
    fn copy_new_frames(&mut self, target: &mut FileWriter) -> Result<(), StorageError> {
        let frames = &self.source.frames;
        let end_offset = frames.tail.read().get_end_offset();
        while self.copied_offset < end_offset {
            let (kind, location) = frames.locate_frame(self.copied_offset)?;
            let record = self.codec.decode_record(kind, &frames.read_frame(location)?[FRAME_HEADER_BYTES..]);
            let record = record.ok_or(StorageError::UnknownEncoding {
                path: frames.path.clone(),
                offset: location.offset,
            })?;
            match &record {
                LogRecord::Data { height, block, data } if *height <= self.base_height => {
                    let segment = self.segments.iter().rfind(|segment| segment.range.first_height <= *height);
                    let is_committed =
                        self.source.read_entry(*height)?.is_some_and(|entry| entry.block_hash == block.0);
                    if let Some(segment) = segment.filter(|_| is_committed) {
                        segment.append_data(*height, data)?;
                    }
                }
                _ => match append_records(target, &[record]) {
                    // It had no effect on the source either.
                    Err(StorageError::UnlinkedCommit { .. }) => {}
                    result => result?,
                },
            }
            self.copied_offset = location.get_end_offset();
        }
        let source_height = self.source.get_base_height();
        for segment in self.segments.iter().filter(|segment| segment.range.first_height > source_height) {
            if segment.fsync_data()? {
                self.directory.fsync_entries()?;
            }
        }
        target.fsync_file()
    }
}

fn append_records(target: &mut FileWriter, records: &[LogRecord]) -> Result<(), StorageError> {
    target.append(records)?;
    if target.appender.count_volatile_bytes() > MAX_VOLATILE_BYTES { target.fsync_file() } else { Ok(()) }
}

impl Drop for Rotation {
    fn drop(&mut self) {
        if self.has_files {
            self.directory.remove_unlisted_files(&self.reader.0.sealed);
        }
    }
}
