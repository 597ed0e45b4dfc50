//! The optimal ate pairing. The lanes hold the products within one step of one pair, and all pairs share one product.

use ark_ec::bn::BnConfig;
use ark_ec::short_weierstrass::SWCurveConfig;
use ark_ff::{AdditiveGroup, Field};

use super::tower::{ComplexLanes, Fq12Lanes};
use crate::curve::{Fq2, Fq12, G1Affine, G2Affine, G2Config, PairingConfig};
use crate::pairing::list_frobenius_images;

/// The lanes of a multiple of the key, in homogeneous coordinates. `W` is `3b * Z`.
const X: i64 = 0;
const Y: i64 = 1;
const Z: i64 = 2;
const W: i64 = 3;
/// The lanes of `Pair::constants` as a second operand: the key, the G1 point, `3 * POINT_X`, `-2 * POINT_Y` and 1.
const KEY_X: i64 = 8;
const KEY_Y: i64 = 9;
const POINT_X: i64 = 10;
const POINT_Y: i64 = 11;
const TANGENT_X: i64 = 12;
const TANGENT_Y: i64 = 13;
const ONE: i64 = 14;

/// The formulas are those of Aranha, Barreto, Longa and Ricardini (2013), and are defined for the multiples of a key that
/// the Miller loop reaches. Each step returns its line at the G1 point, for [`Fq12Lanes::multiply_by_line`].
struct Pair {
    multiple: ComplexLanes,
    /// For the key, and for its negation.
    constants: [ComplexLanes; 2],
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn load_constants(point: G1Affine, key: G2Affine) -> ComplexLanes {
    let [x, y] = [point.x, point.y].map(Fq2::from_base_prime_field);
    ComplexLanes::from_elements([key.x, key.y, x, y, x.double() + x, -y.double(), Fq2::ONE])
}

/// The lanes of both steps' last products are `X`, a part of `Y`, `Z`, `W` and the rest of `Y`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn collect_coordinates(products: &ComplexLanes) -> ComplexLanes {
    ComplexLanes::combine_terms(&[
        (products, &[[X, Y, Z, W, 0, 0, 0, 0], [1; _]]),
        (products, &[[4; _], [0, 1, 0, 0, 0, 0, 0, 0]]),
    ])
}

impl Pair {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new(point: G1Affine, key: G2Affine) -> Self {
        let triple_b = G2Config::COEFF_B.double() + G2Config::COEFF_B;
        Self {
            multiple: ComplexLanes::from_elements([key.x, key.y, Fq2::ONE, triple_b]),
            constants: [load_constants(point, key), load_constants(point, -key)],
        }
    }

    /// With `s = Y^2` and `t = ZW`, the double is `(XY (2s - 6t), s (s + 6t) - 3t^2, 8s YZ)`, and the line's coefficients
    /// are `-2YZ y`, `3X^2 x` and `t - s`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double_multiple(&mut self) -> ComplexLanes {
        let (multiple, constants) = ([&self.multiple; 2], &self.constants[0]);
        // XY, s, YZ, YW, t, X^2.
        let first = ComplexLanes::multiply_lanes(
            multiple,
            multiple,
            &[[X, Y, Y, Y, Z, X, 0, 0], [Y, Y, Z, W, W, X, 0, 0]],
        );
        let factors = ComplexLanes::combine_terms(&[
            (&first, &[[1; _], [2, 1, 8, 8, 0, 0, 0, -1]]),
            (&first, &[[4; _], [-6, 6, 0, 0, -3, 0, 0, 1]]),
        ]);
        let second = ComplexLanes::multiply_lanes(
            [&factors, constants],
            [&first, constants],
            &[[0, 1, 2, 3, 4, TANGENT_Y, TANGENT_X, 7], [0, 1, 2, 3, 4, 2, 5, ONE]],
        );
        self.multiple = collect_coordinates(&second);
        second
    }

    /// Adds the key of `constants`. With the slope `rise / run` and `h = run^3 + Z rise^2 - 2X run^2`, the sum is
    /// `(run h, rise (h - X run^2) - Y run^3, Z run^3)`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_key(&mut self, constants: &ComplexLanes) -> ComplexLanes {
        const RUN: i64 = 8;
        const RISE: i64 = 9;
        let multiple = &self.multiple;
        let scaled_key = ComplexLanes::multiply_lanes(
            [multiple; 2],
            [constants; 2],
            &[[Z; _], [KEY_X, KEY_Y, 0, 0, 0, 0, 0, 0]],
        );
        let slope = ComplexLanes::combine_terms(&[
            (&scaled_key, &[[0, 1, 0, 0, 0, 0, 0, 0], [-1, 1, 0, 0, 0, 0, 0, 0]]),
            (multiple, &[[X, Y, 0, 0, 0, 0, 0, 0], [1, -1, 0, 0, 0, 0, 0, 0]]),
        ]);
        // run^2, rise^2, and the products of the line.
        let squares = ComplexLanes::multiply_lanes(
            [&slope; 2],
            [&slope, constants],
            &[[RUN, RISE, RISE, RUN, 0, RUN, RISE, 0], [0, 1, KEY_X, KEY_Y, 0, POINT_Y, POINT_X, 0]],
        );
        // run^3, Z rise^2, X run^2.
        let cubes = ComplexLanes::multiply_lanes(
            [multiple, &slope],
            [&squares; 2],
            &[[RUN, Z, X, 0, 0, 0, 0, 0], [0, 1, 0, 0, 0, 0, 0, 0]],
        );
        let factors = ComplexLanes::combine_terms(&[
            (&cubes, &[[0; _], [1, 1, 1, 1, -1, 0, 0, 0]]),
            (&cubes, &[[1; _], [1, 1, 0, 0, 0, 0, 0, 0]]),
            (&cubes, &[[2; _], [-2, -3, 0, 0, 0, 0, 0, 0]]),
        ]);
        self.multiple = collect_coordinates(&ComplexLanes::multiply_lanes(
            [multiple, &slope],
            [&factors; 2],
            &[[RUN, RISE, Z, W, Y, 0, 0, 0], [0, 1, 2, 3, 4, 0, 0, 0]],
        ));
        ComplexLanes::combine_terms(&[
            (&squares, &[[0, 0, 0, 0, 0, 5, 6, 2], [0, 0, 0, 0, 0, 1, 1, -1]]),
            (&squares, &[[3; _], [0, 0, 0, 0, 0, 0, 0, -1]]),
        ])
    }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn run_miller_loop(points: &[(G1Affine, G2Affine)]) -> Fq12Lanes {
    let mut pairs: Vec<_> = points.iter().map(|&(point, key)| Pair::new(point, key)).collect();
    let mut product = Fq12Lanes::from_element(Fq12::ONE);
    for &digit in PairingConfig::ATE_LOOP_COUNT.iter().rev().skip(1) {
        product = product.square_element();
        for pair in &mut pairs {
            product = product.multiply_by_line(&pair.double_multiple());
            if digit != 0 {
                let constants = pair.constants[usize::from(digit < 0)];
                product = product.multiply_by_line(&pair.add_key(&constants));
            }
        }
    }
    for (pair, &(point, key)) in pairs.iter_mut().zip(points) {
        for image in list_frobenius_images(key) {
            product = product.multiply_by_line(&pair.add_key(&load_constants(point, image)));
        }
    }
    product
}

/// The value of the Miller loops, before the final exponentiation.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn compute_miller_product(pairs: &[(G1Affine, G2Affine)]) -> Fq12 {
    run_miller_loop(pairs).extract_element()
}
