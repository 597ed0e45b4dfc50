//! The writer of a log: opening with recovery, appending, syncing and rolling back.

use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use wildgate_types::{Block, CommitProof, Digest, Height, History, LogRecord};

use crate::directory::LockedDirectory;
use crate::error::IoContext as _;
use crate::frame::{
    BodyCodec, Entry, FRAME_HEADER_BYTES, FileHeader, FrameFile, FrameHeader, FrameKind, Location,
    estimate_frame_size,
};
use crate::height_table::HeightTable;
use crate::index::Index;
use crate::replay::{Replay, ReplayEvent};
use crate::{LogReader, StorageError};

/// A sync that extends the file also writes its metadata, which costs more than writing zeros ahead
/// once per chunk. See `journal/fsync-method.md`.
const ZEROED_CHUNK_PAGE_COUNT: u64 = 64;
/// Zeroing doubles the bytes written, so it stops paying once a sync covers more than this.
const MAX_ZEROING_SYNC_BYTES: u64 = 16 << 10;
const PAGE_BYTES: u64 = 4 << 10;

/// Dereferences to its [`LogReader`].
#[derive(derive_more::Deref)]
pub struct Log {
    #[deref]
    reader: LogReader,
    directory: LockedDirectory,
    codec: BodyCodec,
    end_offset: u64,
    synced_offset: u64,
    /// The file has zeros from `end_offset` up to here, if this is higher.
    zeroed_offset: u64,
    /// After a failed write or sync the file's content is unknown, and a later sync could falsely succeed.
    has_failed: bool,
}

impl Log {
    /// Locks `directory` and opens its log, creating either if needed. Everything restored is durable.
    ///
    /// A torn tail is dropped. Corruption drops the frames from there on, and durably loses the voting state.
    pub fn open(directory: &Path, network_id: Digest) -> Result<Self, StorageError> {
        Self::open_and_visit(directory, network_id, |_| {})
    }

    /// Like [`Self::open`], and passes the committed blocks to `visit_block` in order, which saves reading them again.
    pub fn open_and_visit(
        directory: &Path,
        network_id: Digest,
        mut visit_block: impl FnMut(&Block),
    ) -> Result<Self, StorageError> {
        let directory = LockedDirectory::acquire_lock(directory)?;
        let path = &directory.log_path;
        if !path.try_exists().name_operation("open", path)? {
            directory.create_log(network_id)?;
        }
        let mut replay_log = || {
            LogReader::replay_file(
                directory.open_log()?,
                path,
                network_id,
                directory.create_height_table()?,
                &mut visit_block,
            )
        };
        let (reader, codec, end_offset) = match replay_log() {
            Err(error @ StorageError::CorruptHeader { .. }) => {
                tracing::error!("{error}; the log starts again from genesis, without a voting state");
                directory.create_log(network_id)?;
                replay_log()?
            }
            result => result?,
        };
        let mut log = Self {
            reader,
            directory,
            codec,
            end_offset,
            synced_offset: 0,
            zeroed_offset: 0,
            has_failed: false,
        };
        log.drop_invalid_frames().name_operation("truncate", &log.directory.log_path)?;
        Ok(log)
    }

    fn drop_invalid_frames(&mut self) -> io::Result<()> {
        let FrameFile { file, salt } = &self.reader.0.frames;
        if let Some(offset) = self.get_damage().corrupt_offset {
            tracing::error!(path = %self.directory.log_path.display(), offset, "the log is corrupt; its voting state and later frames are lost");
            // Truncating first would leave an old voting state that looks intact after a crash. This frame
            // is no longer than any other, so it overwrites none of the evidence of the corruption.
            let header = FrameHeader::new(FrameKind::VotingStateLost, true, &[]);
            file.write_all_at(&header.encode_header(*salt, offset), offset)?;
            file.sync_data()?;
            self.end_offset += FRAME_HEADER_BYTES as u64;
        }
        self.synced_offset = self.end_offset;
        file.set_len(self.end_offset)?;
        file.sync_data()
    }

    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Writes `records` with one system call. They are durable after the next [`Self::sync`].
    pub fn append(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        if records.is_empty() {
            return Ok(());
        }
        let (bytes, frames) = self.encode_frames(records);
        let offset = self.end_offset;
        self.run_operation("write", |frames| frames.file.write_all_at(&bytes, offset))?;
        self.end_offset += bytes.len() as u64;

        let mut index = self.reader.0.index.lock();
        let mut result = Ok(());
        for (location, record) in frames {
            result = result.and(index.apply_entry(location, Entry::from(record), |_| {}));
        }
        result
    }

