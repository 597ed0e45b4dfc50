//! The last pages of a log, in memory: the source of its writes, and the cache that direct writes bypass.

use bytemuck::{Pod, Zeroable};

pub const PAGE_BYTES: usize = 4 << 10;
/// Peers ask mostly for the last few blocks, and each miss is a disk read on the voting thread.
const RETAINED_PAGE_COUNT: usize = 8;

/// Has the alignment that `O_DIRECT` requires.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4096))]
pub struct Page(pub [u8; PAGE_BYTES]);

pub fn find_page_start(offset: u64) -> u64 {
    offset - offset % PAGE_BYTES as u64
}

/// The default is empty, and serves no reads.
#[derive(Default)]
pub struct Tail {
    /// The file offset of `pages`; a multiple of `PAGE_BYTES`.
    page_offset: u64,
    /// The bytes before this offset only complete their page, and reads of them go to the file.
    readable_offset: u64,
    end_offset: u64,
    /// The file has the bytes before this offset, and no later write covers them.
    final_offset: u64,
    /// Zeros follow `end_offset`.
    pages: Vec<Page>,
}

impl Tail {
    /// `partial_page` is the file's content from the last page boundary to `end_offset`.
    pub fn new(end_offset: u64, partial_page: &[u8]) -> Self {
        let page_offset = end_offset - partial_page.len() as u64;
        let mut tail = Self {
            page_offset,
            readable_offset: end_offset,
            end_offset: page_offset,
            final_offset: page_offset,
            pages: Vec::new(),
        };
        tail.push_bytes(partial_page);
        tail
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) {
        let start = (self.end_offset - self.page_offset) as usize;
        let page_count = (start + bytes.len()).div_ceil(PAGE_BYTES);
        self.pages.reserve_exact(page_count - self.pages.len());
        self.pages.resize(page_count, Page::zeroed());
        bytemuck::cast_slice_mut(&mut self.pages)[start..][..bytes.len()].copy_from_slice(bytes);
        self.end_offset += bytes.len() as u64;
    }

    /// The bytes from `offset`, which must be in a page of the tail, to the end of the last page.
    pub fn get_padded_bytes(&self, offset: u64) -> &[u8] {
        &bytemuck::cast_slice(&self.pages)[(offset - self.page_offset) as usize..]
    }

    pub fn get_bytes(&self, offset: u64, size: usize) -> Option<&[u8]> {
        let is_present = offset >= self.readable_offset && offset + size as u64 <= self.end_offset;
        is_present.then(|| &self.get_padded_bytes(offset)[..size])
    }

    pub fn get_end_offset(&self) -> u64 {
        self.end_offset
    }

    pub fn get_final_offset(&self) -> u64 {
        self.final_offset
    }

    /// All bytes must be in the file.
    pub fn drop_old_pages(&mut self) {
        self.final_offset = find_page_start(self.end_offset);
        let dropped_count = self.pages.len().saturating_sub(RETAINED_PAGE_COUNT);
        // Several at once, so that the retained ones are seldom moved.
        if dropped_count >= RETAINED_PAGE_COUNT / 2 {
            self.pages.drain(..dropped_count);
            self.page_offset += (dropped_count * PAGE_BYTES) as u64;
            self.readable_offset = self.readable_offset.max(self.page_offset);
        }
    }
}
