//! Appends records to one active file, and applies them to its index.

use std::io::{self, Write as _};
use std::sync::Arc;

use wildgate_types::LogRecord;

use crate::StorageError;
use crate::active_file::ActiveFile;
use crate::appender::Appender;
use crate::error::IoContext as _;
use crate::frame::{
    BodyCodec, Entry, FRAME_HEADER_BYTES, FrameFile, FrameHeader, Location, estimate_frame_size,
};
use crate::index::EntryError;

pub struct FileWriter {
    pub file: Arc<ActiveFile>,
    pub codec: BodyCodec,
    pub appender: Appender,
    /// After a failed write or fsync the file's content is unknown, and a later fsync could falsely succeed.
    has_failed: bool,
}

impl FileWriter {
    pub fn new(file: Arc<ActiveFile>, codec: BodyCodec, appender: Appender) -> Self {
        Self { file, codec, appender, has_failed: false }
    }

    pub fn append(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.append_with(records, |appender, frames| {
            appender.finish_append(frames)?;
            appender.write_buffered(frames)
        })
    }

    /// Leaves the write to the next [`Self::append`] or fsync, unless `records` are large.
    pub fn append_to_tail(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.append_with(records, Appender::finish_append)
    }

    /// Skips the data of sealed heights.
    fn append_with(
        &mut self,
        records: &[LogRecord],
        store_bytes: fn(&mut Appender, &FrameFile) -> io::Result<()>,
    ) -> Result<(), StorageError> {
        self.check_failure()?;
        let frames = self.encode_frames(records);
        if frames.is_empty() {
            return Ok(());
        }
        self.run_operation(store_bytes)?;

        let mut index = self.file.index.lock();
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

    pub fn fsync_file(&mut self) -> Result<(), StorageError> {
        if self.appender.count_volatile_bytes() == 0 && !self.has_failed {
            return Ok(());
        }
        self.run_operation(Appender::fsync_file)
    }

    /// Adds the frames to the tail.
    fn encode_frames<'a>(&mut self, records: &'a [LogRecord]) -> Vec<(Location, &'a LogRecord)> {
        let mut tail = self.file.frames.tail.write();
        tail.reserve_bytes(records.iter().map(estimate_frame_size).sum());
        let mut frames = Vec::with_capacity(records.len());
        let base_height = self.file.get_base_height();
        // Blocks go first, so that the other frames can omit their certificate.
        let is_block = |record: &&LogRecord| matches!(record, LogRecord::Block(_));
        let is_other = |record: &&LogRecord| match record {
            LogRecord::Data { height, .. } => *height > base_height,
            _ => !is_block(record),
        };
        for record in records.iter().filter(is_block).chain(records.iter().filter(is_other)) {
            let offset = tail.get_end_offset();
            tail.write_all(&[0; FRAME_HEADER_BYTES]).expect("a tail accepts every write");
            let kind = self.codec.encode_record(record, &mut tail);
            let (header_bytes, body) = tail.get_new_bytes_mut(offset).split_at_mut(FRAME_HEADER_BYTES);
            let header =
                FrameHeader::new(kind, frames.is_empty() && self.appender.count_volatile_bytes() == 0, body);
            let location = Location { offset, body_size: header.body_size };
            header_bytes.copy_from_slice(&header.encode_header(self.file.frames.salt, location.offset));
            if is_block(&record) {
                self.file.recent_blocks.lock().insert_body(offset, body);
            }
            frames.push((location, record));
        }
        frames
    }

    fn check_failure(&self) -> Result<(), StorageError> {
        if self.has_failed {
            Err(StorageError::Failed { path: self.file.frames.path.clone() })
        } else {
            Ok(())
        }
    }

    pub fn run_operation(
        &mut self,
        operation: impl FnOnce(&mut Appender, &FrameFile) -> io::Result<()>,
    ) -> Result<(), StorageError> {
        self.check_failure()?;
        let result = operation(&mut self.appender, &self.file.frames);
        self.has_failed = result.is_err();
        result.name_operation("write", &self.file.frames.path)
    }
}
