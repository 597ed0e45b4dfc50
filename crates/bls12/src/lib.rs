//! BLS12-381 pairing checks against one key that a process uses for its whole life.
//!
//! Every validator makes one per beacon round. The portable code is `blst`, and CPUs with AVX-512 IFMA take the code in
//! `vector` instead; `journal/beacon-check-cost.md` has the gain. Nothing here runs in constant time.

mod portable;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vector;

use blst::{blst_fp, blst_fp6, blst_p1_affine, blst_p2_affine};
use blstrs::G2Affine;
use group::prime::PrimeCurveAffine;

/// The absolute value of the curve's parameter, whose bits the Miller loop follows.
const LOOP_PARAMETER: u64 = 0xd201_0000_0001_0000;
/// A doubling for each bit below the highest, and an addition for each of those that is set.
const LINE_COUNT: usize = (u64::BITS - 1 + LOOP_PARAMETER.count_ones() - 1) as usize;

/// The bits of `LOOP_PARAMETER` below the highest, in descending order.
fn list_parameter_bits() -> impl Iterator<Item = bool> {
    (0..u64::BITS - 1).rev().map(|index| LOOP_PARAMETER >> index & 1 == 1)
}

/// One multiplication of the Miller loop.
enum MillerStep<'a> {
    Square,
    /// The index of the pair, and its line before the multiplication by the pair's `LineFactors`.
    Line(usize, &'a blst_fp6),
}

/// The factors of a line's second and third coefficients, which depend on the point of G1.
type LineFactors = [blst_fp; 2];

/// The lines of the Miller loops of the key and of the negated generator. Computing them is a seventh of a portable check.
pub struct PreparedKey([Vec<blst_fp6>; 2]);

impl PreparedKey {
    /// `key` must be in the subgroup, and must not be the identity.
    pub fn new(key: blst_p2_affine) -> Self {
        Self([key, *(-G2Affine::generator()).as_ref()].map(portable::compute_lines))
    }

    /// The steps of both loops, which share their squarings. The conjugation for the parameter's sign does not change
    /// whether the result is 1.
    fn list_steps(&self) -> impl Iterator<Item = MillerStep<'_>> {
        let is_doubling =
            list_parameter_bits().flat_map(|is_set| [true].into_iter().chain(is_set.then_some(false)));
        is_doubling.enumerate().flat_map(|(line_index, is_doubling)| {
            let lines =
                [0, 1].map(|pair_index| MillerStep::Line(pair_index, &self.0[pair_index][line_index]));
            is_doubling.then_some(MillerStep::Square).into_iter().chain(lines)
        })
    }

    /// Checks `e(hash, key) * e(signature, -generator) = 1` for `points`, which are the hash and the signature.
    pub fn verify_points(&self, points: [blst_p1_affine; 2]) -> bool {
        // The default point is the identity, and the default field element is 1.
        if points.contains(&blst_p1_affine::default()) {
            return false;
        }
        let factors = points.map(portable::compute_line_factors);
        #[cfg(target_arch = "x86_64")]
        if let Some(unit) = wildgate_limbs::VectorUnit::detect_support() {
            return crate::vector::compute_pairings(unit, self, factors) == Default::default();
        }
        portable::compute_pairings(self, factors) == Default::default()
    }
}
