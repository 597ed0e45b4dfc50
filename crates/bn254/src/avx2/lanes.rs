//! Four base field elements in six vectors of signed 44-bit limbs, in Montgomery form with `R = 2^264`, which is `1354p`.
//!
//! Each limb is an integer in a double, and every operation is exact. A value has *weight* `k` if its limbs are at most
//! about `k * 2^43` in absolute value. It is *reduced* if it has weight 1 and is within `3p` of 0. Linear operations add
//! and scale both bounds, so most results are factors without a carry.

use std::arch::asm;
use std::arch::x86_64::*;

use ark_ff::{AdditiveGroup, BigInt, BigInteger, MontConfig, PrimeField};

use crate::field::{Fq, FqConfig, Limbs, raise_to_inverse_root};

pub const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 6;
const LIMB_BITS: usize = 44;
const RADIX: f64 = (1_u64 << LIMB_BITS) as f64;
/// A sum with this constant is rounded to an integer, if the other term is within `2^51` of 0.
const INTEGER_BIAS: f64 = (3_u64 << 51) as f64;
/// The same for a multiple of `RADIX`, and `2^95`.
const RADIX_BIAS: f64 = INTEGER_BIAS * RADIX;

type Number = [i64; LIMB_COUNT];

const MODULUS: Number = split_words(FqConfig::MODULUS.0);
const MODULUS_LANES: Lanes = Lanes::repeat_number(MODULUS);
/// `-1 / p` modulo `RADIX`.
const NEGATED_INVERSE: i64 = balance_limb(FqConfig::INV as i128);
/// By low limb of a product: its weight relative to the sixth limb, modulo `p` and within `p / 2` of 0.
const FOLD_FACTORS: [Lanes; LIMB_COUNT - 1] = {
    let (mut factors, mut index, mut power) = ([Lanes::ZERO; _], LIMB_COUNT - 1, [1, 0, 0, 0, 0, 0]);
    while index > 0 {
        (index, power) = (index - 1, divide_by_radix(power));
        factors[index] = Lanes::repeat_number(power);
    }
    factors
};

/// The residue of `value` modulo `RADIX` that is nearest to 0.
const fn balance_limb(value: i128) -> i64 {
    (value as i64) << (64 - LIMB_BITS) >> (64 - LIMB_BITS)
}

/// The result has weight 1.
const fn split_words(words: Limbs) -> Number {
    let (mut limbs, mut index, mut carry) = ([0; LIMB_COUNT], 0, 0);
    while index < LIMB_COUNT {
        let limb =
            (wildgate_limbs::read_bits(&words, 64, index * LIMB_BITS) % (1 << LIMB_BITS)) as i64 + carry;
        limbs[index] = balance_limb(limb as i128);
        (carry, index) = ((limb - limbs[index]) >> LIMB_BITS, index + 1);
    }
    limbs
}

/// Modulo `p`.
const fn divide_by_radix(number: Number) -> Number {
    let factor = balance_limb(number[0] as i128 * NEGATED_INVERSE as i128) as i128;
    let (mut limbs, mut index, mut sum) =
        ([0; LIMB_COUNT], 1, number[0] as i128 + factor * MODULUS[0] as i128);
    while index < LIMB_COUNT {
        sum = (sum >> LIMB_BITS) + number[index] as i128 + factor * MODULUS[index] as i128;
        limbs[index - 1] = balance_limb(sum);
        (sum, index) = (sum - limbs[index - 1] as i128, index + 1);
    }
    limbs[LIMB_COUNT - 1] = (sum >> LIMB_BITS) as i64;
    limbs
}

/// The argument of [`Lanes::permute_lanes`]: for each lane of the result, the lane of the operand.
pub const fn encode_sources([a, b, c, d]: [i32; LANE_COUNT]) -> i32 {
    a | b << 2 | c << 4 | d << 6
}

#[derive(Clone, Copy)]
pub struct Lanes([__m256d; LIMB_COUNT]);

