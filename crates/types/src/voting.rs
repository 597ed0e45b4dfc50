//! Validators' votes and timeouts: BLS12-381 with signatures in G2 and keys in G1.

use std::cell::RefCell;

use blst::{MultiPoint, blst_fp12, blst_p1_affine, blst_p2_affine, min_pk};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::prime::PrimeCurveAffine;
use group::{Curve, Group};

use crate::{ByteArray, Digest, GenesisError, SecretKey, ShareSigner, SignerSet, ValidatorIndex};

/// A compressed G2 point.
pub type VoteSignature = ByteArray<96>;
/// A compressed G1 point.
pub type VotingKey = ByteArray<48>;

const VALIDATOR_DST: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DST: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

/// A validator verifies a certificate over the message that it signed last, and a leader's search
/// for invalid shares verifies one message many times, so the last result is kept.
fn hash_to_curve(message: &[u8], dst: &[u8]) -> G2Affine {
    thread_local! {
        static LAST_RESULT: RefCell<Option<([Vec<u8>; 2], G2Affine)>> = const { RefCell::new(None) };
    }
    LAST_RESULT.with_borrow_mut(|result| {
        result.take_if(|(input, _)| *input != [message, dst]);
        let compute_result =
            || ([message.into(), dst.into()], G2Projective::hash_to_curve(message, dst, &[]).to_affine());
        result.get_or_insert_with(compute_result).1
    })
}

pub struct VoteSigner(Scalar);

impl VoteSigner {
    /// Returns `None` unless `secret_key` is a non-zero big-endian scalar.
    pub fn new(secret_key: &SecretKey) -> Option<Self> {
        Scalar::from_bytes_be(&secret_key.0).into_option().filter(|scalar| *scalar != Scalar::ZERO).map(Self)
    }

    pub fn derive_public_key(&self) -> VotingKey {
        ByteArray((G1Projective::generator() * self.0).to_compressed())
    }

    pub fn prove_possession(&self) -> VoteSignature {
        self.sign_message(&self.derive_public_key().0, POSSESSION_DST)
    }

    fn sign_message(&self, message: &[u8], dst: &[u8]) -> VoteSignature {
        ByteArray((hash_to_curve(message, dst) * self.0).to_compressed())
    }
}

impl ShareSigner for VoteSigner {
    fn sign_share(&self, message: &Digest) -> VoteSignature {
        self.sign_message(&message.0, VALIDATOR_DST)
    }
}

pub(crate) fn verify_possession(voting_key: &VotingKey, proof: &VoteSignature) -> bool {
    min_pk::PublicKey::key_validate(&voting_key.0)
        .is_ok_and(|key| verify_pairing(&key, &voting_key.0, POSSESSION_DST, proof))
}

pub(crate) fn aggregate_votes(shares: &[VoteSignature]) -> Option<VoteSignature> {
    let shares: Vec<&[u8]> = shares.iter().map(|share| &share.0[..]).collect();
    let aggregate = min_pk::AggregateSignature::aggregate_serialized(&shares, false).ok()?;
    Some(ByteArray(aggregate.to_signature().compress()))
}

/// Checks `e(key, H(message)) * e(-generator, signature) = 1` in one Miller loop.
fn verify_pairing(key: &min_pk::PublicKey, message: &[u8], dst: &[u8], signature: &VoteSignature) -> bool {
    let key = blst_p1_affine::from(*key);
    let Ok(signature) = min_pk::Signature::sig_validate(&signature.0, true) else { return false };
    let g1_points = [key, *(-G1Affine::generator()).as_ref()];
    let g2_points = [*hash_to_curve(message, dst).as_ref(), blst_p2_affine::from(signature)];
    // The default point is the identity, and the default field element is 1.
    key != blst_p1_affine::default()
        && blst_fp12::miller_loop_n(&g2_points, &g1_points).final_exp() == blst_fp12::default()
}

/// The validators' public keys, with their sum.
pub(crate) struct VotingKeys {
    keys: Vec<min_pk::PublicKey>,
    total: Option<min_pk::AggregatePublicKey>,
}

fn add_keys(keys: &[min_pk::PublicKey]) -> Option<min_pk::AggregatePublicKey> {
    (!keys.is_empty()).then(|| keys.add())
}

impl VotingKeys {
    pub fn new<'a>(keys: impl Iterator<Item = &'a VotingKey>) -> Result<Self, GenesisError> {
        let decode_key = |key: &VotingKey| {
            min_pk::PublicKey::uncompress(&key.0).map_err(|_| GenesisError::MalformedKey(key.to_string()))
        };
        let keys = keys.map(decode_key).collect::<Result<Vec<_>, _>>()?;
        Ok(Self { total: add_keys(&keys), keys })
    }

    pub fn verify_aggregate(&self, message: &Digest, signers: &SignerSet, signature: &VoteSignature) -> bool {
        self.sum_keys(signers).is_some_and(|key| verify_pairing(&key, &message.0, VALIDATOR_DST, signature))
    }

    /// Returns `None` if `signers` is empty or names an unknown validator. For a majority it
    /// subtracts the absent keys from the total, which is fewer additions.
    fn sum_keys(&self, signers: &SignerSet) -> Option<min_pk::PublicKey> {
        let select_keys = |is_present: bool| -> Vec<_> {
            let entries = (0..).map(ValidatorIndex).zip(&self.keys);
            entries.filter(|(index, _)| signers.contains(*index) == is_present).map(|(_, key)| *key).collect()
        };
        if signers.iter().any(|signer| signer.to_usize() >= self.keys.len()) {
            return None;
        }
        if 2 * signers.count_signers() <= self.keys.len() {
            return add_keys(&select_keys(true)).map(|sum| sum.to_public_key());
        }
        let mut sum = self.total?;
        if let Some(absent_sum) = add_keys(&select_keys(false)) {
            sum.sub_aggregate(&absent_sum);
        }
        Some(sum.to_public_key())
    }
}
