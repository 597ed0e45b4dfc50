//! What the gateway still serves under `retain`, and the refusal of retries that may have outlived their keys.

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::watch;
use wildgate_api::{Problem, ProblemCode};
use wildgate_directives::NodeFaults;
use wildgate_http::measure_arrival;
use wildgate_node::tracer::get_monotonic_time_us;
use wildgate_server::{ChainIndex, RetainedLog};
use wildgate_storage::LogReader;
use wildgate_types::{Height, History, Retention};

use crate::local_log::LocalLog;

/// A read or the scrub can find a payload damaged at any time.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_AGE_HEADER: &str = "wildgate-retry-age";

/// The lowest height from `min_height` on, from which `log` has every payload below `shard_height`.
fn find_complete_start(log: &LogReader, min_height: Height, shard_height: Height) -> Height {
    let min_height = min_height.max(log.get_first_height());
    if min_height >= shard_height || log.get_committed_height() < shard_height {
        return shard_height;
    }
    let missing_heights = log.list_missing_heights(min_height, (shard_height.0 - min_height.0) as usize);
    missing_heights.into_iter().rfind(|&height| height < shard_height).map_or(min_height, Height::get_next)
}

/// The first record height never decreases. Blocks on the disk.
pub(crate) fn update_retained(index: &ChainIndex, log: &LocalLog, faults: &watch::Receiver<NodeFaults>) {
    let NodeFaults { retention, kept_draws, .. } = faults.borrow().clone();
    let mut retained = RetainedLog { kept_draws: kept_draws.into(), ..RetainedLog::from_shards(retention) };
    let min_height = retention.first_height.max(index.read_retained().first_record_height);
    if let Some(reader) = log.get_reader()
        && let height = find_complete_start(&reader, min_height, retention.first_shard_height)
        && height < retention.first_shard_height
        && let Some(block) = reader.read_block(height)
    {
        (retained.first_record_height, retained.first_position) = (height, block.first_position);
    }
    index.set_retained(retained);
}

pub(crate) async fn follow_retention(
    index: Arc<ChainIndex>,
    log: Arc<LocalLog>,
    mut faults: watch::Receiver<NodeFaults>,
) {
    while faults.borrow().retention.retry_window_s.is_some() {
        if let Ok(Err(_)) = tokio::time::timeout(POLL_INTERVAL, faults.changed()).await {
            return;
        }
        update_retained(&index, &log, &faults);
    }
}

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
