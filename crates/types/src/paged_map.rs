//! An ordered map for state that grows with the chain. All but its newest pages are in a [`PageStore`].

use std::borrow::Cow;
use std::fmt::Debug;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{check_decoded_field, encode_value};

/// A page with this many entries is split in halves. Small in tests, so that they span many pages.
const SPLIT_ENTRY_COUNT: usize = if cfg!(test) { 4 } else { 64 };

/// The position of a page in its store.
#[derive(Clone, Copy, Debug)]
pub struct PageLocation {
    pub offset: u64,
    pub byte_count: u32,
}

/// Immutable pages that last as long as the process. Any number of maps and their clones can share one store.
pub trait PageStore: Debug + Send + Sync {
    /// `None` if the write fails, as on a full disk.
    fn write_page(&self, bytes: &[u8]) -> Option<PageLocation>;

    /// Panics if it cannot return the written bytes, since the process has no other copy of them.
    fn read_page(&self, location: PageLocation) -> Vec<u8>;
}

#[derive(Clone, Debug)]
enum Page<Key, Value> {
    Resident(Vec<(Key, Value)>),
    Stored(PageLocation),
}

/// With a store and nearly ascending insertions, it takes about one byte of memory per entry.
#[derive(Clone, Debug)]
pub struct PagedMap<Key, Value> {
    /// In ascending order, each with a lower bound of its keys that is above all keys of the previous page.
    pages: Vec<(Key, Page<Key, Value>)>,
    entry_count: usize,
    store: Option<Arc<dyn PageStore>>,
}

impl<Key, Value> PagedMap<Key, Value>
where
    Key: Copy + Ord + BorshSerialize + BorshDeserialize,
    Value: Copy + BorshSerialize + BorshDeserialize,
{
    /// Without a `store`, all entries stay in memory.
    pub fn new(store: Option<Arc<dyn PageStore>>) -> Self {
        Self { pages: Vec::new(), entry_count: 0, store }
    }

    /// Writes the count as `u64` and then the entries in ascending order, whatever the pages are.
    pub fn encode_entries(&self, writer: &mut impl io::Write) -> io::Result<()> {
        self.entry_count.serialize(writer)?;
        (0..self.pages.len()).try_for_each(|page_index| {
            self.read_entries(page_index).iter().try_for_each(|entry| entry.serialize(writer))
        })
    }

    pub fn decode_entries(store: Option<Arc<dyn PageStore>>, reader: &mut impl io::Read) -> io::Result<Self> {
        let (entry_count, mut pages) = (usize::deserialize_reader(reader)?, Vec::new());
        let mut last_key = None;
        for start in (0..entry_count).step_by(SPLIT_ENTRY_COUNT / 2) {
            let end = entry_count.min(start + SPLIT_ENTRY_COUNT / 2);
            let entries: Vec<(Key, Value)> = (start..end)
                .map(|_| BorshDeserialize::deserialize_reader(reader))
                .collect::<io::Result<_>>()?;
            let is_ascending = entries.iter().all(|(key, _)| last_key.replace(*key) < Some(*key));
            check_decoded_field("order of keys", is_ascending)?;
            let store = store.as_ref().filter(|_| end < entry_count);
            let location = store.and_then(|store| store.write_page(&encode_value(&entries)));
            pages.push((entries[0].0, location.map_or(Page::Resident(entries), Page::Stored)));
        }
        Ok(Self { pages, entry_count, store })
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    #[cfg(test)]
    fn count_resident_entries(&self) -> usize {
        let count_entries = |(_, page): &(Key, Page<Key, Value>)| match page {
            Page::Resident(entries) => entries.len(),
            Page::Stored(_) => 0,
        };
        self.pages.iter().map(count_entries).sum()
    }

    pub fn get_value(&self, key: Key) -> Option<Value> {
        let entries = self.read_entries(self.count_pages_up_to(key).checked_sub(1)?);
        Some(entries[find_entry(&entries, key).ok()?].1)
    }

    /// All entries, ascending.
    pub fn list_entries(&self) -> impl Iterator<Item = (Key, Value)> {
        (0..self.pages.len()).flat_map(|page_index| self.read_entries(page_index).into_owned())
    }

    /// The entries with a key up to `last_key`, descending.
    pub fn list_up_to(&self, last_key: Key) -> impl Iterator<Item = (Key, Value)> {
        (0..self.count_pages_up_to(last_key)).rev().flat_map(move |page_index| {
            let entries = self.read_entries(page_index);
            (0..entries.partition_point(|(key, _)| *key <= last_key)).rev().map(move |index| entries[index])
        })
    }

    /// The entries with a key above `lower_key`, ascending.
    pub fn list_after(&self, lower_key: Key) -> impl Iterator<Item = (Key, Value)> {
        (self.count_pages_up_to(lower_key).saturating_sub(1)..self.pages.len()).flat_map(move |page_index| {
            let entries = self.read_entries(page_index);
            let first_index = entries.partition_point(|(key, _)| *key <= lower_key);
            (first_index..entries.len()).map(move |index| entries[index])
        })
    }

    /// Replaces any value that `key` has.
    pub fn insert_value(&mut self, key: Key, value: Value) {
        if self.pages.is_empty() {
            self.pages.push((key, Page::Resident(Vec::new())));
        }
        self.pages[0].0 = self.pages[0].0.min(key);
        let page_index = self.count_pages_up_to(key) - 1;
        let entries = self.load_entries(page_index);
        match find_entry(entries, key) {
            Ok(index) => return entries[index].1 = value,
            Err(index) => entries.insert(index, (key, value)),
        }
        if entries.len() >= SPLIT_ENTRY_COUNT {
            let upper_half = entries.split_off(SPLIT_ENTRY_COUNT / 2);
            entries.shrink_to_fit();
            self.pages.insert(page_index + 1, (upper_half[0].0, Page::Resident(upper_half)));
            self.store_other_pages(page_index);
        }
        self.entry_count += 1;
    }

    pub fn remove_value(&mut self, key: Key) {
        let Some(page_index) = self.count_pages_up_to(key).checked_sub(1) else { return };
        let entries = self.load_entries(page_index);
        if let Ok(index) = find_entry(entries, key) {
            entries.remove(index);
            if entries.is_empty() {
                self.pages.remove(page_index);
            }
            self.entry_count -= 1;
        }
    }

    fn count_pages_up_to(&self, key: Key) -> usize {
        self.pages.partition_point(|(first_key, _)| *first_key <= key)
    }

    fn read_entries(&self, page_index: usize) -> Cow<'_, [(Key, Value)]> {
        match self.pages[page_index].1 {
            Page::Resident(ref entries) => Cow::Borrowed(entries),
            Page::Stored(location) => {
                let bytes = self.store.as_ref().expect("a stored page has a store").read_page(location);
                Cow::Owned(borsh::from_slice(&bytes).expect("a store returns the bytes that were written"))
            }
        }
    }

    /// The page stays resident until a later split.
    fn load_entries(&mut self, page_index: usize) -> &mut Vec<(Key, Value)> {
        if let Cow::Owned(entries) = self.read_entries(page_index) {
            self.pages[page_index].1 = Page::Resident(entries);
        }
        let Page::Resident(entries) = &mut self.pages[page_index].1 else { unreachable!("it was loaded") };
        entries
    }

    /// Keeps the halves of the page that was split at `split_index`, and the last page: the next accesses go there.
    fn store_other_pages(&mut self, split_index: usize) {
        let Some(store) = &self.store else { return };
        let kept_indexes = [split_index, split_index + 1, self.pages.len() - 1];
        for (index, (_, page)) in self.pages.iter_mut().enumerate() {
            if let Page::Resident(entries) = page
                && !kept_indexes.contains(&index)
            {
                let Some(location) = store.write_page(&encode_value(entries)) else { return };
                *page = Page::Stored(location);
            }
        }
    }
}

