//! drand's v1 routes, as served by operators and, under `/drand`, from a committed log.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse as _, Response};
use axum::routing::get;
use axum::{Json, Router};
use futures::future::BoxFuture;
use tokio::time::timeout;
use utoipa::OpenApi;
use wildgate_api::{Problem, schema};
use wildgate_beacon::{ChainInfo, DrandHealth, DrandRound, get_period_ms};
use wildgate_types::{BlsSignature, Committee, Digest, Round};

use crate::query::parse_integer;

/// `drand-client` gives up on a round that is slightly late, so its request is held open this long.
const MAX_HOLD_PERIOD_COUNT: u64 = 2;

pub trait RoundSource: Send + Sync + 'static {
    /// The group signature of `round`, if it is published.
    fn get_signature(&self, round: Round) -> Option<BlsSignature>;

    /// The highest published round.
    fn get_latest_round(&self) -> Option<Round>;

    /// The highest round that should be published by now.
    fn get_due_round(&self) -> Round;

    /// Fails while the source's rounds may be stale.
    fn check_readable(&self) -> Result<(), Problem> {
        Ok(())
    }

    /// Whether a failed `fetch_past_round` of `round`, which is below the latest one, may succeed when it is repeated.
    fn can_obtain_round(&self, round: Round) -> bool;

    /// Obtains an unpublished round that is or will be at most the latest one. The caller applies a timeout.
    fn fetch_past_round(&self, round: Round) -> BoxFuture<'_, Option<BlsSignature>> {
        Box::pin(async move {
            self.wait_for_round(round).await;
            self.get_signature(round)
        })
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
    async fn obtain_signature(&self, round: Round, latest_round: Option<Round>) -> Option<BlsSignature> {
        let hold_ms = MAX_HOLD_PERIOD_COUNT * get_period_ms(self.committee.get_parameters());
        let hold = Duration::from_millis(hold_ms);
        if Some(round) < latest_round || round <= self.source.get_due_round().get_next() {
            timeout(hold, self.source.fetch_past_round(round)).await.ok()?
        } else {
            None
        }
    }

    /// Round 0 names the latest round, as in drand.
    async fn read_round(&self, round: Round) -> Result<Json<DrandRound>, Problem> {
        self.source.check_readable()?;
        let latest_round = self.source.get_latest_round();
        let awaits_first_round = round == Round(0) && latest_round.is_none();
        let mut round = if round == Round(0) { latest_round.unwrap_or(Round(1)) } else { round };
        let mut signature = match self.source.get_signature(round) {
            Some(signature) => Some(signature),
            None => self.obtain_signature(round, latest_round).await,
        };
        // The first published round need not be round 1.
        if awaits_first_round && let Some(latest_round) = self.source.get_latest_round() {
            (round, signature) = (latest_round, self.source.get_signature(latest_round));
        }
        self.source.check_readable()?;
        let signature = signature.ok_or_else(|| {
            if Some(round) < self.source.get_latest_round() && self.source.can_obtain_round(round) {
                return Problem::create_unavailable(format!(
                    "the operators have not supplied past round {round} in time"
                ));
            }
            let detail =
                format!("round {round} is not published; round {} is due", self.source.get_due_round());
            Problem::new(StatusCode::NOT_FOUND, detail)
        })?;
        Ok(Json(DrandRound::new(round, signature)))
    }
}

#[derive(OpenApi)]
#[openapi(paths(
    list_drand_chains,
    get_drand_info,
    get_latest_drand_round,
    get_drand_round,
    get_drand_health
))]
pub(crate) struct DrandApi;

/// Every route but `/chains` is also served under the chain hash.
pub fn build_drand_router(committee: Arc<Committee>, source: Arc<dyn RoundSource>) -> Router {
    let chain_hash = ChainInfo::new(&committee).hash;
    let chain_routes = Router::new()
        .route("/info", get(get_drand_info))
        .route("/public/latest", get(get_latest_drand_round))
        .route("/public/{round}", get(get_drand_round))
        .route("/health", get(get_drand_health));
    Router::new()
        .route("/chains", get(list_drand_chains))
        .nest(&format!("/{chain_hash}"), chain_routes.clone())
        .merge(chain_routes)
        .with_state(DrandState { committee, source })
}

