//! Hashes a public message to G1, by trying counters until one gives the `x` of a point.

use ark_ec::short_weierstrass::SWCurveConfig;
use ark_ff::Field;
use sha2::{Digest, Sha256};

use crate::curve::{G1Affine, G1Config};
use crate::encoding::decode_element;
use crate::field::{Fq, compute_inverse_root, is_square};

/// `x^3 + 3`.
pub fn evaluate_curve(x: Fq) -> Fq {
    G1Config::add_b(x.square() * x)
}

/// The hashes of `message` with each counter that are below the modulus.
pub fn list_candidates(message: &[u8], dst: &[u8]) -> impl Iterator<Item = Fq> + use<> {
    let prefix = Sha256::new().chain_update((dst.len() as u32).to_be_bytes()).chain_update(dst);
    let prefix = prefix.chain_update(message);
    (0..u32::MAX).filter_map(move |counter| {
        let mut bytes = prefix.clone().chain_update(counter.to_be_bytes()).finalize();
        bytes[0] &= 0x3f;
        decode_element(&bytes)
    })
}

/// A hashed message, before the square root that a signer does not need. `y` is the root that is itself a square.
pub struct HashedMessage {
    pub x: Fq,
    pub y_squared: Fq,
}

impl HashedMessage {
    /// Each counter succeeds with probability 0.38, so a message that takes 200 of them costs `2^137` hashes to find.
    pub fn new(message: &[u8], dst: &[u8]) -> Self {
        let mut candidates = list_candidates(message, dst).map(|x| Self { x, y_squared: evaluate_curve(x) });
        candidates.find(|hashed| is_square(hashed.y_squared)).expect("one of 2^32 counters gives a point")
    }

    pub fn compute_point(&self) -> G1Affine {
        G1Affine::new_unchecked(self.x, self.y_squared * compute_inverse_root(self.y_squared))
    }
}
