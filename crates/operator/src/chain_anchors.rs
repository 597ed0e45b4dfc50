//! Identifies the chain to which the stored heights of early rounds refer. A restored backup may have other blocks there.

use std::collections::VecDeque;

use wildgate_types::{EarlyRound, Height, ReadingAnchor, SignedReading};

/// A writer sends its latest reading in every list, so only the recent anchors are needed.
const MAX_ANCHOR_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct ChainAnchors {
    /// Those that this process has received, oldest first.
    pub current: VecDeque<ReadingAnchor>,
    /// Those of the process that stored `restored_rounds`.
    pub restored: Vec<ReadingAnchor>,
    pub restored_rounds: Vec<EarlyRound>,
    /// The chains of both processes are equal up to this height.
    common_height: Height,
}

impl ChainAnchors {
    /// Returns whether `anchor` is new.
    pub fn insert_anchor(&mut self, anchor: ReadingAnchor) -> bool {
        if self.current.contains(&anchor) {
            return false;
        }
        if self.current.len() == MAX_ANCHOR_COUNT {
            self.current.pop_front();
        }
        self.current.push_back(anchor);
        true
    }

    /// Returns `common_height` if `readings` raise it. A writer sends only readings that match its chain.
    pub fn raise_common_height(&mut self, readings: &[SignedReading]) -> Option<Height> {
        let is_restored = |anchor: ReadingAnchor| {
            (self.restored.iter()).any(|other| {
                other.block_hash == anchor.block_hash || other.process_nonce == anchor.process_nonce
            })
        };
        let reading = readings.iter().rfind(|reading| {
            reading.clock.verified_height > self.common_height && reading.anchor.is_some_and(is_restored)
        })?;
        self.common_height = reading.clock.verified_height;
        Some(self.common_height)
    }
}
