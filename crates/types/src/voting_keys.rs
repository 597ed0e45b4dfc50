//! The validators' BLS keys, on the curve that the format version selects.

use wildgate_bn254 as bn254;

use crate::{
    AggregateClaim, Blob, BlsPublicKey, BlsSignature, BlsSigner, ByteArray, Digest, FormatVersion, Genesis,
    GenesisError, GenesisValidator, SecretKey, ShareSigner, ValidatorIndex, bls,
};

const BLS12_VOTE_DST: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const BLS12_POSSESSION_DST: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const BN254_VOTE_DST: &[u8] = b"wildgate/v2/bn254-vote";
const BN254_POSSESSION_DST: &[u8] = b"wildgate/v2/bn254-possession";

/// Holds a validator's voting key.
pub enum VoteSigner {
    Bls12(BlsSigner),
    Bn254(bn254::SigningKey),
}

impl VoteSigner {
    /// Returns `None` unless `secret_key` gives a non-zero scalar.
    pub fn new(version: FormatVersion, secret_key: &SecretKey) -> Option<Self> {
        match version {
            FormatVersion::V1 => BlsSigner::new(secret_key).map(Self::Bls12),
            FormatVersion::V2 => bn254::SigningKey::decode_bytes(&secret_key.0).map(Self::Bn254),
        }
    }

    /// The public key, and its signature on itself.
    pub(crate) fn prove_possession(&self) -> (BlsPublicKey, BlsSignature) {
        match self {
            Self::Bls12(signer) => {
                let key = signer.derive_public_key();
                (key, signer.sign_message(&key.0, BLS12_POSSESSION_DST))
            }
            Self::Bn254(signer) => {
                let key = signer.derive_public_key().encode_bytes();
                (ByteArray(key), ByteArray(signer.sign_message(&key, BN254_POSSESSION_DST).encode_bytes()))
            }
        }
    }
}

impl ShareSigner for VoteSigner {
    fn sign_share(&self, message: &Digest) -> BlsSignature {
        match self {
            Self::Bls12(signer) => signer.sign_message(&message.0, BLS12_VOTE_DST),
            Self::Bn254(signer) => ByteArray(signer.sign_message(&message.0, BN254_VOTE_DST).encode_bytes()),
        }
    }
}

/// A signer that builds and uses hints. Each adds about 512 bytes to a proposal, and saves its voter 10 to 15 µs, so it
/// is for validators that share one machine's cores. See `journal/cost-of-a-vote.md`.
pub struct HintingSigner(pub VoteSigner);

impl ShareSigner for HintingSigner {
    fn sign_share(&self, message: &Digest) -> BlsSignature {
        self.0.sign_share(message)
    }

    fn build_hint(&self, message: &Digest) -> Blob {
        match self.0 {
            VoteSigner::Bls12(_) => Blob::default(),
            VoteSigner::Bn254(_) => bn254::build_signing_hint(&message.0, BN254_VOTE_DST).into(),
        }
    }

    fn sign_with_hint(&self, message: &Digest, hint: &[u8]) -> BlsSignature {
        match &self.0 {
            VoteSigner::Bls12(_) => self.sign_share(message),
            VoteSigner::Bn254(signer) => {
                ByteArray(signer.sign_with_hint(&message.0, BN254_VOTE_DST, hint).encode_bytes())
            }
        }
    }
}

enum VotingKeySet {
    Bls12(Box<bls::BlsKeySet>),
    Bn254(Box<bn254::KeySet>),
}

pub(crate) struct VotingKeys {
    keys: VotingKeySet,
    validator_count: usize,
}

impl VotingKeys {
    pub fn new(genesis: &Genesis) -> Result<Self, GenesisError> {
        let encodings = genesis.validators.iter().map(|validator| &validator.voting_key);
        let keys = match genesis.parse_format_version()? {
            FormatVersion::V1 => VotingKeySet::Bls12(Box::new(bls::BlsKeySet::new(
                encodings.map(bls::decode_key).collect::<Result<_, _>>()?,
            ))),
            FormatVersion::V2 => {
                let keys = bn254::PublicKey::decode_keys(encodings.map(|key| &key.0)).map_err(|index| {
                    GenesisError::MalformedKey(genesis.validators[index].voting_key.to_string())
                })?;
                VotingKeySet::Bn254(Box::new(bn254::KeySet::new(keys)))
            }
        };
        Ok(Self { keys, validator_count: genesis.validators.len() })
    }

    pub fn aggregate_shares(&self, shares: &[BlsSignature]) -> Option<BlsSignature> {
        match self.keys {
            VotingKeySet::Bls12(_) => bls::aggregate_shares(shares),
            VotingKeySet::Bn254(_) => {
                let aggregate = bn254::Signature::aggregate_shares(shares.iter().map(|share| &share.0))?;
                Some(ByteArray(aggregate.encode_bytes()))
            }
        }
    }

    pub fn verify_claims(&self, claims: &[AggregateClaim]) -> bool {
        let mut signers = claims.iter().flat_map(|claim| claim.signers.iter());
        if signers.any(|signer| signer.to_usize() >= self.validator_count) {
            return false;
        }
        match &self.keys {
            VotingKeySet::Bls12(keys) => claims.iter().all(|claim| {
                let verify_with_key =
                    |key| bls::verify_pairing(&key, &claim.message.0, BLS12_VOTE_DST, claim.signature);
                keys.sum_keys(claim.signers).is_some_and(verify_with_key)
            }),
            VotingKeySet::Bn254(keys) => {
                let statements: Option<Vec<_>> =
                    claims.iter().map(|claim| decode_claim(keys, claim)).collect();
                statements.is_some_and(|statements| bn254::verify_statements(&statements, BN254_VOTE_DST))
            }
        }
    }
}

fn decode_claim<'a>(keys: &bn254::KeySet, claim: &'a AggregateClaim) -> Option<bn254::Statement<'a>> {
    Some(bn254::Statement {
        signature: bn254::Signature::decode_bytes(&claim.signature.0)?,
        key: keys.sum_keys(|index| claim.signers.contains(ValidatorIndex(index as u16)))?,
        message: &claim.message.0,
    })
}

/// Also checks that each key is in its subgroup and is not the identity.
pub(crate) fn verify_possession_proofs(genesis: &Genesis) -> Result<(), GenesisError> {
    let version = genesis.parse_format_version()?;
    let are_valid = |validators: &[GenesisValidator]| match version {
        FormatVersion::V1 => {
            validators.iter().all(|GenesisValidator { voting_key, possession_proof, .. }| {
                bls::verify_bls(voting_key, &voting_key.0, BLS12_POSSESSION_DST, possession_proof)
            })
        }
        FormatVersion::V2 => {
            let statements: Option<Vec<_>> = validators.iter().map(decode_possession_proof).collect();
            statements.is_some_and(|statements| bn254::verify_statements(&statements, BN254_POSSESSION_DST))
        }
    };
    if are_valid(&genesis.validators) {
        return Ok(());
    }
    let index = genesis.validators.chunks(1).take_while(|validator| are_valid(validator)).count();
    Err(GenesisError::PossessionProof(index))
}

fn decode_possession_proof(validator: &GenesisValidator) -> Option<bn254::Statement<'_>> {
    let key = bn254::PublicKey::decode_keys([&validator.voting_key.0]).ok()?.pop()?;
    let signature = bn254::Signature::decode_bytes(&validator.possession_proof.0)?;
    key.is_in_subgroup().then_some(bn254::Statement { key, message: &validator.voting_key.0, signature })
}
