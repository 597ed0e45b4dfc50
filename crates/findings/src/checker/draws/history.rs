//! A map of hashes that keeps what outlasts the draws in files, as sorted runs that are merged by size.
//!
//! A lookup returns the newest value of a key, or says that it may have lost that value. It never returns an older one.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use itertools::{EitherOrBoth, Itertools};

/// A key and its value.
pub type HistoryEntry = [u64; 2];

const ENTRY_BYTES: u64 = size_of::<HistoryEntry>() as u64;
const PAGE_ENTRY_COUNT: usize = 256;
/// A merge blocks the checker, so its result has at most this size.
const MAX_RUN_BYTES: u64 = 128 << 20;
/// A limit removes the oldest run, and so at most one part in this many.
const MIN_RUN_COUNT: u64 = 4;
/// Of a Bloom filter with one hash, which spares most absent keys a read.
const FILTER_BIT_COUNT: u64 = 1 << 24;

/// Where the ids and scopes of old draws are kept.
#[derive(Clone, Debug, Default)]
pub struct HistoryStorage {
    /// It gets files without names. If it is `None` or cannot be written, the entries stay in memory.
    pub directory: Option<PathBuf>,
    /// Beyond it, the oldest are forgotten. What can then no longer be proven is suspected.
    pub max_bytes: Option<u64>,
}

/// The key may have had a value, which `max_bytes` or a read error has lost.
#[derive(Debug, PartialEq, Eq)]
pub struct LostEntry;

enum Pages {
    Resident(Vec<HistoryEntry>),
    Stored(File),
}

struct Run {
    pages: Pages,
    /// Of each page.
    first_keys: Vec<u64>,
    entry_count: usize,
}

#[derive(Default)]
pub struct HistoryTable {
    pub storage: HistoryStorage,
    /// The oldest is first.
    runs: Vec<Run>,
    /// Of all keys that were ever added. Empty until the first.
    filter: Vec<u8>,
    has_lost_entries: bool,
}

fn locate_bit(key: u64) -> (usize, u8) {
    ((key % FILTER_BIT_COUNT / 8) as usize, 1 << (key % 8))
}

impl Run {
    /// `entries` are sorted by key.
    fn write_run(
        mut pages: Pages,
        entries: impl Iterator<Item = io::Result<HistoryEntry>>,
    ) -> io::Result<Self> {
        let (mut first_keys, mut entry_count) = (Vec::new(), 0);
        for page in &entries.chunks(PAGE_ENTRY_COUNT) {
            let page: Vec<_> = page.try_collect()?;
            match &mut pages {
                Pages::Resident(entries) => entries.extend(&page),
                Pages::Stored(file) => {
                    file.write_all_at(bytemuck::cast_slice(&page), entry_count as u64 * ENTRY_BYTES)?
                }
            }
            first_keys.push(page[0][0]);
            entry_count += page.len();
        }
        Ok(Self { pages, first_keys, entry_count })
    }

    fn count_bytes(&self) -> u64 {
        self.entry_count as u64 * ENTRY_BYTES
    }

    fn read_page(&self, page_index: usize) -> io::Result<Vec<HistoryEntry>> {
        let indexes =
            page_index * PAGE_ENTRY_COUNT..self.entry_count.min((page_index + 1) * PAGE_ENTRY_COUNT);
        match &self.pages {
            Pages::Resident(entries) => Ok(entries[indexes].to_vec()),
            Pages::Stored(file) => {
                let mut page = vec![HistoryEntry::default(); indexes.len()];
                file.read_exact_at(bytemuck::cast_slice_mut(&mut page), indexes.start as u64 * ENTRY_BYTES)?;
                Ok(page)
            }
        }
    }

    fn find_value(&self, key: u64) -> io::Result<Option<u64>> {
        let page_index = self.first_keys.partition_point(|first_key| *first_key <= key).saturating_sub(1);
        let page = self.read_page(page_index)?;
        Ok(page.binary_search_by_key(&key, |[key, _]| *key).ok().map(|index| page[index][1]))
    }

    fn merge_entries<'a>(&'a self, newer: &'a Self) -> impl Iterator<Item = io::Result<HistoryEntry>> + 'a {
        let list_entries =
            |run: &'a Self| (0..run.first_keys.len()).map(|index| run.read_page(index)).flatten_ok();
        let get_key = |entry: &io::Result<HistoryEntry>| entry.as_ref().ok().map(|[key, _]| *key);
        list_entries(self)
            .merge_join_by(list_entries(newer), move |older, newer| get_key(older).cmp(&get_key(newer)))
            .map(EitherOrBoth::into_right)
    }
}