/// Applies an expression to the corresponding limbs of its operands.
macro_rules! map_limbs {
    ($($operand:ident = $lanes:expr),+ => $result:expr) => {{
        let mut result = Lanes::ZERO;
        for (index, limb) in result.0.iter_mut().enumerate() {
            $(let $operand = $lanes.0[index];)+
            *limb = $result;
        }
        result
    }};
}

impl Lanes {
    pub const ZERO: Self = Self::repeat_number([0; _]);
    /// The Montgomery form of `2^8` in `Fq` is `R`.
    pub const ONE: Self = Self::repeat_number(split_words(Fq::new(BigInt([1 << 8, 0, 0, 0])).0.0));

    pub const fn repeat_number(number: Number) -> Self {
        let (mut limbs, mut index) = ([[0.0; LANE_COUNT]; LIMB_COUNT], 0);
        while index < LIMB_COUNT {
            (limbs[index], index) = ([number[index] as f64; _], index + 1);
        }
        Self(bytemuck::must_cast(limbs))
    }

    pub fn get_limbs(&self) -> &[[f64; LANE_COUNT]; LIMB_COUNT] {
        bytemuck::must_cast_ref(&self.0)
    }

    /// Reduced. The lanes after `elements` are 0.
    #[target_feature(enable = "avx2,fma")]
    pub fn from_elements(elements: &[Fq]) -> Self {
        let mut limbs = [[0.0; LANE_COUNT]; LIMB_COUNT];
        for (lane, element) in elements.iter().enumerate() {
            for (limb, part) in limbs.iter_mut().zip(split_words(element.0.0)) {
                limb[lane] = part as f64;
            }
        }
        // The Montgomery factor of `Fq` is `2^256`.
        Self(bytemuck::must_cast(limbs)).scale_all(256).reduce_value()
    }

    /// `self` must be a sum of at most 80 reduced values.
    #[target_feature(enable = "avx2,fma")]
    pub fn extract_elements(&self) -> [Fq; LANE_COUNT] {
        // The product is within `2p` of 0, so the sum is positive and below `2^256`.
        let product = self.multiply_lanes(&const { Self::repeat_number(split_words(FqConfig::R.0)) });
        let sum = product.add_lanes(&MODULUS_LANES.scale_all(2));
        std::array::from_fn(|lane| {
            let (mut number, mut carry) = (BigInt([0; 4]), 0_i128);
            for (index, limb) in sum.get_limbs().iter().enumerate() {
                let (word_index, shift) = (index * LIMB_BITS / 64, index * LIMB_BITS % 64);
                carry += i128::from(limb[lane] as i64) << shift;
                if shift + LIMB_BITS >= 64 {
                    (number.0[word_index], carry) = (carry as u64, carry >> 64);
                }
            }
            while number >= Fq::MODULUS {
                number.sub_with_borrow(&Fq::MODULUS);
            }
            Fq::new_unchecked(number)
        })
    }

    /// Sets `lane` to lane `source` of `other`.
    #[inline]
    pub fn copy_lane(&mut self, lane: usize, other: &Self, source: usize) {
        let limbs: &mut [[f64; LANE_COUNT]; LIMB_COUNT] = bytemuck::must_cast_mut(&mut self.0);
        limbs.iter_mut().zip(other.get_limbs()).for_each(|(limb, other)| limb[lane] = other[source]);
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add_lanes(&self, other: &Self) -> Self {
        map_limbs!(left = self, right = other => _mm256_add_pd(left, right))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn subtract_lanes(&self, other: &Self) -> Self {
        map_limbs!(left = self, right = other => _mm256_sub_pd(left, right))
    }

    /// Multiplies each lane by its own small integer.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn scale_lanes(&self, factors: [i16; LANE_COUNT]) -> Self {
        map_limbs!(limb = self => _mm256_mul_pd(limb, bytemuck::must_cast(factors.map(f64::from))))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn scale_all(&self, factor: i16) -> Self {
        self.scale_lanes([factor; _])
    }

    /// Adds each lane of `other` times its own small integer.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add_scaled(&self, other: &Self, factors: [i16; LANE_COUNT]) -> Self {
        let factors = bytemuck::must_cast(factors.map(f64::from));
        map_limbs!(left = self, right = other => _mm256_fmadd_pd(right, factors, left))
    }

    /// `SOURCES` is from [`encode_sources`].
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn permute_lanes<const SOURCES: i32>(&self) -> Self {
        map_limbs!(limb = self => _mm256_permute4x64_pd::<SOURCES>(limb))
    }

    /// The same value with weight 1, from a weight of up to 1,000.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn carry_limbs(&self) -> Self {
        let (mut result, bias) = (*self, _mm256_set1_pd(INTEGER_BIAS));
        for index in (0..LIMB_COUNT - 1).rev() {
            let carry =
                _mm256_sub_pd(_mm256_fmadd_pd(self.0[index], _mm256_set1_pd(1.0 / RADIX), bias), bias);
            result.0[index] = _mm256_fnmadd_pd(carry, _mm256_set1_pd(RADIX), self.0[index]);
            result.0[index + 1] = _mm256_add_pd(result.0[index + 1], carry);
        }
        result
    }

