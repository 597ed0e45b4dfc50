//! The bodies of the latest block frames. Direct writes bypass the page cache, and most readers ask for these blocks.

use std::collections::VecDeque;

use crate::frame::Location;

/// About 130 blocks with one batch each: the uncommitted ones, and a second or two before them.
const CAPACITY_BYTES: usize = 60 << 10;

#[derive(Default)]
pub struct RecentBlocks {
    /// The file offset of each frame, and the offset of its body among all bytes that were ever inserted. Ascending.
    offsets: VecDeque<(u64, u64)>,
    /// The last of those bytes.
    bytes: VecDeque<u8>,
    dropped_byte_count: u64,
}

impl RecentBlocks {
    /// `offset` must be above those of all earlier calls.
    pub fn insert_body(&mut self, offset: u64, body: &[u8]) {
        if body.len() > CAPACITY_BYTES {
            return;
        }
        let excess = (self.bytes.len() + body.len()).saturating_sub(CAPACITY_BYTES);
        self.bytes.drain(..excess);
        self.bytes.reserve_exact(CAPACITY_BYTES - self.bytes.len());
        self.dropped_byte_count += excess as u64;
        while self.offsets.pop_front_if(|&mut (_, start)| start < self.dropped_byte_count).is_some() {}
        self.offsets.push_back((offset, self.dropped_byte_count + self.bytes.len() as u64));
        self.bytes.extend(body);
    }

    pub fn copy_body(&self, location: Location) -> Option<Vec<u8>> {
        let index = self.offsets.binary_search_by_key(&{ location.offset }, |&(offset, _)| offset).ok()?;
        let start = (self.offsets[index].1 - self.dropped_byte_count) as usize;
        Some(self.bytes.range(start..start + location.body_size as usize).copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn has_exactly_the_latest_bodies_that_fit(sizes in prop::collection::vec(1..CAPACITY_BYTES * 9 / 8, 1..12)) {
            let mut recent = RecentBlocks::default();
            (0..).zip(&sizes).for_each(|(offset, &size)| recent.insert_body(offset, &vec![offset as u8; size]));
            let mut total_size = 0;
            for (offset, &size) in sizes.iter().enumerate().rev() {
                total_size += if size <= CAPACITY_BYTES { size } else { 0 };
                let expected = (total_size.max(size) <= CAPACITY_BYTES).then(|| vec![offset as u8; size]);
                let location = Location { offset: offset as u64, body_size: size as u32 };
                prop_assert!(recent.copy_body(location) == expected);
            }
            prop_assert!(recent.bytes.capacity() <= CAPACITY_BYTES);
        }
    }
}
