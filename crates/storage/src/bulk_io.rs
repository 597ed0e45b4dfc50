//! Reads and writes a segment's data file in large requests, for the scrub and for sealing.
//!
//! A validator seldom reads those bytes again, so their pages in the page cache would only cost CPU time. This is not
//! for the active file: a direct read holds the inode's lock, for which a vote would then wait. See
//! `journal/block-overheads.md`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd as _;
use std::os::unix::fs::FileExt as _;

use bytemuck::Zeroable as _;
use rustix::fs::{Mode, OFlags};
use wildgate_types::Peer;

use crate::tail::{PAGE_BYTES, Page, find_page_start};

const CHUNK_BYTES: usize = if cfg!(test) { 4 * PAGE_BYTES } else { 256 << 10 };

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IoMode {
    Buffered,
    /// Becomes buffered if the file system refuses it.
    Direct,
}

impl IoMode {
    /// A gateway serves its readers from the page cache.
    pub fn for_owner(owner: Peer) -> Self {
        if matches!(owner, Peer::Validator(_)) { Self::Direct } else { Self::Buffered }
    }
}

/// A second descriptor of a file, with `O_DIRECT`.
struct DirectFile(Option<File>);

impl DirectFile {
    fn reopen_file(file: &File, mode: IoMode, access: OFlags) -> Self {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let open_file =
            || rustix::fs::open(path, access | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty()).ok();
        Self((mode == IoMode::Direct).then(open_file).flatten().map(File::from))
    }

    /// After a failure, this and all later operations use `buffered_file`, which reports a full or failed disk.
    fn run_operation<T>(
        &mut self,
        buffered_file: &File,
        mut operation: impl FnMut(&File) -> io::Result<T>,
    ) -> io::Result<T> {
        self.0.as_ref().and_then(|file| operation(file).ok()).map(Ok).unwrap_or_else(|| {
            self.0 = None;
            operation(buffered_file)
        })
    }
}

/// Holds one chunk of a file, for reads at ascending offsets.
pub struct BulkReader {
    direct_file: DirectFile,
    pages: Vec<Page>,
    /// The part of the file that `pages` hold.
    range: std::ops::Range<u64>,
}

impl BulkReader {
    /// Each read must be given the same `file`.
    pub fn new(file: &File, mode: IoMode) -> Self {
        let direct_file = DirectFile::reopen_file(file, mode, OFlags::RDONLY);
        Self { direct_file, pages: Vec::new(), range: 0..0 }
    }

    /// `None` after an error or a short read.
    pub fn read_bytes(&mut self, file: &File, offset: u64, size: usize) -> Option<&[u8]> {
        let end_offset = offset + size as u64;
        if offset < self.range.start || end_offset > self.range.end {
            let start = find_page_start(offset);
            let page_count = ((end_offset - start) as usize).max(CHUNK_BYTES).div_ceil(PAGE_BYTES);
            self.pages.resize(page_count.max(self.pages.len()), Page::zeroed());
            let buffer = bytemuck::cast_slice_mut(&mut self.pages[..page_count]);
            let read_size = self.direct_file.run_operation(file, |file| file.read_at(buffer, start));
            self.range = start..start + read_size.unwrap_or(0) as u64;
        }
        let bytes = || &bytemuck::cast_slice(&self.pages)[(offset - self.range.start) as usize..][..size];
        (end_offset <= self.range.end).then(bytes)
    }
}

/// Fills an empty file from its start.
pub struct BulkWriter<'a> {
    file: &'a File,
    direct_file: DirectFile,
    pages: Vec<Page>,
    end_offset: u64,
}

impl<'a> BulkWriter<'a> {
    pub fn new(file: &'a File, mode: IoMode) -> Self {
        let direct_file = DirectFile::reopen_file(file, mode, OFlags::WRONLY);
        Self { file, direct_file, pages: vec![Page::zeroed(); CHUNK_BYTES / PAGE_BYTES], end_offset: 0 }
    }

    pub fn get_end_offset(&self) -> u64 {
        self.end_offset
    }

    fn count_pending_bytes(&self) -> usize {
        (self.end_offset % CHUNK_BYTES as u64) as usize
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let start = self.count_pending_bytes();
            let (part, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES - start));
            let chunk = bytemuck::cast_slice_mut(&mut self.pages);
            chunk[start..][..part.len()].copy_from_slice(part);
            if start + part.len() == CHUNK_BYTES {
                let offset = self.end_offset - start as u64;
                self.direct_file.run_operation(self.file, |file| file.write_all_at(chunk, offset))?;
            }
            (bytes, self.end_offset) = (rest, self.end_offset + part.len() as u64);
        }
        Ok(())
    }

    /// Writes the last chunk. It is buffered, since it need not end at a page.
    pub fn finish_file(self) -> io::Result<()> {
        let size = self.count_pending_bytes();
        self.file.write_all_at(&bytemuck::cast_slice(&self.pages)[..size], self.end_offset - size as u64)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn reads_return_the_appended_bytes_in_each_mode_and_after_a_failure_of_direct_io(
            sizes in prop::collection::vec(0..3 * CHUNK_BYTES, 0..8),
            ranges in prop::collection::vec((0..8 * CHUNK_BYTES, 1..2 * CHUNK_BYTES), 1..20),
        ) {
            for (mode, is_failing) in [(IoMode::Buffered, false), (IoMode::Direct, false), (IoMode::Direct, true)] {
                let file = tempfile::NamedTempFile::new().unwrap();
                let (mut writer, mut reader) = (BulkWriter::new(file.as_file(), mode), BulkReader::new(file.as_file(), mode));
                if is_failing {
                    // Each gets a descriptor with the other's access mode.
                    std::mem::swap(&mut writer.direct_file, &mut reader.direct_file);
                }
                let mut expected = Vec::new();
                for &size in &sizes {
                    let start = expected.len();
                    expected.extend((start..start + size).map(|offset| (offset % 251) as u8));
                    writer.append_bytes(&expected[start..]).unwrap();
                }
                writer.finish_file().unwrap();
                for &(offset, size) in &ranges {
                    prop_assert!(reader.read_bytes(file.as_file(), offset as u64, size) == expected.get(offset..offset + size));
                }
                prop_assert!(std::fs::read(&file).unwrap() == expected);
            }
        }
    }
}
