//! Brings a log's new bytes to the disk with few operations. See `journal/fsync-method.md`.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt as _;

use crate::durability::fsync_file;
use crate::frame::FrameFile;
use crate::offload;
use crate::tail::{PAGE_BYTES, Page, Tail, find_page_start};

/// An fsync that extends the file also changes its extents, which costs more than writing zeros ahead once per chunk.
const ZEROED_CHUNK_PAGE_COUNT: u64 = 64;
/// Zeroing doubles the bytes written, so it stops paying once an fsync covers more than this.
const MAX_ZEROING_FSYNC_BYTES: u64 = 32 << 10;
/// More unwritten bytes go to the page cache at once, where their readers find them after the tail has dropped them.
const MAX_DIRECT_APPEND_BYTES: usize = 128 << 10;

static ZERO_PAGE: Page = Page([0; PAGE_BYTES]);

pub struct Appender {
    /// The log with `O_DIRECT`; `None` if the file system has refused that.
    direct_file: Option<File>,
    has_durable_writes: bool,
    durable_offset: u64,
    /// The later bytes are only in the tail.
    written_offset: u64,
    end_offset: u64,
    /// The file has zeros from `written_offset` up to here, if this is higher.
    zeroed_offset: u64,
}

fn check_written_size(written_size: usize, size: usize) -> io::Result<()> {
    if written_size < size {
        return Err(io::Error::other(format!("wrote {written_size} of {size} bytes")));
    }
    Ok(())
}

impl Appender {
    /// The file must be durable, and have the size `end_offset`.
    pub fn new(frames: &FrameFile, direct_file: Option<File>, end_offset: u64) -> io::Result<Self> {
        let mut partial_page = vec![0; end_offset as usize % PAGE_BYTES];
        frames.file.read_exact_at(&mut partial_page, find_page_start(end_offset))?;
        *frames.tail.write() = Tail::new(end_offset, &partial_page);
        Ok(Self {
            direct_file,
            has_durable_writes: offload::supports_durable_writes(&frames.file),
            durable_offset: end_offset,
            written_offset: end_offset,
            end_offset,
            zeroed_offset: 0,
        })
    }

    pub fn get_end_offset(&self) -> u64 {
        self.end_offset
    }

    pub fn count_volatile_bytes(&self) -> u64 {
        self.end_offset - self.durable_offset
    }

    /// Accounts for the bytes that the caller has added to the tail of `frames`, where readers see them at once. The file
    /// may lack them until the next write or fsync.
    pub fn finish_append(&mut self, frames: &FrameFile) -> io::Result<()> {
        self.end_offset = frames.tail.read().get_end_offset();
        if (self.end_offset - self.written_offset) as usize > MAX_DIRECT_APPEND_BYTES {
            self.write_buffered(frames)?;
        }
        Ok(())
    }

    pub fn write_buffered(&mut self, frames: &FrameFile) -> io::Result<()> {
        if self.written_offset < self.end_offset {
            // Whole pages, as far as the file has them: Linux would first read a partial one from the disk.
            let start = find_page_start(self.written_offset);
            let end = self
                .zeroed_offset
                .clamp(self.end_offset, self.end_offset.next_multiple_of(PAGE_BYTES as u64));
            let size = (end - start) as usize;
            frames.file.write_all_at(&frames.tail.read().get_padded_bytes(start)[..size], start)?;
            self.finish_write(frames);
        }
        Ok(())
    }

    pub fn fsync_file(&mut self, frames: &FrameFile) -> io::Result<()> {
        // A direct write would first write a dirty page back, as an operation of its own.
        let is_file_clean = self.written_offset == self.durable_offset;
        if is_file_clean && self.has_durable_writes && self.overwrite_durably(frames)? {
            return Ok(());
        }
        if is_file_clean && let Err(error) = self.write_direct(frames) {
            // The buffered write covers the same bytes, and reports a full or failed disk.
            tracing::warn!(%error, "a direct write to the log failed; further writes are buffered");
            self.direct_file = None;
        }
        self.write_buffered(frames)?;
        fsync_file(&frames.file)?;
        self.durable_offset = self.end_offset;
        Ok(())
    }