fn find_entry<Key: Copy + Ord, Value>(entries: &[(Key, Value)], key: Key) -> Result<usize, usize> {
    entries.binary_search_by_key(&key, |(key, _)| *key)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Mutex;

    use proptest::prelude::*;

    use super::*;

    #[derive(Debug)]
    struct MemoryStore {
        pages: Mutex<Vec<Vec<u8>>>,
        max_page_count: usize,
    }

    impl PageStore for MemoryStore {
        fn write_page(&self, bytes: &[u8]) -> Option<PageLocation> {
            let mut pages = self.pages.lock().unwrap();
            let location = PageLocation { offset: pages.len() as u64, byte_count: bytes.len() as u32 };
            (pages.len() < self.max_page_count).then(|| pages.push(bytes.to_vec())).map(|()| location)
        }

        fn read_page(&self, location: PageLocation) -> Vec<u8> {
            self.pages.lock().unwrap()[location.offset as usize].clone()
        }
    }

    fn create_map(max_page_count: usize) -> PagedMap<u64, usize> {
        PagedMap::new(Some(Arc::new(MemoryStore { pages: Mutex::default(), max_page_count })))
    }

    #[test]
    fn resident_entries_are_bounded_and_a_clone_is_independent() {
        let mut map = create_map(usize::MAX);
        map.insert_value(u64::MAX, 0);
        for key in 0..1_000 {
            map.insert_value(key, 1);
            map.insert_value(key / 2, 2);
            assert!(map.count_resident_entries() <= 4 * SPLIT_ENTRY_COUNT);
        }
        let mut clone = map.clone();
        (0..2_000).for_each(|key| clone.insert_value(key, 3));
        assert_eq!([map.get_value(7), map.get_value(700), clone.get_value(7)], [Some(2), Some(1), Some(3)]);
    }

    proptest! {
        #[test]
        fn behaves_as_a_btree_map_with_a_store_without_one_and_with_a_full_one(
            operations in prop::collection::vec((prop::bool::weighted(0.7), 0..60_u64, 0..60_u64), 0..200),
        ) {
            for mut map in [create_map(usize::MAX), create_map(3), PagedMap::new(None)] {
                let mut expected = BTreeMap::new();
                for (value, &(is_insertion, key, query)) in operations.iter().enumerate() {
                    if is_insertion {
                        map.insert_value(key, value);
                        expected.insert(key, value);
                    } else {
                        map.remove_value(key);
                        expected.remove(&key);
                    }
                    if value % 16 == 0 {
                        let mut bytes = Vec::new();
                        map.encode_entries(&mut bytes).unwrap();
                        prop_assert_eq!(&bytes[8..], &encode_value(&expected)[4..]);
                        map = PagedMap::decode_entries(map.store.clone(), &mut &bytes[..]).unwrap();
                    }
                    let copy_entry = |(&key, &value)| (key, value);
                    prop_assert_eq!(map.count_entries(), expected.len());
                    prop_assert_eq!(map.get_value(query), expected.get(&query).copied());
                    prop_assert!(map.list_up_to(query).eq(expected.range(..=query).rev().map(copy_entry)));
                    prop_assert!(map.list_after(query).eq(expected.range(query + 1..).map(copy_entry)));
                }
            }
        }
    }
}
