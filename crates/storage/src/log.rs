//! The writer of a log: opening with recovery, appending and fsyncing.

use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::Path;
use std::sync::Arc;

use wildgate_types::{
    Block, CheckpointId, CommitProof, CommittedSegment, Digest, Height, History, LogRecord, Peer,
};

use crate::active_file::{ActiveFile, FileEnd};
use crate::appender::Appender;
use crate::base::Base;
use crate::directory::{LockedDirectory, open_direct_file};
use crate::durability::fsync_file;
use crate::error::IoContext as _;
use crate::frame::{FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FrameFile, FrameHeader, FrameKind, Location};
use crate::segment::Segment;
use crate::writer::FileWriter;
use crate::{Damage, LogReader, ReplayEvent, StorageError};

/// Dereferences to its [`LogReader`].
#[derive(derive_more::Deref)]
pub struct Log {
    #[deref]
    reader: LogReader,
    pub(crate) directory: Arc<LockedDirectory>,
    pub(crate) writer: FileWriter,
}

impl Log {
    /// Locks `directory` and opens its log, creating either if needed. Everything restored is durable.
    ///
    /// A torn tail is dropped. Corruption drops the frames from there on, and durably loses the voting state.
    pub fn open(directory: &Path, network_id: Digest) -> Result<Self, StorageError> {
        Self::open_and_visit(directory, network_id, |_| {})
    }

