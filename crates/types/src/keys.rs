//! Derives a network's secret keys and its genesis from a seed.

use blstrs::Scalar;
use curve25519_dalek::MontgomeryPoint;
use serde::{Deserialize, Serialize};

use crate::{
    BlsSigner, ByteArray, Digest, Domain, Ed25519Signer, FormatVersion, GENESIS_FORMAT_VERSION, Genesis,
    GenesisOperator, GenesisValidator, GenesisWriter, OperatorIndex, Parameters, Peer, ProducerId, SecretKey,
    TransportKey, ValidatorIndex, VoteSigner, hash_value,
};

/// The secrets of one node. Each role uses the keys that genesis lists for it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeKeys {
    /// A validator's voting key, or an operator's threshold share.
    pub bls: SecretKey,
    /// A writer's or an operator's signing key.
    pub ed25519: SecretKey,
    /// An X25519 private key.
    pub transport: SecretKey,
    /// A validator's key with each other one of its supervisor, which draws them at its launch and never stores them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pair_keys: Vec<(ValidatorIndex, SecretKey)>,
}

fn derive_scalar(seed: u64, label: &impl borsh::BorshSerialize) -> Scalar {
    let mut bytes = hash_value(Domain::Key, &(seed, "bls", label)).0;
    // 254 bits are always below the group order.
    bytes[0] &= 0x3f;
    Scalar::from_bytes_be(&bytes).expect("the value is below the group order")
}

/// Evaluates the beacon's secret polynomial of degree 1; `x = 0` is the group key.
fn derive_beacon_share(seed: u64, x: u64) -> SecretKey {
    let share =
        derive_scalar(seed, &"beacon constant") + derive_scalar(seed, &"beacon slope") * Scalar::from(x);
    ByteArray(share.to_bytes_be())
}

/// The operator whose beacon share `operator` holds. With `has_duplicate_share`, operators 0 and 2 run on one machine
/// and hold the same one, so that machine stays below the threshold.
pub fn get_share_index(operator: OperatorIndex, has_duplicate_share: bool) -> OperatorIndex {
    if has_duplicate_share && operator == OperatorIndex(2) { OperatorIndex(0) } else { operator }
}

fn create_signer(secret_key: &SecretKey) -> BlsSigner {
    BlsSigner::new(secret_key).expect("a derived scalar is not zero")
}

impl NodeKeys {
    pub fn derive_from_seed(seed: u64, peer: Peer) -> Self {
        let bls = match peer {
            Peer::Operator(index) => derive_beacon_share(seed, u64::from(index.0) + 1),
            _ => ByteArray(derive_scalar(seed, &peer).to_bytes_be()),
        };
        let derive_key = |label: &str| hash_value(Domain::Key, &(seed, label, peer));
        Self {
            bls,
            ed25519: derive_key("ed25519"),
            transport: derive_key("transport"),
            pair_keys: Vec::new(),
        }
    }

    pub fn derive_transport_key(&self) -> TransportKey {
        ByteArray(MontgomeryPoint::mul_base_clamped(self.transport.0).0)
    }

    /// The X25519 secret of this node's transport key and `peer`'s. `None` for an unknown peer, or if it is not private.
    pub fn derive_shared_secret(&self, genesis: &Genesis, peer: Peer) -> Option<SecretKey> {
        let public_key = MontgomeryPoint(genesis.get_transport_key(peer)?.0);
        Some(ByteArray(public_key.mul_clamped(self.transport.0).0)).filter(|secret| secret.0 != [0; 32])
    }

    /// Whether `genesis` lists the public key of each secret that `owner` uses. See `get_share_index`.
    pub fn matches_genesis(&self, genesis: &Genesis, owner: Peer, has_duplicate_share: bool) -> bool {
        let derive_signing_key = || Ed25519Signer::new(&self.ed25519).derive_public_key();
        genesis.get_transport_key(owner) == Some(self.derive_transport_key())
            && match owner {
                Peer::Validator(index) => {
                    let version = genesis.parse_format_version().ok();
                    let signer = version.and_then(|version| VoteSigner::new(version, &self.bls));
                    signer.map(|signer| signer.prove_possession().0)
                        == Some(genesis.validators[index.to_usize()].voting_key)
                }
                Peer::Producer(index) => {
                    genesis.writers[index.to_usize()].signing_key == derive_signing_key()
                }
                Peer::Operator(index) => {
                    let share_owner =
                        &genesis.operators[get_share_index(index, has_duplicate_share).to_usize()];
                    genesis.operators[index.to_usize()].signing_key == derive_signing_key()
                        && BlsSigner::new(&self.bls).map(|signer| signer.derive_public_key())
                            == Some(share_owner.public_share)
                }
            }
    }

    /// The genesis entry of the validator that has these keys, which must be derived ones.
    pub fn build_validator(&self, version: FormatVersion) -> GenesisValidator {
        let signer = VoteSigner::new(version, &self.bls).expect("a derived scalar is not zero");
        let (voting_key, possession_proof) = signer.prove_possession();
        GenesisValidator { voting_key, possession_proof, transport_key: self.derive_transport_key() }
    }
}

/// The genesis whose secret keys are `NodeKeys::derive_from_seed(seed, _)`.
pub fn generate_genesis(
    seed: u64,
    nonce: Digest,
    parameters: Parameters,
    validator_count: u16,
    writer_count: u16,
) -> Genesis {
    let generate_validator = |index| {
        NodeKeys::derive_from_seed(seed, Peer::Validator(ValidatorIndex(index)))
            .build_validator(FormatVersion::V2)
    };
    let generate_writer = |index| {
        let keys = NodeKeys::derive_from_seed(seed, Peer::Producer(ProducerId(index)));
        let signing_key = Ed25519Signer::new(&keys.ed25519).derive_public_key();
        GenesisWriter { signing_key, transport_key: keys.derive_transport_key() }
    };
    let generate_operator = |index| {
        let keys = NodeKeys::derive_from_seed(seed, Peer::Operator(OperatorIndex(index as u8)));
        GenesisOperator {
            signing_key: Ed25519Signer::new(&keys.ed25519).derive_public_key(),
            public_share: create_signer(&keys.bls).derive_public_key(),
            transport_key: keys.derive_transport_key(),
        }
    };
    Genesis {
        format_version: GENESIS_FORMAT_VERSION,
        nonce,
        parameters,
        beacon_public_key: create_signer(&derive_beacon_share(seed, 0)).derive_public_key(),
        validators: (0..validator_count).map(generate_validator).collect(),
        writers: (0..writer_count).map(generate_writer).collect(),
        operators: std::array::from_fn(generate_operator),
    }
}
