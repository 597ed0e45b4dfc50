//! A producer's signed batches and their shards.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::decode_bounded_list;
use crate::limits::{
    MAX_BATCH_BEACON_ENTRY_COUNT, MAX_BATCH_PAYLOAD_BYTES, MAX_BATCH_RECORD_COUNT, MAX_VALIDATOR_COUNT,
};
use crate::merkle::{MerkleTree, compute_root, hash_leaf};
use crate::{BeaconEntry, Blob, Committee, Digest, Domain, Ed25519Signature, ProducerId, ValidatorIndex};

/// A batch's index in its producer's stream. Generations start at 1.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
#[serde(deny_unknown_fields)]
#[display("{generation}.{sequence}")]
pub struct BatchNumber {
    pub generation: u64,
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchHeader {
    pub producer: ProducerId,
    pub number: BatchNumber,
    /// The hash of the previous header. Sequence 0, which fences older generations, has a random nonce.
    pub previous: Digest,
    pub record_count: u32,
    /// Lets a reader of draws skip batches without fetching them.
    pub draw_count: u32,
    /// The length of the compressed payload.
    pub payload_size: u32,
    pub records_root: Digest,
    pub shards_root: Digest,
    /// Rounds that the producer submits. An entry whose round is already in the chain has no effect.
    pub beacon_entries: Vec<BeaconEntry>,
}

impl BatchHeader {
    /// The batch's identity, and the digest that its writer signs.
    pub fn compute_hash(&self, committee: &Committee) -> Digest {
        committee.hash_message(Domain::Batch, self)
    }

    /// The length of each shard: even, as the erasure code has 16-bit symbols, and never 0.
    pub fn compute_shard_size(&self, committee: &Committee) -> usize {
        compute_shard_size(self.payload_size as usize, committee)
    }
}

/// See [`BatchHeader::compute_shard_size`].
pub fn compute_shard_size(payload_size: usize, committee: &Committee) -> usize {
    payload_size.div_ceil(committee.get_parameters().data_shards.into()).max(1).next_multiple_of(2)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedBatchHeader {
    pub header: BatchHeader,
    pub signature: Ed25519Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("batch {number} of producer {producer} exceeds a limit on its size, records or beacon entries")]
    Limit { producer: ProducerId, number: BatchNumber },
    #[error("batch {number} of producer {producer} has an invalid writer signature")]
    Signature { producer: ProducerId, number: BatchNumber },
    #[error("the shards of batch {number} of producer {producer} do not match its header")]
    Shards { producer: ProducerId, number: BatchNumber },
}

impl SignedBatchHeader {
    /// Checks the limits and the writer's signature, but not the beacon entries.
    pub fn verify_signature(&self, committee: &Committee) -> Result<(), BatchError> {
        let header @ BatchHeader { producer, number, .. } = &self.header;
        let (producer, number) = (*producer, *number);
        if header.payload_size as usize > MAX_BATCH_PAYLOAD_BYTES
            || header.record_count > MAX_BATCH_RECORD_COUNT
            || header.beacon_entries.len() > MAX_BATCH_BEACON_ENTRY_COUNT
        {
            return Err(BatchError::Limit { producer, number });
        }
        let is_valid =
            committee.get_scheme().verify_writer(producer, &header.compute_hash(committee), &self.signature);
        is_valid.then_some(()).ok_or(BatchError::Signature { producer, number })
    }
}

/// One validator's part of a batch, with its path to the header's `shards_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub data: Blob,
    pub path: Vec<Digest>,
}

impl Shard {
    pub fn verify_path(
        &self,
        committee: &Committee,
        header: &BatchHeader,
        owner: ValidatorIndex,
    ) -> Result<(), BatchError> {
        let leaf_count = count_distinct_shards(committee);
        let root = compute_root(hash_leaf(&self.data), owner.to_usize() % leaf_count, leaf_count, &self.path);
        let is_valid =
            self.data.len() == header.compute_shard_size(committee) && root == Some(header.shards_root);
        is_valid.then_some(()).ok_or(BatchError::Shards { producer: header.producer, number: header.number })
    }
}

/// One shard per validator, or a single one that all validators store under full replication.
pub fn count_distinct_shards(committee: &Committee) -> usize {
    if committee.get_parameters().data_shards == 1 { 1 } else { committee.get_validator_count() }
}

/// All distinct shards of a batch, with their Merkle tree.
#[derive(Clone, Debug)]
pub struct ShardSet {
    shards: Vec<Blob>,
    tree: MerkleTree,
}

impl ShardSet {
    /// `shards` must not be empty.
    pub fn new(shards: Vec<Blob>) -> Self {
        let tree = MerkleTree::new(shards.iter().map(|shard| hash_leaf(shard)).collect());
        Self { shards, tree }
    }

    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    pub fn get_tree(&self) -> &MerkleTree {
        &self.tree
    }

    pub fn build_shard(&self, owner: ValidatorIndex) -> Shard {
        let index = owner.to_usize() % self.shards.len();
        Shard { data: self.shards[index].clone(), path: self.tree.build_path(index) }
    }

    pub fn into_shards(self) -> Vec<Blob> {
        self.shards
    }
}

/// A batch as its producer sends it to a leader. The first `data_shards` shards are the payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub signed_header: SignedBatchHeader,
    #[borsh(deserialize_with = "decode_batch_shards")]
    pub shards: Vec<Blob>,
}

fn decode_batch_shards(reader: &mut impl std::io::Read) -> std::io::Result<Vec<Blob>> {
    decode_bounded_list(reader, MAX_VALIDATOR_COUNT, Blob::deserialize_reader)
}

impl Batch {
    /// Checks that every validator will accept its shard.
    pub fn verify_shards(&self, committee: &Committee) -> Result<ShardSet, BatchError> {
        let header = &self.signed_header.header;
        let shard_size = header.compute_shard_size(committee);
        let is_well_formed = self.shards.len() == count_distinct_shards(committee)
            && self.shards.iter().all(|shard| shard.len() == shard_size);
        is_well_formed
            .then(|| ShardSet::new(self.shards.clone()))
            .filter(|shards| shards.get_root() == header.shards_root)
            .ok_or(BatchError::Shards { producer: header.producer, number: header.number })
    }
}
