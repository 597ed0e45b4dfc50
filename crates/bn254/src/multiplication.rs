//! Multiplication in G1 by a scalar that is split with the curve's endomorphism, and recoded once.

use ark_bn254::Fr;
use ark_ec::AffineRepr;
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField, Zero};

use crate::curve::{CUBE_ROOT, G1Affine, G1Projective};
use crate::field::{Fq, compute_inverse_root, halve_element, sum_two_products};
#[cfg(target_arch = "x86_64")]
use wildgate_limbs::VectorUnit;

pub const WINDOW_BITS: usize = 5;
const TABLE_LENGTH: usize = 1 << (WINDOW_BITS - 2);

/// A scalar `k0 + k1 * LAMBDA`, as the signed digits of both 127-bit halves, least significant first.
pub(crate) struct RecodedScalar(Vec<[i8; 2]>);

impl RecodedScalar {
    /// Each half is whether it is positive, and its absolute value.
    pub fn from_halves(halves: [(bool, Fr); 2]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if VectorUnit::detect_support().is_some() {
            return Self::with_units(halves);
        }
        Self::with_window(halves, WINDOW_BITS)
    }

    /// Each pair of digits is 0, or the sixth root of unity `±1`, `±LAMBDA` or `±(1 + LAMBDA)`, whose product with a point
    /// costs no addition. Either sign would do, so the one is chosen after which the next pair is 0, if there is one.
    #[cfg(target_arch = "x86_64")]
    pub fn with_units(halves: [(bool, Fr); 2]) -> Self {
        let signs = halves.map(|(is_positive, _)| if is_positive { 1 } else { -1 });
        let mut magnitudes = halves.map(|(_, half)| half.into_bigint());
        // What remains of each half is its signed magnitude plus its carry, which is from -2 to 2.
        let (mut carries, mut digits) = ([0_i8; 2], Vec::new());
        while carries != [0; 2] || magnitudes.iter().any(|magnitude| !magnitude.is_zero()) {
            let get_low_bits = |mask: u64| {
                [0, 1].map(|half| signs[half] * (magnitudes[half].0[0] & mask) as i8 + carries[half])
            };
            let (low, two_low) = (get_low_bits(1), get_low_bits(3));
            let unit = low.map(|value| value & 1);
            let rank_choice = |choice: &[i8; 2]| {
                let rests = [0, 1].map(|half| two_low[half] - choice[half]);
                (rests.iter().any(|rest| rest % 4 != 0), rests[0].abs() + rests[1].abs())
            };
            let pair = std::cmp::min_by_key(unit, unit.map(|digit| -digit), rank_choice);
            carries = [0, 1].map(|half| (low[half] - pair[half]) / 2);
            magnitudes.iter_mut().for_each(BigInteger::div2);
            digits.push(pair);
        }
        Self(digits)
    }

    #[cfg(target_arch = "x86_64")]
    pub fn get_digits(&self) -> &[[i8; 2]] {
        &self.0
    }

    pub fn with_window(halves: [(bool, Fr); 2], window_bits: usize) -> Self {
        let mut digits = Vec::new();
        for (half_index, (is_positive, half)) in halves.into_iter().enumerate() {
            let half_digits = half.into_bigint().find_wnaf(window_bits).expect("window_bits is 2 to 63");
            digits.resize(digits.len().max(half_digits.len()), [0; 2]);
            for (pair, digit) in digits.iter_mut().zip(half_digits) {
                pair[half_index] = if is_positive { digit } else { -digit } as i8;
            }
        }
        Self(digits)
    }

    /// `point` may be on any curve that is isomorphic to G1.
    pub fn multiply_point(&self, point: G1Affine) -> G1Projective {
        #[cfg(target_arch = "x86_64")]
        if let Some(unit) = VectorUnit::detect_support() {
            return crate::vector::multiply_point(unit, &self.0, point, None).0;
        }
        self.multiply_portably(point)
    }

