//! Sums of keys, and one pairing check for any number of signatures.

use std::sync::LazyLock;

use ark_bn254::Fr;
use ark_ec::pairing::Pairing;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{Field, Zero};
use sha2::{Digest, Sha256};

use crate::curve::{Bn254, Fq12, G1Affine, G1Projective, G2Affine, G2Prepared, G2Projective};
use crate::hashing::HashedMessage;
use crate::multiplication::RecodedScalar;
use crate::{PublicKey, Signature};

/// A committee's keys, with their sum.
pub struct KeySet {
    keys: Vec<PublicKey>,
    total: G2Projective,
}

impl KeySet {
    pub fn new(keys: Vec<PublicKey>) -> Self {
        Self { total: keys.iter().map(|key| key.0).sum(), keys }
    }

    /// `None` if the sum is the identity. For a majority it subtracts the other keys from the total.
    pub fn sum_keys(&self, is_signer: impl Fn(usize) -> bool) -> Option<PublicKey> {
        let is_majority =
            2 * (0..self.keys.len()).filter(|&index| is_signer(index)).count() > self.keys.len();
        let minority = self.keys.iter().enumerate().filter(|&(index, _)| is_signer(index) != is_majority);
        let sum: G2Projective = minority.map(|(_, key)| key.0).sum();
        let sum = if is_majority { self.total - sum } else { sum };
        (!sum.is_zero()).then(|| PublicKey(sum.into_affine()))
    }
}

/// The claim that `key`, which must be in G2, signed `message`.
pub struct Statement<'a> {
    pub key: PublicKey,
    pub message: &'a [u8],
    pub signature: Signature,
}

/// Whether every statement holds. Those after the first are weighted by 128-bit coefficients that are hashed from
/// all of them, so invalid signatures cannot be chosen to cancel.
pub fn verify_statements(statements: &[Statement], dst: &[u8]) -> bool {
    let mut transcript = Sha256::new_with_prefix(dst);
    for Statement { key, message, signature } in statements {
        transcript.update(key.encode_bytes());
        transcript.update(Sha256::digest(message));
        transcript.update(signature.encode_bytes());
    }
    let (mut keys, mut hashes, mut signature_sum) = (Vec::new(), Vec::new(), G1Projective::zero());
    for (index, Statement { key, message, signature }) in statements.iter().enumerate() {
        let points = [HashedMessage::new(message, dst).compute_point(), signature.0];
        let [hash, signature] = if index == 0 {
            points.map(G1Projective::from)
        } else {
            let coefficient = derive_coefficient(&transcript, index);
            points.map(|point| coefficient.multiply_point(point))
        };
        signature_sum += signature;
        // Two certificates with the same signers share a Miller loop.
        match hashes.last_mut().filter(|_| keys.last() == Some(&key.0)) {
            Some(previous_hash) => *previous_hash += hash,
            None => {
                keys.push(key.0);
                hashes.push(hash);
            }
        }
    }
    hashes.push(signature_sum);
    keys.push(-G2Affine::generator());
    let pairs: Vec<_> = G1Projective::normalize_batch(&hashes)
        .into_iter()
        .zip(keys)
        .filter(|(point, _)| !point.is_zero())
        .collect();
    #[cfg(target_arch = "x86_64")]
    if let Some(unit) = crate::vector::VectorUnit::detect_support() {
        return unit.compute_pairings(&pairs) == Some(Fq12::ONE);
    }
    compute_portable_pairings(&pairs) == Some(Fq12::ONE)
}

/// The product of the pairings.
pub(crate) fn compute_portable_pairings(pairs: &[(G1Affine, G2Affine)]) -> Option<Fq12> {
    static NEGATED_GENERATOR_LINES: LazyLock<G2Prepared> = LazyLock::new(|| (-G2Affine::generator()).into());
    let prepare_lines = |key| {
        if key == -G2Affine::generator() { NEGATED_GENERATOR_LINES.clone() } else { G2Prepared::from(key) }
    };
    let product = Bn254::multi_miller_loop(
        pairs.iter().map(|pair| pair.0),
        pairs.iter().map(|pair| prepare_lines(pair.1)),
    );
    Some(Bn254::final_exponentiation(product)?.0)
}

/// Distinct pairs of 64-bit halves are distinct scalars, since the lattice of `LAMBDA` has no vector below `2^126`.
fn derive_coefficient(transcript: &Sha256, index: usize) -> RecodedScalar {
    let digest = transcript.clone().chain_update((index as u64).to_be_bytes()).finalize();
    let (words, _) = digest.as_chunks();
    RecodedScalar::from_halves([words[0], words[1]].map(|word| (true, Fr::from(u64::from_be_bytes(word)))))
}
