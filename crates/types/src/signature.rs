//! Signature types, and their production scheme: BLS for validators and the beacon, Ed25519 for the others.

use std::cell::Cell;
use std::sync::OnceLock;

use blst::min_sig;
use ed25519_dalek::{Signer as _, SigningKey, VerifyingKey};

use crate::bls::{build_hint, decode_key, verify_signatures};
use crate::voting_keys::VotingKeys;
use crate::{
    BeaconHint, ByteArray, Digest, Genesis, GenesisError, OperatorIndex, ProducerId, Round, SignerSet,
    hash_parts,
};
use wildgate_bls12::PreparedKey;

/// A compressed G1 point, of either curve. The type admits no other encoding of a point.
pub type BlsSignature = ByteArray<48>;
/// A compressed G2 point.
pub type BlsPublicKey = ByteArray<96>;
pub type Ed25519Signature = ByteArray<64>;
pub type Ed25519PublicKey = ByteArray<32>;
pub type SecretKey = ByteArray<32>;

/// The domain separation tag of drand's quicknet.
pub const BEACON_DST: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/// The claim that exactly `signers` signed `message`.
#[derive(Clone, Copy)]
pub struct AggregateClaim<'a> {
    pub message: Digest,
    pub signers: &'a SignerSet,
    pub signature: &'a BlsSignature,
}

/// Checks signatures against the keys of one network. The simulator substitutes a cheap scheme.
pub trait SignatureScheme: Send + Sync {
    /// Returns `None` if `shares` is empty or has a malformed element.
    fn aggregate_shares(&self, shares: &[BlsSignature]) -> Option<BlsSignature>;
    /// Whether all `claims` hold. One call costs less than a call for each.
    fn verify_claims(&self, claims: &[AggregateClaim]) -> bool;
    fn verify_aggregate(&self, message: &Digest, signers: &SignerSet, signature: &BlsSignature) -> bool {
        self.verify_claims(&[AggregateClaim { message: *message, signers, signature }])
    }
    fn verify_writer(&self, producer: ProducerId, message: &Digest, signature: &Ed25519Signature) -> bool;
    fn verify_operator(
        &self,
        operator: OperatorIndex,
        message: &Digest,
        signature: &Ed25519Signature,
    ) -> bool;
    /// Whether each signature is the group's on its round. One call costs less than a call for each. No `hint` changes the
    /// result, and that of [`Self::build_beacon_hint`] for the same `claims` saves time.
    fn verify_beacon_rounds(&self, claims: &[(Round, BlsSignature)], hint: &[u8]) -> bool;
    fn build_beacon_hint(&self, claims: &[(Round, BlsSignature)]) -> BeaconHint;
    fn verify_beacon_round(&self, round: Round, signature: &BlsSignature) -> bool {
        self.verify_beacon_rounds(&[(round, *signature)], &[])
    }
}

/// Holds a validator's voting key.
pub trait ShareSigner: Send + Sync {
    fn sign_share(&self, message: &Digest) -> BlsSignature;

    /// The work on `message` that is the same for every signer.
    fn build_hint(&self, _message: &Digest) -> crate::Blob {
        crate::Blob::default()
    }

    /// The result of [`Self::sign_share`], whatever the hint is, and sooner with that of [`Self::build_hint`].
    fn sign_with_hint(&self, message: &Digest, _hint: &[u8]) -> BlsSignature {
        self.sign_share(message)
    }
}

/// Holds a writer's or an operator's key.
pub struct Ed25519Signer(SigningKey);

impl Ed25519Signer {
    pub fn new(secret_key: &SecretKey) -> Self {
        Self(SigningKey::from_bytes(&secret_key.0))
    }

    pub fn derive_public_key(&self) -> Ed25519PublicKey {
        ByteArray(self.0.verifying_key().to_bytes())
    }

    pub fn sign_digest(&self, message: &Digest) -> Ed25519Signature {
        ByteArray(self.0.sign(&message.0).to_bytes())
    }
}

fn verify_ed25519(key: Option<&VerifyingKey>, message: &Digest, signature: &Ed25519Signature) -> bool {
    let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
    key.is_some_and(|key| key.verify_strict(&message.0, &signature).is_ok())
}