    /// The product, and `1 / (z * y)` for its `z` and for the root `y` of `y_squared` that is itself a square.
    pub fn multiply_and_invert(&self, point: G1Affine, y_squared: Fq) -> (G1Projective, Fq) {
        #[cfg(target_arch = "x86_64")]
        if let Some(unit) = VectorUnit::detect_support() {
            let (product, inverse_root) =
                crate::vector::multiply_point(unit, &self.0, point, Some(y_squared));
            return (
                product,
                inverse_root.zip(product.z.inverse()).map_or(Fq::ZERO, |(root, inverse)| root * inverse),
            );
        }
        self.multiply_and_invert_portably(point, y_squared)
    }

    /// One exponentiation gives both the square root and the inverse.
    pub fn multiply_and_invert_portably(&self, point: G1Affine, y_squared: Fq) -> (G1Projective, Fq) {
        let product = self.multiply_portably(point);
        (product, compute_inverse_root(y_squared * product.z.square().square()) * product.z)
    }

    pub fn multiply_portably(&self, point: G1Affine) -> G1Projective {
        let (table, common_z) = compute_odd_multiples(point);
        let tables = [table, table.map(|entry| G1Affine::new_unchecked(entry.x * CUBE_ROOT, entry.y))];
        let mut product = G1Projective::ZERO;
        for pair in self.0.iter().rev() {
            double_point(&mut product);
            for (&digit, table) in pair.iter().zip(&tables).filter(|(digit, _)| **digit != 0) {
                let entry = table[usize::from(digit.unsigned_abs() / 2)];
                add_affine_point(&mut product, &if digit > 0 { entry } else { -entry });
            }
        }
        product.z *= common_z;
        product
    }
}

/// A non-zero pair of [`RecodedScalar::with_units`], as a power of `LAMBDA` and a sign. `1 + LAMBDA` is `-LAMBDA^2`.
#[cfg(target_arch = "x86_64")]
pub fn decode_unit([first, second]: [i8; 2]) -> (u8, i8) {
    ((second.abs() + first * second) as u8, first + second - 3 * first * second.abs())
}

/// In Jacobian coordinates. With `l = 3x^2 / 2`, the double is `(l^2 - 2xy^2, l (xy^2 - x') - y^4, yz)`.
#[inline(never)]
fn double_point(G1Projective { x, y, z }: &mut G1Projective) {
    let (x_squared, y_squared) = (x.square(), y.square());
    *z *= &*y;
    let (slope, product) = (x_squared + halve_element(x_squared), *x * y_squared);
    *x = slope.square() - product - product;
    *y = sum_two_products([&slope, &y_squared], [&(product - *x), &(Fq::ZERO - y_squared)]);
}

/// `point` must not be the identity.
#[inline(never)]
pub(crate) fn add_affine_point(sum: &mut G1Projective, point: &G1Affine) {
    let z_squared = sum.z.square();
    let (run, rise) = (point.x * z_squared - sum.x, point.y * sum.z * z_squared - sum.y);
    if run.is_zero() || sum.z.is_zero() {
        return *sum += point;
    }
    let (run_squared, rise_squared) = (run.square(), rise.square());
    sum.z *= run;
    let (run_cubed, product) = (run_squared * run, run_squared * sum.x);
    sum.x = rise_squared - run_cubed - product - product;
    sum.y = sum_two_products([&rise, &sum.y], [&(product - sum.x), &(Fq::ZERO - run_cubed)]);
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
        multiples[index] = multiples[index - 1];
        add_affine_point(&mut multiples[index], &step);
        lower_products[index] = lower_products[index - 1] * multiples[index - 1].z;
    }
    let (mut table, mut upper_product) = ([point; TABLE_LENGTH], Fq::ONE);
    for (index, multiple) in multiples.iter().enumerate().rev() {
        table[index] = scale_point(multiple.x, multiple.y, lower_products[index] * upper_product);
        upper_product *= multiple.z;
    }
    (table, upper_product * double.z)
}
