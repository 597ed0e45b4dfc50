//! Identifies the chain to which the stored heights of early rounds refer. A restored backup may have other blocks there.

use std::collections::{BTreeMap, VecDeque};

use wildgate_types::{EarlyRound, Height, ProducerId, ReadingAnchor, SignedReading};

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
    /// By embedded client: the nonce of its latest process, and the height in that process's first reply.
    first_client_heights: BTreeMap<ProducerId, (u64, Height)>,
}

impl ChainAnchors {
    /// Returns whether `anchor` is new.
    pub fn insert_anchor(&mut self, anchor: ReadingAnchor) -> bool {
        if self.current.contains(&anchor) {
            return false;
        }
        if self.current.len() == MAX_ANCHOR_COUNT {
            // The only anchor of an idle gateway confirms the heights of an embedded client's draws.
            let has_successor = |&index: &usize| {
                self.current
                    .range(index + 1..)
                    .any(|later| later.process_nonce == self.current[index].process_nonce)
            };
            self.current.remove((0..MAX_ANCHOR_COUNT).find(has_successor).unwrap_or(0));
        }
        self.current.push_back(anchor);
        true
    }

    /// Returns whether `anchor`, which is at `height` of the present chain, raises `common_height`.
    pub fn raise_common_height(&mut self, height: Height, anchor: ReadingAnchor) -> bool {
        let is_raised = height > self.common_height
            && (self.restored.iter()).any(|other| {
                other.block_hash == anchor.block_hash || other.process_nonce == anchor.process_nonce
            });
        if is_raised {
            self.common_height = height;
        }
        is_raised
    }

    pub fn record_client_height(&mut self, client: ProducerId, process_nonce: u64, height: Height) {
        if self.first_client_heights.get(&client).is_none_or(|(nonce, _)| *nonce != process_nonce) {
            self.first_client_heights.insert(client, (process_nonce, height));
        }
    }

    /// Whether `readings` show that `client` has verified a commit since its first reply. A client of an abandoned chain sends no reply.
    pub fn has_client_advanced(&self, client: ProducerId, readings: &[SignedReading]) -> bool {
        let Some(&(process_nonce, first_height)) = self.first_client_heights.get(&client) else {
            return false;
        };
        readings.iter().any(|reading| {
            reading.clock.verified_height > first_height
                && reading.anchor.is_some_and(|anchor| anchor.process_nonce == process_nonce)
        })
    }
}
