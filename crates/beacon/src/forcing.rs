//! The outcomes that tests have forced, as the committed headers state them.
//!
//! A draw's own header decides whether it is forced, so that a proof needs no other. Only the holder of the write lease
//! uses instructions, so none is used twice.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_types::{BatchHeader, ForcedOutcome, Position};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ForcedOutcomes {
    /// By record key: the instructions that no draw has used.
    pub pending: BTreeMap<String, ForcedOutcome>,
    pub by_position: BTreeMap<Position, Vec<i64>>,
}

impl ForcedOutcomes {
    /// The headers of earlier releases also have *claims*, with no outcome and the index `u32::MAX`. They have no effect.
    pub fn append_header(&mut self, first_position: Position, header: &BatchHeader) {
        for forced in &header.forced_outcomes {
            let Some(record_index) = forced.record_index else {
                self.pending.insert(forced.key.clone(), forced.clone());
                continue;
            };
            if self.pending.get(&forced.key).is_some_and(|pending| pending.outcome == forced.outcome) {
                self.pending.remove(&forced.key);
            }
            if let Some(outcome) = find_forced_outcome(header, record_index as usize) {
                self.by_position
                    .insert(Position(first_position.0 + u64::from(record_index)), outcome.to_vec());
            }
        }
    }
}

/// The outcome that `header` assigns to its record at `record_index`. It applies only if the draw permits it.
pub fn find_forced_outcome(header: &BatchHeader, record_index: usize) -> Option<&[i64]> {
    let record_index = u32::try_from(record_index).ok().filter(|index| *index < header.record_count)?;
    let forced = header.forced_outcomes.iter().find(|forced| forced.record_index == Some(record_index))?;
    Some(&forced.outcome)
}
