//! The writer of a log: opening with recovery, appending, fsyncing and rolling back.

use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use wildgate_types::{Block, CommitProof, Digest, Height, History, LogRecord};

use crate::appender::Appender;
use crate::directory::LockedDirectory;
use crate::error::IoContext as _;
use crate::frame::{
    BodyCodec, Entry, FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FrameFile, FrameHeader, FrameKind, Location,
    estimate_frame_size,
};
use crate::index::EntryError;
use crate::reader::LogEnd;
use crate::{LogReader, StorageError};

/// Dereferences to its [`LogReader`].
#[derive(derive_more::Deref)]
pub struct Log {
    #[deref]
    reader: LogReader,
    directory: LockedDirectory,
    codec: BodyCodec,
    appender: Appender,
    /// After a failed write or fsync the file's content is unknown, and a later fsync could falsely succeed.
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
                directory.create_height_table(),
                &mut visit_block,
            )
        };
        let (reader, LogEnd { codec, end_offset, volatile_frames }) = match replay_log() {
            Err(error @ StorageError::CorruptHeader { .. }) => {
                tracing::error!("{error}; the log starts again from genesis, without a voting state");
                directory.create_log(network_id)?;
                replay_log()?
            }
            result => result?,
        };
        rewrite_frames(&reader.0.frames, &volatile_frames)?;
        let appender = drop_invalid_frames(&reader, path, end_offset)
            .and_then(|end_offset| Appender::new(&reader.0.frames, directory.open_direct_log(), end_offset))
            .name_operation("truncate", path)?;
        Ok(Self { reader, directory, codec, appender, has_failed: false })
    }

    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Writes `records` to the page cache. They are durable after the next [`Self::fsync_file`].
    pub fn append(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.append_with(records, |appender, frames, bytes| {
            appender.push_bytes(frames, bytes)?;
            appender.write_buffered(frames)
        })
    }

    /// Like [`Self::append`] for a caller that is about to fsync, which then takes one direct write. Until then, only
    /// the readers of this process see `records`, and its exit loses them.
    pub fn append_before_fsync(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.append_with(records, Appender::push_bytes)
    }

    fn append_with(
        &mut self,
        records: &[LogRecord],
        store_bytes: fn(&mut Appender, &FrameFile, &[u8]) -> io::Result<()>,
    ) -> Result<(), StorageError> {
        if records.is_empty() {
            return Ok(());
        }
        let (bytes, frames) = self.encode_frames(records);
        self.run_operation(|appender, frames| store_bytes(appender, frames, &bytes))?;

        let mut index = self.reader.0.index.lock();
        let mut result = Ok(());
        for (location, record) in frames {
            match index.apply_entry(location, Entry::from(record), |_| {}) {
                Ok(()) => {}
                Err(EntryError::UnlinkedCommit(height)) => {
                    result = result.and(Err(StorageError::UnlinkedCommit { height }))
                }
                // The height stays missing, and is fetched again.
                Err(EntryError::HeightTable(error)) => {
                    tracing::warn!("cannot update the height table: {error}")
                }
            }
        }
        result
    }

    pub fn count_volatile_bytes(&self) -> u64 {
        self.appender.count_volatile_bytes()
    }

    /// Makes all appended records durable. Makes no system call if there are none.
    pub fn fsync_file(&mut self) -> Result<(), StorageError> {
        if self.count_volatile_bytes() == 0 && !self.has_failed {
            return Ok(());
        }
        self.run_operation(Appender::fsync_file)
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
            let header = FrameHeader::new(kind, start == 0 && self.count_volatile_bytes() == 0, body);
            let location = Location {
                offset: self.appender.get_end_offset() + start as u64,
                body_size: header.body_size,
            };
            header_bytes.copy_from_slice(&header.encode_header(self.reader.0.frames.salt, location.offset));
            frames.push((location, record));
        }
        (bytes, frames)
    }

    fn run_operation(
        &mut self,
        operation: impl FnOnce(&mut Appender, &FrameFile) -> io::Result<()>,
    ) -> Result<(), StorageError> {
        if self.has_failed {
            return Err(StorageError::Failed { path: self.directory.log_path.clone() });
        }
        let result = operation(&mut self.appender, &self.reader.0.frames);
        self.has_failed = result.is_err();
        result.name_operation("write", &self.directory.log_path)
    }
}

/// After a failed writeback, Linux keeps the pages in its cache as clean ones. A replay then reads frames that
/// are not on the disk, and an fsync skips them unless they are written again.
fn rewrite_frames(frames: &FrameFile, locations: &[Location]) -> Result<(), StorageError> {
    locations.iter().try_for_each(|&location| {
        frames
            .file
            .write_all_at(&frames.read_frame(location)?, location.offset)
            .name_operation("write", &frames.path)
    })
}

/// Truncates the file after its valid frames, and fsyncs it. Returns its size.
fn drop_invalid_frames(reader: &LogReader, path: &Path, mut end_offset: u64) -> io::Result<u64> {
    let FrameFile { file, salt, .. } = &reader.0.frames;
    if let Some(offset) = reader.get_damage().corrupt_offset {
        tracing::error!(path = %path.display(), offset, "the log is corrupt; its voting state and later frames are lost");
        // Truncating first would leave an old voting state that looks intact after a crash. This frame
        // is no longer than any other, so it overwrites none of the evidence of the corruption.
        let header = FrameHeader::new(FrameKind::VotingStateLost, true, &[]);
        file.write_all_at(&header.encode_header(*salt, offset), offset)?;
        file.sync_data()?;
        end_offset += FRAME_HEADER_BYTES as u64;
    }
    // A new log's header is durable already.
    if file.metadata()?.len() > FILE_HEADER_BYTES as u64 {
        file.set_len(end_offset)?;
        file.sync_data()?;
    }
    Ok(end_offset)
}

impl History for Log {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.reader.get_latest_proof()
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        self.reader.read_block(height)
    }
}
