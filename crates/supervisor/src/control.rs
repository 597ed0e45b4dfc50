//! The control API and the dashboard. Every route but the schema and the dashboard's static files needs the token.

mod stopped_processes;

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Path, Query, RawQuery, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;
use wildgate_api::{FORCED_DRAWS_PATH, MAX_FORCED_DRAW_BODY_BYTES, Problem};
use wildgate_control::control_client::TRACE_OFFSET_HEADER;
use wildgate_control::descriptor::NetworkDescriptor;
use wildgate_control::fault::{Fault, FaultChange, FaultFields, FaultId, FaultRecord, FaultType};
use wildgate_control::history::CONFIRMATIONS_PATH;
use wildgate_control::plan::FaultPlan;
use wildgate_control::snapshot::{NODE_FILES_PATH, read_node_files};
use wildgate_control::{NetworkState, ProcessState, Timeline, translate_type_names};
use wildgate_node::role::Role;
use wildgate_node::working_directory::expand_working_directory;

use crate::attribution::{list_faults, report_test};
use crate::audit_lease::create_audit_lease_routes;
use crate::dashboard::create_dashboard_routes;
use crate::machines::PLAN_PATH;
use crate::openapi::build_openapi_document;
use crate::registration::REGISTRATION_PATH;
use crate::test_controls::create_test_control_routes;
use crate::trace::{MACHINE_TRACE_PATH, get_machine_trace, get_trace};
use crate::{LifecyclePhase, Supervisor};

const MAX_FAULT_BYTES: usize = 64 << 10;
const MAX_MACHINE_MESSAGE_BYTES: usize = 16 << 20;

pub(crate) type SupervisorExtractor = State<Arc<Supervisor>>;

#[derive(Deserialize)]
struct MajorityQuery {
    /// The request fails unless this machine and its coordinator reach machines with more than half of the validators.
    #[serde(default)]
    majority: bool,
}

#[derive(Clone, Copy, Deserialize)]
struct EndQuery {
    /// Another side of a partition has made this end, so it does not count as a change that can make this side's plan win.
    #[serde(default)]
    repeated: bool,
    /// The same on every machine on which a client repeats one command.
    request_id: Option<u32>,
}

pub(crate) async fn serve_control(supervisor: Arc<Supervisor>, listener: TcpListener) -> Result<()> {
    let network_routes = Router::new()
        .route("/v1/network", get(get_network))
        .route("/v1/findings", get(crate::findings::get_findings))
        .route("/v1/trace", get(get_trace))
        .route("/v1/timeline", get(get_timeline))
        .route("/v1/faults", get(list_faults).post(start_fault).delete(heal_network))
        .route("/v1/faults/{id}", delete(end_fault))
        .route("/v1/tests", post(report_test))
        .merge(create_test_control_routes())
        .merge(create_audit_lease_routes())
        .merge(create_dashboard_routes())
        .route_layer(from_fn_with_state(Arc::clone(&supervisor), forward_to_coordinator));
    let router = create_machine_routes()
        .merge(network_routes)
        .route_layer(from_fn_with_state(Arc::clone(&supervisor), require_token))
        .with_state(Arc::clone(&supervisor))
        .route("/openapi.json", get(async || Json(build_openapi_document())))
        .merge(wildgate_report::create_asset_router());
    // A request has one bearer token, and `require_token` demands the control token.
    let access = wildgate_node::HttpAccess { write_token: None, ..supervisor.addresses.get_http_access() };
    Ok(wildgate_server::serve_http(listener, router, &access).await?)
}

