//! What one signer of a message can compute for all others. They verify every part of it, so its sender is not trusted.
//!
//! A signature is 128 dependent doublings of the hashed point. With every 16th multiple given, each lane of the vector
//! code does 16 of them, and must arrive at the next lane's start. The AVX2 code uses every 32nd
//! multiple, and the scalar code only the roots. See `journal/cost-of-a-vote.md`.
//!
//! A hint is big-endian field elements: `x` and `y` of those multiples, and then one root per candidate for the hashed
//! point's `x`. That is a square root of `-(x^3 + 3)` for each that is not on the curve, and at last one of `y`.

use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, Field};

use crate::curve::{G1Affine, G1Projective};
use crate::encoding::{ELEMENT_BYTES, decode_element, encode_element};
use crate::field::compute_inverse_root;
use crate::hashing::{HashedMessage, evaluate_curve, list_candidates};

pub const MULTIPLE_COUNT: usize = 8;
/// Between two multiples.
pub const DOUBLING_COUNT: usize = 16;

/// The hashed point, and the claims for its multiples, which need not be on the curve.
#[cfg(target_arch = "x86_64")]
pub type Multiples = [G1Affine; MULTIPLE_COUNT];

/// For [`crate::SigningKey::sign_with_hint`]: about 512 bytes.
pub fn build_signing_hint(message: &[u8], dst: &[u8]) -> Vec<u8> {
    let point = HashedMessage::new(message, dst).compute_point();
    let double_repeatedly = |multiple: &mut G1Projective, _| {
        (0..DOUBLING_COUNT).for_each(|_| _ = multiple.double_in_place());
        Some(*multiple)
    };
    let multiples: Vec<_> = (1..MULTIPLE_COUNT).scan(point.into_group(), double_repeatedly).collect();
    let coordinates =
        G1Projective::normalize_batch(&multiples).into_iter().flat_map(|point| [point.x, point.y]);
    let squares = list_candidates(message, dst).take_while(|x| *x != point.x).map(|x| -evaluate_curve(x));
    let roots = squares.chain([point.y]).map(|square| square * compute_inverse_root(square));
    let mut hint = Vec::new();
    for element in coordinates.chain(roots) {
        let start = hint.len();
        hint.resize(start + ELEMENT_BYTES, 0);
        encode_element(element, &mut hint[start..]);
    }
    hint
}

/// `None` unless `hint` proves the hashed point. -1 is no square and no point has `y = 0`, so no candidate has both
/// kinds of root.
pub fn decode_point(message: &[u8], dst: &[u8], hint: &[u8]) -> Option<G1Affine> {
    let roots = hint.chunks(ELEMENT_BYTES).skip(2 * (MULTIPLE_COUNT - 1)).map(decode_element);
    for (root, x) in roots.zip(list_candidates(message, dst)) {
        let (square, y_squared) = (root?.square(), evaluate_curve(x));
        if square != -y_squared {
            return (square.square() == y_squared).then(|| G1Affine::new_unchecked(x, square));
        }
    }
    None
}

/// `point` is the result of [`decode_point`].
#[cfg(target_arch = "x86_64")]
pub fn decode_multiples(point: G1Affine, hint: &[u8]) -> Option<Multiples> {
    let (mut elements, mut multiples) = (hint.chunks(ELEMENT_BYTES).map(decode_element), [point; _]);
    for multiple in &mut multiples[1..] {
        *multiple = G1Affine::new_unchecked(elements.next()??, elements.next()??);
    }
    Some(multiples)
}
