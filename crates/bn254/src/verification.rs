//! Sums of keys, and one pairing check for any number of signatures.

use std::sync::Mutex;

use ark_bn254::Fr;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{Field, Zero};
use sha2::{Digest, Sha256};

use crate::curve::{Fq12, G1Projective, G2Affine, G2Projective};
use crate::hashing::HashedMessage;
use crate::multiplication::RecodedScalar;
use crate::pairing::compute_portable_pairings;
use crate::{PublicKey, Signature};

/// The sum of some of a committee's keys.
#[derive(Clone)]
struct SubsetSum {
    /// By key.
    is_included: Vec<bool>,
    sum: G2Projective,
}

/// A committee's keys.
pub struct KeySet {
    keys: Vec<PublicKey>,
    /// Of no key, and of all.
    fixed_sums: [SubsetSum; 2],
    /// The last sum of a majority. Consecutive certificates have nearly the same signers.
    last_sum: Mutex<SubsetSum>,
}

impl KeySet {
    pub fn new(keys: Vec<PublicKey>) -> Self {
        let fixed_sums = [(false, G2Projective::zero()), (true, keys.iter().map(|key| key.0).sum())]
            .map(|(is_included, sum)| SubsetSum { is_included: vec![is_included; keys.len()], sum });
        Self { last_sum: Mutex::new(fixed_sums[1].clone()), fixed_sums, keys }
    }

    /// `None` if the sum is the identity. It starts from the known sum that differs in the fewest keys.
    pub fn sum_keys(&self, is_signer: impl Fn(usize) -> bool) -> Option<PublicKey> {
        let is_included: Vec<_> = (0..self.keys.len()).map(is_signer).collect();
        let count_changes = |start: &&SubsetSum| {
            start.is_included.iter().zip(&is_included).filter(|(old, new)| old != new).count()
        };
        // No thread waits for another, which may have a lower priority.
        let mut last_sum = self.last_sum.try_lock().ok();
        let start = self.fixed_sums.iter().chain(last_sum.as_deref()).min_by_key(count_changes)?;
        let mut sum = start.sum;
        for ((key, old), new) in self.keys.iter().zip(&start.is_included).zip(&is_included) {
            if old != new {
                sum += if *new { key.0 } else { -key.0 };
            }
        }
        if let Some(last_sum) = &mut last_sum
            && 2 * count_changes(&&self.fixed_sums[0]) > self.keys.len()
        {
            **last_sum = SubsetSum { is_included, sum };
        }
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
    if let Some(unit) = wildgate_limbs::VectorUnit::detect_support() {
        return crate::vector::compute_pairings(unit, &pairs) == Some(Fq12::ONE);
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(unit) = crate::avx2::Avx2Unit::detect_support() {
        return unit.compute_pairings(&pairs) == Some(Fq12::ONE);
    }
    compute_portable_pairings(&pairs) == Some(Fq12::ONE)
}

/// Distinct pairs of 64-bit halves are distinct scalars, since the lattice of `LAMBDA` has no vector below `2^126`.
fn derive_coefficient(transcript: &Sha256, index: usize) -> RecodedScalar {
    let digest = transcript.clone().chain_update((index as u64).to_be_bytes()).finalize();
    let (words, _) = digest.as_chunks();
    RecodedScalar::from_halves([words[0], words[1]].map(|word| (true, Fr::from(u64::from_be_bytes(word)))))
}
