//! Starts requests on a fixed schedule, whatever the network does.
//!
//! Each thread has its own runtime, connections and share of the requests. Waking another thread for each
//! request would cost more than sending it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::connection::ConnectionPool;
use crate::host::compute_request_limit;
use crate::load::{Load, ScheduledRequest};
use crate::options::RequestSeries;

/// Bounds the generator's memory. Beyond it requests leave late, and their latency includes the wait.
const MAX_IN_FLIGHT_BYTES: usize = 1 << 30;
const TYPICAL_RECORD_BYTES: u32 = 300;
/// Each of these keeps a thread about a third busy.
const RECORDS_PER_THREAD_PER_S: f64 = 150_000.0;
const REQUESTS_PER_THREAD_PER_S: f64 = 7_000.0;

#[derive(Clone)]
struct RequestSchedule {
    load: Arc<Load>,
    start_time: Instant,
    thread_count: usize,
    request_limit: usize,
    /// One permit per byte in flight.
    capacity: Arc<Semaphore>,
}

/// Returns once every request has a receipt or has timed out.
pub(crate) async fn offer_load(load: &Arc<Load>) -> Result<()> {
    let estimate_threads = |series: RequestSeries| {
        series.record_rate / RECORDS_PER_THREAD_PER_S
            + series.record_rate / series.batch_size as f64 / REQUESTS_PER_THREAD_PER_S
    };
    let thread_demand: f64 = load.options.list_series().into_iter().map(estimate_threads).sum();
    let schedule = RequestSchedule {
        load: load.clone(),
        start_time: Instant::now(),
        thread_count: (thread_demand.ceil() as usize).min(std::thread::available_parallelism()?.get()),
        request_limit: compute_request_limit(load.options.get_client_count())?,
        capacity: Arc::new(Semaphore::new(MAX_IN_FLIGHT_BYTES)),
    };
    let mut results = Vec::new();
    for thread_index in 0..schedule.thread_count {
        let (schedule, (sender, result)) = (schedule.clone(), oneshot::channel());
        let thread = std::thread::Builder::new().name("bench-load".to_owned());
        thread.spawn(move || sender.send(schedule.run_thread(thread_index)))?;
        results.push(result);
    }
    futures::future::try_join_all(results).await?.into_iter().collect()
}

impl RequestSchedule {
    fn run_thread(&self, thread_index: usize) -> Result<()> {
        let client_count = (self.load.options.get_client_count() as usize).div_ceil(self.thread_count);
        let pool = Arc::new(ConnectionPool::new(self.load.target.clone(), client_count));
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let series = self.load.options.list_series().into_iter();
            futures::future::join_all(series.map(|series| self.send_series(series, thread_index, &pool)))
                .await;
        });
        Ok(())
    }

    async fn send_series(&self, series: RequestSeries, thread_index: usize, pool: &Arc<ConnectionPool>) {
        let (Self { load, start_time, .. }, RequestSeries { record_rate, batch_size }) = (self, series);
        let deadline = *start_time + load.options.duration + load.options.drain_timeout;
        let duration_s = load.options.duration.as_secs_f64();
        let total_count = (record_rate * duration_s).round().max(1.0) as usize;
        let request_bytes = batch_size * load.options.record_size.unwrap_or(TYPICAL_RECORD_BYTES) as usize;
        let permit_count = request_bytes.max(MAX_IN_FLIGHT_BYTES / self.request_limit) as u32;
        let sent_counts = (thread_index * batch_size..total_count).step_by(batch_size * self.thread_count);
        let mut requests = JoinSet::new();
        for (client_index, sent_count) in sent_counts.enumerate() {
            let record_count = batch_size.min(total_count - sent_count);
            // A random time in the request's interval, so that the load is not in phase with any timer.
            let offset_s = (sent_count as f64 + rand::random::<f64>() * record_count as f64) / record_rate;
            let offset = Duration::from_secs_f64(offset_s.min(duration_s * 0.999_999));
            let request =
                ScheduledRequest { start_time: *start_time, offset, deadline, record_count, client_index };
            if *start_time + offset > Instant::now() {
                sleep_until(*start_time + offset).await;
            }
            let is_limited = self.capacity.available_permits() < permit_count as usize;
            {
                let mut statistics = load.statistics.lock();
                statistics.start_request(offset);
                statistics.limited_count += u64::from(is_limited);
            }
            let permit = self.capacity.clone().acquire_many_owned(permit_count).await;
            let (load, pool) = (load.clone(), pool.clone());
            while requests.try_join_next().is_some() {}
            requests.spawn(async move {
                load.save_request(&pool, request).await;
                drop(permit);
            });
        }
        requests.join_all().await;
    }
}
