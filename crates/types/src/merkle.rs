//! The Merkle tree of RFC 6962, used for a batch's records and for its shards.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::lane_hasher::{LANE_COUNT, LaneHasher, hash_uneven_messages};
use crate::{Digest, hash_parts};

const LEAF_PREFIX: u8 = 0;
const NODE_PREFIX: u8 = 1;

pub fn hash_leaf(data: &[u8]) -> Digest {
    hash_parts(&[&[LEAF_PREFIX], data])
}

fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(&[&[NODE_PREFIX], &left.0, &right.0])
}

/// The `hash_leaf` of each of `leaves`. It is faster where consecutive ones have the same length.
pub fn hash_leaves(leaves: &[&[u8]]) -> Vec<Digest> {
    let mut hashes = Vec::with_capacity(leaves.len());
    let runs = leaves.chunk_by(|left, right| left.len() == right.len());
    runs.for_each(|run| hash_messages(LEAF_PREFIX, run, &mut hashes));
    hashes
}

/// Like [`hash_leaves`], for short leaves of different lengths, such as records.
pub fn hash_uneven_leaves(leaves: &[&[u8]]) -> Vec<Digest> {
    hash_uneven_messages(LEAF_PREFIX, leaves)
}

/// All `messages` must have the same length.
fn hash_messages(prefix: u8, messages: &[impl AsRef<[u8]>], hashes: &mut Vec<Digest>) {
    for messages in messages.chunks(LANE_COUNT) {
        let mut hasher = LaneHasher::new(messages.len(), prefix);
        hasher.append_parts(messages);
        hashes.extend(hasher.into_digests());
    }
}

/// The incremental form of [`hash_leaves`], for leaves of one length.
pub struct LeafHasher(Vec<LaneHasher>);

impl LeafHasher {
    pub fn new(leaf_count: usize) -> Self {
        let lane_counts = (0..leaf_count).step_by(LANE_COUNT).map(|index| LANE_COUNT.min(leaf_count - index));
        Self(lane_counts.map(|lane_count| LaneHasher::new(lane_count, LEAF_PREFIX)).collect())
    }

    /// Appends one of `parts` to each leaf. All must have the same length.
    pub fn append_parts(&mut self, parts: &[&[u8]]) {
        self.0
            .iter_mut()
            .zip(parts.chunks(LANE_COUNT))
            .for_each(|(hasher, parts)| hasher.append_parts(parts));
    }

    pub fn into_hashes(self) -> Vec<Digest> {
        self.0.into_iter().flat_map(LaneHasher::into_digests).collect()
    }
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
            let (pairs, unpaired) = level.as_chunks();
            let children = Vec::from_iter(
                pairs.iter().map(|[left, right]| bytemuck::cast::<_, [u8; 64]>([left.0, right.0])),
            );
            let mut parents = Vec::with_capacity(level.len().div_ceil(2));
            hash_messages(NODE_PREFIX, &children, &mut parents);
            // An unpaired node moves up unchanged, which equals the RFC's split at a power of two.
            parents.extend(unpaired);
            levels.push(parents);
        }
        Self { levels }
    }

    /// The root of an empty tree is the hash of the empty string.
    pub fn get_root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_else(|| hash_parts(&[]))
    }

    /// The roots of the subtrees of `2^depth` leaves.
    pub fn get_level(&self, depth: usize) -> &[Digest] {
        self.levels.get(depth).or(self.levels.last()).map_or(&[], Vec::as_slice)
    }

    /// The sibling hashes of leaf `index`, from the leaf up.
    pub fn build_path(&self, index: usize) -> Vec<Digest> {
        self.build_partial_path(index, self.levels.len())
    }

    /// The part of that path within the leaf's subtree of `2^depth` leaves.
    pub fn build_partial_path(&self, index: usize, depth: usize) -> Vec<Digest> {
        let levels = self.levels.iter().take(depth).enumerate();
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
