//! Raises the limit on validators' frames when an honest validator needs that.
//!
//! Blocks can be verified only together with a later certificate, and no rule bounds the distance to the next one.

use std::collections::BTreeMap;

use wildgate_types::{Committee, ValidatorIndex};

/// Responses to one request differ in their sync info and uncommitted blocks.
const HEADROOM_FACTOR: usize = 2;

/// By validator: the length of its latest refused frame.
#[derive(Default)]
pub(crate) struct OversizedFrames(BTreeMap<ValidatorIndex, usize>);

impl OversizedFrames {
    /// Returns a limit that follows from a length that more than `f` validators have reached, so an honest one has.
    pub fn record_frame(
        &mut self,
        committee: &Committee,
        sender: ValidatorIndex,
        byte_count: usize,
    ) -> Option<usize> {
        self.0.insert(sender, byte_count);
        Some(committee.find_proven_value(self.0.values().copied())? * HEADROOM_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Digest, Parameters, generate_genesis};

    use super::*;

    #[test]
    fn hostile_validators_cannot_raise_the_limit() {
        let committee =
            Committee::new(generate_genesis(1, Digest::default(), Parameters::new(7, 0), 7, 1)).unwrap();
        let mut frames = OversizedFrames::default();
        let limits = [(0, 9_000), (1, 9_000), (0, 9_001), (2, 50)]
            .map(|(index, byte_count)| frames.record_frame(&committee, ValidatorIndex(index), byte_count));
        assert_eq!(limits, [None, None, None, Some(100)]);
    }
}
