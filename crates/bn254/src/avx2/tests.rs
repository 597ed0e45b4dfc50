//! Compares the AVX2 code with the portable code. A CPU without the instructions never runs it, and skips these.

use ark_bn254::{Fr, g1};
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, CyclotomicMultSubgroup, Field, PrimeField};
use proptest::prelude::*;

use super::Avx2Unit;
use super::lanes::{Lanes, sum_multiples, sum_products};
use super::tower::Fq12Lanes;
use crate::curve::{Fq2, Fq12, G1Affine, G2Affine};
use crate::field::{Fq, compute_inverse_root, convert_fq};
use crate::hint::{build_signing_hint, decode_multiples, decode_point};
use crate::multiplication::RecodedScalar;
use crate::pairing::compute_portable_pairings;
use crate::tests::{generate_element, report_skip};

const MAX_LIMB: i64 = 1 << 43;
/// Of `3p`.
const MAX_TOP_LIMB: i64 = 3 * (Fq::MODULUS.0[3] >> 28) as i64;

fn detect_or_report_skip() -> Option<Avx2Unit> {
    report_skip(Avx2Unit::detect_support(), "AVX2 and FMA")
}

/// Reduced values. Those with equal limbs at the bound fill a column of their product.
fn generate_lanes() -> impl Strategy<Value = Lanes> {
    let generate_limb = |bound: i64| prop_oneof![Just(0), Just(bound), Just(-bound), -bound..=bound];
    let low_limbs = prop_oneof![
        [(); 5].map(|()| generate_limb(MAX_LIMB)),
        (-2..=0_i64).prop_map(|offset| [MAX_LIMB + offset; 5])
    ];
    (low_limbs, generate_limb(MAX_TOP_LIMB))
        .prop_map(|([a, b, c, d, e], top)| Lanes::repeat_number([a, b, c, d, e, top]))
        .no_shrink()
}

impl std::fmt::Debug for Lanes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_limbs().fmt(formatter)
    }
}

/// The element in the first lane, without the vector code.
fn evaluate_limbs(lanes: &Lanes) -> Fq {
    let radix = Fq::from(2 * MAX_LIMB);
    lanes.get_limbs().iter().fold(Fq::ZERO, |sum, limb| (sum + Fq::from(limb[0] as i64)) / radix)
}

fn is_reduced(lanes: &Lanes) -> bool {
    let [low_limbs @ .., top_limb] = lanes.get_limbs().map(|limb| limb[0].abs());
    low_limbs.iter().all(|&limb| limb.fract() == 0.0 && limb as i64 <= MAX_LIMB + (1 << 10))
        && top_limb as i64 <= MAX_TOP_LIMB
}

#[target_feature(enable = "avx2,fma")]
fn check_largest_sum(left: Lanes, right: Lanes, sign: i16) -> Result<(), TestCaseError> {
    // Twelve products whose weights sum to 80.
    let (single, scaled) = (left.scale_all(sign), left.scale_all(7 * sign));
    let triple = left.scale_all(3 * sign);
    let factors = [[&scaled; 11].as_slice(), &[&triple]].concat();
    let sums = [
        sum_products(&Vec::from_iter(factors.iter().map(|&factor| [factor, &right]))),
        sum_multiples(&Vec::from_iter(factors.iter().map(|&factor| (factor, 3, &right)))),
        left.scale_all(80 * sign).multiply_lanes(&right),
    ];
    let expected = evaluate_limbs(&single) * evaluate_limbs(&right) * Fq::from(80);
    for sum in sums {
        prop_assert!(is_reduced(&sum), "sum is {sum:?}");
        prop_assert_eq!([evaluate_limbs(&sum), sum.extract_elements()[0]], [expected; 2]);
    }
    for factor in [1, 80, 166] {
        let reduced = left.scale_all(factor * sign).reduce_value();
        prop_assert!(is_reduced(&reduced), "reduced is {reduced:?}");
        prop_assert_eq!(evaluate_limbs(&reduced), evaluate_limbs(&single) * Fq::from(factor));
    }
    prop_assert_eq!(single.scale_all(80).extract_elements(), [evaluate_limbs(&single) * Fq::from(80); 4]);
    Ok(())
}

