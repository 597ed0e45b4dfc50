//! Keeps a browser's `EventSource` alive. It reconnects after a stream ends, but never after an error status.

use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};

const EVENT_STREAM_TYPE: &str = "text/event-stream";
/// A browser keeps this delay for its later reconnections too.
const MIN_RETRY_MS: u64 = 100;
/// Without it, nginx holds a stream's events until its buffer is full.
pub const PROXY_BUFFERING_HEADER: HeaderName = HeaderName::from_static("x-accel-buffering");
pub const EVENT_STREAM_HEADERS: [(HeaderName, &str); 3] = [
    (header::CONTENT_TYPE, EVENT_STREAM_TYPE),
    (header::CACHE_CONTROL, "no-cache"),
    (PROXY_BUFFERING_HEADER, "no"),
];

pub(crate) fn is_event_source(headers: &HeaderMap) -> bool {
    let accept = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
    accept.is_some_and(|value| value.trim().eq_ignore_ascii_case(EVENT_STREAM_TYPE))
}

/// Replaces a 503 with a stream that has no event and asks for a reconnection.
pub(crate) fn convert_unavailable(response: Response) -> Response {
    if response.status() != StatusCode::SERVICE_UNAVAILABLE {
        return response;
    }
    let retry_after_s =
        response.headers().get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
    let retry_ms = (retry_after_s.unwrap_or(1_u64).saturating_mul(1_000)).max(MIN_RETRY_MS);
    let body = format!(": the node is unavailable; GET /readyz names the cause\nretry: {retry_ms}\n\n");
    (EVENT_STREAM_HEADERS, body).into_response()
}
