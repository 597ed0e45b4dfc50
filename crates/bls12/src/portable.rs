//! The calls into `blst`.

// SAFETY: every pointer is from a reference to an initialized value of the type that `blst` declares, and
// `blst_precompute_lines` writes exactly `LINE_COUNT` (68) elements. An encoded coefficient has `COEFFICIENT_BYTES` (48).
#![allow(unsafe_code, reason = "no safe wrapper shares the squarings of two loops with precomputed lines")]

use blst::{
    blst_fp, blst_fp_add, blst_fp_cneg, blst_fp_mul, blst_fp6, blst_fp12, blst_fp12_mul_by_xy00z0,
    blst_fp12_sqr, blst_p1_affine, blst_p2_affine, blst_precompute_lines,
};

use crate::witness::COEFFICIENT_BYTES;
use crate::{LINE_COUNT, LineFactors, MillerStep};

pub fn compute_lines(point: blst_p2_affine) -> Vec<blst_fp6> {
    let mut lines = vec![blst_fp6::default(); LINE_COUNT];
    unsafe { blst_precompute_lines(lines.as_mut_ptr(), &point) };
    lines
}

/// `blst` scales a line's second and third coefficients by `-2x` and `2y`.
pub fn compute_line_factors(blst_p1_affine { x, y }: blst_p1_affine) -> LineFactors {
    let [mut double_x, mut negated_x, mut double_y] = [blst_fp::default(); 3];
    unsafe {
        blst_fp_add(&mut double_x, &x, &x);
        blst_fp_cneg(&mut negated_x, &double_x, true);
        blst_fp_add(&mut double_y, &y, &y);
    }
    [negated_x, double_y]
}

pub fn run_miller_loop<'a>(
    steps: impl Iterator<Item = MillerStep<'a>>,
    factors: [LineFactors; 2],
) -> blst_fp12 {
    let mut product = blst_fp12::default();
    for step in steps {
        match step {
            MillerStep::Square => unsafe { blst_fp12_sqr(&mut product, &{ product }) },
            MillerStep::Product(factor) => product *= *factor,
            MillerStep::Line(pair_index, &(mut line)) => {
                for (coefficient, factor) in line.fp2[1..].iter_mut().zip(&factors[pair_index]) {
                    coefficient
                        .fp
                        .iter_mut()
                        .for_each(|part| unsafe { blst_fp_mul(part, &{ *part }, factor) });
                }
                unsafe { blst_fp12_mul_by_xy00z0(&mut product, &{ product }, &line) };
            }
        }
    }
    product
}

/// The inverse of 0 is 0.
pub fn invert_element(element: blst_fp12) -> blst_fp12 {
    let mut inverse = blst_fp12::default();
    unsafe { blst::blst_fp12_inverse(&mut inverse, &element) };
    inverse
}

/// Raises `element` to `p^POWER`.
pub fn apply_frobenius<const POWER: usize>(element: blst_fp12) -> blst_fp12 {
    const { assert!(matches!(POWER, 1..=3), "blst has the coefficients of the powers 1 to 3") };
    let mut result = blst_fp12::default();
    unsafe { blst::blst_fp12_frobenius_map(&mut result, &element, POWER) };
    result
}

pub fn conjugate_element(mut element: blst_fp12) -> blst_fp12 {
    unsafe { blst::blst_fp12_conjugate(&mut element) };
    element
}

/// `element` must be in the cyclotomic subgroup.
pub fn square_cyclotomic(element: blst_fp12) -> blst_fp12 {
    let mut square = blst_fp12::default();
    unsafe { blst::blst_fp12_cyclotomic_sqr(&mut square, &element) };
    square
}

pub fn encode_coefficient(coefficient: &blst_fp) -> [u8; COEFFICIENT_BYTES] {
    let mut bytes = [0; COEFFICIENT_BYTES];
    unsafe { blst::blst_bendian_from_fp(bytes.as_mut_ptr(), coefficient) };
    bytes
}

/// Ignores the three highest bits, so the input is below `2p`, and the result is reduced.
pub fn decode_coefficient(mut bytes: [u8; COEFFICIENT_BYTES]) -> blst_fp {
    bytes[0] &= 0x1f;
    let mut coefficient = blst_fp::default();
    unsafe { blst::blst_fp_from_bendian(&mut coefficient, bytes.as_ptr()) };
    coefficient
}
