//! Latency statistics. A record with no answer has infinite latency.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

/// In JSON, an infinite value is null.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LatencySummary {
    pub count: u64,
    /// The part of `count` that got no answer.
    pub missing_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone)]
pub(crate) struct Latencies {
    microseconds: Histogram<u64>,
    missing_count: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self {
            microseconds: Histogram::new(3).expect("3 significant digits are supported"),
            missing_count: 0,
        }
    }
}

impl Latencies {
    pub fn add_samples(&mut self, latency: Option<Duration>, count: u64) {
        match latency {
            Some(latency) => {
                self.microseconds
                    .record_n(latency.as_micros() as u64, count)
                    .expect("the histogram resizes itself");
            }
            None => self.missing_count += count,
        }
    }

    fn compute_quantile_ms(&self, quantile: f64) -> f64 {
        let finite_count = self.microseconds.len() as f64;
        let rank = quantile * (finite_count + self.missing_count as f64);
        if rank > finite_count {
            return f64::INFINITY;
        }
        self.microseconds.value_at_quantile(rank / finite_count.max(1.0)) as f64 / 1_000.0
    }

    pub fn summarize_samples(&self) -> LatencySummary {
        LatencySummary {
            count: self.microseconds.len() + self.missing_count,
            missing_count: self.missing_count,
            p50_ms: self.compute_quantile_ms(0.5),
            p99_ms: self.compute_quantile_ms(0.99),
            p999_ms: self.compute_quantile_ms(0.999),
            max_ms: self.compute_quantile_ms(1.0),
        }
    }
}

#[derive(Default)]
pub(crate) struct LatencyWindow {
    pub latencies: Latencies,
    /// The longest time without a receipt that one of the window's requests ended.
    pub max_gap: Duration,
    /// The records whose receipt arrived in the window, whenever they were scheduled.
    pub receipt_count: u64,
}

/// The writes of a run. Times are offsets from the start of the load.
#[derive(Default)]
pub(crate) struct WriteStatistics {
    pub total: Latencies,
    /// From the scheduled send time until the generator started the request.
    pub schedule_lags: Latencies,
    /// By the window of the scheduled send time.
    pub windows: Vec<LatencyWindow>,
    pub in_flight_count: u64,
    pub retry_count: u64,
    /// The requests that waited because too many were in flight.
    pub limited_count: u64,
    pub saved_bytes: u64,
    pub last_receipt_time: Duration,
    /// The longest time without a receipt while a request was in flight.
    pub max_gap: Duration,
    gap_start_time: Duration,
}

impl WriteStatistics {
    pub fn get_window(&mut self, index: usize) -> &mut LatencyWindow {
        self.windows.resize_with(self.windows.len().max(index + 1), LatencyWindow::default);
        &mut self.windows[index]
    }

    pub fn start_request(&mut self, scheduled_time: Duration) {
        if self.in_flight_count == 0 {
            self.gap_start_time = self.gap_start_time.max(scheduled_time);
        }
        self.in_flight_count += 1;
    }

    /// `latency` is `None` if the request got no receipt.
    pub fn finish_request(
        &mut self,
        now: Duration,
        window_index: usize,
        latency: Option<Duration>,
        count: u64,
    ) {
        self.in_flight_count -= 1;
        let gap = now.saturating_sub(self.gap_start_time);
        self.max_gap = self.max_gap.max(gap);
        if latency.is_some() {
            (self.gap_start_time, self.last_receipt_time) = (now, now);
        }
        let window = self.get_window(window_index);
        window.max_gap = window.max_gap.max(gap);
        window.latencies.add_samples(latency, count);
        self.total.add_samples(latency, count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_records_count_as_infinite() {
        let mut latencies = Latencies::default();
        latencies.add_samples(Some(Duration::from_millis(1)), 50);
        latencies.add_samples(Some(Duration::from_millis(2)), 149);
        latencies.add_samples(None, 1);
        let summary = latencies.summarize_samples();
        assert_eq!([summary.p50_ms, summary.p99_ms, summary.max_ms], [2.0, 2.0, f64::INFINITY]);
        latencies.add_samples(None, 2);
        assert_eq!(latencies.summarize_samples().p99_ms, f64::INFINITY);
    }

    #[test]
    fn idle_time_is_not_a_gap() {
        let mut statistics = WriteStatistics::default();
        for (send_s, receipt_s) in [(0, 1), (10, 12)] {
            statistics.start_request(Duration::from_secs(send_s));
            let latency = Duration::from_secs(receipt_s - send_s);
            statistics.finish_request(Duration::from_secs(receipt_s), send_s as usize / 10, Some(latency), 1);
        }
        assert_eq!(statistics.max_gap, Duration::from_secs(2));
        let window_gaps_s: Vec<_> =
            statistics.windows.iter().map(|window| window.max_gap.as_secs()).collect();
        assert_eq!(window_gaps_s, [1, 2]);
    }
}
