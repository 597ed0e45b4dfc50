//! Passes the app's writes to the node's observer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use axum::http::{HeaderMap, StatusCode};
use tokio::sync::mpsc;
use wildgate_api::{Problem, ProblemCode, Receipt};
use wildgate_beacon::RoundPolicy;
use wildgate_findings::{
    Attempt, DrawContext, FaultId, LocatedRecords, LossCause, Moment, NodeObserver, NotableRecords,
    Observation, RefusedRequest, SavedDraw, WriteIdentity, compute_fingerprint, is_sdk_request,
};
use wildgate_node::{AppRecorder, NodeConfig, get_unix_time_ms};
use wildgate_payload::Record;
use wildgate_server::{
    ChainIndex, HalfClose, Readiness, check_delivery, describe_refusal, measure_earliest_arrival,
    measure_request_age,
};
use wildgate_types::{Height, History, Peer, Position, TokenBucket};

use crate::maintenance::FULL_COPY_COUNT;
use crate::remote_nodes::RemoteNodes;
use crate::state::Gateway;
use crate::write_table::{Admission, SavedWrite};

/// Times the square of the number of writers: the time per batch that a gateway without a full copy fetches for its
/// draws. All gateways together then fetch at most about 50 a second.
const FETCH_INTERVAL: Duration = Duration::from_millis(1);
const FETCH_BURST_COUNT: u32 = 16;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct AppObserver {
    pub recorder: AppRecorder,
    chain_index: Arc<ChainIndex>,
    policy: RoundPolicy,
    /// Earlier processes have seen the draws up to this height; `None` if this process has none of their state.
    observed_height: Option<Height>,
}

/// A fault that holds a write, with its `delay`.
pub(crate) type HoldFault = (FaultId, Option<Duration>);

/// Follows one attempt to write. Dropping it before `deliver_receipt` means that the attempt got no receipt.
pub(crate) struct WriteWatch<'a> {
    observer: &'a Arc<AppObserver>,
    key_hash: Option<u64>,
    start: Moment,
    open_write: Option<OpenWrite>,
    notable: NotableRecords,
    progress: AttemptProgress,
    hold: Option<HoldFault>,
    cause: LossCause,
    half_close: Option<HalfClose>,
}

/// While it exists, the observer would search the log for the write after a crash.
struct OpenWrite {
    observer: Arc<AppObserver>,
    request_hash: u64,
    /// Whether the attempt has ended before the commit.
    is_lost: bool,
}

impl Drop for OpenWrite {
    fn drop(&mut self) {
        self.observer.recorder.observer.end_write(
            self.request_hash,
            self.observer.chain_index.get_committed_height(),
            self.is_lost,
        );
    }
}

enum AttemptProgress {
    Admitted(Admission),
    Saved(SavedWrite),
    /// Its receipt waits for other machines.
    Prepared(SavedWrite),
    Ended,
}

/// An attempt that is not admitted yet.
pub(crate) struct ArrivedWrite {
    key_hash: Option<u64>,
    identity: WriteIdentity,
    start: Moment,
    notable: NotableRecords,
}

impl ArrivedWrite {
    pub fn set_held_fingerprints(&mut self, fingerprints: Vec<u64>) {
        self.notable.held_fingerprints = fingerprints;
    }
}

fn hash_key(idempotency_key: &str) -> u64 {
    compute_fingerprint(idempotency_key.as_bytes())
}

impl DrawContext for AppObserver {
    fn get_policy(&self) -> &RoundPolicy {
        &self.policy
    }

    fn is_pending(&self, draw: &SavedDraw) -> bool {
        self.chain_index.read_ledger(|ledger| {
            ledger.get_draw_state(draw.round, draw.position, draw.height).value.is_none()
        })
    }

    fn find_ready_height(&self, draw: &SavedDraw) -> Option<Height> {
        self.chain_index
            .read_ledger(|ledger| ledger.find_ready_height(draw.round, draw.position, draw.height))
    }
}