#[target_feature(enable = "avx2,fma")]
fn check_tower(a: Fq12, b: Fq12) -> Result<(), TestCaseError> {
    let (x, y) = (Fq12Lanes::from_element(a), Fq12Lanes::from_element(b));
    let (mut line_product, line) = (a, [b.c0.c0, b.c1.c0, b.c1.c1]);
    line_product.mul_by_034(&line[0], &line[1], &line[2]);
    let line = line.map(|coefficient| Lanes::from_complex([Fq2::ONE, coefficient]));
    let actual = [
        x,
        x.multiply_element(&y),
        x.square_element(),
        x.multiply_by_line(line.each_ref().map(|lanes| (lanes, 1))),
        x.square_cyclotomic(),
    ];
    let expected = [a, a * b, a.square(), line_product, a.cyclotomic_square()];
    prop_assert_eq!(actual.map(|element| element.extract_element()), expected);
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2_000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn operations_are_exact_at_their_bounds(left in generate_lanes(), right in generate_lanes(), is_negated: bool) {
        let Some(_unit) = detect_or_report_skip() else { return Ok(()) };
        // SAFETY: `_unit` shows that the CPU has the instructions.
        unsafe { check_largest_sum(left, right, if is_negated { -1 } else { 1 }) }?;
    }

    #[test]
    fn tower_matches(parts in [(); 24].map(|()| generate_element().prop_map(convert_fq))) {
        let Some(_unit) = detect_or_report_skip() else { return Ok(()) };
        let [a, b] = [&parts[..12], &parts[12..]].map(|parts| Fq12::from_base_prime_field_elems(parts.iter().copied()).unwrap());
        // SAFETY: as above.
        unsafe { check_tower(a, b) }?;
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn roots_match(elements in prop::collection::vec(generate_element().prop_map(convert_fq), 0..20)) {
        let Some(unit) = detect_or_report_skip() else { return Ok(()) };
        let expected: Vec<_> = elements.iter().copied().map(compute_inverse_root).collect();
        prop_assert_eq!(unit.compute_inverse_roots(&elements), expected);
    }

    #[test]
    fn only_true_multiples_are_used(
        scalar in prop_oneof![any::<[u8; 32]>().prop_map(|bytes| Fr::from_be_bytes_mod_order(&bytes)), (1..9).prop_map(Fr::from)],
        message: [u8; 32],
        replacement in generate_element().prop_map(convert_fq),
    ) {
        let Some(unit) = detect_or_report_skip() else { return Ok(()) };
        let hint = build_signing_hint(&message, b"test");
        let point = decode_point(&message, b"test", &hint).unwrap();
        let (multiples, expected) = (decode_multiples(point, &hint).unwrap(), (point * scalar).into_affine());
        let digits = RecodedScalar::with_units(g1::Config::scalar_decomposition(scalar).into());
        let multiply = |multiples| unit.multiply_from_multiples(digits.get_digits(), &multiples);
        prop_assert_eq!(multiply(multiples), Some(expected));
        let other_multiples = decode_multiples(point, &build_signing_hint(b"other", b"test")).unwrap();
        prop_assert_eq!(multiply(other_multiples), None);
        for (index, G1Affine { x, y, .. }) in multiples.into_iter().enumerate().skip(1) {
            for (x, y) in [(replacement, y), (x, replacement), (x, -y), (Fq::ZERO, Fq::ZERO)] {
                let mut altered = multiples;
                altered[index] = G1Affine::new_unchecked(x, y);
                prop_assert_eq!(multiply(altered), (index % 2 == 1).then_some(expected), "index is {}", index);
            }
        }
    }

    #[test]
    fn pairings_match(scalars in prop::collection::vec([1..=u128::MAX, 1..=u128::MAX], 0..6), has_generator: bool) {
        let Some(unit) = detect_or_report_skip() else { return Ok(()) };
        let create_pair = |[first, second]: [Fr; 2]| {
            ((G1Affine::generator() * first).into_affine(), (G2Affine::generator() * second).into_affine())
        };
        let mut pairs: Vec<_> = scalars.iter().map(|scalars| create_pair(scalars.map(Fr::from))).collect();
        pairs.extend(has_generator.then(|| create_pair([Fr::from(7), -Fr::ONE])));
        prop_assert_eq!(unit.compute_pairings(&pairs), compute_portable_pairings(&pairs));
    }
}
