//! Compares each replaced algorithm with unmodified `ark_bn254`.

use ark_ec::pairing::Pairing;
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInt, BigInteger, CyclotomicMultSubgroup, Field, PrimeField};
use proptest::prelude::*;

use crate::curve::{Fq2, Fq12, G1Affine, G1Projective, G2Affine, G2Projective};
use crate::encoding::{ELEMENT_BYTES, encode_element};
use crate::field::*;
use crate::hashing::HashedMessage;
use crate::hint::{MULTIPLE_COUNT, decode_point};
use crate::multiplication::{RecodedScalar, WINDOW_BITS, add_affine_point};
use crate::pairing::compute_portable_pairings;
use crate::tower::Fq12Coefficients;
use crate::*;

const DST: &[u8] = b"test";

/// Montgomery representations, with the limbs that stress carries and the values next to the modulus.
pub fn generate_element() -> impl Strategy<Value = ark_bn254::Fq> {
    let limb = || prop_oneof![Just(0), Just(1), Just(u64::MAX), any::<u64>()];
    ([limb(), limb(), limb(), limb()], any::<bool>()).prop_map(|([a, b, c, d], is_negated)| {
        let element = ark_bn254::Fq::new_unchecked(BigInt([a, b, c, d >> 3]));
        if is_negated { -element } else { element }
    })
}

