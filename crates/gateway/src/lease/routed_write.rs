//! Takes a write to whichever gateway holds the write lease, until one of them has decided it.

use std::sync::Arc;

use axum::http::StatusCode;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use wildgate_api::Problem;
use wildgate_client::{LeaseState, ProducerPhase, WriteError};
use wildgate_directives::RECEIPT_TIMEOUT;
use wildgate_payload::Record;

use super::forwarded_writes::{ForwardOutcome, ForwardedWrite};
use super::holder_link::{HolderLink, WriteEncoder};
use super::router::{RETRY_DELAY, SharingKey, WriteRouter};
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::write_table::{
    Admission, SavedWrite, convert_write_error, create_overload, create_unknown_outcome,
};

/// A write that this gateway has admitted under `lease`.
pub(super) struct LocalAttempt {
    pub admission: Admission,
    lease: LeaseState,
}

/// How one attempt has ended.
enum AttemptResult {
    Decided(Result<SavedWrite, Problem>),
    /// It was not saved, and a hostile leader may have seen it.
    Revoked,
    /// It may be saved.
    Lost,
    /// It was not saved, and not decided.
    Unavailable,
}

pub(super) struct RoutedWrite {
    admitter: Arc<WriteAdmitter>,
    /// The link's queue shares it.
    write: Arc<ParsedWrite>,
    /// Its share of the router's budget. `None` while the client's queue counts the write.
    permit: Option<Arc<OwnedSemaphorePermit>>,
    sharing_key: Option<SharingKey>,
    /// Until a holder has queued the write.
    queue_signal: Option<oneshot::Sender<()>>,
}

impl Drop for RoutedWrite {
    fn drop(&mut self) {
        if let Some(key) = &self.sharing_key {
            get_router(&self.admitter).shared_writes.lock().remove(key);
        }
    }
}

fn get_router(admitter: &WriteAdmitter) -> &WriteRouter {
    admitter.router.as_ref().expect("only a router defers a write")
}

pub(super) fn start_local_attempt(
    admitter: &WriteAdmitter,
    write: &ParsedWrite,
) -> Result<LocalAttempt, Problem> {
    let lease = admitter.client.get_status().lease;
    Ok(LocalAttempt { admission: admitter.admit_local_write(write.clone())?, lease })
}

/// Returns `result` once this gateway's reads include the records of its receipt, also of one in a refusal.
pub(super) async fn wait_until_readable(
    admitter: Arc<WriteAdmitter>,
    result: Result<SavedWrite, Problem>,
) -> Result<SavedWrite, Problem> {
    if let Some(receipt) = result.as_ref().map_or_else(|problem| problem.receipt, |saved| Some(saved.receipt))
    {
        let is_readable = || admitter.chain_index.get_committed_height() >= receipt.height;
        if !is_readable() {
            admitter.client.request_commit(receipt.height);
            while !admitter.chain_index.wait_until(is_readable, RECEIPT_TIMEOUT).await {}
        }
    }
    result
}

impl RoutedWrite {
    pub fn new(
        admitter: Arc<WriteAdmitter>,
        write: ParsedWrite,
        permit: Option<OwnedSemaphorePermit>,
        sharing_key: Option<SharingKey>,
        queue_signal: Option<oneshot::Sender<()>>,
    ) -> Self {
        Self { admitter, write: write.into(), permit: permit.map(Arc::new), sharing_key, queue_signal }
    }

