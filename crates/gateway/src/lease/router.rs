//! Takes a write to whichever gateway holds the write lease, until one of them has decided it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::Bytes;
use axum::http::StatusCode;
use futures::FutureExt;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use wildgate_api::Problem;
use wildgate_client::{LeaseState, MAX_QUEUED_BYTES, ProducerPhase, WriteError};
use wildgate_directives::{NodeFaults, RECEIPT_TIMEOUT};
use wildgate_node::HttpAccess;
use wildgate_types::ProducerId;

use super::forwarded_writes::{ForwardMode, ForwardOutcome, ForwardedWrite};
use super::holder_link::{HolderLink, build_gateway_client};
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::retention::KeyDeadline;
use crate::write_table::{
    Admission, SavedWrite, convert_write_error, create_overload, create_unknown_outcome,
};

/// What a forwarded write costs besides its records.
const FORWARD_OVERHEAD_BYTES: usize = 1 << 10;
/// After the holder has refused a write with 503, or has closed the connection.
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct WriteRouter {
    pub(super) http: reqwest::Client,
    faults: watch::Receiver<NodeFaults>,
    /// `None` until the holder has answered a probe. A change also tells the waiting writes to check `is_local` again.
    pub(super) link: watch::Sender<Option<HolderLink>>,
    /// Whether this gateway should take the lease.
    pub(super) takeover: watch::Sender<bool>,
    pub(super) is_holder_silent: AtomicBool,
    /// The requests that wait for a route or for the holder.
    waiter_count: AtomicUsize,
    new_waiter: Notify,
    /// Has `MAX_QUEUED_BYTES` permits.
    byte_budget: Arc<Semaphore>,
}

/// Keeps the holder monitored while it lives.
struct Demand<'a>(&'a WriteRouter);

impl Drop for Demand<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// A write that this gateway has queued under `lease`.
struct LocalAttempt {
    admission: Admission,
    lease: LeaseState,
}

impl WriteRouter {
    pub fn new(access: &HttpAccess, faults: watch::Receiver<NodeFaults>) -> anyhow::Result<Self> {
        Ok(Self {
            http: build_gateway_client(access)?,
            faults,
            link: watch::Sender::default(),
            takeover: watch::Sender::default(),
            is_holder_silent: AtomicBool::new(false),
            waiter_count: AtomicUsize::new(0),
            new_waiter: Notify::new(),
            byte_budget: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
        })
    }

    pub fn watch_takeover(&self) -> watch::Receiver<bool> {
        self.takeover.subscribe()
    }

    pub(super) fn get_gateway_url(&self, gateway: ProducerId) -> Option<String> {
        self.faults.borrow().gateway_urls.get(gateway.to_usize()).cloned()
    }