/// Lists the one chain hash. The other drand routes are also served with it as a prefix: `{chain_hash}/info`.
///
/// The routes under `/drand` are drand's v1 API. They are also served under `/drand/{chain_hash}`, as drand's
/// Go client and tlock request them. Operators serve them without the prefix `/drand`, each with its own
/// faults.
#[utoipa::path(get, path = "/chains", tag = "drand", responses(
    (status = 200, description = "The chain hashes", body = Vec<String>),
))]
async fn list_drand_chains(State(state): State<DrandState>) -> Json<[Digest; 1]> {
    Json([ChainInfo::new(&state.committee).hash])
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
    (status = 200, description = "The round", body = schema::DrandRoundSchema),
    (status = 404, response = schema::ProblemResponse),
))]
async fn get_latest_drand_round(State(state): State<DrandState>) -> Result<Json<DrandRound>, Problem> {
    state.read_round(Round(0)).await
}

/// Reads a round.
///
/// A request for a round up to the next one waits up to two periods for it.
///
/// A new round appears `beacon_lag` heights after its entry in the log, and is never false. An older round
/// may never have been committed, as after an outage. A gateway then fetches it from the operators and
/// verifies it, or answers 503 if they do not supply it in time. A validator answers 404.
#[utoipa::path(get, path = "/public/{round}", tag = "drand", params(("round" = u64, Path)), responses(
    (status = 200, description = "The round", body = schema::DrandRoundSchema),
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
async fn get_drand_health(State(state): State<DrandState>) -> Result<Response, Problem> {
    state.source.check_readable()?;
    let current = state.source.get_latest_round().unwrap_or_default();
    let health @ DrandHealth { expected, .. } =
        DrandHealth { current, expected: state.source.get_due_round() };
    if health.is_healthy() {
        return Ok(Json(health).into_response());
    }
    let problem =
        Problem::create_unavailable(format!("the latest round is {current}; round {expected} is due"));
    let mut body = serde_json::json!(problem);
    (body["current"], body["expected"]) = (current.0.into(), expected.0.into());
    Ok(problem.into_response().map(|_| body.to_string().into()))
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;

    use wildgate_types::{ByteArray, Parameters, generate_genesis};

    use super::*;

    /// Publishes round 8 first, while a request waits, and then supplies the skipped rounds too.
    #[derive(Default)]
    struct SkippingSource(OnceLock<Round>);

    impl RoundSource for SkippingSource {
        fn get_signature(&self, round: Round) -> Option<BlsSignature> {
            (Some(round) <= self.get_latest_round()).then_some(ByteArray([round.0 as u8; 48]))
        }

        fn get_latest_round(&self) -> Option<Round> {
            self.0.get().copied()
        }

        fn get_due_round(&self) -> Round {
            Round(8)
        }

        fn can_obtain_round(&self, _: Round) -> bool {
            true
        }

        fn wait_for_round(&self, _: Round) -> BoxFuture<'_, ()> {
            Box::pin(async { self.0.set(Round(8)).unwrap() })
        }
    }

    #[tokio::test]
    async fn request_that_waits_for_the_first_round_gets_the_latest_or_its_own() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let committee = Arc::new(Committee::new(genesis).unwrap());
        for (requested_round, expected_round) in [(Round(0), Round(8)), (Round(1), Round(1))] {
            let state =
                DrandState { committee: committee.clone(), source: Arc::new(SkippingSource::default()) };
            let Json(response) = state.read_round(requested_round).await.unwrap();
            let expected =
                DrandRound::new(expected_round, state.source.get_signature(expected_round).unwrap());
            assert_eq!(serde_json::json!(response), serde_json::json!(expected));
        }
    }
}
