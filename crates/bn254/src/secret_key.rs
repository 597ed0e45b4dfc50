//! Signing.

use std::sync::LazyLock;

use ark_bn254::{Fr, g1};
use ark_ec::PrimeGroup;
use ark_ec::scalar_mul::BatchMulPreprocessing;
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ff::{AdditiveGroup, Field, PrimeField};

use crate::curve::{G1Affine, G2Projective};
use crate::hashing::HashedMessage;
#[cfg(target_arch = "x86_64")]
use crate::hint::{decode_hint, encode_hint};
use crate::multiplication::RecodedScalar;
use crate::{PublicKey, Signature};
#[cfg(target_arch = "x86_64")]
use wildgate_limbs::VectorUnit;

/// The table is sized for a genesis of this many validators, whose keys every launch derives on one thread.
const EXPECTED_KEY_COUNT: usize = 100;
static GENERATOR_TABLE: LazyLock<BatchMulPreprocessing<G2Projective>> =
    LazyLock::new(|| BatchMulPreprocessing::new(G2Projective::generator(), EXPECTED_KEY_COUNT));

/// For [`SigningKey::sign_with_hint`]: about 512 bytes. Empty if this CPU has no use for it.
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn build_signing_hint(message: &[u8], dst: &[u8]) -> Vec<u8> {
    #[cfg(target_arch = "x86_64")]
    if VectorUnit::detect_support().is_some() {
        return encode_hint(message, dst);
    }
    Vec::new()
}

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

    /// The result of [`Self::sign_message`], whatever `hint` is. A valid one saves two fifths of the time, and an invalid
    /// one can add a half.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    pub fn sign_with_hint(&self, message: &[u8], dst: &[u8], hint: &[u8]) -> Signature {
        #[cfg(target_arch = "x86_64")]
        if let Some(signature) = self.try_hint(message, dst, hint) {
            return signature;
        }
        self.sign_message(message, dst)
    }

    #[cfg(target_arch = "x86_64")]
    pub(crate) fn try_hint(&self, message: &[u8], dst: &[u8], hint: &[u8]) -> Option<Signature> {
        let unit = VectorUnit::detect_support()?;
        crate::vector::multiply_from_multiples(
            unit,
            self.digits.get_digits(),
            &decode_hint(message, dst, hint)?,
        )
        .map(Signature)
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
