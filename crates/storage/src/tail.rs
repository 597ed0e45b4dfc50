//! The last pages of a log, in memory: the source of its writes, and the cache that direct writes bypass.

use std::io;

use bytemuck::{Pod, Zeroable};

pub const PAGE_BYTES: usize = 4 << 10;
/// An extent ends with the write that gives it this many pages. Peers ask mostly for the last few blocks, and each miss
/// is a disk read on the voting thread.
const EXTENT_PAGE_COUNT: usize = 8;
/// A larger extent is freed after its write, which bounds the memory of the tail.
const MAX_EXTENT_PAGE_COUNT: usize = 40;

/// Has the alignment that `O_DIRECT` requires.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4096))]
pub struct Page(pub [u8; PAGE_BYTES]);

pub fn find_page_start(offset: u64) -> u64 {
    offset - offset % PAGE_BYTES as u64
}

/// Consecutive pages of the file. Zeros follow `end_offset`.
#[derive(Default)]
struct Extent {
    /// The file offset of `pages`; a multiple of `PAGE_BYTES`.
    page_offset: u64,
    /// The bytes before this offset only complete their page, and are not served to reads.
    readable_offset: u64,
    end_offset: u64,
    pages: Vec<Page>,
}

impl Extent {
    /// Keeps the allocation. `partial_page` is the file's content from the last page boundary to `end_offset`.
    fn restart_at(&mut self, end_offset: u64, partial_page: &[u8]) {
        self.pages.clear();
        self.page_offset = end_offset - partial_page.len() as u64;
        (self.readable_offset, self.end_offset) = (end_offset, self.page_offset);
        self.push_bytes(partial_page);
    }

    fn count_bytes(&self) -> usize {
        (self.end_offset - self.page_offset) as usize
    }

    #[inline]
    fn push_bytes(&mut self, bytes: &[u8]) {
        let start = self.count_bytes();
        if start + bytes.len() > self.pages.len() * PAGE_BYTES {
            self.add_pages(start + bytes.len());
        }
        bytemuck::cast_slice_mut(&mut self.pages)[start..][..bytes.len()].copy_from_slice(bytes);
        self.end_offset += bytes.len() as u64;
    }

    #[inline(never)]
    fn add_pages(&mut self, byte_count: usize) {
        self.pages.resize(byte_count.div_ceil(PAGE_BYTES), Page::zeroed());
    }

    fn get_padded_bytes(&self, offset: u64) -> &[u8] {
        &bytemuck::cast_slice(&self.pages)[(offset - self.page_offset) as usize..]
    }

    fn get_bytes(&self, offset: u64, size: usize) -> Option<&[u8]> {
        let is_present = offset >= self.readable_offset && offset + size as u64 <= self.end_offset;
        is_present.then(|| &self.get_padded_bytes(offset)[..size])
    }
}

/// Two extents that are filled in turn, so that no retained page is ever moved. The default serves no reads.
#[derive(Default)]
pub struct Tail {
    current: Extent,
    /// Ends where the readable bytes of `current` start, unless it is empty.
    previous: Extent,
    /// The file has the bytes before this offset, and no later write covers them.
    final_offset: u64,
}

impl Tail {
    /// `partial_page` is the file's content from the last page boundary to `end_offset`.
    pub fn new(end_offset: u64, partial_page: &[u8]) -> Self {
        let mut tail = Self { final_offset: find_page_start(end_offset), ..Self::default() };
        tail.current.restart_at(end_offset, partial_page);
        tail
    }

    /// Lets `byte_count` further bytes be written without a move of the earlier ones.
    pub fn reserve_bytes(&mut self, byte_count: usize) {
        let page_count = (self.current.count_bytes() + byte_count).div_ceil(PAGE_BYTES);
        let pages = &mut self.current.pages;
        if page_count > pages.capacity() {
            // Beyond the size of an ordinary extent, the caller appends repeatedly without a write.
            let min_count =
                if pages.len() > MAX_EXTENT_PAGE_COUNT { 2 * pages.len() } else { EXTENT_PAGE_COUNT };
            pages.reserve_exact(page_count.max(min_count) - pages.len());
        }
    }

