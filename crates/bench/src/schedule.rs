//! Starts requests on a fixed schedule, whatever the network does.
//!
//! Each thread has its own runtime, connections and share of the requests. Waking another thread for each
//! request would cost more than sending it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::Workload;
use crate::connection::ConnectionPool;
use crate::host::ConnectionLimit;
use crate::load::{Load, ScheduledRequest};
use crate::options::RequestSeries;

/// Bounds the generator's memory. Beyond it requests leave late, and their latency includes the wait.
const MAX_IN_FLIGHT_BYTES: usize = 1 << 30;
const TYPICAL_RECORD_BYTES: u32 = 300;
/// Each of these keeps a thread about a third busy.
const RECORDS_PER_THREAD_PER_S: f64 = 150_000.0;
const REQUESTS_PER_THREAD_PER_S: f64 = 10_000.0;

#[derive(Clone)]
struct RequestSchedule {
    load: Arc<Load>,
    start_time: Instant,
    thread_count: usize,
    /// Of each thread.
    limit: ConnectionLimit,
}

/// What the requests of one thread share.
struct ThreadState {
    load: Arc<Load>,
    pool: ConnectionPool,
    /// One permit per byte in flight. A request takes at least the share of one connection.
    capacity: Semaphore,
}

/// Returns once every request has a receipt or has timed out.
pub(crate) async fn offer_load(load: &Arc<Load>) -> Result<()> {
    let estimate_threads = |series: RequestSeries| {
        series.record_rate / RECORDS_PER_THREAD_PER_S + series.get_request_rate() / REQUESTS_PER_THREAD_PER_S
    };
    let thread_demand: f64 = load.options.list_series().into_iter().map(estimate_threads).sum();
    let thread_count = (thread_demand.ceil() as usize).min(std::thread::available_parallelism()?.get());
    let mut limit = ConnectionLimit::for_load(&load.options, load.target.is_ipv4_loopback())?;
    limit.connection_count = limit.connection_count.div_ceil(thread_count);
    let schedule = RequestSchedule { load: load.clone(), start_time: Instant::now(), thread_count, limit };
    let mut results = Vec::new();
    for thread_index in 0..schedule.thread_count {
        let (schedule, (sender, result)) = (schedule.clone(), oneshot::channel());
        let thread = std::thread::Builder::new().name("bench-load".to_owned());
        thread.spawn(move || sender.send(schedule.run_thread(thread_index)))?;
        results.push(result);
    }
    futures::future::try_join_all(results).await?.into_iter().collect()
}

/// The first of `arrival_count` Poisson arrivals in `times`, which is the minimum of as many uniform times.
fn compute_poisson_arrival(times: Range<f64>, arrival_count: usize, uniform_sample: f64) -> f64 {
    times.end - (times.end - times.start) * uniform_sample.powf(1.0 / arrival_count as f64)
}

impl RequestSchedule {
    fn run_thread(&self, thread_index: usize) -> Result<()> {
        let client_count = (self.load.options.get_client_count() as usize).div_ceil(self.thread_count);
        let pool = ConnectionPool::new(
            self.load.target.clone(),
            client_count,
            self.limit,
            self.load.options.request_timeout,
        );
        let capacity = Semaphore::new(self.get_thread_bytes());
        let thread = Arc::new(ThreadState { load: self.load.clone(), pool, capacity });
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let series = self.load.options.list_series().into_iter();
            futures::future::join_all(series.map(|series| self.send_series(series, thread_index, &thread)))
                .await;
            // Each request returns its permits when it ends.
            thread.capacity.acquire_many(self.get_thread_bytes() as u32).await.map(drop)
        })?;
        Ok(())
    }

    fn get_thread_bytes(&self) -> usize {
        MAX_IN_FLIGHT_BYTES / self.thread_count
    }

    async fn send_series(&self, series: RequestSeries, thread_index: usize, thread: &Arc<ThreadState>) {
        let (Self { load, start_time, .. }, RequestSeries { record_rate, batch_size }) = (self, series);
        let deadline = *start_time + load.options.duration + load.options.drain_timeout;
        let duration_s = load.options.duration.as_secs_f64();
        let total_count = (record_rate * duration_s).round().max(1.0) as usize;
        let request_bytes = batch_size * load.options.record_size.unwrap_or(TYPICAL_RECORD_BYTES) as usize;
        let permit_count = request_bytes
            .clamp(self.get_thread_bytes().div_ceil(self.limit.connection_count), self.get_thread_bytes());
        let sent_counts = (thread_index * batch_size..total_count).step_by(batch_size * self.thread_count);
        let (request_count, mut offset_s) = (sent_counts.len(), 0.0);
        for (client_index, sent_count) in sent_counts.enumerate() {
            let record_count = batch_size.min(total_count - sent_count);
            offset_s = if load.options.workload == Workload::Game {
                compute_poisson_arrival(offset_s..duration_s, request_count - client_index, rand::random())
            } else {
                // A random time in the request's interval, so that the load is not in phase with any timer.
                (sent_count as f64 + rand::random::<f64>() * record_count as f64) / record_rate
            };
            let offset = Duration::from_secs_f64(offset_s.min(duration_s * 0.999_999));
            let request =
                ScheduledRequest { start_time: *start_time, offset, deadline, record_count, client_index };
            if *start_time + offset > Instant::now() {
                sleep_until(*start_time + offset).await;
            }
            let is_limited = thread.capacity.available_permits() < permit_count;
            {
                let mut statistics = load.statistics.lock();
                statistics.start_request(offset);
                statistics.limited_count += u64::from(is_limited);
            }
            thread
                .capacity
                .acquire_many(permit_count as u32)
                .await
                .expect("the semaphore stays open")
                .forget();
            let thread = thread.clone();
            tokio::spawn(async move {
                thread.load.save_request(&thread.pool, request).await;
                thread.capacity.add_permits(permit_count);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn poisson_arrivals_have_exponential_gaps() {
        let (mut rng, mut time, mut long_gap_count) = (SmallRng::seed_from_u64(1), 0.0, 0);
        for remaining_count in (1..=10_000).rev() {
            let next_time = compute_poisson_arrival(time..10_000.0, remaining_count, rng.random());
            long_gap_count += usize::from(next_time - time > 2.0);
            time = next_time;
        }
        assert!((9_990.0..10_000.0).contains(&time));
        // exp(-2) of the gaps exceed twice their mean.
        assert!((1_250..1_450).contains(&long_gap_count));
    }
}
