//! The records that were saved lately. A write's loss may be recorded after its copy, and an earlier equal record shows
//! that the app repeats it anyway. Most runs have no loss, so records are indexed only on demand.

use std::collections::VecDeque;

use foldhash::HashMap;
use wildgate_trace::Fingerprint;

use super::exchange::Bounds;
use super::{RETRY_PERIOD_US, SECOND_US};

/// Records are kept for `RETRY_PERIOD_US`. Beyond this many, they are kept for a second or through a gateway's pause.
const MIN_RECORD_COUNT: usize = 1 << 16;

#[derive(Clone, Copy)]
pub(super) struct SavedRecord {
    pub hash: Fingerprint,
    /// See `identify_series`.
    pub series: Option<Fingerprint>,
    pub position: u64,
    pub height: u64,
    pub write_id: u64,
    /// Of its write's first attempt.
    pub arrival: Bounds,
    pub saved_us: u64,
    /// Its write has a `Wildgate-Operation`.
    pub has_operation: bool,
    /// It follows an equal record whose write had its receipt, which a retry does not. It is set by indexing.
    /// Under `series`, it means that two writes have had different records.
    pub is_recurring: bool,
}

#[derive(Default)]
pub(super) struct RecentRecords {
    unindexed: VecDeque<SavedRecord>,
    /// The current and the previous generation.
    generations: [HashMap<Fingerprint, SavedRecord>; 2],
    generation_start_us: u64,
}

fn is_expired(age_us: u64, record_count: usize, has_pause: bool) -> bool {
    age_us > RETRY_PERIOD_US || (record_count > MIN_RECORD_COUNT && age_us > SECOND_US && !has_pause)
}

impl RecentRecords {
    pub fn add_record(&mut self, record: SavedRecord, has_pause: bool) {
        while let Some(oldest) = self.unindexed.front()
            && is_expired(record.saved_us.saturating_sub(oldest.saved_us), self.unindexed.len(), has_pause)
        {
            self.unindexed.pop_front();
        }
        if self.unindexed.len() <= MIN_RECORD_COUNT {
            self.unindexed.shrink_to(MIN_RECORD_COUNT * 5 / 4);
        }
        // A ring uses all of its capacity, so doubling would waste half of the memory.
        if self.unindexed.len() == self.unindexed.capacity() {
            self.unindexed.reserve_exact(self.unindexed.len() / 4);
        }
        self.unindexed.push_back(record);
    }

    /// The last two records with `hash`, or the last of that series, in order.
    /// `is_lost` tells whether the write with an id lacks its receipt.
    pub fn find_records(
        &mut self,
        hash: Fingerprint,
        has_pause: bool,
        is_lost: impl Fn(u64) -> bool,
    ) -> [Option<SavedRecord>; 2] {
        for mut record in self.unindexed.drain(..) {
            if is_expired(
                record.saved_us.saturating_sub(self.generation_start_us),
                self.generations[0].len(),
                has_pause,
            ) {
                self.generation_start_us = record.saved_us;
                self.generations.swap(0, 1);
                self.generations[0].clear();
            }
            let previous = self.generations.iter().find_map(|records| records.get(&record.hash)).copied();
            record.is_recurring = previous.is_some_and(|previous| {
                previous.write_id != record.write_id && (previous.is_recurring || !is_lost(previous.write_id))
            });
            self.generations[0].insert(record.hash, record);
            // A lost write's own record must not hide an earlier one.
            self.generations[1].extend(previous.map(|previous| (record.hash, previous)));
            if let Some(series) = record.series {
                let previous = self.generations.iter().find_map(|records| records.get(&series));
                record.is_recurring = previous.is_some_and(|previous| {
                    previous.is_recurring
                        || (previous.write_id != record.write_id && previous.hash != record.hash)
                });
                self.generations[0].insert(series, record);
            }
        }
        [1, 0].map(|index| self.generations[index].get(&hash).copied())
    }

    pub fn count_records(&self) -> usize {
        self.unindexed.len() + self.generations.iter().map(HashMap::len).sum::<usize>()
    }
}
