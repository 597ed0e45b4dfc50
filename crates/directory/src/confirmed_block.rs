//! The end of the log as far as clients may know it. No launch or restore may fall behind it.

use serde::{Deserialize, Serialize};
use wildgate_types::{Block, Digest, Height};

/// A block whose commit a gateway has verified, and so may have confirmed to a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConfirmedBlock {
    pub height: Height,
    pub hash: Digest,
    /// The records up to and including this block.
    pub record_count: u64,
}

impl From<&Block> for ConfirmedBlock {
    fn from(block: &Block) -> Self {
        Self {
            height: block.get_height(),
            hash: block.compute_hash(),
            record_count: block.get_end_position().0,
        }
    }
}
