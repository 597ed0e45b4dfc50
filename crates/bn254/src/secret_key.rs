//! Signing: a scalar multiplication by a key that is recoded once.

use ark_bn254::{Fr, g1};
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};

use crate::curve::{G1Affine, G1Projective, G2Affine};
use crate::field::{Fq, compute_inverse_root, convert_fq};
use crate::hashing::HashedMessage;
use crate::{PublicKey, Signature};

const WINDOW_BITS: usize = 5;
const TABLE_LENGTH: usize = 1 << (WINDOW_BITS - 2);
/// `(x, y)` to `(CUBE_ROOT * x, y)` multiplies a point by `g1::Config::LAMBDA`.
const CUBE_ROOT: Fq = convert_fq(g1::Config::ENDO_COEFFS[0]);

/// A scalar `k0 + k1 * LAMBDA`, as the signed digits of both 127-bit halves, most significant first.
pub(crate) struct RecodedScalar(Vec<[i8; 2]>);

impl RecodedScalar {
    /// Each half is its absolute value, after whether it is positive.
    pub fn from_halves(halves: [(bool, Fr); 2]) -> Self {
        let mut digits = Vec::new();
        for (half_index, (is_positive, half)) in halves.into_iter().enumerate() {
            let half_digits = half.into_bigint().find_wnaf(WINDOW_BITS).expect("WINDOW_BITS is 2 to 63");
            digits.resize(digits.len().max(half_digits.len()), [0; 2]);
            for (pair, digit) in digits.iter_mut().zip(half_digits) {
                pair[half_index] = if is_positive { digit } else { -digit } as i8;
            }
        }
        digits.reverse();
        Self(digits)
    }

    /// No formula uses the curve's `b`, so `point` may be on any curve that is isomorphic to G1.
    pub fn multiply_point(&self, point: G1Affine) -> G1Projective {
        let (table, common_z) = compute_odd_multiples(point);
        let tables = [table, table.map(|entry| G1Affine::new_unchecked(entry.x * CUBE_ROOT, entry.y))];
        let mut product = G1Projective::ZERO;
        for pair in &self.0 {
            product.double_in_place();
            for (&digit, table) in pair.iter().zip(&tables).filter(|(digit, _)| **digit != 0) {
                let entry = table[usize::from(digit.unsigned_abs() / 2)];
                product += if digit > 0 { entry } else { -entry };
            }
        }
        product.z *= common_z;
        product
    }
}

/// The multiples 1, 3, 5... of `point`, scaled to one Jacobian `z`. They are then affine points of an isomorphic
/// curve, which gives the cheaper mixed addition without an inversion.
fn compute_odd_multiples(point: G1Affine) -> ([G1Affine; TABLE_LENGTH], Fq) {
    let scale_point = |x: Fq, y: Fq, factor: Fq| {
        let square = factor.square();
        G1Affine::new_unchecked(x * square, y * square * factor)
    };
    let double = point.into_group().double();
    let step = G1Affine::new_unchecked(double.x, double.y);
    let mut multiples = [scale_point(point.x, point.y, double.z).into_group(); TABLE_LENGTH];
    let mut lower_products = [Fq::ONE; TABLE_LENGTH];
    for index in 1..TABLE_LENGTH {
        multiples[index] = multiples[index - 1] + step;
        lower_products[index] = lower_products[index - 1] * multiples[index - 1].z;
    }
    let (mut table, mut upper_product) = ([point; TABLE_LENGTH], Fq::ONE);
    for (index, multiple) in multiples.iter().enumerate().rev() {
        table[index] = scale_point(multiple.x, multiple.y, lower_products[index] * upper_product);
        upper_product *= multiple.z;
    }
    (table, upper_product * double.z)
}

pub struct SecretKey {
    scalar: Fr,
    digits: RecodedScalar,
}

impl SecretKey {
    /// Reduces the big-endian number in `bytes` by the group order; `None` if that gives 0.
    pub fn decode_bytes(bytes: &[u8; 32]) -> Option<Self> {
        let scalar = Some(Fr::from_be_bytes_mod_order(bytes)).filter(|scalar| *scalar != Fr::ZERO)?;
        Some(Self {
            scalar,
            digits: RecodedScalar::from_halves(g1::Config::scalar_decomposition(scalar).into()),
        })
    }

    pub fn derive_public_key(&self) -> PublicKey {
        PublicKey((G2Affine::generator() * self.scalar).into_affine())
    }

    /// Multiplies the image of the hashed point `(x, y)` under the scaling by `y`, which needs only `y^2`. One
    /// exponentiation then gives both the square root and the inverse that undo the scalings.
    pub fn sign_message(&self, message: &[u8], dst: &[u8]) -> Signature {
        let HashedMessage { x, y_squared } = HashedMessage::new(message, dst);
        let product = self.digits.multiply_point(G1Affine::new_unchecked(x * y_squared, y_squared.square()));
        let inverse = compute_inverse_root(y_squared * product.z.square().square()) * product.z;
        let square = inverse.square();
        Signature(G1Affine::new_unchecked(product.x * square, product.y * square * inverse))
    }
}