    /// Like [`Self::open`], and passes the checkpoint and then the later committed blocks to `visit_event`.
    pub fn open_and_visit(
        directory_path: &Path,
        network_id: Digest,
        mut visit_event: impl FnMut(ReplayEvent<'_>),
    ) -> Result<Self, StorageError> {
        let directory = LockedDirectory::acquire_lock(directory_path)?;
        let path = &directory.log_path;
        if !path.try_exists().name_operation("open", path)? {
            directory.create_log(network_id)?;
        }
        let mut replay_log = || {
            let heights = directory.create_height_table();
            ActiveFile::replay_file(directory.open_log()?, path, network_id, heights, &mut visit_event)
        };
        let (file, FileEnd { codec, end_offset, volatile_frames, damage }) = match replay_log() {
            Err(error @ StorageError::CorruptHeader { .. }) => {
                tracing::error!("{error}; the log starts again from genesis, without a voting state");
                directory.create_log(network_id)?;
                replay_log()?
            }
            result => result?,
        };
        rewrite_frames(&file.frames, &volatile_frames)?;
        let appender = drop_invalid_frames(&file.frames, damage, end_offset)
            .and_then(|end_offset| Appender::new(&file.frames, open_direct_file(path), end_offset))
            .name_operation("truncate", path)?;
        // The last process may have exited right after a rotation's rename.
        if file.base.is_some() {
            directory.fsync_entries()?;
        }
        let file = Arc::new(file);
        let reader = LogReader::new(directory_path, network_id, file.clone(), damage);
        directory.remove_unlisted_files(&reader.0.sealed);
        Ok(Self { reader, directory: Arc::new(directory), writer: FileWriter::new(file, codec, appender) })
    }

    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Writes `records` to the page cache. They are durable after the next [`Self::fsync_file`], but for the data of
    /// sealed heights, which needs [`LogReader::fsync_sealed_data`].
    pub fn append(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.writer.append(records)?;
        self.append_sealed_data(records)
    }

    /// Like [`Self::append`] for a caller that will soon fsync, which then takes one direct write. Until then or
    /// [`Self::write_tail`], only the readers of this process see `records`, and its exit loses them.
    pub fn append_before_fsync(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.writer.append_to_tail(records)?;
        self.append_sealed_data(records)
    }

    /// Writes the records of [`Self::append_before_fsync`] to the page cache.
    pub fn write_tail(&mut self) -> Result<(), StorageError> {
        self.writer.run_operation(Appender::write_buffered)
    }

    fn append_sealed_data(&self, records: &[LogRecord]) -> Result<(), StorageError> {
        let (base_height, sealed) = (self.writer.file.get_base_height(), &self.reader.0.sealed);
        let mut result = None;
        for record in records {
            if let LogRecord::Data { height, block, data } = record
                && *height <= base_height
            {
                result =
                    Some(result.unwrap_or(Ok(())).and_then(|()| sealed.append_data(*height, *block, data)));
            }
        }
        result.inspect(|_| sealed.update_missing_count()).unwrap_or(Ok(()))
    }

    pub fn count_volatile_bytes(&self) -> u64 {
        self.writer.appender.count_volatile_bytes()
    }

    /// Makes all appended records durable. Makes no system call if there are none.
    pub fn fsync_file(&mut self) -> Result<(), StorageError> {
        self.writer.fsync_file()?;
        if self.directory.has_volatile_rename() {
            self.writer.run_operation(|_, _| self.directory.fsync_rename().map_err(io::Error::other))?;
        }
        Ok(())
    }

    /// Exchanges the active file with `successor`, which must be durable and have all its records above `segments`.
    pub(crate) fn switch_file(
        &mut self,
        successor: &mut FileWriter,
        segments: Arc<[Arc<Segment>]>,
    ) -> Result<(), StorageError> {
        self.writer.run_operation(|_, _| Ok(()))?;
        let _guard = self.reader.0.rename_lock.lock();
        self.directory.rename_successor()?;
        self.reader.0.sealed.replace_segments(segments);
        *self.reader.0.file.write() = successor.file.clone();
        std::mem::swap(&mut self.writer, successor);
        Ok(())
    }

    /// Durably replaces the whole chain with `checkpoint` and `commit`, whose first block must follow that state. The
    /// voting state stays. The caller opens the log again.
    ///
    /// It fails if the log has a higher block than the checkpoint, because that may carry the validator's lock.
    pub fn install_checkpoint(
        self,
        owner: Peer,
        checkpoint: &[u8],
        commit: &CommittedSegment,
    ) -> Result<(), StorageError> {
        let parent = commit.blocks.first().ok_or(StorageError::UnlinkedSegment)?.parent_certificate.vote;
        let blocks = commit.blocks.iter().chain([&commit.proof.child]).cloned().map(LogRecord::Block);
        let records = blocks
            .chain([LogRecord::Commit(commit.proof.certificate.clone())])
            .chain(self.get_voting_state().map(LogRecord::VotingState));
        let records = Vec::from_iter(records);
        self.replace_chain(owner, (parent.height, parent.block), checkpoint, &records)
    }

    /// Like [`Self::install_checkpoint`], for the `checkpoint` at a height and a block hash, followed by `records`.
    pub fn replace_chain(
        self,
        owner: Peer,
        (height, hash): (Height, Digest),
        checkpoint: &[u8],
        records: &[LogRecord],
    ) -> Result<(), StorageError> {
        if height < self.get_stored_height() {
            return Err(StorageError::OldCheckpoint { height });
        }
        let checkpoint_ids = vec![CheckpointId::new(height, checkpoint)];
        let base = Base { owner, height, hash, segments: Vec::new(), checkpoint_ids };
        let mut successor = self.directory.create_successor(&self.reader, base, checkpoint)?;
        successor.append(records)?;
        successor.fsync_file()?;
        self.directory.rename_successor()?;
        self.directory.fsync_rename()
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
fn drop_invalid_frames(frames: &FrameFile, damage: Damage, mut end_offset: u64) -> io::Result<u64> {
    let FrameFile { file, path, salt, .. } = frames;
    if let Some(offset) = damage.corrupt_offset {
        tracing::error!(path = %path.display(), offset, "the log is corrupt; its voting state and later frames are lost");
        // Truncating first would leave an old voting state that looks intact after a crash. This frame
        // is no longer than any other, so it overwrites none of the evidence of the corruption.
        let header = FrameHeader::new(FrameKind::VotingStateLost, true, &[]);
        file.write_all_at(&header.encode_header(*salt, offset), offset)?;
        fsync_file(file)?;
        end_offset += FRAME_HEADER_BYTES as u64;
    }
    // A new log's header is durable already.
    if file.metadata()?.len() > FILE_HEADER_BYTES as u64 {
        file.set_len(end_offset)?;
        fsync_file(file)?;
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
