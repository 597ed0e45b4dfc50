//! Limits the concurrent runs.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// The permits of a run without faults. One that waits for its faults has the same CPU time in a longer time, and takes fewer.
const RUN_WEIGHT: u32 = 4;
/// A run that takes this multiple of a passing run's duration is waiting, usually for the timeout of a test.
const IDLE_FACTOR: u32 = 2;

pub struct RunPermits {
    semaphore: Semaphore,
    permit_count: u32,
    /// That of a run without faults. If it is `None`, the job count is exact.
    baseline_duration: Option<Duration>,
    /// That of the latest passing run with short faults.
    recent_duration: Cell<Duration>,
}

impl RunPermits {
    pub fn new(job_count: usize, baseline_duration: Option<Duration>) -> Self {
        let permit_count = job_count.min(u16::MAX.into()) as u32 * RUN_WEIGHT;
        Self {
            semaphore: Semaphore::new(permit_count as usize),
            permit_count,
            baseline_duration,
            recent_duration: Cell::default(),
        }
    }

    /// `added_time` is what the run's faults are expected to add. Runs get their permits in the order of their calls.
    pub async fn acquire_permits(&self, added_time: Duration, is_alone: bool) -> SemaphorePermit<'_> {
        let share =
            self.baseline_duration.map_or(1.0, |duration| duration.div_duration_f64(duration + added_time));
        let weight = ((f64::from(RUN_WEIGHT) * share).round() as u32).max(1);
        let permits = self.semaphore.acquire_many(if is_alone { self.permit_count } else { weight });
        permits.await.expect("the semaphore is never closed")
    }

    pub fn is_serial(&self) -> bool {
        self.permit_count == RUN_WEIGHT && self.baseline_duration.is_none()
    }

    pub fn record_duration(&self, duration: Duration) {
        self.recent_duration.set(duration);
    }

    /// Releases all of `permits` but one once their run is far slower than the others. A busy machine slows those too,
    /// so it causes no further concurrency.
    pub async fn release_when_idle(
        &self,
        permits: &mut SemaphorePermit<'_>,
        added_time: Duration,
    ) -> Infallible {
        if let Some(baseline_duration) = self.baseline_duration {
            let start_time = Instant::now();
            let get_idle_time =
                || start_time + IDLE_FACTOR * self.recent_duration.get().max(baseline_duration) + added_time;
            while Instant::now() < get_idle_time() {
                tokio::time::sleep_until(get_idle_time()).await;
            }
            drop(permits.split(permits.num_permits() - 1));
        }
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn run_releases_permits_only_if_it_is_far_slower_than_the_others() {
        let (short, long) = (Duration::from_millis(1), Duration::from_secs(600));
        for (baseline_duration, recent_duration, expected_count) in
            [(Some(short), short, 3), (Some(short), long, 0), (None, short, 0)]
        {
            let run_permits = RunPermits::new(1, baseline_duration);
            run_permits.record_duration(recent_duration);
            let mut permits = run_permits.acquire_permits(Duration::ZERO, false).await;
            let release = run_permits.release_when_idle(&mut permits, Duration::ZERO);
            _ = tokio::time::timeout(50 * short, release).await;
            assert_eq!(run_permits.semaphore.available_permits(), expected_count);
        }
    }
}
