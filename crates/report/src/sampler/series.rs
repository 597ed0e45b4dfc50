//! The samples of a timeline: one a second, in a series of bounded length.

use std::collections::BTreeMap;

use wildgate_api::activity::WriteGroup;
use wildgate_control::timeline::{Sample, SlowWrite};

pub(super) const SAMPLE_INTERVAL_MS: u64 = 1_000;
/// Beyond this count, neighbors in the older half of the series are merged.
const MAX_SAMPLE_COUNT: usize = 3_600;
/// Only this many samples keep their latency histograms, which take about 3 kB each under load.
const MAX_HISTOGRAM_COUNT: usize = 120;

/// Keeps the higher latency, so that merging hides no spike.
fn merge_pair(first: Sample, next: Sample) -> Sample {
    let get_maximum = |a: Option<f64>, b| a.into_iter().chain(b).reduce(f64::max);
    let mut failed_write_counts = first.failed_write_counts;
    add_counts(&mut failed_write_counts, next.failed_write_counts);
    let mut selection_counts = first.selection_counts;
    add_counts(&mut selection_counts, next.selection_counts);
    Sample {
        start_ms: first.start_ms,
        end_ms: next.end_ms,
        record_count: first.record_count + next.record_count,
        height_count: first.height_count + next.height_count,
        latency_p50_ms: get_maximum(first.latency_p50_ms, next.latency_p50_ms),
        latency_p99_ms: get_maximum(first.latency_p99_ms, next.latency_p99_ms),
        epoch_change_count: first.epoch_change_count + next.epoch_change_count,
        view_timeout_count: first.view_timeout_count + next.view_timeout_count,
        missing_beacon_height_count: first.missing_beacon_height_count + next.missing_beacon_height_count,
        receipt_count: first.receipt_count + next.receipt_count,
        failed_write_counts,
        selection_counts,
        unanswered_write_count: first.unanswered_write_count + next.unanswered_write_count,
        slowest_write: first.slowest_write.max(next.slowest_write),
    }
}

fn add_counts<Key: Ord>(totals: &mut BTreeMap<Key, u64>, counts: impl IntoIterator<Item = (Key, u64)>) {
    counts.into_iter().for_each(|(key, count)| *totals.entry(key).or_default() += count);
}

/// Merges each `group_size` consecutive samples into one.
pub(crate) fn merge_samples(samples: &[Sample], group_size: usize) -> Vec<Sample> {
    samples.chunks(group_size).filter_map(|group| group.iter().cloned().reduce(merge_pair)).collect()
}

pub(crate) fn sum_samples(samples: &[Sample]) -> Sample {
    samples.iter().cloned().reduce(merge_pair).unwrap_or_default()
}

fn find_quantile_ms(latency_counts: &BTreeMap<u64, u64>, quantile: f64) -> Option<f64> {
    let mut remaining_count = latency_counts.values().sum::<u64>() as f64 * quantile;
    let reaches_quantile = |(_, count): &(&u64, &u64)| {
        remaining_count -= **count as f64;
        remaining_count <= 0.0
    };
    latency_counts.iter().find(reaches_quantile).map(|(latency_ms, _)| *latency_ms as f64)
}

/// A histogram with the receipt count and the two quantiles of `sample`, whose own has been dropped.
fn estimate_histogram(sample: &Sample) -> BTreeMap<u64, u64> {
    let (mut latency_counts, upper_count) = (BTreeMap::new(), sample.receipt_count / 2);
    let bins =
        [(sample.latency_p50_ms, sample.receipt_count - upper_count), (sample.latency_p99_ms, upper_count)];
    add_counts(&mut latency_counts, bins.into_iter().filter_map(|(ms, count)| Some((ms? as u64, count))));
    latency_counts
}

/// Never empty. Only the last sample can be shorter than `SAMPLE_INTERVAL_MS`.
pub(super) struct SampleSeries {
    pub samples: Vec<Sample>,
    /// By the start of their sample, because the receipts of one sample can arrive much later.
    latency_counts: BTreeMap<u64, BTreeMap<u64, u64>>,
}

impl Default for SampleSeries {
    fn default() -> Self {
        Self { samples: vec![Sample::default()], latency_counts: BTreeMap::new() }
    }
}

impl SampleSeries {
    pub fn get_end_ms(&self) -> u64 {
        self.samples.last().map_or(0, |sample| sample.end_ms)
    }