    pub fn count_unsynced_bytes(&self) -> u64 {
        self.end_offset - self.synced_offset
    }

    /// Makes all appended records durable. Makes no system call if there are none.
    pub fn sync(&mut self) -> Result<(), StorageError> {
        let unsynced_size = self.count_unsynced_bytes();
        if unsynced_size == 0 && !self.has_failed {
            return Ok(());
        }
        if self.end_offset > self.zeroed_offset && unsynced_size <= MAX_ZEROING_SYNC_BYTES {
            self.zero_next_chunk()?;
        }
        self.run_operation("sync", |frames| frames.file.sync_data())?;
        self.synced_offset = self.end_offset;
        Ok(())
    }

    fn zero_next_chunk(&mut self) -> Result<(), StorageError> {
        let first_page = self.end_offset.div_ceil(PAGE_BYTES);
        // All validators' logs grow in step; the salt keeps them from zeroing in the same block.
        let phase = u64::from(self.reader.0.frames.salt);
        let end_page = (first_page + 1 + phase).next_multiple_of(ZEROED_CHUNK_PAGE_COUNT) - phase;
        // One large write would make Linux cache the chunk as one folio, dirtied as a whole by each append.
        self.run_operation("write", |frames| {
            let zeros = [0; PAGE_BYTES as usize];
            (first_page..end_page).try_for_each(|page| frames.file.write_all_at(&zeros, page * PAGE_BYTES))
        })?;
        self.zeroed_offset = end_page * PAGE_BYTES;
        Ok(())
    }

    fn encode_frames<'a>(&mut self, records: &'a [LogRecord]) -> (Vec<u8>, Vec<(Location, &'a LogRecord)>) {
        let mut bytes = Vec::with_capacity(records.iter().map(estimate_frame_size).sum());
        let mut frames = Vec::with_capacity(records.len());
        // Blocks go first, so that the other frames can omit their certificate.
        let is_block = |record: &&LogRecord| matches!(record, LogRecord::Block(_));
        let records =
            records.iter().filter(is_block).chain(records.iter().filter(|record| !is_block(record)));
        for record in records {
            let start = bytes.len();
            bytes.extend([0; FRAME_HEADER_BYTES]);
            let kind = self.codec.encode_record(record, &mut bytes);
            let (header_bytes, body) = bytes[start..].split_at_mut(FRAME_HEADER_BYTES);
            let header = FrameHeader::new(kind, start == 0 && self.synced_offset == self.end_offset, body);
            let location = Location { offset: self.end_offset + start as u64, body_size: header.body_size };
            header_bytes.copy_from_slice(&header.encode_header(self.reader.0.frames.salt, location.offset));
            frames.push((location, record));
        }
        (bytes, frames)
    }

    fn run_operation(
        &mut self,
        name: &'static str,
        operation: impl FnOnce(&FrameFile) -> io::Result<()>,
    ) -> Result<(), StorageError> {
        if self.has_failed {
            return Err(StorageError::Failed { path: self.directory.log_path.clone() });
        }
        let result = operation(&self.reader.0.frames);
        self.has_failed = result.is_err();
        result.name_operation(name, &self.directory.log_path)
    }
}

impl History for Log {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.reader.get_latest_proof()
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        self.reader.read_block(height)
    }
}

/// Returns the log in `directory` to an earlier synced state, as a restore from an old backup would:
/// the last one with at most half of the committed heights. The node must be stopped.
///
/// Returns the height that is then committed. A directory without a log is left as it is.
pub fn roll_back(directory: &Path) -> Result<Height, StorageError> {
    let directory = LockedDirectory::acquire_lock(directory)?;
    let path = &directory.log_path;
    if !path.try_exists().name_operation("open", path)? {
        return Ok(Height(0));
    }
    let file = directory.open_log()?;
    let FileHeader { network_id, salt } = FileHeader::read_header(&file, path)?;
    let frames = FrameFile { file, salt };
    let mut sync_points = Vec::new();
    let replay = Replay::read_log(&frames, Index::new(network_id, HeightTable::default()), |event| {
        if let ReplayEvent::SyncPoint { offset, committed_height } = event {
            sync_points.push((offset, committed_height));
        }
    });
    let committed_height = replay.name_operation("read", path)?.index.get_committed_height();
    let Some(&(offset, height)) = sync_points.iter().rfind(|(_, height)| height.0 <= committed_height.0 / 2)
    else {
        return Ok(committed_height);
    };
    frames.file.set_len(offset).and_then(|()| frames.file.sync_data()).name_operation("truncate", path)?;
    Ok(height)
}
