//! Timely: while the faults are active, neither a gap between receipts nor a latency exceeds its bound.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{CheckResult, require_condition};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestTimes {
    pub producer_index: usize,
    pub send_time: Duration,
    pub receipt_time: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct ServiceBounds {
    pub max_stall: Duration,
    pub max_p99_latency: Duration,
}

/// A request that still has no receipt counts with its latency so far, and a refused one as `Duration::MAX`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServiceReport {
    pub request_count: usize,
    pub p50_latency: Duration,
    pub p99_latency: Duration,
    /// The longest time for which a producer had a request and issued no receipt.
    pub longest_stall: Duration,
}

/// The nearest-rank percentile; the default value if `values` is empty.
pub(crate) fn compute_percentile<T: Copy + Default + Ord>(
    values: impl Iterator<Item = T>,
    percent: usize,
) -> T {
    let mut values: Vec<_> = values.collect();
    let Some(index) = (values.len() * percent).div_ceil(100).checked_sub(1) else { return T::default() };
    *values.select_nth_unstable(index).1
}

impl ServiceReport {
    /// Each producer's `requests` must be in the order of their receipts.
    pub(crate) fn new(requests: &[RequestTimes], refused_count: usize) -> Self {
        let latencies = (requests.iter().map(|request| request.receipt_time - request.send_time))
            .chain(std::iter::repeat_n(Duration::MAX, refused_count));
        let mut last_receipt_times = BTreeMap::new();
        let compute_stall = |&RequestTimes { producer_index, send_time, receipt_time }| {
            let previous_time = last_receipt_times.insert(producer_index, receipt_time).unwrap_or_default();
            receipt_time - send_time.max(previous_time)
        };
        Self {
            request_count: requests.len() + refused_count,
            p50_latency: compute_percentile(latencies.clone(), 50),
            p99_latency: compute_percentile(latencies, 99),
            longest_stall: requests.iter().map(compute_stall).max().unwrap_or_default(),
        }
    }

    pub(crate) fn check_bounds(
        &self,
        ServiceBounds { max_stall, max_p99_latency }: ServiceBounds,
    ) -> CheckResult {
        let Self { request_count, p99_latency, longest_stall, .. } = *self;
        require_condition(request_count > 0, || "no request was sent".to_owned())?;
        require_condition(longest_stall <= max_stall, || {
            format!("no receipt was issued for {longest_stall:?}; max_stall is {max_stall:?}")
        })?;
        require_condition(p99_latency <= max_p99_latency, || {
            format!("the p99 latency is {p99_latency:?}; max_p99_latency is {max_p99_latency:?}")
        })
    }
}
