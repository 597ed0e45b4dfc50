//! The uncommitted blocks that descend from the committed chain.

use std::collections::BTreeMap;

use wildgate_types::{Block, Digest, Height};

use crate::chain::{Branch, BranchState, ChainState};

pub(crate) struct TreeNode {
    pub block: Block,
    /// `None` until the block's certificate for its parent has been verified.
    pub is_parent_certified: Option<bool>,
}

/// Holds only blocks that are certified or that the validator accepted from a leader. It accepts
/// one per view and certified parent, so a leader alone cannot grow the tree.
#[derive(Default)]
pub(crate) struct BlockTree {
    nodes: BTreeMap<Digest, Box<TreeNode>>,
    /// The last inserted block, with the state after it. A voter holds up to an epoch of uncommitted blocks, and
    /// would otherwise walk them for each proposal.
    tip: Option<(Digest, BranchState)>,
}

impl BlockTree {
    /// Whether `hash` is the last committed block or one of its known descendants.
    pub fn contains_block(&self, chain: &ChainState, hash: &Digest) -> bool {
        *hash == chain.get_hash() || self.nodes.contains_key(hash)
    }

    /// Of the blocks at `height` that have batches.
    pub fn count_batch_blocks(&self, height: Height) -> usize {
        self.nodes
            .values()
            .filter(|node| node.block.get_height() == height && !node.block.batches.is_empty())
            .count()
    }

    pub fn get_node(&self, hash: &Digest) -> Option<&TreeNode> {
        self.nodes.get(hash).map(Box::as_ref)
    }

    pub fn get_node_mut(&mut self, hash: &Digest) -> Option<&mut TreeNode> {
        self.nodes.get_mut(hash).map(Box::as_mut)
    }

    /// Returns whether the block was inserted: it must be new, and its parent known.
    pub fn insert_block(&mut self, chain: &ChainState, hash: Digest, block: &Block) -> bool {
        let is_insertable =
            !self.contains_block(chain, &hash) && self.contains_block(chain, &block.get_parent());
        if is_insertable {
            self.nodes.insert(hash, Box::new(TreeNode { block: block.clone(), is_parent_certified: None }));
            let mut state = match self.tip.take() {
                Some((tip_hash, state)) if tip_hash == block.get_parent() => state,
                _ => self.create_branch(chain, block.get_parent()).into_state(),
            };
            state.append_block(chain.get_committee(), block);
            self.tip = Some((hash, state));
        }
        is_insertable
    }

    /// The uncommitted blocks up to `hash`, oldest first; `None` if `hash` is unknown.
    pub fn find_path(&self, chain: &ChainState, mut hash: Digest) -> Option<Vec<&Block>> {
        let mut path = Vec::new();
        while hash != chain.get_hash() {
            let block = &self.nodes.get(&hash)?.block;
            path.push(block);
            hash = block.get_parent();
        }
        path.reverse();
        Some(path)
    }

    /// The state after the block `hash`; the committed state if that block is unknown.
    pub fn create_branch<'a>(&self, chain: &'a ChainState, hash: Digest) -> Branch<'a> {
        match &self.tip {
            Some((tip_hash, state)) if *tip_hash == hash => chain.resume_branch(state.clone()),
            _ => chain.create_branch(&self.find_path(chain, hash).unwrap_or_default()),
        }
    }

    /// Drops the blocks that `chain` now contains or conflicts with.
    pub fn prune_blocks(&mut self, chain: &ChainState) {
        self.tip = None;
        let mut nodes: Vec<_> = std::mem::take(&mut self.nodes).into_iter().collect();
        nodes.sort_by_key(|(_, node)| node.block.get_height());
        for (hash, node) in nodes {
            if self.contains_block(chain, &node.block.get_parent()) {
                self.nodes.insert(hash, node);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;
    use wildgate_types::*;

    use super::*;

    /// `serial` makes the block, its batch and its beacon round unique.
    fn create_child(chain: &ChainState, parent: Option<&Block>, serial: u64) -> Block {
        let mut parent_certificate = QuorumCertificate::create_genesis(chain.get_committee()).into_inner();
        parent_certificate.vote.block = parent.map_or(chain.get_hash(), Block::compute_hash);
        parent_certificate.vote.height = parent.map_or(chain.get_height(), Block::get_height);
        let header = BatchHeader {
            producer: ProducerId(serial as u16 % 2),
            number: BatchNumber { generation: 1, sequence: serial },
            record_count: 1,
            ..BatchHeader::default()
        };
        let signer = OperatorSignature { operator: OperatorIndex(0), signature: ByteArray::default() };
        Block {
            rank: Rank::default(),
            proposer: ValidatorIndex(0),
            proposer_time_ms: 0,
            first_position: Position(serial),
            parent_certificate,
            beacon_entries: vec![BeaconEntry {
                round: Round(serial),
                group_signature: ByteArray::default(),
                signers: [signer; 2],
            }],
            batches: vec![SignedBatchHeader { header, signature: ByteArray::default() }],
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 32, ..ProptestConfig::default() })]

        #[test]
        fn cached_branch_equals_the_walked_one_across_forks_and_commits(
            steps in prop::collection::vec((0..6, any::<Index>()), 1..40),
        ) {
            let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 2);
            let mut chain = ChainState::new(Arc::new(Committee::new(genesis).unwrap()));
            let (mut tree, mut blocks) = (BlockTree::default(), Vec::<Block>::new());
            for (serial, (operation, index)) in (1..).zip(steps) {
                let other = blocks.get(index.index(blocks.len() + 1));
                if let (0, Some(block)) = (operation, other) {
                    let path = tree.find_path(&chain, block.compute_hash()).unwrap();
                    path.into_iter().for_each(|block| chain.append_block(block));
                    tree.prune_blocks(&chain);
                    blocks.retain(|block| tree.get_node(&block.compute_hash()).is_some());
                } else {
                    let block = create_child(&chain, if operation == 1 { other } else { blocks.last() }, serial);
                    prop_assert!(tree.insert_block(&chain, block.compute_hash(), &block));
                    blocks.push(block);
                }
                for hash in blocks.iter().map(Block::compute_hash) {
                    let expected = chain.create_branch(&tree.find_path(&chain, hash).unwrap()).into_state();
                    prop_assert_eq!(tree.create_branch(&chain, hash).into_state(), expected);
                }
            }
        }
    }
}
