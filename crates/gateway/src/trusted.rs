//! The trusting mode: the gateway acts as a naive client of one validator.
//!
//! Reads and receipts come from that validator unverified, so an app sees whatever it makes up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use memchr::memmem::rfind;
use wildgate_api::{HEIGHT_HEADER, Problem, Receipt, STALLED_HEADER, Status};
use wildgate_http::ResponseBudget;
use wildgate_server::ReadCursor;
use wildgate_trace::is_app_request;
use wildgate_types::{Height, ValidatorIndex};

use crate::read_runtime::MAX_RESPONSE_BYTES;

const FORWARDED_REQUEST_HEADERS: [&str; 4] =
    ["authorization", "content-type", "idempotency-key", "last-event-id"];
/// With `Wildgate-Start-Height`, an SDK would discard the old and false reads that this mode exists to show.
const FORWARDED_RESPONSE_HEADERS: [HeaderName; 7] = [
    header::CACHE_CONTROL,
    header::CONTENT_LENGTH,
    header::CONTENT_TYPE,
    header::RETRY_AFTER,
    wildgate_http::PROXY_BUFFERING_HEADER,
    HeaderName::from_static(HEIGHT_HEADER),
    HeaderName::from_static(STALLED_HEADER),
];
/// A validator that is down keeps its listening socket, so only a timeout ends a request to it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// Above the longest `wait` of a draw and the keep-alive interval of a stream.
const READ_TIMEOUT: Duration = Duration::from_secs(90);
/// The routes whose responses have a `ReadCursor`.
const CURSOR_PATHS: [&str; 3] = ["/v1/records", "/v1/records/stream", "/v1/draws"];
const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An idle connection to the validator keeps its read buffer.
const MAX_IDLE_CONNECTION_COUNT: usize = 32;
/// A client's connection, and the one on which its request is forwarded.
pub(crate) const DESCRIPTORS_PER_CLIENT: usize = 2;

pub(crate) struct TrustedValidator {
    index: ValidatorIndex,
    url: String,
    http: reqwest::Client,
    budget: ResponseBudget,
}

impl TrustedValidator {
    pub fn new(index: ValidatorIndex, http_address: &str) -> reqwest::Result<Self> {
        Ok(Self {
            index,
            url: format!("http://{http_address}"),
            http: crate::build_http_client()
                .read_timeout(READ_TIMEOUT)
                .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
                .build()?,
            budget: ResponseBudget::new(MAX_RESPONSE_BYTES),
        })
    }

    fn build_request(&self, method: Method, path: &str, headers: &HeaderMap) -> reqwest::RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        let headers = FORWARDED_REQUEST_HEADERS.iter().filter_map(|&name| Some((name, headers.get(name)?)));
        headers.fold(request, |request, (name, value)| request.header(name, value))
    }

    /// The validator's receipt, if it claims to have saved `body`. An honest one takes no writes.
    pub async fn offer_write(&self, headers: &HeaderMap, body: Bytes) -> Option<Receipt> {
        let request =
            self.build_request(Method::POST, "/v1/records", headers).body(body).timeout(WRITE_TIMEOUT);
        request.send().await.ok()?.error_for_status().ok()?.json().await.ok()
    }

    /// Lets the validator reach `height`, so that a read after a receipt sees the record.
    pub async fn wait_for_height(&self, height: Height) {
        let poll_status = async {
            while self.read_status().await.is_ok_and(|status| status.committed_height < height) {
                tokio::time::sleep(HEIGHT_POLL_INTERVAL).await;
            }
        };
        // The write is saved either way.
        let _ = tokio::time::timeout(WRITE_TIMEOUT, poll_status).await;
    }

    async fn read_status(&self) -> reqwest::Result<Status> {
        self.http.get(format!("{}/v1/status", self.url)).send().await?.json().await
    }

    async fn forward_read(&self, path: &str, headers: &HeaderMap) -> Result<Response, Problem> {
        let response = self.build_request(Method::GET, path, headers).send().await.map_err(|error| {
            Problem::create_unavailable(format!(
                "the trusted validator {} does not answer: {error}",
                self.index
            ))
        })?;
        let get_header = |name: HeaderName| Some((name.clone(), response.headers().get(name)?.clone()));
        let headers: HeaderMap = FORWARDED_RESPONSE_HEADERS.into_iter().filter_map(get_header).collect();
        Ok((response.status(), headers, Body::from_stream(response.bytes_stream())).into_response())
    }
}

/// Answers reads of the log from the validator. Readiness and metrics remain the gateway's own.
pub(crate) async fn intercept_read(
    State(validator): State<Arc<TrustedValidator>>,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path_and_query().map_or("", |path| path.as_str());
    if request.method() != Method::GET || !(path.starts_with("/v1/") || path.starts_with("/drand/")) {
        return next.run(request).await;
    }
    let response = answer_read(&validator, path.to_owned(), request, next).await;
    response.and_then(|response| validator.budget.charge_forwarded_response(response)).into_response()
}

async fn answer_read(
    validator: &TrustedValidator,
    path: String,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let headers = request.headers().clone();
    let has_cursor = CURSOR_PATHS.contains(&request.uri().path()) && is_app_request(&headers);
    let mut response = validator.forward_read(&path, &headers).await?;
    if !has_cursor || !response.status().is_success() {
        return Ok(response);
    }
    // Otherwise a response that will be refused would keep its buffers while it waits for a page of up to 2 MiB.
    validator.budget.check_capacity()?;
    // The trace needs the positions that the app has read, so the gateway's own answer stands in for the validator's.
    let cursor = next.run(request).await.extensions_mut().remove::<ReadCursor>();
    let position = match &cursor {
        Some(ReadCursor::Stream { position, .. }) => position.clone(),
        _ => Arc::default(),
    };
    if let Some(cursor) = cursor {
        response.extensions_mut().insert(cursor);
    }
    Ok(match response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == "text/event-stream") {
        true => response.map(|body| align_events(body, position)),
        false => response,
    })
}

/// The position after the last of `events`.
pub(crate) fn find_stream_position(events: &[u8]) -> Option<u64> {
    let last_id = events.rsplit(|byte| *byte == b'\n').find_map(|line| line.strip_prefix(b"id: "))?;
    Some(str::from_utf8(last_id).ok()?.parse::<u64>().ok()?.saturating_add(1))
}

/// Sets `position` to the one after the last of `events`, if there is one.
pub(crate) fn store_stream_position(events: &[u8], position: &AtomicU64) {
    if let Some(next_position) = find_stream_position(events) {
        position.store(next_position, Ordering::Relaxed);
    }
}

/// Gives each chunk whole events, as the request faults expect, and sets `position` to the one after the last event.
fn align_events(body: Body, position: Arc<AtomicU64>) -> Body {
    let mut buffer = BytesMut::new();
    Body::from_stream(body.into_data_stream().map_ok(move |chunk| {
        let search_start = buffer.len().saturating_sub(1);
        buffer.extend_from_slice(&chunk);
        let byte_count = rfind(&buffer[search_start..], b"\n\n").map_or(0, |index| search_start + index + 2);
        let events = buffer.split_to(byte_count).freeze();
        store_stream_position(&events, &position);
        events
    }))
}
