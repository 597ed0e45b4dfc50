//! Decides what to remove: the validators' old shards first, and the gateways' copies and the blocks last.

use std::time::Duration;

use wildgate_control::retention::HeightAge;
use wildgate_storage::SegmentFiles;
use wildgate_types::Height;

/// The ages that are kept per retry window.
const AGE_COUNT: u32 = 32;
const MAX_PREFIX_COUNT: usize = 32;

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

/// The sealed files of each node.
pub(super) struct NetworkFiles {
    pub validators: Vec<Vec<SegmentFiles>>,
    pub gateways: Vec<Vec<SegmentFiles>>,
}

fn count_all_bytes(files: &SegmentFiles) -> u64 {
    files.block_bytes + files.data_bytes
}

fn sum_bytes(
    nodes: &[Vec<SegmentFiles>],
    after: Height,
    last_height: Height,
    get_bytes: fn(&SegmentFiles) -> u64,
) -> u64 {
    let is_covered = |files: &&SegmentFiles| files.last_height > after && files.last_height <= last_height;
    nodes.iter().flatten().filter(is_covered).map(get_bytes).sum()
}

/// The next removal of shards.
#[derive(Debug, PartialEq)]
pub(super) struct ShardRemoval {
    pub end_height: Height,
    /// What it frees.
    pub step_bytes: u64,
    /// What it and the following ones can free by now.
    pub total_bytes: u64,
}

/// Each prefix stores a checkpoint. This drops the one whose neighbors are closest.
pub(super) fn limit_prefix_count(heights: &mut Vec<Height>) {
    let gaps = heights.windows(3).map(|neighbors| neighbors[2].0 - neighbors[0].0);
    if let Some((_, index)) = gaps.zip(1..).min().filter(|_| heights.len() > MAX_PREFIX_COUNT) {
        heights.remove(index);
    }
}

impl NetworkFiles {
    /// It frees `excess_bytes`, unless `max_height` prevents that, or it has covered `max_step_bytes` of the validators' files.
    pub fn plan_shard_removal(
        &self,
        (audited_height, max_height): (Height, Height),
        quorum: usize,
        excess_bytes: u64,
        max_step_bytes: u64,
    ) -> Option<ShardRemoval> {
        // A joining node needs a checkpoint above the floors, and a node may still be sealing its last file.
        let mut sealed: Vec<_> = self
            .validators
            .iter()
            .filter_map(|files| Some((files.iter().nth_back(1)?.last_height, files)))
            .collect();
        sealed.sort_by_key(|(height, _)| std::cmp::Reverse(*height));
        let (sealed_height, files) = sealed.get(quorum - 1)?;
        let ends = files.iter().map(|files| files.last_height);
        let ends =
            Vec::from_iter(ends.filter(|&end| end > audited_height && end <= max_height.min(*sealed_height)));
        let count_shard_bytes =
            |end| sum_bytes(&self.validators, audited_height, end, |files| files.data_bytes);
        let is_too_little = |&end: &Height| {
            count_shard_bytes(end) < excess_bytes
                && sum_bytes(&self.validators, audited_height, end, count_all_bytes) < max_step_bytes
        };
        let last_end = *ends.last()?;
        let end_height = ends.get(ends.partition_point(is_too_little)).copied().unwrap_or(last_end);
        Some(ShardRemoval {
            end_height,
            step_bytes: count_shard_bytes(end_height),
            total_bytes: count_shard_bytes(last_end),
        })
    }

    /// How many of `prefix_heights` to drop, so that `excess_bytes` are freed. The last one stays.
    pub fn count_dropped_prefixes(&self, prefix_heights: &[Height], excess_bytes: u64) -> usize {
        let is_too_little = |&end: &Height| {
            let count_bytes = |nodes| sum_bytes(nodes, prefix_heights[0], end, count_all_bytes);
            count_bytes(&self.validators) + count_bytes(&self.gateways) < excess_bytes
        };
        prefix_heights.partition_point(is_too_little).min(prefix_heights.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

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
        };
        let list_segments = |count| (0..count).map(create_segment).collect();
        NetworkFiles {
            validators: segment_counts.map(list_segments).into(),
            gateways: vec![list_segments(9)],
        }
    }

    #[test]
    fn shards_go_only_as_far_as_needed_and_below_the_window_and_the_checkpoints_of_a_quorum() {
        for (segment_counts, max_height, excess_bytes, expected) in [
            ([9; 4], 99, 41, Some(30)),
            ([9; 4], 99, 999, Some(50)),
            ([9; 4], 39, 999, Some(30)),
            ([9; 4], 19, 999, None),
            ([9, 0, 4, 9], 99, 999, Some(30)),
            ([9, 0, 0, 9], 99, 999, None),
        ] {
            let removal = create_files(segment_counts).plan_shard_removal(
                (Height(10), Height(max_height)),
                3,
                excess_bytes,
                170,
            );
            let end = removal.map(|removal| removal.end_height);
            assert_eq!(end, expected.map(Height), "{segment_counts:?} {max_height} {excess_bytes}");
        }
    }

    #[test]
    fn the_stored_prefixes_are_bounded_and_keep_both_floors() {
        let mut heights = vec![Height(0)];
        for height in 1..=1_000 {
            heights.push(Height(height));
            limit_prefix_count(&mut heights);
        }
        assert_eq!(
            (heights.len(), heights[0].0, heights[MAX_PREFIX_COUNT - 1].0),
            (MAX_PREFIX_COUNT, 0, 1_000)
        );
        assert!(heights.windows(2).all(|pair| pair[1].0 - pair[0].0 <= 64), "{heights:?}");
    }

    #[test]
    fn copies_go_only_as_far_as_needed_and_never_above_the_shards() {
        let count_dropped =
            |bytes| create_files([9; 4]).count_dropped_prefixes(&[0, 10, 20, 30].map(Height), bytes);
        assert_eq!([1, 55, 56, 999].map(count_dropped), [1, 1, 2, 3]);
    }
}
