//! SHA-256 of up to 16 messages at once, such as shards, records or the nodes of a tree's level.
//!
//! The SHA instructions wait for each round's result. With AVX-512, each message has a lane of the vectors instead.
//! Without it, the rounds of two messages alternate. See `journal/gateway-one-core.md`.

#[cfg(target_arch = "x86_64")]
mod pairs;

use std::array::from_fn;
use std::cmp::Reverse;

use crate::{ByteArray, Digest, hash_parts};

pub const LANE_COUNT: usize = 16;
const BLOCK_BYTES: usize = 64;
/// Bounds the buffer into which `hash_uneven_messages` copies.
const MAX_PADDED_MESSAGE_BYTES: usize = 8 << 10;
const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// By word, and then by lane.
type LaneStates = [[u32; LANE_COUNT]; 8];

#[derive(Clone)]
pub struct LaneHasher {
    states: LaneStates,
    /// By lane: the bytes after the last complete block.
    buffers: [[u8; BLOCK_BYTES]; LANE_COUNT],
    /// Of each message.
    byte_count: usize,
    message_count: usize,
}

impl LaneHasher {
    /// Each message starts with `prefix`. `message_count` is 1 to `LANE_COUNT`.
    pub fn new(message_count: usize, prefix: u8) -> Self {
        assert!((1..=LANE_COUNT).contains(&message_count), "message_count is {message_count}");
        let (states, buffers) = (INITIAL_STATE.map(|word| [word; LANE_COUNT]), [[prefix; _]; _]);
        Self { states, buffers, byte_count: 1, message_count }
    }

    /// Appends one of `parts` to each message. All must have the same length.
    pub fn append_parts(&mut self, parts: &[impl AsRef<[u8]>]) {
        let length = parts[0].as_ref().len();
        assert!(parts.len() == self.message_count && parts.iter().all(|part| part.as_ref().len() == length));
        let buffered_count = self.byte_count % BLOCK_BYTES;
        let head_length = length.min(BLOCK_BYTES - buffered_count);
        self.byte_count += length;
        for (buffer, part) in self.buffers.iter_mut().zip(parts) {
            buffer[buffered_count..][..head_length].copy_from_slice(&part.as_ref()[..head_length]);
        }
        if buffered_count + head_length < BLOCK_BYTES {
            return;
        }
        self.compress_buffers();
        let split_part = |lane: usize| parts[lane.min(parts.len() - 1)].as_ref()[head_length..].as_chunks();
        compress_blocks(&mut self.states, from_fn(|lane| split_part(lane).0), self.message_count);
        for (lane, buffer) in self.buffers[..self.message_count].iter_mut().enumerate() {
            let (_, rest) = split_part(lane);
            buffer[..rest.len()].copy_from_slice(rest);
        }
    }

    fn compress_buffers(&mut self) {
        compress_blocks(
            &mut self.states,
            self.buffers.each_ref().map(std::slice::from_ref),
            self.message_count,
        );
    }

    pub fn into_digests(mut self) -> impl Iterator<Item = Digest> {
        let (buffered_count, bit_count) = (self.byte_count % BLOCK_BYTES, 8 * self.byte_count as u64);
        let length_offset = BLOCK_BYTES - size_of_val(&bit_count);
        for buffer in &mut self.buffers[..self.message_count] {
            buffer[buffered_count..].fill(0);
            buffer[buffered_count] = 0x80;
        }
        if buffered_count >= length_offset {
            self.compress_buffers();
            self.buffers = [[0; _]; _];
        }
        self.buffers
            .iter_mut()
            .for_each(|buffer| buffer[length_offset..].copy_from_slice(&bit_count.to_be_bytes()));
        self.compress_buffers();
        let states = self.states;
        (0..self.message_count).map(move |lane| read_digest(&states, lane))
    }
}

fn read_digest(states: &LaneStates, lane: usize) -> Digest {
    ByteArray(bytemuck::cast(from_fn::<_, 8, _>(|word| states[word][lane].to_be())))
}

