//! Where segments end. That is a function of the chain and of one setting, so all nodes' checkpoints have equal heights.

use std::sync::Arc;

use wildgate_storage::ChainSize;
use wildgate_types::{Block, Committee, Height};

/// A segment ends at each multiple of this height. It bounds the replay at a start, and makes nodes that have used
/// different sizes agree again.
pub const MAX_SEGMENT_HEIGHT_COUNT: u64 = 2_048;

#[derive(Clone)]
pub struct SegmentLimits {
    pub committee: Arc<Committee>,
    /// See `Tuning::segment_bytes`.
    pub segment_bytes: u64,
}

impl SegmentLimits {
    /// The bytes that all validators and one gateway store. Each adds about a block's size in paths and voting states.
    pub fn estimate_bytes(&self, size: ChainSize) -> u64 {
        let validator_count = self.committee.get_validator_count() as u64;
        let shard_bytes =
            size.payload_bytes * validator_count / u64::from(self.committee.get_parameters().data_shards);
        shard_bytes + size.payload_bytes + 2 * size.block_bytes * (validator_count + 1)
    }

    /// The share of a segment that the blocks of `size` above `sealed_height` fill; at least 1 once one has ended.
    pub fn compute_fill(&self, sealed_height: Height, size: ChainSize) -> f64 {
        let end_offset = sealed_height.0 % MAX_SEGMENT_HEIGHT_COUNT + size.block_count;
        let height_fill = end_offset as f64 / MAX_SEGMENT_HEIGHT_COUNT as f64;
        height_fill.max(self.estimate_bytes(size) as f64 / self.segment_bytes as f64)
    }

    /// Takes the next segment from `blocks`. Also returns whether it is complete.
    pub fn take_segment(&self, blocks: impl Iterator<Item = Block>) -> (Vec<Block>, bool) {
        let (mut segment, mut size) = (Vec::new(), ChainSize::default());
        for block in blocks {
            size.add_block(&block);
            let is_end = block.get_height().0.is_multiple_of(MAX_SEGMENT_HEIGHT_COUNT)
                || self.estimate_bytes(size) >= self.segment_bytes;
            segment.push(block);
            if is_end {
                return (segment, true);
            }
        }
        (segment, false)
    }
}
