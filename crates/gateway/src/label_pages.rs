//! Stores the label filters of consecutive batches: the newest in memory, and the others in an unnamed file.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt as _;
use std::sync::Arc;

use fastbloom::BloomFilter;
use parking_lot::{Mutex, RwLock};
use rustix::fs::{FallocateFlags, fallocate};
use wildgate_types::{Position, encode_value};

/// With these, a reader decompresses about 1 in 1,700 of the batches that have no match.
const BITS_PER_LABEL: usize = 16;
const HASH_COUNT: u32 = 8;
/// Small in tests, so that they span several pages.
const PAGE_BYTES: usize = if cfg!(test) { 1 << 10 } else { 64 << 10 };
/// About 25 s of 20,000 records/s with distinct keys, so that a stream that resumes reads no page.
const MAX_RECENT_BYTES: usize = 16 * PAGE_BYTES;
/// The readers of a shared scan ask for one page in a row.
const MAX_CACHED_PAGE_COUNT: usize = 16;

struct BatchLabels {
    end_position: Position,
    filter: BloomFilter,
}

impl BatchLabels {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(self.filter.as_slice())
    }

    fn contains_all(&self, hashes: &[u64]) -> bool {
        hashes.iter().all(|&hash| self.filter.contains_hash(hash))
    }
}

/// A filter of the distinct label `hashes`.
pub(crate) fn build_filter(hashes: &[u64]) -> BloomFilter {
    let mut filter = BloomFilter::with_num_bits(BITS_PER_LABEL * hashes.len().max(1)).hashes(HASH_COUNT);
    for &hash in hashes {
        filter.insert_hash(hash);
    }
    filter
}

/// Where the filters of some consecutive batches are in the file.
#[derive(Clone, Copy, Default)]
struct Page {
    end_position: Position,
    offset: u64,
    byte_count: u32,
    checksum: u32,
}

#[derive(Default)]
struct Filters {
    /// No filter is used below it, so that a reader meets the removal and skips nothing.
    first_position: Position,
    /// Consecutive. Only the last may end at `first_position` or below.
    pages: Vec<Page>,
    /// The batches after the last page.
    recent: VecDeque<BatchLabels>,
    recent_bytes: usize,
}

pub(crate) struct LabelPages {
    file: File,
    /// Never held during IO.
    filters: RwLock<Filters>,
    /// The pages that were read last, with their offsets.
    cached_pages: Mutex<VecDeque<(u64, Arc<[BatchLabels]>)>>,
}

impl LabelPages {
    /// `file` must be empty.
    pub fn new(file: File) -> Self {
        Self { file, filters: RwLock::default(), cached_pages: Mutex::default() }
    }

    /// Skips the batches from `position` on that lack one of the label `hashes`, up to the end of one page.
    pub fn find_candidate(&self, position: Position, hashes: &[u64]) -> Position {
        let skip_batches = |batches: &mut dyn Iterator<Item = &BatchLabels>| {
            let misses = batches.take_while(|batch| !batch.contains_all(hashes));
            misses.last().map_or(position, |batch| batch.end_position)
        };
        let is_earlier = |batch: &BatchLabels| batch.end_position <= position;
        let filters = self.filters.read();
        if position < filters.first_position {
            return position;
        }
        let page_index = filters.pages.partition_point(|page| page.end_position <= position);
        let Some(&page) = filters.pages.get(page_index) else {
            return skip_batches(&mut filters.recent.range(filters.recent.partition_point(is_earlier)..));
        };
        drop(filters);
        let batches = self.load_page(page);
        skip_batches(&mut batches[batches.partition_point(is_earlier)..].iter())
    }

    fn load_page(&self, page: Page) -> Arc<[BatchLabels]> {
        if let Some((_, batches)) =
            self.cached_pages.lock().iter().rfind(|(offset, _)| *offset == page.offset)
        {
            return batches.clone();
        }
        // The batches of an unreadable page are scanned.
        let batches: Arc<[_]> = self.read_page(page).unwrap_or_default().into();
        let mut cached_pages = self.cached_pages.lock();
        if cached_pages.len() == MAX_CACHED_PAGE_COUNT {
            cached_pages.pop_front();
        }
        cached_pages.push_back((page.offset, batches.clone()));
        batches
    }

    fn read_page(&self, page: Page) -> Option<Vec<BatchLabels>> {
        let mut bytes = vec![0; page.byte_count as usize];
        self.file.read_exact_at(&mut bytes, page.offset).ok()?;
        if crc32fast::hash(&bytes) != page.checksum {
            return None;
        }
        let batches: Vec<(Position, Vec<u64>)> = borsh::from_slice(&bytes).ok()?;
        let restore_batch = |(end_position, words)| BatchLabels {
            end_position,
            filter: BloomFilter::from_vec(words).hashes(HASH_COUNT),
        };
        Some(batches.into_iter().map(restore_batch).collect())
    }

