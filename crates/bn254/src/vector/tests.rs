//! Compares the vector code with the portable code. A CPU without the instructions never runs it, and skips these.

use ark_bn254::Fr;
use ark_ec::{AffineRepr, CurveGroup};
use proptest::prelude::*;
use wildgate_limbs::VectorUnit;

use super::lanes::Lanes;
use crate::SigningKey;
use crate::curve::{G1Affine, G2Affine};
use crate::encoding::{ELEMENT_BYTES, decode_element, encode_element};
use crate::field::{Fq, compute_inverse_root, convert_fq};
use crate::hint::{MULTIPLE_COUNT, build_signing_hint};
use crate::pairing::compute_portable_pairings;
use crate::tests::{generate_element, report_skip};

fn detect_or_report_skip() -> Option<VectorUnit> {
    report_skip(VectorUnit::detect_support(), "AVX-512 IFMA")
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn reduce_multiple(element: Fq, is_offset: bool, factor: i64) -> Fq {
    let lanes = Lanes::from_elements(&[element])
        .add_lanes(Lanes::get_modulus_multiple(1).scale_all(is_offset.into()));
    lanes.normalize_limbs().scale_all(factor).reduce_value().extract_element(0)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn reduction_covers_its_whole_range(element in generate_element(), is_offset: bool) {
        let Some(_unit) = detect_or_report_skip() else { return Ok(()) };
        // The division makes the extreme limbs of `element` those of the lanes.
        let element = convert_fq(element) / Fq::from(16);
        for factor in -15..=26 {
            // SAFETY: `_unit` shows that the CPU has the instructions.
            prop_assert_eq!(unsafe { reduce_multiple(element, is_offset, factor) }, element * Fq::from(factor));
        }
    }

    #[test]
    fn roots_match(elements in prop::collection::vec(generate_element().prop_map(convert_fq), 0..20)) {
        let Some(unit) = detect_or_report_skip() else { return Ok(()) };
        let expected: Vec<_> = elements.iter().copied().map(compute_inverse_root).collect();
        prop_assert_eq!(super::compute_inverse_roots(unit, &elements), expected);
    }

    #[test]
    fn only_a_true_hint_is_used(
        key_bytes: [u8; 32], message: [u8; 32], index: prop::sample::Index, replacement in generate_element(),
    ) {
        let Some(_unit) = detect_or_report_skip() else { return Ok(()) };
        let (key, hint) = (SigningKey::decode_bytes(&key_bytes).unwrap(), build_signing_hint(&message, b"test"));
        let try_hint = |hint: &[u8]| key.try_hint(&message, b"test", hint);
        let signature = key.sign_message(&message, b"test");
        prop_assert_eq!(try_hint(&hint), Some(signature));
        prop_assert_eq!(try_hint(&hint[..index.index(hint.len())]), None);
        prop_assert_eq!(try_hint(&build_signing_hint(b"other", b"test")), None);
        // The true hashed point, with the consistent multiples of another.
        let root_offset = 2 * (MULTIPLE_COUNT - 1) * ELEMENT_BYTES;
        let mixed = [&build_signing_hint(b"other", b"test")[..root_offset], &hint[root_offset..]].concat();
        prop_assert_eq!(try_hint(&mixed), None);
        prop_assert_eq!(key.sign_with_hint(&message, b"test", &mixed), signature);
        for offset in (0..hint.len()).step_by(ELEMENT_BYTES) {
            let (mut altered, range) = (hint.clone(), offset..offset + ELEMENT_BYTES);
            encode_element(convert_fq(replacement), &mut altered[range.clone()]);
            prop_assert_eq!(try_hint(&altered), None);
            // Either square root proves the same.
            encode_element(-decode_element(&hint[range.clone()]).unwrap(), &mut altered[range]);
            prop_assert_eq!(try_hint(&altered), (offset >= root_offset).then_some(signature));
        }
    }

    #[test]
    fn pairings_match(scalars in prop::collection::vec([1..=u128::MAX, 1..=u128::MAX], 1..11)) {
        let Some(unit) = detect_or_report_skip() else { return Ok(()) };
        let create_pair = |[first, second]: [Fr; 2]| {
            ((G1Affine::generator() * first).into_affine(), (G2Affine::generator() * second).into_affine())
        };
        let pairs: Vec<_> = scalars.iter().map(|scalars| create_pair(scalars.map(Fr::from))).collect();
        prop_assert_eq!(super::compute_pairings(unit, &pairs), compute_portable_pairings(&pairs));
    }
}
