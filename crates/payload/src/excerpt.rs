//! A few records of a batch with their Merkle paths, which a reader verifies without the rest of the batch.

use std::ops::Range;

use wildgate_types::merkle::{MerkleTree, compute_root, hash_leaf};
use wildgate_types::{BatchHeader, Blob, Digest, encode_value};

use crate::DecodedBatch;
use crate::layout::{CompressedPayload, GROUP_DEPTH, GROUP_RECORD_COUNT};

/// Beyond this, the paths take longer to verify than a typical batch.
pub const MAX_EXCERPT_RECORD_COUNT: usize = 64;

/// Each record's text and path.
type Excerpt = Vec<(Blob, Vec<Digest>)>;

/// The records at `indexes` of a verified `payload`, up to its end and to `MAX_EXCERPT_RECORD_COUNT`. `None` for placeholders.
pub fn encode_excerpt(payload: &[u8], indexes: Range<usize>) -> Option<Blob> {
    let indexes = indexes.start..indexes.end.min(indexes.start.saturating_add(MAX_EXCERPT_RECORD_COUNT));
    let group_roots = CompressedPayload::parse_payload(payload)?.group_roots;
    // Only whole groups have subtrees, and without their roots the paths need all records.
    let decoded_indexes = match group_roots {
        Some(_) => {
            indexes.start - indexes.start % GROUP_RECORD_COUNT
                ..indexes.end.checked_next_multiple_of(GROUP_RECORD_COUNT)?
        }
        None => 0..usize::MAX,
    };
    let first_index = decoded_indexes.start;
    let batch = DecodedBatch::from_verified_range(payload, decoded_indexes)?;
    let (lower_tree, upper_tree) = (batch.build_tree(), group_roots.map(MerkleTree::new));
    let encode_record = |index: usize| {
        let record = batch.get_record(index - first_index)?.to_vec().into();
        let Some(upper_tree) = &upper_tree else { return Some((record, lower_tree.build_path(index))) };
        let lower_path = lower_tree.build_partial_path(index - first_index, GROUP_DEPTH);
        Some((record, [lower_path, upper_tree.build_path(index / GROUP_RECORD_COUNT)].concat()))
    };
    Some(encode_value(&indexes.map_while(encode_record).collect::<Excerpt>()).into())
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