    pub fn extend_to(&mut self, end_ms: u64) {
        while let Some(last) = self.samples.last_mut().filter(|last| last.end_ms < end_ms) {
            let start_ms = last.start_ms + SAMPLE_INTERVAL_MS;
            last.end_ms = end_ms.min(start_ms);
            if start_ms < end_ms {
                self.samples.push(Sample { start_ms, end_ms: start_ms, ..Sample::default() });
            }
        }
        let first_start_ms = self.samples[self.samples.len().saturating_sub(MAX_HISTOGRAM_COUNT)].start_ms;
        self.latency_counts = self.latency_counts.split_off(&first_start_ms);
        if self.samples.len() > MAX_SAMPLE_COUNT {
            let merged = merge_samples(&self.samples[..MAX_SAMPLE_COUNT / 2], 2);
            self.samples.splice(..MAX_SAMPLE_COUNT / 2, merged);
        }
    }

    fn find_index(&self, time_ms: u64) -> usize {
        self.samples.partition_point(|sample| sample.start_ms <= time_ms) - 1
    }

    /// A time after the end selects the last sample.
    pub fn find_sample(&mut self, time_ms: u64) -> &mut Sample {
        let index = self.find_index(time_ms);
        &mut self.samples[index]
    }

    /// `group.send_ms` is a time of this series.
    pub fn add_writes(&mut self, group: WriteGroup) {
        let index = self.find_index(group.send_ms);
        let sample = &mut self.samples[index];
        let slowest_write = SlowWrite { latency_ms: group.max_latency_ms, send_ms: group.send_ms };
        sample.slowest_write = sample.slowest_write.max(Some(slowest_write));
        let latency_counts =
            self.latency_counts.entry(sample.start_ms).or_insert_with(|| estimate_histogram(sample));
        sample.receipt_count += group.latency_counts.values().sum::<u64>();
        add_counts(&mut sample.failed_write_counts, group.failure_counts);
        add_counts(latency_counts, group.latency_counts);
        sample.latency_p50_ms = find_quantile_ms(latency_counts, 0.5);
        sample.latency_p99_ms = find_quantile_ms(latency_counts, 0.99);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_group(send_ms: u64, latency_ms: u64, count: u64) -> WriteGroup {
        let latency_counts = [(latency_ms, count)].into();
        WriteGroup { send_ms, max_latency_ms: latency_ms, latency_counts, ..Default::default() }
    }

    #[test]
    fn late_receipts_count_in_the_sample_of_their_send_time() {
        let mut series = SampleSeries::default();
        series.extend_to(2_000);
        series.add_writes(create_group(1_100, 40, 97));
        series.extend_to(9_000);
        series.add_writes(create_group(1_900, 7_000, 3));
        let Sample { latency_p50_ms, latency_p99_ms, receipt_count, .. } = series.samples[1];
        assert_eq!((latency_p50_ms, latency_p99_ms, receipt_count), (Some(40.0), Some(7_000.0), 100));
        assert_eq!(sum_samples(&series.samples[2..]).slowest_write, None);
    }

    #[test]
    fn receipts_after_the_histogram_was_dropped_count_by_their_share() {
        for (late_count, expected_p99_ms) in [(1, 90.0), (30, 500_000.0)] {
            let mut series = SampleSeries::default();
            series.add_writes(create_group(0, 40, 900));
            series.add_writes(create_group(0, 90, 100));
            series.extend_to(500_000);
            assert!(series.latency_counts.is_empty());
            series.add_writes(create_group(0, 500_000, late_count));
            assert_eq!(series.samples[0].latency_p99_ms, Some(expected_p99_ms));
        }
    }

    #[test]
    fn long_series_stays_bounded_and_keeps_totals_and_spikes() {
        let mut series = SampleSeries::default();
        for index in 0..20_000 {
            series.extend_to(index * 1000 + 1000);
            series.add_writes(create_group(index * 1000, if index == 7 { 900 } else { 10 }, 3));
        }
        assert!(series.samples.len() <= MAX_SAMPLE_COUNT);
        assert!(series.latency_counts.len() <= MAX_HISTOGRAM_COUNT);
        let total = sum_samples(&series.samples);
        assert_eq!((total.receipt_count, total.latency_p99_ms), (60_000, Some(900.0)));
    }

    proptest! {
        #[test]
        fn samples_are_contiguous_and_end_at_the_latest_time(times_ms in prop::collection::vec(0..9_000_u64, 1..20)) {
            let mut series = SampleSeries::default();
            times_ms.iter().for_each(|time_ms| series.extend_to(*time_ms));
            prop_assert_eq!(Some(series.get_end_ms()), times_ms.into_iter().max());
            for (index, pair) in (1..).zip(series.samples.windows(2)) {
                prop_assert_eq!((pair[0].end_ms, pair[1].start_ms), (index * 1000, index * 1000));
            }
        }
    }
}
