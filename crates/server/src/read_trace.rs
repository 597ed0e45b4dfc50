//! Records the app's reads in the trace.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::Router;
use axum::body::{HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use wildgate_api::{DrawStatus, Problem};
use wildgate_http::{HalfClose, Truncation, check_delivery, measure_arrival};
use wildgate_node::AppRecorder;
use wildgate_trace::{Delivery, is_app_request};

use crate::request_trace::{TracedRequest, describe_request};
use crate::stream_trace::trace_stream;

const API_PREFIXES: [&str; 5] = ["/v1/records", "/v1/heights", "/v1/draws", "/v1/proofs/", "/v1/status"];
/// Parsing a page of ready draws would hold up the thread's receipts for milliseconds.
const PENDING_STATUS: &[u8] = b"pending";

/// An extension of a response, which has the entries at these positions that pass the request's filter.
#[derive(Clone)]
pub enum ReadCursor {
    Page(Range<u64>),
    /// The stream advances `position`.
    Stream {
        start: u64,
        position: Arc<AtomicU64>,
    },
}

#[derive(Deserialize)]
struct ServedDraw {
    position: u64,
    status: DrawStatus,
}

#[derive(Deserialize)]
struct ServedDraws {
    draws: Vec<ServedDraw>,
}

#[derive(Deserialize)]
struct ServedRound {
    round: u64,
}

pub fn trace_app_reads(router: Router, recorder: AppRecorder) -> Router {
    router.layer(from_fn_with_state(recorder, trace_read))
}

async fn trace_read(State(recorder): State<AppRecorder>, request: Request, next: Next) -> Response {
    if request.method() != Method::GET || !is_app_request(request.headers()) {
        return next.run(request).await;
    }
    let path = request.uri().path();
    let is_round = path.contains("/public/");
    if is_round || path == "/v1/heights" || path.ends_with("/health") {
        recorder.record_beacon_use();
    }
    if !is_round && !API_PREFIXES.iter().any(|prefix| path.starts_with(prefix)) {
        return next.run(request).await;
    }
    // A copy, because the URI would pin the connection's read buffer while the handler waits.
    let path = wildgate_trace::SmolStr::new(path);
    let description = describe_request(request.uri(), request.headers());
    let mut traced = TracedRequest::start_request(description, measure_arrival(false));
    let mut response = traced.wait_for(pin!(next.run(request))).await;
    let status = response.status();
    let mut content = wildgate_trace::Response::default();
    if status.is_success() {
        content = describe_content(&path, &mut response).await;
    }
    let is_unknown = check_delivery().await.is_some_and(HalfClose::may_be_timeout);
    traced.edit_response(|entry| {
        *entry = wildgate_trace::Response { request: entry.request, status: Some(status.as_u16()), ..content }
    });
    if let Some(problem) = response.extensions().get::<Problem>() {
        traced.add_problem(problem);
    }
    if let Some(Truncation { fault_id, .. }) = response.extensions().get() {
        traced.set_lost(*fault_id);
    }
    if let Some(ReadCursor::Stream { start, position }) = response.extensions_mut().remove() {
        return response.map(|body| trace_stream(body, traced, start, position));
    }
    traced.end_request(if is_unknown { Delivery::Unknown } else { Delivery::Sent });
    response
}

/// Sets only the fields that say what the successful `response` to a read of `path` holds.
async fn describe_content(path: &str, response: &mut Response) -> wildgate_trace::Response {
    let mut content = wildgate_trace::Response::default();
    let parse_position = |prefix| path.strip_prefix(prefix)?.parse::<u64>().ok();
    let position = parse_position("/v1/draws/").or(parse_position("/v1/proofs/"));
    content.positions = match response.extensions().get() {
        Some(ReadCursor::Page(positions)) => Some(positions.clone()),
        _ => position.map(|position| position..position.saturating_add(1)),
    };
    let mut draws = Vec::new();
    if path == "/v1/draws" {
        draws.extend(
            parse_body(response, PENDING_STATUS).await.into_iter().flat_map(|page: ServedDraws| page.draws),
        );
    } else if path.starts_with("/v1/draws/") {
        draws.extend(parse_body::<ServedDraw>(response, PENDING_STATUS).await);
    } else if let Some((_, round)) = path.split_once("/public/") {
        content.round = match round.parse() {
            Ok(round @ 1..) => Some(round),
            _ => parse_body(response, b"round").await.map(|served: ServedRound| served.round),
        };
    }
    let pending_draws = draws.iter().filter(|draw| draw.status == DrawStatus::Pending);
    content.pending_positions = pending_draws.map(|draw| draw.position).collect();
    content
}

/// `None` for the body of a trusted validator, which is forwarded as it arrives, and for one without `required_text`.
async fn parse_body<Body: DeserializeOwned>(response: &mut Response, required_text: &[u8]) -> Option<Body> {
    response.body().size_hint().exact()?;
    let bytes = to_bytes(std::mem::take(response.body_mut()), usize::MAX).await.ok()?;
    *response.body_mut() = bytes.clone().into();
    memchr::memmem::find(&bytes, required_text)?;
    serde_json::from_slice(&bytes).ok()
}
