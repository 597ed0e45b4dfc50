//! Routes that describe the node and its network.

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use wildgate_api::{Problem, Status};
use wildgate_directory::disk_space::{measure_directory, read_free_bytes};
use wildgate_http::build_metrics_response;
use wildgate_node::get_unix_time_ms;

use crate::build_openapi_document;
use crate::progress::check_progress;
use crate::reader::ReadState;
use crate::scheduler::ReadSize;

fn read_status(reader: &ReadState) -> Status {
    let ready = reader.index.read_readiness().get_cause().is_none();
    let taken_round = reader.source.get_taken_round();
    let retention = reader.index.read_retained().retention;
    let (committee, state) = (reader.index.get_committee(), reader.index.read_state());
    Status {
        network_id: committee.get_network_id(),
        ready,
        committed_height: state.get_committed_height(),
        record_count: state.get_record_count(),
        view: state.view,
        leader: state.leader,
        next_draw_round: state.ledger.find_next_draw_round(get_unix_time_ms(), taken_round),
        beacon_period_s: committee.get_parameters().beacon_period_s,
        first_position: retention.retry_window_s.map(|_| retention.first_position),
        retry_window_s: retention.retry_window_s,
    }
}

/// Reads the node's progress.
///
/// A node that has not caught up answers 503. `ready` is false if a gateway answers reads but refuses writes.
#[utoipa::path(get, path = "/v1/status", tag = "node", responses(
    (status = 200, description = "The current state", body = Status),
))]
pub(super) async fn get_status(State(reader): State<ReadState>) -> Result<Json<Status>, Problem> {
    reader.check_readable()?;
    let mut status = read_status(&reader);
    if let Some(editor) = reader.source.get_editor() {
        editor.edit_status(&mut status);
    }
    Ok(Json(status))
}

/// Reads the network's public keys and parameters.
#[utoipa::path(get, path = "/v1/genesis", tag = "chain", responses(
    (status = 200, description = "The document whose hash is the network id", body = Object),
))]
pub(super) async fn get_genesis(State(reader): State<ReadState>) -> Result<Response, Problem> {
    let read = async |reader: ReadState| reader.encode_response(reader.index.get_committee().get_genesis());
    reader.schedule_read(ReadSize::Small, read).await
}

/// Checks whether the node is ready.
///
/// A 503 says what the node is waiting for. A node that has seen no commit for 40 s is not ready either, although it
/// still answers reads and queues writes.
#[utoipa::path(get, path = "/readyz", tag = "node", responses(
    (status = 200, description = "The node is ready", body = Status),
))]
pub(super) async fn get_readiness(State(reader): State<ReadState>) -> Result<Json<Status>, Problem> {
    reader.index.read_readiness().check_ready()?;
    check_progress(&reader.index)?;
    get_status(State(reader)).await
}

/// Reads the node's metrics.
///
/// They include `wildgate_responses_total{name="STATUS"}`, the size of the node's directory as
/// `wildgate_disk_used_bytes`, and `wildgate_disk_free_bytes`. A gateway also has the histogram
/// `wildgate_write_latency_seconds`.
#[utoipa::path(get, path = "/metrics", tag = "node", responses(
    (status = 200, description = "Prometheus text", content_type = "text/plain", body = String),
))]
pub(super) async fn get_metrics(State(reader): State<ReadState>) -> Result<Response, Problem> {
    let status = read_status(&reader);
    let mut gauges = vec![
        ("ready", status.ready.into()),
        ("committed_height", status.committed_height.0),
        ("committed_records", status.record_count),
        ("view_epoch", status.view.epoch.0),
        ("view_attempt", status.view.attempt.into()),
    ];
    gauges.extend(reader.source.list_gauges());
    if let Some(directory) = reader.source.get_directory() {
        let measure = move || (measure_directory(&directory), read_free_bytes(&directory));
        let (used_bytes, free_bytes) =
            tokio::task::spawn_blocking(measure).await.map_err(Problem::create_unavailable)?;
        gauges.push(("disk_used_bytes", used_bytes));
        gauges.extend(free_bytes.map(|bytes| ("disk_free_bytes", bytes)));
    }
    build_metrics_response(&gauges, reader.source.list_counters(), reader.source.get_write_latency())
}

pub(super) async fn list_timed_out_views(State(reader): State<ReadState>) -> Result<Response, Problem> {
    let read = async |reader: ReadState| {
        let entries = reader.index.read_state().view_history.list_entries();
        reader.encode_response(&entries)
    };
    reader.schedule_read(ReadSize::Small, read).await
}

/// Reads this document.
#[utoipa::path(get, path = "/openapi.json", tag = "node", responses(
    (status = 200, description = "The OpenAPI document", body = Object),
))]
pub(super) async fn get_openapi(State(reader): State<ReadState>) -> Result<Response, Problem> {
    reader
        .schedule_read(ReadSize::Small, async |reader| reader.encode_response(&build_openapi_document()))
        .await
}
