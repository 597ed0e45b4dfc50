//! The refusal of retries that may have outlived their keys.

use std::time::Duration;

use axum::http::HeaderMap;
use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_api::{Problem, ProblemCode};
use wildgate_http::measure_arrival;
use wildgate_node::tracer::get_monotonic_time_us;
use wildgate_server::ChainIndex;
use wildgate_types::Retention;

const RETRY_AGE_HEADER: &str = "wildgate-retry-age";

/// Until this time, the index has the key of any earlier attempt within the retry window. It is in microseconds of the
/// monotonic clock, which all gateways share, because `retain` needs a single machine. The default never passes.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyDeadline(Option<u64>);

impl KeyDeadline {
    /// Call it in the request's handler, after reading the body. It counts the wait in the socket of a paused gateway.
    pub fn compute_for_request(index: &ChainIndex) -> Self {
        let window_s = index.read_retained().retention.retry_window_s;
        Self(window_s.map(|window_s| {
            let margin = Retention::compute_retry_margin(Duration::from_secs(window_s.into()));
            let start_us = get_monotonic_time_us() + margin.as_micros() as u64;
            start_us.saturating_sub(measure_arrival(false).start().elapsed().as_micros() as u64)
        }))
    }

    /// Call it after a lookup has not found the key.
    pub fn check_time(self) -> Result<(), Problem> {
        match self.0 {
            Some(time_us) if get_monotonic_time_us() > time_us => Err(Problem::create_unavailable(
                "this attempt has waited in the gateway for over a quarter of retry_window_s, so its key may have expired",
            )),
            _ => Ok(()),
        }
    }
}

/// The key of such a retry may have expired, so the gateway cannot tell whether its first attempt was saved.
pub(crate) fn check_retry_age(index: &ChainIndex, headers: &HeaderMap) -> Result<(), Problem> {
    let Some(value) = headers.get(RETRY_AGE_HEADER) else { return Ok(()) };
    let Some(age_ms) = value.to_str().ok().and_then(|text| text.parse::<u64>().ok()) else {
        let detail = format!("the header Wildgate-Retry-Age is {value:?}; expected a number of milliseconds");
        return Err(Problem::new(axum::http::StatusCode::BAD_REQUEST, detail));
    };
    match index.read_retained().retention.retry_window_s {
        Some(window_s) if age_ms > u64::from(window_s) * 1_000 => Err(Problem::create_unprocessable(
            ProblemCode::RetryWindowExpired,
            None,
            format!(
                "the first attempt was {age_ms} ms ago, and its key may have expired after retry_window_s = {window_s}; \
                 read the log to learn whether it was saved"
            ),
        )),
        _ => Ok(()),
    }
}
