//! One timer for a node's periodic checks, which would otherwise each wake an idle process.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

pub const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(1);

/// Random, since nodes that start together would otherwise all wake during the same block.
static FIRST_TICK_TIME: LazyLock<Instant> =
    LazyLock::new(|| Instant::now() + HOUSEKEEPING_INTERVAL.mul_f64(rand::random()));

fn compute_next_tick_time(first_time: Instant, now: Instant) -> Instant {
    let Some(elapsed) = now.checked_duration_since(first_time) else { return first_time };
    first_time + HOUSEKEEPING_INTERVAL * (elapsed.div_duration_f64(HOUSEKEEPING_INTERVAL) as u32 + 1)
}

/// Returns within `HOUSEKEEPING_INTERVAL`, at the same time for all callers in the process.
pub async fn wait_for_housekeeping() {
    sleep_until(compute_next_tick_time(*FIRST_TICK_TIME, Instant::now())).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_within_one_interval_share_a_tick() {
        let start_time = Instant::now();
        let first_time = start_time + Duration::from_millis(300);
        let tick_times_ms = [0, 299, 300, 1_299, 1_300].map(|time_ms| {
            (compute_next_tick_time(first_time, start_time + Duration::from_millis(time_ms)) - start_time)
                .as_millis()
        });
        assert_eq!(tick_times_ms, [300, 300, 1_300, 1_300, 2_300]);
    }
}
