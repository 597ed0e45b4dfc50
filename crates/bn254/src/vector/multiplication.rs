//! Scalar multiplication in G1, from the least significant digit up, with the complete formulas of Renes, Costello
//! and Batina (2016) in homogeneous coordinates.
//!
//! The doublings form one chain, so the lanes hold the products within one doubling. The multiples that the digits
//! select are independent, so their additions take a lane each. Three lanes of the chain would be idle, and compute a
//! square root instead. With a [hint](crate::hint), each lane has a chain of its own.

use ark_ff::{AdditiveGroup, BigInteger, Field, Zero};
use wildgate_limbs::LANE_COUNT;

use super::lanes::{Lanes, WideSum, sum_products};
use crate::curve::{CUBE_ROOT, G1Affine, G1Projective};
use crate::field::{Fq, INVERSE_ROOT_EXPONENT};
use crate::hint::{DOUBLING_COUNT, MULTIPLE_COUNT, Multiples};
use crate::multiplication::decode_unit;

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
    let difference = s.add_lanes(Lanes::get_modulus_multiple(4)).subtract_lanes(t.scale_all(3));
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
    /// The formula of [`double_point`], for points of G1 itself, where `3b` is 9. The result is reduced.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double_points(&mut self) {
        let [x, y, z] = &self.0;
        let (zz, s, xy, yz) =
            (z.multiply_lanes(z), y.multiply_lanes(y), x.multiply_lanes(y), y.multiply_lanes(z));
        let t = zz.scale_all(9).reduce_value();
        let difference =
            s.add_lanes(Lanes::get_modulus_multiple(6)).subtract_lanes(t.scale_all(3)).normalize_limbs();
        let octuple_s = s.scale_all(8).normalize_limbs();
        self.0 = [
            xy.scale_all(2).normalize_limbs().multiply_lanes(&difference),
            sum_products(&[[&s.add_lanes(t).normalize_limbs(), &difference], [&octuple_s, &t]]),
            octuple_s.multiply_lanes(&yz),
        ];
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_points(&mut self, other: &Self, triple_b: &Lanes) {
        let ([x1, y1, z1], [x2, y2, z2]) = (&self.0, &other.0);
        let (xx, yy, zz) = (x1.multiply_lanes(x2), y1.multiply_lanes(y2), z1.multiply_lanes(z2));
        let (xy, yz) = (sum_products(&[[x1, y2], [x2, y1]]), sum_products(&[[y1, z2], [y2, z1]]));
        let b_xz = sum_products(&[[x1, z2], [x2, z1]]).multiply_lanes(triple_b);
        let (b_zz, zero) = (zz.multiply_lanes(triple_b), Lanes::get_modulus_multiple(2));
        let (sum, difference) =
            (yy.add_lanes(b_zz).normalize_limbs(), yy.add_lanes(zero).subtract_lanes(b_zz).normalize_limbs());
        let (triple_xx, negated_yz) =
            (xx.scale_all(3).normalize_limbs(), zero.subtract_lanes(yz).normalize_limbs());
        self.0 = [
            sum_products(&[[&xy, &difference], [&negated_yz, &b_xz]]),
            sum_products(&[[&sum, &difference], [&triple_xx, &b_xz]]),
            sum_products(&[[&yz, &sum], [&triple_xx, &xy]]),
        ];
    }
}

/// Sums the multiples of the point, a lane's worth at a time.
struct Accumulator {
    /// `None` until the first lane's worth.
    total: Option<Points>,
    pending: Points,
    pending_count: usize,
    /// By pending lane: its root of unity, as the factor of `y` and the lane of `constants` with that of `x`.
    signs: [i64; LANE_COUNT],
    powers: [i64; LANE_COUNT],
    /// The three cube roots of unity, `3b` and 0.
    constants: Lanes,
}

impl Accumulator {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new(triple_b: Fq) -> Self {
        let constants = Lanes::from_elements(&[Fq::ONE, CUBE_ROOT, -CUBE_ROOT - Fq::ONE, triple_b]);
        let pending = Points([constants; 3]);
        Self { total: None, pending, pending_count: 0, signs: [1; _], powers: [0; _], constants }
    }

