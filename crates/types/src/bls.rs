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
use wildgate_bls12::{PreparedKey, WITNESS_BYTES, Witness};

/// RFC 9380's `h_eff`: its product with any point of the curve is in the subgroup.
const EFFECTIVE_COFACTOR: u64 = 0xd201_0000_0001_0001;
/// An uncompressed point.
const QUOTIENT_BYTES: usize = 96;
pub(crate) const MAX_HINT_BYTES: usize =
    WITNESS_BYTES + crate::limits::MAX_BATCH_BEACON_ENTRY_COUNT * QUOTIENT_BYTES;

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

/// Whether each signature is that of `key` on its digest. No `hint` changes the result, and that of [`build_hint`] saves
/// the final exponentiation, and half of each signature's decoding.
pub(crate) fn verify_signatures(
    key: &PreparedKey,
    claims: &[(Digest, BlsSignature)],
    dst: &[u8],
    hint: &[u8],
) -> bool {
    let (witness, quotients) = hint.split_first_chunk().unzip();
    let mut quotients = quotients.unwrap_or_default().as_chunks().0.iter();
    let decode_claim = |(_, signature): &(_, BlsSignature)| {
        quotients
            .next()
            .and_then(|quotient| decode_quotient(signature, quotient))
            .or_else(|| decode_signature(signature))
    };
    let Some(signatures) = claims.iter().map(decode_claim).collect() else { return false };
    claims.is_empty()
        || key.verify_points(combine_claims(claims, signatures, dst), witness.and_then(Witness::from_bytes))
}

/// The pairing's witness, and then each signature divided by the effective cofactor. `None` if a signature is malformed.
pub(crate) fn build_hint(
    key: &PreparedKey,
    claims: &[(Digest, BlsSignature)],
    dst: &[u8],
) -> Option<Vec<u8>> {
    claims.first()?;
    let signatures: Vec<_> =
        claims.iter().map(|(_, signature)| decode_signature(signature)).collect::<Option<_>>()?;
    let mut hint = key.compute_witness(combine_claims(claims, signatures.clone(), dst)).to_bytes();
    let inverse = Scalar::from(EFFECTIVE_COFACTOR).invert().expect("the cofactor is not 0");
    for signature in signatures {
        let mut point = G1Affine::identity();
        *point.as_mut() = signature;
        hint.extend((point * inverse).to_uncompressed());
    }
    Some(hint)
}

/// The hash and the signature of a linear combination of `claims`, which must not be empty. The 128-bit coefficients are a
/// hash of all claims, so errors cannot cancel and every verifier gets the same result.
fn combine_claims(
    claims: &[(Digest, BlsSignature)],
    signatures: Vec<blst_p1_affine>,
    dst: &[u8],
) -> [blst_p1_affine; 2] {
    const COEFFICIENT_BYTES: usize = 16;
    let hashes: Vec<_> = claims.iter().map(|(message, _)| *hash_to_curve(&message.0, dst).as_ref()).collect();
    if claims.len() == 1 {
        return [hashes[0], signatures[0]];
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
    [hashes, signatures].map(combine_points)
}

/// The result of [`decode_signature`] if `signature` is `EFFECTIVE_COFACTOR` times the point `quotient`, and otherwise `None`.
fn decode_quotient(signature: &BlsSignature, quotient: &[u8; QUOTIENT_BYTES]) -> Option<blst_p1_affine> {
    let quotient = G1Affine::from_uncompressed_unchecked(quotient).into_option()?;
    let add_bit = |sum: G1Projective, index| {
        if EFFECTIVE_COFACTOR >> index & 1 == 1u64 { sum.double() + quotient } else { sum.double() }
    };
    let point = (0..u64::BITS).rev().fold(G1Projective::identity(), add_bit).to_affine();
    let is_valid =
        bool::from(quotient.is_on_curve() & !point.is_identity()) && point.to_compressed() == signature.0;
    is_valid.then(|| *point.as_ref())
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const DST: &[u8] = b"test";

    fn create_claims(seed: u8, claim_count: u8) -> (PreparedKey, Vec<(Digest, BlsSignature)>) {
        let signer = BlsSigner::new(&ByteArray([seed % 64 + 1; 32])).unwrap();
        let key = PreparedKey::new(decode_key(&signer.derive_public_key()).unwrap().into());
        let messages = (0..claim_count).map(|index| hash_parts(&[&[seed, index]]));
        (key, messages.map(|message| (message, signer.sign_message(&message.0, DST))).collect())
    }

    /// A point of the curve whose order divides the cofactor, and which no pairing detects.
    fn create_torsion_point(seed: u8) -> G1Projective {
        let decode_point = |index| {
            let mut bytes = [0; 48];
            (bytes[0], bytes[46], bytes[47]) = (0x80, seed, index);
            G1Affine::from_compressed_unchecked(&bytes).into_option()
        };
        let point = (1..).find_map(decode_point).unwrap();
        // The scalar multiplication of `blst` is correct only in the subgroup.
        let bits = (-Scalar::ONE)
            .to_bytes_be()
            .into_iter()
            .flat_map(|byte| (0..8).rev().map(move |index| byte >> index & 1));
        bits.fold(
            G1Projective::identity(),
            |sum, bit| if bit == 1 { sum.double() + point } else { sum.double() },
        ) + point
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        #[test]
        fn no_hint_changes_the_result(seed: u8, claim_count in 1..4u8, index: prop::sample::Index, mask in 1..=u8::MAX) {
            let (key, claims) = create_claims(seed, claim_count);
            let hint = build_hint(&key, &claims, DST).unwrap();
            let mut damaged_hint = hint.clone();
            *index.get_mut(&mut damaged_hint) ^= mask;
            let mut false_claims = claims.clone();
            index.get_mut(&mut false_claims).1 = create_claims(seed ^ 1, 1).1[0].1;
            let false_hint = build_hint(&key, &false_claims, DST).unwrap();
            for hint in [&hint[..], &hint[..index.index(hint.len())], &damaged_hint, &false_hint, &vec![0; hint.len()]] {
                prop_assert_eq!([&claims, &false_claims].map(|claims| verify_signatures(&key, claims, DST, hint)), [true, false]);
            }
        }

        #[test]
        fn a_quotient_proves_only_a_signature_in_the_subgroup(seed: u8) {
            let (key, claims) = create_claims(seed, 1);
            let (hint, (message, signature)) = (build_hint(&key, &claims, DST).unwrap(), claims[0]);
            let (witness, quotient) = hint.split_last_chunk().unwrap();
            prop_assert_eq!(decode_quotient(&signature, quotient), Some(decode_signature(&signature).unwrap()));
            let torsion = create_torsion_point(seed);
            let shifted = ByteArray((torsion + G1Affine::from_compressed(&signature.0).unwrap()).to_compressed());
            let shifted_quotient = (torsion + G1Affine::from_uncompressed(quotient).unwrap()).to_uncompressed();
            prop_assert!(decode_quotient(&signature, &shifted_quotient).is_some() && shifted != signature);
            for quotient in [quotient, &shifted_quotient] {
                prop_assert!(!verify_signatures(&key, &[(message, shifted)], DST, &[witness, quotient].concat()));
            }
            let identity = ByteArray(G1Affine::identity().to_compressed());
            prop_assert_eq!(decode_quotient(&identity, &torsion.to_uncompressed()), None);
        }
    }
}
