//! The contents of `/metrics`. A registry exists only during a request, so it costs a validator no memory.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntGauge, Opts, Registry, TextEncoder, exponential_buckets,
};
use wildgate_api::Problem;

/// Upper bounds grow from 2 ms to about 2 minutes.
const BOUND_COUNT: usize = 43;
const FIRST_BOUND_S: f64 = 0.002;
const BOUND_RATIO: f64 = 1.3;

/// The time from accepting a write request to issuing its receipt.
pub struct LatencyHistogram(Histogram);

impl Default for LatencyHistogram {
    fn default() -> Self {
        let options = HistogramOpts::new("write_latency_seconds", "From accepting a write to its receipt");
        let histogram = exponential_buckets(FIRST_BOUND_S, BOUND_RATIO, BOUND_COUNT)
            .and_then(|bounds| Histogram::with_opts(options.buckets(bounds)));
        Self(histogram.expect("the name and the bounds are valid"))
    }
}

impl LatencyHistogram {
    pub fn record_latency(&self, latency: Duration) {
        self.0.observe(latency.as_secs_f64());
    }
}

/// The responses of this process, by status code.
static RESPONSE_COUNTS: [AtomicU64; 600] = [const { AtomicU64::new(0) }; 600];

pub(crate) fn count_response(response: &Response) {
    if let Some(count) = RESPONSE_COUNTS.get(usize::from(response.status().as_u16())) {
        count.fetch_add(1, Ordering::Relaxed);
    }
}

/// Adds the counts of this process's responses to `counters`.
pub fn build_metrics_response(
    gauges: &[(&str, u64)],
    mut counters: BTreeMap<String, u64>,
    write_latency: Option<&LatencyHistogram>,
) -> Result<Response, Problem> {
    let counts = RESPONSE_COUNTS.iter().map(|count| count.load(Ordering::Relaxed)).enumerate();
    counters.extend(
        counts.filter(|&(_, count)| count > 0).map(|(status, count)| (format!("responses.{status}"), count)),
    );
    let text = render_metrics(gauges, &counters, write_latency)
        .map_err(|error| Problem::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response())
}

/// The part of a counter's name after the first `.` becomes the label `name`.
fn render_metrics(
    gauges: &[(&str, u64)],
    counters: &BTreeMap<String, u64>,
    write_latency: Option<&LatencyHistogram>,
) -> prometheus::Result<String> {
    let registry = Registry::new_custom(Some("wildgate".to_owned()), None)?;
    for &(name, value) in gauges {
        let gauge = IntGauge::new(name, name.replace('_', " "))?;
        gauge.set(value.cast_signed());
        registry.register(Box::new(gauge))?;
    }
    for (name, &value) in counters {
        let (family, label) =
            name.split_once('.').map_or((&name[..], None), |(family, label)| (family, Some(label)));
        let mut options = Opts::new(format!("{family}_total"), family.replace('_', " "));
        if let Some(label) = label {
            options = options.const_label("name", label);
        }
        let counter = IntCounter::with_opts(options)?;
        counter.inc_by(value);
        registry.register(Box::new(counter))?;
    }
    if let Some(LatencyHistogram(histogram)) = write_latency {
        registry.register(Box::new(histogram.clone()))?;
    }
    TextEncoder::new().encode_to_string(&registry.gather())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renders_labels_and_cumulative_buckets() {
        let histogram = LatencyHistogram::default();
        [0, 2, 3, 1_000_000]
            .map(Duration::from_millis)
            .into_iter()
            .for_each(|latency| histogram.record_latency(latency));
        let counters = BTreeMap::from([("behavior.censor".to_owned(), 3), ("behavior.silent".to_owned(), 1)]);
        let text = render_metrics(&[("ready", 1)], &counters, Some(&histogram)).unwrap();
        assert_eq!(text.matches("# TYPE wildgate_behavior_total counter").count(), 1);
        for expected in [
            "wildgate_ready 1",
            "wildgate_behavior_total{name=\"censor\"} 3",
            "wildgate_write_latency_seconds_bucket{le=\"0.002\"} 2",
            "wildgate_write_latency_seconds_count 4",
            "wildgate_write_latency_seconds_bucket{le=\"+Inf\"} 4",
        ] {
            assert!(text.lines().any(|line| line == expected), "{expected} is not in:\n{text}");
        }
    }
}
