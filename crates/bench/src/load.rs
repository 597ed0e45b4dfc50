//! Saves the requests of the load, with retries, and records each answer.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};
use wildgate_sdk::{Client, Problem, Receipt, generate_idempotency_key};

use crate::LoadOptions;
use crate::connection::{ConnectionPool, Target, WriteResponse};
use crate::draw_rounds::DrawRounds;
use crate::draws::DrawTracker;
use crate::latency::WriteStatistics;
use crate::ledger::Ledger;
use crate::workload::{GeneratedRequest, RecordGenerator};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Without a backoff, the requests that pile up in an outage would keep a starting gateway busy refusing them.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The share of saved requests that are sent again, and must then get the same receipt.
const REPEAT_PROBABILITY: f64 = 0.01;
/// How long the first record is sent again with later rounds.
const FIRST_RECORD_TIMEOUT: Duration = Duration::from_secs(60);

/// Whether the round of the request's draws fell due. An app would then name a later one.
fn is_round_refused(request: &GeneratedRequest, status: Option<u16>) -> bool {
    status == Some(422) && !request.draws.is_empty()
}

fn parse_receipt(WriteResponse { status, body }: &WriteResponse) -> Result<Receipt> {
    if *status == 200 {
        return Ok(serde_json::from_slice(body)?);
    }
    Err(serde_json::from_slice::<Problem>(body).with_context(|| format!("status {status}"))?.into())
}

pub(crate) struct Load {
    pub options: LoadOptions,
    pub target: Target,
    rounds: DrawRounds,
    /// The position after the highest one that has a receipt.
    saved_end: AtomicU64,
    pub generator: RecordGenerator,
    pub statistics: Mutex<WriteStatistics>,
    pub ledger: Ledger,
    pub draws: DrawTracker,
}

#[derive(Clone, Copy)]
pub(crate) struct ScheduledRequest {
    pub start_time: Instant,
    pub offset: Duration,
    pub deadline: Instant,
    pub record_count: usize,
    pub client_index: usize,
}

impl Load {
    pub fn new(options: LoadOptions, target: Target, rounds: DrawRounds) -> Self {
        Self {
            generator: RecordGenerator::new(options.workload, options.record_size),
            options,
            target,
            rounds,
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
        let (deadline, seed) = (Instant::now() + FIRST_RECORD_TIMEOUT, rand::random());
        let (request, receipt) = loop {
            let request = self.generator.generate_request(1, self.rounds.get_next_round(), seed);
            match client.submit_body(&generate_idempotency_key(), request.body.clone().into()).await {
                Err(error) if is_round_refused(&request, error.get_status()) && Instant::now() < deadline => {
                    self.rounds.wait_for_later_round(request.draws[0].request.round).await;
                }
                result => break (request, result?),
            }
        };
        self.ledger.add_receipt(&receipt, &request.record_hashes);
        self.rounds.record_saved_draws(&request.draws);
        Ok(())
    }

    pub async fn save_request(&self, pool: &ConnectionPool, scheduled: ScheduledRequest) {
        let lag = scheduled.start_time.elapsed().saturating_sub(scheduled.offset);
        self.statistics.lock().schedule_lags.add_samples(Some(lag), scheduled.record_count as u64);
        if Instant::now() >= scheduled.deadline {
            return self.finish_request(scheduled, None);
        }
        let (earlier_end, seed) = (self.get_saved_end(), rand::random());
        let (key, request, receipt) = loop {
            let request =
                self.generator.generate_request(scheduled.record_count, self.rounds.get_next_round(), seed);
            let key = generate_idempotency_key();
            match self.submit_with_retries(pool, &scheduled, &key, &request.body).await {
                Some(Ok(receipt)) => break (key, request, receipt),
                Some(Err(error))
                    if is_round_refused(
                        &request,
                        error.downcast_ref().map(|problem: &Problem| problem.status),
                    ) =>
                {
                    self.statistics.lock().retry_count += 1;
                    self.rounds.wait_for_later_round(request.draws[0].request.round).await;
                    continue;
                }
                Some(Err(error)) => {
                    self.ledger.report_violation(format!("a valid request failed: {error:#}"))
                }
                None => self.ledger.add_unconfirmed(&request.record_hashes),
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
        self.rounds.record_saved_draws(&request.draws);
        self.draws.add_draws(&receipt, scheduled.start_time + scheduled.offset, &request.draws);
        if rand::random_bool(REPEAT_PROBABILITY)
            && let Some(repeated) = self.submit_with_retries(pool, &scheduled, &key, &request.body).await
            && repeated.as_ref().ok() != Some(&receipt)
        {
            self.ledger.report_violation(format!("key {key} got {receipt:?}, and then {repeated:?}"));
        }
    }

    /// `None` if the `scheduled` deadline passes first.
    async fn submit_with_retries(
        &self,
        pool: &ConnectionPool,
        scheduled: &ScheduledRequest,
        key: &str,
        body: &[u8],
    ) -> Option<Result<Receipt>> {
        let (mut delay, mut path, deadline) = (RETRY_DELAY, "/v1/records", scheduled.deadline);
        loop {
            let attempt =
                timeout_at(deadline, pool.post_body(scheduled.client_index, path, key, body)).await.ok()?;
            let is_timed_out = attempt.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut);
            match attempt {
                Ok(WriteResponse { status: 408 | 429 | 503, .. }) => {}
                // The outcome is unknown, so the draws must keep their round.
                Ok(WriteResponse { status: 504, .. }) | Err(_) => path = "/v1/records?allow_late=true",
                Ok(response) => return Some(parse_receipt(&response)),
            }
            if !is_timed_out {
                sleep_until(deadline.min(Instant::now() + delay.mul_f64(rand::random_range(1.0..3.0)))).await;
                delay = MAX_RETRY_DELAY.min(delay * 2);
            }
            if Instant::now() >= deadline {
                return None;
            }
            self.statistics.lock().retry_count += 1;
        }
    }

    /// `saved_bytes` is `None` if the request got no receipt.
    fn finish_request(&self, request: ScheduledRequest, saved_bytes: Option<usize>) {
        let window_index = request.offset.div_duration_f64(self.options.get_window()) as usize;
        let mut statistics = self.statistics.lock();
        let now = request.start_time.elapsed();
        let latency = saved_bytes.map(|_| now.saturating_sub(request.offset));
        statistics.saved_bytes += saved_bytes.unwrap_or(0) as u64;
        if latency.is_some() && now < self.options.duration {
            let receipt_window_index = now.div_duration_f64(self.options.get_window()) as usize;
            statistics.get_window(receipt_window_index).receipt_count += request.record_count as u64;
        }
        statistics.finish_request(now, window_index, latency, request.record_count as u64);
    }
}