    /// Reduces a value of a weight up to 500 that is within `500p` of 0. The top limb gives the quotient.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn reduce_value(&self) -> Self {
        let (bias, reciprocal) =
            (_mm256_set1_pd(INTEGER_BIAS), _mm256_set1_pd(1.0 / MODULUS[LIMB_COUNT - 1] as f64));
        let quotient = _mm256_sub_pd(_mm256_fmadd_pd(self.0[LIMB_COUNT - 1], reciprocal, bias), bias);
        map_limbs!(limb = self, modulus = MODULUS_LANES => _mm256_fnmadd_pd(quotient, modulus, limb))
            .carry_limbs()
    }

    /// See [`sum_products`].
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn multiply_lanes(&self, other: &Self) -> Self {
        reduce_rows(|columns, row| columns.add_row(self.0[row], other))
    }
}

/// Six adjacent columns of a product. One fused operation rounds a limb's product into `high`, and another recovers the
/// part that it has lost, as in the method of Emmart, Zheng and Weems (2018).
struct Columns {
    /// `RADIX_BIAS` plus a multiple of `RADIX`.
    high: [__m256d; LIMB_COUNT],
    low: [__m256d; LIMB_COUNT],
}

impl Columns {
    /// Assembly keeps the order of the products. The compiler's own order spills most columns, and takes three times as long.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn add_row(&mut self, factor: __m256d, row: &Lanes) {
        macro_rules! add_products {
            ($($index:literal)+) => {$(
                // SAFETY: the function has the instructions, and they read only one limb of `row`.
                unsafe {
                    asm!(
                        "vmovapd {rest}, {high}",
                        "vfmadd231pd {high}, {factor}, [{row} + 32 * {index}]",
                        "vsubpd {rest}, {rest}, {high}",
                        "vfmadd231pd {rest}, {factor}, [{row} + 32 * {index}]",
                        "vaddpd {low}, {low}, {rest}",
                        index = const $index, row = in(reg) row, factor = in(ymm_reg) factor, rest = out(ymm_reg) _,
                        high = inout(ymm_reg) self.high[$index], low = inout(ymm_reg) self.low[$index],
                        options(readonly, nostack, preserves_flags),
                    );
                }
            )+};
        }
        add_products!(0 1 2 3 4 5);
    }

    /// Adds a column at the top, and returns the lowest one, with weight 1 after its carry.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn shift_columns(&mut self) -> __m256d {
        let (Self { high: [h0, h1, h2, h3, h4, h5], low: [l0, l1, l2, l3, l4, l5] }, bias) =
            (&*self, _mm256_set1_pd(RADIX_BIAS));
        let high = _mm256_add_pd(*h0, *l0);
        let limb = _mm256_add_pd(*l0, _mm256_sub_pd(*h0, high));
        *self = Self {
            high: [*h1, *h2, *h3, *h4, *h5, bias],
            low: [_mm256_add_pd(*l1, extract_carry(high)), *l2, *l3, *l4, *l5, _mm256_set1_pd(-0.0)],
        };
        limb
    }
}

