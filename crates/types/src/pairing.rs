//! BLS12-381 pairing checks against one key that a process uses for its whole life.

use blst::{
    blst_fp, blst_fp_add, blst_fp_cneg, blst_fp_mul, blst_fp6, blst_fp12, blst_fp12_mul_by_xy00z0,
    blst_fp12_sqr, blst_p1_affine, blst_p2_affine, blst_precompute_lines,
};
use blstrs::G2Affine;
use group::prime::PrimeCurveAffine;

/// The absolute value of the curve's parameter, whose bits the Miller loop follows.
const LOOP_PARAMETER: u64 = 0xd201_0000_0001_0000;
/// A doubling for each bit below the highest, and an addition for each of those that is set.
const LINE_COUNT: usize = (u64::BITS - 1 + LOOP_PARAMETER.count_ones() - 1) as usize;

/// The lines of the Miller loops of the key and of the negated generator. Computing them is a seventh of a check.
pub(crate) struct PreparedKey([Vec<blst_fp6>; 2]);

// SAFETY: every pointer is from a reference to an initialized value of the type that `blst` declares, and
// `blst_precompute_lines` writes exactly `LINE_COUNT` (68) elements.
#[allow(unsafe_code, reason = "no safe wrapper shares the squarings of two loops with precomputed lines")]
impl PreparedKey {
    /// `key` must be in the subgroup, and must not be the identity.
    pub fn new(key: blst_p2_affine) -> Self {
        Self([key, *(-G2Affine::generator()).as_ref()].map(|point| {
            let mut lines = vec![blst_fp6::default(); LINE_COUNT];
            unsafe { blst_precompute_lines(lines.as_mut_ptr(), &point) };
            lines
        }))
    }

    /// Checks `e(hash, key) * e(signature, -generator) = 1` for `points`, which are the hash and the signature.
    pub fn verify_points(&self, points: [blst_p1_affine; 2]) -> bool {
        // `blst` scales a line's second and third coefficients by `-2x` and `2y`.
        let factors = points.map(|blst_p1_affine { x, y }| {
            let [mut double_x, mut negated_x, mut double_y] = [blst_fp::default(); 3];
            unsafe {
                blst_fp_add(&mut double_x, &x, &x);
                blst_fp_cneg(&mut negated_x, &double_x, true);
                blst_fp_add(&mut double_y, &y, &y);
            }
            [negated_x, double_y]
        });
        // The default is 1. The conjugation for the parameter's sign does not change whether the result is 1.
        let (mut product, mut line_index) = (blst_fp12::default(), 0);
        for bit_index in (0..u64::BITS - 1).rev() {
            unsafe { blst_fp12_sqr(&mut product, &{ product }) };
            for _ in 0..=(LOOP_PARAMETER >> bit_index) & 1 {
                for (lines, factors) in self.0.iter().zip(&factors) {
                    let mut line = lines[line_index];
                    for (coefficient, factor) in line.fp2[1..].iter_mut().zip(factors) {
                        coefficient
                            .fp
                            .iter_mut()
                            .for_each(|part| unsafe { blst_fp_mul(part, &{ *part }, factor) });
                    }
                    unsafe { blst_fp12_mul_by_xy00z0(&mut product, &{ product }, &line) };
                }
                line_index += 1;
            }
        }
        !points.contains(&blst_p1_affine::default()) && product.final_exp() == blst_fp12::default()
    }
}