    /// Frees the pages below `first_position`, at which the next batch starts unless it has been added. Only the task that
    /// adds batches may call this.
    pub fn remove_filters(&self, first_position: Position) {
        if first_position <= self.filters.read().first_position {
            return;
        }
        let mut filters = self.filters.write();
        let page_count = filters.pages.partition_point(|page| page.end_position <= first_position);
        let page_count = page_count.min(filters.pages.len().saturating_sub(1));
        filters.first_position = first_position;
        filters.pages.drain(..page_count);
        let unused_bytes = filters.pages.first().map_or(0, |page| page.offset);
        drop(filters);
        // A file system without holes keeps the pages until the gateway exits.
        _ = fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, unused_bytes);
    }

    /// Adds the next batch. Only one task may call this.
    pub fn append_filter(&self, record_count: u32, filter: BloomFilter) {
        let mut filters = self.filters.write();
        // The newest batch is never moved to a page.
        let first_position =
            filters.recent.back().map_or(0, |last| last.end_position.0).max(filters.first_position.0);
        let batch = BatchLabels { end_position: Position(first_position + u64::from(record_count)), filter };
        filters.recent_bytes += batch.count_bytes();
        filters.recent.push_back(batch);
        drop(filters);
        // While the disk is full, the filters stay in memory.
        while self.write_oldest_page().is_some() {}
    }

    /// `None` if no page is due, or if the write fails.
    fn write_oldest_page(&self) -> Option<()> {
        let filters = self.filters.read();
        if filters.recent_bytes <= MAX_RECENT_BYTES {
            return None;
        }
        let (mut batches, mut released_bytes) = (Vec::new(), 0);
        for batch in filters.recent.range(..filters.recent.len() - 1) {
            batches.push((batch.end_position, batch.filter.as_slice()));
            released_bytes += batch.count_bytes();
            if released_bytes >= PAGE_BYTES {
                break;
            }
        }
        let (bytes, batch_count) = (encode_value(&batches), batches.len());
        let page = Page {
            end_position: batches.last()?.0,
            offset: filters.pages.last().map_or(0, |last| last.offset + u64::from(last.byte_count)),
            byte_count: bytes.len() as u32,
            checksum: crc32fast::hash(&bytes),
        };
        drop(filters);
        self.file.write_all_at(&bytes, page.offset).ok()?;
        let mut filters = self.filters.write();
        filters.pages.push(page);
        filters.recent.drain(..batch_count);
        filters.recent_bytes -= released_bytes;
        Some(())
    }
}

/// Repeats `find_candidate` until the position stays.
#[cfg(test)]
pub(crate) fn skip_all_misses(start: Position, find_candidate: impl Fn(Position) -> Position) -> Position {
    let find_next = |&position: &Position| Some(find_candidate(position)).filter(|&next| next != position);
    std::iter::successors(Some(start), find_next).last().unwrap_or(start)
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    const BATCH_COUNT: u64 = 1_000;
    const RECORDS_PER_BATCH: u64 = 10;
    const END_POSITION: Position = Position(BATCH_COUNT * RECORDS_PER_BATCH);

    fn hash_label(position: u64) -> u64 {
        xxh3_64(&position.to_le_bytes())
    }

    fn fill_pages(file: File) -> LabelPages {
        let pages = LabelPages::new(file);
        for start in (0..END_POSITION.0).step_by(RECORDS_PER_BATCH as usize) {
            let hashes: Vec<_> = (start..start + RECORDS_PER_BATCH).map(hash_label).collect();
            pages.append_filter(RECORDS_PER_BATCH as u32, build_filter(&hashes));
        }
        pages
    }

    fn check_that_no_match_is_skipped(pages: &LabelPages) {
        for position in (0..END_POSITION.0).step_by(37) {
            for start in [0, position / 2, position] {
                let candidate = skip_all_misses(Position(start), |from| {
                    pages.find_candidate(from, &[hash_label(position)])
                });
                assert!((start..=position).contains(&candidate.0), "{start}, {position}: {candidate}");
            }
        }
    }

    #[test]
    fn keeps_only_the_newest_filters_in_memory() {
        let pages = fill_pages(tempfile::tempfile().unwrap());
        assert!(pages.filters.read().recent_bytes <= MAX_RECENT_BYTES);
        assert!(pages.filters.read().pages.len() > 20);
        check_that_no_match_is_skipped(&pages);
        assert_eq!(
            skip_all_misses(Position(3), |from| pages
                .find_candidate(from, &[1, 2, 3].map(hash_label).map(|hash| !hash))),
            END_POSITION
        );
    }

    #[test]
    fn skips_no_match_if_the_file_is_damaged_or_cannot_be_written() {
        let pages = fill_pages(tempfile::tempfile().unwrap());
        pages.file.write_all_at(&[0; 8], 16).unwrap();
        pages.file.set_len(4 * PAGE_BYTES as u64).unwrap();
        check_that_no_match_is_skipped(&pages);

        let read_only = tempfile::NamedTempFile::new().unwrap();
        let pages = fill_pages(File::open(&read_only).unwrap());
        assert_eq!(pages.filters.read().recent.len() as u64, BATCH_COUNT);
        check_that_no_match_is_skipped(&pages);
    }
}