/// Tells `observer` of the network's other gateways and machines.
pub(crate) fn connect_observer(observer: &NodeObserver, config: &NodeConfig, remote_nodes: Arc<RemoteNodes>) {
    if config.gateway_count > 1 {
        observer.track_foreign_batches();
    }
    if !config.remote_nodes.is_empty() {
        let gateway = config.identity;
        observer.start_replication(move |observation| {
            let copy = Observation::Replicated { gateway, observation: Box::new(observation) };
            remote_nodes.send_message(|node| matches!(node, Peer::Operator(_)), &copy);
        });
    }
}

impl AppObserver {
    pub fn new(recorder: AppRecorder, chain_index: Arc<ChainIndex>, is_restart: bool) -> Arc<Self> {
        let observed_height = recorder.observer.get_last_inquiry().map(|moment| moment.height);
        let (unix_ms, height) = (get_unix_time_ms(), chain_index.get_committed_height());
        if is_restart {
            recorder.observer.observe_restart(unix_ms);
            if observed_height.is_none() {
                recorder.observer.observe_state_loss(unix_ms);
            }
        } else {
            recorder.observer.observe_launch(Moment { unix_ms, height });
        }
        let policy = RoundPolicy::new(chain_index.get_committee());
        let observer = Self { recorder, policy, chain_index, observed_height };
        observer.recorder.observer.observe_foreign_height(height, &observer, unix_ms);
        Arc::new(observer)
    }

    pub fn record_observation(&self, observation: Observation) {
        self.recorder.observer.record_observation(observation, get_unix_time_ms());
    }

    /// `records` were parsed from `body`.
    pub fn observe_arrival(&self, key: Option<&str>, body: &[u8], records: &[Record]) -> ArrivedWrite {
        let (identity, unix_ms) = (WriteIdentity::new(key, records), get_unix_time_ms());
        self.recorder.observer.check_skipped_draws(records, unix_ms);
        let records = records.iter().map(|record| (record.as_bytes(), record.get_draw_round().is_some()));
        let key_hash = key.map(hash_key);
        let attempt_hash = key_hash.unwrap_or_else(|| compute_fingerprint(body));
        let is_log_stale = self.chain_index.read_readiness().check_readable().is_err();
        let mut notable =
            self.recorder.observer.inspect_records(records, attempt_hash, key.is_some(), self, unix_ms);
        notable.is_log_stale = is_log_stale;
        self.recorder.observer.record_queue_delay(&mut notable, || {
            let age = measure_request_age(self.recorder.observer.has_other_gateways());
            let elapsed_ms = get_unix_time_ms().saturating_sub(unix_ms);
            let convert_age = |age: &Duration| (age.as_millis() as u64).saturating_sub(elapsed_ms);
            convert_age(age.start())..=convert_age(age.end())
        });
        let start = Moment { unix_ms, height: self.chain_index.get_committed_height() };
        ArrivedWrite { key_hash, identity, start, notable }
    }

    /// A fault has refused or held an attempt with these `records`, or its connection has ended before its turn.
    pub fn observe_deferral(&self, key: Option<&str>, records: &[Record]) -> Vec<u64> {
        self.recorder.observer.observe_deferral(key, records, measure_earliest_arrival())
    }

    pub fn observe_refused_records(&self, write: &ArrivedWrite, problem: &Problem) {
        if problem.fault_id.is_some() {
            let is_keyed = write.key_hash.is_some();
            self.recorder.observer.observe_refused_records(&write.notable, is_keyed, write.start.unix_ms);
        }
    }

    /// Returns `problem`, with a longer `Retry-After` for a retry loop.
    pub async fn observe_refusal(
        &self,
        key: Option<&str>,
        body: &[u8],
        headers: &HeaderMap,
        problem: Problem,
    ) -> Problem {
        self.observe_key_conflict(key.map(hash_key), &problem).await;
        // No fault refuses the retry of a saved write.
        if key.is_some() && problem.status == StatusCode::SERVICE_UNAVAILABLE && problem.fault_id.is_none() {
            let (unix_ms, end_height) = (get_unix_time_ms(), self.chain_index.get_committed_height());
            let attempt = Attempt {
                key_hash: key.map(hash_key),
                start_unix_ms: unix_ms,
                end_unix_ms: unix_ms,
                end_height,
            };
            self.record_observation(Observation::WriteRefused { attempt });
        }
        let Some(refusal) = describe_refusal(&problem, is_sdk_request(headers)) else { return problem };
        let request = RefusedRequest::Write { idempotency_key: key, body };
        let retry_after_s = self.recorder.observer.observe_refusal(request, refusal);
        if retry_after_s > refusal.retry_after_s { problem.with_retry_after(retry_after_s) } else { problem }
    }

