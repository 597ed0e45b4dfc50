//! Notices that an open log was overwritten with an older copy of itself, which keeps its inode and its file header.

use std::collections::VecDeque;

use crate::frame::FRAME_HEADER_BYTES;
use crate::tail::PAGE_BYTES;

/// More frames than a page can hold.
const MAX_OFFSET_COUNT: usize = PAGE_BYTES / FRAME_HEADER_BYTES + 2;

#[derive(Default)]
pub struct OverwriteCheck {
    /// Of the latest frames, ascending.
    offsets: VecDeque<u64>,
    previous_probe: Option<u64>,
}

impl OverwriteCheck {
    pub fn record_frame(&mut self, offset: u64) {
        if self.offsets.len() == MAX_OFFSET_COUNT {
            self.offsets.pop_front();
        }
        self.offsets.push_back(offset);
    }

    /// The offsets of the frame headers to read: the last one before `final_offset`, and that of the previous call,
    /// because the writer may have appended since the overwrite.
    pub fn select_probes(&mut self, final_offset: u64) -> [Option<u64>; 2] {
        let is_final = |offset: &u64| offset + FRAME_HEADER_BYTES as u64 <= final_offset;
        let probe = self.offsets.iter().copied().rfind(is_final).or(self.previous_probe);
        [std::mem::replace(&mut self.previous_probe, probe), probe]
    }
}
