//! BLS12-381 signing and verification for the beacon.

use blst::{blst_fp12, blst_p1_affine, blst_p2_affine, min_sig};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::Field;
use group::prime::PrimeCurveAffine;
use group::{Curve, Group};

use crate::{BlsPublicKey, BlsSignature, ByteArray, SecretKey};

fn hash_to_curve(message: &[u8], dst: &[u8]) -> G1Affine {
    G1Projective::hash_to_curve(message, dst, &[]).to_affine()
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
pub fn verify_bls(public_key: &BlsPublicKey, message: &[u8], dst: &[u8], signature: &BlsSignature) -> bool {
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
    let Ok(signature) = min_sig::Signature::sig_validate(&signature.0, true) else { return false };
    let g1_points = [*hash_to_curve(message, dst).as_ref(), blst_p1_affine::from(signature)];
    let g2_points = [key, *(-G2Affine::generator()).as_ref()];
    // The default point is the identity, and the default field element is 1.
    key != blst_p2_affine::default()
        && blst_fp12::miller_loop_n(&g2_points, &g1_points).final_exp() == blst_fp12::default()
}
