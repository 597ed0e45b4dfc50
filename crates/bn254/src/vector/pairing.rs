//! The optimal ate pairing. Each pair of points takes one lane for its lines, and they all share one product.

use ark_ec::bn::BnConfig;
use ark_ec::short_weierstrass::SWCurveConfig;
use ark_ff::biginteger::arithmetic::find_naf;
use ark_ff::{AdditiveGroup, CyclotomicMultSubgroup, Field};

use super::lanes::{LANE_COUNT, Lanes};
use super::tower::{ComplexLanes, Fq12Lanes};
use crate::curve::{Fq2, Fq12, G1Affine, G2Affine, G2Config, PairingConfig};

/// The coefficients of `1`, `w` and `w^3`, before the first two are multiplied by the `y` and `x` of the G1 point.
type Line = [ComplexLanes; 3];

/// Points of G2 in homogeneous coordinates. The formulas are those of Aranha, Barreto, Longa and Ricardini (2013),
/// and are defined for the multiples of a key that the Miller loop reaches.
struct Points {
    x: ComplexLanes,
    y: ComplexLanes,
    z: ComplexLanes,
}

impl Points {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double_points(&mut self, triple_b: &ComplexLanes) -> Line {
        let Self { x, y, z } = &*self;
        let (s, t) = (y.square_lanes(), z.square_lanes().multiply_lanes(triple_b));
        let (xx, xy, yz) = (x.square_lanes(), x.multiply_lanes(y), y.multiply_lanes(z));
        let (sum_square, tt) =
            (ComplexLanes::combine_terms([(1, &s), (3, &t)]).square_lanes(), t.square_lanes());
        self.x = xy.multiply_lanes(&ComplexLanes::combine_terms([(2, &s), (-6, &t)]));
        self.y = ComplexLanes::combine_terms([(1, &sum_square), (-12, &tt)]);
        self.z = yz.multiply_lanes(&ComplexLanes::combine_terms([(8, &s)]));
        [
            ComplexLanes::combine_terms([(-2, &yz)]),
            ComplexLanes::combine_terms([(3, &xx)]),
            ComplexLanes::combine_terms([(1, &t), (-1, &s)]),
        ]
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_points(&mut self, [other_x, other_y]: &[ComplexLanes; 2]) -> Line {
        let subtract =
            |left: &ComplexLanes, right: &ComplexLanes| ComplexLanes::combine_terms([(1, left), (-1, right)]);
        let Self { x, y, z } = &*self;
        let (rise, run) = (subtract(&other_y.multiply_lanes(z), y), subtract(x, &other_x.multiply_lanes(z)));
        let run_square = run.square_lanes();
        let (run_cube, scaled_x) = (run.multiply_lanes(&run_square), x.multiply_lanes(&run_square));
        let h = ComplexLanes::combine_terms([
            (1, &run_cube),
            (1, &z.multiply_lanes(&rise.square_lanes())),
            (-2, &scaled_x),
        ]);
        let y = subtract(&rise.multiply_lanes(&subtract(&h, &scaled_x)), &run_cube.multiply_lanes(y));
        *self = Self { x: run.multiply_lanes(&h), y, z: z.multiply_lanes(&run_cube) };
        let constant = [(-1, &rise.multiply_lanes(other_x)), (-1, &run.multiply_lanes(other_y))];
        [run, rise, ComplexLanes::combine_terms(constant)]
    }
}

/// The Frobenius endomorphism of the twisted curve.
fn apply_frobenius(point: G2Affine) -> G2Affine {
    let x = point.x.frobenius_map(1) * PairingConfig::TWIST_MUL_BY_Q_X;
    G2Affine::new_unchecked(x, point.y.frobenius_map(1) * PairingConfig::TWIST_MUL_BY_Q_Y)
}

/// `pairs` has at most one element per lane.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn run_miller_loop(pairs: &[(G1Affine, G2Affine)]) -> Fq12Lanes {
    let load_keys = |transform: fn(G2Affine) -> G2Affine| {
        let keys: Vec<_> = pairs.iter().map(|(_, key)| transform(*key)).collect();
        [
            ComplexLanes::from_elements(keys.iter().map(|key| key.x)),
            ComplexLanes::from_elements(keys.iter().map(|key| key.y)),
        ]
    };
    let repeat_element = |element: Fq2| ComplexLanes::from_elements(pairs.iter().map(|_| element));
    let (point_xs, point_ys): (Vec<_>, Vec<_>) = pairs.iter().map(|(point, _)| (point.x, point.y)).unzip();
    let (point_xs, point_ys) = (Lanes::from_elements(&point_xs), Lanes::from_elements(&point_ys));
    let multiply_by_lines = |product: &mut Fq12Lanes, [first, second, third]: Line| {
        let (first, second) = (first.multiply_by_real(&point_ys), second.multiply_by_real(&point_xs));
        for lane in 0..pairs.len() {
            *product = product.multiply_by_terms(&[(0, &first, lane), (1, &second, lane), (3, &third, lane)]);
        }
    };
    let (keys, negated_keys) = (load_keys(|key| key), load_keys(|key| -key));
    let triple_b = repeat_element(G2Config::COEFF_B.double() + G2Config::COEFF_B);
    let mut points = Points { x: keys[0], y: keys[1], z: repeat_element(Fq2::ONE) };
    let mut product = Fq12Lanes::from_element(Fq12::ONE);
    for &digit in PairingConfig::ATE_LOOP_COUNT.iter().rev().skip(1) {
        product = product.multiply_element(&product);
        multiply_by_lines(&mut product, points.double_points(&triple_b));
        if digit != 0 {
            multiply_by_lines(&mut product, points.add_points(if digit > 0 { &keys } else { &negated_keys }));
        }
    }
    for transform in [apply_frobenius, |key| -apply_frobenius(apply_frobenius(key))] {
        multiply_by_lines(&mut product, points.add_points(&load_keys(transform)));
    }
    product
}

/// Raises to the negation of the curve's parameter.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn raise_to_negated_parameter(base: &Fq12Lanes) -> Fq12Lanes {
    let inverse = base.invert_cyclotomic();
    let mut power = inverse;
    for digit in find_naf(PairingConfig::X).into_iter().rev().skip(1) {
        power = power.square_cyclotomic();
        if digit != 0 {
            power = power.multiply_element(if digit > 0 { &inverse } else { base });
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
    apply_final_exponent(
        pairs.chunks(LANE_COUNT).map(|pairs| run_miller_loop(pairs).extract_element()).product(),
    )
}
