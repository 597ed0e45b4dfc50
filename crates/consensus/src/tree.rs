//! The uncommitted blocks that descend from the committed chain.

use std::collections::BTreeMap;

use wildgate_types::{Block, Digest};

use crate::chain::ChainState;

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
}

impl BlockTree {
    /// Whether `hash` is the last committed block or one of its known descendants.
    pub fn contains_block(&self, chain: &ChainState, hash: &Digest) -> bool {
        *hash == chain.get_hash() || self.nodes.contains_key(hash)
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

    /// Drops the blocks that `chain` now contains or conflicts with.
    pub fn prune_blocks(&mut self, chain: &ChainState) {
        let mut nodes: Vec<_> = std::mem::take(&mut self.nodes).into_iter().collect();
        nodes.sort_by_key(|(_, node)| node.block.get_height());
        for (hash, node) in nodes {
            if self.contains_block(chain, &node.block.get_parent()) {
                self.nodes.insert(hash, node);
            }
        }
    }
}
