//! The `GET` routes that gateways and validators share.

mod draws;
mod heights;
mod proofs;
mod records;
mod rounds;
mod status;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use axum::Router;
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use utoipa::OpenApi;
use wildgate_api::timed_out_views::TIMED_OUT_VIEWS_PATH;

use crate::progress::add_progress_headers;
use crate::reader::ReadState;
use crate::{ChainIndex, LogSource, ReadLimits, build_drand_router};

#[derive(OpenApi)]
#[openapi(paths(
    records::list_records,
    records::stream_records,
    heights::list_heights,
    draws::list_draws,
    draws::get_draw,
    proofs::get_proof,
    status::get_genesis,
    status::get_status,
    status::get_readiness,
    status::get_metrics,
    status::get_openapi,
))]
pub(crate) struct ReadApi;

/// A gateway merges `POST /v1/records` into this router.
pub fn build_read_router(index: Arc<ChainIndex>, source: Arc<dyn LogSource>, limits: ReadLimits) -> Router {
    let progress_layer = from_fn_with_state(index.clone(), add_progress_headers);
    let reader = ReadState::new(index, source, limits);
    let drand_router = build_drand_router(reader.index.get_committee().clone(), Arc::new(reader.clone()));
    Router::new()
        .route("/v1/records", get(records::list_records))
        .route("/v1/records/stream", get(records::stream_records))
        .route("/v1/heights", get(heights::list_heights))
        .route("/v1/draws", get(draws::list_draws))
        .route("/v1/draws/{position}", get(draws::get_draw))
        .route("/v1/proofs/{position}", get(proofs::get_proof))
        .route("/v1/genesis", get(status::get_genesis))
        .route("/v1/status", get(status::get_status))
        .route("/readyz", get(status::get_readiness))
        .route("/metrics", get(status::get_metrics))
        .route("/openapi.json", get(status::get_openapi))
        .route(TIMED_OUT_VIEWS_PATH, get(status::list_timed_out_views))
        .with_state(reader)
        .nest("/drand", drand_router)
        .route_layer(progress_layer)
}