impl HistoryTable {
    /// `list_entries` is called again if no file can be written.
    fn create_run<Entries: Iterator<Item = io::Result<HistoryEntry>>>(
        &self,
        list_entries: impl Fn() -> Entries,
    ) -> io::Result<Run> {
        let file =
            self.storage.directory.as_ref().and_then(|directory| tempfile::tempfile_in(directory).ok());
        let run = file.and_then(|file| Run::write_run(Pages::Stored(file), list_entries()).ok());
        run.map_or_else(|| Run::write_run(Pages::Resident(Vec::new()), list_entries()), Ok)
    }

    /// The keys of `entries` are distinct hashes.
    pub fn add_entries(&mut self, mut entries: Vec<HistoryEntry>) {
        if entries.is_empty() {
            return;
        }
        entries.sort_unstable();
        self.filter.resize(FILTER_BIT_COUNT as usize / 8, 0);
        entries.iter().map(|[key, _]| locate_bit(*key)).for_each(|(index, mask)| self.filter[index] |= mask);
        let run = self.create_run(|| entries.iter().copied().map(Ok)).expect("a run in memory has no error");
        self.runs.push(run);
        let max_bytes = self.storage.max_bytes.unwrap_or(u64::MAX);
        while let [.., older, newer] = &self.runs[..]
            && older.entry_count <= 2 * newer.entry_count
            && older.count_bytes() + newer.count_bytes() <= MAX_RUN_BYTES.min(max_bytes / MIN_RUN_COUNT)
            && let Ok(run) = self.create_run(|| older.merge_entries(newer))
        {
            self.runs.truncate(self.runs.len() - 2);
            self.runs.push(run);
        }
        while self.runs.iter().map(Run::count_bytes).sum::<u64>() > max_bytes {
            self.runs.remove(0);
            self.has_lost_entries = true;
        }
    }

    pub fn find_value(&self, key: u64) -> Result<Option<u64>, LostEntry> {
        let (index, mask) = locate_bit(key);
        if self.filter.get(index).is_none_or(|bits| bits & mask == 0) {
            return Ok(None);
        }
        match self.runs.iter().rev().find_map(|run| run.find_value(key).transpose()) {
            Some(result) => result.map(Some).map_err(|_| LostEntry),
            None if self.has_lost_entries => Err(LostEntry),
            None => Ok(None),
        }
    }

    pub fn count_resident_entries(&self) -> usize {
        self.runs
            .iter()
            .filter(|run| matches!(run.pages, Pages::Resident(_)))
            .map(|run| run.entry_count)
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::checker::hash_value;

    #[test]
    fn lookup_returns_the_newest_value_or_reports_its_loss() {
        let directory = tempfile::tempdir().unwrap();
        for seed in 0..24 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let paths = [None, Some(directory.path().to_owned()), Some(directory.path().join("absent"))];
            let (max_bytes, has_read_error) = ((seed % 4 == 1).then_some(60_000), seed % 4 == 2);
            let storage = HistoryStorage { directory: paths[seed as usize % 3].clone(), max_bytes };
            let (mut table, mut expected) =
                (HistoryTable { storage, ..HistoryTable::default() }, BTreeMap::new());
            for step in 0..30 {
                let keys = Vec::from_iter(
                    (0..random.random_range(0..700)).map(|_| hash_value(random.random_range(0..9_000))),
                );
                let entries = BTreeMap::from_iter(keys.into_iter().map(|key| (key, step)));
                table.add_entries(entries.iter().map(|(key, value)| [*key, *value]).collect());
                expected.extend(entries);
                if let Some(Run { pages: Pages::Stored(file), .. }) =
                    table.runs.last().filter(|_| has_read_error && step == 15)
                {
                    file.set_len(0).unwrap();
                }
            }
            for key in (0..10_000).map(hash_value) {
                match table.find_value(key) {
                    Ok(value) => assert_eq!(value, expected.get(&key).copied(), "seed={seed}"),
                    Err(LostEntry) => assert!(max_bytes.is_some() || has_read_error, "seed={seed}"),
                }
            }
            assert!(table.runs.iter().map(Run::count_bytes).sum::<u64>() <= max_bytes.unwrap_or(u64::MAX));
            assert_eq!(table.count_resident_entries() == 0, seed % 3 == 1, "seed={seed}");
        }
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