    /// The bytes from `offset`, which must not be below the final offset, to the end of the last page.
    pub fn get_padded_bytes(&self, offset: u64) -> &[u8] {
        self.current.get_padded_bytes(offset)
    }

    /// The bytes from `offset`, none of which may be in the file yet.
    pub fn get_new_bytes_mut(&mut self, offset: u64) -> &mut [u8] {
        let range = (offset - self.current.page_offset) as usize..self.current.count_bytes();
        &mut bytemuck::cast_slice_mut(&mut self.current.pages)[range]
    }

    /// `None` if the bytes are not all in one extent, which those of one frame always are. The file then has those
    /// before the final offset.
    pub fn get_bytes(&self, offset: u64, size: usize) -> Option<&[u8]> {
        self.current.get_bytes(offset, size).or_else(|| self.previous.get_bytes(offset, size))
    }

    pub fn get_end_offset(&self) -> u64 {
        self.current.end_offset
    }

    pub fn get_final_offset(&self) -> u64 {
        self.final_offset
    }

    /// All bytes must be in the file.
    pub fn drop_old_pages(&mut self) {
        let end_offset = self.current.end_offset;
        self.final_offset = find_page_start(end_offset);
        if self.current.pages.len() < EXTENT_PAGE_COUNT {
            return;
        }
        std::mem::swap(&mut self.current, &mut self.previous);
        let partial_page =
            &self.previous.get_padded_bytes(self.final_offset)[..end_offset as usize % PAGE_BYTES];
        self.current.restart_at(end_offset, partial_page);
        if self.previous.pages.capacity() > MAX_EXTENT_PAGE_COUNT {
            self.previous = Extent::default();
        }
    }
}

impl io::Write for Tail {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.current.push_bytes(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write as _;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// An append is its size, and whether a write to the file follows it.
        #[test]
        fn serves_every_unwritten_append_and_the_recent_ones(
            start_offset in 0..10_000_usize,
            appends in prop::collection::vec((prop_oneof![9 => 1..12_000_usize, 1 => 1..200_000_usize], any::<bool>()), 1..40),
        ) {
            let mut file = vec![255; start_offset];
            let mut tail = Tail::new(start_offset as u64, &file[find_page_start(start_offset as u64) as usize..]);
            let (mut ranges, mut written_offset, mut has_large_extent) = (Vec::new(), start_offset, false);
            for (byte, (size, is_written)) in (1..).zip(appends) {
                ranges.push(file.len()..file.len() + size);
                file.resize(file.len() + size, byte);
                tail.reserve_bytes(size);
                tail.write_all(&vec![byte; size]).unwrap();
                has_large_extent |= tail.current.pages.capacity() > MAX_EXTENT_PAGE_COUNT;
                if is_written {
                    let offset = find_page_start(std::mem::replace(&mut written_offset, file.len()) as u64);
                    let mut expected = file[offset as usize..].to_vec();
                    expected.resize(expected.len().next_multiple_of(PAGE_BYTES), 0);
                    prop_assert!(tail.get_padded_bytes(offset) == expected);
                    tail.drop_old_pages();
                    prop_assert!(tail.previous.pages.capacity() <= MAX_EXTENT_PAGE_COUNT);
                }
                for range in &ranges {
                    let is_recent = file.len() - range.start <= (EXTENT_PAGE_COUNT - 2) * PAGE_BYTES;
                    match tail.get_bytes(range.start as u64, range.len()) {
                        Some(bytes) => prop_assert!(bytes == &file[range.clone()]),
                        None => prop_assert!(range.end <= written_offset && (has_large_extent || !is_recent)),
                    }
                }
            }
        }
    }
}
