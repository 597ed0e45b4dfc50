//! The routes through which the control API advances a round or forces a draw. An app's token is not enough.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use wildgate_api::{
    FORCED_DRAWS_PATH, ForcedDrawReceipt, ForcedDrawRequest, Problem, ROUNDS_PATH, RoundReceipt,
};
use wildgate_beacon::MAX_DRAW_COUNT;
use wildgate_client::{MAX_PENDING_OUTCOME_BYTES, SharedReceipt, WriteError};
use wildgate_directives::RECEIPT_TIMEOUT;
use wildgate_http::require_control_token;
use wildgate_payload::MAX_KEY_BYTES;
use wildgate_types::{ForcedOutcome, Height, Round};

use crate::state::Gateway;
use crate::write_table::convert_write_error;

/// Another gateway posts to this path and a round, which `expire_round` has selected there.
pub(crate) const ROUND_CLOSURES_PATH: &str = "/v1/round-closures";

struct TestControls {
    gateway: Arc<Gateway>,
    /// The instructions that wait for their receipts, and so are not yet in the ledger.
    unsaved_instructions: Mutex<Vec<Weak<ForcedOutcome>>>,
}

impl TestControls {
    /// Counts `instruction` toward the size limit while the result lives.
    fn reserve_bytes(&self, instruction: ForcedOutcome) -> Result<Arc<ForcedOutcome>, WriteError> {
        let mut unsaved = self.unsaved_instructions.lock();
        unsaved.retain(|other| other.strong_count() > 0);
        let instruction = Arc::new(instruction);
        let instructions: Vec<_> =
            unsaved.iter().filter_map(Weak::upgrade).chain([instruction.clone()]).collect();
        let mut sizes = BTreeMap::new();
        for forced in &instructions {
            let size = sizes.entry(&forced.key).or_default();
            *size = forced.count_bytes().max(*size);
        }
        let byte_count = self.gateway.chain_index.read_ledger(|ledger| {
            let others =
                ledger.get_pending_outcomes().values().filter(|pending| !sizes.contains_key(&pending.key));
            others.map(ForcedOutcome::count_bytes).chain(sizes.values().copied()).sum()
        });
        if byte_count > MAX_PENDING_OUTCOME_BYTES {
            return Err(WriteError::ForcedOutcomeSize { byte_count });
        }
        unsaved.push(Arc::downgrade(&instruction));
        Ok(instruction)
    }
}

pub(crate) fn build_router(gateway: Arc<Gateway>, control_token: Option<String>) -> Router {
    let Some(control_token) = control_token else { return Router::new() };
    let router = Router::new()
        .route(ROUNDS_PATH, post(advance_round))
        .route(&format!("{ROUND_CLOSURES_PATH}/{{round}}"), post(close_round))
        .route(FORCED_DRAWS_PATH, post(force_draw))
        .with_state(Arc::new(TestControls { gateway, unsaved_instructions: Mutex::default() }));
    require_control_token(router, &control_token)
}

/// The holder of the write lease saves every draw, so a request in its stream precedes the next one. `None` in the holder.
async fn forward_control<T: DeserializeOwned>(
    gateway: &Gateway,
    path: &str,
    body: Bytes,
) -> Result<Option<T>, Problem> {
    let Some(router) = &gateway.writes.router else { return Ok(None) };
    router.forward_control(&gateway.writes, path, body).await
}

async fn wait_for_height(receipt: SharedReceipt) -> Result<Height, Problem> {
    let receipt = tokio::time::timeout(RECEIPT_TIMEOUT, receipt.wait_for_receipt()).await.ok().flatten();
    receipt.map(|receipt| receipt.height).ok_or_else(|| {
        let detail = format!("the request was not committed within {RECEIPT_TIMEOUT:?} and may still be");
        Problem::new(StatusCode::GATEWAY_TIMEOUT, detail)
    })
}

async fn advance_round(State(controls): State<Arc<TestControls>>) -> Result<Json<RoundReceipt>, Problem> {
    let gateway = &controls.gateway;
    if let Some(receipt) = forward_control(gateway, ROUNDS_PATH, Bytes::new()).await? {
        return Ok(Json(receipt));
    }
    gateway.request_faults.get_recorder().record_beacon_use();
    gateway.chain_index.read_readiness().check_ready()?;
    let (round, receipt) = gateway.client.advance_round().map_err(convert_write_error)?;
    let height = wait_for_height(receipt).await?;
    Ok(Json(RoundReceipt { round, height }))
}

async fn close_round(
    State(controls): State<Arc<TestControls>>,
    Path(round): Path<Round>,
) -> Result<Json<()>, Problem> {
    let gateway = &controls.gateway;
    gateway.request_faults.close_round(&gateway.writes, round).await.map(Json)
}

fn parse_instruction(body: &[u8]) -> Result<ForcedOutcome, String> {
    let Json(ForcedDrawRequest { key, outcome }) =
        Json::from_bytes(body).map_err(|rejection| rejection.body_text())?;
    if key.len() > MAX_KEY_BYTES {
        return Err(format!("`key` has {} bytes; expected at most {MAX_KEY_BYTES}", key.len()));
    }
    if !(1..=MAX_DRAW_COUNT as usize).contains(&outcome.len()) {
        return Err(format!("`outcome` has {} values; expected 1 to {MAX_DRAW_COUNT}", outcome.len()));
    }
    Ok(ForcedOutcome { key, outcome, record_index: None })
}

async fn force_draw(
    State(controls): State<Arc<TestControls>>,
    body: Bytes,
) -> Result<Json<ForcedDrawReceipt>, Problem> {
    let instruction =
        parse_instruction(&body).map_err(|detail| Problem::new(StatusCode::BAD_REQUEST, detail))?;
    let gateway = &controls.gateway;
    if let Some(receipt) = forward_control(gateway, FORCED_DRAWS_PATH, body).await? {
        return Ok(Json(receipt));
    }
    gateway.chain_index.read_readiness().check_ready()?;
    let reservation = controls.reserve_bytes(instruction).map_err(convert_write_error)?;
    let ForcedOutcome { key, outcome, .. } = ForcedOutcome::clone(&reservation);
    let receipt = gateway.client.force_draw(key.clone(), outcome).map_err(convert_write_error)?;
    let height = wait_for_height(receipt).await?;
    Ok(Json(ForcedDrawReceipt { key, height }))
}
