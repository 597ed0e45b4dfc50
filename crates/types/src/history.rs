//! Read access to a committed chain, wherever it is stored.

use crate::limits::SEGMENT_BYTES;
use crate::{Block, CommitProof, CommittedSegment, Committee, Height, QuorumCertificate};

pub trait History {
    /// The proof for the highest committed block; `None` before the first commit.
    fn get_latest_proof(&self) -> Option<CommitProof>;

    /// The committed block at `height`; `None` at height 0, above the committed height, or if unreadable.
    fn read_block(&self, height: Height) -> Option<Block>;

    /// The certificate for the committed block at `height`.
    fn read_certificate(&self, height: Height) -> Option<QuorumCertificate> {
        let is_latest = |proof: &CommitProof| proof.get_committed_height() == height;
        let read_child = || self.read_block(height.get_next());
        let child = read_child()
            .or_else(|| self.get_latest_proof().filter(is_latest).map(|proof| proof.child))
            // Another thread may have committed the child between the two reads.
            .or_else(read_child)?;
        Some(child.parent_certificate)
    }

    /// The blocks from `first_height` up to the first valid commit proof that covers `block_count` of them or
    /// `SEGMENT_BYTES`, or up to the latest proof.
    fn read_segment(
        &self,
        committee: &Committee,
        first_height: Height,
        block_count: u64,
    ) -> Option<CommittedSegment> {
        let latest = self.get_latest_proof()?;
        let mut blocks: Vec<Block> = Vec::new();
        // Without the last of `blocks`, which would be the proof's child.
        let mut byte_count = 0;
        for height in first_height.0.max(1)..=latest.get_committed_height().0 {
            let block = self.read_block(Height(height))?;
            let is_complete = blocks.len() as u64 > block_count.max(1) || byte_count >= SEGMENT_BYTES;
            if let Some(child) = blocks.last().filter(|_| is_complete) {
                let proof =
                    CommitProof { child: child.clone(), certificate: block.parent_certificate.clone() };
                if proof.verify_commit(committee).is_ok() {
                    blocks.pop();
                    return Some(CommittedSegment { blocks, proof });
                }
            }
            byte_count += blocks.last().map_or(0, Block::count_encoded_bytes);
            blocks.push(block);
        }
        (!blocks.is_empty()).then_some(CommittedSegment { blocks, proof: latest })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::*;

    /// Has committed height 1, and commits height 2 after `remaining_read_count` reads.
    struct GrowingChain {
        blocks: [Block; 3],
        remaining_read_count: Cell<i32>,
    }

    impl GrowingChain {
        fn read_committed_count(&self) -> usize {
            let remaining_count = self.remaining_read_count.replace(self.remaining_read_count.get() - 1);
            if remaining_count > 0 { 1 } else { 2 }
        }
    }

    impl History for GrowingChain {
        fn get_latest_proof(&self) -> Option<CommitProof> {
            let child = self.blocks[self.read_committed_count()].clone();
            Some(CommitProof { certificate: child.parent_certificate.clone(), child })
        }

        fn read_block(&self, height: Height) -> Option<Block> {
            self.blocks[..self.read_committed_count()].get(height.0 as usize - 1).cloned()
        }
    }

    #[test]
    fn certificate_is_readable_whenever_the_next_block_commits() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let certificate = QuorumCertificate::create_genesis(&Committee::new(genesis).unwrap()).into_inner();
        let blocks = [0, 1, 2].map(|parent_height| {
            let mut parent_certificate = certificate.clone();
            parent_certificate.vote.height = Height(parent_height);
            Block {
                rank: Rank::default(),
                proposer: ValidatorIndex(0),
                proposer_time_ms: 0,
                first_position: Position(0),
                parent_certificate,
                beacon_entries: Vec::new(),
                batches: Vec::new(),
            }
        });
        for read_count in 0..4 {
            let chain = GrowingChain { blocks: blocks.clone(), remaining_read_count: read_count.into() };
            let expected = Some(blocks[1].parent_certificate.clone());
            assert_eq!(chain.read_certificate(Height(1)), expected, "read_count is {read_count}");
        }
    }
}