/// The hash of `prefix` and each of `messages`. Those of similar lengths share the lanes.
pub fn hash_uneven_messages(prefix: u8, messages: &[&[u8]]) -> Vec<Digest> {
    let hash_message = |index: usize| hash_parts(&[&[prefix], messages[index]]);
    if !are_lanes_faster(messages.len()) {
        return (0..messages.len()).map(hash_message).collect();
    }
    // With the prefix, the padding's first byte and the length.
    let count_blocks = |index: usize| (messages[index].len() + 2 + size_of::<u64>()).div_ceil(BLOCK_BYTES);
    let mut indexes = Vec::from_iter(0..messages.len());
    indexes.sort_unstable_by_key(|&index| Reverse(count_blocks(index)));
    let (mut digests, mut blocks) = (vec![Digest::default(); messages.len()], Vec::new());
    for group in indexes.chunks(LANE_COUNT) {
        if !are_lanes_faster(group.len()) || messages[group[0]].len() > MAX_PADDED_MESSAGE_BYTES {
            group.iter().for_each(|&index| digests[index] = hash_message(index));
            continue;
        }
        let stride = count_blocks(group[0]);
        blocks.clear();
        blocks.resize(group.len() * stride, [0; BLOCK_BYTES]);
        for (lane_blocks, &index) in blocks.chunks_mut(stride).zip(group) {
            pad_message(prefix, messages[index], lane_blocks[..count_blocks(index)].as_flattened_mut());
        }
        let (mut states, mut start) = (INITIAL_STATE.map(|word| [word; LANE_COUNT]), 0);
        for (last_lane, &index) in group.iter().enumerate().rev() {
            let end = count_blocks(index);
            if start < end {
                compress_blocks(
                    &mut states,
                    from_fn(|lane| &blocks[lane.min(last_lane) * stride..][start..end]),
                    last_lane + 1,
                );
            }
            (digests[index], start) = (read_digest(&states, last_lane), end);
        }
    }
    digests
}

/// `output` has only zeros, and the length of the padded message.
fn pad_message(prefix: u8, message: &[u8], output: &mut [u8]) {
    let (byte_count, length_offset) = (1 + message.len(), output.len() - size_of::<u64>());
    (output[0], output[byte_count]) = (prefix, 0x80);
    output[1..byte_count].copy_from_slice(message);
    output[length_offset..].copy_from_slice(&(8 * byte_count as u64).to_be_bytes());
}

#[cfg(target_arch = "x86_64")]
fn are_lanes_faster(message_count: usize) -> bool {
    avx512::is_fastest(message_count) || (message_count >= 2 && pairs::is_supported())
}

#[cfg(not(target_arch = "x86_64"))]
fn are_lanes_faster(_message_count: usize) -> bool {
    false
}