    /// Each of `coordinates` is a vector and a lane. `digits` are not both 0.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn insert_multiple(&mut self, coordinates: [(&Lanes, i64); 3], digits: [i8; 2]) {
        let lane = self.pending_count;
        for (pending, (vector, source)) in self.pending.0.iter_mut().zip(coordinates) {
            pending.copy_lanes(1 << lane, vector, source);
        }
        let (power, sign) = decode_unit(digits);
        (self.powers[lane], self.signs[lane]) = (power.into(), sign.into());
        self.pending_count += 1;
        if self.pending_count == LANE_COUNT {
            self.add_pending();
        }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_pending(&mut self) {
        let [x, y, _] = &mut self.pending.0;
        *x = x.multiply_lanes(&self.constants.permute_lanes(self.powers));
        *y = y.scale_lanes(self.signs).reduce_value();
        match &mut self.total {
            Some(total) => total.add_points(&self.pending, &self.constants.permute_lanes([3; _])),
            None => self.total = Some(self.pending),
        }
        self.pending_count = 0;
    }

    /// The homogeneous coordinates of the sum.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn sum_lanes(&mut self) -> [Fq; 3] {
        if self.pending_count > 0 {
            // The unused lanes become the identity, `(0, 1, 0)`.
            for (pending, source) in self.pending.0.iter_mut().zip([4, 0, 4]) {
                pending.copy_lanes(u8::MAX << self.pending_count, &self.constants, source);
            }
            self.add_pending();
        }
        let Some(total) = &mut self.total else { return [Fq::ZERO, Fq::ONE, Fq::ZERO] };
        for distance in [4, 2, 1] {
            let sources = std::array::from_fn(|lane| lane as i64 ^ distance);
            let [x, y, z] = &total.0;
            let others =
                Points([x.permute_lanes(sources), y.permute_lanes(sources), z.permute_lanes(sources)]);
            total.add_points(&others, &self.constants.permute_lanes([3; _]));
        }
        total.0.each_ref().map(|coordinate| coordinate.extract_element(0))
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
        if let Some(&pair) = digits.get(index).filter(|pair| **pair != [0; 2]) {
            accumulator.insert_multiple([X, Y, Z].map(|lane| (&multiple, lane)), pair);
        }
        multiple =
            double_point(multiple, [0, 1].map(|offset| INVERSE_ROOT_EXPONENT.get_bit(2 * index + offset)));
    }
    let [x, y, z] = accumulator.sum_lanes();
    let product =
        if z.is_zero() { G1Projective::ZERO } else { G1Projective::new_unchecked(x * z, y * z.square(), z) };
    (product, radicand.map(|_| multiple.extract_element(POWER as usize)))
}

/// The first of `multiples` must be in G1. If each lane arrives at the start of the next, all of them are its multiples.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_from_multiples(digits: &[[i8; 2]], multiples: &Multiples) -> Option<G1Affine> {
    const LAST_LANE: usize = MULTIPLE_COUNT - 1;
    let mut accumulator = Accumulator::new(const { ark_ff::MontFp!("9") });
    let starts = [
        Lanes::from_elements(&multiples.map(|point| point.x)),
        Lanes::from_elements(&multiples.map(|point| point.y)),
    ];
    let mut points = Points([starts[0], starts[1], accumulator.constants.permute_lanes([0; _])]);
    // The last lane takes the digits beyond the 128th too.
    for step in 0..DOUBLING_COUNT.max(digits.len().saturating_sub(LAST_LANE * DOUBLING_COUNT)) {
        for lane in if step < DOUBLING_COUNT { 0 } else { LAST_LANE }..MULTIPLE_COUNT {
            if let Some(&pair) = digits.get(lane * DOUBLING_COUNT + step).filter(|pair| **pair != [0; 2]) {
                accumulator.insert_multiple(points.0.each_ref().map(|vector| (vector, lane as i64)), pair);
            }
        }
        points.double_points();
        if step + 1 == DOUBLING_COUNT {
            for (start, coordinate) in starts.iter().zip(&points.0) {
                let expected = start.permute_lanes([1, 2, 3, 4, 5, 6, 7, 7]).multiply_lanes(&points.0[2]);
                let difference = coordinate.subtract_lanes(expected).reduce_value();
                (0..LAST_LANE).all(|lane| difference.extract_element(lane).is_zero()).then_some(())?;
            }
        }
    }
    let [x, y, z] = accumulator.sum_lanes();
    z.inverse().map(|inverse| G1Affine::new_unchecked(x * inverse, y * inverse))
}
