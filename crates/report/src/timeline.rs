//! Samples the gateway once a second, into a series of bounded length.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::{Instant, MissedTickBehavior};
pub use wildgate_control::Sample;
use wildgate_types::View;

use crate::histogram::LatencyHistogram;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this count, neighbors in the older half of the series are merged.
const MAX_SAMPLE_COUNT: usize = 3_600;
const HEIGHT_PAGE_LIMIT: usize = 1_000;

/// Merges each `group_size` consecutive samples into one.
pub(crate) fn merge_samples(samples: &[Sample], group_size: usize) -> Vec<Sample> {
    samples.chunks(group_size).filter_map(|group| group.iter().cloned().reduce(Sample::merge_next)).collect()
}

fn add_height(sample: &mut Sample, height: &HeightSummary, previous_view: View) {
    let is_same_epoch = height.view.epoch == previous_view.epoch;
    let previous_attempt = if is_same_epoch { previous_view.attempt } else { 0 };
    sample.record_count += height.record_count;
    sample.height_count += 1;
    sample.epoch_change_count += u64::from(!is_same_epoch);
    sample.view_timeout_count += u64::from(height.view.attempt.saturating_sub(previous_attempt));
    sample.missing_beacon_height_count += u64::from(height.beacon.status == "missing");
}

fn append_sample(samples: &mut Vec<Sample>, sample: Sample) {
    samples.push(sample);
    if samples.len() > MAX_SAMPLE_COUNT {
        let merged = merge_samples(&samples[..MAX_SAMPLE_COUNT / 2], 2);
        samples.splice(..MAX_SAMPLE_COUNT / 2, merged);
    }
}

#[derive(Deserialize)]
struct HeightPage {
    heights: Vec<HeightSummary>,
}

#[derive(Deserialize)]
struct HeightSummary {
    height: u64,
    view: View,
    record_count: u64,
    beacon: BeaconSummary,
}

#[derive(Deserialize)]
struct BeaconSummary {
    status: String,
}

#[derive(Deserialize)]
struct StatusSummary {
    committed_height: u64,
}

/// How far the gateway has been read.
#[derive(Default)]
struct Cursor {
    end_ms: u64,
    /// The last height that is accounted for; `None` before the first answer of the gateway.
    last_height: Option<u64>,
    /// The view of `last_height`.
    view: View,
    histogram: LatencyHistogram,
}

struct Shared {
    gateway_url: String,
    client: reqwest::Client,
    start_time: Instant,
    cursor: tokio::sync::Mutex<Cursor>,
    samples: Mutex<Vec<Sample>>,
}

/// Sampling stops when the last clone is dropped.
#[derive(Clone)]
pub struct Timeline(Arc<Shared>);

impl Timeline {
    /// Call inside a Tokio runtime, when the network becomes ready.
    pub fn start(gateway_url: impl Into<String>) -> Self {
        let client = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build();
        let shared = Arc::new(Shared {
            gateway_url: gateway_url.into(),
            client: client.expect("a client without TLS has no initialization that can fail"),
            start_time: Instant::now(),
            cursor: Default::default(),
            samples: Default::default(),
        });
        tokio::spawn(run_sampler(Arc::downgrade(&shared)));
        Self(shared)
    }

    pub fn get_samples(&self) -> Vec<Sample> {
        self.0.samples.lock().clone()
    }

    pub fn get_elapsed_ms(&self) -> u64 {
        self.0.start_time.elapsed().as_millis() as u64
    }

    /// Ends the current interval now, so that a report covers the last moments of a run.
    pub async fn take_sample(&self) {
        let mut cursor = self.0.cursor.lock().await;
        let mut sample =
            Sample { start_ms: cursor.end_ms, end_ms: self.get_elapsed_ms(), ..Sample::default() };
        cursor.end_ms = sample.end_ms;
        // A fault may have stopped the gateway. The interval then has no receipts and stays empty.
        if let Err(error) = self.read_gateway(&mut cursor, &mut sample).await {
            tracing::debug!(%error, "the timeline could not read the gateway");
        }
        append_sample(&mut self.0.samples.lock(), sample);
    }

