//! The holder's routes for the other gateways, and their messages.
//!
//! A forwarded write goes straight to the admission. Request faults and the trace belong to the gateway that the app called.
//! The holder only passes on the rounds that a fault has selected, because no other gateway can keep them open meanwhile,
//! and the windows of its retries.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::{self, FuturesUnordered};
use serde::{Deserialize, Serialize};
use wildgate_api::Problem;
use wildgate_client::{LeaseState, RoundHold};
use wildgate_http::require_control_token;
use wildgate_payload::Record;
use wildgate_types::limits::MAX_REQUEST_BYTES;
use wildgate_types::{Height, ProducerId};

use super::FaultWindow;
use crate::admission::{ParsedWrite, WriteAdmitter};
use crate::attempt_age::AttemptAge;
use crate::identity::{RequestIdentity, ShortHash};
use crate::large_parse::{MAX_INLINE_PARSE_BYTES, run_large_parse};
use crate::request_faults::{OperatorClient, SelectedRounds};
use crate::write_table::{Admission, KeyState, SavedWrite};

pub(super) const STATUS_PATH: &str = "/internal/lease";
/// Takes the sender's `ProducerId` and then each `ForwardedWrite`, in Borsh. The response has one JSON line per outcome,
/// `[INDEX, ForwardOutcome]`, as soon as it is known.
pub(super) const WRITES_PATH: &str = "/internal/writes";
/// A batch takes further writes while it is smaller.
pub(super) const TARGET_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct HolderStatus {
    pub holds_lease: bool,
    pub is_ready: bool,
    pub height: Height,
}

/// `Text` is that of a record.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum ForwardedWrite<Text> {
    Save {
        idempotency_key: Option<String>,
        records: Vec<Text>,
        allow_late: bool,
        age: AttemptAge,
        /// Whether `ForwardOutcome::Queued` precedes the result.
        reports_queuing: bool,
        selected_rounds: Vec<SelectedRounds>,
    },
    /// Answers a retry. A new key gets `refusal`, which is a `Problem` in JSON.
    RetryOnly { idempotency_key: String, records_hash: ShortHash, age: AttemptAge, refusal: String },
    /// It waits for no commit.
    LookUp(RequestIdentity),
    /// For `FaultWindows::insert_window`.
    OpenWindow(ShortHash, FaultWindow),
}

#[derive(Serialize, Deserialize)]
pub(super) enum ForwardOutcome {
    Queued,
    Decided(Result<SavedWrite, Problem>),
    /// A 503 of a gateway that does not serve the lease, which decides nothing.
    Unavailable(Problem),
    Found(KeyState, Vec<FaultWindow>),
    WindowOpened,
}

enum HolderTask {
    Admit { write: ParsedWrite, reports_queuing: bool },
    LookUp(RequestIdentity, ProducerId),
    OpenWindow(ShortHash, ProducerId, FaultWindow),
}

