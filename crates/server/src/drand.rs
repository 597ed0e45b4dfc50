//! drand's v1 routes, as served by operators and, under `/drand`, from a committed log.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use futures::future::BoxFuture;
use utoipa::OpenApi;
use wildgate_api::{Problem, schema};
use wildgate_beacon::{ChainInfo, DrandHealth, DrandRound, get_current_round, get_period_ms};
use wildgate_node::get_unix_time_ms;
use wildgate_types::{BlsSignature, Committee, Round};

use crate::query::parse_integer;

/// `drand-client` gives up on a round that is slightly late, so its request is held open this long.
const MAX_HOLD_PERIOD_COUNT: u64 = 2;

pub trait RoundSource: Send + Sync + 'static {
    /// The group signature of `round`, if it is published.
    fn get_signature(&self, round: Round) -> Option<BlsSignature>;

    /// The highest published round.
    fn get_latest_round(&self) -> Option<Round>;

    /// Whether `wait_for_round` obtains a round that fell due long ago, so that its request is held too.
    fn can_compute_old_rounds(&self) -> bool {
        false
    }

    /// Completes once `round` is published. The caller applies a timeout.
    fn wait_for_round(&self, round: Round) -> BoxFuture<'_, ()>;
}

#[derive(Clone)]
struct DrandState {
    committee: Arc<Committee>,
    source: Arc<dyn RoundSource>,
}

impl DrandState {
    fn get_due_round(&self) -> Round {
        get_current_round(self.committee.get_parameters(), get_unix_time_ms())
    }

    /// Round 0 names the latest round, as in drand.
    async fn read_round(&self, round: Round) -> Result<Json<DrandRound>, Problem> {
        let round =
            if round == Round(0) { self.source.get_latest_round().unwrap_or(Round(1)) } else { round };
        let due_round = self.get_due_round();
        if round.0.abs_diff(due_round.0) <= 1 || (round < due_round && self.source.can_compute_old_rounds()) {
            let hold_ms = MAX_HOLD_PERIOD_COUNT * get_period_ms(self.committee.get_parameters());
            let _ =
                tokio::time::timeout(Duration::from_millis(hold_ms), self.source.wait_for_round(round)).await;
        }
        let signature = self.source.get_signature(round).ok_or_else(|| {
            let detail = format!("round {round} is not published; round {} is due", self.get_due_round());
            Problem::new(StatusCode::NOT_FOUND, detail)
        })?;
        Ok(Json(DrandRound::new(round, signature)))
    }
}

#[derive(OpenApi)]
#[openapi(paths(get_drand_info, get_latest_drand_round, get_drand_round, get_drand_health))]
pub(crate) struct DrandApi;

pub fn build_drand_router(committee: Arc<Committee>, source: Arc<dyn RoundSource>) -> Router {
    Router::new()
        .route("/info", get(get_drand_info))
        .route("/public/latest", get(get_latest_drand_round))
        .route("/public/{round}", get(get_drand_round))
        .route("/health", get(get_drand_health))
        .with_state(DrandState { committee, source })
}

/// Reads the beacon's public key and period.
#[utoipa::path(get, path = "/info", tag = "drand", responses(
    (status = 200, description = "drand's chain info", body = Object),
))]
async fn get_drand_info(State(state): State<DrandState>) -> Json<ChainInfo> {
    Json(ChainInfo::new(&state.committee))
}

/// Reads the latest round.
#[utoipa::path(get, path = "/public/latest", tag = "drand", responses(
    (status = 200, description = "The round", body = schema::DrandRound),
    (status = 404, response = schema::ProblemResponse),
))]
async fn get_latest_drand_round(State(state): State<DrandState>) -> Result<Json<DrandRound>, Problem> {
    state.read_round(Round(0)).await
}

/// Reads a round.
///
/// A request for the current or the next round waits up to two periods for it.
#[utoipa::path(get, path = "/public/{round}", tag = "drand", params(("round" = u64, Path)), responses(
    (status = 200, description = "The round", body = schema::DrandRound),
    (status = 404, response = schema::ProblemResponse),
))]
async fn get_drand_round(
    State(state): State<DrandState>,
    Path(round): Path<String>,
) -> Result<Json<DrandRound>, Problem> {
    state.read_round(Round(parse_integer("round", &round)?)).await
}

/// Checks whether the latest round is recent.
#[utoipa::path(get, path = "/health", tag = "drand", responses(
    (status = 200, description = "The latest round is at most one period late", body = Object),
))]
async fn get_drand_health(State(state): State<DrandState>) -> Result<Json<DrandHealth>, Problem> {
    let current = state.source.get_latest_round().unwrap_or_default();
    let health @ DrandHealth { expected, .. } = DrandHealth { current, expected: state.get_due_round() };
    if !health.is_healthy() {
        return Err(Problem::create_unavailable(format!(
            "the latest round is {current}; round {expected} is due"
        )));
    }
    Ok(Json(health))
}
