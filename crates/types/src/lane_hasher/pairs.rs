//! Two messages at once with the SHA instructions, whose latency is about twice the time for which each occupies its unit.

use std::arch::x86_64::{
    __m128i, _mm_add_epi32 as add, _mm_alignr_epi8, _mm_sha256msg1_epu32, _mm_sha256msg2_epu32,
    _mm_sha256rnds2_epu32, _mm_shuffle_epi8, _mm_shuffle_epi32,
};

use bytemuck::cast;

use super::{BLOCK_BYTES, LaneStates, ROUND_CONSTANTS};

/// The state's words in the two vectors that the instructions take: `f, e, b, a` and `h, g, d, c`.
const WORD_ORDER: [[usize; 4]; 2] = [[5, 4, 1, 0], [7, 6, 3, 2]];
const BYTE_ORDER: [u8; 16] = [3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12];

pub fn is_supported() -> bool {
    is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")
}

/// For the lanes `first_lane` and `first_lane + 1`, which have equally many `blocks`.
#[target_feature(enable = "sha,ssse3")]
pub fn compress_blocks(states: &mut LaneStates, first_lane: usize, blocks: [&[[u8; BLOCK_BYTES]]; 2]) {
    let mut state: [[__m128i; 2]; 2] = cast([[0_u32; 8]; 2]);
    for (lane, vectors) in (first_lane..).zip(&mut state) {
        for (vector, [w, x, y, z]) in vectors.iter_mut().zip(WORD_ORDER) {
            *vector = cast([states[w][lane], states[x][lane], states[y][lane], states[z][lane]]);
        }
    }
    let constants: &[[u32; 4]] = ROUND_CONSTANTS.as_chunks().0;
    for (first_block, second_block) in blocks[0].iter().zip(blocks[1]) {
        let mut words: [[__m128i; 4]; 2] = [cast(*first_block), cast(*second_block)];
        let mut results = state;
        // Each step has four rounds. A loop would not be unrolled, and `words` would not stay in registers.
        macro_rules! apply_steps {
            ($($step:literal)*) => {$(
                for (words, [abef, cdgh]) in words.iter_mut().zip(&mut results) {
                    let (oldest, newest) = (words[$step % 4], words[($step + 3) % 4]);
                    words[$step % 4] = if $step < 4 {
                        _mm_shuffle_epi8(oldest, cast(BYTE_ORDER))
                    } else {
                        let sum = _mm_sha256msg1_epu32(oldest, words[($step + 1) % 4]);
                        _mm_sha256msg2_epu32(add(sum, _mm_alignr_epi8::<4>(newest, words[($step + 2) % 4])), newest)
                    };
                    let input = add(words[$step % 4], cast(constants[$step]));
                    *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
                    *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(input));
                }
            )*};
        }
        apply_steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        for (vector, result) in state.as_flattened_mut().iter_mut().zip(results.as_flattened()) {
            *vector = add(*vector, *result);
        }
    }
    for (lane, vectors) in (first_lane..).zip(state) {
        for (word, value) in WORD_ORDER.as_flattened().iter().zip(cast::<_, [u32; 8]>(vectors)) {
            states[*word][lane] = value;
        }
    }
}
