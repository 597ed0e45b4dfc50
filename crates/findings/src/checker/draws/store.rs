//! The saved draws by position. A `BTreeMap` of them would be half empty, since positions mostly ascend.

use std::collections::BTreeMap;
use std::ops::Range;

use super::saved_draw::SavedDraw;

const BUCKET_POSITION_COUNT: u64 = u128::BITS as u64;

#[derive(Default)]
struct Bucket {
    /// One bit for each position with a draw. Counting them finds a draw without a search through cold memory.
    position_bits: u128,
    /// Sorted.
    draws: Vec<SavedDraw>,
}

#[derive(Default)]
pub struct DrawStore {
    /// By position divided by `BUCKET_POSITION_COUNT`.
    buckets: BTreeMap<u64, Bucket>,
    draw_count: usize,
}

fn get_position_bit(position: u64) -> u128 {
    1 << (position % BUCKET_POSITION_COUNT)
}

impl Bucket {
    fn count_draws_before(&self, position: u64) -> usize {
        (self.position_bits & (get_position_bit(position) - 1)).count_ones() as usize
    }

    fn find_index(&self, position: u64) -> Option<usize> {
        (self.position_bits & get_position_bit(position) != 0).then(|| self.count_draws_before(position))
    }
}

impl DrawStore {
    pub fn count_draws(&self) -> usize {
        self.draw_count
    }

    pub fn get_draw(&self, position: u64) -> Option<&SavedDraw> {
        let bucket = self.buckets.get(&(position / BUCKET_POSITION_COUNT))?;
        bucket.find_index(position).map(|index| &bucket.draws[index])
    }

    pub fn get_draw_mut(&mut self, position: u64) -> Option<&mut SavedDraw> {
        let bucket = self.buckets.get_mut(&(position / BUCKET_POSITION_COUNT))?;
        bucket.find_index(position).map(|index| &mut bucket.draws[index])
    }

    /// Its position must be new.
    pub fn insert_draw(&mut self, draw: SavedDraw) {
        let position = draw.record.position;
        let bucket = self.buckets.entry(position / BUCKET_POSITION_COUNT).or_default();
        bucket.draws.insert(bucket.count_draws_before(position), draw);
        bucket.position_bits |= get_position_bit(position);
        self.draw_count += 1;
    }

    pub fn list_draws(&self) -> impl Iterator<Item = &SavedDraw> + Clone {
        self.buckets.values().flat_map(|bucket| &bucket.draws)
    }

    pub fn list_range_mut(&mut self, positions: Range<u64>) -> impl Iterator<Item = &mut SavedDraw> {
        let buckets = self.buckets.range_mut(positions.start / BUCKET_POSITION_COUNT..);
        let draws = buckets.flat_map(|(_, bucket)| &mut bucket.draws);
        draws
            .skip_while(move |draw| draw.record.position < positions.start)
            .take_while(move |draw| draw.record.position < positions.end)
    }

    pub fn retain_draws(&mut self, is_needed: impl Fn(&SavedDraw) -> bool) {
        self.buckets.retain(|_, Bucket { position_bits, draws }| {
            for draw in draws.extract_if(.., |draw| !is_needed(draw)) {
                *position_bits &= !get_position_bit(draw.record.position);
            }
            // It copies, since shrinking in place would leave fragments.
            if draws.len() < draws.capacity() {
                *draws = draws.split_off(0);
            }
            !draws.is_empty()
        });
        self.draw_count = self.buckets.values().map(|bucket| bucket.draws.len()).sum();
    }
}
