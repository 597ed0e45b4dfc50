//! Limits the concurrent runs.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

/// The permits of a run without faults. One that waits for its faults has the same CPU time in a longer time, and takes fewer.
const RUN_WEIGHT: u32 = 4;

pub struct RunPermits {
    semaphore: Semaphore,
    permit_count: u32,
    /// That of a run without faults. If it is `None`, the job count is exact.
    baseline_duration: Option<Duration>,
}

impl RunPermits {
    pub fn new(job_count: usize, baseline_duration: Option<Duration>) -> Self {
        let permit_count = job_count.min(u16::MAX.into()) as u32 * RUN_WEIGHT;
        Self { semaphore: Semaphore::new(permit_count as usize), permit_count, baseline_duration }
    }

    /// `added_time` is what the run's faults are expected to add. Runs get their permits in the order of their calls.
    pub async fn acquire_permits(&self, added_time: Duration, is_alone: bool) -> SemaphorePermit<'_> {
        let share =
            self.baseline_duration.map_or(1.0, |duration| duration.div_duration_f64(duration + added_time));
        let weight = ((f64::from(RUN_WEIGHT) * share).round() as u32).max(1);
        let permits = self.semaphore.acquire_many(if is_alone { self.permit_count } else { weight });
        permits.await.expect("the semaphore is never closed")
    }
}