    /// This refusal also tells the app that the key's first write is saved.
    async fn observe_key_conflict(&self, key_hash: Option<u64>, problem: &Problem) {
        if let (Some(key_hash), Some(ProblemCode::IdempotencyKeyReused)) = (key_hash, problem.code) {
            self.observe_retry_answer(key_hash, check_delivery().await);
        }
    }

    fn observe_retry_answer(&self, key_hash: u64, half_close: Option<HalfClose>) {
        self.record_observation(match half_close.map(HalfClose::may_be_timeout) {
            None => Observation::RetryAnswered { key_hash },
            Some(may_be_timeout) => Observation::RetryUnconfirmed { key_hash, may_be_timeout },
        });
    }

    pub fn watch_admission(
        self: &Arc<Self>,
        ArrivedWrite { key_hash, identity, start, notable }: ArrivedWrite,
        admission: &Admission,
        hold: Option<HoldFault>,
    ) -> WriteWatch<'_> {
        let (progress, cause) = (AttemptProgress::Admitted(admission.clone()), LossCause::Disconnect);
        if !matches!(admission, Admission::New(_)) && key_hash.is_some() {
            self.recorder.observer.observe_repeated_attempt(&notable);
        }
        let open_write = matches!(admission, Admission::New(_) | Admission::Deferred(_)).then(|| {
            self.recorder.observer.start_write(identity, &notable, start);
            OpenWrite { observer: self.clone(), request_hash: identity.request_hash, is_lost: false }
        });
        WriteWatch {
            observer: self,
            key_hash,
            start,
            open_write,
            notable,
            progress,
            hold,
            cause,
            half_close: None,
        }
    }

    fn observe_saved(&self, notable: NotableRecords, saved: &SavedWrite) {
        if saved.is_new && !notable.is_empty() {
            self.recorder.observer.observe_saved(notable, &saved.receipt, self, get_unix_time_ms());
        }
    }

    fn observe_loss(&self, attempt: Attempt, saved: SavedWrite, cause: LossCause, was_withheld: bool) {
        self.record_observation(match saved.is_new {
            true => Observation::ReceiptLost { attempt, receipt: saved.receipt, cause },
            false => Observation::RetryLost { attempt, was_withheld },
        });
    }
}

impl WriteWatch<'_> {
    /// `result` ends the attempt's wait for its commit.
    pub async fn observe_result(&mut self, result: &Result<SavedWrite, Problem>) {
        match result {
            Ok(saved) => {
                self.observer.observe_saved(std::mem::take(&mut self.notable), saved);
                self.progress = AttemptProgress::Saved(*saved);
            }
            Err(problem) => {
                self.cause = LossCause::GatewayTimeout;
                Box::pin(self.observer.observe_key_conflict(self.key_hash, problem)).await;
            }
        }
    }

    pub fn get_retried_key(&self) -> Option<u64> {
        let (AttemptProgress::Saved(saved) | AttemptProgress::Prepared(saved)) = &self.progress else {
            return None;
        };
        self.key_hash.filter(|_| !saved.is_new)
    }

    pub fn withhold_receipt(&mut self, fault_id: FaultId) {
        self.cause = LossCause::Fault(fault_id);
        if let Some(key_hash) = self.get_retried_key() {
            self.observer.record_observation(Observation::RetryWithheld { key_hash });
        }
    }

    /// Tells other machines that `deliver_receipt` follows, unless the client disconnects first.
    pub fn prepare_receipt(&mut self) {
        if let AttemptProgress::Saved(saved) = self.progress
            && let Some(key_hash) = self.get_retried_key()
        {
            self.observer.recorder.observer.prepare_answer(key_hash, self.start.unix_ms);
            self.progress = AttemptProgress::Prepared(saved);
        }
    }

    /// `half_close` is the result of `check_delivery`.
    pub fn deliver_receipt(mut self, half_close: Option<HalfClose>) {
        if let Some(key_hash) = self.get_retried_key() {
            self.observer.observe_retry_answer(key_hash, half_close);
        }
        self.half_close = half_close;
        match half_close.map(HalfClose::may_be_timeout) {
            None => self.progress = AttemptProgress::Ended,
            Some(may_be_timeout) => self.cause = LossCause::HalfClose { may_be_timeout },
        }
    }

    fn end_attempt(&self) -> Attempt {
        let (end_unix_ms, end_height) = match self.half_close {
            // The height at the FIN is unknown, and the app's next write may be saved before this one.
            Some(HalfClose { delay, .. }) => {
                (get_unix_time_ms().min(self.start.unix_ms + delay.as_millis() as u64), self.start.height)
            }
            None => (get_unix_time_ms(), self.observer.chain_index.get_committed_height()),
        };
        Attempt { key_hash: self.key_hash, start_unix_ms: self.start.unix_ms, end_unix_ms, end_height }
    }
}

