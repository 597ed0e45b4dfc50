//! Unbiased sampling from a seed, defined by SHA-256 alone so that no library upgrade can change it.

use std::collections::BTreeMap;

use wildgate_types::{Digest, hash_parts};

const WORDS_PER_BLOCK: u64 = 4;

/// The big-endian 64-bit words of `SHA-256(seed || i)`, for the big-endian 64-bit `i` = 0, 1, ...
#[derive(Clone, Debug)]
pub struct RandomStream {
    seed: Digest,
    block: Digest,
    word_index: u64,
}

impl RandomStream {
    pub fn new(seed: Digest) -> Self {
        Self { seed, block: Digest::default(), word_index: 0 }
    }

    fn read_word(&mut self) -> u64 {
        let offset = (self.word_index % WORDS_PER_BLOCK) as usize;
        if offset == 0 {
            self.block = hash_parts(&[&self.seed.0, &(self.word_index / WORDS_PER_BLOCK).to_be_bytes()]);
        }
        self.word_index += 1;
        u64::from_be_bytes(self.block.0.as_chunks().0[offset])
    }

    /// A uniform integer in `0..=maximum`. Words in the incomplete last multiple of the range are
    /// skipped, because reducing them would favor low results.
    pub fn sample_up_to(&mut self, maximum: u64) -> u64 {
        let Some(range) = maximum.checked_add(1) else { return self.read_word() };
        let last_accepted = u64::MAX - range.wrapping_neg() % range;
        loop {
            let word = self.read_word();
            if word <= last_accepted {
                return word % range;
            }
        }
    }

    /// A Fisher-Yates shuffle of `0..size`. Memory grows with the elements taken, not with `size`.
    pub fn into_shuffle(mut self, size: u64) -> impl Iterator<Item = u64> {
        /// The elements below this index are in an array, which is several times faster for a deck of cards.
        const ARRAY_LENGTH: usize = 64;
        let (mut first_elements, mut moved) =
            (std::array::from_fn::<_, ARRAY_LENGTH, _>(|index| index as u64), BTreeMap::new());
        (0..size).map(move |index| {
            let other_index = index + self.sample_up_to(size - 1 - index);
            let displaced =
                first_elements.get(index as usize).or_else(|| moved.get(&index)).copied().unwrap_or(index);
            match first_elements.get_mut(other_index as usize) {
                Some(element) => std::mem::replace(element, displaced),
                None => moved.insert(other_index, displaced).unwrap_or(other_index),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shuffle_is_that_of_swaps_in_a_whole_array() {
        for size in 1..200 {
            let seed = hash_parts(&[&[size as u8]]);
            let (mut stream, mut expected) = (RandomStream::new(seed), Vec::from_iter(0..size));
            for index in 0..size {
                expected.swap(index as usize, (index + stream.sample_up_to(size - 1 - index)) as usize);
            }
            assert!(RandomStream::new(seed).into_shuffle(size).eq(expected), "size={size}");
        }
    }
}
