//! The pairing on CPUs with AVX-512 IFMA, which multiplies eight field elements in about the time of two.
//!
//! It has the same result as the portable one. This file holds the only call into code that needs the instructions.

mod lanes;
mod pairing;
#[cfg(test)]
mod tests;
mod tower;

use blst::blst_fp12;
use wildgate_limbs::VectorUnit;

use crate::{LineFactors, PreparedKey};

/// See [`crate::portable::compute_pairings`].
#[allow(unsafe_code, reason = "the instructions are detected at run time")]
pub fn compute_pairings(_unit: VectorUnit, key: &PreparedKey, factors: [LineFactors; 2]) -> blst_fp12 {
    // SAFETY: `_unit` shows that the CPU has the instructions.
    unsafe { pairing::compute_pairings(key, factors) }
}
