//! Records one request of the app in the trace, with exactly one response.

use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::time::Instant;

use axum::http::{HeaderMap, Uri};
use wildgate_api::{Problem, ProblemCode, Receipt};
use wildgate_http::{HalfClose, get_connection_index, get_half_close};
use wildgate_node::tracer::{record_event, record_request};
use wildgate_trace::{Delivery, Event, FaultId, Request, RequestId, Response, SmolStr, is_sdk_request};

/// It holds a filter with the longest key, percent-encoded.
const MAX_TARGET_BYTES: usize = 4 << 10;
const MAX_HEADER_BYTES: usize = 256;

fn truncate_text(text: &str, max_bytes: usize) -> SmolStr {
    text[..text.floor_char_boundary(max_bytes)].into()
}

/// Call it in the request's handler. An invalid optional header counts as absent, since it never changes a response.
pub fn describe_request(uri: &Uri, headers: &HeaderMap) -> Request {
    let mut request = Request {
        connection: get_connection_index().unwrap_or_default() as u64,
        target: truncate_text(uri.path_and_query().map_or("", |target| target.as_str()), MAX_TARGET_BYTES),
        is_from_sdk: is_sdk_request(headers),
        ..Request::default()
    };
    // One pass is faster than a lookup of each name, which hashes it.
    for (name, value) in headers {
        let read_text = || Some(truncate_text(&String::from_utf8_lossy(value.as_bytes()), MAX_HEADER_BYTES));
        match name.as_str() {
            "wildgate-operation" if !value.is_empty() => request.operation = read_text(),
            "wildgate-client" if !value.is_empty() => request.client = read_text(),
            "last-event-id" => request.last_event_id = value.to_str().ok().and_then(|id| id.parse().ok()),
            _ => {}
        }
    }
    request
}

pub fn convert_receipt(receipt: Receipt, is_replay: bool) -> wildgate_trace::Receipt {
    wildgate_trace::Receipt { first_position: receipt.first_position.0, height: receipt.height.0, is_replay }
}

/// Dropping it before `end_request` means that the client has disconnected.
pub struct TracedRequest {
    pub id: RequestId,
    /// `None` once it is recorded.
    response: Option<Response>,
}

impl TracedRequest {
    pub fn start_request(request: Request, arrival: RangeInclusive<Instant>) -> Self {
        let id = record_request(request, arrival);
        Self { id, response: Some(Response { request: id, ..Response::default() }) }
    }

    pub fn is_ended(&self) -> bool {
        self.response.is_none()
    }

    /// It has no effect after the request's end.
    pub fn edit_response(&mut self, edit: impl FnOnce(&mut Response)) {
        self.response.as_mut().map(edit);
    }

    pub fn add_problem(&mut self, problem: &Problem) {
        self.edit_response(|response| {
            response.code = problem.code.map(|code| match code {
                ProblemCode::RoundDue => "round_due".into(),
                ProblemCode::RetryWindowExpired => "retry_window_expired".into(),
                ProblemCode::IdempotencyKeyReused => "idempotency_key_reused".into(),
            });
            response.status = Some(problem.status);
            response.retry_after_s = problem.get_retry_after_s();
            response.fault = problem.fault_id.or(response.fault);
            response.receipt =
                problem.receipt.map(|receipt| convert_receipt(receipt, true)).or(response.receipt);
        });
    }

    /// The client gets no complete response, whatever `end_request` is told.
    pub fn set_lost(&mut self, fault_id: FaultId) {
        self.edit_response(|response| (response.fault, response.delivery) = (Some(fault_id), Delivery::Lost));
    }

    /// Call it before the response's bytes are sent.
    pub fn end_request(&mut self, delivery: Delivery) {
        if let Some(response) = self.response.take() {
            let delivery = if response.delivery == Delivery::Lost { Delivery::Lost } else { delivery };
            record_event(Event::Response(Response { delivery, ..response }));
        }
    }

    /// Awaits `future`. The request ends meanwhile at a FIN that may be a timeout behind a proxy, since the app's
    /// next request may follow from it.
    pub fn wait_for<Output>(
        &mut self,
        mut future: Pin<&mut impl Future<Output = Output>>,
    ) -> impl Future<Output = Output> {
        poll_fn(move |context| {
            let result = future.as_mut().poll(context);
            if result.is_pending() && get_half_close().is_some_and(HalfClose::may_be_timeout) {
                self.end_request(Delivery::Unknown);
            }
            result
        })
    }
}

impl Drop for TracedRequest {
    fn drop(&mut self) {
        self.end_request(Delivery::Lost);
    }
}
