//! `HEIGHT.keys`: hashes of the newest idempotency keys that `retain` has removed. The gateways refuse them, and the
//! audit checks that they did.

use std::io;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_directory::data_dir::DataDir;
use wildgate_types::{Height, Position};

use super::{AuditedPrefix, RetentionIndex, read_retention_file, write_retention_file};

/// It has the format version. Release 0.5.0 wrote a list of 16-byte hashes with positions, and no header.
const MAGIC: &[u8] = b"wildgate keys 1\n";
/// 64 MiB in each copy, and in the memory of the gateway that holds the write lease.
const MAX_KEY_COUNT: u64 = 1 << 22;
/// The two copies together take an eighth of `retain`.
const RETAINED_BYTES_PER_KEY: u64 = 8 * 2 * size_of::<u128>() as u64;
const POSITION_BITS: u32 = 48;
const POSITION_MASK: u128 = (1 << POSITION_BITS) - 1;

/// The first half of the SHA-256 hash of an idempotency key.
pub type KeyHash = [u8; 16];

/// The default has no key, and is not complete.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct RemovedKeys {
    /// Whether it has every key that was ever removed.
    pub is_complete: bool,
    /// All removed keys were older than this window and its margin when the file was written. `None` if that is unknown.
    pub retry_window_s: Option<u32>,
    /// Release 0.5.0 had forgotten the keys below this position, and so may have saved them again.
    pub first_audited_position: Position,
    /// Ascending. Each has 80 bits of a hash, and then the position of its request.
    entries: Vec<u128>,
}

fn build_entry(hash: KeyHash, position: Position) -> u128 {
    (u128::from_be_bytes(hash) & !POSITION_MASK) | (u128::from(position.0) & POSITION_MASK)
}

impl RemovedKeys {
    /// Those of a network that has removed nothing.
    pub fn create_empty() -> Self {
        Self { is_complete: true, ..Self::default() }
    }

    /// The keys of the prefix that ends at `height`.
    pub fn read_from(data_dir: &DataDir, height: Height) -> Result<Self> {
        Ok(Self::read_file(data_dir, height)?.unwrap_or_default())
    }

    /// The keys of the last prefix, while a supervisor may replace that. `first_height` is a floor that it has had.
    pub fn read_newest(data_dir: &DataDir, first_height: Height) -> Result<Self> {
        let read_height = || anyhow::Ok(RetentionIndex::read_from(data_dir)?.get_audited_height());
        loop {
            let height = read_height()?;
            ensure!(
                height.get_next() >= first_height,
                "{} ends at height {height}, below the floor {first_height}",
                data_dir.get_retention_dir().display()
            );
            match Self::read_file(data_dir, height)? {
                None if read_height()? != height => {}
                keys => return Ok(keys.unwrap_or_default()),
            }
        }
    }

    fn read_file(data_dir: &DataDir, height: Height) -> Result<Option<Self>> {
        if height == Height(0) {
            return Ok(Some(Self::create_empty()));
        }
        let name = AuditedPrefix::build_key_name(height);
        let keys = read_retention_file(data_dir, &name)?.map(|bytes| Self::decode_keys(&bytes)).transpose();
        keys.with_context(|| format!("cannot decode {}", data_dir.get_retention_dir().join(name).display()))
    }

    pub(crate) fn decode_keys(bytes: &[u8]) -> io::Result<Self> {
        if let Some(content) = bytes.strip_prefix(MAGIC) {
            return borsh::from_slice(content);
        }
        let mut keys = Self::default();
        keys.add_keys(borsh::from_slice::<Vec<(KeyHash, Position)>>(bytes)?, u64::MAX);
        Ok(keys)
    }

    pub fn write_to(&self, data_dir: &DataDir, height: Height) -> Result<()> {
        write_retention_file(data_dir, &AuditedPrefix::build_key_name(height), &self.encode_keys())
    }

    fn encode_keys(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        borsh::to_writer(&mut bytes, self).expect("there are fewer than 2^32 keys");
        bytes
    }

