//! The counters of the request faults: a hash table in a file that outlives a gateway's processes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Resource, getrlimit};

const BUCKET_COUNT: u64 = 1 << 16;
/// A bucket has its most recently used counter first, and drops its last one for a new one.
const BUCKET_ENTRY_COUNT: usize = 32;
/// An entry is an id and a count.
const BUCKET_BYTES: usize = 16 * BUCKET_ENTRY_COUNT;

type Bucket = [[[u8; 8]; 2]; BUCKET_ENTRY_COUNT];

/// An empty file that lasts until its last descriptor is closed. No disk fault affects it.
pub fn create_memory_file() -> io::Result<File> {
    let descriptor = memfd_create(c"wildgate", MemfdFlags::CLOEXEC);
    Ok(descriptor
        .map_err(|errno| io::Error::new(errno.kind(), format!("memfd_create failed: {errno}")))?
        .into())
}

/// The file's length sets the number of buckets. `RLIMIT_FSIZE` also applies to a file in memory.
pub fn create_counter_file() -> io::Result<File> {
    let (file, limit_bytes) = (create_memory_file()?, getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX));
    file.set_len(limit_bytes.min(BUCKET_COUNT * BUCKET_BYTES as u64))?;
    Ok(file)
}

/// The id under which the file has 1 plus the turns of `counter_id` that the requests of a share have used.
/// It has 0 if they are unknown, as after a reboot.
pub fn hash_used_turns(share_id: u64, counter_id: u64) -> u64 {
    let digest = wildgate_types::hash_parts(&[&share_id.to_le_bytes(), &counter_id.to_le_bytes()]);
    u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

pub struct CounterFile(pub Arc<File>);

pub struct Counters<'a> {
    /// The counts of a fault that has them in the fault plan. The file then has only those of `add_own_count`.
    shared_counts: Option<&'a mut BTreeMap<u64, u64>>,
    file: &'a File,
    bucket_count: u64,
    /// By offset: as it was read, and as it is now.
    buckets: BTreeMap<u64, (Bucket, Bucket)>,
}

impl CounterFile {
    pub fn change_counters<T>(
        &mut self,
        shared_counts: Option<&mut BTreeMap<u64, u64>>,
        change: impl FnOnce(&mut Counters) -> T,
    ) -> io::Result<T> {
        let bucket_count = (self.0.metadata()?.len() / BUCKET_BYTES as u64).max(1);
        let mut counters = Counters { shared_counts, file: &self.0, bucket_count, buckets: BTreeMap::new() };
        let output = change(&mut counters);
        let mut changed = counters.buckets.iter().filter(|(_, (stored, bucket))| stored != bucket);
        let result = changed.try_for_each(|(offset, (_, bucket))| {
            self.0.write_all_at(bucket.as_flattened().as_flattened(), *offset)
        });
        result.map(|()| output)
    }
}

impl Counters<'_> {
    /// Returns the new count. `id` must be a hash.
    pub fn add_count(&mut self, id: u64, difference: i64) -> u64 {
        let Some(counts) = &mut self.shared_counts else { return self.add_own_count(id, difference) };
        let count = counts.remove(&id).unwrap_or(0).saturating_add_signed(difference);
        counts.extend((count > 0).then_some((id, count)));
        count
    }

    /// As `add_count`, for a counter that no other gateway shares.
    pub fn add_own_count(&mut self, id: u64, difference: i64) -> u64 {
        let offset = id % self.bucket_count * BUCKET_BYTES as u64;
        let (_, bucket) = self.buckets.entry(offset).or_insert_with(|| {
            let mut bucket = Bucket::default();
            // A read beyond the file's end leaves the bucket empty.
            let bytes = bucket.as_flattened_mut().as_flattened_mut();
            self.file.read_at(bytes, offset).expect("a file in memory can always be read");
            (bucket, bucket)
        });
        let index = bucket.iter().position(|[other_id, _]| *other_id == id.to_le_bytes());
        let count =
            index.map_or(0, |index| u64::from_le_bytes(bucket[index][1])).saturating_add_signed(difference);
        if index.is_some() || count > 0 {
            bucket[..=index.unwrap_or(BUCKET_ENTRY_COUNT - 1)].rotate_right(1);
            bucket[0] = [id.to_le_bytes(), count.to_le_bytes()];
        }
        count
    }

    pub fn get_count(&mut self, id: u64) -> u64 {
        self.add_count(id, 0)
    }

    /// `None` if they are unknown. See [`hash_used_turns`].
    pub fn get_used_turns(&mut self, share_id: u64, counter_id: u64) -> Option<u64> {
        self.add_own_count(hash_used_turns(share_id, counter_id), 0).checked_sub(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counter_in_use_outlives_any_number_of_others_in_its_bucket() {
        let mut file = CounterFile(create_counter_file().unwrap().into());
        let mut add_count = |index, count| {
            file.change_counters(None, |counters| counters.add_count(7 + index * BUCKET_COUNT, count))
                .unwrap()
        };
        for index in 1..=100 {
            assert_eq!((add_count(index, 1), add_count(0, 1)), (1, index));
        }
        assert_eq!((add_count(1, 0), add_count(99, 0)), (0, 1));
    }
}