    /// Repeats the write until an attempt is decided.
    pub async fn save_write(mut self, mut attempt: Option<LocalAttempt>) -> Result<SavedWrite, Problem> {
        let mut may_be_refused = true;
        loop {
            let result = match attempt.take() {
                Some(attempt) => self.finish_local_attempt(attempt).await,
                // Boxed, because the holder's own writes rarely get here.
                None => Box::pin(self.run_attempt())
                    .await
                    .unwrap_or_else(|problem| AttemptResult::Decided(Err(problem))),
            };
            match result {
                // After any refusal the app takes the write for unsaved, and its draws for unseen.
                AttemptResult::Decided(Err(problem)) if !may_be_refused && problem.status != 504 => {
                    return Err(create_unknown_outcome(problem.detail));
                }
                AttemptResult::Decided(result) => return result,
                AttemptResult::Lost if self.write.identity.is_none() => {
                    let detail = "the holder of the write lease did not answer, so the write may be saved; it has no Idempotency-Key for a retry";
                    return Err(Problem::new(StatusCode::GATEWAY_TIMEOUT, detail));
                }
                AttemptResult::Lost | AttemptResult::Revoked => {
                    let has_draw =
                        self.write.request.records.iter().any(|record| record.get_draw_round().is_some());
                    may_be_refused &= !has_draw && matches!(result, AttemptResult::Revoked);
                    // A refusal of its draws would let whoever has seen them choose between their outcomes and those of new ones.
                    Arc::make_mut(&mut self.write).allow_late = true;
                }
                AttemptResult::Unavailable => {}
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn finish_local_attempt(&mut self, attempt: LocalAttempt) -> AttemptResult {
        let is_queued = !matches!(attempt.admission, Admission::Refused(_));
        let _ = self.queue_signal.take_if(|_| is_queued).map(|signal| signal.send(()));
        let result = attempt.admission.wait_for_commit().await;
        if is_queued && result.is_err() && matches!(attempt.lease, LeaseState::Own { .. }) {
            // The client drops the write before it publishes the cause.
            let mut leases = self.admitter.client.watch_lease();
            let has_changed = leases.wait_for(|lease| *lease != attempt.lease).await.is_ok();
            if has_changed && self.admitter.client.get_status().phase == ProducerPhase::Active {
                return AttemptResult::Revoked;
            }
        }
        AttemptResult::Decided(result)
    }

    async fn run_attempt(&mut self) -> Result<AttemptResult, Problem> {
        let admitter = self.admitter.clone();
        let router = get_router(&admitter);
        if self.permit.is_none() {
            self.permit = Some(router.reserve_bytes(&self.write)?.into());
        }
        let demand = router.add_demand();
        let link = if self.write.needs_lease() { router.wait_for_link(&admitter).await } else { None };
        let Some(link) = link else {
            drop(demand);
            let attempt = start_local_attempt(&admitter, &self.write)?;
            self.permit.take_if(|_| matches!(attempt.admission, Admission::New(_)));
            return Ok(self.finish_local_attempt(attempt).await);
        };
        let refusal = self.write.refusal.as_deref().cloned().or_else(|| {
            // A request fault of this gateway may have closed a round, which the holder does not know yet.
            let error = admitter.check_draws(&self.write).err()?;
            matches!(error, WriteError::PublicRound { .. }).then(|| convert_write_error(error))
        });
        let is_retry_only = refusal.is_some();
        let outcome = self.forward_write(&link, refusal).await?;
        drop(demand);
        let result = match outcome {
            Some(ForwardOutcome::Decided(result))
                if !result.as_ref().is_err_and(|problem| problem.status == 504) =>
            {
                result
            }
            // A gateway that is ready takes the lease if this lasts.
            Some(ForwardOutcome::Unavailable(problem)) => {
                match admitter.chain_index.read_readiness().check_ready() {
                    Ok(()) => return Ok(AttemptResult::Unavailable),
                    Err(_) => Err(problem),
                }
            }
            _ if is_retry_only => return Ok(AttemptResult::Unavailable),
            _ => return Ok(AttemptResult::Lost),
        };
        // The holder's `Retry-After` is not part of the JSON.
        match wait_until_readable(admitter.clone(), result).await {
            Err(problem) if problem.status == 503 => Err(Problem::create_unavailable(problem.detail)),
            Err(problem) if problem.status == 429 => Err(create_overload(problem.detail)),
            result => Ok(AttemptResult::Decided(result)),
        }
    }

    /// With a `refusal`, the holder saves nothing.
    async fn forward_write(
        &mut self,
        link: &HolderLink,
        refusal: Option<Problem>,
    ) -> Result<Option<ForwardOutcome>, Problem> {
        let (write, permit, reports_queuing) =
            (self.write.clone(), self.permit.clone(), self.queue_signal.is_some());
        let retry = match (refusal, write.identity) {
            (Some(refusal), None) => return Err(refusal),
            (refusal, identity) => refusal.zip(identity),
        };
        let encode_write: WriteEncoder = Box::new(move |batch| {
            let ParsedWrite { allow_late, age, .. } = *write;
            let idempotency_key = write.request.idempotency_key.clone();
            let forwarded = match retry {
                Some((refusal, identity)) => ForwardedWrite::RetryOnly {
                    idempotency_key: idempotency_key.unwrap_or_default(),
                    records_hash: identity.records_hash,
                    age,
                    refusal: serde_json::to_string(&refusal).expect("a problem has only string keys"),
                },
                None => {
                    let records = write.request.records.iter().map(Record::as_bytes).collect();
                    let selected_rounds = write.selected_rounds.clone();
                    ForwardedWrite::Save {
                        idempotency_key,
                        records,
                        allow_late,
                        age,
                        reports_queuing,
                        selected_rounds,
                    }
                }
            };
            borsh::to_writer(batch, &forwarded).expect("a request has fewer than 2^32 records");
            drop(permit);
        });
        // Each attempt has its own channel, because the next holder may be the first to queue the write.
        let (sender, signal) = reports_queuing.then(oneshot::channel).unzip();
        let outcome = link.writes.forward_write(encode_write, sender);
        if let Some(signal) = signal
            && signal.await.is_ok()
        {
            let _ = self.queue_signal.take().map(|signal| signal.send(()));
        }
        Ok(outcome.await)
    }
}