fn create_machine_routes() -> Router<Arc<Supervisor>> {
    let convert_error = |error| create_problem(StatusCode::UNPROCESSABLE_ENTITY, &error);
    let update_plan = async move |State(supervisor): SupervisorExtractor, Json(message)| {
        supervisor.handle_plan_update(message).await.map(Json).map_err(convert_error)
    };
    let register_machine = async move |State(supervisor): SupervisorExtractor, Json(message)| {
        supervisor.handle_registration(&message).await.map(Json).map_err(convert_error)
    };
    let adopt_gateway = async move |State(supervisor): SupervisorExtractor, Json(key_file)| {
        supervisor.adopt_gateway(key_file).await.map(|url| Json(json!({"url": url}))).map_err(convert_error)
    };
    let list_confirmations = async move |State(supervisor): SupervisorExtractor| {
        supervisor.list_confirmations().map(Json).map_err(convert_error)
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
        .route(MACHINE_TRACE_PATH, post(get_machine_trace))
        .route(NODE_FILES_PATH, get(list_node_files))
        .route(PLAN_PATH, post(update_plan))
        .route(REGISTRATION_PATH, post(register_machine))
        .layer(DefaultBodyLimit::max(MAX_MACHINE_MESSAGE_BYTES))
}

fn create_problem(status: StatusCode, error: &anyhow::Error) -> Problem {
    Problem::new(status, expand_working_directory(&format!("{error:#}")))
}

fn create_server_problem(error: anyhow::Error) -> Problem {
    create_problem(StatusCode::INTERNAL_SERVER_ERROR, &error)
}

fn create_minority_problem(result: &str) -> Problem {
    Problem::create_unavailable(format!(
        "{result}: the machines that answer hold at most half of the validators"
    ))
}

async fn require_token(
    State(supervisor): SupervisorExtractor,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    wildgate_server::check_bearer_token(
        &supervisor.get_settings().control_token,
        request.method(),
        request.headers(),
    )?;
    Ok(next.run(request).await)
}

/// A request only moves to a machine of a lower rank, so it cannot loop.
async fn forward_to_coordinator(
    State(supervisor): SupervisorExtractor,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    const TAKEOVER_CHECK_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
    let (parts, body) = request.into_parts();
    let max_bytes =
        if parts.uri.path() == FORCED_DRAWS_PATH { MAX_FORCED_DRAW_BODY_BYTES } else { MAX_FAULT_BYTES };
    let body = axum::body::to_bytes(body, max_bytes).await.map_err(|_| {
        Problem::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("the body is incomplete or exceeds {max_bytes} bytes"),
        )
    })?;
    let get_coordinator = || supervisor.state.lock().links.get_coordinator();
    while let Some(machine) = get_coordinator() {
        let path = parts.uri.path_and_query().map_or("/", |path| path.as_str());
        let forwarded = supervisor
            .http
            .request(parts.method.clone(), supervisor.addresses.get_control_url(machine) + path);
        let forwarded = forwarded.bearer_auth(&supervisor.get_settings().control_token).body(body.clone());
        let wait_for_takeover = async {
            while get_coordinator() == Some(machine) {
                tokio::time::sleep(TAKEOVER_CHECK_INTERVAL).await;
            }
        };
        // A paused coordinator accepts the connection, and would carry out a change whenever it continues.
        let (first_request, change) = if parts.method.is_safe() {
            (forwarded, None)
        } else {
            (supervisor.http.head(supervisor.addresses.get_control_url(machine)), Some(forwarded))
        };
        let result = tokio::select! {
            result = first_request.send() => result,
            () = wait_for_takeover => continue,
        };
        let result = match change.filter(|_| result.is_ok()) {
            Some(change) => change.send().await,
            None => result,
        };
        match result {
            Ok(response) if response.status() == StatusCode::MISDIRECTED_REQUEST => {
                supervisor.state.lock().links.take_over()
            }
            Ok(response) => {
                let names = [header::CONTENT_TYPE, header::HeaderName::from_static(TRACE_OFFSET_HEADER)];
                let get_header = |name| Some((name, response.headers().get(name)?.clone()));
                let headers = names.iter().filter_map(get_header).map(|(name, value)| (name.clone(), value));
                return Ok((
                    response.status(),
                    HeaderMap::from_iter(headers),
                    Body::from_stream(response.bytes_stream()),
                )
                    .into_response());
            }
            // The coordinator never saw the request, so handling it here cannot repeat it.
            Err(error) if error.is_connect() => supervisor.state.lock().links.take_over(),
            Err(error) => {
                return Err(Problem::new(
                    StatusCode::BAD_GATEWAY,
                    format!("the coordinator did not answer: {error}"),
                ));
            }
        }
        supervisor.replicate_plan().await;
        break;
    }
    Ok(next.run(Request::from_parts(parts, body.into())).await)
}

impl Supervisor {
    pub(crate) async fn apply_plan_everywhere(&self) -> Result<()> {
        tokio::join!(self.apply_plan(), self.replicate_plan()).0
    }

    fn find_fault(&self, id: FaultId) -> Option<FaultRecord> {
        self.state.lock().fault_log.iter().rfind(|record| record.id == id).cloned()
    }

    fn describe_change(&self, id: Option<FaultId>) -> FaultChange {
        let get_host = |machine: usize| self.get_settings().placement.hosts[machine].clone();
        let unreachable_machines = self.state.lock().links.list_unconfirmed().map(get_host).collect();
        FaultChange { id, unreachable_machines, ..FaultChange::default() }
    }

