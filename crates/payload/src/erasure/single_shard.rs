//! Encodes one validator's shard with one multiplication per payload symbol, instead of all shards.

use wildgate_types::{
    Committee, Shard, StoredPayload, ValidatorIndex, compute_shard_size, count_distinct_shards,
};

use super::Geometry;
use super::field_tables::LOG;
use super::multiplier::{Multiplier, MultiplierOperation, SymbolBlock};

const BLOCK_BYTES: usize = size_of::<SymbolBlock>();
const BLOCK_SYMBOL_COUNT: usize = BLOCK_BYTES / 2;

/// One row of the code's generator matrix.
pub struct SingleShardEncoder<'a> {
    committee: &'a Committee,
    shard_index: usize,
    /// Each data shard's index and coefficient, unless that is zero.
    terms: Vec<(usize, Multiplier)>,
}

/// The offset of a symbol's low byte. Its high byte is `BLOCK_SYMBOL_COUNT` further.
fn locate_symbol(symbol_index: usize) -> usize {
    symbol_index / BLOCK_SYMBOL_COUNT * BLOCK_BYTES + symbol_index % BLOCK_SYMBOL_COUNT
}

impl<'a> SingleShardEncoder<'a> {
    pub fn new(committee: &'a Committee, owner: ValidatorIndex) -> Self {
        let shard_index = owner.to_usize() % count_distinct_shards(committee);
        let data_count = usize::from(committee.get_parameters().data_shards);
        // The code is linear, so the shards of the identity matrix are the rows of its generator matrix.
        let row_bytes = (2 * data_count).next_multiple_of(BLOCK_BYTES);
        let mut identity = vec![0; data_count * row_bytes];
        (0..data_count).for_each(|index| identity[index * row_bytes + locate_symbol(index)] = 1);
        let mut row = Vec::new();
        Geometry::new(committee, identity.len())
            .encode_stripes(&identity, |_, parts| row.extend_from_slice(parts[shard_index]));
        let terms = (0..data_count).filter_map(|index| {
            let offset = locate_symbol(index);
            let coefficient =
                usize::from(u16::from_le_bytes([row[offset], row[offset + BLOCK_SYMBOL_COUNT]]));
            (coefficient != 0).then(|| (index, Multiplier::new(LOG[coefficient])))
        });
        Self { committee, shard_index, terms: terms.collect() }
    }

    pub fn encode_shard(&self, payload: &StoredPayload) -> Shard {
        let shard_size = compute_shard_size(payload.bytes.len(), self.committee);
        // A partial last block also has its low bytes and then its high bytes, with no gap between them.
        let tail_symbol_count = shard_size % BLOCK_BYTES / 2;
        let packed_offset = shard_size - tail_symbol_count;
        let aligned_offset = packed_offset - tail_symbol_count + BLOCK_SYMBOL_COUNT;
        let mut sum = vec![[0; BLOCK_BYTES]; shard_size / BLOCK_BYTES + 1];
        let mut term = sum.clone();
        for (index, multiplier) in &self.terms {
            let data = payload.bytes.chunks(shard_size).nth(*index).unwrap_or_default();
            let bytes = term.as_flattened_mut();
            bytes[..data.len()].copy_from_slice(data);
            bytes[data.len()..].fill(0);
            bytes.copy_within(packed_offset..shard_size, aligned_offset);
            multiplier.apply_operation(MultiplierOperation::Forward, &mut sum, &mut term);
        }
        let mut data = sum.into_flattened();
        data.copy_within(aligned_offset..aligned_offset + tail_symbol_count, packed_offset);
        data.truncate(shard_size);
        Shard::new(data.into(), payload.shard_tree.build_path(self.shard_index))
    }
}
