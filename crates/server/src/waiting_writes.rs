//! Reports the writes that wait behind another request of their connection, since their client may retry them elsewhere.

use axum::body::{Body, Bytes};
use axum::http::Request;
use axum::response::Response;
use futures::FutureExt;

use crate::arrival::InputTimes;
use crate::plain_request::{build_request, is_write, read_body_length};

/// hyper's limit.
const MAX_HEADER_COUNT: usize = 100;

/// The extension of a copy of a pipelined write that has just arrived. Its handler is polled once, and must not apply it.
#[derive(Clone, Copy)]
pub struct WaitingRequest;

/// The extension of a pipelined write whose connection has ended before its turn. Its handler must not apply it.
#[derive(Clone, Copy)]
pub struct UnservedRequest;

/// Removes the requests up to the first `POST` to `path` from `input`. It stops at an incomplete or chunked one.
fn take_next_write(input: &mut &[u8], path: &str) -> Option<Request<Body>> {
    while !input.is_empty() {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut head = httparse::Request::new(&mut headers);
        let httparse::Status::Complete(head_bytes) = head.parse(input).ok()? else { break };
        let (body, remainder) = input[head_bytes..].split_at_checked(read_body_length(&head)?)?;
        *input = remainder;
        if is_write(&head, path) {
            return build_request(&head, Bytes::copy_from_slice(body), Bytes::copy_from_slice);
        }
    }
    None
}

/// Passes each new write in `input`, the connection's unconsumed bytes, to `answer` as a `WaitingRequest`.
pub(crate) fn report_waiting_writes<Answer: Future<Output = Response>>(
    input: &[u8],
    times: &mut InputTimes,
    path: &str,
    answer: &impl Fn(Request<Body>) -> Answer,
) {
    let mut input = times.skip_reported_input(input);
    let unreported_count = input.len();
    while let Some(mut request) = take_next_write(&mut input, path) {
        request.extensions_mut().insert(WaitingRequest);
        times.run_with_arrival(input.len(), || answer(request).now_or_never());
    }
    // If hyper has the start of a request, `input` starts within it.
    if input.len() < unreported_count {
        times.mark_input_reported(input.len());
    }
}

/// Passes each write in `input`, the unconsumed bytes of an ended connection, to `answer` as an `UnservedRequest`.
pub(crate) async fn report_unserved_writes<Answer: Future<Output = Response>>(
    mut input: &[u8],
    times: &mut InputTimes,
    path: &str,
    answer: &impl Fn(Request<Body>) -> Answer,
) {
    while let Some(mut request) = take_next_write(&mut input, path) {
        times.consume_input(input.len());
        request.extensions_mut().insert(UnservedRequest);
        answer(request).await;
    }
}
