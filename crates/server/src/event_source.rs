//! Keeps a browser's `EventSource` alive. It reconnects after a stream ends, but never after an error status.

use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};

const EVENT_STREAM_TYPE: &str = "text/event-stream";
pub(crate) const EVENT_STREAM_HEADERS: [(HeaderName, &str); 2] =
    [(header::CONTENT_TYPE, EVENT_STREAM_TYPE), (header::CACHE_CONTROL, "no-cache")];

pub(crate) fn is_event_source(headers: &HeaderMap) -> bool {
    let accept = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
    accept.is_some_and(|value| value.trim().eq_ignore_ascii_case(EVENT_STREAM_TYPE))
}

/// Replaces a 503 with a stream that has no event and asks for a reconnection.
pub(crate) fn convert_unavailable(response: Response) -> Response {
    if response.status() != StatusCode::SERVICE_UNAVAILABLE {
        return response;
    }
    let is_immediate = response.headers().get(header::RETRY_AFTER).is_some_and(|value| value == "0");
    let retry_ms = if is_immediate { 100 } else { 1_000 };
    let body = format!(": the node is unavailable; GET /readyz names the cause\nretry: {retry_ms}\n\n");
    (EVENT_STREAM_HEADERS, body).into_response()
}