impl Drop for WriteWatch<'_> {
    fn drop(&mut self) {
        match std::mem::replace(&mut self.progress, AttemptProgress::Ended) {
            AttemptProgress::Ended => {}
            AttemptProgress::Saved(saved) => {
                let was_withheld = matches!(self.cause, LossCause::Fault(_));
                self.observer.observe_loss(self.end_attempt(), saved, self.cause, was_withheld);
            }
            AttemptProgress::Prepared(saved) => {
                let start_unix_ms = self.start.unix_ms;
                if let Some(key_hash) = self.key_hash {
                    self.observer
                        .record_observation(Observation::AnswerCancelled { key_hash, start_unix_ms });
                }
                self.observer.observe_loss(self.end_attempt(), saved, self.cause, false);
            }
            // Without a task, because the retries of an outage have no bound.
            AttemptProgress::Admitted(Admission::Saved(_) | Admission::Pending(_)) => {
                self.observer.record_observation(Observation::RetryLost {
                    attempt: self.end_attempt(),
                    was_withheld: false,
                });
            }
            AttemptProgress::Admitted(admission) => {
                let attempt = self.end_attempt();
                let wait = Duration::from_millis(attempt.end_unix_ms.saturating_sub(attempt.start_unix_ms));
                // The hold is the cause if it took most of the wait.
                let hold = self.hold.filter(|(_, delay)| delay.is_none_or(|delay| delay >= wait / 2));
                let cause = hold.map_or(self.cause, |(fault_id, _)| LossCause::Fault(fault_id));
                let (observer, notable) = (self.observer.clone(), std::mem::take(&mut self.notable));
                let mut open_write = self.open_write.take();
                if let Some(write) = &mut open_write {
                    observer.recorder.observer.observe_lost_attempt(write.request_hash, attempt, cause);
                    write.is_lost = true;
                }
                tokio::spawn(async move {
                    let _open_write = open_write;
                    if let Ok(saved) = admission.wait_for_commit().await {
                        observer.observe_saved(notable, &saved);
                        observer.observe_loss(attempt, saved, cause, false);
                    }
                });
            }
        }
    }
}

pub(crate) async fn send_heartbeats(observer: Arc<NodeObserver>) {
    loop {
        observer.observe_heartbeat(get_unix_time_ms(), std::time::Instant::now());
        tokio::time::sleep(NodeObserver::HEARTBEAT_INTERVAL).await;
    }
}

/// Finds the writes that were open at a crash. Earlier processes have saved nothing above `last_height`.
pub(crate) async fn observe_interrupted_writes(gateway: &Gateway, last_height: Height) -> anyhow::Result<()> {
    let (context, observer) = (&*gateway.app_observer, &gateway.app_observer.recorder.observer);
    let Some(first_height) = observer.find_interrupted_height() else { return Ok(()) };
    for height in (first_height.0..=last_height.0).map(Height) {
        let block = gateway
            .read_block(height)
            .with_context(|| format!("cannot read the block at height {height}"))?;
        for (batch_index, (first_position, header)) in block.locate_headers().enumerate() {
            if header.producer == gateway.producer && header.record_count > 0 {
                let records = &*gateway.payloads.load_batch(height, batch_index, header).await?;
                let batch = LocatedRecords { first_position, height, records };
                observer.observe_earlier_batch(&batch, context, get_unix_time_ms());
            }
        }
    }
    observer.end_interrupted_writes();
    Ok(())
}