/// Returns `unit`. The test harness has no skip at run time, and hides what a passing test prints with `eprintln!`.
#[cfg(target_arch = "x86_64")]
pub fn report_skip<Unit>(unit: Option<Unit>, instructions: &str) -> Option<Unit> {
    use std::io::Write;
    thread_local!(static IS_REPORTED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
    if unit.is_none() && !IS_REPORTED.replace(true) {
        let test_name = std::thread::current().name().unwrap_or_default().to_owned();
        let line = format!("skipped: {test_name}, because this CPU has no {instructions}\n");
        std::io::stderr().write_all(line.as_bytes()).unwrap();
    }
    unit
}

fn convert_fq12(element: ark_bn254::Fq12) -> Fq12 {
    Fq12::from_base_prime_field_elems(element.to_base_prime_field_elements().map(convert_fq)).unwrap()
}

fn create_key(seed: u8) -> SigningKey {
    SigningKey::decode_bytes(&[seed; 32]).unwrap()
}

fn create_statement(seed: u8, message: &[u8]) -> Statement<'_> {
    let key = create_key(seed);
    Statement { key: key.derive_public_key(), message, signature: key.sign_message(message, DST) }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4_000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn field_matches_the_library([a, b, c, d] in [(); 4].map(|()| generate_element())) {
        let [w, x, y, z] = [a, b, c, d].map(convert_fq);
        prop_assert_eq!([w + x, w - x, w.double(), w * x, w.square()], [a + b, a - b, a.double(), a * b, a * a].map(convert_fq));
        prop_assert_eq!(Fq::sum_of_products(&[w, x], &[y, z]), convert_fq(a * c + b * d));
        prop_assert_eq!(sum_portable_products(&[w, x], &[y, z]), w * y + x * z);
        prop_assert_eq!(sum_portable_products(&[w], &[x]), w * x);
        prop_assert_eq!(w.inverse(), a.inverse().map(convert_fq));
        prop_assert_eq!(is_square(w), a.legendre().is_qr());
        prop_assert_eq!(halve_element(w).double(), w);
    }

    #[test]
    fn sum_of_six_products_matches_the_library(factors in [(); 6].map(|()| [(); 2].map(|()| generate_element()))) {
        let expected = convert_fq((0..3).map(|index| ark_bn254::Fq::sum_of_products(&factors[index], &factors[3 + index])).sum());
        let [a, b, c, right @ ..] = factors.map(|pair| pair.map(convert_fq));
        prop_assert_eq!([sum_six_products([&a, &b, &c], &right), sum_six_portable_products([&a, &b, &c], &right)], [expected; 2]);
    }

    /// The extreme limbs are those of the result, where the estimate of the quotient is too low.
    #[test]
    fn combination_is_reduced(expected in generate_element().prop_map(convert_fq), right in generate_element().prop_map(convert_fq)) {
        fn solve_and_combine<const LEFT: u64, const RIGHT: i64>(result: Fq, right: Fq) -> Fq {
            combine_elements::<LEFT, RIGHT>(&((result - right * Fq::from(RIGHT)) / Fq::from(LEFT)), &right)
        }
        let functions = [solve_and_combine::<9, 1>, solve_and_combine::<9, -1>, solve_and_combine::<3, -2>, solve_and_combine::<6, 2>];
        prop_assert_eq!(functions.map(|function| function(expected, right)), [expected; 4]);
    }

    #[test]
    fn tower_matches_the_library(parts in [(); 24].map(|()| generate_element())) {
        let [a, b] = [&parts[..12], &parts[12..]].map(|parts| ark_bn254::Fq12::from_base_prime_field_elems(parts.iter().copied()).unwrap());
        let [x, y] = [a, b].map(|element| Fq12Coefficients::from_element(convert_fq12(element)));
        let (mut line_product, line) = (a, [b.c0.c0, b.c1.c0, b.c1.c1]);
        line_product.mul_by_034(&line[0], &line[1], &line[2]);
        let line = line.map(|coefficient| [coefficient.c0, coefficient.c1].map(convert_fq));
        let actual = [x.multiply_element(&y), x.square_element(), x.multiply_by_line(line.each_ref()), x.square_cyclotomic()];
        let expected = [a * b, a.square(), line_product, a.cyclotomic_square()];
        prop_assert_eq!(actual.map(|element| element.extract_element()), expected.map(convert_fq12));
    }

    #[test]
    fn signature_is_the_hashed_point_times_the_key(element in generate_element(), message in any::<[u8; 32]>()) {
        let scalar = ark_bn254::Fr::from_le_bytes_mod_order(&element.0.to_bytes_le());
        let Some(key) = SigningKey::decode_bytes(&scalar.into_bigint().to_bytes_be().try_into().unwrap()) else {
            prop_assert_eq!(scalar, ark_bn254::Fr::ZERO);
            return Ok(());
        };
        let point = HashedMessage::new(&message, DST).compute_point();
        let [x, y] = [point.x, point.y].map(|part| ark_bn254::Fq::new_unchecked(part.0));
        let expected = (ark_bn254::G1Affine::new(x, y) * scalar).into_affine();
        let signature = key.sign_message(&message, DST);
        let digits = RecodedScalar::with_window(ark_bn254::g1::Config::scalar_decomposition(scalar).into(), WINDOW_BITS);
        prop_assert_eq!(digits.multiply_portably(point), signature.0);
        let (product, inverse) = digits.multiply_and_invert_portably(point, point.y.square());
        prop_assert_eq!(inverse * product.z * point.y, Fq::ONE);
        prop_assert_eq!(key.sign_with_hint(&message, DST, &build_signing_hint(&message, DST)), signature);
        prop_assert!(y.legendre().is_qr());
        prop_assert_eq!((signature.0.x, signature.0.y), (convert_fq(expected.x), convert_fq(expected.y)));
        prop_assert_eq!(Signature::decode_bytes(&signature.encode_bytes()), Some(signature));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    /// The last key is the one with prepared lines.
    #[test]
    fn pairing_matches_the_library(scalars in prop::collection::vec([1..=u128::MAX, 1..=u128::MAX], 0..4), last_scalar in 1..=u128::MAX) {
        let scalars = scalars.iter().map(|pair| pair.map(ark_bn254::Fr::from)).chain([[last_scalar.into(), -ark_bn254::Fr::ONE]]);
        let create_pair = |[first, second]: [ark_bn254::Fr; 2]| {
            ((G1Affine::generator() * first).into_affine(), (G2Affine::generator() * second).into_affine())
        };
        let exponent: ark_bn254::Fr = scalars.clone().map(|[first, second]| first * second).sum();
        let expected = ark_bn254::Bn254::pairing(ark_bn254::G1Affine::generator() * exponent, ark_bn254::G2Affine::generator());
        prop_assert_eq!(compute_portable_pairings(&Vec::from_iter(scalars.map(create_pair))), Some(convert_fq12(expected.0)));
    }

    #[test]
    fn roots_in_pairs_match_the_single_ones(elements in prop::collection::vec(generate_element().prop_map(convert_fq), 0..6)) {
        prop_assert_eq!(compute_portable_inverse_roots(&elements), Vec::from_iter(elements.iter().copied().map(compute_inverse_root)));
    }

    #[test]
    fn only_true_roots_give_the_hashed_point(message: [u8; 32], replacement in generate_element()) {
        let hint = build_signing_hint(&message, DST);
        prop_assert_eq!(decode_point(&message, DST, &hint), Some(HashedMessage::new(&message, DST).compute_point()));
        prop_assert_eq!(decode_point(b"other", DST, &hint), None);
        for offset in (0..hint.len()).step_by(ELEMENT_BYTES).skip(2 * (MULTIPLE_COUNT - 1)) {
            let mut altered = hint.clone();
            encode_element(convert_fq(replacement), &mut altered[offset..][..ELEMENT_BYTES]);
            prop_assert_eq!([&altered, &hint[..offset + 1]].map(|hint| decode_point(&message, DST, hint)), [None; 2]);
        }
    }
}

#[test]
fn largest_factors_do_not_overflow_a_sum_of_six_products() {
    let mut limbs = Fq::MODULUS;
    limbs.sub_with_borrow(&BigInt::one());
    let extremes = [limbs, BigInt([u64::MAX, u64::MAX, u64::MAX, limbs.0[3] - 1])].map(Fq::new_unchecked);
    for (left, right) in extremes.into_iter().flat_map(|left| extremes.map(|right| (left, right))) {
        assert_eq!(sum_six_products([&[left; 2]; 3], &[[right; 2]; 3]), left * right * Fq::from(6));
    }
}

#[test]
fn addition_covers_the_identity_and_equal_and_opposite_points() {
    let multiply = |factor: i64| G1Projective::from(G1Affine::generator()) * ark_bn254::Fr::from(factor);
    for factor in [0, 5, -5, 7] {
        let mut sum = multiply(factor);
        add_affine_point(&mut sum, &multiply(5).into_affine());
        assert_eq!(sum, multiply(factor + 5), "factor is {factor}");
    }
}

#[test]
fn no_altered_bit_of_a_signature_or_key_verifies() {
    let statement = || create_statement(1, b"message");
    let Statement { key, message, signature } = statement();
    assert!(verify_statements(&[statement()], DST) && !verify_statements(&[statement()], b"other"));
    for bit in 0..SIGNATURE_BYTES * 8 {
        let mut bytes = signature.encode_bytes();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let is_valid = |signature| verify_statements(&[Statement { key, message, signature }], DST);
        assert!(!Signature::decode_bytes(&bytes).is_some_and(is_valid), "bit {bit}");
    }
    assert_eq!(PublicKey::decode_keys([&key.encode_bytes()]), Ok(vec![key]));
    for bit in 0..PUBLIC_KEY_BYTES * 8 {
        let mut bytes = key.encode_bytes();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(PublicKey::decode_keys([&key.encode_bytes(), &bytes]), Err(1), "bit {bit}");
    }
}

#[test]
fn coordinate_above_the_modulus_is_refused() {
    let signature = create_key(1).sign_message(b"message", DST);
    let (mut bytes, mut x) = (signature.encode_bytes(), signature.0.x.into_bigint());
    x.add_with_carry(&Fq::MODULUS);
    bytes[16..].copy_from_slice(&x.to_bytes_be());
    assert_eq!(Signature::decode_bytes(&bytes), None);
}

#[test]
fn identity_is_neither_a_signature_nor_a_key() {
    let Statement { key, signature, .. } = create_statement(1, b"message");
    let shares = [signature, Signature(-signature.0)].map(|share| share.encode_bytes());
    assert_eq!(Signature::aggregate_shares(&shares), None);
    assert_eq!(Signature::aggregate_shares([]), None);
    assert_eq!(Signature::decode_bytes(&[0; SIGNATURE_BYTES]), None);
    assert_eq!(PublicKey::decode_keys([&[0; PUBLIC_KEY_BYTES]]), Err(0));
    let keys = KeySet::new(vec![key, PublicKey(-key.0)]);
    assert_eq!([keys.sum_keys(|_| true), keys.sum_keys(|_| false)], [None, None]);
}

#[test]
fn sum_of_shares_verifies_with_the_sum_of_their_keys() {
    let statements: Vec<_> = (1..=17).map(|seed| create_statement(seed, b"message")).collect();
    let shares: Vec<_> = statements.iter().map(|statement| statement.signature.encode_bytes()).collect();
    let key_set = KeySet::new(statements.iter().map(|statement| statement.key).collect());
    for share_count in 1..=shares.len() {
        let signature = Signature::aggregate_shares(&shares[..share_count]).unwrap();
        let results = [share_count, share_count % shares.len() + 1].map(|key_count| {
            let key = key_set.sum_keys(|index| index < key_count).unwrap();
            verify_statements(&[Statement { key, message: b"message", signature }], DST)
        });
        assert_eq!(results, [true, false], "share_count is {share_count}");
    }
}

#[test]
fn sum_of_keys_does_not_depend_on_the_earlier_sums() {
    let keys: Vec<_> = (1..=7).map(|seed| create_key(seed).derive_public_key()).collect();
    let key_set = KeySet::new(keys.clone());
    // Every subset, in an order with near and distant neighbors.
    for bitmap in (1..128).chain((1..128).map(|index| index * 37 % 128)) {
        let is_signer = |index: usize| bitmap >> index & 1 == 1;
        let expected: G2Projective =
            (0..7).filter(|&index| is_signer(index)).map(|index| keys[index].0).sum();
        assert_eq!(
            key_set.sum_keys(is_signer),
            Some(PublicKey(expected.into_affine())),
            "bitmap is {bitmap}"
        );
    }
}

#[test]
fn point_outside_the_subgroup_is_detected() {
    let find_point = |x: u64| G2Affine::get_point_from_x_unchecked(Fq2::from(x), true);
    assert!(!PublicKey((1..).find_map(find_point).unwrap()).is_in_subgroup());
    assert!(PublicKey(G2Affine::generator()).is_in_subgroup());
}

#[test]
fn invalid_signatures_do_not_cancel_in_one_check() {
    for second_seed in [1, 2] {
        let mut statements = [create_statement(1, b"first"), create_statement(second_seed, b"second")];
        assert!(verify_statements(&statements, DST));
        let error = create_key(3).sign_message(b"error", DST).0;
        for (statement, error) in statements.iter_mut().zip([error, -error]) {
            statement.signature.0 = (statement.signature.0 + error).into_affine();
        }
        assert!(!verify_statements(&statements, DST));
    }
}

/// A process selects its code once, so a CPU with AVX-512 reaches the callers of the AVX2 code only in a child process.
#[test]
fn public_functions_pass_their_tests_without_avx512() {
    let test_names = [
        "tests::signature_is_the_hashed_point_times_the_key",
        "tests::no_altered_bit_of_a_signature_or_key_verifies",
        "tests::invalid_signatures_do_not_cancel_in_one_check",
        "tests::sum_of_shares_verifies_with_the_sum_of_their_keys",
    ];
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    let output =
        command.env("WILDGATE_DISABLE_AVX512", "1").arg("--exact").args(test_names).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(report.contains(&format!("ok. {} passed", test_names.len())), "the child's report is {report}");
}
