//! Scalar multiplication in G1, from the least significant digit up, with the complete formulas of Renes, Costello
//! and Batina (2016) in homogeneous coordinates.
//!
//! The doublings form one chain, so the lanes hold the products within one doubling. The multiples that the digits
//! select are independent, so their additions take a lane each. Three lanes of the chain would be idle, and compute a
//! square root instead.

use ark_ff::{AdditiveGroup, BigInteger, Field};

use super::lanes::{LANE_COUNT, Lanes, WideSum, sum_products};
use crate::curve::{CUBE_ROOT, G1Affine, G1Projective};
use crate::field::{Fq, INVERSE_ROOT_EXPONENT};

/// The lanes of the point that is doubled. `W` is `3b * Z`, which takes the product by `b` out of the chain.
const X: i64 = 0;
const Y: i64 = 1;
const Z: i64 = 3;
const W: i64 = 4;
/// The lanes of the exponentiation, from the least significant bit up: the repeated square, the result so far, and 1.
const SQUARE: i64 = 5;
const POWER: i64 = 6;
const ONE: i64 = 7;

/// With `s = Y^2` and `t = 3b * Z^2`, the double is `(2XY (s - 3t), (s + t)(s - 3t) + 8st, 8s YZ)`. Each coordinate
/// is normalized and below `3p`, so `s`, `t` and the other first products are below `1.2p`. Each of the two
/// products also takes one of `exponent_bits`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn double_point(point: Lanes, exponent_bits: [bool; 2]) -> Lanes {
    let factors = exponent_bits.map(|bit| if bit { SQUARE } else { ONE });
    let multiply_lazily = |left: Lanes, right: Lanes| {
        let mut product = WideSum::new();
        product.add_product(&left, &right);
        product.divide_by_radix()
    };
    // XY, s, t, YZ, YW.
    let first = multiply_lazily(
        point.permute_lanes([X, Y, W, Y, Y, SQUARE, POWER, ONE]),
        point.permute_lanes([Y, Y, Z, Z, W, SQUARE, factors[0], ONE]),
    );
    let (s, t) = (first.permute_lanes([1; _]), first.permute_lanes([2; _]));
    let difference = s.add_lanes(Lanes::get_modulus().scale_all(4)).subtract_lanes(t.scale_all(3));
    let left = difference
        .select_lanes(s.scale_all(8), [0, 1, 10, 11, 12, 5, 6, 7])
        .select_lanes(first, [0, 1, 2, 3, 4, 8 + SQUARE, 8 + POWER, 8 + ONE]);
    let right = first
        .permute_lanes([0, 1, 2, 3, 4, SQUARE, factors[1], ONE])
        .add_lanes(first.permute_lanes([0, 2, 0, 0, 0, 0, 0, 0]).scale_lanes([1, 1, 0, 0, 0, 0, 0, 0]));
    let second = multiply_lazily(left.normalize_limbs(), right.normalize_limbs());
    second.add_lanes(second.permute_lanes([2; _]).scale_lanes([0, 1, 0, 0, 0, 0, 0, 0])).normalize_limbs()
}

/// One point per lane. Each coordinate is normalized and below `3p`.
#[derive(Clone, Copy)]
struct Points([Lanes; 3]);

impl Points {
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_points(&self, other: &Self, triple_b: &Lanes) -> Self {
        let ([x1, y1, z1], [x2, y2, z2]) = (&self.0, &other.0);
        let (xx, yy, zz) = (x1.multiply_lanes(x2), y1.multiply_lanes(y2), z1.multiply_lanes(z2));
        let (xy, yz) = (sum_products(&[[x1, y2], [x2, y1]]), sum_products(&[[y1, z2], [y2, z1]]));
        let b_xz = sum_products(&[[x1, z2], [x2, z1]]).multiply_lanes(triple_b);
        let (b_zz, zero) = (zz.multiply_lanes(triple_b), Lanes::get_modulus().scale_all(2));
        let (sum, difference) =
            (yy.add_lanes(b_zz).normalize_limbs(), yy.add_lanes(zero).subtract_lanes(b_zz).normalize_limbs());
        let (triple_xx, negated_yz) =
            (xx.scale_all(3).normalize_limbs(), zero.subtract_lanes(yz).normalize_limbs());
        Self([
            sum_products(&[[&xy, &difference], [&negated_yz, &b_xz]]),
            sum_products(&[[&sum, &difference], [&triple_xx, &b_xz]]),
            sum_products(&[[&yz, &sum], [&triple_xx, &xy]]),
        ])
    }
}

