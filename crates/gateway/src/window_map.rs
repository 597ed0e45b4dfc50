//! A bounded map of the periods in which request faults affect the retries of writes.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Instant;

use crate::identity::ShortHash;

const MAX_WRITE_COUNT: usize = 400_000;
const MIN_PRUNED_WRITE_COUNT: usize = 1_000;

/// By the hash of a write's idempotency key, or of its records.
pub(crate) struct WindowMap<Window> {
    windows: HashMap<ShortHash, Window>,
    /// After the last pruning. The next one follows at twice this, so its cost per insertion is constant.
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
        if self.windows.len() >= (2 * self.kept_count).clamp(MIN_PRUNED_WRITE_COUNT, MAX_WRITE_COUNT) {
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

    /// Frees at least an eighth of `MAX_WRITE_COUNT`. Returns the count of open windows that had to end for that.
    fn prune_windows(&mut self, get_expiry: impl Fn(&Window) -> Option<Instant>) -> usize {
        let now = Instant::now();
        self.windows.retain(|_, window| get_expiry(window) > Some(now));
        let excess_count = self.windows.len().saturating_sub(MAX_WRITE_COUNT / 8 * 7);
        if excess_count > 0 {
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
    fn expired_windows_and_those_of_ended_faults_are_removed() {
        let (mut map, now) = (WindowMap::default(), Instant::now());
        for index in 0..10_000 {
            map.create_entry(hash_index(index), |expiry| *expiry)
                .insert_entry((index % 2 == 0).then_some(now));
            assert!(map.windows.len() <= MIN_PRUNED_WRITE_COUNT);
        }
    }
}
