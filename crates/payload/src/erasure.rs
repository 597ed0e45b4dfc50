//! The systematic Reed-Solomon code: `reed-solomon-simd`'s low-rate code over GF(2^16).
//!
//! The first `data_shards` shards are the zero-padded payload. Shards are coded one stripe of columns
//! at a time, so the working memory stays in the L2 cache and does not grow with the payload.

mod engine;
mod field_tables;
mod multiplier;
mod single_shard;

use std::ops::Range;

use bytes::Bytes;
use reed_solomon_simd::rate::{LowRateDecoder, LowRateEncoder, RateDecoder, RateEncoder};
use wildgate_types::limits::MAX_BATCH_PAYLOAD_BYTES;
use wildgate_types::merkle::{LeafHasher, MerkleTree};
use wildgate_types::{
    Batch, BatchHeader, Blob, Committee, Shard, ShardSet, ValidatorIndex, compute_shard_size,
    count_distinct_shards,
};

use self::engine::CompactEngine;
pub use self::single_shard::SingleShardEncoder;

/// A multiple of the library's 64-byte symbol block, so striping does not change the shards.
const STRIPE_BYTES: usize = 2_048;
const VALID_GEOMETRY: &str = "genesis bounds the shard counts, and stripes have an even size";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{shard_count} distinct shards of {shard_size} bytes were given; {required_count} are required")]
pub struct RestoreError {
    pub shard_count: usize,
    pub shard_size: usize,
    pub required_count: usize,
}

#[derive(Clone, Copy)]
struct Geometry {
    data_count: usize,
    total_count: usize,
    shard_size: usize,
}

impl Geometry {
    fn new(committee: &Committee, payload_size: usize) -> Self {
        Self {
            data_count: committee.get_parameters().data_shards.into(),
            total_count: count_distinct_shards(committee),
            shard_size: compute_shard_size(payload_size, committee),
        }
    }

    fn count_recovery_shards(self) -> usize {
        self.total_count - self.data_count
    }

    fn list_stripes(self) -> impl Iterator<Item = Range<usize>> {
        let starts = (0..self.shard_size).step_by(STRIPE_BYTES);
        starts.map(move |start| start..self.shard_size.min(start + STRIPE_BYTES))
    }

    /// The range of `stripe` of shard `index` in the concatenation of the shards.
    fn locate_stripe(self, index: usize, stripe: &Range<usize>) -> Range<usize> {
        index * self.shard_size + stripe.start..index * self.shard_size + stripe.end
    }

    /// Passes each stripe to `consume` in order, with its bytes in every shard.
    fn encode_stripes(self, payload: &[u8], mut consume: impl FnMut(&Range<usize>, &[&[u8]])) {
        let mut work = None;
        for stripe in self.list_stripes() {
            let list_ranges = || (0..self.data_count).map(|index| self.locate_stripe(index, &stripe));
            // The payload ends within one shard's stripe at most, and the later ones have only zeros.
            let last_range = list_ranges().find(|range| range.end > payload.len()).unwrap_or_default();
            let mut padding =
                payload[last_range.start.min(payload.len())..last_range.end.min(payload.len())].to_vec();
            padding.resize(2 * last_range.len(), 0);
            let (padded, zeros) = padding.split_at(last_range.len());
            let get_part =
                |range| if range == last_range { padded } else { payload.get(range).unwrap_or(zeros) };
            let parts = Vec::from_iter(list_ranges().map(get_part));
            if self.total_count == 1 {
                consume(&stripe, &parts);
                continue;
            }
            let recovery_count = self.count_recovery_shards();
            let mut encoder =
                LowRateEncoder::new(self.data_count, recovery_count, stripe.len(), CompactEngine, work)
                    .expect(VALID_GEOMETRY);
            parts.iter().for_each(|part| encoder.add_original_shard(part).expect(VALID_GEOMETRY));
            let result = encoder.encode().expect(VALID_GEOMETRY);
            consume(&stripe, &Vec::from_iter(parts.into_iter().chain(result.recovery_iter())));
            drop(result);
            work = Some(encoder.into_parts().1);
        }
    }

    /// Fills the data shards of `padded_payload` that are not in `shards`, which has `data_count` elements.
    fn decode_stripes(self, shards: &[(usize, &[u8])], padded_payload: &mut [u8]) {
        let mut work = None;
        for stripe in self.list_stripes() {
            let recovery_count = self.count_recovery_shards();
            let mut decoder =
                LowRateDecoder::new(self.data_count, recovery_count, stripe.len(), CompactEngine, work)
                    .expect(VALID_GEOMETRY);
            for &(index, shard) in shards {
                match index.checked_sub(self.data_count) {
                    None => decoder.add_original_shard(index, &shard[stripe.clone()]),
                    Some(index) => decoder.add_recovery_shard(index, &shard[stripe.clone()]),
                }
                .expect(VALID_GEOMETRY);
            }
            for (index, bytes) in decoder.decode().expect(VALID_GEOMETRY).restored_original_iter() {
                padded_payload[self.locate_stripe(index, &stripe)].copy_from_slice(bytes);
            }
            work = Some(decoder.into_parts().1);
        }
    }
}

