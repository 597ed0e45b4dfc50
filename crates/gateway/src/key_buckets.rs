//! Finds the hash chains of the `KeyIndex` that may hold a key, in constant memory.
//!
//! Each segment of the index has buckets, each with a Bloom filter and the newest entry of its chain. Only the
//! newest segment's are in memory. The others are in files with one row per bucket, so that one read
//! covers a key's buckets in `GROUP_SEGMENT_COUNT` segments.

use std::fs::File;
use std::io::{self, BufWriter, Write as _};
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use crate::identity::ShortHash;

/// Small in tests, so that they span several segments and groups.
pub(crate) const SEGMENT_ENTRY_COUNT: u64 = if cfg!(test) { 1 << 7 } else { 1 << 21 };
/// Adding a segment rewrites its group, at 5 MiB a segment.
pub(crate) const GROUP_SEGMENT_COUNT: usize = if cfg!(test) { 3 } else { 16 };
/// Eight keys share a filter of 128 bits.
const BUCKET_COUNT: usize = SEGMENT_ENTRY_COUNT as usize / 8;
const FILTER_BITS_PER_KEY: usize = 6;
const CHECKSUM_BYTES: usize = size_of::<u32>();
const ROWS_PER_COPY: usize = if cfg!(test) { 4 } else { 256 };
const WRITE_BUFFER_BYTES: usize = 64 << 10;

/// One more than an entry's index in its segment; 0 ends a chain.
pub(crate) type ChainPointer = u32;

/// The filter and then the `ChainPointer`, both little-endian.
type Bucket = [u8; size_of::<u128>() + size_of::<ChainPointer>()];

fn decode_bucket(bucket: &Bucket) -> (u128, ChainPointer) {
    let [filter @ .., a, b, c, d] = *bucket;
    (u128::from_le_bytes(filter), ChainPointer::from_le_bytes([a, b, c, d]))
}

/// A key's bucket, and its bits in that bucket's filter.
#[derive(Clone, Copy)]
pub(crate) struct KeyLocation {
    pub bucket_index: usize,
    mask: u128,
}

impl KeyLocation {
    pub fn new(key_hash: ShortHash) -> Self {
        let [first, second, third, rest @ ..] = key_hash.0;
        Self {
            bucket_index: u32::from_le_bytes([first, second, third, 0]) as usize % BUCKET_COUNT,
            mask: rest[..FILTER_BITS_PER_KEY].iter().fold(0, |mask, byte| mask | 1 << (byte % 128)),
        }
    }

    fn find_chain(self, bucket: &Bucket) -> Option<ChainPointer> {
        let (filter, head) = decode_bucket(bucket);
        (filter & self.mask == self.mask).then_some(head)
    }
}

/// The buckets of one segment, in memory.
pub(crate) struct SegmentBuckets(Vec<Bucket>);

impl SegmentBuckets {
    pub fn new() -> Self {
        // Zeroed lazily, so that an idle gateway touches none of it.
        Self(bytemuck::zeroed_vec(BUCKET_COUNT))
    }

    pub fn insert_key(&mut self, location: KeyLocation, link: ChainPointer) {
        let bucket = &mut self.0[location.bucket_index];
        let filter = decode_bucket(bucket).0 | location.mask;
        let (filter_bytes, head_bytes) = bucket.split_at_mut(size_of::<u128>());
        filter_bytes.copy_from_slice(&filter.to_le_bytes());
        head_bytes.copy_from_slice(&link.to_le_bytes());
    }

    pub fn get_head(&self, location: KeyLocation) -> ChainPointer {
        decode_bucket(&self.0[location.bucket_index]).1
    }

    /// The newest entry of the key's bucket, if the filter passes the key.
    pub fn find_chain(&self, location: KeyLocation) -> Option<ChainPointer> {
        location.find_chain(&self.0[location.bucket_index])
    }
}

/// The buckets of consecutive full segments. A row is one bucket of each, and their checksum.
pub(crate) struct SegmentGroup {
    file: File,
    pub segment_count: usize,
    /// Enters each row's checksum, so that the rows of another index are invalid.
    pub seed: u32,
}

