//! Compares the vector code with `blst`. The tests pass without a check on a CPU that lacks the instructions.

#![allow(unsafe_code, reason = "the instructions are detected at run time")]

use std::array;

use blst::{blst_fp, blst_fp2, blst_fp6, blst_fp12};
use proptest::prelude::*;
use wildgate_limbs::VectorUnit;

use super::tower::Fp12Lanes;
use crate::portable;
use crate::tests::{create_key, create_point, generate_scalar};

/// The limbs of `p - 1`.
const MAX_ELEMENT: [u64; 6] = [
    0xb9fe_ffff_ffff_aaaa,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
];

/// Half of the coefficients are at an end of their range.
fn generate_element() -> impl Strategy<Value = blst_fp12> {
    let random_limbs = any::<[u64; 6]>().prop_map(|[a, b, c, d, e, f]| [a, b, c, d, e, f % MAX_ELEMENT[5]]);
    let limbs = prop_oneof![2 => random_limbs, 1 => Just([0; 6]), 1 => Just(MAX_ELEMENT)];
    prop::array::uniform12(limbs).prop_map(|limbs| {
        let build_coefficient =
            |index: usize| blst_fp2 { fp: array::from_fn(|part| blst_fp { l: limbs[2 * index + part] }) };
        blst_fp12 {
            fp6: [[0, 1, 2], [3, 4, 5]].map(|indices| blst_fp6 { fp2: indices.map(build_coefficient) }),
        }
    })
}

proptest! {
    #[test]
    fn products_match_blst(left in generate_element(), right in generate_element()) {
        let Some(_) = VectorUnit::detect_support() else { return Ok(()) };
        // SAFETY: the CPU has the instructions.
        let [converted, product] = unsafe {
            let lanes = Fp12Lanes::from_element(left);
            [lanes.extract_element(), lanes.multiply_element(&Fp12Lanes::from_element(right)).extract_element()]
        };
        prop_assert_eq!((converted, product), (left, left * right));
    }

    #[test]
    fn pairings_match_blst(scalars in prop::array::uniform3(generate_scalar())) {
        let Some(unit) = VectorUnit::detect_support() else { return Ok(()) };
        let key = create_key(scalars[0]);
        let factors = [scalars[1], scalars[2]].map(create_point).map(portable::compute_line_factors);
        let product = super::run_miller_loop(unit, key.list_steps(None), factors);
        let expected = portable::run_miller_loop(key.list_steps(None), factors).final_exp();
        prop_assert_eq!(super::apply_final_exponent(unit, product), expected);
    }
}
