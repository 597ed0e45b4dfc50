//! Which validators have recently signed a certificate, and so probably send valid shares.
//!
//! Each validator seldom leads, so it would have to find the senders of invalid shares
//! again at every view change. The chain's bitmaps carry what earlier leaders found. A hostile leader
//! can forge them, which costs only a search.

use wildgate_types::{Block, ValidatorIndex};

/// The proposals after which a validator that has signed nothing counts as unproven.
const MEMORY_BLOCK_COUNT: u8 = 64;
/// The same in a network with learners, which sign nothing for a view. A signer that turns hostile is then trusted longer.
const LEARNER_MEMORY_BLOCK_COUNT: u8 = 200;

pub(crate) struct SignerHistory {
    /// By validator: the proposals left until it counts as unproven.
    remaining_counts: Vec<u8>,
}

impl SignerHistory {
    pub fn new(validator_count: usize) -> Self {
        Self { remaining_counts: vec![0; validator_count] }
    }

    pub fn record_block(&mut self, block: &Block, has_learners: bool) {
        let memory_count = if has_learners { LEARNER_MEMORY_BLOCK_COUNT } else { MEMORY_BLOCK_COUNT };
        let signers = &block.parent_certificate.aggregate.signers;
        for (index, count) in (0..).map(ValidatorIndex).zip(&mut self.remaining_counts) {
            *count = if signers.contains(index) { memory_count } else { count.saturating_sub(1) };
        }
    }

    /// `validator` counts as unproven until it signs a certificate again.
    pub fn forget_signer(&mut self, validator: ValidatorIndex) {
        self.remaining_counts[validator.to_usize()] = 0;
    }

    pub fn is_proven(&self, validator: ValidatorIndex) -> bool {
        self.remaining_counts.get(validator.to_usize()).is_some_and(|&count| count > 0)
    }
}
