//! These are macros so that each curve can add methods to its own type: a trait's safe methods cannot have a
//! `target_feature`. The caller imports `std::arch::x86_64::*` and depends on `bytemuck`.

/// Applies an expression to the corresponding limbs of its operands, in the module of [`crate::define_lanes`].
#[macro_export]
macro_rules! map_limbs {
    ($($operand:ident = $limbs:expr),+ => $result:expr) => {{
        let mut limbs = [_mm512_setzero_si512(); _];
        for (index, limb) in limbs.iter_mut().enumerate() {
            $(let $operand = $limbs[index];)+
            *limb = $result;
        }
        Lanes(limbs)
    }};
}

/// Defines `Lanes` for the field with the limbs `modulus`. `reduce_value` adds `bias` times the modulus, less `margin`
/// in the top limb, which must cover the lower limbs' carries.
#[macro_export]
macro_rules! define_lanes {
    (modulus: $modulus:ident, bias: $bias:literal, margin: $margin:expr) => {
        /// Eight field elements, as one vector for each limb.
        #[derive(Clone, Copy)]
        pub struct Lanes([__m512i; $modulus.len()]);

        impl Lanes {
            /// Each of `numbers` is given as its 64-bit words. The further lanes are 0.
            #[inline]
            fn from_words<const WORD_COUNT: usize>(numbers: impl Iterator<Item = [u64; WORD_COUNT]>) -> Self {
                let mut limbs = [[0; $crate::LANE_COUNT]; $modulus.len()];
                for (lane, words) in numbers.enumerate() {
                    let number: [u64; $modulus.len()] = $crate::split_limbs(words);
                    for (limb, part) in limbs.iter_mut().zip(number) {
                        limb[lane] = part;
                    }
                }
                Self(bytemuck::must_cast(limbs))
            }

            #[inline]
            fn extract_limbs(&self, lane: usize) -> [u64; $modulus.len()] {
                let limbs: &[[u64; $crate::LANE_COUNT]; $modulus.len()] = bytemuck::must_cast_ref(&self.0);
                std::array::from_fn(|index| limbs[index][lane])
            }

            #[inline]
            #[target_feature(enable = "avx512ifma,avx512dq")]
            fn repeat_limbs(limbs: [u64; $modulus.len()]) -> Self {
                $crate::map_limbs!(limb = limbs => _mm512_set1_epi64(limb as i64))
            }

            /// Not normalized.
            #[inline]
            #[target_feature(enable = "avx512ifma,avx512dq")]
            pub fn get_modulus_multiple(factor: u64) -> Self {
                $crate::map_limbs!(limb = $modulus => _mm512_set1_epi64((limb * factor) as i64))
            }

            #[inline]
            #[target_feature(enable = "avx512ifma,avx512dq")]
            pub fn add_lanes(self, other: Self) -> Self {
                $crate::map_limbs!(left = self.0, right = other.0 => _mm512_add_epi64(left, right))
            }

            #[inline]
            #[target_feature(enable = "avx512ifma,avx512dq")]
            pub fn subtract_lanes(self, other: Self) -> Self {
                $crate::map_limbs!(left = self.0, right = other.0 => _mm512_sub_epi64(left, right))
            }

            /// The lanes of `other` count from 8.
            #[inline]
            #[target_feature(enable = "avx512ifma,avx512dq")]
            pub fn select_lanes(self, other: Self, sources: $crate::Sources) -> Self {
                let sources = bytemuck::must_cast(sources);
                $crate::map_limbs!(low = self.0, high = other.0 => _mm512_permutex2var_epi64(low, sources, high))
            }

            #[inline]
            #[target_feature(enable = "avx512ifma,avx512dq")]
            pub fn permute_lanes(self, sources: $crate::Sources) -> Self {
                $crate::map_limbs!(limb = self.0 => _mm512_permutexvar_epi64(bytemuck::must_cast(sources), limb))
            }

            /// Propagates the carries. The top limb keeps the sign of a negative value.
            #[inline]
            #[target_feature(enable = "avx512ifma,avx512dq")]
            pub fn normalize_limbs(mut self) -> Self {
                let mask = _mm512_set1_epi64($crate::LIMB_MASK as i64);
                for index in 1..$modulus.len() {
                    self.0[index] = _mm512_add_epi64(self.0[index], _mm512_srai_epi64::<52>(self.0[index - 1]));
                    self.0[index - 1] = _mm512_and_si512(self.0[index - 1], mask);
                }
                self
            }

            /// Reduces a value whose limbs are within `2^60` of 0. The quotient is estimated from the top limb of the
            /// biased value, and is never too high.
            #[inline]
            #[target_feature(enable = "avx512ifma,avx512dq")]
            pub fn reduce_value(self) -> Self {
                const TOP_INDEX: usize = $modulus.len() - 1;
                const TOP_LIMB: i64 = $modulus[TOP_INDEX] as i64;
                const RECIPROCAL: i64 = (1 << $crate::LIMB_BITS) / (TOP_LIMB + 1);
                let top = _mm512_add_epi64(self.0[TOP_INDEX], _mm512_set1_epi64($bias * TOP_LIMB - $margin));
                let quotient = _mm512_madd52hi_epu64(_mm512_set1_epi64(-$bias), top, _mm512_set1_epi64(RECIPROCAL));
                let multiple =
                    $crate::map_limbs!(limb = $modulus => _mm512_mullo_epi64(_mm512_set1_epi64(limb as i64), quotient));
                self.subtract_lanes(multiple).normalize_limbs()
            }
        }
    };
}
