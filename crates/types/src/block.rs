//! Blocks, and the proof that a run of them is committed.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{SEGMENT_BLOCK_COUNT, SEGMENT_BYTES};
use crate::{
    BatchHeader, BeaconEntry, CertificateError, Committee, Digest, Domain, Height, Position,
    QuorumCertificate, Rank, Round, SignedBatchHeader, ValidatorIndex, VoteData, hash_value,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Block {
    pub rank: Rank,
    pub proposer: ValidatorIndex,
    /// The leader's unchecked claim of the Unix time. Only format version 1 has a rule that reads it.
    pub proposer_time_ms: u64,
    pub first_position: Position,
    /// Also determines the block's parent and height. Voters may not have verified its
    /// signature, so a hostile leader's block can be committed, as an ancestor, with an invalid one.
    pub parent_certificate: QuorumCertificate,
    pub beacon_entries: Vec<BeaconEntry>,
    pub batches: Vec<SignedBatchHeader>,
}

impl Block {
    pub fn compute_hash(&self) -> Digest {
        hash_value(Domain::Block, self)
    }

    pub fn get_parent(&self) -> Digest {
        self.parent_certificate.vote.block
    }

    pub fn get_height(&self) -> Height {
        self.parent_certificate.vote.height.get_next()
    }

    pub fn build_vote_data(&self) -> VoteData {
        VoteData {
            block: self.compute_hash(),
            height: self.get_height(),
            rank: self.rank,
            parent: self.get_parent(),
            parent_view: self.parent_certificate.vote.rank.view,
        }
    }

    pub fn list_headers(&self) -> impl Iterator<Item = &BatchHeader> {
        self.batches.iter().map(|batch| &batch.header)
    }

    /// Each header with the position of its batch's first record.
    pub fn locate_headers(&self) -> impl Iterator<Item = (Position, &BatchHeader)> {
        self.list_headers().scan(self.first_position, |next_position, header| {
            let end_position = Position(next_position.0.saturating_add(header.record_count.into()));
            Some((std::mem::replace(next_position, end_position), header))
        })
    }

    pub fn count_records(&self) -> u64 {
        self.list_headers().map(|header| u64::from(header.record_count)).sum()
    }

    pub fn sum_payload_bytes(&self) -> usize {
        self.list_headers().map(|header| header.payload_size as usize).sum()
    }

    /// See [`BatchHeader::compute_weighted_size`].
    pub fn sum_weighted_sizes(&self, committee: &Committee) -> usize {
        self.list_headers().map(|header| header.compute_weighted_size(committee)).sum()
    }

    pub fn count_encoded_bytes(&self) -> usize {
        borsh::object_length(self).expect("no collection has 2^32 elements")
    }

    /// The position after the block's last record.
    pub fn get_end_position(&self) -> Position {
        Position(self.first_position.0.saturating_add(self.count_records()))
    }

    /// The highest round in the headers' clocks, or 0. On demand, the block closes the rounds up to it.
    pub fn find_closed_round(&self) -> Round {
        self.list_headers().filter_map(|header| Some(header.clock?.round)).max().unwrap_or_default()
    }

    /// The leader's entries, then those of the batches. Only a round's first entry in the chain counts.
    pub fn list_beacon_entries(&self) -> impl Iterator<Item = &BeaconEntry> {
        self.beacon_entries.iter().chain(self.list_headers().flat_map(|header| &header.beacon_entries))
    }
}

/// Commits the parent of `child` and all its ancestors. `child` itself can still be orphaned.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitProof {
    pub child: Block,
    pub certificate: QuorumCertificate,
}

impl CommitProof {
    pub fn get_committed_height(&self) -> Height {
        self.child.parent_certificate.vote.height
    }

    /// Both certificates must be valid: the child's voters are locked on its parent only then.
    pub fn verify_commit(&self, committee: &Committee) -> Result<(), SegmentError> {
        self.verify_with_known(committee, None)
    }

    fn verify_with_known(
        &self,
        committee: &Committee,
        known_certificate: Option<&QuorumCertificate>,
    ) -> Result<(), SegmentError> {
        let Self { child, certificate } = self;
        check_link(child, certificate)?;
        certificate.vote.get_committed_height().ok_or(SegmentError::NotCommitted(certificate.vote.height))?;
        let parent = Some(&child.parent_certificate).filter(|&parent| Some(parent) != known_certificate);
        if parent.is_some_and(|parent| certificate.verify_with_parent(parent, committee).is_some()) {
            return Ok(());
        }
        for certificate in parent.into_iter().chain([certificate]) {
            let height = certificate.vote.height;
            certificate
                .verify_quorum(committee)
                .map_err(|source| SegmentError::Certificate { height, source })?;
        }
        Ok(())
    }
}

/// Consecutive committed blocks, with the proof for the last one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedSegment {
    pub blocks: Vec<Block>,
    pub proof: CommitProof,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SegmentError {
    #[error("the segment has no blocks")]
    Empty,
    #[error("the block at height {0} does not match the certificate that follows it")]
    Link(Height),
    #[error(
        "the certificate at height {0} commits nothing: its block and the parent are from different views"
    )]
    NotCommitted(Height),
    #[error("the certificate at height {height} is invalid: {source}")]
    Certificate { height: Height, source: CertificateError },
}

impl CommittedSegment {
    /// Whether the segment has reached a size at which a response ends, so that further committed blocks may exist.
    pub fn is_full(&self) -> bool {
        self.blocks.len() as u64 >= SEGMENT_BLOCK_COUNT
            || self.blocks.iter().map(Block::count_encoded_bytes).sum::<usize>() >= SEGMENT_BYTES
    }

    /// Each block with its certificate, which is the one that its child carries.
    pub fn list_certified_blocks(&self) -> impl Iterator<Item = (&Block, &QuorumCertificate)> {
        let children = self.blocks.iter().skip(1).chain([&self.proof.child]);
        self.blocks.iter().zip(children.map(|child| &child.parent_certificate))
    }

    /// See [`Block::find_closed_round`].
    pub fn find_closed_round(&self) -> Round {
        self.blocks.iter().map(Block::find_closed_round).max().unwrap_or_default()
    }

    /// Verifies that every block is committed: two certificates, and hashes for the rest.
    pub fn verify_commit(&self, committee: &Committee) -> Result<(), SegmentError> {
        self.verify_with_known(committee, None)
    }

    /// Like `verify_commit`, but trusts `known_certificate`, which the caller must have verified. For a client that
    /// follows each commit, a proof's first certificate is the second one of the previous proof.
    pub fn verify_with_known(
        &self,
        committee: &Committee,
        known_certificate: Option<&QuorumCertificate>,
    ) -> Result<(), SegmentError> {
        if self.blocks.is_empty() {
            return Err(SegmentError::Empty);
        }
        self.list_certified_blocks().try_for_each(|(block, certificate)| check_link(block, certificate))?;
        self.proof.verify_with_known(committee, known_certificate)
    }
}

fn check_link(block: &Block, certificate: &QuorumCertificate) -> Result<(), SegmentError> {
    (block.build_vote_data() == certificate.vote).then_some(()).ok_or(SegmentError::Link(block.get_height()))
}
