//! Identifies the chain to which the stored heights of early rounds refer. A restored backup may have other blocks there.

use std::collections::{BTreeMap, VecDeque};

use wildgate_types::{EarlyRound, Height, ReadingAnchor, Round, SignedReading};

/// A writer sends its latest reading in every list, so only the recent anchors are needed.
const MAX_ANCHOR_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct ChainAnchors {
    /// Those that this process has received, oldest first.
    pub current: VecDeque<ReadingAnchor>,
    /// Those of the process that stored `restored_rounds`.
    restored: Vec<ReadingAnchor>,
    pub restored_rounds: Vec<EarlyRound>,
    /// The stored height of each restored round that is not announced yet. Its recipient would keep a lower one for good.
    unannounced_heights: BTreeMap<Round, Height>,
    /// The chains of both processes are equal up to this height.
    common_height: Height,
}

impl ChainAnchors {
    pub fn restore_rounds(&mut self, anchors: Vec<ReadingAnchor>, rounds: Vec<EarlyRound>) {
        let heights = rounds.iter().map(|early| (early.published.round, early.saved_height));
        self.unannounced_heights = heights.filter(|(_, height)| *height > Height(0)).collect();
        (self.restored, self.restored_rounds) = (anchors, rounds);
    }

    pub fn is_announceable(&self, round: Round) -> bool {
        !self.unannounced_heights.contains_key(&round)
    }

    /// The restored rounds whose heights are now confirmed, or exempt only draws up to a writer's `covered_height`.
    pub fn take_announceable_rounds(&mut self, covered_height: Height) -> Vec<Round> {
        let max_height = self.common_height.max(covered_height);
        self.unannounced_heights
            .extract_if(.., |_, height| *height <= max_height)
            .map(|(round, _)| round)
            .collect()
    }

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