    /// Offloads the write and its fsync as one request, which spares the caller a second wait for a core. All earlier
    /// bytes must be durable. Returns `false` if it has done nothing.
    fn overwrite_durably(&mut self, frames: &FrameFile) -> io::Result<bool> {
        let Some(file) = self.direct_file.as_ref().filter(|_| self.end_offset <= self.zeroed_offset) else {
            return Ok(false);
        };
        let (start, tail) = (find_page_start(self.written_offset), frames.tail.read());
        let bytes = tail.get_padded_bytes(start);
        let Some(written_size) = offload::write_durably(file, IoSlice::new(bytes), start) else {
            return Ok(false);
        };
        check_written_size(written_size?, bytes.len())?;
        drop(tail);
        self.finish_write(frames);
        self.durable_offset = self.end_offset;
        Ok(true)
    }

    /// Writes the new pages and the zeros ahead of them as one request. Does nothing without `direct_file`.
    fn write_direct(&mut self, frames: &FrameFile) -> io::Result<()> {
        let Some(file) = &self.direct_file else { return Ok(()) };
        let (start, tail) = (find_page_start(self.written_offset), frames.tail.read());
        let mut slices = vec![IoSlice::new(tail.get_padded_bytes(start))];
        if self.end_offset > self.zeroed_offset && self.count_volatile_bytes() <= MAX_ZEROING_FSYNC_BYTES {
            // All validators' logs grow in step; the salt keeps them from zeroing in the same block.
            let page_index = self.end_offset.div_ceil(PAGE_BYTES as u64) + u64::from(frames.salt);
            let zero_page_count = ZEROED_CHUNK_PAGE_COUNT - page_index % ZEROED_CHUNK_PAGE_COUNT;
            slices.resize(1 + zero_page_count as usize, IoSlice::new(&ZERO_PAGE.0));
        }
        let size = slices.iter().map(|slice| slice.len()).sum();
        check_written_size(rustix::io::pwritev(file, &slices, start)?, size)?;
        drop(tail);
        self.zeroed_offset = self.zeroed_offset.max(start + size as u64);
        self.finish_write(frames);
        Ok(())
    }

    fn finish_write(&mut self, frames: &FrameFile) {
        self.written_offset = self.end_offset;
        frames.tail.write().drop_old_pages();
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write as _;

    use super::*;
    use crate::directory::open_direct_file;

    #[test]
    fn absent_or_failing_direct_io_loses_no_byte() {
        for has_direct_file in [false, true] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let frames = FrameFile::new(file.reopen().unwrap(), file.path(), 0);
            // It is read-only, so the first direct write fails.
            let direct_file = has_direct_file.then(|| File::open(&file).unwrap());
            let (mut appender, mut expected) = (Appender::new(&frames, direct_file, 0).unwrap(), Vec::new());
            for (byte, size) in (1..).zip([100, 5_000, MAX_DIRECT_APPEND_BYTES + 1, 60_000, 1]) {
                frames.tail.write().write_all(&vec![byte; size]).unwrap();
                appender.finish_append(&frames).unwrap();
                appender.fsync_file(&frames).unwrap();
                expected.resize(expected.len() + size, byte);
                assert!(std::fs::read(&file).unwrap() == expected, "size is {size}");
            }
            assert!(appender.direct_file.is_none());
        }
    }

    #[test]
    fn offloaded_fsyncs_store_every_byte_and_few_bytes_stay_unwritten() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let frames = FrameFile::new(file.reopen().unwrap(), file.path(), 0);
        let mut appender = Appender::new(&frames, open_direct_file(file.path()), 0).unwrap();
        let mut expected = Vec::new();
        offload::run_with_offloaded_fsyncs(|| {
            for (byte, size) in (1..=255).zip([100, 5_000, 20_000].into_iter().cycle()) {
                frames.tail.write().write_all(&vec![byte; size]).unwrap();
                appender.finish_append(&frames).unwrap();
                expected.resize(expected.len() + size, byte);
                assert!(appender.end_offset - appender.written_offset <= MAX_DIRECT_APPEND_BYTES as u64);
                if !(100..140).contains(&byte) {
                    appender.fsync_file(&frames).unwrap();
                    assert_eq!(appender.count_volatile_bytes(), 0);
                    assert!(std::fs::read(&file).unwrap().starts_with(&expected), "byte is {byte}");
                }
            }
        });
    }
}
