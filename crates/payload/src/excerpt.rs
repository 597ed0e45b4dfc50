//! A few records of a batch with their Merkle paths, which a reader verifies without the rest of the batch.

use std::ops::Range;

use wildgate_types::merkle::{MerkleTree, compute_root, hash_leaf};
use wildgate_types::{BatchHeader, Blob, Digest, encode_value};

use crate::DecodedBatch;

/// Beyond this, the paths take longer to verify than a typical batch.
pub const MAX_EXCERPT_RECORD_COUNT: usize = 64;
/// A power of two, so that each group of this many records is a subtree.
const GROUP_RECORD_COUNT: usize = 32;

/// Each record's text and path.
type Excerpt = Vec<(Blob, Vec<Digest>)>;

/// The upper levels of a batch's tree of records: 2 bytes per record. With it, a path takes the hashes of one group.
pub struct GroupTree(MerkleTree);

fn build_subtree(batch: &DecodedBatch, group_index: usize) -> MerkleTree {
    let start = group_index * GROUP_RECORD_COUNT;
    MerkleTree::new(batch.list_range(start..start + GROUP_RECORD_COUNT).map(hash_leaf).collect())
}

impl GroupTree {
    pub fn new(batch: &DecodedBatch) -> Self {
        let group_indexes = 0..batch.count_records().div_ceil(GROUP_RECORD_COUNT);
        Self(MerkleTree::new(group_indexes.map(|index| build_subtree(batch, index).get_root()).collect()))
    }

    /// The records at `indexes` of this tree's `batch`, up to its end and to `MAX_EXCERPT_RECORD_COUNT`.
    pub fn encode_excerpt(&self, batch: &DecodedBatch, indexes: Range<usize>) -> Blob {
        let (mut excerpt, mut subtree) = (Excerpt::new(), MerkleTree::default());
        for (index, record) in indexes.clone().zip(batch.list_range(indexes)).take(MAX_EXCERPT_RECORD_COUNT) {
            let (group_index, leaf_index) = (index / GROUP_RECORD_COUNT, index % GROUP_RECORD_COUNT);
            if excerpt.is_empty() || leaf_index == 0 {
                subtree = build_subtree(batch, group_index);
            }
            let path = [subtree.build_path(leaf_index), self.0.build_path(group_index)].concat();
            excerpt.push((record.to_vec().into(), path));
        }
        encode_value(&excerpt).into()
    }
}

/// The records at `indexes` of the batch with `header`, as a batch of their own. `None` unless `bytes` has exactly
/// those, each in canonical text and with its path to `records_root`.
pub fn decode_excerpt(header: &BatchHeader, indexes: Range<usize>, bytes: &[u8]) -> Option<DecodedBatch> {
    let excerpt: Excerpt = borsh::from_slice(bytes).ok()?;
    let is_included = |(index, (record, path)): (usize, &(Blob, Vec<Digest>))| {
        compute_root(hash_leaf(record), index, header.record_count as usize, path)
            == Some(header.records_root)
    };
    if excerpt.len() != indexes.len() || !indexes.zip(&excerpt).all(is_included) {
        return None;
    }
    DecodedBatch::from_records(excerpt.iter().map(|(record, _)| &record[..]))
}
