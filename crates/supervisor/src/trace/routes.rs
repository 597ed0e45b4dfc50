//! The routes that serve the trace: to users as JSON lines, and to the coordinator in binary pages.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use wildgate_api::Problem;
use wildgate_control::control_client::TRACE_OFFSET_HEADER;
use wildgate_trace::{Entry, Event, Header, Node, decode_entries};

use super::machine::PageQuery;
use crate::control::SupervisorExtractor;

pub(crate) const MACHINE_TRACE_PATH: &str = "/v1/machine/trace";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TraceQuery {
    offset: Option<u64>,
}

pub(crate) async fn get_machine_trace(
    State(supervisor): SupervisorExtractor,
    Json(query): Json<PageQuery>,
) -> Vec<u8> {
    supervisor.environment.trace.read_page(&query).encode_compressed()
}

/// A page starts with a header if it is the first, or follows deleted entries. It is empty only at the trace's end.
pub(crate) async fn get_trace(
    State(supervisor): SupervisorExtractor,
    query: Result<Query<TraceQuery>, QueryRejection>,
) -> Result<Response, Problem> {
    let Query(TraceQuery { offset }) =
        query.map_err(|rejection| Problem::new(StatusCode::BAD_REQUEST, rejection.body_text()))?;
    supervisor.collect_trace().await;
    let scenario = &supervisor.get_settings().scenario;
    let header = scenario.findings.create_header(scenario.get_fault_limit());
    let collected = supervisor.trace.collected.clone();
    let read_page = move || {
        let collected = collected.lock();
        let (start_offset, clock_offset_ms) = (offset.unwrap_or_default(), collected.clock_offset_ms);
        let is_truncated = start_offset < collected.store.get_first_offset();
        let (bytes, next_offset) = collected.store.read_bytes(start_offset).map_err(|error| {
            Problem::new(StatusCode::INTERNAL_SERVER_ERROR, format!("cannot read logs/trace: {error}"))
        })?;
        drop(collected);
        let header = (offset.is_none() || is_truncated).then_some(Header { is_truncated, ..header });
        let lines = encode_page(&bytes, header, clock_offset_ms).map_err(|_| {
            let detail = format!("offset is {start_offset}; expected a value of {TRACE_OFFSET_HEADER}");
            Problem::new(StatusCode::BAD_REQUEST, detail)
        })?;
        let content_type = [(header::CONTENT_TYPE, "application/jsonl")];
        Ok((content_type, [(TRACE_OFFSET_HEADER, next_offset)], lines).into_response())
    };
    tokio::task::spawn_blocking(read_page).await.expect("the runtime outlives its requests")
}

fn encode_page(bytes: &[u8], header: Option<Header>, clock_offset_ms: u64) -> std::io::Result<Vec<u8>> {
    let (mut entries, mut lines) = (decode_entries(bytes).peekable(), Vec::new());
    if let Some(header) = header {
        let time_us = entries.peek().and_then(|entry| entry.as_ref().ok()).map_or(0, |entry| entry.time_us);
        let clock =
            header.is_truncated.then_some(Event::Clock { unix_ms: clock_offset_ms + time_us / 1_000 });
        for event in [Event::Header(header)].into_iter().chain(clock) {
            Entry { time_us, clock_error_us: 0, node: Node::Supervisor, event }.encode_json_line(&mut lines);
        }
    }
    for entry in entries {
        entry?.encode_json_line(&mut lines);
    }
    Ok(lines)
}
