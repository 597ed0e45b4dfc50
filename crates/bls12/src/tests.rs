use blst::{blst_fp12, blst_p1_affine};
use blstrs::{G1Projective, G2Projective, Scalar};
use group::{Curve, Group};
use proptest::prelude::*;

use crate::witness::is_easy_part_one;
use crate::{PreparedKey, WITNESS_BYTES, Witness, portable};

/// Never 0.
pub fn generate_scalar() -> impl Strategy<Value = Scalar> {
    any::<[u64; 4]>().prop_map(|[a, b, c, d]| Scalar::from_u64s_le(&[a | 1, b, c, d >> 2]).unwrap())
}

pub fn create_key(secret: Scalar) -> PreparedKey {
    PreparedKey::new(*(G2Projective::generator() * secret).to_affine().as_ref())
}

pub fn create_point(scalar: Scalar) -> blst_p1_affine {
    *(G1Projective::generator() * scalar).to_affine().as_ref()
}

proptest! {
    #[test]
    fn only_the_signature_of_the_key_passes([secret, hash, error] in prop::array::uniform3(generate_scalar())) {
        let key = create_key(secret);
        for (signature, is_valid) in [(secret * hash, true), (secret * hash + error, false), (-secret * hash, false)] {
            let points = [hash, signature].map(create_point);
            prop_assert_eq!(key.verify_points(points, None), is_valid);
            let product = portable::run_miller_loop(key.list_steps(None), points.map(portable::compute_line_factors));
            prop_assert_eq!(product.final_exp() == blst_fp12::default(), is_valid);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn the_computed_witness_replaces_the_final_exponentiation([secret, hash] in prop::array::uniform2(generate_scalar())) {
        let (key, points) = (create_key(secret), [hash, secret * hash].map(create_point));
        let witness = Witness::from_bytes(&key.compute_witness(points).to_bytes().try_into().unwrap()).unwrap();
        prop_assert!(is_easy_part_one(key.compute_product(points, Some(witness))));
        prop_assert!(!is_easy_part_one(key.compute_product(points, None)));
        let factors = points.map(portable::compute_line_factors);
        let portable_product = portable::run_miller_loop(key.list_steps(Some(&witness.0)), factors);
        prop_assert!(is_easy_part_one(portable_product * portable::apply_frobenius::<1>(witness.0)));
    }

    #[test]
    fn no_witness_changes_the_result(
        [secret, hash, error] in prop::array::uniform3(generate_scalar()),
        bytes in prop::collection::vec(any::<u8>(), WITNESS_BYTES),
    ) {
        let key = create_key(secret);
        let [valid, invalid] = [secret * hash, secret * hash + error].map(|signature| [hash, signature].map(create_point));
        let mut witnesses = [valid, invalid].map(|points| Some(key.compute_witness(points))).to_vec();
        witnesses.extend([bytes.try_into().unwrap(), [0xff; _]].iter().map(Witness::from_bytes));
        for witness in witnesses {
            prop_assert_eq!([valid, invalid].map(|points| key.verify_points(points, witness)), [true, false]);
        }
    }
}

#[test]
fn no_encoding_of_zero_is_a_witness() {
    let minus_one =
        portable::conjugate_element(blst_fp12 { fp6: [blst_fp12::default().fp6[0]; 2] }).fp6[1].fp2[0].fp[0];
    let mut modulus = portable::encode_coefficient(&minus_one);
    *modulus.last_mut().unwrap() += 1;
    for coefficient in [[0; _], modulus] {
        assert!(Witness::from_bytes(&coefficient.repeat(12).try_into().unwrap()).is_none());
    }
    assert!(!is_easy_part_one(blst_fp12 { fp6: Default::default() }));
}

#[test]
fn the_identity_is_no_signature_of_the_identity() {
    assert!(!create_key(Scalar::from(2)).verify_points([blst_p1_affine::default(); 2], None));
}