impl SegmentGroup {
    pub fn open(path: &Path, segment_count: usize, seed: u32) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, segment_count, seed })
    }

    /// The segments of `earlier` and then `segment`, in a new file that replaces `path`. Blocks on the disk.
    pub fn write_group(
        path: &Path,
        seed: u32,
        earlier: Option<&Self>,
        segment: &SegmentBuckets,
    ) -> io::Result<Self> {
        let temporary_path = tempfile::TempPath::try_from_path(path.with_extension("new"))?;
        let file =
            File::options().read(true).write(true).create(true).truncate(true).open(&temporary_path)?;
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &file);
        let row_bytes = earlier.map_or(0, Self::count_row_bytes);
        let (mut rows, mut row) = (vec![0; ROWS_PER_COPY * row_bytes], Vec::new());
        for (bucket_index, bucket) in segment.0.iter().enumerate() {
            row.clear();
            if let Some(earlier) = earlier {
                let offset = bucket_index % ROWS_PER_COPY * row_bytes;
                if offset == 0 {
                    earlier.file.read_exact_at(&mut rows, (bucket_index * row_bytes) as u64)?;
                }
                row.extend_from_slice(check_row(
                    earlier.seed,
                    bucket_index,
                    &rows[offset..offset + row_bytes],
                )?);
            }
            row.extend_from_slice(bucket);
            row.extend(compute_checksum(seed, bucket_index, &row));
            writer.write_all(&row)?;
        }
        writer.into_inner()?;
        temporary_path.persist(path).map_err(|failure| failure.error)?;
        Ok(Self { file, seed, segment_count: earlier.map_or(0, |earlier| earlier.segment_count) + 1 })
    }

    fn count_row_bytes(&self) -> usize {
        self.segment_count * size_of::<Bucket>() + CHECKSUM_BYTES
    }

    /// The index in this group and the newest entry of each segment whose filter passes the key.
    pub fn read_chains(&self, location: KeyLocation) -> io::Result<Vec<(usize, ChainPointer)>> {
        let mut buffer = [0; GROUP_SEGMENT_COUNT * size_of::<Bucket>() + CHECKSUM_BYTES];
        let row = &mut buffer[..self.count_row_bytes()];
        self.file.read_exact_at(row, (location.bucket_index * self.count_row_bytes()) as u64)?;
        let buckets = check_row(self.seed, location.bucket_index, row)?.as_chunks().0.iter().enumerate();
        Ok(buckets.filter_map(|(index, bucket)| Some((index, location.find_chain(bucket)?))).collect())
    }
}

fn compute_checksum(seed: u32, bucket_index: usize, buckets: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (xxhash_rust::xxh3::xxh3_64(buckets) as u32 ^ seed ^ bucket_index as u32).to_le_bytes()
}

/// The buckets of `row`. A damaged filter could hide a key, whose retry would then be saved again.
fn check_row(seed: u32, bucket_index: usize, row: &[u8]) -> io::Result<&[u8]> {
    let (buckets, checksum) = row.split_at(row.len() - CHECKSUM_BYTES);
    if checksum != compute_checksum(seed, bucket_index, buckets) {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("the filters of bucket {bucket_index} are damaged"),
        ));
    }
    Ok(buckets)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_row_is_an_error_and_not_a_miss() {
        let (directory, location) =
            (tempfile::tempdir().unwrap(), KeyLocation::new(ShortHash::hash_key("a")));
        let mut segment = SegmentBuckets::new();
        segment.insert_key(location, 7);
        let path = directory.path().join("filters");
        let first = SegmentGroup::write_group(&path, 1, None, &SegmentBuckets::new()).unwrap();
        let group = SegmentGroup::write_group(&path, 2, Some(&first), &segment).unwrap();
        assert_eq!(group.read_chains(location).unwrap(), [(1, 7)]);
        assert!(SegmentGroup::open(&path, 2, 1).unwrap().read_chains(location).is_err());
        group.file.write_all_at(&vec![0; BUCKET_COUNT * group.count_row_bytes()], 0).unwrap();
        assert!(group.read_chains(location).is_err());
        assert!(SegmentGroup::write_group(&path, 3, Some(&group), &segment).is_err());
    }
}
