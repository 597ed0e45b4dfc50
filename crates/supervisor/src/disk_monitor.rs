//! Measures the data directory, and derives its rate of growth.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use wildgate_control::DiskUsage;
use wildgate_directory::disk_space::{measure_data_dir, read_free_bytes};
use wildgate_directory::role::Role;
use wildgate_node::run_at_low_priority;

use crate::Supervisor;

const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// A directory with many segments is measured less often, so that this takes a fixed share of a core.
const INTERVAL_PER_MEASUREMENT_TIME: u32 = 200;
const RATE_WINDOW: Duration = Duration::from_secs(60);
/// Logs grow in steps of 256 KiB, and the launch itself writes one.
const MIN_RATE_WINDOW: Duration = Duration::from_secs(5);
/// What an idle validator adds to its active file, from `crates/storage/README.md`.
const IDLE_BYTES_PER_S: u64 = 1_700;

#[derive(Default)]
struct GrowthRate {
    /// The times and the sizes, of which at most one is older than `RATE_WINDOW`.
    samples: VecDeque<(Instant, u64)>,
}

impl GrowthRate {
    /// In bytes per second; `None` until the samples span `MIN_RATE_WINDOW`.
    fn record_size(&mut self, now: Instant, used_bytes: u64) -> Option<u64> {
        self.samples.push_back((now, used_bytes));
        while self.samples.get(1).is_some_and(|(time, _)| now - *time >= RATE_WINDOW) {
            self.samples.pop_front();
        }
        let (start_time, start_bytes) = self.samples[0];
        let duration = Some(now - start_time).filter(|duration| *duration >= MIN_RATE_WINDOW)?;
        Some((used_bytes.saturating_sub(start_bytes) as f64 / duration.as_secs_f64()) as u64)
    }
}

impl Supervisor {
    pub(crate) async fn monitor_disk(&self) -> std::convert::Infallible {
        let (settings, mut rate) = (self.get_settings(), GrowthRate::default());
        let validator_count = settings.scenario.get_node_count(Role::Validator);
        let idle_rate =
            IDLE_BYTES_PER_S * settings.placement.count_validators(settings.machine, validator_count) as u64;
        loop {
            let (data_dir, is_first) = (self.environment.data_dir.clone(), self.disk_usage.lock().is_none());
            let measure = move || {
                let start_time = Instant::now();
                Some((
                    measure_data_dir(&data_dir),
                    read_free_bytes(data_dir.get_path())?,
                    start_time.elapsed(),
                ))
            };
            // The launch prints the first result.
            let measure = move || if is_first { measure() } else { run_at_low_priority(measure).ok()? };
            let mut interval = MIN_INTERVAL;
            if let Ok(Some((used_bytes, free_bytes, duration))) = tokio::task::spawn_blocking(measure).await {
                let is_ready = self.state.lock().plan.ready_clock_ms.is_some();
                let growth = is_ready.then(|| rate.record_size(Instant::now(), used_bytes)).flatten();
                let mut usage = DiskUsage::new(used_bytes, free_bytes, growth.unwrap_or(idle_rate));
                let retained_sizes = used_bytes..=used_bytes + free_bytes;
                usage.full_in_s.take_if(|_| {
                    settings.scenario.retain.is_some_and(|size| retained_sizes.contains(&size.as_u64()))
                });
                *self.disk_usage.lock() = Some(usage);
                interval = (duration * INTERVAL_PER_MEASUREMENT_TIME).clamp(MIN_INTERVAL, RATE_WINDOW / 2);
            }
            tokio::time::sleep(interval).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_covers_the_last_minute_and_is_never_negative() {
        let (mut rate, start_time) = (GrowthRate::default(), Instant::now());
        let samples = [(0, 0), (2, 200), (10, 1_000), (70, 61_000), (140, 500)];
        let rates = samples
            .map(|(seconds, bytes)| rate.record_size(start_time + Duration::from_secs(seconds), bytes));
        assert_eq!(rates, [None, None, Some(100), Some(1_000), Some(0)]);
    }
}
