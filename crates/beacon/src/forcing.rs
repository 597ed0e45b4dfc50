//! The outcomes that tests have forced, as the committed headers state them.
//!
//! A draw's own header decides whether it is forced, so that a proof needs no other. Two writers must therefore never
//! both use an instruction. Each *claims* it in an earlier header, and only the first claim in the chain counts.

use std::collections::BTreeMap;

use wildgate_types::{BatchHeader, ForcedOutcome, Height, Position, ProducerId};

/// The `record_index` of a claim. No batch has such a record.
pub const CLAIM_RECORD_INDEX: u32 = u32::MAX;
/// Other writers' draws on the key wait this many heights for the use of a claim, since its writer may have stopped.
const CLAIM_WAIT_HEIGHT_COUNT: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionClaim {
    pub producer: ProducerId,
    height: Height,
    /// A further instruction for its key has followed it.
    is_repeated: bool,
}

impl InstructionClaim {
    pub fn is_overdue(&self, height: Height) -> bool {
        height.0 - self.height.0 >= CLAIM_WAIT_HEIGHT_COUNT
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ForcedOutcomes {
    /// By record key: the instructions that no draw has used.
    pub pending: BTreeMap<String, ForcedOutcome>,
    /// By the keys of `pending`.
    pub claims: BTreeMap<String, InstructionClaim>,
    pub by_position: BTreeMap<Position, Vec<i64>>,
}

impl ForcedOutcomes {
    /// A claim expires once it is overdue and its instruction is repeated, in either order. If its use is still
    /// committed, that is the use of the earlier instruction.
    pub fn get_claim(&self, key: &str, height: Height) -> Option<InstructionClaim> {
        self.claims.get(key).copied().filter(|claim| !(claim.is_repeated && claim.is_overdue(height)))
    }

    pub fn append_header(&mut self, first_position: Position, height: Height, header: &BatchHeader) {
        // No use by the writer's earlier process can follow its fence.
        if header.number.sequence == 0 {
            self.claims.retain(|_, claim| claim.producer != header.producer);
        }
        for forced in &header.forced_outcomes {
            let claim = self.get_claim(&forced.key, height);
            let Some(record_index) = forced.record_index else {
                if let Some(claim) = self.claims.get_mut(&forced.key) {
                    claim.is_repeated = true;
                }
                self.pending.insert(forced.key.clone(), forced.clone());
                continue;
            };
            if record_index == CLAIM_RECORD_INDEX {
                if claim.is_none() && self.pending.contains_key(&forced.key) {
                    let claim = InstructionClaim { producer: header.producer, height, is_repeated: false };
                    self.claims.insert(forced.key.clone(), claim);
                }
                continue;
            }
            let has_ended =
                self.pending.get(&forced.key).is_some_and(|pending| pending.outcome == forced.outcome);
            if has_ended {
                self.pending.remove(&forced.key);
            }
            if has_ended || claim.is_some_and(|claim| claim.producer == header.producer) {
                self.claims.remove(&forced.key);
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
