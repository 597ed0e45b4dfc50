//! The public description of a network. Its hash is the network id.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_EXPANSION_FACTOR, MAX_VALIDATOR_COUNT, MAX_WRITER_COUNT, MIN_VALIDATOR_COUNT, OPERATOR_COUNT,
};
use crate::{
    BlsPublicKey, BlsSignature, ByteArray, Digest, Domain, Ed25519PublicKey, POSSESSION_DST, Peer,
    hash_value, verify_bls,
};

pub const GENESIS_FORMAT_VERSION: u32 = 1;

/// An X25519 public key that authenticates connections.
pub type TransportKey = ByteArray<32>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub format_version: u32,
    /// Distinguishes networks that were generated from the same seed.
    pub nonce: Digest,
    pub parameters: Parameters,
    pub beacon_public_key: BlsPublicKey,
    pub validators: Vec<GenesisValidator>,
    pub writers: Vec<GenesisWriter>,
    pub operators: [GenesisOperator; OPERATOR_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    pub epoch_length: u32,
    /// Any `data_shards` of a batch's shards restore it; 1 is full replication.
    pub data_shards: u16,
    pub beacon_lag: u32,
    pub beacon_period_s: u32,
    /// The Unix time at which round 1 is due.
    pub beacon_genesis_time_s: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisValidator {
    pub voting_key: BlsPublicKey,
    pub possession_proof: BlsSignature,
    pub transport_key: TransportKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisWriter {
    pub signing_key: Ed25519PublicKey,
    pub transport_key: TransportKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisOperator {
    pub signing_key: Ed25519PublicKey,
    /// The public key of the threshold share at `x = index + 1`.
    pub public_share: BlsPublicKey,
    pub transport_key: TransportKey,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis format_version is {0}; this release reads version {GENESIS_FORMAT_VERSION}")]
    FormatVersion(u32),
    #[error("{name} is {value}; expected {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: usize, minimum: usize, maximum: usize },
    #[error("public key {0} is not a valid point")]
    MalformedKey(String),
    #[error("validator {0} repeats the voting_key of an earlier validator")]
    RepeatedKey(usize),
    #[error("the possession_proof of validator {0} is invalid")]
    PossessionProof(usize),
}

/// The `f` of `validator_count` validators.
pub fn compute_fault_limit(validator_count: usize) -> usize {
    validator_count.saturating_sub(1) / 3
}

fn check_range(name: &'static str, value: usize, minimum: usize, maximum: usize) -> Result<(), GenesisError> {
    let error = GenesisError::OutOfRange { name, value, minimum, maximum };
    (minimum..=maximum).contains(&value).then_some(()).ok_or(error)
}

impl Parameters {
    /// The defaults for `validator_count` validators.
    pub fn new(validator_count: usize, beacon_genesis_time_s: u64) -> Self {
        let data_shards = (validator_count / 4).max(1) as u16;
        Self { epoch_length: 32, data_shards, beacon_lag: 4, beacon_period_s: 3, beacon_genesis_time_s }
    }

    pub fn check_ranges(&self, validator_count: usize, writer_count: usize) -> Result<(), GenesisError> {
        check_range("validators", validator_count, MIN_VALIDATOR_COUNT, MAX_VALIDATOR_COUNT)?;
        check_range("writers", writer_count, 1, MAX_WRITER_COUNT)?;
        check_range("epoch_length", self.epoch_length as usize, 2, 1 << 16)?;
        check_range("beacon_lag", self.beacon_lag as usize, 1, 64)?;
        check_range("beacon_period (seconds)", self.beacon_period_s as usize, 1, 3_600)?;
        if self.data_shards == 1 {
            return Ok(());
        }
        // A certificate has only `n - 2f` signers that are certain to be honest.
        let maximum = validator_count - 2 * compute_fault_limit(validator_count);
        let minimum = validator_count.div_ceil(MAX_EXPANSION_FACTOR);
        check_range("data_shards (unless 1)", self.data_shards.into(), minimum, maximum)
    }
}

impl Genesis {
    pub fn compute_network_id(&self) -> Digest {
        hash_value(Domain::Genesis, self)
    }

    pub fn get_transport_key(&self, peer: Peer) -> Option<TransportKey> {
        match peer {
            Peer::Validator(index) => self.validators.get(index.to_usize()).map(|entry| entry.transport_key),
            Peer::Producer(index) => self.writers.get(index.to_usize()).map(|entry| entry.transport_key),
            Peer::Operator(index) => self.operators.get(index.to_usize()).map(|entry| entry.transport_key),
        }
    }

    pub(crate) fn check_structure(&self) -> Result<(), GenesisError> {
        if self.format_version != GENESIS_FORMAT_VERSION {
            return Err(GenesisError::FormatVersion(self.format_version));
        }
        self.parameters.check_ranges(self.validators.len(), self.writers.len())?;
        let mut keys = BTreeSet::new();
        let repeated = self.validators.iter().position(|validator| !keys.insert(validator.voting_key));
        repeated.map_or(Ok(()), |index| Err(GenesisError::RepeatedKey(index)))
    }

    /// Rules out rogue keys, at one pairing check per validator. Whoever accepts a genesis from a
    /// file or a peer calls this once; the nodes receive a checked genesis from their supervisor.
    pub fn verify_possession_proofs(&self) -> Result<(), GenesisError> {
        let invalid =
            self.validators.iter().position(|GenesisValidator { voting_key, possession_proof, .. }| {
                !verify_bls(voting_key, &voting_key.0, POSSESSION_DST, possession_proof)
            });
        invalid.map_or(Ok(()), |index| Err(GenesisError::PossessionProof(index)))
    }
}