    /// Puts the new fault `id` in force, and returns it if its change of disks is still deferred.
    async fn apply_new_fault(self: &Arc<Self>, id: FaultId, fault: &Fault) -> Result<Option<FaultRecord>> {
        let apply_plan = async || {
            if fault.duration.is_some() {
                tokio::join!(self.apply_fault_locally(fault), self.replicate_to_responsive_machines()).0
            } else {
                self.apply_plan_everywhere().await
            }
        };
        let find_deferred = || self.find_fault(id).filter(|record| record.is_disk_change_deferred);
        let was_deferred = find_deferred().is_some();
        apply_plan().await?;
        if was_deferred {
            self.protect_recovery();
            self.apply_fault_locally(fault).await?;
            if find_deferred().is_none() {
                apply_plan().await?;
            }
        }
        Ok(find_deferred())
    }

    fn count_replacements(&self) -> u64 {
        self.state.lock().links.replacement_count
    }

    /// Repeats the idempotent `change` if another plan has replaced this one meanwhile, as at the end of a partition.
    async fn repeat_if_replaced<Change: Future<Output = Result<(), Problem>>>(
        &self,
        change: impl Fn() -> Change,
    ) -> Result<(), Problem> {
        const MAX_ATTEMPT_COUNT: usize = 4;
        let command_time = Instant::now();
        self.refresh_statuses().await;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let replacement_count = self.count_replacements();
            let result = change().await;
            if result.is_ok() {
                self.wait_for_blocked_processes(command_time).await;
            }
            if self.count_replacements() == replacement_count {
                return result;
            }
        }
        Err(Problem::create_unavailable("another machine keeps changing the faults; repeat the request"))
    }

    /// As `change_plan`, for a change that ends faults. The plan stays as it is if the local nodes cannot follow it.
    fn end_faults<T>(&self, query: EndQuery, change: impl FnOnce(&mut FaultPlan) -> T) -> Result<T> {
        let fault_log = self.state.lock().fault_log.clone();
        let plan = self.state.lock().plan.clone();
        let result = self.change_plan(|changed, _| {
            if query.repeated {
                changed.version = plan.version;
            }
            change(changed)
        });
        let state = &mut *self.state.lock();
        if let Err(error) = self.update_directives(state) {
            (state.plan, state.fault_log) = (plan, fault_log);
            return Err(error.context("no fault has ended"));
        }
        Ok(result)
    }
}

async fn get_network(
    State(supervisor): SupervisorExtractor,
    RawQuery(query): RawQuery,
) -> Result<Json<NetworkState>, Problem> {
    if query.as_deref() == Some("catch_up=true") {
        supervisor.start_catch_up().await.map_err(create_server_problem)?;
    }
    Ok(Json(supervisor.get_network_state()))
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
    // A new exchange, since the majority may have adopted a gateway after the last one.
    let has_minority_coordinator = supervisor.state.lock().links.has_minority_coordinator();
    if query.majority && (has_minority_coordinator || !supervisor.replicate_to_majority().await) {
        return Err(create_minority_problem("the gateways may have moved"));
    }
    let state = supervisor.state.lock();
    let descriptor = state.stored_descriptor.clone();
    let mut descriptor = descriptor.ok_or(Problem::create_unavailable("the network is not ready"))?;
    // The file follows the plan later, and not at all on a full disk.
    let get_url =
        |index| supervisor.addresses.get_node_url(Role::Gateway.to_identity(index), &state.plan.lasting);
    descriptor.gateways.iter_mut().for_each(|gateway| gateway.url = get_url(gateway.index));
    descriptor.gateway_url = get_url(0);
    let translate_addresses = || {
        let host = headers.get(header::HOST).context("the request has no Host")?.to_str()?;
        descriptor.translate_addresses(&format!("http://{host}").parse()?)
    };
    translate_addresses().map(Json).map_err(|error| create_problem(StatusCode::BAD_REQUEST, &error))
}

/// An error in a value names its field, and not a column of JSON that a form or an SDK has generated.
fn parse_fault_fields(body: &[u8]) -> Result<FaultFields> {
    let value: Value = serde_json::from_slice(body).context("the body is not valid JSON")?;
    serde_path_to_error::deserialize(value).map_err(|error| anyhow!(translate_type_names(&error.to_string())))
}

