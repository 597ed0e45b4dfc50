//! The optimal ate pairing without vector instructions. arkworks computes the lines of each key.

use std::borrow::Cow;
use std::sync::LazyLock;

use ark_ec::AffineRepr;
use ark_ec::bn::BnConfig;
use ark_ff::Field;

use crate::curve::{Fq12, G1Affine, G2Affine, G2Prepared, PairingConfig};
use crate::final_exponent::{CyclotomicGroup, apply_final_exponent};
use crate::tower::{Fq12Coefficients, split_complex};

pub static NEGATED_GENERATOR_LINES: LazyLock<G2Prepared> = LazyLock::new(|| (-G2Affine::generator()).into());

#[derive(Clone, Copy)]
struct ScalarGroup;

impl CyclotomicGroup for ScalarGroup {
    type Element = Fq12Coefficients;

    fn load_element(self, element: Fq12) -> Self::Element {
        Fq12Coefficients::from_element(element)
    }

    fn extract_element(self, element: &Self::Element) -> Fq12 {
        element.extract_element()
    }

    fn multiply_elements(self, left: &Self::Element, right: &Self::Element) -> Self::Element {
        left.multiply_element(right)
    }

    fn square_element(self, element: &Self::Element) -> Self::Element {
        element.square_cyclotomic()
    }

    fn invert_element(self, element: &Self::Element) -> Self::Element {
        element.invert_cyclotomic()
    }
}

/// The points whose lines end a Miller loop: the image of `key` under the Frobenius endomorphism of the twisted curve,
/// and the negated image of that.
#[cfg(target_arch = "x86_64")]
pub fn list_frobenius_images(key: G2Affine) -> [G2Affine; 2] {
    let apply_frobenius = |point: G2Affine| {
        let x = point.x.frobenius_map(1) * PairingConfig::TWIST_MUL_BY_Q_X;
        G2Affine::new_unchecked(x, point.y.frobenius_map(1) * PairingConfig::TWIST_MUL_BY_Q_Y)
    };
    let image = apply_frobenius(key);
    [image, -apply_frobenius(image)]
}

fn prepare_lines(key: G2Affine) -> Cow<'static, G2Prepared> {
    if key == -G2Affine::generator() {
        Cow::Borrowed(&NEGATED_GENERATOR_LINES)
    } else {
        Cow::Owned(key.into())
    }
}

fn run_miller_loop(pairs: &[(G1Affine, G2Affine)]) -> Fq12Coefficients {
    let pairs: Vec<_> = pairs.iter().map(|&(point, key)| (point, prepare_lines(key))).collect();
    let (mut product, mut line_index) = (Fq12Coefficients::from_element(Fq12::ONE), 0);
    let mut multiply_by_lines = |product: &mut Fq12Coefficients, line_count: usize| {
        for (point, lines) in &pairs {
            for &(first, second, third) in &lines.ell_coeffs[line_index..][..line_count] {
                let (first, second) =
                    ([first.c0 * point.y, first.c1 * point.y], [second.c0 * point.x, second.c1 * point.x]);
                *product = product.multiply_by_line([&first, &second, &split_complex(third)]);
            }
        }
        line_index += line_count;
    };
    for &digit in PairingConfig::ATE_LOOP_COUNT.iter().rev().skip(1) {
        product = product.square_element();
        multiply_by_lines(&mut product, 1 + usize::from(digit != 0));
    }
    // Those of the key's two images under the Frobenius endomorphism.
    multiply_by_lines(&mut product, 2);
    product
}

/// The product of the pairings. No point may be the identity.
pub fn compute_portable_pairings(pairs: &[(G1Affine, G2Affine)]) -> Option<Fq12> {
    apply_final_exponent(ScalarGroup, run_miller_loop(pairs).extract_element())
}
