//! Scalar multiplication in G1 with a [hint](crate::hint), by the method and the complete formulas of [`crate::vector`].
//! Each lane doubles the point of every other multiple in the hint.

use ark_ff::{AdditiveGroup, Field};

use super::lanes::{LANE_COUNT, Lanes, encode_sources, sum_products};
use crate::curve::{CUBE_ROOT, G1Affine};
use crate::field::Fq;
use crate::hint::{DOUBLING_COUNT, MULTIPLE_COUNT, Multiples};
use crate::multiplication::decode_unit;

/// The multiples of a hint per lane.
const STRIDE: usize = MULTIPLE_COUNT / LANE_COUNT;
const STEP_COUNT: usize = STRIDE * DOUBLING_COUNT;
const LAST_LANE: usize = LANE_COUNT - 1;

/// One point per lane, in reduced homogeneous coordinates.
#[derive(Clone, Copy)]
struct Points([Lanes; 3]);

impl Points {
    const IDENTITY: Self = Self([Lanes::ZERO, Lanes::ONE, Lanes::ZERO]);

    /// With `s = Y^2` and `t = 9Z^2`, the double is `(2XY (s - 3t), s^2 + t (6s - 3t), 8s YZ)`.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    fn double_points(&mut self) {
        let [x, y, z] = &self.0;
        let (t, s) = (z.multiply_lanes(&z.scale_all(9)), y.multiply_lanes(y));
        let (yz, xy) = (y.multiply_lanes(z), x.multiply_lanes(y));
        self.0[2] = yz.multiply_lanes(&s.scale_all(8));
        self.0[1] = sum_products(&[[&s, &s], [&t, &s.scale_all(6).add_scaled(&t, [-3; _])]]);
        self.0[0] = xy.multiply_lanes(&s.scale_all(2).add_scaled(&t, [-6; _]));
    }

    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    fn add_points(&mut self, other: &Self) {
        let ([x1, y1, z1], [x2, y2, z2]) = (&self.0, &other.0);
        let (xx, yy, zz) = (x1.multiply_lanes(x2), y1.multiply_lanes(y2), z1.multiply_lanes(z2));
        let sum_cross_products = |first: usize, second: usize, squares: [&Lanes; 2]| {
            let [left, right] = [&self.0, &other.0].map(|point| point[first].add_lanes(&point[second]));
            left.multiply_lanes(&right).subtract_lanes(&squares[0].add_lanes(squares[1]))
        };
        let b_xz = sum_cross_products(0, 2, [&xx, &zz]).scale_all(9).reduce_value();
        let (xy, yz) = (sum_cross_products(0, 1, [&xx, &yy]), sum_cross_products(1, 2, [&yy, &zz]));
        let (b_zz, triple_xx) = (zz.scale_all(9).reduce_value(), xx.scale_all(3));
        let (sum, difference) = (yy.add_lanes(&b_zz), yy.subtract_lanes(&b_zz));
        self.0 = [
            sum_products(&[[&xy, &difference], [&yz.scale_all(-1), &b_xz]]),
            sum_products(&[[&sum, &difference], [&triple_xx, &b_xz]]),
            sum_products(&[[&yz, &sum], [&triple_xx, &xy]]),
        ];
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn permute_lanes<const SOURCES: i32>(&self) -> Self {
        Self(self.0.each_ref().map(|coordinate| coordinate.permute_lanes::<SOURCES>()))
    }
}

/// Sums the multiples of the point, a lane's worth at a time.
struct Accumulator {
    /// `None` until the first lane's worth.
    total: Option<Points>,
    pending: Points,
    pending_count: usize,
    /// By pending lane: its root of unity, as the factors of `x` and of `y`.
    x_factors: Lanes,
    signs: [i16; LANE_COUNT],
    cube_roots: Lanes,
}

impl Accumulator {
    /// `digits` are not both 0.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    fn insert_multiple(&mut self, points: &Points, source: usize, digits: [i8; 2]) {
        let (lane, (power, sign)) = (self.pending_count, decode_unit(digits));
        for (pending, coordinate) in self.pending.0.iter_mut().zip(&points.0) {
            pending.copy_lane(lane, coordinate, source);
        }
        self.x_factors.copy_lane(lane, &self.cube_roots, power.into());
        self.signs[lane] = sign.into();
        self.pending_count = (lane + 1) % LANE_COUNT;
        if self.pending_count > 0 {
            return;
        }
        let [x, y, _] = &mut self.pending.0;
        (*x, *y) = (x.multiply_lanes(&self.x_factors), y.scale_lanes(self.signs));
        match &mut self.total {
            Some(total) => total.add_points(&self.pending),
            None => self.total = Some(self.pending),
        }
    }

    /// `None` for the identity.
    #[target_feature(enable = "avx2,fma")]
    fn sum_lanes(mut self) -> Option<G1Affine> {
        while self.pending_count > 0 {
            self.insert_multiple(&Points::IDENTITY, 0, [1, 0]);
        }
        let total = self.total.as_mut()?;
        total.add_points(&total.permute_lanes::<{ encode_sources([2, 3, 0, 1]) }>());
        total.add_points(&total.permute_lanes::<{ encode_sources([1, 0, 3, 2]) }>());
        let [mut coordinates, y, z] = total.0;
        coordinates.copy_lane(1, &y, 0);
        coordinates.copy_lane(2, &z, 0);
        let [x, y, z, _] = coordinates.extract_elements();
        z.inverse().map(|inverse| G1Affine::new_unchecked(x * inverse, y * inverse))
    }
}

/// The first of `multiples` must be in G1. If each lane arrives at the start of the next, all starts are its multiples.
#[target_feature(enable = "avx2,fma")]
pub fn multiply_from_multiples(digits: &[[i8; 2]], multiples: &Multiples) -> Option<G1Affine> {
    let starts: [_; LANE_COUNT] = std::array::from_fn(|lane| multiples[lane * STRIDE]);
    let starts = [
        Lanes::from_elements(&starts.map(|point| point.x)),
        Lanes::from_elements(&starts.map(|point| point.y)),
    ];
    let mut points = Points([starts[0], starts[1], Lanes::ONE]);
    let mut accumulator = Accumulator {
        total: None,
        pending: points,
        pending_count: 0,
        x_factors: Lanes::ONE,
        signs: [1; _],
        cube_roots: Lanes::from_elements(&[Fq::ONE, CUBE_ROOT, -CUBE_ROOT - Fq::ONE]),
    };
    // The last lane takes the digits beyond the 128th too.
    for step in 0..STEP_COUNT.max(digits.len().saturating_sub(LAST_LANE * STEP_COUNT)) {
        for lane in if step < STEP_COUNT { 0 } else { LAST_LANE }..LANE_COUNT {
            if let Some(&pair) = digits.get(lane * STEP_COUNT + step).filter(|pair| **pair != [0; 2]) {
                accumulator.insert_multiple(&points, lane, pair);
            }
        }
        points.double_points();
        if step + 1 == STEP_COUNT {
            for (start, coordinate) in starts.iter().zip(&points.0) {
                let expected =
                    start.permute_lanes::<{ encode_sources([1, 2, 3, 3]) }>().multiply_lanes(&points.0[2]);
                let differences = coordinate.subtract_lanes(&expected).extract_elements();
                (differences[..LAST_LANE] == [Fq::ZERO; LAST_LANE]).then_some(())?;
            }
        }
    }
    accumulator.sum_lanes()
}
