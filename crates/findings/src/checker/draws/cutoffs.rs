//! Dates the cutoffs of the draws. A draw is ready from the later of its round's readiness and its cutoff.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;

use super::saved_draw::Readiness;

#[derive(Default)]
pub struct CutoffTable {
    /// Of the latest `Event::Commit`.
    height: u64,
    uncovered_heights: Vec<Range<u64>>,
    /// By each height whose draws have no cutoff: the positions of those whose round is ready.
    waiting_positions: BTreeMap<u64, Vec<u64>>,
    /// By the height of the draws, unless they had their cutoff from the start.
    cutoffs: HashMap<u64, Readiness>,
}

impl CutoffTable {
    /// Returns the positions of the draws that have waited only for a cutoff which `commit` gives.
    pub fn add_commit(&mut self, commit: Readiness, uncovered_heights: Vec<Range<u64>>) -> Vec<u64> {
        // Another gateway has reported it first.
        if commit.height <= self.height {
            return Vec::new();
        }
        let is_uncovered = |height: u64| uncovered_heights.iter().any(|heights| heights.contains(&height));
        let mut positions = Vec::new();
        // Each producer's draws are covered in order.
        if self.uncovered_heights.iter().any(|heights| !is_uncovered(heights.start)) {
            for (height, waiting) in self.waiting_positions.extract_if(.., |height, _| !is_uncovered(*height))
            {
                self.cutoffs.insert(height, commit);
                positions.extend(waiting);
            }
        }
        if is_uncovered(commit.height) {
            self.waiting_positions.insert(commit.height, Vec::new());
        }
        (self.height, self.uncovered_heights) = (commit.height, uncovered_heights);
        positions
    }

    /// The readiness of the draw at `position` and `height`, whose round has `readiness`.
    /// If it is `None`, a later `add_commit` returns `position`.
    pub fn apply_cutoff(&mut self, position: u64, height: u64, readiness: Readiness) -> Option<Readiness> {
        if let Some(positions) = self.waiting_positions.get_mut(&height) {
            positions.push(position);
            return None;
        }
        Some(
            self.cutoffs
                .get(&height)
                .filter(|cutoff| cutoff.is_after(readiness))
                .map_or(readiness, |cutoff| *cutoff),
        )
    }

    pub fn list_waiting_positions(&self) -> impl Iterator<Item = u64> {
        self.waiting_positions.values().flatten().copied()
    }

    pub fn expire_cutoffs(&mut self, start_us: u64) {
        self.cutoffs.retain(|_, cutoff| cutoff.time.latest_us >= start_us);
    }

    pub fn count_heights(&self) -> usize {
        self.waiting_positions.len() + self.cutoffs.len()
    }
}
