//! The proof that a record is saved at a position and that its draw has an outcome, and its offline check.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wildgate_beacon::{DrawRequest, DrawState, find_forced_outcome};
use wildgate_types::merkle::{compute_root, hash_leaf};
use wildgate_types::{
    BatchError, BatchHeader, Block, BlsSignature, CommittedSegment, Committee, Digest, FormatVersion,
    Genesis, GenesisError, Height, Position, Round, SegmentError, SignedBatchHeader, compute_beacon_value,
};

use crate::Draw;

pub const PROOF_FORMAT_VERSION: u32 = 1;
const UPGRADED_PROOF_VERSION: u32 = 2;

/// The `format_version` of a proof of a record in the batch of `header`. A verifier of version 1 refuses a clock in a
/// network whose genesis has version 1.
pub fn select_proof_version(committee: &Committee, header: &BatchHeader) -> u32 {
    let is_upgraded = committee.get_format_version() == FormatVersion::V1 && header.clock.is_some();
    if is_upgraded { UPGRADED_PROOF_VERSION } else { PROOF_FORMAT_VERSION }
}

/// Links a record to its writer's signed batch header, and that header to a quorum's commit proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecordProof {
    pub format_version: u32,
    #[schema(value_type = String)]
    pub network_id: Digest,
    #[schema(value_type = u64)]
    pub position: Position,
    #[schema(value_type = u64)]
    pub height: Height,
    /// The record's stored JSON text. It is a string, because reformatting would change its hash.
    pub record: String,
    /// The RFC 6962 audit path from `record` to its batch's `records_root`, in hex.
    #[schema(value_type = Vec<String>)]
    pub path: Vec<Digest>,
    /// The Borsh encoding, in hex, of the blocks from `height` up to a commit proof.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub segment: Vec<u8>,
    /// Present if the record is a draw that is ready.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub draw: Option<DrawProof>,
}

/// A round has one valid signature, which with the record's text and its batch header fixes the outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DrawProof {
    #[schema(value_type = u64)]
    pub round: Round,
    /// The beacon's signature of `round`, in hex.
    #[schema(value_type = String)]
    pub signature: BlsSignature,
    pub outcome: Vec<i64>,
    pub forced: bool,
}

impl DrawProof {
    fn verify_against(
        &self,
        committee: &Committee,
        record: &str,
        header: &BatchHeader,
        index: usize,
    ) -> Result<(), ProofError> {
        #[derive(Deserialize)]
        struct DrawRecord {
            draw: DrawRequest,
        }
        let request = serde_json::from_str::<DrawRecord>(record).ok().map(|record| record.draw);
        let request = request
            .filter(|request| request.validate().is_ok() && request.round == self.round)
            .ok_or(ProofError::DrawRound(self.round))?;
        if !committee.get_scheme().verify_beacon_round(self.round, &self.signature) {
            return Err(ProofError::DrawSignature(self.round));
        }
        let state = DrawState {
            value: Some(compute_beacon_value(&self.signature)),
            forced_outcome: find_forced_outcome(header, index).map(<[i64]>::to_vec),
            ..DrawState::default()
        };
        let draw = Draw::new(Position::default(), record.as_bytes(), &request, state);
        if draw.outcome.as_ref() != Some(&self.outcome) || draw.forced != self.forced {
            return Err(ProofError::DrawOutcome(self.round));
        }
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ProofError {
    #[error("the proof's format_version is {0}; this release reads versions up to {UPGRADED_PROOF_VERSION}")]
    FormatVersion(u32),
    #[error("the proof's format_version is {actual}; its batch header requires {expected}")]
    HeaderVersion { actual: u32, expected: u32 },
    #[error("the proof's network_id is {actual}; the genesis has {expected}")]
    Network { actual: Digest, expected: Digest },
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("the proof's segment is malformed: {0}")]
    Encoding(#[from] std::io::Error),
    #[error(transparent)]
    Segment(#[from] SegmentError),
    #[error("the proof's first block is not at height {height}, or does not contain position {position}")]
    Location { height: Height, position: Position },
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("the proof's record and path do not give the records_root of the batch at position {0}")]
    Path(Position),
    #[error("the proof's draw.round is {0}, but its record is not a draw on that round")]
    DrawRound(Round),
    #[error("the proof's draw.signature is not the beacon's signature of round {0}")]
    DrawSignature(Round),
    #[error("the proof's draw.outcome or draw.forced does not follow from its record and round {0}")]
    DrawOutcome(Round),
}

impl RecordProof {
    /// Like [`verify_record_proof`], for a caller that has already checked the genesis.
    pub fn verify_against(&self, committee: &Committee) -> Result<(), ProofError> {
        let &Self { format_version, network_id, position, height, .. } = self;
        if !(PROOF_FORMAT_VERSION..=UPGRADED_PROOF_VERSION).contains(&format_version) {
            return Err(ProofError::FormatVersion(format_version));
        }
        if network_id != committee.get_network_id() {
            return Err(ProofError::Network { actual: network_id, expected: committee.get_network_id() });
        }
        let segment: CommittedSegment = borsh::from_slice(&self.segment)?;
        segment.verify_commit(committee)?;
        let block = segment.blocks.first().filter(|block| block.get_height() == height);
        let (batch, index) = block
            .and_then(|block| find_batch(block, position))
            .ok_or(ProofError::Location { height, position })?;
        batch.verify_signature(committee)?;
        let expected = select_proof_version(committee, &batch.header);
        if format_version != expected {
            return Err(ProofError::HeaderVersion { actual: format_version, expected });
        }
        let leaf_hash = hash_leaf(self.record.as_bytes());
        let root = compute_root(leaf_hash, index, batch.header.record_count as usize, &self.path);
        if root != Some(batch.header.records_root) {
            return Err(ProofError::Path(position));
        }
        self.draw
            .iter()
            .try_for_each(|draw| draw.verify_against(committee, &self.record, &batch.header, index))
    }
}

/// Checks that `proof.record` is saved at `proof.position` and `proof.height` of the network of `genesis`,
/// and that `proof.draw`, if present, is its outcome.
pub fn verify_record_proof(genesis: &Genesis, proof: &RecordProof) -> Result<(), ProofError> {
    let committee = Committee::new(genesis.clone())?;
    genesis.verify_keys()?;
    proof.verify_against(&committee)
}

/// The batch of `block` that contains `position`, and the record's index in it.
pub fn find_batch(block: &Block, position: Position) -> Option<(&SignedBatchHeader, usize)> {
    let mut index = position.0.checked_sub(block.first_position.0)?;
    for batch in &block.batches {
        match index.checked_sub(batch.header.record_count.into()) {
            Some(remainder) => index = remainder,
            None => return Some((batch, index as usize)),
        }
    }
    None
}
