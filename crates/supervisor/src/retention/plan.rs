//! Decides how far the floor moves.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_control::retention::HeightAge;
use wildgate_storage::SegmentFiles;
use wildgate_types::Height;

/// The ages that are kept per retry window.
const AGE_COUNT: u32 = 32;
/// A small size is only seconds of writes, and so gets this excess before writes are refused.
const MIN_EXCESS_BYTES: u64 = 64 << 20;

/// Adds `elapsed` to `ages`, and records `committed_height`. Returns the highest height that is at least `min_age` old.
pub(super) fn advance_ages(
    ages: &mut Vec<HeightAge>,
    elapsed: Duration,
    committed_height: Height,
    min_age: Duration,
) -> Height {
    let min_age_ms = min_age.as_millis() as u64;
    ages.iter_mut().for_each(|age| age.age_ms += elapsed.as_millis() as u64);
    if ages.last().is_none_or(|last| last.age_ms >= min_age_ms / u64::from(AGE_COUNT)) {
        ages.push(HeightAge { height: committed_height, age_ms: 0 });
    }
    let old_count = ages.partition_point(|age| age.age_ms >= min_age_ms);
    ages.drain(..old_count.saturating_sub(1));
    find_aged_height(ages, min_age)
}

/// The highest height of `ages` that is at least `min_age` old.
pub(super) fn find_aged_height(ages: &[HeightAge], min_age: Duration) -> Height {
    ages.iter().rfind(|age| u128::from(age.age_ms) >= min_age.as_millis()).map_or(Height(0), |age| age.height)
}

/// The end of an audited prefix that the index does not list yet.
///
/// A prefix ends at the next commit proof in the chain, which can be much younger than the requested height.
#[derive(Default)]
pub(super) struct PendingPrefix(pub Option<Height>);

impl PendingPrefix {
    /// `None` until it is at `max_height` or below.
    pub fn take_removable(&mut self, max_height: Height) -> Option<Height> {
        self.0.take_if(|height| *height <= max_height)
    }
}

/// Refuses writes only while the removal can end the refusal without a further write, and without the beacon.
pub(super) struct BacklogLimit {
    pub retain_bytes: u64,
    /// What remains of the backlog at the launch, or from a failed audit, as during a beacon outage.
    /// Only growth beyond it counts.
    exempt_bytes: u64,
}

impl BacklogLimit {
    pub fn new(retain_bytes: u64) -> Self {
        Self { retain_bytes, exempt_bytes: u64::MAX }
    }

    /// Returns whether new writes must be refused. `backlog_bytes` is the result of `count_removable_bytes`.
    pub fn record_backlog(&mut self, backlog_bytes: u64, has_failed_audit: bool) -> bool {
        self.exempt_bytes =
            if has_failed_audit { backlog_bytes } else { self.exempt_bytes.min(backlog_bytes) };
        backlog_bytes > self.exempt_bytes.max(self.retain_bytes) + self.retain_bytes.max(MIN_EXCESS_BYTES)
    }
}

/// The files above the floor.
pub(super) struct NetworkFiles {
    /// The sealed segments of each validator.
    pub validators: Vec<Vec<SegmentFiles>>,
    /// Those of each gateway, and of each copy of the archive.
    pub copies: Vec<Vec<SegmentFiles>>,
    pub other_bytes: u64,
}

impl NetworkFiles {
    /// What a floor at `height` frees.
    pub fn count_bytes_up_to(&self, height: Height) -> u64 {
        let segments = self.validators.iter().chain(&self.copies).flatten();
        let removed = segments.filter(|files| files.last_height <= height);
        removed.map(|files| files.block_bytes + files.data_bytes).sum()
    }

    pub fn count_all_bytes(&self) -> u64 {
        self.other_bytes + self.count_bytes_up_to(Height(u64::MAX))
    }

    /// What the removal can free without a further segment. The last sealed one always stays.
    pub fn count_removable_bytes(&self, quorum: usize) -> u64 {
        self.list_sealed_ends(quorum).iter().nth_back(1).map_or(0, |&end| self.count_bytes_up_to(end))
    }

    /// The segments' ends that a quorum has sealed, ascending.
    pub fn list_sealed_ends(&self, quorum: usize) -> Vec<Height> {
        let list_ends =
            |segments: &Vec<SegmentFiles>| Vec::from_iter(segments.iter().map(|files| files.last_height));
        let mut ends: Vec<_> = self.validators.iter().map(list_ends).collect();
        // A validator that has joined from a checkpoint lacks the lower ones.
        let all_ends = BTreeSet::from_iter(ends.iter().flatten().copied());
        ends.sort_by_key(|ends| std::cmp::Reverse(ends.last().copied()));
        let sealed_height = ends.get(quorum - 1).and_then(|ends| ends.last());
        all_ends.into_iter().filter(|end| Some(end) <= sealed_height).collect()
    }