/// Of an element of `Columns::high`.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn extract_carry(high: __m256d) -> __m256d {
    _mm256_fmsub_pd(high, _mm256_set1_pd(1.0 / RADIX), _mm256_set1_pd(INTEGER_BIAS))
}

/// Divides a sum of products by `R`, to within `1.76p` of the exact quotient. `add_rows` adds the products of the left
/// factors' limb with the given index.
///
/// The five low limbs are folded into the others with constants, so only the last step of Montgomery's reduction waits
/// for the previous one.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn reduce_rows(add_rows: impl Fn(&mut Columns, usize)) -> Lanes {
    let bias = _mm256_set1_pd(RADIX_BIAS);
    let mut columns = Columns { high: [bias; _], low: [_mm256_set1_pd(-0.0); _] };
    macro_rules! unroll_rows {
        ($($row:literal)+) => {
            let low_limbs = [$({ add_rows(&mut columns, $row); columns.shift_columns() }),+];
            add_rows(&mut columns, LIMB_COUNT - 1);
            $(columns.add_row(low_limbs[$row], &FOLD_FACTORS[$row]);)+
        };
    }
    unroll_rows!(0 1 2 3 4);
    let (limb, inverse) = (columns.low[0], _mm256_set1_pd(NEGATED_INVERSE as f64));
    let factor = _mm256_fmadd_pd(limb, inverse, _mm256_sub_pd(bias, _mm256_fmadd_pd(limb, inverse, bias)));
    columns.add_row(factor, &MODULUS_LANES);
    // The lowest column is now a multiple of `RADIX`.
    columns.high[0] = _mm256_add_pd(columns.high[0], columns.low[0]);
    let mut result = Lanes::ZERO;
    for index in 0..LIMB_COUNT {
        let carry = extract_carry(columns.high[index]);
        result.0[index] = columns.low.get(index + 1).map_or(carry, |&low| _mm256_add_pd(low, carry));
    }
    result.carry_limbs()
}

/// The sum of up to 12 products. The products of the factors' weights must sum to at most 80, which keeps each column
/// below `2^95`. The result is reduced if the sum is within `1600p^2` of 0.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
pub fn sum_products(pairs: &[[&Lanes; 2]]) -> Lanes {
    reduce_rows(|columns, row| {
        for [left, right] in pairs {
            columns.add_row(left.0[row], right);
        }
    })
}

/// Like [`sum_products`], where the first factor of each term is the given lane of its vector.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
pub fn sum_multiples(terms: &[(&Lanes, usize, &Lanes)]) -> Lanes {
    reduce_rows(|columns, row| {
        for (left, lane, right) in terms {
            columns.add_row(_mm256_set1_pd(left.get_limbs()[row][lane % LANE_COUNT]), right);
        }
    })
}

/// Two vectors at a time, because each product of one exponentiation waits for the previous one.
#[target_feature(enable = "avx2,fma")]
pub fn compute_inverse_roots(elements: &[Fq]) -> Vec<Fq> {
    let mut roots = vec![Fq::ZERO; elements.len()];
    for (elements, roots) in elements.chunks(2 * LANE_COUNT).zip(roots.chunks_mut(2 * LANE_COUNT)) {
        let (first, second) = elements.split_at(elements.len().min(LANE_COUNT));
        let bases = [Lanes::from_elements(first), Lanes::from_elements(second)];
        let powers = raise_to_inverse_root(bases, |powers, factors| {
            for (index, power) in powers.iter_mut().enumerate().take(elements.len().div_ceil(LANE_COUNT)) {
                *power = power.multiply_lanes(factors.map_or(power, |factors| &factors[index]));
            }
        });
        let powers = [powers[0].extract_elements(), powers[1].extract_elements()];
        roots.copy_from_slice(&powers.as_flattened()[..elements.len()]);
    }
    roots
}