    pub(crate) async fn request_gateway(&self, path: &str) -> reqwest::Result<reqwest::Response> {
        self.0.client.get(format!("{}{path}", self.0.gateway_url)).send().await
    }

    async fn read_heights(&self, from: u64, limit: usize) -> reqwest::Result<Vec<HeightSummary>> {
        let response = self.request_gateway(&format!("/v1/heights?from={from}&limit={limit}")).await?;
        Ok(response.error_for_status()?.json::<HeightPage>().await?.heights)
    }

    /// Skips the heights that a resumed network committed in earlier runs.
    async fn initialize_cursor(&self, cursor: &mut Cursor) -> reqwest::Result<u64> {
        let status: StatusSummary =
            self.request_gateway("/v1/status").await?.error_for_status()?.json().await?;
        let heights = self.read_heights(status.committed_height, 1).await?;
        cursor.view = heights.first().map(|height| height.view).unwrap_or_default();
        Ok(*cursor.last_height.insert(status.committed_height))
    }

    async fn read_gateway(&self, cursor: &mut Cursor, sample: &mut Sample) -> reqwest::Result<()> {
        let last_height = match cursor.last_height {
            Some(height) => height,
            None => self.initialize_cursor(cursor).await?,
        };
        for height in self.read_heights(last_height + 1, HEIGHT_PAGE_LIMIT).await? {
            add_height(sample, &height, cursor.view);
            (cursor.last_height, cursor.view) = (Some(height.height), height.view);
        }
        let metrics = self.request_gateway("/metrics").await?.error_for_status()?.text().await?;
        let histogram = LatencyHistogram::parse_metrics(&metrics);
        let interval = histogram.subtract_earlier(&cursor.histogram);
        sample.latency_p50_ms = interval.estimate_quantile_ms(0.5);
        sample.latency_p99_ms = interval.estimate_quantile_ms(0.99);
        cursor.histogram = histogram;
        Ok(())
    }
}

async fn run_sampler(shared: Weak<Shared>) {
    let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        interval.tick().await;
        let Some(shared) = shared.upgrade() else { return };
        Timeline(shared).take_sample().await;
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::Epoch;

    use super::*;

    #[test]
    fn long_series_stays_bounded_and_keeps_totals_and_spikes() {
        let mut samples = Vec::new();
        for index in 0..20_000 {
            let latency_p99_ms = Some(if index == 7 { 900.0 } else { 10.0 });
            let (start_ms, end_ms) = (index * 1000, index * 1000 + 1000);
            let sample = Sample { start_ms, end_ms, record_count: 3, latency_p99_ms, ..Sample::default() };
            append_sample(&mut samples, sample);
        }
        assert!(samples.len() <= MAX_SAMPLE_COUNT);
        assert!(samples.windows(2).all(|pair| pair[0].end_ms == pair[1].start_ms));
        let total = &merge_samples(&samples, MAX_SAMPLE_COUNT)[0];
        assert_eq!((total.record_count, total.latency_p99_ms), (60_000, Some(900.0)));
    }

    #[test]
    fn skipped_attempts_count_as_view_timeouts() {
        let (mut sample, mut previous_view) = (Sample::default(), View::default());
        for (epoch, attempt) in [(0, 0), (0, 2), (0, 2), (1, 0), (2, 3)] {
            let view = View::new(Epoch(epoch), attempt);
            let beacon = BeaconSummary { status: "missing".to_owned() };
            add_height(
                &mut sample,
                &HeightSummary { height: 0, view, record_count: 0, beacon },
                previous_view,
            );
            previous_view = view;
        }
        assert_eq!((sample.epoch_change_count, sample.view_timeout_count), (2, 5));
    }
}
