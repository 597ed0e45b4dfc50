//! What nodes exchange to start from a checkpoint, and to restore the blocks below it.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_bounded_list;
use crate::{Blob, Block, CommittedSegment, Digest, Height, Position, hash_parts};

pub const CHECKPOINT_PART_BYTES: usize = 1 << 20;
/// A validator states the ids of this many of its latest checkpoints, so that those which have passed a segment's end
/// still vouch for the checkpoint of those which have not.
pub const OFFERED_CHECKPOINT_COUNT: usize = 16;
/// The blocks in one `HistoryReply::Blocks`.
pub const MAX_HISTORY_BLOCK_COUNT: usize = 512;
const MAX_CHECKPOINT_PART_COUNT: usize = 4_096;

/// Identifies the encoded state after the block at `height`. Each part can be verified by itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CheckpointId {
    pub height: Height,
    #[borsh(deserialize_with = "decode_list::<_, MAX_CHECKPOINT_PART_COUNT>")]
    pub part_hashes: Vec<Digest>,
}

impl CheckpointId {
    pub fn new(height: Height, state: &[u8]) -> Self {
        Self { height, part_hashes: state.chunks(CHECKPOINT_PART_BYTES).map(hash_part).collect() }
    }

    pub fn has_part(&self, index: u32, part: &[u8]) -> bool {
        self.part_hashes.get(index as usize) == Some(&hash_part(part))
    }
}

fn hash_part(part: &[u8]) -> Digest {
    hash_parts(&[part])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryQuery {
    CheckpointIds,
    CheckpointPart {
        height: Height,
        index: u32,
    },
    /// The blocks from `first_height` up to the next commit proof.
    Commit {
        first_height: Height,
    },
    /// The committed blocks from `last_height` down to `first_height`, or the highest of them.
    Blocks {
        first_height: Height,
        last_height: Height,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HistoryReply {
    Unavailable,
    /// Ascending. The sender has the parts of the last one.
    CheckpointIds(
        #[borsh(deserialize_with = "decode_list::<_, OFFERED_CHECKPOINT_COUNT>")] Vec<CheckpointId>,
    ),
    CheckpointPart(Blob),
    Commit(Box<CommittedSegment>),
    /// Descending.
    Blocks(#[borsh(deserialize_with = "decode_list::<_, MAX_HISTORY_BLOCK_COUNT>")] Vec<Block>),
}

fn decode_list<T: BorshDeserialize, const MAX_COUNT: usize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    decode_bounded_list(reader, MAX_COUNT, T::deserialize_reader)
}

/// The history that nodes keep. The default is all of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The floor. Nodes serve the heights from this one on, and remove the segments that end below it.
    pub first_height: Height,
    /// That of the block at `first_height`.
    pub first_position: Position,
    /// Equals `first_height`, unless release 0.5.0 has removed the shards of the heights between the two.
    pub first_shard_height: Height,
    /// A write stays above the floor for at least this long. `None` if that is forever.
    pub retry_window_s: Option<u32>,
    /// The size at which a gateway starts the next file of idempotency keys, so that old ones can be removed.
    pub key_file_bytes: Option<u64>,
    /// The removal is so far behind that gateways admit no new write.
    pub is_full: bool,
}

impl Retention {
    /// The longest wait of a keyed write in the gateways. Shards and keys outlast `retry_window` by this.
    pub fn compute_retry_margin(retry_window: Duration) -> Duration {
        (retry_window / 4).max(Duration::from_secs(1))
    }
}

/// A draw that is removed, and which has not been ready for one retry window. The gateways answer for it from this copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptDraw {
    pub position: Position,
    pub height: Height,
    /// The stored text.
    pub record: String,
}
