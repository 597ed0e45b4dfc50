//! The pairing on CPUs with AVX-512 IFMA, which multiplies eight field elements in about the time of two.
//!
//! It has the same result as the portable one. This file holds the only calls into code that needs the instructions.

mod lanes;
mod pairing;
#[cfg(test)]
mod tests;
mod tower;

use blst::blst_fp12;
use wildgate_limbs::VectorUnit;

use crate::{LineFactors, MillerStep};

/// The result of [`crate::portable::run_miller_loop`], up to a factor in the base field.
#[allow(unsafe_code, reason = "the instructions are detected at run time")]
pub fn run_miller_loop<'a>(
    _unit: VectorUnit,
    steps: impl Iterator<Item = MillerStep<'a>>,
    factors: [LineFactors; 2],
) -> blst_fp12 {
    // SAFETY: `_unit` shows that the CPU has the instructions.
    unsafe { pairing::run_miller_loop(steps, factors) }
}

#[allow(unsafe_code, reason = "the instructions are detected at run time")]
pub fn apply_final_exponent(_unit: VectorUnit, product: blst_fp12) -> blst_fp12 {
    // SAFETY: `_unit` shows that the CPU has the instructions.
    unsafe { pairing::apply_final_exponent(product) }
}
