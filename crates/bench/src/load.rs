//! Sends requests on a fixed schedule, whatever the network does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use wildgate_beacon::get_next_draw_round;
use wildgate_node::get_unix_time_ms;
use wildgate_sdk::{Client, Error, Receipt, generate_idempotency_key};
use wildgate_types::{Parameters, Round};

use crate::LoadOptions;
use crate::draws::DrawTracker;
use crate::host::compute_request_limit;
use crate::latency::WriteStatistics;
use crate::ledger::Ledger;
use crate::options::RequestSeries;
use crate::workload::{GeneratedRequest, Generator};

/// Bounds the generator's memory. Beyond it requests leave late, and their latency includes the wait.
const MAX_IN_FLIGHT_BYTES: usize = 1 << 30;
const TYPICAL_RECORD_BYTES: u32 = 300;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Without a backoff, the requests that pile up in an outage would keep a starting gateway busy refusing them.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The share of saved requests that are sent again, and must then get the same receipt.
const REPEAT_PROBABILITY: f64 = 0.01;

/// Chooses the rounds of new draws.
pub(crate) struct DrawClock {
    parameters: Parameters,
    /// Corrects for a gateway whose clock differs from this machine's by more than a period.
    round_offset: i64,
}

impl DrawClock {
    pub fn new(parameters: Parameters, gateway_round: Round) -> Self {
        let local_round = Self { parameters, round_offset: 0 }.get_draw_round();
        let offset = gateway_round.0.wrapping_sub(local_round.0).cast_signed();
        Self { parameters, round_offset: if offset.abs() > 1 { offset + 1 } else { 0 } }
    }

    fn get_draw_round(&self) -> Round {
        Round(
            get_next_draw_round(&self.parameters, get_unix_time_ms())
                .0
                .saturating_add_signed(self.round_offset),
        )
    }
}

pub(crate) struct Load {
    pub options: LoadOptions,
    clock: DrawClock,
    /// The position after the highest one that has a receipt.
    saved_end: AtomicU64,
    pub generator: Generator,
    pub statistics: Mutex<WriteStatistics>,
    pub ledger: Ledger,
    pub draws: DrawTracker,
}

struct Connections {
    /// Each has one connection, and is locked while its request is in flight.
    clients: Vec<Arc<tokio::sync::Mutex<Client>>>,
    /// Sends for the clients that are busy. One pool keeps the connection count near the requests in flight.
    overflow: Client,
    request_limit: usize,
}

#[derive(Clone, Copy)]
struct ScheduledRequest {
    start_time: Instant,
    offset: Duration,
    deadline: Instant,
    record_count: usize,
}

impl Load {
    pub fn new(options: LoadOptions, clock: DrawClock) -> Self {
        Self {
            generator: Generator::new(options.workload, options.record_size),
            options,
            clock,
            saved_end: AtomicU64::new(0),
            statistics: Mutex::default(),
            ledger: Ledger::default(),
            draws: DrawTracker::default(),
        }
    }

    pub fn get_saved_end(&self) -> u64 {
        self.saved_end.load(Ordering::Acquire)
    }

    /// Saves one record outside of the statistics.
    pub async fn save_first_record(&self, client: &Client) -> Result<()> {
        let request = self.generator.generate_request(1, self.clock.get_draw_round());
        let receipt = client.submit_body(&generate_idempotency_key(), request.body).await?;
        self.ledger.add_receipt(&receipt, &request.record_hashes);
        Ok(())
    }

    /// Returns once every request has a receipt or has timed out.
    pub async fn offer_load(self: &Arc<Self>, client: &Client) -> Result<()> {
        let client_count = self.options.get_client_count();
        let clients = (0..client_count).map(|_| Ok(Arc::new(client.create_independent()?.into())));
        let connections = Arc::new(Connections {
            clients: clients.collect::<Result<_>>()?,
            overflow: client.create_independent()?,
            request_limit: compute_request_limit(client_count)?,
        });
        let (start_time, capacity) = (Instant::now(), Arc::new(Semaphore::new(MAX_IN_FLIGHT_BYTES)));
        let schedulers = self.options.list_series().into_iter().map(|series| {
            tokio::spawn(self.clone().schedule_series(
                series,
                start_time,
                connections.clone(),
                capacity.clone(),
            ))
        });
        futures::future::try_join_all(schedulers).await?;
        drop(capacity.acquire_many(MAX_IN_FLIGHT_BYTES as u32).await?);
        Ok(())
    }