async fn start_fault(
    State(supervisor): SupervisorExtractor,
    body: Bytes,
) -> Result<Json<FaultChange>, Problem> {
    let fields =
        parse_fault_fields(&body).map_err(|error| create_problem(StatusCode::BAD_REQUEST, &error))?;
    let fault =
        Fault::try_from(fields).map_err(|error| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error))?;
    let (has_duration, command_time) = (fault.duration.is_some(), Instant::now());
    if has_duration {
        // The timeout of a machine or process that has just stopped must not elapse within the duration.
        supervisor.replicate_to_responsive_machines().await;
        supervisor
            .wait_for_stopped_processes(&fault, command_time)
            .await
            .map_err(|error| create_problem(StatusCode::UNPROCESSABLE_ENTITY, &error))?;
    }
    tokio::join!(supervisor.refresh_statuses(), supervisor.flush_timeline());
    let id = supervisor
        .start_faults(|plan, now| {
            plan.start_requested(&supervisor.get_settings().scenario, fault.clone(), now)
        })
        .await
        .map_err(create_server_problem)?
        .map_err(|error| Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error))?;
    let replacement_count = supervisor.count_replacements();
    let deferred = supervisor.apply_new_fault(id, &fault).await.map_err(|error| {
        // The caller gets no id with which to end the fault.
        supervisor.change_plan(|plan, _| plan.end_fault(id));
        supervisor.spawn_replication();
        create_server_problem(error)
    })?;
    if !has_duration {
        supervisor.wait_for_blocked_processes(command_time).await;
    }
    if supervisor.count_replacements() != replacement_count
        && supervisor.state.lock().plan.list_records().all(|record| record.id != id)
    {
        let detail = format!(
            "fault {id} has ended, because the faults of machines that were cut off have replaced it; repeat the request"
        );
        return Err(Problem::create_unavailable(detail));
    }
    if deferred.as_ref().is_some_and(|record| record.end_unix_ms.is_some()) {
        let detail = format!(
            "fault {id} has ended without changing a disk: it was healed, or the losses that other machines \
             have reported since do not permit it"
        );
        return Err(Problem::new(StatusCode::UNPROCESSABLE_ENTITY, detail));
    }
    Ok(Json(FaultChange {
        is_disk_change_deferred: deferred.is_some(),
        ..supervisor.describe_change(Some(id))
    }))
}

async fn end_fault(
    State(supervisor): SupervisorExtractor,
    Path(id): Path<FaultId>,
    Query(query): Query<EndQuery>,
) -> Result<Json<FaultChange>, Problem> {
    supervisor.repeat_if_replaced(|| end_fault_once(&supervisor, id, query)).await?;
    Ok(Json(supervisor.describe_change(Some(id))))
}

async fn end_fault_once(supervisor: &Supervisor, id: FaultId, query: EndQuery) -> Result<(), Problem> {
    if !supervisor.end_faults(query, |plan| plan.end_fault(id)).map_err(create_server_problem)? {
        // The SDKs take 404 for a fault that has ended.
        if !supervisor.replicate_to_majority().await {
            return Err(create_minority_problem(&format!(
                "fault {id} is unknown here, and may be in force elsewhere"
            )));
        }
        // Only all machines together know every id. This plan outranks that of a minority which has issued `id`.
        supervisor.replicate_plan().await;
        let state = supervisor.state.lock();
        if state.plan.is_known_id(id) || state.links.list_unreachable().next().is_some() {
            return Ok(());
        }
        return Err(Problem::new(StatusCode::NOT_FOUND, format!("no fault has id {id}")));
    }
    let convert_error = |error| create_server_problem(anyhow!("fault {id} has ended, but {error:#}"));
    supervisor.apply_plan_everywhere().await.map_err(convert_error)?;
    if let Some(record) =
        supervisor.find_fault(id).filter(|record| record.fault.get_type() == FaultType::GatewayCrash)
    {
        supervisor
            .wait_for_gateway_starts(|index| record.targets.contains(&index))
            .await
            .map_err(convert_error)?;
    }
    Ok(())
}

async fn heal_network(
    State(supervisor): SupervisorExtractor,
    Query(query): Query<EndQuery>,
) -> Result<Json<FaultChange>, Problem> {
    supervisor.repeat_if_replaced(|| heal_network_once(&supervisor, query)).await?;
    Ok(Json(supervisor.describe_change(None)))
}

async fn heal_network_once(supervisor: &Supervisor, query: EndQuery) -> Result<(), Problem> {
    supervisor
        .end_faults(query, |plan| plan.heal_request(query.request_id))
        .map_err(create_server_problem)?;
    let convert_error = |error| create_server_problem(anyhow!("all faults have ended, but {error:#}"));
    supervisor.apply_plan_everywhere().await.map_err(convert_error)?;
    supervisor.wait_for_gateway_starts(|_| true).await.map_err(convert_error)?;
    if let Some(node) =
        supervisor.get_network_state().list_nodes().find(|node| node.process == ProcessState::Failed)
    {
        let cause = node.failure.as_deref().unwrap_or_default();
        return Err(convert_error(anyhow!("{} {} did not restart: {cause}", node.role, node.index)));
    }
    Ok(())
}

/// Answers once this machine's nodes have exited.
async fn stop_machine(State(supervisor): SupervisorExtractor) -> Json<Value> {
    supervisor.stop_requested.notify_one();
    // The sender lives as long as `supervisor`, so the wait cannot fail.
    let _ = supervisor.phase.subscribe().wait_for(|phase| *phase == LifecyclePhase::Stopped).await;
    Json(json!({}))
}
