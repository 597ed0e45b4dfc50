//! BLS12-381 pairing checks against one key that a process uses for its whole life.
//!
//! Every validator makes one per beacon round. The portable code is `blst`, and CPUs with AVX-512 IFMA take the code in
//! `vector` instead; `journal/beacon-check-cost.md` has the gain. `witness` halves a check on either.
//! Nothing here runs in constant time.

mod portable;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vector;
mod witness;

use blst::{blst_fp, blst_fp6, blst_fp12, blst_p1_affine, blst_p2_affine};
use blstrs::G2Affine;
use group::prime::PrimeCurveAffine;

use crate::witness::is_easy_part_one;
pub use crate::witness::{WITNESS_BYTES, Witness};

/// The absolute value of the curve's parameter, whose bits the Miller loop follows.
const LOOP_PARAMETER: u64 = 0xd201_0000_0001_0000;
/// A doubling for each bit below the highest, and an addition for each of those that is set.
const LINE_COUNT: usize = (u64::BITS - 1 + LOOP_PARAMETER.count_ones() - 1) as usize;

/// The bits of `LOOP_PARAMETER` below the highest, in descending order.
fn list_parameter_bits() -> impl Iterator<Item = bool> {
    (0..u64::BITS - 1).rev().map(|index| LOOP_PARAMETER >> index & 1 == 1)
}

/// One multiplication of the Miller loop.
#[derive(Clone, Copy)]
enum MillerStep<'a> {
    Square,
    Product(&'a blst_fp12),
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

    /// The steps of both loops, which share their squarings, and of the power `factor^LOOP_PARAMETER`. The conjugation for
    /// the parameter's sign does not change whether the result is 1.
    fn list_steps<'a>(&'a self, factor: Option<&'a blst_fp12>) -> impl Iterator<Item = MillerStep<'a>> {
        let is_doubling =
            list_parameter_bits().flat_map(|is_set| [true].into_iter().chain(is_set.then_some(false)));
        let factor_step = factor.map(MillerStep::Product);
        factor_step.into_iter().chain(is_doubling.enumerate().flat_map(move |(line_index, is_doubling)| {
            let lines =
                [0, 1].map(|pair_index| MillerStep::Line(pair_index, &self.0[pair_index][line_index]));
            (if is_doubling { Some(MillerStep::Square) } else { factor_step }).into_iter().chain(lines)
        }))
    }

    fn run_miller_loop(&self, points: [blst_p1_affine; 2], factor: Option<&blst_fp12>) -> blst_fp12 {
        let (steps, factors) = (self.list_steps(factor), points.map(portable::compute_line_factors));
        #[cfg(target_arch = "x86_64")]
        if let Some(unit) = wildgate_limbs::VectorUnit::detect_support() {
            return vector::run_miller_loop(unit, steps, factors);
        }
        portable::run_miller_loop(steps, factors)
    }

    /// The Miller loop's result, times a factor that the final exponentiation removes.
    fn compute_product(&self, points: [blst_p1_affine; 2], witness: Option<Witness>) -> blst_fp12 {
        let product = self.run_miller_loop(points, witness.as_ref().map(|witness| &witness.0));
        witness.map_or(product, |witness| product * portable::apply_frobenius::<1>(witness.0))
    }

    /// Takes about as long as two checks.
    pub fn compute_witness(&self, points: [blst_p1_affine; 2]) -> Witness {
        Witness::from_product(self.compute_product(points, None))
    }

    /// Checks `e(hash, key) * e(signature, -generator) = 1` for `points`, which are the hash and the signature. No
    /// `witness` changes the result, and that of [`Self::compute_witness`] halves the time.
    pub fn verify_points(&self, points: [blst_p1_affine; 2], witness: Option<Witness>) -> bool {
        // The default point is the identity, and the default field element is 1.
        if points.contains(&blst_p1_affine::default()) {
            return false;
        }
        let product = self.compute_product(points, witness);
        is_easy_part_one(product) || apply_final_exponent(product) == blst_fp12::default()
    }
}

fn apply_final_exponent(product: blst_fp12) -> blst_fp12 {
    #[cfg(target_arch = "x86_64")]
    if let Some(unit) = wildgate_limbs::VectorUnit::detect_support() {
        return vector::apply_final_exponent(unit, product);
    }
    product.final_exp()
}