    fn add_demand(&self) -> Demand<'_> {
        if self.waiter_count.fetch_add(1, Ordering::Relaxed) == 0 {
            self.new_waiter.notify_one();
        }
        Demand(self)
    }

    pub(super) fn has_demand(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    pub(super) async fn wait_for_demand(&self) {
        while !self.has_demand() {
            self.new_waiter.notified().await;
        }
    }

    /// Whether this gateway's own admission decides a write: it serves the lease, or it can only refuse a new key.
    pub(super) fn is_local(&self, admitter: &WriteAdmitter) -> bool {
        if admitter.has_complete_index() {
            return true;
        }
        let holds_lease = matches!(admitter.client.get_status().lease, LeaseState::Own { .. });
        let readiness = admitter.chain_index.read_readiness();
        let has_no_holder = holds_lease || self.is_holder_silent.load(Ordering::Relaxed);
        readiness.check_readable().is_err() || (has_no_holder && readiness.check_ready().is_err())
    }

    /// `None` once `is_local` holds. The caller must have a `Demand`.
    async fn wait_for_link(&self, admitter: &WriteAdmitter) -> Option<HolderLink> {
        let mut links = self.link.subscribe();
        loop {
            let link = links.borrow_and_update().clone();
            if self.is_local(admitter) {
                return None;
            }
            if let Some(link) = link.filter(|link| !link.is_closed()) {
                return Some(link);
            }
            links.changed().await.expect("the router has the sender");
        }
    }

    fn reserve_bytes(&self, record_bytes: usize) -> Result<Arc<OwnedSemaphorePermit>, Problem> {
        let permit =
            self.byte_budget.clone().try_acquire_many_owned((record_bytes + FORWARD_OVERHEAD_BYTES) as u32);
        permit
            .map(Arc::new)
            .map_err(|_| create_overload(format!("the forwarded writes exceed {MAX_QUEUED_BYTES} bytes")))
    }

    /// `WriteAdmitter::admit_write` for one of several gateways.
    pub fn route_write(
        &self,
        admitter: &Arc<WriteAdmitter>,
        write: ParsedWrite,
    ) -> Result<Admission, Problem> {
        let is_local = !write.needs_lease() || self.is_local(admitter);
        let attempt = is_local.then(|| start_local_attempt(admitter, &write)).transpose()?;
        if let Some(LocalAttempt { admission: Admission::Saved(receipt), .. }) = attempt {
            return Ok(Admission::Saved(receipt));
        }
        let result = save_write(admitter.clone(), write, attempt).boxed().shared();
        // The first poll queues the write for the holder, in the order of admission. The holder would close a round that a
        // fault holds open here, so such a write leaves only once that fault awaits its result.
        if !is_local && !admitter.client.has_held_rounds() {
            result.clone().now_or_never();
        }
        Ok(Admission::Deferred(result))
    }

    /// Whether another gateway holds the lease, and has queued or saved `key`.
    pub async fn look_up_key(&self, admitter: &WriteAdmitter, key: &str) -> bool {
        let look_up_key = async {
            let (_demand, permit) = (self.add_demand(), self.reserve_bytes(key.len()).ok()?);
            loop {
                let link = self.wait_for_link(admitter).await?;
                let write = ForwardedWrite {
                    mode: ForwardMode::LookUp,
                    idempotency_key: Some(key.to_owned()),
                    records: Vec::new(),
                    key_deadline: KeyDeadline::default(),
                };
                match link.forward_write(write, permit.clone()).await {
                    None | Some(ForwardOutcome::Failed(_)) => tokio::time::sleep(RETRY_DELAY).await,
                    outcome => return outcome,
                }
            }
        };
        matches!(tokio::time::timeout(RECEIPT_TIMEOUT, look_up_key).await, Ok(Some(ForwardOutcome::KnownKey)))
    }

    /// Sends a request of the control API to the holder. `None` if this gateway has to answer it.
    pub async fn forward_control<T: DeserializeOwned>(
        &self,
        admitter: &WriteAdmitter,
        path: &str,
        body: Bytes,
    ) -> Result<Option<T>, Problem> {
        let _demand = self.add_demand();
        let link = tokio::time::timeout(RECEIPT_TIMEOUT, self.wait_for_link(admitter)).await;
        let link = link.map_err(|_| {
            Problem::create_unavailable(format!("no gateway took the write lease within {RECEIPT_TIMEOUT:?}"))
        })?;
        let Some(link) = link else { return Ok(None) };
        let send_request = async {
            let response = self.http.post(format!("{}{path}", link.url)).body(body).send().await?;
            reqwest::Result::Ok(match response.status().is_success() {
                true => Ok(Some(response.json().await?)),
                false => Err(response.json().await?),
            })
        };
        tokio::select! {
            Ok(result) = send_request => result,
            () = link.wait_until_closed() => {
                Err(Problem::new(StatusCode::GATEWAY_TIMEOUT, "the result is unknown, as the holder of the write lease did not answer"))
            }
        }
    }
}

fn start_local_attempt(admitter: &WriteAdmitter, write: &ParsedWrite) -> Result<LocalAttempt, Problem> {
    let lease = admitter.client.get_status().lease;
    Ok(LocalAttempt { admission: admitter.admit_local_write(write.clone())?, lease })
}

/// How one attempt of `save_write` has ended.
enum AttemptResult {
    Decided(Result<SavedWrite, Problem>),
    /// It was not saved, and a hostile leader may have seen it.
    Revoked,
    /// It may be saved.
    Lost,
    /// The holder has refused it with 503.
    Unavailable,
}

