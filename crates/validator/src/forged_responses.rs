//! Applies the adversary's `lie_to_clients` behavior to the HTTP API.

use std::sync::Arc;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use wildgate_adversary::ResponseForger;
use wildgate_api::{BeaconState, Draw, HeightSummary, Problem, Receipt, Status};
use wildgate_payload::parse_request_body;
use wildgate_server::ResponseEditor;
use wildgate_types::limits::MAX_REQUEST_BYTES;
use wildgate_types::{BlsSignature, Position, Round};

use crate::Validator;

pub(crate) struct ForgingEditor(pub ResponseForger);

impl ResponseEditor for ForgingEditor {
    fn edit_status(&self, status: &mut Status) {
        status.committed_height = self.0.forge_height(status.committed_height);
    }

    fn edit_height(&self, summary: &mut HeightSummary) {
        summary.hash = self.0.forge_digest(&summary.hash);
        if let BeaconState::Value { value, .. } = &mut summary.beacon {
            *value = self.0.forge_digest(value);
        }
    }

    fn edit_record(&self, position: Position, _record: &[u8]) -> Option<Vec<u8>> {
        self.0.forge_record(position)
    }

    fn edit_draw(&self, draw: &mut Draw) {
        draw.outcome.iter_mut().for_each(|outcome| self.0.forge_outcome(outcome));
    }

    fn edit_round(&self, _round: Round, group_signature: &mut BlsSignature) {
        self.0.forge_group_signature(group_signature);
    }
}

/// `POST /v1/records`: an honest validator refuses it, and a hostile one confirms records that it discards.
pub(crate) async fn answer_write(
    State(validator): State<Arc<Validator>>,
    body: Body,
) -> Result<Json<Receipt>, Problem> {
    let Some(forger) = validator.forger.lock().clone() else {
        let detail = format!("validator {} does not accept writes; send them to a gateway", validator.index);
        return Err(Problem::new(StatusCode::METHOD_NOT_ALLOWED, detail));
    };
    let body = to_bytes(body, MAX_REQUEST_BYTES).await;
    let body =
        body.map_err(|error| Problem::new(StatusCode::PAYLOAD_TOO_LARGE, format!("request body: {error}")))?;
    let records = parse_request_body(&body).map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error))?;
    let index = &validator.chain_index;
    let (first_position, height) =
        forger.forge_receipt(Position(index.get_record_count()), index.get_committed_height());
    Ok(Json(Receipt { first_position, record_count: records.len() as u32, height }))
}
