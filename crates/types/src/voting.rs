//! Validators' votes and timeouts: Ed25519, with a certificate that lists every signature.
//!
//! A list is verified as one batch, which gives up strict verification: its signer can make a
//! signature that fails alone pass in some batches. The batch's coefficients are a hash of the
//! list, so all validators still agree on every certificate.

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signature, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Ed25519PublicKey, Ed25519Signature, Ed25519Signer, GenesisError, SecretKey, ShareSigner,
    SignerSet, hash_parts,
};

pub type VoteSignature = Ed25519Signature;
pub type VotingKey = Ed25519PublicKey;

/// Concatenated signatures, in the order of their signers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignatureList(#[serde(with = "hex")] pub Vec<u8>);

impl SignatureList {
    pub fn new(signatures: &[VoteSignature]) -> Self {
        Self(signatures.iter().flat_map(|signature| signature.0).collect())
    }
}

pub struct VoteSigner(Ed25519Signer);

impl VoteSigner {
    pub fn new(secret_key: &SecretKey) -> Option<Self> {
        Some(Self(Ed25519Signer::new(secret_key)))
    }

    pub fn derive_public_key(&self) -> VotingKey {
        self.0.derive_public_key()
    }

    pub fn prove_possession(&self) -> VoteSignature {
        self.0.sign_digest(&hash_possession(&self.derive_public_key()))
    }
}

impl ShareSigner for VoteSigner {
    fn sign_share(&self, message: &Digest) -> VoteSignature {
        self.0.sign_digest(message)
    }
}

fn hash_possession(voting_key: &VotingKey) -> Digest {
    hash_parts(&[b"wildgate/v1/possession", &voting_key.0])
}

/// Lists have no rogue keys, but strict verification also refuses a key of small order.
pub(crate) fn verify_possession(voting_key: &VotingKey, proof: &VoteSignature) -> bool {
    let (message, proof) = (hash_possession(voting_key), Signature::from_bytes(&proof.0));
    VerifyingKey::from_bytes(&voting_key.0).is_ok_and(|key| key.verify_strict(&message.0, &proof).is_ok())
}

pub(crate) struct VotingKeys(Vec<VerifyingKey>);

impl VotingKeys {
    pub fn new<'a>(keys: impl Iterator<Item = &'a VotingKey>) -> Result<Self, GenesisError> {
        let decode_key = |key: &VotingKey| {
            VerifyingKey::from_bytes(&key.0).map_err(|_| GenesisError::MalformedKey(key.to_string()))
        };
        keys.map(decode_key).collect::<Result<_, _>>().map(Self)
    }

    pub fn verify_aggregate(&self, message: &Digest, signers: &SignerSet, list: &SignatureList) -> bool {
        let keys: Option<Vec<_>> =
            signers.iter().map(|signer| self.0.get(signer.to_usize()).copied()).collect();
        let Some(keys) = keys.filter(|keys| list.0.len() == keys.len() * Signature::BYTE_SIZE) else {
            return false;
        };
        let signatures: Vec<_> = list.0.as_chunks().0.iter().map(Signature::from_bytes).collect();
        match (&keys[..], &signatures[..]) {
            ([], _) => false,
            ([key], [signature]) => key.verify_strict(&message.0, signature).is_ok(),
            _ => ed25519_dalek::verify_batch(&vec![&message.0[..]; keys.len()], &signatures, &keys).is_ok(),
        }
    }
}
