//! The saved draws by position. A `BTreeMap` of them would be half empty, since positions mostly ascend.

use std::collections::BTreeMap;
use std::ops::Range;

use super::saved_draw::SavedDraw;

const BUCKET_POSITION_COUNT: u64 = 256;

#[derive(Default)]
pub struct DrawStore {
    /// By position divided by `BUCKET_POSITION_COUNT`. Each is sorted.
    buckets: BTreeMap<u64, Vec<SavedDraw>>,
    draw_count: usize,
}

fn search_bucket(bucket: &[SavedDraw], position: u64) -> Result<usize, usize> {
    bucket.binary_search_by_key(&position, |draw| draw.record.position)
}

impl DrawStore {
    pub fn count_draws(&self) -> usize {
        self.draw_count
    }

    pub fn get_draw(&self, position: u64) -> Option<&SavedDraw> {
        let bucket = self.buckets.get(&(position / BUCKET_POSITION_COUNT))?;
        search_bucket(bucket, position).ok().map(|index| &bucket[index])
    }

    pub fn get_draw_mut(&mut self, position: u64) -> Option<&mut SavedDraw> {
        let bucket = self.buckets.get_mut(&(position / BUCKET_POSITION_COUNT))?;
        search_bucket(bucket, position).ok().map(|index| &mut bucket[index])
    }

    /// Its position must be new.
    pub fn insert_draw(&mut self, draw: SavedDraw) {
        let bucket = self.buckets.entry(draw.record.position / BUCKET_POSITION_COUNT).or_default();
        bucket.insert(bucket.partition_point(|other| other.record.position < draw.record.position), draw);
        self.draw_count += 1;
    }

    pub fn list_draws(&self) -> impl Iterator<Item = &SavedDraw> + Clone {
        self.buckets.values().flatten()
    }

    pub fn list_range_mut(&mut self, positions: Range<u64>) -> impl Iterator<Item = &mut SavedDraw> {
        let buckets = self.buckets.range_mut(positions.start / BUCKET_POSITION_COUNT..);
        let draws = buckets.flat_map(|(_, bucket)| bucket);
        draws
            .skip_while(move |draw| draw.record.position < positions.start)
            .take_while(move |draw| draw.record.position < positions.end)
    }

    pub fn retain_draws(&mut self, is_needed: impl Fn(&SavedDraw) -> bool) {
        self.buckets.retain(|_, bucket| {
            bucket.retain(&is_needed);
            // It copies, since shrinking in place would leave fragments.
            if bucket.len() < bucket.capacity() {
                *bucket = bucket.split_off(0);
            }
            !bucket.is_empty()
        });
        self.draw_count = self.buckets.values().map(Vec::len).sum();
    }
}
