//! Seeded choices. They depend only on SHA-256, so a library upgrade cannot change them.

use wildgate_types::{Domain, hash_value};

/// The `index`-th pseudorandom number of the stream that `seed` and `label` name.
pub fn derive_number(seed: u64, label: &str, index: u64) -> u64 {
    let digest = hash_value(Domain::Schedule, &(seed, label, index));
    u64::from_be_bytes(std::array::from_fn(|byte_index| digest.0[byte_index]))
}

pub fn shuffle_items<T>(seed: u64, label: &str, items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut indexed: Vec<(u64, T)> = (0..).zip(items).collect();
    indexed.sort_by_cached_key(|(index, _)| derive_number(seed, label, *index));
    indexed.into_iter().map(|(_, item)| item).collect()
}
