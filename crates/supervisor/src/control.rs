//! The control API and the dashboard. Every route but the schema and the dashboard's static files needs the token.

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Query, RawQuery, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use wildgate_api::Problem;
use wildgate_control::control_client::FAILURE_LOGS_PATH;
use wildgate_control::descriptor::NetworkDescriptor;
use wildgate_control::history::CONFIRMATIONS_PATH;
use wildgate_control::snapshot::{NODE_FILES_PATH, read_node_files};
use wildgate_control::{NetworkState, Timeline};
use wildgate_directives::shared_counters::COUNTERS_PATH;
use wildgate_directory::role::Role;
use wildgate_directory::working_directory::expand_working_directory;

use crate::attribution::{list_faults, report_test};
use crate::audit_lease::create_audit_lease_routes;
use crate::common_history::COMMIT_PATH;
use crate::controller::{create_protocol_routes, forward_to_controller};
use crate::dashboard::create_dashboard_routes;
use crate::failure_logs::list_failure_logs;
use crate::fault_commands::{change_counters, end_fault, heal_network, start_fault};
use crate::gateway_ownership::{ADOPTIONS_PATH, commit_adoption};
use crate::openapi::build_openapi_document;
use crate::test_controls::create_test_control_routes;
use crate::trace::{MACHINE_TRACE_PATH, get_machine_trace, get_trace};
use crate::{LifecyclePhase, Supervisor};

/// `forward_to_controller` checks the majority, so the route itself does nothing.
const MAJORITY_PATH: &str = "/v1/controller/majority";
pub(crate) const MAX_MACHINE_MESSAGE_BYTES: usize = 16 << 20;

pub(crate) type SupervisorExtractor = State<Arc<Supervisor>>;

#[derive(Deserialize)]
struct MajorityQuery {
    /// The request fails unless this machine reaches a controller that has a majority.
    #[serde(default)]
    majority: bool,
}

pub(crate) async fn serve_control(supervisor: Arc<Supervisor>, listener: TcpListener) -> Result<()> {
    let network_routes = Router::new()
        .route("/v1/network", get(get_network))
        .route("/v1/findings", get(crate::findings::get_findings))
        .route("/metrics", get(crate::metrics::get_metrics))
        .route("/v1/trace", get(get_trace))
        .route("/v1/timeline", get(get_timeline))
        .route("/v1/faults", get(list_faults).post(start_fault).delete(heal_network))
        .route("/v1/faults/{id}", delete(end_fault))
        .route("/v1/tests", post(report_test))
        .route(ADOPTIONS_PATH, post(commit_adoption))
        .route(COUNTERS_PATH, post(change_counters))
        .route(MAJORITY_PATH, get(async || Json(())))
        .merge(create_test_control_routes())
        .merge(create_audit_lease_routes())
        .merge(create_dashboard_routes())
        .route_layer(from_fn_with_state(Arc::clone(&supervisor), forward_to_controller));
    let router = create_machine_routes()
        .merge(network_routes)
        .route_layer(from_fn_with_state(Arc::clone(&supervisor), require_token))
        .with_state(Arc::clone(&supervisor))
        .route("/openapi.json", get(async || Json(build_openapi_document())))
        .merge(wildgate_report::create_asset_router());
    // A request has one bearer token, and `require_token` demands the control token.
    let access = wildgate_node::HttpAccess { write_token: None, ..supervisor.addresses.get_http_access() };
    Ok(wildgate_http::serve_http(listener, router, &access).await?)
}

