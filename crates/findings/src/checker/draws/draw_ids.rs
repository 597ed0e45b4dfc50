//! The position of the first draw with each id.

use foldhash::HashMap;
use wildgate_trace::Fingerprint;

/// It fills a table of 2^19 slots, which takes 9 MB.
const GENERATION_ID_COUNT: usize = 7 << 16;

/// By `hash_purpose`.
#[derive(Default)]
pub struct DrawIds {
    current: HashMap<Fingerprint, u64>,
    /// Empty unless the history is bounded.
    previous: HashMap<Fingerprint, u64>,
}

impl DrawIds {
    /// Returns the first position of `id`. With `is_bounded`, it knows at least the last `GENERATION_ID_COUNT` ids.
    pub fn add_id(&mut self, id: Fingerprint, position: u64, is_bounded: bool) -> u64 {
        if is_bounded && self.current.len() == GENERATION_ID_COUNT {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        *self.current.entry(id).or_insert_with(|| self.previous.get(&id).copied().unwrap_or(position))
    }

    pub fn count_ids(&self) -> usize {
        self.current.len() + self.previous.len()
    }
}
