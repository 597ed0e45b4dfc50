//! The records of a batch in the order of their keys, in which those with any one prefix are adjacent.

use wildgate_payload::{DecodedBatch, Label, read_labels};

pub(crate) const ORDER_BYTES_PER_RECORD: usize = size_of::<u32>();

/// The indexes of the records that have a key.
pub(crate) struct KeyOrder(Vec<u32>);

fn read_key(batch: &DecodedBatch, index: u32) -> Option<Label<'_>> {
    read_labels(batch.get_record(index as usize)?)[1]
}

impl KeyOrder {
    pub fn new(batch: &DecodedBatch) -> Self {
        let indexes = 0..batch.count_records() as u32;
        let mut keys = Vec::from_iter(indexes.filter_map(|index| Some((read_key(batch, index)?, index))));
        keys.sort_unstable_by_key(|(key, _)| *key);
        Self(keys.iter().map(|(_, index)| *index).collect())
    }

    /// The indexes of the records of `batch` whose key's label starts with `prefix`, in no order.
    pub fn find_records(&self, batch: &DecodedBatch, prefix: &[u8]) -> &[u32] {
        let get_key = |index: &u32| read_key(batch, *index).unwrap_or_default();
        let rest = &self.0[self.0.partition_point(|index| get_key(index) < prefix)..];
        &rest[..rest.partition_point(|index| get_key(index).starts_with(prefix))]
    }
}