fn create_machine_routes() -> Router<Arc<Supervisor>> {
    let convert_error = |error| create_problem(StatusCode::UNPROCESSABLE_ENTITY, &error);
    let adopt_gateway = async move |State(supervisor): SupervisorExtractor, Json(key_file)| {
        supervisor.adopt_gateway(key_file).await.map(|url| Json(json!({"url": url}))).map_err(convert_error)
    };
    let list_confirmations = async move |State(supervisor): SupervisorExtractor| {
        supervisor.list_confirmations().map(Json).map_err(convert_error)
    };
    let get_log_evidence = async move |State(supervisor): SupervisorExtractor, Query(query)| {
        supervisor.read_log_evidence(query).await.map(Json).map_err(convert_error)
    };
    let get_commit = async move |State(supervisor): SupervisorExtractor, Query(query)| {
        Json(supervisor.answer_commit_query(query).await)
    };
    let list_drawn_rounds = async move |State(supervisor): SupervisorExtractor| {
        Json(supervisor.state.lock().history.drawn_rounds.clone())
    };
    let list_node_files = async move |State(supervisor): SupervisorExtractor| {
        read_node_files(&supervisor.environment.data_dir, supervisor.get_settings())
            .map(Json)
            .map_err(convert_error)
    };
    Router::new()
        .route("/v1/descriptor", get(get_descriptor))
        .route("/v1/machine", delete(stop_machine))
        .route("/v1/machine/gateways", post(adopt_gateway))
        .route(CONFIRMATIONS_PATH, get(list_confirmations))
        .route(crate::restored_machine::LOG_EVIDENCE_PATH, get(get_log_evidence))
        .route(COMMIT_PATH, get(get_commit))
        .route(crate::legacy_leaks::DRAWN_ROUNDS_PATH, get(list_drawn_rounds))
        .route(MACHINE_TRACE_PATH, post(get_machine_trace))
        .route(FAILURE_LOGS_PATH, get(list_failure_logs))
        .route(NODE_FILES_PATH, get(list_node_files))
        .merge(create_protocol_routes())
        .layer(DefaultBodyLimit::max(MAX_MACHINE_MESSAGE_BYTES))
}

pub(crate) fn create_problem(status: StatusCode, error: &anyhow::Error) -> Problem {
    Problem::new(status, expand_working_directory(&format!("{error:#}")))
}

pub(crate) fn create_server_problem(error: anyhow::Error) -> Problem {
    create_problem(StatusCode::INTERNAL_SERVER_ERROR, &error)
}

async fn require_token(
    State(supervisor): SupervisorExtractor,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    wildgate_http::check_bearer_token(
        &supervisor.get_settings().control_token,
        request.method(),
        request.headers(),
    )?;
    Ok(next.run(request).await)
}

impl Supervisor {
    pub(crate) async fn check_majority(&self) -> Result<(), Problem> {
        self.call_controller::<()>(&Method::GET, MAJORITY_PATH, &Bytes::new()).await.map(drop)
    }
}

async fn get_network(
    State(supervisor): SupervisorExtractor,
    RawQuery(query): RawQuery,
) -> Result<Json<NetworkState>, Problem> {
    if query.as_deref() == Some("catch_up=true") {
        supervisor.start_catch_up().await.map_err(create_server_problem)?;
    }
    Ok(Json(supervisor.read_network_state()))
}

async fn get_timeline(State(supervisor): SupervisorExtractor) -> Json<Timeline> {
    if let Some(sampler) = supervisor.sampler.get() {
        supervisor.update_timeline();
        let _ = sampler.spawn_poll().await;
    }
    Json(supervisor.get_timeline())
}

async fn get_descriptor(
    State(supervisor): SupervisorExtractor,
    Query(query): Query<MajorityQuery>,
    headers: HeaderMap,
) -> Result<Json<NetworkDescriptor>, Problem> {
    if query.majority {
        supervisor.check_majority().await?;
    }
    let state = supervisor.state.lock();
    let descriptor = state.stored_descriptor.clone();
    let mut descriptor = descriptor.ok_or(Problem::create_unavailable("the network is not ready"))?;
    // The file follows the plan later, and not at all on a full disk.
    let gateways = supervisor.addresses.settings.scenario.list_identities(Role::Gateway);
    descriptor.set_gateway_urls(
        gateways.map(|identity| supervisor.addresses.get_node_url(identity, &state.plan.lasting)),
    );
    let translate_addresses = || {
        let host = headers.get(header::HOST).context("the request has no Host")?.to_str()?;
        descriptor.translate_addresses(&format!("http://{host}").parse()?)
    };
    translate_addresses().map(Json).map_err(|error| create_problem(StatusCode::BAD_REQUEST, &error))
}

/// Answers once this machine's nodes have exited.
async fn stop_machine(State(supervisor): SupervisorExtractor) -> Json<Value> {
    supervisor.stop_requested.notify_one();
    // The sender lives as long as `supervisor`, so the wait cannot fail.
    let _ = supervisor.phase.subscribe().wait_for(|phase| *phase == LifecyclePhase::Stopped).await;
    Json(json!({}))
}