/// Reads the log's draws after a start without the observer's state. `observe_foreign_draws` covers later blocks.
pub(crate) async fn restore_lost_draws(gateway: Arc<Gateway>) {
    let (context, observer) = (&*gateway.app_observer, &gateway.app_observer.recorder.observer);
    if !observer.is_restoring_draws() {
        return;
    }
    while *gateway.chain_index.read_readiness() != Readiness::Ready {
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
    for height in (1..=gateway.chain_index.get_committed_height().0).map(Height) {
        let restore_block = async {
            let block = gateway.read_block(height)?;
            for (batch_index, (first_position, header)) in block.locate_headers().enumerate() {
                if header.draw_count > 0 {
                    let records = &*gateway.payloads.load_batch(height, batch_index, header).await.ok()?;
                    observer.restore_draws(
                        &LocatedRecords { first_position, height, records },
                        context,
                        get_unix_time_ms(),
                    );
                }
            }
            Some(())
        };
        if restore_block.await.is_none() {
            observer.observe_skipped_draws();
        }
        tokio::task::yield_now().await;
    }
    observer.end_draw_restoration();
}

/// Lets the observer compare this gateway's writes with the draws and retries of other writers.
pub(crate) async fn observe_foreign_draws(gateway: Arc<Gateway>, mut heights: mpsc::Receiver<Height>) {
    let writer_count = gateway.chain_index.get_committee().get_genesis().writers.len() as u32;
    let (start, interval) = (Instant::now(), FETCH_INTERVAL * writer_count.pow(2));
    let (is_full_copy, mut budgets) = (gateway.producer.0 < FULL_COPY_COUNT, [TokenBucket::FULL; 2]);
    // The batches without a draw have a budget of their own, since a skipped one makes no request unchecked.
    let mut reserve_fetch = |has_draw: bool| {
        is_full_copy
            || budgets[usize::from(has_draw)].reserve_cost(
                start.elapsed(),
                interval,
                interval * FETCH_BURST_COUNT,
            )
    };
    let context = &*gateway.app_observer;
    while let Some(height) = heights.recv().await {
        // The draws that a gateway catches up on are not recent, unless they were saved while it was down.
        if gateway.chain_index.read_readiness().check_readable().is_ok()
            || gateway.app_observer.observed_height.is_some_and(|observed_height| observed_height < height)
        {
            observe_block(&gateway, height, &mut reserve_fetch).await;
        }
        context.recorder.observer.observe_foreign_height(height, context, get_unix_time_ms());
    }
}

async fn observe_block(gateway: &Gateway, height: Height, reserve_fetch: &mut impl FnMut(bool) -> bool) {
    let (Some(block), context) = (gateway.read_block(height), &*gateway.app_observer) else { return };
    for (batch_index, (batch_position, header)) in block.locate_headers().enumerate() {
        let (observer, has_draw) = (&context.recorder.observer, header.draw_count > 0);
        let may_have_retry =
            || header.record_count > 0 && observer.may_have_foreign_retry(get_unix_time_ms());
        if header.producer == gateway.producer || !(has_draw || may_have_retry()) {
            continue;
        }
        let batch = match reserve_fetch(has_draw) {
            true => gateway.payloads.load_batch(height, batch_index, header).await.ok(),
            false => None,
        };
        let unix_ms = get_unix_time_ms();
        let Some(batch) = batch else {
            if has_draw {
                observer.observe_skipped_draws();
            }
            continue;
        };
        let records = LocatedRecords { first_position: batch_position, height, records: &batch };
        if may_have_retry() {
            observer.observe_foreign_requests(&records, context, unix_ms);
        }
        for index in batch.list_draw_indexes() {
            let Some(text) = batch.get_record(index) else { continue };
            // This gateway may have refused an attempt with that key.
            let key_hash = records.find_idempotency_key(index).map_or(0, hash_key);
            let notable = observer.inspect_records([(text, true)], key_hash, false, context, unix_ms);
            let receipt = Receipt {
                first_position: Position(batch_position.0 + index as u64),
                record_count: 1,
                height,
            };
            observer.observe_saved(notable, &receipt, context, unix_ms);
            observer.observe_foreign_draw(text, receipt.first_position);
        }
    }
}
