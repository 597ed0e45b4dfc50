//! A bounded map of the periods in which request faults affect the retries of writes.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Instant;

use crate::identity::ShortHash;

/// No window ends early while fewer are open.
const MAX_WRITE_COUNT: usize = 400_000;
/// The insertions that a pruning near the limit leaves room for.
const MIN_PRUNING_INTERVAL: usize = MAX_WRITE_COUNT / 8;
const MIN_PRUNED_WRITE_COUNT: usize = 1_000;

/// By the hash of a write's idempotency key, or of its records.
pub(crate) struct WindowMap<Window> {
    windows: HashMap<ShortHash, Window>,
    /// After the last pruning. The next one follows at twice this or after `MIN_PRUNING_INTERVAL`, so its cost per insertion is constant.
    kept_count: usize,
}

impl<Window> Default for WindowMap<Window> {
    fn default() -> Self {
        Self { windows: HashMap::new(), kept_count: 0 }
    }
}

impl<Window> WindowMap<Window> {
    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
    }

    pub fn get_window(&self, hash: ShortHash) -> Option<&Window> {
        self.windows.get(&hash)
    }

    pub fn get_window_mut(&mut self, hash: ShortHash) -> Option<&mut Window> {
        self.windows.get_mut(&hash)
    }

    /// `get_expiry` returns the time until which a window is needed, or `None` if its fault has ended.
    pub fn create_entry(
        &mut self,
        hash: ShortHash,
        get_expiry: impl Fn(&Window) -> Option<Instant>,
    ) -> Entry<'_, ShortHash, Window> {
        let max_count = MAX_WRITE_COUNT.max(self.kept_count + MIN_PRUNING_INTERVAL);
        if self.windows.len() >= (2 * self.kept_count).clamp(MIN_PRUNED_WRITE_COUNT, max_count) {
            let ended_count = self.prune_windows(get_expiry);
            if ended_count > 0 {
                tracing::warn!(
                    "request faults affect the retries of {MAX_WRITE_COUNT} writes, which is the limit; \
                     the {ended_count} windows with the least remaining time have ended early"
                );
            }
        }
        self.windows.entry(hash)
    }

    /// Returns the count of open windows that have ended early.
    fn prune_windows(&mut self, get_expiry: impl Fn(&Window) -> Option<Instant>) -> usize {
        let now = Instant::now();
        self.windows.retain(|_, window| get_expiry(window) > Some(now));
        let mut excess_count = 0;
        if self.windows.len() >= MAX_WRITE_COUNT {
            excess_count = self.windows.len() - (MAX_WRITE_COUNT - MIN_PRUNING_INTERVAL);
            let mut expiries =
                Vec::from_iter(self.windows.iter().map(|(hash, window)| (get_expiry(window), *hash)));
            for (_, hash) in expiries.select_nth_unstable(excess_count).0 {
                self.windows.remove(hash);
            }
        }
        self.kept_count = self.windows.len();
        self.windows.shrink_to(2 * self.kept_count);
        excess_count
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use super::*;

    pub fn hash_index(index: usize) -> ShortHash {
        ShortHash::hash_key(&index.to_string())
    }

    #[test]
    fn only_the_windows_that_expire_first_end_at_the_limit() {
        let (mut map, start_time) = (WindowMap::default(), Instant::now() + Duration::from_secs(3_600));
        let get_expiry = |index: &usize| Some(start_time + Duration::from_millis(*index as u64));
        for index in 0..MAX_WRITE_COUNT {
            map.create_entry(hash_index(index), get_expiry).insert_entry(index);
        }
        assert_eq!(map.windows.len(), MAX_WRITE_COUNT);
        map.create_entry(hash_index(MAX_WRITE_COUNT), get_expiry).insert_entry(MAX_WRITE_COUNT);
        assert_eq!(map.windows.values().min(), Some(&(MAX_WRITE_COUNT / 8)));
        assert_eq!(map.windows.len(), MAX_WRITE_COUNT / 8 * 7 + 1);
    }

    #[test]
    fn no_window_ends_early_below_the_limit_of_open_ones() {
        let (mut map, expiry) = (WindowMap::default(), Instant::now() + Duration::from_secs(3_600));
        let mut open_count = 0;
        for index in 0..600_000 {
            let is_open = index % 10 < 9 && open_count < MAX_WRITE_COUNT - 1;
            open_count += usize::from(is_open);
            map.create_entry(hash_index(index), |expiry| *expiry).insert_entry(is_open.then_some(expiry));
            assert!(map.windows.len() < MAX_WRITE_COUNT + MIN_PRUNING_INTERVAL);
        }
        assert_eq!(map.windows.values().flatten().count(), MAX_WRITE_COUNT - 1);
    }

    #[test]
    fn expired_windows_and_those_of_ended_faults_are_removed() {
        let (mut map, now) = (WindowMap::default(), Instant::now());
        for index in 0..10_000 {
            map.create_entry(hash_index(index), |expiry| *expiry)
                .insert_entry((index % 2 == 0).then_some(now));
            assert!(map.windows.len() <= MIN_PRUNED_WRITE_COUNT);
        }
    }
}