/// All lanes have equally many `blocks`. The states from `message_count` on are unspecified afterwards.
fn compress_blocks(
    states: &mut LaneStates,
    blocks: [&[[u8; BLOCK_BYTES]]; LANE_COUNT],
    message_count: usize,
) {
    #[cfg(target_arch = "x86_64")]
    if avx512::is_fastest(message_count) {
        // SAFETY: the function requires only AVX-512BW, which the condition has detected.
        #[allow(unsafe_code)]
        return unsafe { avx512::compress_blocks(states, blocks) };
    }
    let mut lanes = 0..message_count;
    #[cfg(target_arch = "x86_64")]
    while lanes.len() >= 2 && pairs::is_supported() {
        // SAFETY: the function requires only what the condition has detected.
        #[allow(unsafe_code)]
        unsafe {
            pairs::compress_blocks(states, lanes.start, [blocks[lanes.start], blocks[lanes.start + 1]]);
        }
        lanes.start += 2;
    }
    for (lane, blocks) in lanes.by_ref().map(|lane| (lane, blocks[lane])) {
        let mut state = from_fn(|word| states[word][lane]);
        blocks.iter().for_each(|block| sha2::compress256(&mut state, std::slice::from_ref(block.into())));
        states.iter_mut().zip(state).for_each(|(words, word)| words[lane] = word);
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::{
        __m512i, _mm512_add_epi32 as add, _mm512_permutex2var_epi32, _mm512_ror_epi32 as rotate,
        _mm512_set1_epi32, _mm512_shuffle_epi8, _mm512_srli_epi32 as shift,
        _mm512_ternarylogic_epi32 as combine,
    };

    use bytemuck::cast;

    use super::{BLOCK_BYTES, LANE_COUNT, LaneStates, ROUND_CONSTANTS};

    /// The SHA instructions are as fast for fewer messages.
    const MIN_MESSAGE_COUNT: usize = 8;
    /// The truth tables for `combine`.
    const XOR: i32 = 0x96;
    const CHOICE: i32 = 0xca;
    const MAJORITY: i32 = 0xe8;

    pub fn is_fastest(message_count: usize) -> bool {
        message_count >= MIN_MESSAGE_COUNT
            && is_x86_feature_detected!("avx512bw")
            && wildgate_limbs::is_avx512_enabled()
    }

    /// The big-endian words of block `index`, each with one lane per message.
    #[target_feature(enable = "avx512bw")]
    fn load_words(blocks: &[&[[u8; BLOCK_BYTES]]; LANE_COUNT], index: usize) -> [__m512i; 16] {
        const BYTE_ORDER: [u8; 16] = [3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12];
        const INTERLEAVINGS: [[u32; 16]; 2] = [
            [0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23],
            [8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31],
        ];
        let mut rows = [_mm512_set1_epi32(0); LANE_COUNT];
        for lane in 0..LANE_COUNT {
            rows[lane] = _mm512_shuffle_epi8(cast(blocks[lane][index]), cast([BYTE_ORDER; 4]));
        }
        // Four perfect shuffles transpose the matrix.
        for _ in 0..4 {
            let previous = rows;
            for row in 0..LANE_COUNT {
                let order = cast(INTERLEAVINGS[row % 2]);
                rows[row] = _mm512_permutex2var_epi32(previous[row / 2], order, previous[row / 2 + 8]);
            }
        }
        rows
    }

    /// FIPS 180-4, section 6.2.2.
    #[target_feature(enable = "avx512bw")]
    pub fn compress_blocks(states: &mut LaneStates, blocks: [&[[u8; BLOCK_BYTES]]; LANE_COUNT]) {
        let mut state: [__m512i; 8] = cast(*states);
        for index in 0..blocks[0].len() {
            let mut words = load_words(&blocks, index);
            let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = state;
            for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
                // The compiler does not unroll a loop of this size, and `words` would not stay in registers.
                macro_rules! apply_rounds {
                    ($($round:literal)*) => {$(
                        if pass > 0 {
                            let (x, y) = (words[($round + 1) % 16], words[($round + 14) % 16]);
                            let sigma0 = combine::<XOR>(rotate::<7>(x), rotate::<18>(x), shift::<3>(x));
                            let sigma1 = combine::<XOR>(rotate::<17>(y), rotate::<19>(y), shift::<10>(y));
                            words[$round] = add(add(words[$round], sigma0), add(words[($round + 9) % 16], sigma1));
                        }
                        let input = add(add(words[$round], _mm512_set1_epi32(constants[$round].cast_signed())), h);
                        let sum0 = combine::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a));
                        let sum1 = combine::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e));
                        let t1 = add(input, add(sum1, combine::<CHOICE>(e, f, g)));
                        let t2 = add(sum0, combine::<MAJORITY>(a, b, c));
                        (a, b, c, d, e, f, g, h) = (add(t1, t2), a, b, c, add(d, t1), e, f, g);
                    )*};
                }
                apply_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
            }
            for (word, result) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
                *word = add(*word, result);
            }
        }
        *states = cast(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digests_of_uneven_messages_are_those_of_sha2() {
        let bytes = Vec::from_iter((0..20_000_usize).map(|index| (index * index / 7) as u8));
        for (message_count, max_length) in
            (0..50).flat_map(|count| [1, 70, 200, 9_000].map(|length| (count, length)))
        {
            for first_length in 0..BLOCK_BYTES {
                let get_message =
                    |index: usize| &bytes[index..][..(first_length + index * index * 31) % max_length];
                let messages = Vec::from_iter((0..message_count).map(get_message));
                let expected = Vec::from_iter(messages.iter().map(|message| hash_parts(&[&[7], message])));
                assert_eq!(
                    hash_uneven_messages(7, &messages),
                    expected,
                    "{message_count} messages below {max_length} bytes"
                );
            }
        }
    }

    #[test]
    fn digests_are_those_of_sha2_for_every_count_length_and_split() {
        for (message_count, length) in
            (1..=LANE_COUNT).flat_map(|count| (0..200).map(move |length| (count, length)))
        {
            let create_message =
                |lane: usize| Vec::from_iter((0..length).map(|index| (lane * 37 + index * 11) as u8));
            let messages = Vec::from_iter((0..message_count).map(create_message));
            let expected = Vec::from_iter(messages.iter().map(|message| hash_parts(&[&[7], message])));
            for split in [0, 1, 62, 63, 64, 127].map(|split| split.min(length)) {
                let mut hasher = LaneHasher::new(message_count, 7);
                for range in [0..split, split..length] {
                    hasher.append_parts(&Vec::from_iter(
                        messages.iter().map(|message| &message[range.clone()]),
                    ));
                }
                assert_eq!(Vec::from_iter(hasher.into_digests()), expected, "length={length}, split={split}");
            }
        }
    }
}
