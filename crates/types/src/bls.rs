//! BLS12-381 signing and verification, for the beacon and for the votes of format version 1.
//! `journal/certificate-cost.md` has the gain of each step.

use std::cell::RefCell;

use blst::{MultiPoint, blst_fp12, blst_p1_affine, blst_p2_affine, min_sig};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::prime::PrimeCurveAffine;
use group::{Curve, Group};

use crate::{
    BlsPublicKey, BlsSignature, ByteArray, Digest, GenesisError, SecretKey, SignerSet, encode_value,
    hash_parts,
};
use wildgate_bls12::PreparedKey;

/// A validator verifies a certificate over the message that it signed last, and a leader's search
/// for invalid shares verifies one message many times, so the last result is kept.
fn hash_to_curve(message: &[u8], dst: &[u8]) -> G1Affine {
    thread_local! {
        static LAST_RESULT: RefCell<Option<([Vec<u8>; 2], G1Affine)>> = const { RefCell::new(None) };
    }
    LAST_RESULT.with_borrow_mut(|result| {
        result.take_if(|(input, _)| *input != [message, dst]);
        let compute_result =
            || ([message.into(), dst.into()], G1Projective::hash_to_curve(message, dst, &[]).to_affine());
        result.get_or_insert_with(compute_result).1
    })
}

pub struct BlsSigner(Scalar);

impl BlsSigner {
    /// Returns `None` unless `secret_key` is a non-zero big-endian scalar.
    pub fn new(secret_key: &SecretKey) -> Option<Self> {
        Scalar::from_bytes_be(&secret_key.0).into_option().filter(|scalar| *scalar != Scalar::ZERO).map(Self)
    }

    pub fn derive_public_key(&self) -> BlsPublicKey {
        ByteArray((G2Projective::generator() * self.0).to_compressed())
    }

    pub fn sign_message(&self, message: &[u8], dst: &[u8]) -> BlsSignature {
        ByteArray((hash_to_curve(message, dst) * self.0).to_compressed())
    }
}

/// Verifies one signature, with subgroup and identity checks on the key and on the signature.
pub(crate) fn verify_bls(
    public_key: &BlsPublicKey,
    message: &[u8],
    dst: &[u8],
    signature: &BlsSignature,
) -> bool {
    min_sig::PublicKey::key_validate(&public_key.0)
        .is_ok_and(|key| verify_pairing(&key, message, dst, signature))
}

/// Checks `e(H(message), key) * e(signature, -generator) = 1`. One loop over both pairs shares its
/// squarings, which `blst`'s own `verify` does not. `key` must be in the subgroup.
pub(crate) fn verify_pairing(
    key: &min_sig::PublicKey,
    message: &[u8],
    dst: &[u8],
    signature: &BlsSignature,
) -> bool {
    let key = blst_p2_affine::from(*key);
    let Some(signature) = decode_signature(signature) else { return false };
    let g1_points = [*hash_to_curve(message, dst).as_ref(), signature];
    let g2_points = [key, *(-G2Affine::generator()).as_ref()];
    // The default point is the identity, and the default field element is 1.
    key != blst_p2_affine::default()
        && blst_fp12::miller_loop_n(&g2_points, &g1_points).final_exp() == blst_fp12::default()
}

/// Whether each signature is that of `key` on its digest, with one pairing check on a linear combination. The
/// 128-bit coefficients are a hash of all claims, so errors cannot cancel and every verifier gets the same result.
pub(crate) fn verify_signatures(key: &PreparedKey, claims: &[(Digest, BlsSignature)], dst: &[u8]) -> bool {
    const COEFFICIENT_BYTES: usize = 16;
    let signatures: Option<Vec<_>> =
        claims.iter().map(|(_, signature)| decode_signature(signature)).collect();
    let Some(signatures) = signatures else { return false };
    let hashes: Vec<_> = claims.iter().map(|(message, _)| *hash_to_curve(&message.0, dst).as_ref()).collect();
    if claims.len() <= 1 {
        return hashes.into_iter().zip(signatures).all(|points| key.verify_points(points.into()));
    }
    let seed = hash_parts(&[&encode_value(&claims)]);
    let coefficients: Vec<_> = (0..claims.len() as u64)
        .flat_map(|index| hash_parts(&[&seed.0, &index.to_be_bytes()]).0.into_iter().take(COEFFICIENT_BYTES))
        .collect();
    let combine_points = |points: Vec<blst_p1_affine>| {
        let mut sum = G1Projective::identity();
        *sum.as_mut() = points.mult(&coefficients, 8 * COEFFICIENT_BYTES);
        *sum.to_affine().as_ref()
    };
    key.verify_points([hashes, signatures].map(combine_points))
}

/// Returns `None` unless `signature` is a point of the subgroup other than the identity.
fn decode_signature(signature: &BlsSignature) -> Option<blst_p1_affine> {
    min_sig::Signature::sig_validate(&signature.0, true).ok().map(blst_p1_affine::from)
}

/// Returns `None` if `shares` is empty or has a malformed element.
pub(crate) fn aggregate_shares(shares: &[BlsSignature]) -> Option<BlsSignature> {
    let shares: Vec<&[u8]> = shares.iter().map(|share| &share.0[..]).collect();
    let aggregate = min_sig::AggregateSignature::aggregate_serialized(&shares, false).ok()?;
    Some(ByteArray(aggregate.to_signature().compress()))
}

pub(crate) fn decode_key(key: &BlsPublicKey) -> Result<min_sig::PublicKey, GenesisError> {
    min_sig::PublicKey::uncompress(&key.0).map_err(|_| GenesisError::MalformedKey(key.to_string()))
}

/// The validators' public keys, with their sum.
pub(crate) struct BlsKeySet {
    keys: Vec<min_sig::PublicKey>,
    total: Option<min_sig::AggregatePublicKey>,
}

fn add_keys(keys: &[min_sig::PublicKey]) -> Option<min_sig::AggregatePublicKey> {
    (!keys.is_empty()).then(|| keys.add())
}

impl BlsKeySet {
    pub fn new(keys: Vec<min_sig::PublicKey>) -> Self {
        Self { total: add_keys(&keys), keys }
    }

    /// Returns `None` if `signers` is empty. For a majority it
    /// subtracts the absent keys from the total, which is fewer additions.
    pub fn sum_keys(&self, signers: &SignerSet) -> Option<min_sig::PublicKey> {
        let is_signer = |&(index, _): &(usize, _)| signers.contains(crate::ValidatorIndex(index as u16));
        let select_keys = |is_present: bool| -> Vec<_> {
            self.keys
                .iter()
                .enumerate()
                .filter(|entry| is_signer(entry) == is_present)
                .map(|(_, key)| *key)
                .collect()
        };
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
