//! Where each committed height's frames are, in a table of which only the checksums and three pages are in memory.
//!
//! The table is derived from the log at every start, so its file has no name and needs no fsync.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::PathBuf;

use bytemuck::{Pod, Zeroable};

use crate::frame::Location;

/// Small in tests, so that they span several pages.
const PAGE_ENTRY_COUNT: usize = if cfg!(test) { 4 } else { 64 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct HeightEntry {
    pub block_hash: [u8; 32],
    pub block: Location,
    /// `NO_BATCHES`, `MISSING_DATA` or a data frame.
    pub data: Location,
}

struct CachedPage {
    first_index: usize,
    entries: Box<[HeightEntry; PAGE_ENTRY_COUNT]>,
    is_modified: bool,
}

/// The default has no file, and keeps every entry in memory. So does a table whose disk is full.
#[derive(Default)]
pub struct HeightTable {
    /// Where `file` is created for the first full page.
    directory: Option<PathBuf>,
    file: Option<File>,
    /// The CRC-32 of each page in `file`. In memory, it also detects a page whose last write was lost.
    checksums: Vec<u32>,
    /// Whether a page has failed its checksum.
    pub is_damaged: bool,
    /// The entries after those pages.
    newest: Vec<HeightEntry>,
    /// Replays, repairs and syncs of peers go through the heights in order, so one page suffices.
    cached_page: Option<CachedPage>,
}

fn locate_entry(index: usize) -> u64 {
    (index * size_of::<HeightEntry>()) as u64
}

/// Returns the checksum of the page.
fn write_page(file: &File, first_index: usize, entries: &[HeightEntry]) -> io::Result<u32> {
    let bytes = bytemuck::cast_slice(entries);
    file.write_all_at(bytes, locate_entry(first_index)).map(|()| crc32fast::hash(bytes))
}

impl HeightTable {
    /// Creates no file yet, so the logs of a launch get adjacent inodes, whose fsyncs can share a metadata write.
    pub fn with_directory(directory: PathBuf) -> Self {
        Self { directory: Some(directory), ..Self::default() }
    }

    fn count_written_entries(&self) -> usize {
        self.checksums.len() * PAGE_ENTRY_COUNT
    }

    pub fn count_entries(&self) -> usize {
        self.count_written_entries() + self.newest.len()
    }

    pub fn push_entry(&mut self, entry: HeightEntry) {
        // A page stays, so that reads of recent heights need no system call.
        if self.newest.len() >= 2 * PAGE_ENTRY_COUNT
            && let Some(checksum) = self.write_oldest_page()
        {
            self.newest.drain(..PAGE_ENTRY_COUNT);
            self.checksums.push(checksum);
        }
        self.newest.push(entry);
    }

    fn write_oldest_page(&mut self) -> Option<u32> {
        if self.file.is_none() {
            self.file = tempfile::tempfile_in(self.directory.as_ref()?).ok();
        }
        write_page(self.file.as_ref()?, self.count_written_entries(), &self.newest[..PAGE_ENTRY_COUNT]).ok()
    }

    /// `None` if `index` is beyond the table.
    pub fn read_entry(&mut self, index: usize) -> io::Result<Option<HeightEntry>> {
        Ok(match index.checked_sub(self.count_written_entries()) {
            Some(offset) => self.newest.get(offset).copied(),
            None => Some(self.load_page(index)?.entries[index % PAGE_ENTRY_COUNT]),
        })
    }

    /// Returns the previous location. Changes nothing where [`Self::read_entry`] fails or returns `None`.
    pub fn replace_data(&mut self, index: usize, data: Location) -> io::Result<Option<Location>> {
        let entry = match index.checked_sub(self.count_written_entries()) {
            Some(offset) => self.newest.get_mut(offset),
            None => {
                let page = self.load_page(index)?;
                page.is_modified = true;
                Some(&mut page.entries[index % PAGE_ENTRY_COUNT])
            }
        };
        Ok(entry.map(|entry| std::mem::replace(&mut entry.data, data)))
    }

    fn load_page(&mut self, index: usize) -> io::Result<&mut CachedPage> {
        let (file, first_index) =
            (self.file.as_ref().expect("a page was written"), index - index % PAGE_ENTRY_COUNT);
        if self.cached_page.as_ref().is_none_or(|page| page.first_index != first_index) {
            if let Some(page) = self.cached_page.as_ref().filter(|page| page.is_modified) {
                self.checksums[page.first_index / PAGE_ENTRY_COUNT] =
                    write_page(file, page.first_index, &page.entries[..])?;
            }
            let mut entries = Box::new([HeightEntry::zeroed(); PAGE_ENTRY_COUNT]);
            let bytes = bytemuck::cast_slice_mut(&mut entries[..]);
            file.read_exact_at(bytes, locate_entry(first_index))?;
            if crc32fast::hash(bytes) != self.checksums[index / PAGE_ENTRY_COUNT] {
                self.is_damaged = true;
                return Err(io::Error::other(format!(
                    "the page of entry {index} of the height table is damaged"
                )));
            }
            self.cached_page = Some(CachedPage { first_index, entries, is_modified: false });
        }
        Ok(self.cached_page.as_mut().expect("the page is loaded"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_location(offset: usize) -> Location {
        Location { offset: offset as u64, body_size: 1 }
    }

    #[test]
    fn a_zeroed_page_is_an_error_and_not_a_block_without_batches() {
        let mut table = HeightTable::with_directory(std::env::temp_dir());
        for location in (1..=3 * PAGE_ENTRY_COUNT).map(create_location) {
            table.push_entry(HeightEntry { block_hash: [0; 32], block: location, data: location });
        }
        table.file.as_ref().unwrap().write_all_at(&[0; size_of::<HeightEntry>()], 0).unwrap();
        assert!(table.read_entry(0).is_err() && table.is_damaged);
    }

    proptest! {
        #[test]
        fn behaves_as_a_vector_with_a_file_without_one_and_with_an_unwritable_one(
            operations in prop::collection::vec((0..3, 0..40_usize), 0..300),
        ) {
            let read_only = tempfile::NamedTempFile::new().unwrap();
            let spilling = HeightTable::with_directory(std::env::temp_dir());
            let unwritable = HeightTable { file: File::open(&read_only).ok(), ..HeightTable::default() };
            let (mut tables, mut expected) = ([spilling, unwritable, HeightTable::default()], Vec::new());
            for (step, (operation, index)) in operations.into_iter().enumerate() {
                let location = create_location(step);
                if operation == 0 {
                    expected.push(HeightEntry { block_hash: [0; 32], block: location, data: location });
                    tables.iter_mut().for_each(|table| table.push_entry(expected[expected.len() - 1]));
                } else if operation == 1 {
                    let previous = expected.get_mut(index).map(|entry| std::mem::replace(&mut entry.data, location));
                    prop_assert_eq!(tables.each_mut().map(|table| table.replace_data(index, location).unwrap()), [previous; 3]);
                } else {
                    prop_assert_eq!(tables.each_mut().map(|table| table.read_entry(index).unwrap()), [expected.get(index).copied(); 3]);
                }
                prop_assert_eq!(tables.each_ref().map(HeightTable::count_entries), [expected.len(); 3]);
                prop_assert!(tables[0].newest.len() <= 2 * PAGE_ENTRY_COUNT);
            }
        }
    }
}
