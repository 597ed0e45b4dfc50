//! Signing.

use std::sync::LazyLock;

use ark_bn254::{Fr, g1};
use ark_ec::scalar_mul::BatchMulPreprocessing;
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ec::{CurveGroup, PrimeGroup};
use ark_ff::{AdditiveGroup, Field, PrimeField};

use crate::curve::{G1Affine, G2Projective};
use crate::hashing::HashedMessage;
use crate::hint::decode_point;
use crate::multiplication::RecodedScalar;
use crate::{PublicKey, Signature};

/// The table is sized for a genesis of this many validators, whose keys every launch derives on one thread.
const EXPECTED_KEY_COUNT: usize = 100;
static GENERATOR_TABLE: LazyLock<BatchMulPreprocessing<G2Projective>> =
    LazyLock::new(|| BatchMulPreprocessing::new(G2Projective::generator(), EXPECTED_KEY_COUNT));

pub struct SigningKey {
    scalar: Fr,
    digits: RecodedScalar,
    /// For the multiples in a hint.
    #[cfg(target_arch = "x86_64")]
    unit_digits: RecodedScalar,
}

impl SigningKey {
    /// Reduces the big-endian number in `bytes` by the group order; `None` if that gives 0.
    pub fn decode_bytes(bytes: &[u8; 32]) -> Option<Self> {
        let scalar = Some(Fr::from_be_bytes_mod_order(bytes)).filter(|scalar| *scalar != Fr::ZERO)?;
        let halves = g1::Config::scalar_decomposition(scalar).into();
        Some(Self {
            scalar,
            digits: RecodedScalar::from_halves(halves),
            #[cfg(target_arch = "x86_64")]
            unit_digits: RecodedScalar::with_units(halves),
        })
    }

    pub fn derive_public_key(&self) -> PublicKey {
        PublicKey(GENERATOR_TABLE.batch_mul(&[self.scalar])[0])
    }

    /// The result of [`Self::sign_message`], whatever `hint` is. A valid one saves two fifths of the time or more with
    /// vector instructions and a fifth without, and an invalid one can add a half.
    pub fn sign_with_hint(&self, message: &[u8], dst: &[u8], hint: &[u8]) -> Signature {
        self.try_hint(message, dst, hint).unwrap_or_else(|| self.sign_message(message, dst))
    }

    pub(crate) fn try_hint(&self, message: &[u8], dst: &[u8], hint: &[u8]) -> Option<Signature> {
        let point = decode_point(message, dst, hint)?;
        #[cfg(target_arch = "x86_64")]
        if let Some(unit) = wildgate_limbs::VectorUnit::detect_support() {
            let multiples = crate::hint::decode_multiples(point, hint)?;
            return crate::vector::multiply_from_multiples(unit, self.unit_digits.get_digits(), &multiples)
                .map(Signature);
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(unit) = crate::avx2::Avx2Unit::detect_support() {
            let multiples = crate::hint::decode_multiples(point, hint)?;
            return unit.multiply_from_multiples(self.unit_digits.get_digits(), &multiples).map(Signature);
        }
        Some(Signature(self.digits.multiply_portably(point).into_affine()))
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
