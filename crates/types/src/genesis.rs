//! The public description of a network. Its hash is the network id.

use std::collections::BTreeSet;

use blstrs::G2Projective;
use borsh::BorshSerialize;
use group::Group as _;
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_EXPANSION_FACTOR, MAX_VALIDATOR_COUNT, MAX_WRITER_COUNT, MIN_VALIDATOR_COUNT, OPERATOR_COUNT,
};
use crate::voting_keys::verify_possession_proofs;
use crate::{BlsPublicKey, BlsSignature, ByteArray, Digest, Domain, Ed25519PublicKey, Peer, hash_value};

/// Selects every rule and encoding that differs between networks. It is fixed at genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr)]
#[repr(u32)]
pub enum FormatVersion {
    /// Time in the chain is the leaders' claim, and votes are on BLS12-381.
    V1 = 1,
    /// Time in the chain comes from the writers, and votes are on BN254.
    V2 = 2,
}

/// The version of a new network.
pub const GENESIS_FORMAT_VERSION: u32 = FormatVersion::V2 as u32;

/// An X25519 public key that authenticates connections.
pub type TransportKey = ByteArray<32>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    pub epoch_length: u32,
    /// Any `data_shards` of a batch's shards restore it; 1 is full replication.
    pub data_shards: u16,
    pub beacon_lag: u32,
    pub beacon_period_s: u32,
    /// The Unix time at which round 1 is due.
    pub beacon_genesis_time_s: u64,
    /// From version 2, in which it follows the other fields of the genesis in Borsh.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_default")]
    pub beacon_mode: BeaconMode,
    /// Encoded like `beacon_mode`.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "is_default")]
    pub allow_forced_draws: bool,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// What makes a beacon round due.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum BeaconMode {
    /// The clock: one round per `beacon_period`.
    #[default]
    Periodic,
    /// A saved draw that names the round, or a request to the control API.
    OnDemand,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisValidator {
    pub voting_key: BlsPublicKey,
    pub possession_proof: BlsSignature,
    pub transport_key: TransportKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisWriter {
    pub signing_key: Ed25519PublicKey,
    pub transport_key: TransportKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisOperator {
    pub signing_key: Ed25519PublicKey,
    /// The public key of the threshold share at `x = index + 1`.
    pub public_share: BlsPublicKey,
    pub transport_key: TransportKey,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis format_version is {0}; this release reads versions 1 to {GENESIS_FORMAT_VERSION}")]
    FormatVersion(u32),
    #[error("beacon_mode and allow_forced_draws require format_version 2")]
    VersionParameters,
    #[error("{name} is {value}; expected {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: usize, minimum: usize, maximum: usize },
    #[error("public key {0} is not a valid point")]
    MalformedKey(String),
    #[error("validator {0} repeats the voting_key of an earlier validator")]
    RepeatedKey(usize),
    #[error("the possession_proof of validator {0} is invalid")]
    PossessionProof(usize),
    #[error("the operators' public_share values are not shares of beacon_public_key")]
    BeaconShares,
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
        Self {
            // A change of leader costs more in a large network. A view then lasts about 2 s under load.
            epoch_length: validator_count.clamp(32, 64) as u32,
            data_shards,
            beacon_lag: 4,
            beacon_period_s: 3,
            beacon_genesis_time_s,
            beacon_mode: BeaconMode::Periodic,
            allow_forced_draws: false,
        }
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
        if self.format_version == FormatVersion::V1 as u32 {
            return hash_value(Domain::Genesis, self);
        }
        hash_value(Domain::Genesis, &(self, self.parameters.beacon_mode, self.parameters.allow_forced_draws))
    }

    pub fn get_transport_key(&self, peer: Peer) -> Option<TransportKey> {
        match peer {
            Peer::Validator(index) => self.validators.get(index.to_usize()).map(|entry| entry.transport_key),
            Peer::Producer(index) => self.writers.get(index.to_usize()).map(|entry| entry.transport_key),
            Peer::Operator(index) => self.operators.get(index.to_usize()).map(|entry| entry.transport_key),
        }
    }

    pub(crate) fn parse_format_version(&self) -> Result<FormatVersion, GenesisError> {
        FormatVersion::from_repr(self.format_version).ok_or(GenesisError::FormatVersion(self.format_version))
    }

    pub(crate) fn check_structure(&self) -> Result<FormatVersion, GenesisError> {
        let version = self.parse_format_version()?;
        if version == FormatVersion::V1
            && (self.parameters.beacon_mode != BeaconMode::Periodic || self.parameters.allow_forced_draws)
        {
            return Err(GenesisError::VersionParameters);
        }
        self.parameters.check_ranges(self.validators.len(), self.writers.len())?;
        let mut keys = BTreeSet::new();
        let repeated = self.validators.iter().position(|validator| !keys.insert(validator.voting_key));
        repeated.map_or(Ok(version), |index| Err(GenesisError::RepeatedKey(index)))
    }

    /// Rules out rogue voting keys and invalid beacon keys. Whoever accepts
    /// a genesis from a file or a peer calls this once; the nodes receive a checked genesis from their supervisor.
    pub fn verify_keys(&self) -> Result<(), GenesisError> {
        self.verify_beacon_keys()?;
        verify_possession_proofs(self)
    }

    /// The group key and the three shares are the values of one line at `x` = 0 to 3. A slope of 0 would give
    /// each operator the group's secret.
    fn verify_beacon_keys(&self) -> Result<(), GenesisError> {
        let decode_key = |key: &BlsPublicKey| {
            let point = G2Projective::from_compressed(&key.0).into_option();
            point
                .filter(|point| *point != G2Projective::identity())
                .ok_or(GenesisError::MalformedKey(key.to_string()))
        };
        let keys = [&self.beacon_public_key]
            .into_iter()
            .chain(self.operators.iter().map(|operator| &operator.public_share));
        let points = keys.map(decode_key).collect::<Result<Vec<_>, _>>()?;
        let slope = points[1] - points[0];
        let is_line =
            slope != G2Projective::identity() && points.windows(2).all(|pair| pair[1] - pair[0] == slope);
        is_line.then_some(()).ok_or(GenesisError::BeaconShares)
    }
}