    /// The first of the ascending `heights` that frees `byte_count`, or else the last one.
    pub fn select_floor(&self, heights: &[Height], byte_count: u64) -> Option<Height> {
        let index = heights.partition_point(|&height| self.count_bytes_up_to(height) < byte_count);
        heights.get(index).or(heights.last()).copied()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn backlog_is_refused_only_after_growth_beside_a_passing_audit() {
        const RETAIN_BYTES: u64 = 1 << 30;
        let (mut rng, mut limit) = (rand::rngs::SmallRng::seed_from_u64(1), BacklogLimit::new(RETAIN_BYTES));
        let (mut backlog_bytes, mut growth_bytes, mut refusal_count) = (0_u64, 0_u64, 0);
        assert!(!BacklogLimit::new(RETAIN_BYTES).record_backlog(9 * RETAIN_BYTES, false));
        limit.record_backlog(0, false);
        for step in 0..20_000 {
            let has_failed_audit = step % 500 >= 400;
            let max_removal = if has_failed_audit { 0 } else { 150 << 20 };
            let change = rng.random_range(-max_removal..100_i64 << 20);
            backlog_bytes = backlog_bytes.saturating_add_signed(change);
            growth_bytes = if has_failed_audit { 0 } else { growth_bytes.saturating_add_signed(change) };
            let is_full = limit.record_backlog(backlog_bytes, has_failed_audit);
            assert!(!is_full || growth_bytes > RETAIN_BYTES, "step {step}");
            assert!(is_full || growth_bytes <= 2 * RETAIN_BYTES, "step {step}");
            if step % 500 == 399 {
                refusal_count +=
                    usize::from(limit.record_backlog(backlog_bytes + 2 * RETAIN_BYTES + 1, false));
            }
        }
        assert_eq!(refusal_count, 40);
    }

    #[test]
    fn no_height_expires_before_the_window_and_few_ages_are_kept() {
        let (mut rng, window) = (rand::rngs::SmallRng::seed_from_u64(1), Duration::from_secs(120));
        // One height per millisecond.
        let (mut ages, mut now_ms) = (Vec::new(), 0);
        for _ in 0..5_000 {
            let elapsed_ms = rng.random_range(0..2_000);
            now_ms += elapsed_ms;
            let height = advance_ages(&mut ages, Duration::from_millis(elapsed_ms), Height(now_ms), window);
            assert!(
                (now_ms.saturating_sub(128_000)..=now_ms.saturating_sub(120_000)).contains(&height.0),
                "{height} at {now_ms}"
            );
            assert!(ages.len() <= AGE_COUNT as usize + 2);
        }
    }

    /// Segments of 10 heights, 1 byte of blocks and 10 bytes of data.
    fn create_files(segment_counts: [u64; 4]) -> NetworkFiles {
        let create_segment = |index| SegmentFiles {
            first_height: Height(10 * index + 1),
            last_height: Height(10 * index + 10),
            block_bytes: 1,
            data_bytes: 10,
            ..SegmentFiles::default()
        };
        let list_segments = |count| (0..count).map(create_segment).collect();
        NetworkFiles {
            validators: segment_counts.map(list_segments).into(),
            copies: vec![list_segments(9)],
            other_bytes: 0,
        }
    }

    #[test]
    fn only_the_ends_that_a_quorum_has_sealed_can_become_the_floor() {
        for (segment_counts, expected) in [([9; 4], Some(90)), ([9, 0, 4, 9], Some(40)), ([9, 0, 0, 9], None)]
        {
            assert_eq!(create_files(segment_counts).list_sealed_ends(3).pop(), expected.map(Height));
        }
    }

    #[test]
    fn a_prefix_that_ends_within_the_retry_window_waits() {
        let mut prefix = PendingPrefix(Some(Height(12)));
        assert_eq!(
            [10, 11, 12, 13].map(|height| prefix.take_removable(Height(height))),
            [None, None, Some(Height(12)), None]
        );
    }

    #[test]
    fn the_floor_moves_only_as_far_as_needed() {
        let select_floor =
            |bytes| create_files([9; 4]).select_floor(&[10, 20, 30].map(Height), bytes).unwrap().0;
        assert_eq!([1, 55, 56, 999].map(select_floor), [10, 10, 20, 30]);
    }
}
