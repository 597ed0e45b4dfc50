//! The optimal ate pairing. The lanes hold the products within one step of one pair, and all pairs share one product.

use ark_ec::bn::BnConfig;
use ark_ec::short_weierstrass::SWCurveConfig;
use ark_ff::{AdditiveGroup, BigInt, BigInteger, CyclotomicMultSubgroup, Field};

use super::tower::{ComplexLanes, Fq12Lanes};
use crate::curve::{Fq2, Fq12, G1Affine, G2Affine, G2Config, PairingConfig};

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
/// Of the exponentiations by the curve's parameter.
const WINDOW_BITS: usize = 4;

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

/// The Frobenius endomorphism of the twisted curve.
fn apply_frobenius(point: G2Affine) -> G2Affine {
    let x = point.x.frobenius_map(1) * PairingConfig::TWIST_MUL_BY_Q_X;
    G2Affine::new_unchecked(x, point.y.frobenius_map(1) * PairingConfig::TWIST_MUL_BY_Q_Y)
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
        for image in [apply_frobenius(key), -apply_frobenius(apply_frobenius(key))] {
            product = product.multiply_by_line(&pair.add_key(&load_constants(point, image)));
        }
    }
    product
}

/// Raises to the negation of the curve's parameter.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn raise_to_negated_parameter(base: &Fq12Lanes) -> Fq12Lanes {
    let (square, mut odd_powers) = (base.square_cyclotomic(), [*base; 1 << (WINDOW_BITS - 2)]);
    for index in 1..odd_powers.len() {
        odd_powers[index] = odd_powers[index - 1].multiply_element(&square);
    }
    let get_negated_power = |digit: i64| {
        let power = &odd_powers[digit.unsigned_abs() as usize / 2];
        if digit > 0 { power.invert_cyclotomic() } else { *power }
    };
    let mut digits = BigInt([PairingConfig::X[0]]).find_wnaf(WINDOW_BITS).expect("WINDOW_BITS is 2 to 63");
    let mut power = get_negated_power(digits.pop().expect("the parameter is not 0"));
    for digit in digits.into_iter().rev() {
        power = power.square_cyclotomic();
        if digit != 0 {
            power = power.multiply_element(&get_negated_power(digit));
        }
    }
    power
}

/// The hard part is that of Fuentes-Castañeda, Knapp and Rodríguez-Henríquez (2011). With `x` the parameter, a name
/// such as `x2_6` stands for the power `6x^2`, and `n` for a negation.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn apply_final_exponent(product: Fq12) -> Option<Fq12> {
    let unitary = product.cyclotomic_inverse()? * product.inverse()?;
    let base = Fq12Lanes::from_element(unitary.frobenius_map(2) * unitary);
    let nx_2 = raise_to_negated_parameter(&base).square_cyclotomic();
    let nx_6 = nx_2.square_cyclotomic().multiply_element(&nx_2);
    let x2_6 = raise_to_negated_parameter(&nx_6);
    let x3_12 = raise_to_negated_parameter(&x2_6.square_cyclotomic()).invert_cyclotomic();
    let second = x3_12.multiply_element(&x2_6).multiply_element(&nx_6.invert_cyclotomic());
    let first = second.multiply_element(&nx_2);
    let mut result = second.multiply_element(&x2_6).multiply_element(&base).extract_element();
    for (index, factor) in
        [first, second, first.multiply_element(&base.invert_cyclotomic())].iter().enumerate()
    {
        result *= factor.extract_element().frobenius_map(index + 1);
    }
    Some(result)
}

#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn compute_pairings(pairs: &[(G1Affine, G2Affine)]) -> Option<Fq12> {
    apply_final_exponent(run_miller_loop(pairs).extract_element())
}
