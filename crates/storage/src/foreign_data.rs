//! Finds another node's data in a sealed segment. Its checksums are valid, because they do not cover the owner.

use rand::seq::IndexedRandom as _;
use wildgate_types::{Block, BlockData, Committee, Height, History as _, Peer, ValidatorIndex};

use crate::{LogReader, StorageError};

/// They find the rest of a file whose repair was interrupted.
const RANDOM_SAMPLE_COUNT: usize = 4;

/// Whether `data` has the shards of `owner` for `block`.
pub fn has_owner(committee: &Committee, block: &Block, data: &BlockData, owner: ValidatorIndex) -> bool {
    let BlockData::Shards(shards) = data else { return false };
    block
        .list_headers()
        .zip(shards)
        .all(|(header, shard)| shard.verify_path(committee, header, owner).is_ok())
}

/// The repaired shard of an undecodable batch is valid for no validator, and so is not foreign.
fn is_foreign(committee: &Committee, block: &Block, data: &BlockData, owner: Peer) -> bool {
    match (owner, data) {
        (Peer::Validator(owner), BlockData::Shards(_)) => {
            !has_owner(committee, block, data, owner)
                && committee.list_validators().any(|other| has_owner(committee, block, data, other))
        }
        (Peer::Validator(_), BlockData::Payloads(_)) | (_, BlockData::Shards(_)) => true,
        (_, BlockData::Payloads(_)) => false,
    }
}

impl LogReader {
    /// Samples the segment with `height`. If a sample is not that of `owner`, all foreign data of the segment becomes missing.
    pub fn scrub_owner(
        &self,
        height: Height,
        committee: &Committee,
        owner: Peer,
    ) -> Result<(), StorageError> {
        let Some(segment) = self.0.sealed.find_segment(height) else { return Ok(()) };
        let discard_if_foreign = |height: Height| {
            let Some(block) = self.read_block(height) else { return false };
            let mut was_foreign = false;
            self.read_valid_data(height, |data| {
                was_foreign = is_foreign(committee, &block, &data, owner);
                (!was_foreign).then_some(())
            });
            was_foreign
        };
        let data_height = self.get_floors().data_height;
        let heights = Vec::from_iter(segment.list_batch_heights()?.filter(|&height| height >= data_height));
        // Several validators can have equal shards of a small payload.
        let largest = segment.find_largest_data()?.filter(|&height| height >= data_height);
        let mut samples =
            heights.choose_multiple(&mut rand::rng(), RANDOM_SAMPLE_COUNT).copied().chain(largest);
        if samples.any(discard_if_foreign) {
            tracing::warn!(
                "the segment with height {height} has another node's data, which is fetched again"
            );
            heights.iter().for_each(|&height| _ = discard_if_foreign(height));
        }
        Ok(())
    }
}