/// The decoded public keys of a genesis.
pub struct GenesisKeys {
    validators: VotingKeys,
    writers: Vec<VerifyingKey>,
    operators: Vec<VerifyingKey>,
    beacon: min_sig::PublicKey,
    /// `None` if `beacon` is not a valid key.
    prepared_beacon: OnceLock<Option<PreparedKey>>,
}

impl GenesisKeys {
    pub fn new(genesis: &Genesis) -> Result<Self, GenesisError> {
        let decode_ed25519 = |key: &Ed25519PublicKey| {
            let decoded = VerifyingKey::from_bytes(&key.0).ok().filter(|decoded| !decoded.is_weak());
            decoded.ok_or_else(|| GenesisError::MalformedKey(key.to_string()))
        };
        let Genesis { writers, operators, .. } = genesis;
        Ok(Self {
            validators: VotingKeys::new(genesis)?,
            writers: writers
                .iter()
                .map(|entry| decode_ed25519(&entry.signing_key))
                .collect::<Result<_, _>>()?,
            operators: operators
                .iter()
                .map(|entry| decode_ed25519(&entry.signing_key))
                .collect::<Result<_, _>>()?,
            beacon: decode_key(&genesis.beacon_public_key)?,
            prepared_beacon: OnceLock::new(),
        })
    }

    /// Computes outside the lock, or a voting thread could wait for a thread that gets only idle CPU time.
    fn prepare_beacon_key(&self) -> Option<&PreparedKey> {
        if self.prepared_beacon.get().is_none() {
            _ = self
                .prepared_beacon
                .set(self.beacon.validate().ok().map(|()| PreparedKey::new(self.beacon.into())));
        }
        self.prepared_beacon.get()?.as_ref()
    }
}

impl SignatureScheme for GenesisKeys {
    fn aggregate_shares(&self, shares: &[BlsSignature]) -> Option<BlsSignature> {
        self.validators.aggregate_shares(shares)
    }

    fn verify_claims(&self, claims: &[AggregateClaim]) -> bool {
        thread_local! {
            /// A commit proof's first certificate is usually the previous proof's second.
            static LAST_VALID: Cell<Digest> = const { Cell::new(ByteArray([0; 32])) };
        }
        // The message includes the network id, which determines the keys.
        let hash_claim =
            |claim: &AggregateClaim| hash_parts(&[&claim.message.0, &claim.signature.0, &claim.signers.0]);
        let claims: Vec<_> =
            claims.iter().copied().filter(|claim| hash_claim(claim) != LAST_VALID.get()).collect();
        let Some(last_claim) = claims.last() else { return true };
        let is_valid = self.validators.verify_claims(&claims);
        if is_valid {
            LAST_VALID.set(hash_claim(last_claim));
        }
        is_valid
    }

    fn verify_writer(&self, producer: ProducerId, message: &Digest, signature: &Ed25519Signature) -> bool {
        verify_ed25519(self.writers.get(producer.to_usize()), message, signature)
    }

    fn verify_operator(
        &self,
        operator: OperatorIndex,
        message: &Digest,
        signature: &Ed25519Signature,
    ) -> bool {
        verify_ed25519(self.operators.get(operator.to_usize()), message, signature)
    }

    fn verify_beacon_rounds(&self, claims: &[(Round, BlsSignature)], hint: &[u8]) -> bool {
        self.prepare_beacon_key()
            .is_some_and(|key| verify_signatures(key, &hash_claims(claims), BEACON_DST, hint))
    }

    fn build_beacon_hint(&self, claims: &[(Round, BlsSignature)]) -> BeaconHint {
        let hint =
            self.prepare_beacon_key().and_then(|key| build_hint(key, &hash_claims(claims), BEACON_DST));
        BeaconHint(hint.unwrap_or_default())
    }
}

fn hash_claims(claims: &[(Round, BlsSignature)]) -> Vec<(Digest, BlsSignature)> {
    claims.iter().map(|&(round, signature)| (crate::hash_round(round), signature)).collect()
}
