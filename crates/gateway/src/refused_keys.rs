//! Notices that refused writes come back, and then admits more of them.
//!
//! A refusal costs a third as much as a small write. If its client retries, the refusals alone can keep a thread
//! overloaded long after their cause. See `journal/load-shedding.md`.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

/// Several times the limit on connections. A new key replaces the one in its slot.
const SLOT_COUNT: usize = 1 << 17;
/// Each returning key also admits this many other writes. So if all clients retry, a third of their writes are refused, once.
const CREDITS_PER_RETURN: u32 = 2;
/// From the last return of a key.
const CREDIT_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct RefusedKeys {
    /// Empty until the first refusal. A free slot is 0.
    fingerprints: Vec<u32>,
    credit_count: u32,
    credit_expiry: Duration,
}

/// The key's slot and its fingerprint.
fn locate_key(key: &str) -> (usize, u32) {
    let hash = xxh3_64(key.as_bytes());
    (hash as usize % SLOT_COUNT, (hash >> 32) as u32 | 1)
}

impl RefusedKeys {
    pub fn insert_key(&mut self, key: &str) {
        let (slot_index, fingerprint) = locate_key(key);
        self.fingerprints.resize(SLOT_COUNT, 0);
        self.fingerprints[slot_index] = fingerprint;
    }

    /// Whether an overloaded thread is to admit a write with `key`.
    pub fn waive_refusal(&mut self, now: Duration, key: Option<&str>) -> bool {
        if now > self.credit_expiry {
            self.credit_count = 0;
        }
        if let Some((slot_index, fingerprint)) = key.map(locate_key)
            && self.fingerprints.get(slot_index) == Some(&fingerprint)
        {
            self.fingerprints[slot_index] = 0;
            self.credit_count = self.credit_count.saturating_add(CREDITS_PER_RETURN);
            self.credit_expiry = now + CREDIT_LIFETIME;
            return true;
        }
        let has_credit = self.credit_count > 0;
        self.credit_count -= u32::from(has_credit);
        has_credit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 9,000 writes to an overloaded thread, and returns the count of refusals.
    fn count_refusals(keys: &mut RefusedKeys, now: Duration, does_retry: bool) -> usize {
        let is_refused = |index: &usize| {
            let key = format!("{now:?}-{index}");
            let is_refused = !keys.waive_refusal(now, Some(&key));
            if is_refused {
                keys.insert_key(&key);
                assert!(!does_retry || keys.waive_refusal(now, Some(&key)), "{key} was refused twice");
            }
            is_refused
        };
        (0..9_000).filter(is_refused).count()
    }

    #[test]
    fn only_clients_that_retry_are_refused_less() {
        let mut keys = RefusedKeys::default();
        assert_eq!(count_refusals(&mut keys, Duration::ZERO, true), 3_000);
        keys.insert_key("unused credits");
        assert!(keys.waive_refusal(Duration::ZERO, Some("unused credits")));
        assert_eq!(count_refusals(&mut keys, 2 * CREDIT_LIFETIME, false), 9_000);
    }
}