/// Sums the multiples of the point, a lane's worth at a time.
struct Accumulator {
    total: Points,
    identity: Points,
    pending: Points,
    pending_count: usize,
    /// By pending lane: the sign of its digit, and the half of the scalar that has the digit.
    signs: [i64; LANE_COUNT],
    halves: [i64; LANE_COUNT],
    /// By half: the factor of `x`.
    endomorphisms: Lanes,
    triple_b: Lanes,
}

impl Accumulator {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new(triple_b: Fq) -> Self {
        let constants = Lanes::from_elements(&[Fq::ONE, CUBE_ROOT, triple_b]);
        let (zero, one) = (constants.permute_lanes([3; _]), constants.permute_lanes([0; _]));
        let (identity, triple_b) = (Points([zero, one, zero]), constants.permute_lanes([2; _]));
        let (signs, halves) = ([1; _], [0; _]);
        Self {
            total: identity,
            identity,
            pending: identity,
            pending_count: 0,
            signs,
            halves,
            endomorphisms: constants,
            triple_b,
        }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn insert_multiple(&mut self, point: &Lanes, half: usize, digit: i8) {
        let lane = self.pending_count;
        for (coordinate, source) in self.pending.0.iter_mut().zip([X, Y, Z]) {
            let sources = std::array::from_fn(|index| if index == lane { 8 + source } else { index as i64 });
            *coordinate = coordinate.select_lanes(*point, sources);
        }
        (self.signs[lane], self.halves[lane]) = (digit.into(), half as i64);
        self.pending_count += 1;
        if self.pending_count == LANE_COUNT {
            self.add_pending();
        }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_pending(&mut self) {
        let [x, y, z] = self.pending.0;
        let x = x.multiply_lanes(&self.endomorphisms.permute_lanes(self.halves));
        self.total =
            self.total.add_points(&Points([x, y.scale_lanes(self.signs).reduce_value(), z]), &self.triple_b);
        (self.pending, self.pending_count) = (self.identity, 0);
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn sum_lanes(mut self) -> G1Projective {
        self.add_pending();
        for distance in [4, 2, 1] {
            let sources = std::array::from_fn(|lane| lane as i64 ^ distance);
            let [x, y, z] = self.total.0;
            let others =
                Points([x.permute_lanes(sources), y.permute_lanes(sources), z.permute_lanes(sources)]);
            self.total = self.total.add_points(&others, &self.triple_b);
        }
        let [x, y, z] = self.total.0.each_ref().map(|coordinate| coordinate.extract_element(0));
        if z == Fq::ZERO { G1Projective::ZERO } else { G1Projective::new_unchecked(x * z, y * z.square(), z) }
    }
}

/// `point` may be on any curve that is isomorphic to G1. Also returns the inverse root of `radicand`.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_point(
    digits: &[[i8; 2]],
    point: G1Affine,
    radicand: Option<Fq>,
) -> (G1Projective, Option<Fq>) {
    let b = point.y.square() - point.x.square() * point.x;
    let (triple_b, base) = (b.double() + b, radicand.unwrap_or_default());
    let mut accumulator = Accumulator::new(triple_b);
    let mut multiple =
        Lanes::from_elements(&[point.x, point.y, Fq::ZERO, Fq::ONE, triple_b, base, Fq::ONE, Fq::ONE]);
    let min_doubling_count = radicand.map_or(0, |_| INVERSE_ROOT_EXPONENT.num_bits().div_ceil(2) as usize);
    for index in 0..digits.len().max(min_doubling_count) {
        for (half, &digit) in
            digits.get(index).into_iter().flatten().enumerate().filter(|(_, digit)| **digit != 0)
        {
            accumulator.insert_multiple(&multiple, half, digit);
        }
        multiple =
            double_point(multiple, [0, 1].map(|offset| INVERSE_ROOT_EXPONENT.get_bit(2 * index + offset)));
    }
    (accumulator.sum_lanes(), radicand.map(|_| multiple.extract_element(POWER as usize)))
}