    /// Adds keys with the positions of their requests, and then forgets the oldest beyond the share of `retain_bytes`.
    pub fn add_keys(&mut self, keys: impl IntoIterator<Item = (KeyHash, Position)>, retain_bytes: u64) {
        self.entries.extend(keys.into_iter().map(|(hash, position)| build_entry(hash, position)));
        let max_count = MAX_KEY_COUNT.min(retain_bytes / RETAINED_BYTES_PER_KEY) as usize;
        if let Some(excess_index) = self.entries.len().checked_sub(max_count + 1) {
            let mut positions =
                Vec::from_iter(self.entries.iter().map(|entry| (entry & POSITION_MASK) as u64));
            let last_forgotten = u128::from(*positions.select_nth_unstable(excess_index).1);
            self.entries.retain(|entry| entry & POSITION_MASK > last_forgotten);
            self.is_complete = false;
        }
        // The stable sort merges the new keys into the sorted earlier ones.
        self.entries.sort();
    }

    /// Like [`Self::add_keys`], for the keys of records without shards. Skips those that it has.
    pub fn restore_keys(&mut self, mut keys: Vec<(KeyHash, Position)>, retain_bytes: u64) {
        keys.retain(|&(hash, position)| self.find_position(hash) < Some(position));
        let end_position = keys.iter().map(|(_, position)| position.get_next()).max().unwrap_or_default();
        self.first_audited_position = self.first_audited_position.max(end_position);
        self.add_keys(keys, retain_bytes);
    }

    /// The position of the last removed request with this key.
    pub fn find_position(&self, hash: KeyHash) -> Option<Position> {
        let upper_bound = build_entry(hash, Position(u64::MAX));
        let entry = self.entries[..self.entries.partition_point(|entry| *entry <= upper_bound)].last()?;
        (entry | POSITION_MASK == upper_bound).then_some(Position((entry & POSITION_MASK) as u64))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use wildgate_types::hash_parts;

    use super::*;

    fn hash_key(index: u64) -> KeyHash {
        *hash_parts(&[&index.to_le_bytes()]).0.first_chunk().unwrap()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn keeps_exactly_the_newest_keys_within_its_share(
            step_sizes in prop::collection::vec(0..40_u64, 1..8),
            max_count in 0..100_u64,
        ) {
            let (mut keys, mut end) = (RemovedKeys::create_empty(), 0);
            for step_size in step_sizes {
                let added = (end..end + step_size).map(|index| (hash_key(index), Position(index)));
                keys.add_keys(added, max_count * RETAINED_BYTES_PER_KEY);
                keys = RemovedKeys::decode_keys(&keys.encode_keys()).unwrap();
                end += step_size;
            }
            prop_assert_eq!(keys.is_complete, end <= max_count);
            for index in 0..end + 5 {
                let expected = (end.saturating_sub(max_count)..end).contains(&index).then_some(Position(index));
                prop_assert_eq!(keys.find_position(hash_key(index)), expected);
            }
        }
    }

    #[test]
    fn only_restored_keys_that_were_absent_are_exempt_from_the_audit() {
        let uses = [1, 2, 3].map(|index| (hash_key(index), Position(index)));
        let mut keys = RemovedKeys::default();
        keys.add_keys([uses[2]], u64::MAX);
        (0..2).for_each(|_| keys.restore_keys(uses.to_vec(), u64::MAX));
        assert!(uses.iter().all(|&(hash, position)| keys.find_position(hash) == Some(position)));
        assert_eq!((keys.entries.len(), keys.first_audited_position), (3, Position(3)));
    }

    #[test]
    fn file_without_a_header_has_its_keys_and_is_incomplete() {
        let uses = vec![(hash_key(1), Position(9)), (hash_key(2), Position(4)), (hash_key(1), Position(3))];
        let keys = RemovedKeys::decode_keys(&borsh::to_vec(&uses).unwrap()).unwrap();
        let positions = [1, 2, 3].map(|index| keys.find_position(hash_key(index)));
        assert_eq!((keys.is_complete, positions), (false, [Some(Position(9)), Some(Position(4)), None]));
    }
}
