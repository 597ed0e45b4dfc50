//! The Merkle tree of RFC 6962, used for a batch's records and for its shards.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, hash_parts};

pub fn hash_leaf(data: &[u8]) -> Digest {
    hash_parts(&[&[0], data])
}

fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(&[&[1], &left.0, &right.0])
}

/// All levels of a tree, from the leaf hashes to the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    pub fn new(leaf_hashes: Vec<Digest>) -> Self {
        let mut levels = vec![leaf_hashes];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            // An unpaired node moves up unchanged, which equals the RFC's split at a power of two.
            let parents = level
                .chunks(2)
                .map(|pair| pair.get(1).map_or(pair[0], |right| hash_node(&pair[0], right)))
                .collect();
            levels.push(parents);
        }
        Self { levels }
    }

    /// The root of an empty tree is the hash of the empty string.
    pub fn get_root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_else(|| hash_parts(&[]))
    }

    /// The sibling hashes of leaf `index`, from the leaf up.
    pub fn build_path(&self, index: usize) -> Vec<Digest> {
        let levels = self.levels.iter().enumerate();
        levels.filter_map(|(depth, level)| level.get((index >> depth) ^ 1).copied()).collect()
    }
}

/// The root that `path` implies, or `None` if `path` has the wrong length for `index` and `leaf_count`.
pub fn compute_root(leaf_hash: Digest, index: usize, leaf_count: usize, path: &[Digest]) -> Option<Digest> {
    if index >= leaf_count {
        return None;
    }
    let (mut hash, mut index, mut width, mut siblings) = (leaf_hash, index, leaf_count, path.iter());
    while width > 1 {
        if index % 2 == 1 {
            hash = hash_node(siblings.next()?, &hash);
        } else if index + 1 < width {
            hash = hash_node(&hash, siblings.next()?);
        }
        (index, width) = (index / 2, width.div_ceil(2));
    }
    siblings.next().is_none().then_some(hash)
}
