//! The old pages of a node's `PagedMap`s. They are derived from the log at every start, so the file has no name and
//! needs no fsync.

use std::fs::File;
use std::os::unix::fs::FileExt as _;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use wildgate_types::{PageLocation, PageStore};

const CHECKSUM_BYTES: usize = 4;

/// Each page is followed by its CRC-32.
#[derive(Debug)]
pub struct PageFile {
    directory: PathBuf,
    /// Created by the first write, which a short run never makes.
    file: OnceLock<File>,
    end_offset: AtomicU64,
}

impl PageFile {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), file: OnceLock::new(), end_offset: AtomicU64::new(0) }
    }
}

impl PageStore for PageFile {
    fn write_page(&self, bytes: &[u8]) -> Option<PageLocation> {
        if self.file.get().is_none() {
            _ = self.file.set(tempfile::tempfile_in(&self.directory).ok()?);
        }
        let page = [bytes, &crc32fast::hash(bytes).to_le_bytes()].concat();
        let offset = self.end_offset.fetch_add(page.len() as u64, Ordering::Relaxed);
        self.file.get()?.write_all_at(&page, offset).ok()?;
        Some(PageLocation { offset, byte_count: bytes.len() as u32 })
    }

    fn read_page(&self, PageLocation { offset, byte_count }: PageLocation) -> Vec<u8> {
        let mut bytes = vec![0; byte_count as usize + CHECKSUM_BYTES];
        let result = self.file.get().expect("a page was written").read_exact_at(&mut bytes, offset);
        let checksum = bytes.split_off(byte_count as usize);
        assert!(
            result.is_ok() && checksum == crc32fast::hash(&bytes).to_le_bytes(),
            "the page at offset {offset} of the unnamed index file in {} is damaged or unreadable (read result: \
             {result:?}); a restart rebuilds the file from the log",
            self.directory.display()
        );
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_each_page_and_refuses_writes_without_its_directory() {
        let directory = tempfile::tempdir().unwrap();
        let (store, pages) = (PageFile::new(directory.path()), [&b"first"[..], b"", b"third page"]);
        let locations = pages.map(|page| store.write_page(page).unwrap());
        assert_eq!(locations.map(|location| store.read_page(location)), pages);
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        assert!(PageFile::new(&directory.path().join("missing")).write_page(b"page").is_none());
    }

    #[test]
    #[should_panic(expected = "is damaged or unreadable")]
    fn never_returns_a_damaged_page() {
        let directory = tempfile::tempdir().unwrap();
        let store = PageFile::new(directory.path());
        let location = store.write_page(b"page").unwrap();
        store.file.get().unwrap().write_all_at(b"x", 1).unwrap();
        store.read_page(location);
    }
}
