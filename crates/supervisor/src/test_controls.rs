//! The routes for on-demand rounds and forced draws. Both are written to the log, which takes a gateway.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use wildgate_api::{
    CONTROL_TOKEN_HEADER, FORCED_DRAWS_PATH, ForcedDrawReceipt, Problem, ROUNDS_PATH, RoundReceipt, Status,
};
use wildgate_control::ProcessState;
use wildgate_types::Height;

use crate::Supervisor;

const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A gateway that is further behind does not answer, or is not ready and catches up before it takes a draw.
const HEIGHT_TIMEOUT: Duration = Duration::from_secs(5);
/// A gateway that is only slower than this loses nothing but its precedence.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn create_test_control_routes() -> Router<Arc<Supervisor>> {
    Router::new().route(ROUNDS_PATH, post(advance_round)).route(FORCED_DRAWS_PATH, post(force_draw))
}

async fn advance_round(State(supervisor): State<Arc<Supervisor>>) -> Result<Json<RoundReceipt>, Problem> {
    let receipt: RoundReceipt = supervisor.post_to_gateway(ROUNDS_PATH, Bytes::new()).await?;
    supervisor.wait_for_gateways(receipt.height).await;
    Ok(Json(receipt))
}

async fn force_draw(
    State(supervisor): State<Arc<Supervisor>>,
    body: Bytes,
) -> Result<Json<ForcedDrawReceipt>, Problem> {
    Ok(Json(supervisor.post_to_gateway(FORCED_DRAWS_PATH, body).await?))
}

impl Supervisor {
    /// A `POST` to a route of a node that requires the control token.
    pub(crate) fn create_node_request(&self, url: String) -> reqwest::RequestBuilder {
        let request = self.http.post(url).header(CONTROL_TOKEN_HEADER, &self.get_settings().control_token);
        let Some(write_token) = self.addresses.get_http_access().write_token else { return request };
        request.bearer_auth(write_token)
    }

    /// The ready ones first.
    fn list_running_gateway_urls(&self) -> Vec<String> {
        let mut gateways = self.get_network_state().gateways;
        gateways.retain(|gateway| gateway.process == ProcessState::Running);
        gateways.sort_by_key(|gateway| !gateway.report.is_ready);
        gateways.into_iter().map(|gateway| gateway.url).collect()
    }

    /// The first one that answers, or else the first one. A stopped process counts as running, and a request that
    /// it has received cannot be repeated through another gateway, since both could be saved.
    async fn select_gateway_url(&self) -> Option<String> {
        let urls = self.list_running_gateway_urls();
        if urls.len() > 1 {
            for url in &urls {
                if self.http.get(format!("{url}/readyz")).timeout(PROBE_TIMEOUT).send().await.is_ok() {
                    return Some(url.clone());
                }
            }
        }
        urls.into_iter().next()
    }

    async fn post_to_gateway<T: DeserializeOwned>(&self, path: &str, body: Bytes) -> Result<T, Problem> {
        let url = self.select_gateway_url().await;
        let url = url.ok_or_else(|| Problem::create_unavailable("no gateway is running"))?;
        let convert_error = |error| {
            Problem::new(
                StatusCode::GATEWAY_TIMEOUT,
                format!("the result is unknown, as the gateway did not answer: {error}"),
            )
        };
        let request = self.create_node_request(url + path).body(body);
        let response = request.send().await.map_err(convert_error)?;
        if response.status().is_success() {
            return response.json().await.map_err(convert_error);
        }
        Err(response.json().await.map_err(convert_error)?)
    }

    /// Makes each gateway's `next_draw_round` follow what was saved at `height`.
    async fn wait_for_gateways(&self, height: Height) {
        let read_status = async |url: &String| {
            self.http.get(format!("{url}/v1/status")).send().await?.json::<Status>().await
        };
        let wait_for_gateway = async |url: String| {
            while read_status(&url).await.is_ok_and(|status| status.committed_height < height) {
                tokio::time::sleep(HEIGHT_POLL_INTERVAL).await;
            }
        };
        let waits = self.list_running_gateway_urls().into_iter().map(|url| wait_for_gateway(url));
        // The write is saved either way.
        let _ = tokio::time::timeout(HEIGHT_TIMEOUT, join_all(waits)).await;
    }
}