/// Repeats the write until an attempt is decided.
async fn save_write(
    admitter: Arc<WriteAdmitter>,
    mut write: ParsedWrite,
    mut attempt: Option<LocalAttempt>,
) -> Result<SavedWrite, Problem> {
    let mut may_be_saved = false;
    loop {
        let result = match attempt.take() {
            Some(attempt) => finish_local_attempt(&admitter, attempt).await,
            // Boxed, because the holder's own writes rarely get here.
            None => Box::pin(run_attempt(&admitter, &write))
                .await
                .unwrap_or_else(|problem| AttemptResult::Decided(Err(problem))),
        };
        match result {
            // These statuses would tell the app that the write is never saved.
            AttemptResult::Decided(Err(problem)) if may_be_saved && matches!(problem.status, 429 | 503) => {
                return Err(create_unknown_outcome(problem.detail));
            }
            AttemptResult::Decided(result) => return result,
            AttemptResult::Lost if write.identity.is_none() => {
                let detail = "the holder of the write lease did not answer, so the write may be saved; it has no Idempotency-Key for a retry";
                return Err(Problem::new(StatusCode::GATEWAY_TIMEOUT, detail));
            }
            // A refusal of its draws would let whoever has seen them choose between their outcomes and those of new ones.
            AttemptResult::Lost => (may_be_saved, write.allow_late) = (true, true),
            AttemptResult::Revoked => write.allow_late = true,
            AttemptResult::Unavailable => {}
        }
        tokio::time::sleep(RETRY_DELAY).await;
        Box::pin(admitter.commit_missing_rounds(&write, 0)).await;
    }
}

async fn finish_local_attempt(admitter: &WriteAdmitter, attempt: LocalAttempt) -> AttemptResult {
    let result = attempt.admission.wait_for_commit().await;
    if result.is_err() && matches!(attempt.lease, LeaseState::Own { .. }) {
        // The client drops the write before it publishes the cause.
        let mut leases = admitter.client.watch_lease();
        let has_changed = leases.wait_for(|lease| *lease != attempt.lease).await.is_ok();
        if has_changed && admitter.client.get_status().phase == ProducerPhase::Active {
            return AttemptResult::Revoked;
        }
    }
    AttemptResult::Decided(result)
}

async fn run_attempt(admitter: &WriteAdmitter, write: &ParsedWrite) -> Result<AttemptResult, Problem> {
    let router = admitter.router.as_ref().expect("only a router defers a write");
    write.key_deadline.check_time()?;
    let (permit, demand) = (router.reserve_bytes(write.request.count_bytes())?, router.add_demand());
    let link = if write.needs_lease() { router.wait_for_link(admitter).await } else { None };
    let Some(link) = link else {
        drop((permit, demand));
        return Ok(finish_local_attempt(admitter, start_local_attempt(admitter, write)?).await);
    };
    // A request fault of this gateway may have closed a round, which the holder does not know yet.
    let closed_round =
        admitter.check_draws(write).err().filter(|error| matches!(error, WriteError::PublicRound { .. }));
    let forwarded = ForwardedWrite {
        mode: if closed_round.is_some() {
            ForwardMode::RetryOnly
        } else {
            ForwardMode::Save { allow_late: write.allow_late }
        },
        idempotency_key: write.request.idempotency_key.clone(),
        records: write.request.records.iter().map(|record| record.as_bytes().to_vec()).collect(),
        key_deadline: write.key_deadline,
    };
    let outcome = link.forward_write(forwarded, permit).await;
    drop(demand);
    if let Some(receipt) = outcome.as_ref().and_then(ForwardOutcome::get_receipt) {
        // This gateway's reads must include every record that it has confirmed.
        let is_readable = || admitter.chain_index.get_committed_height() >= receipt.height;
        if !is_readable() {
            admitter.client.request_commit(receipt.height);
            while !admitter.chain_index.wait_until(is_readable, RECEIPT_TIMEOUT).await {}
        }
    }
    match (outcome, closed_round) {
        (Some(ForwardOutcome::Saved(saved)), _) => Ok(AttemptResult::Decided(Ok(saved))),
        (Some(ForwardOutcome::NewKey), Some(error)) => Err(convert_write_error(error)),
        (Some(ForwardOutcome::Failed(problem)), _) if problem.status != 504 => match problem.status {
            // A gateway that is ready takes the lease if this lasts.
            503 if admitter.chain_index.read_readiness().check_ready().is_ok() => {
                Ok(AttemptResult::Unavailable)
            }
            503 => Err(Problem::create_unavailable(problem.detail)),
            429 => Err(create_overload(problem.detail)),
            _ => Err(problem),
        },
        (_, Some(_)) => Ok(AttemptResult::Unavailable),
        (_, None) => Ok(AttemptResult::Lost),
    }
}
