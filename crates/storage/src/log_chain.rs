//! The longest committed chain that one node's log proves.
//!
//! A validator defers certificate checks, so its log can hold up to an epoch of committed blocks that
//! it has not marked as such. The certificates that those blocks carry still prove the commit.

use std::collections::BTreeMap;

use wildgate_types::{Block, CommitProof, Committee, Digest, Height, History};

use crate::LogReader;

pub struct LogChain {
    reader: LogReader,
    /// The blocks that `proof` commits above the log's own committed height, in descending order.
    tail: Vec<Block>,
    proof: Option<CommitProof>,
}

fn map_uncommitted_blocks(reader: &LogReader) -> BTreeMap<Digest, Block> {
    reader.list_uncommitted_blocks().into_iter().map(|block| (block.compute_hash(), block)).collect()
}

impl LogChain {
    pub fn new(committee: &Committee, reader: LogReader) -> Self {
        let blocks = map_uncommitted_blocks(&reader);
        let certificates = blocks.values().map(|block| block.parent_certificate.clone());
        let mut proofs: Vec<_> = certificates
            .chain(reader.get_voting_state().map(|state| state.highest_certificate))
            .filter(|certificate| {
                certificate.vote.get_committed_height() > Some(reader.get_committed_height())
            })
            .filter_map(|certificate| {
                Some(CommitProof { child: blocks.get(&certificate.vote.block)?.clone(), certificate })
            })
            .collect();
        proofs.sort_by_key(CommitProof::get_committed_height);
        let Some(proof) = proofs.into_iter().rfind(|proof| proof.verify_commit(committee).is_ok()) else {
            return Self { proof: reader.get_latest_proof(), reader, tail: Vec::new() };
        };
        Self::with_proof(reader, proof)
    }

    /// `proof` must be valid, and its child must be among the uncommitted blocks of `reader`.
    pub fn with_proof(reader: LogReader, proof: CommitProof) -> Self {
        let mut blocks = map_uncommitted_blocks(&reader);
        let last_block = blocks.remove(&proof.child.get_parent());
        let tail = std::iter::successors(last_block, |block| blocks.remove(&block.get_parent())).collect();
        Self { reader, tail, proof: Some(proof) }
    }

    pub fn get_proof(&self) -> Option<&CommitProof> {
        self.proof.as_ref()
    }

    pub fn get_height(&self) -> Height {
        self.get_proof().map_or(Height(0), CommitProof::get_committed_height)
    }

    /// Whether the two chains have different blocks at the highest height that both prove.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let height = self.get_height().min(other.get_height());
        let [own, other] = [self, other].map(|chain| Some(chain.read_block(height)?.compute_hash()));
        own.zip(other).is_some_and(|(own, other)| own != other)
    }

    pub fn read_block(&self, height: Height) -> Option<Block> {
        let tail_block = self.tail.iter().find(|block| block.get_height() == height);
        tail_block.cloned().or_else(|| self.reader.read_block(height))
    }
}
