//! The costly operations on CPUs with AVX2 and FMA, which multiply four field elements in the time of two.
//!
//! Each has a portable counterpart with the same result. This file holds the only calls from other code into code that needs the
//! instructions. See `journal/curve-in-doubles.md`.

#![allow(unsafe_code)]

mod lanes;
mod multiplication;
mod pairing;
#[cfg(test)]
mod tests;
mod tower;

use std::arch::is_x86_feature_detected;

use self::tower::Fq12Lanes;
use crate::curve::{Fq12, G1Affine, G2Affine};
use crate::field::Fq;
use crate::final_exponent::{CyclotomicGroup, apply_final_exponent};
use crate::hint::Multiples;

/// Exists only if the CPU has the instructions.
#[derive(Clone, Copy)]
pub struct Avx2Unit(());

// SAFETY: in each method, `self` shows that the CPU has the instructions.
impl Avx2Unit {
    #[inline]
    pub fn detect_support() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Self(()))
    }

    /// See [`crate::field::compute_inverse_root`].
    pub fn compute_inverse_roots(self, elements: &[Fq]) -> Vec<Fq> {
        unsafe { lanes::compute_inverse_roots(elements) }
    }

    /// See [`crate::vector::multiply_from_multiples`]. Every other multiple is neither used nor checked.
    pub fn multiply_from_multiples(self, digits: &[[i8; 2]], multiples: &Multiples) -> Option<G1Affine> {
        unsafe { multiplication::multiply_from_multiples(digits, multiples) }
    }

    /// The product of the pairings. No point may be the identity.
    pub fn compute_pairings(self, pairs: &[(G1Affine, G2Affine)]) -> Option<Fq12> {
        apply_final_exponent(self, unsafe { pairing::compute_miller_product(pairs) })
    }
}

// SAFETY: as above.
impl CyclotomicGroup for Avx2Unit {
    type Element = Fq12Lanes;

    fn load_element(self, element: Fq12) -> Self::Element {
        unsafe { Fq12Lanes::from_element(element) }
    }

    fn extract_element(self, element: &Self::Element) -> Fq12 {
        unsafe { element.extract_element() }
    }

    fn multiply_elements(self, left: &Self::Element, right: &Self::Element) -> Self::Element {
        unsafe { left.multiply_element(right) }
    }

    fn square_element(self, element: &Self::Element) -> Self::Element {
        unsafe { element.square_cyclotomic() }
    }

    fn invert_element(self, element: &Self::Element) -> Self::Element {
        unsafe { element.invert_cyclotomic() }
    }
}
