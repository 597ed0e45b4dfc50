//! Agreement: all nodes commit the same block at each height, in order and once.

use wildgate_types::{Block, CommittedSegment, Digest, Height};

use super::{CheckResult, require_condition};

#[derive(Default)]
pub(crate) struct AgreementChecker {
    /// The first block that any node committed at each height from 1, with its hash.
    chain: Vec<(Digest, Block)>,
}

impl AgreementChecker {
    pub fn get_height(&self) -> Height {
        Height(self.chain.len() as u64)
    }

    pub fn list_blocks(&self) -> impl Iterator<Item = &Block> {
        self.chain.iter().map(|(_, block)| block)
    }

    pub fn check_block(&mut self, block: &Block, certified_hash: Digest) -> CheckResult {
        let height = block.get_height();
        if height == self.get_height().get_next() {
            let parent = self.chain.last().map_or(block.get_parent(), |(hash, _)| *hash);
            self.chain.push((block.compute_hash(), block.clone()));
            require_condition(parent == block.get_parent(), || {
                format!("height {height} does not extend the chain")
            })?;
        }
        let first = self.chain.get(height.to_usize() - 1);
        require_condition(
            first.is_some_and(|(hash, first)| *hash == certified_hash && first == block),
            || {
                format!(
                    "fork: block {certified_hash} of rank {} is not the first one committed at height {height}",
                    block.rank
                )
            },
        )
    }
}

pub(super) fn check_order(previous_height: Height, segment: &CommittedSegment) -> CheckResult {
    let is_consecutive =
        (previous_height.0 + 1..).zip(&segment.blocks).all(|(height, block)| block.get_height().0 == height);
    require_condition(is_consecutive, || {
        format!("a node's commits after height {previous_height} have a gap or a repeat")
    })
}
