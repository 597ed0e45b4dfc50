//! Responses whose connection is closed before the end of their body.

use std::io::ErrorKind;

use axum::body::{Body, HttpBody};
use axum::http::header;
use axum::response::Response;
use futures::{StreamExt, TryFutureExt, stream};
use wildgate_trace::FaultId;

/// Marks a response whose last bytes are not sent. Its `Content-Length` stays that of the whole body.
#[derive(Clone, Copy)]
pub struct Truncation {
    pub fault_id: FaultId,
    pub missing_bytes: usize,
}

/// Sends only `fraction` of the body, which must not be a stream. `fraction` is below 1.
pub fn truncate_response(mut response: Response, fault_id: FaultId, fraction: f64) -> Response {
    let length = response.body().size_hint().lower() as usize;
    response
        .extensions_mut()
        .insert(Truncation { fault_id, missing_bytes: length - (length as f64 * fraction) as usize });
    response
}

/// For hyper, which closes the connection when a body fails, and discards the bytes that it has not flushed.
pub(crate) fn apply_truncation(
    mut response: Response,
    flush: impl Future<Output = ()> + Send + 'static,
) -> Response {
    let Some(&Truncation { missing_bytes, .. }) = response.extensions().get() else { return response };
    let length = response.body().size_hint().lower() as usize;
    response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    response.map(|body| {
        let prefix =
            axum::body::to_bytes(body, length).map_ok(move |bytes| bytes.slice(..length - missing_bytes));
        let failure = async {
            flush.await;
            Err(axum::Error::new(std::io::Error::from(ErrorKind::ConnectionAborted)))
        };
        Body::from_stream(stream::once(prefix).chain(stream::once(failure)))
    })
}