pub(crate) fn build_router(
    admitter: Arc<WriteAdmitter>,
    operators: Arc<OperatorClient>,
    control_token: Option<&str>,
) -> Router {
    let Some(control_token) = control_token else { return Router::new() };
    let router = Router::new()
        .route(STATUS_PATH, get(get_holder_status))
        .route(WRITES_PATH, post(post_writes).layer(DefaultBodyLimit::max(2 * MAX_REQUEST_BYTES)))
        .layer(Extension(operators))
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

async fn post_writes(
    State(admitter): State<Arc<WriteAdmitter>>,
    Extension(operators): Extension<Arc<OperatorClient>>,
    body: Bytes,
) -> Result<Body, Problem> {
    let writes = if body.len() <= MAX_INLINE_PARSE_BYTES {
        parse_batch(&body)?
    } else {
        run_large_parse(body.len(), move || parse_batch(&body)).await.0?
    };
    let (mut immediate_outcomes, results) = (Vec::new(), FuturesUnordered::new());
    for (index, task) in writes.into_iter().enumerate() {
        let outcome = match task {
            HolderTask::LookUp(identity, origin) => look_up_key(&admitter, identity, origin).map(|state| {
                Some(ForwardOutcome::Found(
                    state,
                    admitter.router.iter().flat_map(|router| router.list_windows(identity, origin)).collect(),
                ))
            }),
            HolderTask::OpenWindow(hash, origin, window) => {
                if let Some(router) = &admitter.router {
                    router.fault_windows.lock().insert_window(hash, origin, window);
                }
                Ok(Some(ForwardOutcome::WindowOpened))
            }
            HolderTask::Admit { write, reports_queuing } => {
                let (round_hold, selected_rounds) =
                    (admitter.hold_selected_rounds(&write), write.selected_rounds.clone());
                admit_write(&admitter, write).map(|admission| {
                    let is_queued = matches!(admission, Admission::New(_) | Admission::Pending(_));
                    // A task of its own, because the connection may close before the operators have answered.
                    let task = round_hold
                        .filter(|_| is_queued)
                        .map(|hold| tokio::spawn(withhold_rounds(operators.clone(), selected_rounds, hold)));
                    let admitter = admitter.clone();
                    results.push(async move {
                        // After the result, `delay_receipt` replaces this selection at the operators.
                        OptionFuture::from(task).await;
                        (index, convert_result(&admitter, admission.wait_for_commit().await))
                    });
                    (reports_queuing && is_queued).then_some(ForwardOutcome::Queued)
                })
            }
        };
        let outcome = outcome.unwrap_or_else(|problem| Some(convert_result(&admitter, Err(problem))));
        immediate_outcomes.extend(outcome.map(|outcome| (index, outcome)));
    }
    let chunk_size = (immediate_outcomes.len() + results.len()).max(1);
    let outcomes = stream::iter(immediate_outcomes).chain(results);
    Ok(Body::from_stream(outcomes.ready_chunks(chunk_size).map(|outcomes| {
        let mut lines = Vec::new();
        for outcome in outcomes {
            serde_json::to_writer(&mut lines, &outcome)?;
            lines.push(b'\n');
        }
        serde_json::Result::Ok(lines)
    })))
}

async fn withhold_rounds(
    operators: Arc<OperatorClient>,
    selected_rounds: Vec<SelectedRounds>,
    hold: RoundHold,
) {
    for rounds in selected_rounds {
        operators.send_rounds(rounds, None).await;
    }
    drop(hold);
}

fn convert_result(admitter: &WriteAdmitter, result: Result<SavedWrite, Problem>) -> ForwardOutcome {
    let serves_lease =
        || admitter.has_complete_index() && admitter.chain_index.read_readiness().check_ready().is_ok();
    match result {
        Err(problem) if problem.status == 503 && !serves_lease() => ForwardOutcome::Unavailable(problem),
        result => ForwardOutcome::Decided(result),
    }
}

fn parse_batch(mut body: &[u8]) -> Result<Vec<HolderTask>, Problem> {
    let mut parse_tasks = || {
        let (origin, mut tasks) = (BorshDeserialize::deserialize(&mut body)?, Vec::new());
        while !body.is_empty() {
            tasks.push(parse_write(BorshDeserialize::deserialize(&mut body)?, origin)?);
        }
        anyhow::Ok(tasks)
    };
    parse_tasks()
        .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, format!("invalid forwarded write: {error}")))
}

fn parse_write(write: ForwardedWrite<Vec<u8>>, origin: ProducerId) -> anyhow::Result<HolderTask> {
    Ok(match write {
        ForwardedWrite::Save {
            idempotency_key,
            records,
            allow_late,
            age,
            reports_queuing,
            selected_rounds,
        } => {
            let records = records.iter().map(|text| Record::parse_json(text)).collect::<Result<_, _>>()?;
            let key_hash = idempotency_key.as_deref().map(ShortHash::hash_key);
            let write = ParsedWrite::new(idempotency_key, key_hash, records, allow_late, origin);
            HolderTask::Admit { write: ParsedWrite { age, selected_rounds, ..write }, reports_queuing }
        }
        ForwardedWrite::RetryOnly { idempotency_key, records_hash, age, refusal } => {
            let refusal = serde_json::from_str(&refusal)?;
            let write = ParsedWrite::from_refusal(idempotency_key, records_hash, refusal, origin);
            HolderTask::Admit { write: ParsedWrite { age, ..write }, reports_queuing: false }
        }
        ForwardedWrite::LookUp(identity) => HolderTask::LookUp(identity, origin),
        ForwardedWrite::OpenWindow(hash, window) => HolderTask::OpenWindow(hash, origin, window),
    })
}

fn look_up_key(
    admitter: &WriteAdmitter,
    identity: RequestIdentity,
    origin: ProducerId,
) -> Result<KeyState, Problem> {
    let has_index = admitter.has_complete_index();
    match admitter.table.get_key_state(identity, origin)? {
        KeyState::New if !has_index => Err(admitter.describe_missing_lease()),
        state => Ok(state),
    }
}

fn admit_write(admitter: &WriteAdmitter, write: ParsedWrite) -> Result<Admission, Problem> {
    if write.refusal.is_none() {
        admitter.check_capacity(write.request.idempotency_key.as_deref(), write.request.count_bytes())?;
    }
    admitter.admit_local_write(write)
}
