//! What the AVX-512 IFMA code of both curves shares: the detection of the instructions, the conversion to and from
//! 52-bit limbs, and the linear operations on eight field elements at once. Each curve has its own multiplication.

#![cfg(target_arch = "x86_64")]

mod lanes;

use std::arch::is_x86_feature_detected;
use std::sync::LazyLock;

pub const LANE_COUNT: usize = 8;
pub const LIMB_BITS: usize = 52;
pub const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// For each lane of a result, the lane of an operand that it takes.
pub type Sources = [i64; LANE_COUNT];

/// False if `WILDGATE_DISABLE_AVX512` is set. That gains nothing: it lets a CPU with AVX-512 test and time the code
/// that other CPUs run. See `journal/scalar-curve.md`.
#[inline]
pub fn is_avx512_enabled() -> bool {
    static IS_ENABLED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("WILDGATE_DISABLE_AVX512").is_none());
    *IS_ENABLED
}

/// Exists only if the CPU has the instructions.
#[derive(Clone, Copy)]
pub struct VectorUnit(());

impl VectorUnit {
    #[inline]
    pub fn detect_support() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq");
        (is_supported && is_avx512_enabled()).then_some(Self(()))
    }
}

/// The 64 bits of a number from `offset` on, where each of its `digits` has `width` bits.
#[inline(always)]
pub const fn read_bits(digits: &[u64], width: usize, offset: usize) -> u64 {
    let (mut bits, mut index) = (digits[offset / width] >> (offset % width), offset / width + 1);
    while index < digits.len() && index * width < offset + 64 {
        bits |= digits[index] << (index * width - offset);
        index += 1;
    }
    bits
}

/// Both `words` and the result have the least significant part first.
#[inline(always)]
pub const fn split_limbs<const WORD_COUNT: usize, const LIMB_COUNT: usize>(
    words: [u64; WORD_COUNT],
) -> [u64; LIMB_COUNT] {
    let (mut limbs, mut index) = ([0; LIMB_COUNT], 0);
    while index < LIMB_COUNT {
        limbs[index] = read_bits(&words, 64, index * LIMB_BITS) & LIMB_MASK;
        index += 1;
    }
    limbs
}

/// The inverse of [`split_limbs`]. Each of `limbs` must be below `2^52`.
#[inline(always)]
pub fn join_limbs<const LIMB_COUNT: usize, const WORD_COUNT: usize>(
    limbs: [u64; LIMB_COUNT],
) -> [u64; WORD_COUNT] {
    let mut words = [0; WORD_COUNT];
    for (index, word) in words.iter_mut().enumerate() {
        *word = read_bits(&limbs, LIMB_BITS, index * 64);
    }
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bit_keeps_its_weight_in_both_directions() {
        for bit in 0..6 * 64 {
            let (mut words, mut limbs) = ([0; 6], [0; 8]);
            words[bit / 64] = 1 << (bit % 64);
            limbs[bit / LIMB_BITS] = 1 << (bit % LIMB_BITS);
            assert_eq!((split_limbs(words), join_limbs(limbs)), (limbs, words), "bit is {bit}");
        }
    }
}
