//! The costly operations on CPUs with AVX-512 IFMA, which multiplies eight field elements in about the time of one.
//!
//! Each has a portable counterpart with the same result. This file holds the only calls into code that needs the
//! instructions.

#![allow(unsafe_code)]

mod lanes;
mod multiplication;
mod pairing;
#[cfg(test)]
mod tests;
mod tower;

use wildgate_limbs::VectorUnit;

use self::tower::Fq12Lanes;
use crate::curve::{Fq12, G1Affine, G1Projective, G2Affine};
use crate::field::Fq;
use crate::final_exponent::{CyclotomicGroup, apply_final_exponent};
use crate::hint::Multiples;

/// See [`crate::field::compute_inverse_root`].
pub fn compute_inverse_roots(_unit: VectorUnit, elements: &[Fq]) -> Vec<Fq> {
    // SAFETY: `_unit` shows that the CPU has the instructions.
    unsafe { lanes::compute_inverse_roots(elements) }
}

/// `digits` are those of both halves of a scalar, least significant first, and each pair is 0 or a sixth
/// root of unity. The inverse root of `radicand` comes at no further cost, if the scalar has full length.
pub fn multiply_point(
    _unit: VectorUnit,
    digits: &[[i8; 2]],
    point: G1Affine,
    radicand: Option<Fq>,
) -> (G1Projective, Option<Fq>) {
    // SAFETY: as above.
    unsafe { multiplication::multiply_point(digits, point, radicand) }
}

/// The product of the first of `multiples`; `None` if any other is false, or if the product is the identity.
pub fn multiply_from_multiples(
    _unit: VectorUnit,
    digits: &[[i8; 2]],
    multiples: &Multiples,
) -> Option<G1Affine> {
    // SAFETY: as above.
    unsafe { multiplication::multiply_from_multiples(digits, multiples) }
}

/// The product of the pairings. No point may be the identity.
pub fn compute_pairings(unit: VectorUnit, pairs: &[(G1Affine, G2Affine)]) -> Option<Fq12> {
    // SAFETY: as above.
    apply_final_exponent(unit, unsafe { pairing::compute_miller_product(pairs) })
}

// SAFETY: in each method, `self` shows that the CPU has the instructions.
impl CyclotomicGroup for VectorUnit {
    type Element = Fq12Lanes;

    fn load_element(self, element: Fq12) -> Self::Element {
        unsafe { Fq12Lanes::from_element(element) }
    }

    fn extract_element(self, element: &Self::Element) -> Fq12 {
        element.extract_element()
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
