//! Eight base field elements in eight vectors of 52-bit limbs, in Montgomery form with `R = 2^416`, which is `2^35 p`.
//!
//! A value is *normalized* if it is not negative and its limbs are below `2^52`, and *reduced* if it is also below
//! `3p`. The linear operations keep neither property.

use std::arch::x86_64::*;
use std::array;

use blst::blst_fp;
use wildgate_limbs::{LIMB_MASK, define_lanes, join_limbs, map_limbs, split_limbs};

const LIMB_COUNT: usize = 8;
const MODULUS: [u64; LIMB_COUNT] = split_limbs([
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
]);
/// `-1 / p` modulo `2^64`.
const NEGATED_INVERSE: u64 = 0x89f3_fffc_fffc_fffd;
/// `2^448` modulo `p`. A Montgomery product with it converts from the form of `blst`, whose radix is `2^384`.
const IMPORT_FACTOR: [u64; LIMB_COUNT] = split_limbs([
    0x42b7_fde3_7dba_9366,
    0x7784_894e_2752_5bc3,
    0xb2b9_1b9d_c1f5_b1e9,
    0x206f_497d_fcaf_b872,
    0x5941_37cc_89a9_b0bb,
    0x0411_cd9d_20d7_e399,
]);
/// `2^384` modulo `p`, for the opposite conversion.
const EXPORT_FACTOR: [u64; LIMB_COUNT] = split_limbs([
    0x7609_0000_0002_fffd,
    0xebf4_000b_c40c_0002,
    0x5f48_9857_53c7_58ba,
    0x77ce_5853_7052_5745,
    0x5c07_1a97_a256_ec6d,
    0x15f6_5ec3_fa80_e493,
]);

// `reduce_value` takes a value from `-63p` to `64p`, and its quotient is less than 1.1 too low.
define_lanes!(modulus: MODULUS, bias: 64, margin: 1 << 9);

/// Evaluates an expression for each limb index. The compiler would keep a loop this long, and its sums in memory.
macro_rules! unroll_rows {
    ($row:ident => $body:expr) => {
        unroll_rows!($row => $body; 0 1 2 3 4 5 6 7)
    };
    ($row:ident => $body:expr; $($index:literal)+) => {
        $({
            const $row: usize = $index;
            $body;
        })+
    };
}

impl Lanes {
    /// Each of `elements` over `2^32`, which takes no multiplication. Reduced; the further lanes are 0.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn load_scaled(elements: [blst_fp; 6]) -> Self {
        Self::from_words(elements.iter().map(|element| element.l))
    }

    /// Reduced; the further lanes are 0.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_elements(elements: [blst_fp; 6]) -> Self {
        Self::load_scaled(elements).multiply_lanes(&Self::repeat_limbs(IMPORT_FACTOR))
    }

    /// `self` must be reduced.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn extract_elements(&self) -> [blst_fp; 6] {
        let product = self.multiply_lanes(&Self::repeat_limbs(EXPORT_FACTOR));
        let difference = product.subtract_lanes(Self::get_modulus_multiple(1)).normalize_limbs();
        array::from_fn(|lane| {
            let limbs = difference.extract_limbs(lane);
            let is_below_modulus = (limbs[LIMB_COUNT - 1] as i64) < 0;
            blst_fp { l: join_limbs(if is_below_modulus { product.extract_limbs(lane) } else { limbs }) }
        })
    }

    /// Both factors must be reduced. The result is normalized and below `2p`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_lanes(&self, other: &Self) -> Self {
        let mut product = WideSum::new();
        product.add_product(self, other);
        product.divide_by_radix().normalize_limbs()
    }
}

/// A sum of products before its Montgomery reduction.
#[derive(Clone, Copy)]
pub struct WideSum([__m512i; 2 * LIMB_COUNT]);

impl WideSum {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn new() -> Self {
        Self([_mm512_setzero_si512(); _])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_row<const ROW: usize>(&mut self, factor: __m512i, other: &Lanes) {
        for column in 0..LIMB_COUNT {
            self.0[ROW + column] = _mm512_madd52lo_epu64(self.0[ROW + column], factor, other.0[column]);
        }
        for column in 0..LIMB_COUNT {
            self.0[ROW + column + 1] =
                _mm512_madd52hi_epu64(self.0[ROW + column + 1], factor, other.0[column]);
        }
    }

    /// Both factors must be normalized.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_product(&mut self, left: &Lanes, right: &Lanes) {
        unroll_rows!(ROW => self.add_row::<ROW>(left.0[ROW], right));
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn subtract_sum(mut self, other: &Self) -> Self {
        for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
            *limb = _mm512_sub_epi64(*limb, *other_limb);
        }
        self
    }

    /// The result is from `sum / R` to `sum / R + p`, and is not normalized. The sum may be negative.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn divide_by_radix(mut self) -> Lanes {
        let (modulus, inverse) = (Lanes::repeat_limbs(MODULUS), _mm512_set1_epi64(NEGATED_INVERSE as i64));
        unroll_rows!(ROW => {
            let factor = _mm512_madd52lo_epu64(_mm512_setzero_si512(), self.0[ROW], inverse);
            // The multiple of `p` rounds the limb up to a multiple of `2^52`, so the carry need not wait for it.
            let carry = _mm512_srai_epi64::<52>(_mm512_add_epi64(self.0[ROW], _mm512_set1_epi64(LIMB_MASK as i64)));
            self.0[ROW + 1] = _mm512_add_epi64(self.0[ROW + 1], carry);
            self.add_row::<ROW>(factor, &modulus);
        });
        map_limbs!(limb = self.0[LIMB_COUNT..] => limb)
    }
}
