//! Eight base field elements in five vectors of 52-bit limbs, in Montgomery form with `R = 2^260`, which is `84.6p`.
//!
//! A value is *normalized* if it is not negative and its limbs are below `2^52`, and *reduced* if it is also below
//! `2p`. The linear operations keep neither property.

use std::arch::x86_64::*;

use ark_ff::{AdditiveGroup, BigInt, BigInteger, MontConfig, MontFp, PrimeField};
use wildgate_limbs::{LANE_COUNT, LIMB_MASK, define_lanes, join_limbs, map_limbs, split_limbs};

use crate::field::{Fq, FqConfig, raise_to_inverse_root};

const LIMB_COUNT: usize = 5;
const MODULUS: [u64; LIMB_COUNT] = split_limbs(FqConfig::MODULUS.0);
/// `R` over the Montgomery factor of `Fq`, and its inverse.
const RADIX_RATIO: Fq = MontFp!("16");
const INVERSE_RADIX_RATIO: Fq =
    MontFp!("12312136615409592312513603231707217237391675025980025810262583815737939742328");

// `reduce_value` takes a value from `-31p` to `52p`, and its quotient is less than 1.7 too low.
define_lanes!(modulus: MODULUS, bias: 32, margin: 1 << 10);

impl Lanes {
    /// Reduced. The lanes after `elements` are 0.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_elements(elements: &[Fq]) -> Self {
        Self::from_words(elements.iter().map(|element| (*element * RADIX_RATIO).0.0))
    }

    /// `self` must be reduced.
    pub fn extract_element(&self, lane: usize) -> Fq {
        let mut number = BigInt(join_limbs(self.extract_limbs(lane)));
        if number >= Fq::MODULUS {
            number.sub_with_borrow(&Fq::MODULUS);
        }
        Fq::new_unchecked(number) * INVERSE_RADIX_RATIO
    }

    /// Multiplies each lane by its own small integer.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn scale_lanes(self, factors: [i64; LANE_COUNT]) -> Self {
        map_limbs!(limb = self.0 => _mm512_mullo_epi64(limb, bytemuck::must_cast(factors)))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn scale_all(self, factor: i64) -> Self {
        self.scale_lanes([factor; LANE_COUNT])
    }

    /// Sets each lane whose bit is in `mask` to lane `source` of `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn copy_lanes(&mut self, mask: u8, other: &Self, source: i64) {
        for (limb, &other_limb) in self.0.iter_mut().zip(&other.0) {
            *limb = _mm512_mask_permutexvar_epi64(*limb, mask, _mm512_set1_epi64(source), other_limb);
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_lanes(&self, other: &Self) -> Self {
        sum_products(&[[self, other]])
    }
}

/// A sum of products before its Montgomery reduction. The low and high halves of the limbs' products have separate
/// accumulators, which halves the dependency chains.
pub struct WideSum {
    low: [__m512i; 2 * LIMB_COUNT],
    high: [__m512i; 2 * LIMB_COUNT],
}

impl WideSum {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn new() -> Self {
        Self { low: [_mm512_setzero_si512(); _], high: [_mm512_setzero_si512(); _] }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_term(&mut self, index: usize, left: __m512i, right: __m512i) {
        self.low[index] = _mm512_madd52lo_epu64(self.low[index], left, right);
        self.high[index + 1] = _mm512_madd52hi_epu64(self.high[index + 1], left, right);
    }

    /// Both factors must be normalized.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_product(&mut self, left: &Lanes, right: &Lanes) {
        for row in 0..LIMB_COUNT {
            for column in 0..LIMB_COUNT {
                self.add_term(row + column, left.0[row], right.0[column]);
            }
        }
    }

    /// Adds `other` times `sign`, which is 1 or -1. Limbs may become negative, but the total must not.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_sum(&mut self, other: &Self, sign: i64) {
        for ((limb, &low), &high) in self.low.iter_mut().zip(&other.low).zip(&other.high) {
            let term = _mm512_mullo_epi64(_mm512_add_epi64(low, high), _mm512_set1_epi64(sign));
            *limb = _mm512_add_epi64(*limb, term);
        }
    }

    /// The result is below `sum / R + p`, and is not normalized.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn divide_by_radix(mut self) -> Lanes {
        let (modulus, inverse) = (Lanes::repeat_limbs(MODULUS), _mm512_set1_epi64(FqConfig::INV as i64));
        for row in 0..LIMB_COUNT {
            let limb = _mm512_add_epi64(self.low[row], self.high[row]);
            let factor = _mm512_madd52lo_epu64(_mm512_setzero_si512(), limb, inverse);
            // The multiple of `p` rounds `limb` up to a multiple of `2^52`, so the carry need not wait for it.
            let carry = _mm512_srai_epi64::<52>(_mm512_add_epi64(limb, _mm512_set1_epi64(LIMB_MASK as i64)));
            self.low[row + 1] = _mm512_add_epi64(self.low[row + 1], carry);
            for column in 0..LIMB_COUNT {
                self.add_term(row + column, factor, modulus.0[column]);
            }
        }
        map_limbs!(low = self.low[LIMB_COUNT..], high = self.high[LIMB_COUNT..] => _mm512_add_epi64(low, high))
    }
}

/// The factors must be normalized. The result is reduced if the sum of their products is below `84p^2`.
#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn sum_products(pairs: &[[&Lanes; 2]]) -> Lanes {
    let mut sum = WideSum::new();
    for [left, right] in pairs {
        sum.add_product(left, right);
    }
    sum.divide_by_radix().normalize_limbs()
}

#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn compute_inverse_roots(elements: &[Fq]) -> Vec<Fq> {
    let mut roots = vec![Fq::ZERO; elements.len()];
    for (elements, roots) in elements.chunks(LANE_COUNT).zip(roots.chunks_mut(LANE_COUNT)) {
        let powers = raise_to_inverse_root(Lanes::from_elements(elements), |power, factor| {
            *power = power.multiply_lanes(factor.unwrap_or(power))
        });
        roots.iter_mut().enumerate().for_each(|(lane, root)| *root = powers.extract_element(lane));
    }
    roots
}