/// All shards of `payload`.
pub fn encode_shards(committee: &Committee, payload: &[u8]) -> ShardSet {
    ShardSet::new(list_shards(committee, payload))
}

/// Gives a batch from [`crate::seal_compact_batch`] its shards, which are unverified. Any other batch stays as it is.
pub fn expand_batch(committee: &Committee, batch: &mut Batch) {
    if let [payload] = &batch.shards[..]
        && payload.len() == batch.signed_header.header.payload_size as usize
        && payload.len() <= MAX_BATCH_PAYLOAD_BYTES
    {
        batch.shards = list_shards(committee, payload);
    }
}

fn list_shards(committee: &Committee, payload: &[u8]) -> Vec<Blob> {
    let geometry = Geometry::new(committee, payload.len());
    let mut buffer = vec![0; geometry.total_count * geometry.shard_size];
    geometry.encode_stripes(payload, |stripe, parts| {
        for (index, part) in parts.iter().enumerate() {
            buffer[geometry.locate_stripe(index, stripe)].copy_from_slice(part);
        }
    });
    let mut buffer = Bytes::from(buffer);
    (0..geometry.total_count).map(|_| Blob(buffer.split_to(geometry.shard_size))).collect()
}

/// The Merkle tree of the shards of `payload` if it matches `header`, without storing the shards.
pub(crate) fn build_shard_tree(
    committee: &Committee,
    header: &BatchHeader,
    payload: &[u8],
    consume: impl FnMut(&[&[u8]]),
) -> Option<MerkleTree> {
    let tree = hash_shards(committee, payload, consume);
    (payload.len() == header.payload_size as usize && tree.get_root() == header.shards_root).then_some(tree)
}

/// `consume` gets one stripe of all shards at a time.
pub(crate) fn hash_shards(
    committee: &Committee,
    payload: &[u8],
    mut consume: impl FnMut(&[&[u8]]),
) -> MerkleTree {
    let geometry = Geometry::new(committee, payload.len());
    let mut hasher = LeafHasher::new(geometry.total_count);
    geometry.encode_stripes(payload, |_, parts| {
        hasher.append_parts(parts);
        consume(parts);
    });
    MerkleTree::new(hasher.into_hashes())
}

/// The shard of `owner`, from the result of [`restore_payload`].
///
/// If the writer's shards are not one codeword, none can be rebuilt. The result is then an empty shard,
/// which a validator stores so that it does not repair the batch again, and which readers ignore.
pub fn rebuild_shard(
    committee: &Committee,
    header: &BatchHeader,
    payload: &[u8],
    owner: ValidatorIndex,
) -> Shard {
    let owned_index = owner.to_usize() % count_distinct_shards(committee);
    let mut data = Vec::with_capacity(header.compute_shard_size(committee));
    let tree =
        build_shard_tree(committee, header, payload, |parts| data.extend_from_slice(parts[owned_index]));
    match tree {
        Some(tree) => Shard::new(data.into(), tree.build_path(owned_index)),
        None => Shard::new(Blob::default(), Vec::new()),
    }
}

/// The payload that `shards` encode: each is an owner and the data of a shard that passed `verify_path`.
///
/// The lowest `data_shards` owners are used, as data shards need no decoding. The result is unchecked
/// until [`crate::decode_batch`].
pub fn restore_payload(
    committee: &Committee,
    header: &BatchHeader,
    shards: &[(ValidatorIndex, Blob)],
) -> Result<Blob, RestoreError> {
    let geometry @ Geometry { data_count, total_count, shard_size } =
        Geometry::new(committee, header.payload_size as usize);
    let mut shards: Vec<(usize, &[u8])> = shards
        .iter()
        .filter(|(_, data)| data.len() == shard_size)
        .map(|(owner, data)| (owner.to_usize() % total_count, &data[..]))
        .collect();
    shards.sort_unstable_by_key(|(index, _)| *index);
    shards.dedup_by_key(|(index, _)| *index);
    let error = RestoreError { shard_count: shards.len(), shard_size, required_count: data_count };
    let shards = shards.get(..data_count).ok_or(error)?;

    let mut payload = vec![0; data_count * shard_size];
    let present_count = shards.partition_point(|(index, _)| *index < data_count);
    for (index, shard) in &shards[..present_count] {
        payload[geometry.locate_stripe(*index, &(0..shard_size))].copy_from_slice(shard);
    }
    if present_count < data_count {
        geometry.decode_stripes(shards, &mut payload);
    }
    payload.truncate(header.payload_size as usize);
    Ok(payload.into())
}
