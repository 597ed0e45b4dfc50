//! The Miller loop on precomputed lines, and the final exponentiation.

use std::array;

use blst::blst_fp12;

use super::lanes::Lanes;
use super::tower::Fp12Lanes;
use crate::portable::{apply_frobenius, invert_element};
use crate::{LineFactors, MillerStep, list_parameter_bits};

/// The result is correct up to a factor in the base field, which the final exponentiation removes.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn run_miller_loop<'a>(
    steps: impl Iterator<Item = MillerStep<'a>>,
    factors: [LineFactors; 2],
) -> blst_fp12 {
    let one = blst_fp12::default();
    let factors = factors.map(|[second, third]| {
        Lanes::from_elements(array::from_fn(|lane| [one.fp6[0].fp2[0].fp[0], second, third][lane % 3]))
    });
    let mut product = Fp12Lanes::from_element(one);
    for step in steps {
        product = match step {
            MillerStep::Square => product.multiply_element(&product),
            MillerStep::Product(factor) => product.multiply_element(&Fp12Lanes::from_element(*factor)),
            MillerStep::Line(pair_index, line) => {
                let line = Lanes::load_scaled(array::from_fn(|lane| line.fp2[lane % 3].fp[lane / 3]));
                product.multiply_by_line(line.multiply_lanes(&factors[pair_index]))
            }
        };
    }
    product.extract_element()
}

/// Raises an element of the cyclotomic subgroup to the curve's parameter, which is negative.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn raise_to_parameter(base: &Fp12Lanes) -> Fp12Lanes {
    let mut power = *base;
    for is_set in list_parameter_bits() {
        power = power.square_cyclotomic();
        if is_set {
            power = power.multiply_element(base);
        }
    }
    power.conjugate_element()
}

/// With `x` the parameter, the hard part's exponent is `(x - 1)^2 (x + p) (x^2 + p^2 - 1) + 3`, after Hayashida,
/// Hayasaka and Teruya (2020). That is three times the pairing's, as in `blst`.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn apply_final_exponent(product: blst_fp12) -> blst_fp12 {
    let product = &Fp12Lanes::from_element(product);
    let apply_scalar = |element: &Fp12Lanes, function: fn(blst_fp12) -> blst_fp12| {
        Fp12Lanes::from_element(function(element.extract_element()))
    };
    let unitary = product.conjugate_element().multiply_element(&apply_scalar(product, invert_element));
    let base = unitary.multiply_element(&apply_scalar(&unitary, apply_frobenius::<2>));
    let mut power = base;
    for _ in 0..2 {
        power = raise_to_parameter(&power).multiply_element(&power.conjugate_element());
    }
    power = raise_to_parameter(&power).multiply_element(&apply_scalar(&power, apply_frobenius::<1>));
    raise_to_parameter(&raise_to_parameter(&power))
        .multiply_element(&apply_scalar(&power, apply_frobenius::<2>))
        .multiply_element(&power.conjugate_element())
        .multiply_element(&base.square_cyclotomic())
        .multiply_element(&base)
        .extract_element()
}