    async fn schedule_series(
        self: Arc<Self>,
        RequestSeries { record_rate, batch_size }: RequestSeries,
        start_time: Instant,
        connections: Arc<Connections>,
        capacity: Arc<Semaphore>,
    ) {
        let deadline = start_time + self.options.duration + self.options.drain_timeout;
        let total_count = (record_rate * self.options.duration.as_secs_f64()).round().max(1.0) as usize;
        let request_bytes = batch_size * self.options.record_size.unwrap_or(TYPICAL_RECORD_BYTES) as usize;
        let permit_count = request_bytes.max(MAX_IN_FLIGHT_BYTES / connections.request_limit) as u32;
        for (sent_count, client) in
            (0..total_count).step_by(batch_size).zip(connections.clients.iter().cycle())
        {
            let record_count = batch_size.min(total_count - sent_count);
            // A random time in the request's interval, so that the load is not in phase with any timer.
            let offset_s = (sent_count as f64 + rand::random::<f64>() * record_count as f64) / record_rate;
            let offset =
                Duration::from_secs_f64(offset_s.min(self.options.duration.as_secs_f64() * 0.999_999));
            let request = ScheduledRequest { start_time, offset, deadline, record_count };
            if start_time + offset > Instant::now() {
                sleep_until(start_time + offset).await;
            }
            self.statistics.lock().start_request(offset);
            let permit = capacity.clone().acquire_many_owned(permit_count).await;
            if Instant::now() >= deadline {
                self.finish_request(request, None);
                continue;
            }
            let (load, connections, own) =
                (self.clone(), connections.clone(), client.clone().try_lock_owned());
            tokio::spawn(async move {
                load.save_request(own.as_deref().unwrap_or(&connections.overflow), request).await;
                drop(permit);
            });
        }
    }

    async fn save_request(&self, client: &Client, scheduled: ScheduledRequest) {
        let earlier_end = self.get_saved_end();
        let (key, request, receipt) = loop {
            let request =
                self.generator.generate_request(scheduled.record_count, self.clock.get_draw_round());
            let key = generate_idempotency_key();
            match timeout_at(scheduled.deadline, self.submit_with_retries(client, &key, &request)).await {
                Ok(Ok(receipt)) => break (key, request, receipt),
                // The draws' round fell due during the retries. An app would name a later one.
                Ok(Err(error)) if error.get_status() == Some(422) && !request.draws.is_empty() => {
                    self.statistics.lock().retry_count += 1;
                    sleep(RETRY_DELAY).await;
                    continue;
                }
                Ok(Err(error)) => self.ledger.report_violation(format!("a valid request failed: {error}")),
                Err(_) => self.ledger.add_unconfirmed(&request.record_hashes),
            }
            return self.finish_request(scheduled, None);
        };
        self.finish_request(scheduled, Some(request.body.len()));
        self.saved_end
            .fetch_max(receipt.first_position.0 + u64::from(receipt.record_count), Ordering::AcqRel);
        if receipt.first_position.0 < earlier_end {
            let violation =
                format!("{receipt:?} is for a request sent after position {} was saved", earlier_end - 1);
            self.ledger.report_violation(violation);
        }
        self.ledger.add_receipt(&receipt, &request.record_hashes);
        self.draws.add_draws(&receipt, scheduled.start_time + scheduled.offset, &request.draws);
        if rand::random_bool(REPEAT_PROBABILITY)
            && let Ok(repeated) =
                timeout_at(scheduled.deadline, self.submit_with_retries(client, &key, &request)).await
            && repeated.as_ref().ok() != Some(&receipt)
        {
            self.ledger.report_violation(format!("key {key} got {receipt:?}, and then {repeated:?}"));
        }
    }

    async fn submit_with_retries(
        &self,
        client: &Client,
        key: &str,
        request: &GeneratedRequest,
    ) -> Result<Receipt, Error> {
        let mut delay = RETRY_DELAY;
        loop {
            match client.submit_body_once(key, request.body.clone()).await {
                Err(error) if error.is_retryable() => self.statistics.lock().retry_count += 1,
                result => return result,
            }
            sleep(delay.mul_f64(rand::random_range(1.0..3.0))).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }

    /// `saved_bytes` is `None` if the request got no receipt.
    fn finish_request(&self, request: ScheduledRequest, saved_bytes: Option<usize>) {
        let window_index = request.offset.div_duration_f64(self.options.get_window()) as usize;
        let mut statistics = self.statistics.lock();
        let now = request.start_time.elapsed();
        let latency = saved_bytes.map(|_| now.saturating_sub(request.offset));
        statistics.saved_bytes += saved_bytes.unwrap_or(0) as u64;
        statistics.finish_request(now, window_index, latency, request.record_count as u64);
    }
}
