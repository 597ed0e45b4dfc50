//! Integrity: each saved batch was signed by its writer and appears once, in producer order, at
//! positions without gaps.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_types::{BatchNumber, Block, Committee, Digest, ProducerId};

use super::{CheckResult, require_condition};

#[derive(Default)]
pub(crate) struct IntegrityChecker {
    unsaved_hashes: BTreeSet<Digest>,
    last_batches: BTreeMap<ProducerId, (BatchNumber, Digest)>,
    next_position: u64,
}

impl IntegrityChecker {
    pub fn record_signed_batch(&mut self, hash: Digest) {
        self.unsaved_hashes.insert(hash);
    }

    pub(super) fn check_block(&mut self, committee: &Committee, block: &Block) -> CheckResult {
        let (height, expected) = (block.get_height(), self.next_position);
        require_condition(block.first_position.0 == expected, || {
            format!("height {height} starts at position {}; expected {expected}", block.first_position)
        })?;
        for header in block.list_headers() {
            let (producer, number, hash) = (header.producer, header.number, header.compute_hash(committee));
            self.next_position += u64::from(header.record_count);
            require_condition(self.unsaved_hashes.remove(&hash), || {
                format!("batch {number} of producer {producer} at height {height} is forged or repeated")
            })?;
            let (last, last_hash) = self.last_batches.insert(producer, (number, hash)).unwrap_or_default();
            let is_successor =
                number == BatchNumber { sequence: last.sequence + 1, ..last } && header.previous == last_hash;
            require_condition(
                is_successor || (number.generation > last.generation && number.sequence == 0),
                || format!("batch {number} of producer {producer} at height {height} follows batch {last}"),
            )?;
        }
        Ok(())
    }
}
