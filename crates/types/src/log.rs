//! What a validator or a gateway appends to its log.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::MerkleTree;
use crate::{Blob, Block, Digest, Height, QuorumCertificate, Rank, Shard, TimeoutCertificate, View};

/// The file of a node's newest segment. It is defined here for the tools that must not link the storage crate.
pub const LOG_FILE_NAME: &str = "chain.log";

/// Whether a validator can trust its own record of what it has voted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Recovery {
    Intact,
    /// The state was lost, and the views that the validator may have voted in are not yet bounded.
    Unbounded,
    /// The validator abstains until it is locked on a certificate from a view after this one.
    AbstainThrough(View),
}

/// The state that must be durable before a vote or a timeout leaves the validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VotingState {
    pub last_voted: Rank,
    /// The highest verified certificate whose block is in the log. A start locks on it.
    pub highest_certificate: QuorumCertificate,
    /// Proves the current view, if no quorum certificate does.
    pub timeout_certificate: Option<TimeoutCertificate>,
    pub recovery: Recovery,
    /// That of the vote at `last_voted`, if it was signed. From a quorum of these, an audit builds a lost commit proof.
    pub vote_signature: Option<crate::BlsSignature>,
}

impl VotingState {
    /// The state that is written when a validator's directory is created at genesis.
    pub fn create_genesis(committee: &crate::Committee) -> Self {
        let highest_certificate = QuorumCertificate::create_genesis(committee).into_inner();
        Self {
            last_voted: Rank::default(),
            highest_certificate,
            timeout_certificate: None,
            recovery: Recovery::Intact,
            vote_signature: None,
        }
    }
}

/// A batch in a gateway's verified copy. The default stands for one that does not match its header.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredPayload {
    /// Compressed.
    pub bytes: Blob,
    /// Gives the path of one shard without encoding and hashing all the others.
    pub shard_tree: MerkleTree,
}

/// The bulk data of a block, with one element per batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockData {
    /// A validator's own shards.
    Shards(Vec<Shard>),
    Payloads(Vec<StoredPayload>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogRecord {
    /// A block whose parent is already in the log. It may be repeated, and may never be committed.
    Block(Block),
    /// Follows its block, before or after the commit. It replaces earlier data of that block.
    Data { height: Height, block: Digest, data: BlockData },
    /// Replaces the earlier state.
    VotingState(VotingState),
    /// The certificate of a `CommitProof`, whose child and committed blocks precede it in the log.
    Commit(QuorumCertificate),
}
