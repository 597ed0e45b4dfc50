//! Signing.

use std::sync::LazyLock;

use ark_bn254::{Fr, g1};
use ark_ec::PrimeGroup;
use ark_ec::scalar_mul::BatchMulPreprocessing;
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ff::{AdditiveGroup, Field, PrimeField};

use crate::curve::{G1Affine, G2Projective};
use crate::hashing::HashedMessage;
use crate::multiplication::RecodedScalar;
use crate::{PublicKey, Signature};

/// The table is sized for a genesis of this many validators, whose keys every launch derives on one thread.
const EXPECTED_KEY_COUNT: usize = 100;
static GENERATOR_TABLE: LazyLock<BatchMulPreprocessing<G2Projective>> =
    LazyLock::new(|| BatchMulPreprocessing::new(G2Projective::generator(), EXPECTED_KEY_COUNT));

pub struct SigningKey {
    scalar: Fr,
    digits: RecodedScalar,
}

impl SigningKey {
    /// Reduces the big-endian number in `bytes` by the group order; `None` if that gives 0.
    pub fn decode_bytes(bytes: &[u8; 32]) -> Option<Self> {
        let scalar = Some(Fr::from_be_bytes_mod_order(bytes)).filter(|scalar| *scalar != Fr::ZERO)?;
        Some(Self {
            scalar,
            digits: RecodedScalar::from_halves(g1::Config::scalar_decomposition(scalar).into()),
        })
    }

    pub fn derive_public_key(&self) -> PublicKey {
        PublicKey(GENERATOR_TABLE.batch_mul(&[self.scalar])[0])
    }

    /// Multiplies the image of the hashed point `(x, y)` under the scaling by `y`, which needs only `y^2`. One
    /// factor then undoes that scaling and the product's `z`.
    pub fn sign_message(&self, message: &[u8], dst: &[u8]) -> Signature {
        let HashedMessage { x, y_squared } = HashedMessage::new(message, dst);
        let image = G1Affine::new_unchecked(x * y_squared, y_squared.square());
        let (product, inverse) = self.digits.multiply_and_invert(image, y_squared);
        let square = inverse.square();
        Signature(G1Affine::new_unchecked(product.x * square, product.y * square * inverse))
    }
}
