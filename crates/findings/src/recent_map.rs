//! A map that keeps its most recently used entries.

use std::hash::Hash;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

/// Holds at least the `CAPACITY` entries that were written last, and at most twice as many.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "Key: Deserialize<'de> + Hash + Eq, Value: Deserialize<'de>"))]
pub struct RecentMap<Key, Value, const CAPACITY: usize> {
    newer: HashMap<Key, Value>,
    older: HashMap<Key, Value>,
}

impl<Key, Value, const CAPACITY: usize> Default for RecentMap<Key, Value, CAPACITY> {
    fn default() -> Self {
        Self { newer: HashMap::default(), older: HashMap::default() }
    }
}

impl<Key: Hash + Eq, Value, const CAPACITY: usize> RecentMap<Key, Value, CAPACITY> {
    pub fn get_value(&self, key: &Key) -> Option<&Value> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    pub fn get_value_mut(&mut self, key: &Key) -> Option<&mut Value> {
        self.newer.get_mut(key).or_else(|| self.older.get_mut(key))
    }

    pub fn list_values(&self) -> impl Iterator<Item = &Value> {
        self.newer.values().chain(self.older.values())
    }

    pub fn list_values_mut(&mut self) -> impl Iterator<Item = &mut Value> {
        self.newer.values_mut().chain(self.older.values_mut())
    }

    fn needs_eviction(&self, key: &Key) -> bool {
        self.newer.len() >= CAPACITY && !self.newer.contains_key(key)
    }

    /// The values that `get_or_insert` with `key` would remove.
    pub fn list_evicted_values(&self, key: &Key) -> impl Iterator<Item = &Value> {
        let entries = self.needs_eviction(key).then_some(&self.older).into_iter().flatten();
        entries.filter(move |(other, _)| *other != key).map(|(_, value)| value)
    }

    pub fn get_or_insert(&mut self, key: Key, create_value: impl FnOnce() -> Value) -> &mut Value {
        let older_value = self.older.remove(&key);
        if self.needs_eviction(&key) {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.entry(key).or_insert_with(|| older_value.unwrap_or_else(create_value))
    }

    pub fn get_or_default(&mut self, key: Key) -> &mut Value
    where
        Value: Default,
    {
        self.get_or_insert(key, Value::default)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_in_use_outlives_any_number_of_others() {
        let mut map = RecentMap::<u32, u32, 4>::default();
        for key in 1..=100 {
            map.get_or_insert(key, || 0);
            *map.get_or_insert(0, || 0) += 1;
            assert!(map.newer.len() + map.older.len() <= 8);
        }
        assert_eq!([0, 1, 98].map(|key| map.get_value(&key).copied()), [Some(100), None, Some(0)]);
    }
}
