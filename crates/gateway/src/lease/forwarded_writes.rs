//! The holder's routes for the other gateways, and their messages.
//!
//! A forwarded write goes straight to the admission. Request faults and the trace belong to the gateway that the app called.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use wildgate_api::{Problem, Receipt};
use wildgate_client::LeaseState;
use wildgate_http::require_control_token;
use wildgate_payload::Record;
use wildgate_types::limits::MAX_REQUEST_BYTES;
use wildgate_types::{Height, ProducerId};

use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::identity::ShortHash;
use crate::retention::KeyDeadline;
use crate::write_table::{Admission, SavedWrite, implies_unsaved_key};

pub(super) const STATUS_PATH: &str = "/internal/lease";
/// Takes a `ForwardedBatch` in Borsh. The response has one JSON line per write, `[INDEX, ForwardOutcome]`, as each is decided.
pub(super) const WRITES_PATH: &str = "/internal/writes";
/// A batch takes further writes while it is smaller. A larger body is parsed off the threads that send receipts.
pub(super) const TARGET_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct HolderStatus {
    pub holds_lease: bool,
    pub is_ready: bool,
    pub height: Height,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum ForwardMode {
    Save {
        allow_late: bool,
    },
    /// Answers a retry, and saves no new key.
    RetryOnly,
    /// Only tells whether the key is known. The write has no records.
    LookUp,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ForwardedWrite {
    pub mode: ForwardMode,
    pub idempotency_key: Option<String>,
    pub records: Vec<Vec<u8>>,
    pub key_deadline: KeyDeadline,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ForwardedBatch {
    pub origin: ProducerId,
    pub writes: Vec<ForwardedWrite>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum ForwardOutcome {
    Saved(SavedWrite),
    KnownKey,
    NewKey,
    Failed(Problem),
}

impl ForwardOutcome {
    fn implies_unsaved_key(&self) -> bool {
        matches!(self, Self::NewKey) || matches!(self, Self::Failed(problem) if implies_unsaved_key(problem))
    }

    /// The receipt that the app gets, also in the refusal of a reused key.
    pub fn get_receipt(&self) -> Option<Receipt> {
        match self {
            Self::Saved(saved) => Some(saved.receipt),
            Self::Failed(problem) => problem.receipt,
            Self::KnownKey | Self::NewKey => None,
        }
    }
}

pub(crate) fn build_router(admitter: Arc<WriteAdmitter>, control_token: Option<&str>) -> Router {
    let Some(control_token) = control_token else { return Router::new() };
    let router = Router::new()
        .route(STATUS_PATH, get(get_holder_status))
        .route(WRITES_PATH, post(post_writes).layer(DefaultBodyLimit::max(2 * MAX_REQUEST_BYTES)))
        .with_state(admitter);
    require_control_token(router, control_token)
}

async fn get_holder_status(State(admitter): State<Arc<WriteAdmitter>>) -> Json<HolderStatus> {
    let status = admitter.client.get_status();
    Json(HolderStatus {
        holds_lease: matches!(status.lease, LeaseState::Own { .. }),
        is_ready: admitter.chain_index.read_readiness().check_ready().is_ok(),
        height: status.committed_height,
    })
}

async fn post_writes(State(admitter): State<Arc<WriteAdmitter>>, body: Bytes) -> Result<Body, Problem> {
    let writes = if body.len() <= TARGET_BATCH_BYTES {
        parse_batch(&body)?
    } else {
        tokio::task::spawn_blocking(move || parse_batch(&body))
            .await
            .expect("the runtime outlives its requests")?
    };
    let admit_write = |(index, (mode, write)): (usize, (_, ParsedWrite))| {
        let has_key = write.identity.is_some() && mode != ForwardMode::LookUp;
        let lease_generation = admitter.get_revocable_generation().filter(|_| has_key);
        let admission = admit_forwarded_write(&admitter, mode, write);
        let admitter = admitter.clone();
        async move {
            let outcome = match admission {
                Ok(admission) => admission
                    .wait_for_commit()
                    .await
                    .map_or_else(ForwardOutcome::Failed, ForwardOutcome::Saved),
                Err(outcome) => outcome,
            };
            if let Some(generation) = lease_generation
                && outcome.implies_unsaved_key()
                && let Err(problem) = Box::pin(admitter.confirm_lease(generation)).await
            {
                return (index, ForwardOutcome::Failed(problem));
            }
            (index, outcome)
        }
    };
    let outcomes: FuturesUnordered<_> = writes.into_iter().enumerate().map(admit_write).collect();
    let chunk_size = outcomes.len().max(1);
    Ok(Body::from_stream(outcomes.ready_chunks(chunk_size).map(|outcomes| {
        let mut lines = Vec::new();
        for outcome in outcomes {
            serde_json::to_writer(&mut lines, &outcome)?;
            lines.push(b'\n');
        }
        serde_json::Result::Ok(lines)
    })))
}

fn parse_batch(body: &[u8]) -> Result<Vec<(ForwardMode, ParsedWrite)>, Problem> {
    let refuse_batch =
        |error: String| Problem::new(StatusCode::BAD_REQUEST, format!("invalid forwarded write: {error}"));
    let ForwardedBatch { origin, writes } =
        borsh::from_slice(body).map_err(|error| refuse_batch(error.to_string()))?;
    let parse_write = |ForwardedWrite { mode, idempotency_key, records, key_deadline }| {
        let records: Result<_, _> = records.iter().map(|text| Record::parse_json(text)).collect();
        let records = records.map_err(|error| refuse_batch(error.to_string()))?;
        let key_hash = idempotency_key.as_deref().map(ShortHash::hash_key);
        let allow_late = mode == ForwardMode::Save { allow_late: true };
        let write = ParsedWrite::new(idempotency_key, key_hash, records, allow_late, origin);
        Ok((mode, ParsedWrite { key_deadline, ..write }))
    };
    writes.into_iter().map(parse_write).collect()
}

/// The error is the outcome of a write that has no commit to wait for.
fn admit_forwarded_write(
    admitter: &WriteAdmitter,
    mode: ForwardMode,
    write: ParsedWrite,
) -> Result<Admission, ForwardOutcome> {
    if !matches!(mode, ForwardMode::Save { .. }) {
        let has_index = admitter.has_complete_index();
        match admitter.is_retry(write.get_key_hash()).map_err(ForwardOutcome::Failed)? {
            true if mode == ForwardMode::LookUp => return Err(ForwardOutcome::KnownKey),
            true => {}
            false if has_index => return Err(ForwardOutcome::NewKey),
            false => return Err(ForwardOutcome::Failed(admitter.describe_missing_lease())),
        }
    }
    let key = write.request.idempotency_key.as_deref();
    admitter.check_capacity(key, write.request.count_bytes()).map_err(ForwardOutcome::Failed)?;
    admitter.admit_local_write(write).map_err(ForwardOutcome::Failed)
}
