//! A hash table from each label of a batch to its records.

use wildgate_payload::{DecodedBatch, read_labels};
use xxhash_rust::xxh3::xxh3_64;

/// Two entries, and at most two buckets.
pub(crate) const TABLE_BYTES_PER_RECORD: usize = 2 * (size_of::<Entry>() + size_of::<u32>());
const NO_ENTRY: u32 = u32::MAX;

struct Entry {
    hash: u32,
    record_index: u32,
    /// The index of the bucket's next entry, which is for a later record.
    next: u32,
}

pub(crate) struct LabelTable {
    /// The index of each bucket's first entry. The length is a power of two.
    buckets: Vec<u32>,
    entries: Vec<Entry>,
}

fn hash_label(label: &[u8]) -> u32 {
    xxh3_64(label) as u32
}

impl LabelTable {
    pub fn new(batch: &DecodedBatch) -> Self {
        let record_count = batch.count_records();
        let mut table = Self {
            buckets: vec![NO_ENTRY; record_count.next_power_of_two()],
            entries: Vec::with_capacity(2 * record_count),
        };
        for index in (0..record_count).rev() {
            let labels = read_labels(batch.get_record(index).unwrap_or_default());
            let [kind_hash, key_hash] = labels.map(|label| label.map(hash_label));
            // A lookup must not return a record twice.
            for hash in kind_hash.into_iter().chain(key_hash.filter(|_| key_hash != kind_hash)) {
                let bucket_index = table.locate_bucket(hash);
                let next = std::mem::replace(&mut table.buckets[bucket_index], table.entries.len() as u32);
                table.entries.push(Entry { hash, record_index: index as u32, next });
            }
        }
        table
    }

    fn locate_bucket(&self, hash: u32) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }

    /// The ascending indexes of the records that have a label with the hash of `label`.
    pub fn list_candidates(&self, label: &[u8]) -> impl Iterator<Item = usize> + use<'_> {
        let hash = hash_label(label);
        let first = self.entries.get(self.buckets[self.locate_bucket(hash)] as usize);
        std::iter::successors(first, |entry| self.entries.get(entry.next as usize))
            .filter(move |entry| entry.hash == hash)
            .map(|entry| entry.record_index as usize)
    }
}
