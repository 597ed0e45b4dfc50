//! Multiplies blocks of GF(2^16) symbols by one factor, with 128 bytes of tables built on demand.

use std::ops::BitXor;

use reed_solomon_simd::engine::{GfElement, tables};

use super::field_tables::{EXP, LOG};

/// The low bytes of 32 symbols, then their high bytes.
pub type SymbolBlock = [u8; 64];

#[derive(Clone, Copy)]
pub enum MultiplierOperation {
    /// `left *= factor`.
    Scale,
    /// `left ^= right * factor`, then `right ^= left`.
    Forward,
    /// `right ^= left`, then `left ^= right * factor`.
    Inverse,
}

/// Multiplication is linear, so a product is the XOR of the products of a symbol's four nibbles.
pub struct Multiplier {
    /// Indexed by the product's byte, the nibble's index and the nibble's value.
    products: [[[u8; 16]; 4]; 2],
}

impl Multiplier {
    pub fn new(logarithm: GfElement) -> Self {
        /// Byte `i` of mask `bit` is 1 if `i` has that bit.
        const BIT_MASKS: [u128; 4] = [
            0x0100_0100_0100_0100_0100_0100_0100_0100,
            0x0101_0000_0101_0000_0101_0000_0101_0000,
            0x0101_0101_0000_0000_0101_0101_0000_0000,
            0x0101_0101_0101_0101_0000_0000_0000_0000,
        ];
        let mut products = [[0_u128; 4]; 2];
        for bit in 0..16 {
            let [low, high] = tables::mul(1 << bit, logarithm, &EXP, &LOG).to_le_bytes();
            products[0][bit / 4] ^= BIT_MASKS[bit % 4] * u128::from(low);
            products[1][bit / 4] ^= BIT_MASKS[bit % 4] * u128::from(high);
        }
        Self { products: products.map(|tables| tables.map(u128::to_le_bytes)) }
    }

    pub fn apply_operation(
        &self,
        operation: MultiplierOperation,
        left: &mut [SymbolBlock],
        right: &mut [SymbolBlock],
    ) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the function requires only AVX2, which the condition has detected.
            #[allow(unsafe_code)]
            return unsafe { self.apply_avx2(operation, left, right) };
        }
        self.apply_portable(operation, left, right);
    }

    fn apply_portable(
        &self,
        operation: MultiplierOperation,
        left: &mut [SymbolBlock],
        right: &mut [SymbolBlock],
    ) {
        apply_to_blocks(operation, left, right, |block| {
            let mut product = [0; 64];
            for symbol in 0..32 {
                let (low, high) = (block[symbol], block[32 + symbol]);
                let nibbles = [low & 15, low >> 4, high & 15, high >> 4];
                for (half, tables) in self.products.iter().enumerate() {
                    let terms = tables.iter().zip(nibbles).map(|(table, nibble)| table[usize::from(nibble)]);
                    product[32 * half + symbol] = terms.fold(0, u8::bitxor);
                }
            }
            product
        });
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn apply_avx2(
        &self,
        operation: MultiplierOperation,
        left: &mut [SymbolBlock],
        right: &mut [SymbolBlock],
    ) {
        use std::arch::x86_64::{
            __m256i, _mm256_and_si256, _mm256_set1_epi8, _mm256_shuffle_epi8, _mm256_srli_epi64,
            _mm256_xor_si256,
        };
        let [low_tables, high_tables]: [[__m256i; 4]; 2] =
            bytemuck::cast(self.products.map(|tables| tables.map(|table| [table; 2])));
        let mask = _mm256_set1_epi8(15);
        let look_up_byte = |tables: [__m256i; 2], bytes: __m256i| {
            let low = _mm256_shuffle_epi8(tables[0], _mm256_and_si256(bytes, mask));
            let high = _mm256_shuffle_epi8(tables[1], _mm256_and_si256(_mm256_srli_epi64::<4>(bytes), mask));
            _mm256_xor_si256(low, high)
        };
        apply_to_blocks(operation, left, right, |block| {
            let [low, high]: [__m256i; 2] = bytemuck::cast(block);
            let multiply_half = |tables: [__m256i; 4]| {
                _mm256_xor_si256(
                    look_up_byte([tables[0], tables[1]], low),
                    look_up_byte([tables[2], tables[3]], high),
                )
            };
            bytemuck::cast([multiply_half(low_tables), multiply_half(high_tables)])
        });
    }
}

/// Words and not an iterator over bytes, which vectorizes only with link-time optimization.
#[inline(always)]
fn xor_blocks(left: SymbolBlock, right: SymbolBlock) -> SymbolBlock {
    let [mut left, right]: [[u64; 8]; 2] = bytemuck::cast([left, right]);
    for index in 0..8 {
        left[index] ^= right[index];
    }
    bytemuck::cast(left)
}

/// Always inlined, so that the loops are compiled with the caller's instruction set.
#[inline(always)]
fn apply_to_blocks(
    operation: MultiplierOperation,
    left: &mut [SymbolBlock],
    right: &mut [SymbolBlock],
    multiply: impl Fn(SymbolBlock) -> SymbolBlock,
) {
    match operation {
        MultiplierOperation::Scale => {
            for block in left {
                *block = multiply(*block);
            }
        }
        MultiplierOperation::Forward => {
            for (left, right) in left.iter_mut().zip(right) {
                *left = xor_blocks(*left, multiply(*right));
                *right = xor_blocks(*right, *left);
            }
        }
        MultiplierOperation::Inverse => {
            for (left, right) in left.iter_mut().zip(right) {
                *right = xor_blocks(*right, *left);
                *left = xor_blocks(*left, multiply(*right));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use reed_solomon_simd::engine::{Engine, Naive};

    use super::*;

    proptest! {
        #[test]
        fn every_kernel_matches_the_reference_engine(block in any::<[u8; 64]>(), logarithm: u16) {
            let (mut expected, mut portable, mut detected) = ([block], [block], [block]);
            Naive::new().mul(&mut expected, logarithm);
            Multiplier::new(logarithm).apply_portable(MultiplierOperation::Scale, &mut portable, &mut []);
            Multiplier::new(logarithm).apply_operation(MultiplierOperation::Scale, &mut detected, &mut []);
            prop_assert_eq!([portable, detected], [expected; 2]);
        }
    }
}
