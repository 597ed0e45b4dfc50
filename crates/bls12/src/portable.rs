//! The calls into `blst`.

// SAFETY: every pointer is from a reference to an initialized value of the type that `blst` declares, and
// `blst_precompute_lines` writes exactly `LINE_COUNT` (68) elements.
#![allow(unsafe_code, reason = "no safe wrapper shares the squarings of two loops with precomputed lines")]

use blst::{
    blst_fp, blst_fp_add, blst_fp_cneg, blst_fp_mul, blst_fp6, blst_fp12, blst_fp12_mul_by_xy00z0,
    blst_fp12_sqr, blst_p1_affine, blst_p2_affine, blst_precompute_lines,
};

use crate::{LINE_COUNT, LineFactors, MillerStep, PreparedKey};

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

/// The product of both pairings, to the power -3.
pub fn compute_pairings(key: &PreparedKey, factors: [LineFactors; 2]) -> blst_fp12 {
    let mut product = blst_fp12::default();
    for step in key.list_steps() {
        match step {
            MillerStep::Square => unsafe { blst_fp12_sqr(&mut product, &{ product }) },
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
    product.final_exp()
}

/// The inverse of 0 is 0.
#[cfg(target_arch = "x86_64")]
pub fn invert_element(element: blst_fp12) -> blst_fp12 {
    let mut inverse = blst_fp12::default();
    unsafe { blst::blst_fp12_inverse(&mut inverse, &element) };
    inverse
}

/// Raises `element` to `p^POWER`.
#[cfg(target_arch = "x86_64")]
pub fn apply_frobenius<const POWER: usize>(element: blst_fp12) -> blst_fp12 {
    const { assert!(matches!(POWER, 1..=3), "blst has the coefficients of the powers 1 to 3") };
    let mut result = blst_fp12::default();
    unsafe { blst::blst_fp12_frobenius_map(&mut result, &element, POWER) };
    result
}
