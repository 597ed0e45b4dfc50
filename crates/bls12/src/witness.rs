//! A hint that replaces the final exponentiation, after Novakovic and Eagen, "On Proving Pairings" (2024).
//!
//! With `x` the curve's parameter, the group order `r` divides `p - x`. So for any `c` other than 0, the Miller loop's
//! result `f` and `f * c^(p - x)` have the same final exponentiation. If that is 1, there is a `c` for which its easy
//! part, the power `(p^6 - 1)(p^2 + 1)`, is 1 already. The power `c^-x` shares the loop's squarings.

use blst::{blst_fp, blst_fp6, blst_fp12};

use crate::portable::{
    apply_frobenius, conjugate_element, decode_coefficient, encode_coefficient, invert_element,
    square_cyclotomic,
};

pub const COEFFICIENT_BYTES: usize = 48;
pub const WITNESS_BYTES: usize = 12 * COEFFICIENT_BYTES;

/// The digits in base `p` of `-1 / ((p - x)(p^6 - 1)(p^2 + 1))` modulo `(p^4 - p^2 + 1) / r`, as little-endian limbs.
const ROOT_EXPONENT_DIGITS: [[u64; 6]; 4] = [
    [
        0x102e_bbf8_4072_87f4,
        0x12df_7980_6a76_a947,
        0xbaaa_e50d_a4ba_d32e,
        0x3df2_13ee_b929_a9dd,
        0x7404_d8b2_a2d7_166e,
        0x067c_134c_76cd_5b09,
    ],
    [
        0xeddf_0b48_c8c2_24dd,
        0xf79c_da91_72fc_59f6,
        0x6dbd_e098_dee6_b448,
        0x8a90_19a1_b2f7_8204,
        0x988f_8f5f_7c09_c92d,
        0x0c42_7e20_f01e_877a,
    ],
    [
        0x4b8d_4db4_048c_ba80,
        0xf93d_5482_12d7_9769,
        0x90b2_ab36_f418_c8f8,
        0xdb18_c849_0d5a_146b,
        0x440d_7532_9731_630f,
        0x07fa_f468_dfc7_4717,
    ],
    [0x518d_fe91_348d_c78a, 0x07d5_bdfb_bf1f_628f, 0, 0, 0, 0],
];

/// The element `c`. It is never 0.
#[derive(Clone, Copy, Debug)]
pub struct Witness(pub(crate) blst_fp12);

fn list_coefficients(element: &mut blst_fp12) -> impl Iterator<Item = &mut blst_fp> {
    element.fp6.iter_mut().flat_map(|half| &mut half.fp2).flat_map(|pair| &mut pair.fp)
}

impl Witness {
    /// `product` is the Miller loop's result. The witness is of no use unless its final exponentiation is 1.
    pub(crate) fn from_product(product: blst_fp12) -> Self {
        let unitary = conjugate_element(product) * invert_element(product);
        let base = unitary * apply_frobenius::<2>(unitary);
        // The element at an index is the product of the powers `base^(p^i)` for the bits `i` of that index.
        let mut table = vec![blst_fp12::default()];
        for power in
            [base, apply_frobenius::<1>(base), apply_frobenius::<2>(base), apply_frobenius::<3>(base)]
        {
            table.extend(table.clone().into_iter().map(|element| element * power));
        }
        Self((0..8 * COEFFICIENT_BYTES).rev().fold(blst_fp12::default(), |root, bit_index| {
            let bits = ROOT_EXPONENT_DIGITS.iter().map(|digit| digit[bit_index / 64] >> (bit_index % 64) & 1);
            square_cyclotomic(root) * table[bits.rev().fold(0, |index, bit| 2 * index + bit as usize)]
        }))
    }

    /// Returns `None` for 0. Each coefficient is big-endian, and is reduced.
    pub fn from_bytes(bytes: &[u8; WITNESS_BYTES]) -> Option<Self> {
        let mut element = blst_fp12::default();
        for (coefficient, bytes) in list_coefficients(&mut element).zip(bytes.as_chunks().0) {
            *coefficient = decode_coefficient(*bytes);
        }
        (element.fp6 != [blst_fp6::default(); 2]).then_some(Self(element))
    }

    pub fn to_bytes(mut self) -> Vec<u8> {
        list_coefficients(&mut self.0).flat_map(|coefficient| encode_coefficient(coefficient)).collect()
    }
}

/// Whether `product^((p^6 - 1)(p^2 + 1))` is 1, which holds if `product^(p^2 + 1)` is a unit of the subfield `Fp6`.
pub(crate) fn is_easy_part_one(product: blst_fp12) -> bool {
    let [even_part, odd_part] = (product * apply_frobenius::<2>(product)).fp6;
    odd_part == blst_fp6::default() && even_part != blst_fp6::default()
}
