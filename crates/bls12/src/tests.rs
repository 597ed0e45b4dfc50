use blst::{blst_fp12, blst_p1_affine};
use blstrs::{G1Projective, G2Projective, Scalar};
use group::{Curve, Group};
use proptest::prelude::*;

use crate::{PreparedKey, portable};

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
            prop_assert_eq!(key.verify_points(points), is_valid);
            let product = portable::compute_pairings(&key, points.map(portable::compute_line_factors));
            prop_assert_eq!(product == blst_fp12::default(), is_valid);
        }
    }
}

#[test]
fn the_identity_is_no_signature_of_the_identity() {
    assert!(!create_key(Scalar::from(2)).verify_points([blst_p1_affine::default(); 2]));
}
