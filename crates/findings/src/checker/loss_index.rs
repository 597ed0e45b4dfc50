//! Finds the lost writes that a saved record can change. A record visits only writes that it changes, and those change
//! a bounded number of times, so any number of equal records takes linear time.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};
use wildgate_trace::Fingerprint;

use super::recent_records::SavedRecord;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LossKey {
    /// Such a write has no copy among the records of other operations.
    pub has_operation: bool,
    /// No record that arrived before this time is its copy.
    pub loss_us: u64,
    pub id: u64,
}

/// The lost writes with one record.
#[derive(Default)]
struct EqualWrites {
    /// They may lack a copy of it.
    uncopied: BTreeSet<LossKey>,
    /// No recurring record has visited them.
    unique: BTreeSet<LossKey>,
}

/// The lost writes with a record of one series that no different record has replaced.
#[derive(Default)]
struct SeriesWrites {
    ids: BTreeSet<u64>,
    /// Of records that all of them have.
    common_hashes: HashSet<Fingerprint>,
}

#[derive(Default)]
pub(super) struct LossIndex {
    by_hash: HashMap<Fingerprint, EqualWrites>,
    by_series: HashMap<Fingerprint, SeriesWrites>,
}

fn select_keys(has_operation: bool, last_loss_us: u64) -> RangeInclusive<LossKey> {
    LossKey { has_operation, loss_us: 0, id: 0 }..=LossKey {
        has_operation,
        loss_us: last_loss_us,
        id: u64::MAX,
    }
}

impl LossIndex {
    /// The keys of `indexes` are the hashes of the write's records.
    pub fn add_write(
        &mut self,
        key: LossKey,
        indexes: &HashMap<Fingerprint, Vec<usize>>,
        unreplaced_series: impl Iterator<Item = Fingerprint>,
    ) {
        for hash in indexes.keys() {
            let writes = self.by_hash.entry(*hash).or_default();
            writes.uncopied.insert(key);
            writes.unique.insert(key);
        }
        for series in unreplaced_series {
            let writes = self.by_series.entry(series).or_default();
            writes.ids.insert(key.id);
            writes.common_hashes.retain(|hash| indexes.contains_key(hash));
        }
    }

    /// `hashes` are those of its records and of its series.
    pub fn remove_write(&mut self, key: LossKey, hashes: impl Iterator<Item = Fingerprint>) {
        for hash in hashes {
            self.edit_equal_writes(hash, |writes| {
                writes.uncopied.remove(&key);
                writes.unique.remove(&key);
            });
            self.edit_series_writes(hash, |writes| _ = writes.ids.remove(&key.id));
        }
    }

    fn edit_equal_writes(&mut self, hash: Fingerprint, edit_writes: impl FnOnce(&mut EqualWrites)) {
        let Some(writes) = self.by_hash.get_mut(&hash) else { return };
        edit_writes(writes);
        if writes.uncopied.is_empty() && writes.unique.is_empty() {
            self.by_hash.remove(&hash);
        }
    }

    fn edit_series_writes(&mut self, series: Fingerprint, edit_writes: impl FnOnce(&mut SeriesWrites)) {
        let Some(writes) = self.by_series.get_mut(&series) else { return };
        edit_writes(writes);
        if writes.ids.is_empty() {
            self.by_series.remove(&series);
        }
    }

    /// Calls `replace_write` with the id of each write in the series of `record` that may lack that record.
    /// It returns whether the write does.
    pub fn replace_series(&mut self, record: &SavedRecord, mut replace_write: impl FnMut(u64) -> bool) {
        let Some(series) = record.series else { return };
        self.edit_series_writes(series, |writes| {
            if writes.common_hashes.insert(record.hash) {
                writes.ids.retain(|id| !replace_write(*id));
            }
        });
    }

    pub fn contains_hash(&self, hash: Fingerprint) -> bool {
        self.by_hash.contains_key(&hash)
    }

    /// Calls `visit_write` once with the id of each write that `record` may copy, or shows to be recurring.
    /// It returns whether a further equal record can be a copy.
    pub fn visit_writes(&mut self, record: &SavedRecord, mut visit_write: impl FnMut(u64) -> bool) {
        self.edit_equal_writes(record.hash, |EqualWrites { uncopied, unique }| {
            for has_operation in
                [false, true].into_iter().filter(|has_operation| !(*has_operation && record.has_operation))
            {
                let mut keys = BTreeSet::from_iter(
                    uncopied.range(select_keys(has_operation, record.arrival.latest_us)).copied(),
                );
                if record.is_recurring {
                    keys.extend(
                        unique.extract_if(select_keys(has_operation, u64::MAX), |key| {
                            key.id != record.write_id
                        }),
                    );
                }
                keys.into_iter().filter(|key| !visit_write(key.id)).for_each(|key| _ = uncopied.remove(&key));
            }
        });
    }

    pub fn count_entries(&self) -> usize {
        self.by_hash.len() + self.by_series.len()
    }
}
