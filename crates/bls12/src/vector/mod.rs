//! The pairing on CPUs with AVX-512 IFMA, which multiplies eight field elements in about the time of two.
//!
//! It has the same result as the portable one. This file holds the only call into code that needs the instructions.

mod lanes;
mod pairing;
#[cfg(test)]
mod tests;
mod tower;

use std::arch::is_x86_feature_detected;

use blst::blst_fp12;

use crate::{LineFactors, PreparedKey};

/// Exists only if the CPU has the instructions.
#[derive(Clone, Copy)]
pub struct VectorUnit(());

impl VectorUnit {
    pub fn detect_support() -> Option<Self> {
        (is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq")).then_some(Self(()))
    }

    /// See [`crate::portable::compute_pairings`].
    #[allow(unsafe_code, reason = "the instructions are detected at run time")]
    pub fn compute_pairings(self, key: &PreparedKey, factors: [LineFactors; 2]) -> blst_fp12 {
        // SAFETY: `self` shows that the CPU has the instructions.
        unsafe { pairing::compute_pairings(key, factors) }
    }
}
