//! Decodes a `POST`, or a `GET` that apps poll, and encodes its response, without a connection's state.
//!
//! It accepts only a form whose framing is unambiguous. hyper gets every other request, and so reports all errors.

use std::cell::RefCell;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::SystemTime;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Request, Uri, Version, header};
use axum::response::Response;

use crate::connection::MAX_CONNECTION_BUFFER_BYTES;
use crate::upload::{MAX_UPLOAD_BYTES, Upload};
use crate::waiting_writes::{ChunkMetadata, decode_chunks};

/// Thousands of these reads may wait at once, and their responses are usually small.
const POLLED_PATH_PREFIXES: [&str; 2] = ["/v1/draws/", "/v1/status"];
/// A larger response to a read needs hyper's flow control, and its limits on unread responses.
const MAX_SMALL_BODY_BYTES: u64 = 4 << 10;
const MAX_HEADER_COUNT: usize = 32;
/// Holds a receipt with its headers.
const RESPONSE_CAPACITY_BYTES: usize = 256;

thread_local! {
    /// The second since the Unix epoch, and its `date` header.
    static DATE: RefCell<(u64, String)> = const { RefCell::new((0, String::new())) };
}

pub(crate) enum PlainRequest {
    Complete(Box<Request<Body>>),
    /// The rest of its body is still in the socket.
    Large(Box<Request<Body>>, Upload),
    /// A polled read whose version or headers affect its connection. hyper gets these bytes once the response is ready.
    Deferred(Box<Request<Body>>, Bytes),
    /// The headers are complete, and the whole request has `byte_count` bytes.
    Partial {
        byte_count: usize,
    },
    Other,
}

/// Whether a `Connection` header with this value leaves an HTTP/1.1 connection as it is.
pub(crate) fn is_keep_alive(value: &[u8]) -> bool {
    value.eq_ignore_ascii_case(b"keep-alive")
}

/// Removes the first request from `input`, if it is a plain `POST` to `path` that is complete or large, or a polled `GET`.
pub(crate) fn parse_plain_request(input: &mut Vec<u8>, path: &str) -> PlainRequest {
    // The URI, the header values and the body share it. Neither conversion copies.
    let bytes = Bytes::from(std::mem::take(input));
    let (request, byte_count) = decode_request(&bytes, path);
    *input = if byte_count == 0 { bytes.into() } else { bytes[byte_count..].to_vec() };
    request
}

/// Also returns the count of consumed bytes.
fn decode_request(input: &Bytes, path: &str) -> (PlainRequest, usize) {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADER_COUNT];
    let mut head = httparse::Request::new(&mut []);
    let Ok(httparse::Status::Complete(head_bytes)) = head.parse_with_uninit_headers(input, &mut headers)
    else {
        return (PlainRequest::Other, 0);
    };
    if input.len() <= MAX_CONNECTION_BUFFER_BYTES
        && let Some((body, remainder)) = decode_chunked_write(&head, &input[head_bytes..], path)
    {
        return complete_request(&head, input, body.into(), input.len() - remainder.len());
    }
    let byte_count = measure_body(&head, path)
        .filter(|_| head_bytes <= MAX_CONNECTION_BUFFER_BYTES)
        .and_then(|body_bytes| body_bytes.checked_add(head_bytes));
    let Some(byte_count) = byte_count.filter(|&count| count <= MAX_UPLOAD_BYTES) else {
        return (PlainRequest::Other, 0);
    };
    if input.len() < byte_count {
        if byte_count <= MAX_CONNECTION_BUFFER_BYTES {
            return (PlainRequest::Partial { byte_count }, 0);
        }
        let Some(mut request) = build_request(&head, Bytes::new(), |part| input.slice_ref(part)) else {
            return (PlainRequest::Other, 0);
        };
        let upload = Upload::attach_body(&mut request, input.slice(head_bytes..), byte_count - input.len());
        return (PlainRequest::Large(Box::new(request), upload), input.len());
    }
    // A client that pipelines reads may never take their responses.
    if is_polled_read(&head) && input.len() > byte_count {
        return (PlainRequest::Other, 0);
    }
    if !is_simple_exchange(&head) {
        let Some(mut request) = build_request(&head, Bytes::new(), |part| input.slice_ref(part)) else {
            return (PlainRequest::Other, 0);
        };
        if head.version == Some(0) {
            *request.version_mut() = Version::HTTP_10;
        }
        return (PlainRequest::Deferred(Box::new(request), input.clone()), byte_count);
    }
    complete_request(&head, input, input.slice(head_bytes..byte_count), byte_count)
}

fn complete_request(
    head: &httparse::Request<'_, '_>,
    input: &Bytes,
    body: Bytes,
    byte_count: usize,
) -> (PlainRequest, usize) {
    match build_request(head, body, |part| input.slice_ref(part)) {
        Some(request) => (PlainRequest::Complete(Box::new(request)), byte_count),
        None => (PlainRequest::Other, 0),
    }
}

pub(crate) fn is_write(head: &httparse::Request<'_, '_>, path: &str) -> bool {
    let query = head.path.and_then(|target| target.strip_prefix(path));
    head.method == Some("POST") && query.is_some_and(|query| query.is_empty() || query.starts_with('?'))
}

fn is_polled_read(head: &httparse::Request<'_, '_>) -> bool {
    let is_polled = |target: &str| POLLED_PATH_PREFIXES.iter().any(|prefix| target.starts_with(prefix));
    head.method == Some("GET") && head.path.is_some_and(is_polled)
}

/// `None` if the request has a `Transfer-Encoding`, or an invalid or repeated `Content-Length`.
pub(crate) fn read_body_length(head: &httparse::Request<'_, '_>) -> Option<usize> {
    let mut body_bytes = None;
    for httparse::Header { name, value } in head.headers.iter() {
        let is_named = |expected: HeaderName| name.eq_ignore_ascii_case(expected.as_str());
        if is_named(header::CONTENT_LENGTH) {
            if body_bytes.is_some() || !value.iter().all(u8::is_ascii_digit) {
                return None;
            }
            body_bytes = Some(str::from_utf8(value).ok()?.parse().ok()?);
        } else if is_named(header::TRANSFER_ENCODING) {
            return None;
        }
    }
    body_bytes.or(Some(0))
}

fn list_values<'a>(head: &'a httparse::Request<'_, '_>, name: HeaderName) -> impl Iterator<Item = &'a [u8]> {
    head.headers
        .iter()
        .filter(move |field| field.name.eq_ignore_ascii_case(name.as_str()))
        .map(|field| field.value)
}

/// Whether the request is one exchange that leaves its connection as it is.
fn is_simple_exchange(head: &httparse::Request<'_, '_>) -> bool {
    head.version == Some(1)
        && list_values(head, header::EXPECT).chain(list_values(head, header::UPGRADE)).next().is_none()
        && list_values(head, header::CONNECTION).all(is_keep_alive)
}

/// The size of the body, if the request is plain and is not chunked.
fn measure_body(head: &httparse::Request<'_, '_>, path: &str) -> Option<usize> {
    let is_plain = |&body_bytes: &usize| {
        (is_write(head, path)
            && list_values(head, header::CONTENT_LENGTH).next().is_some()
            && is_simple_exchange(head))
            || (body_bytes == 0 && is_polled_read(head))
    };
    read_body_length(head).filter(is_plain)
}

/// The body at the start of `input` and the bytes after it, if the request is a write whose chunks have all arrived, without
/// extensions or trailers.
fn decode_chunked_write<'a>(
    head: &httparse::Request<'_, '_>,
    input: &'a [u8],
    path: &str,
) -> Option<(Vec<u8>, &'a [u8])> {
    let is_plain = list_values(head, header::TRANSFER_ENCODING).eq([b"chunked"])
        && list_values(head, header::CONTENT_LENGTH).next().is_none()
        && is_write(head, path)
        && is_simple_exchange(head);
    is_plain.then(|| decode_chunks(input, ChunkMetadata::Refused))?
}

pub(crate) fn build_request(
    head: &httparse::Request<'_, '_>,
    body: Bytes,
    share_bytes: impl Fn(&[u8]) -> Bytes,
) -> Option<Request<Body>> {
    let mut headers = HeaderMap::with_capacity(head.headers.len());
    for httparse::Header { name, value } in head.headers.iter() {
        let value = HeaderValue::from_maybe_shared(share_bytes(value)).ok()?;
        headers.append(HeaderName::from_bytes(name.as_bytes()).ok()?, value);
    }
    let mut request = Request::new(Body::from(body));
    *request.method_mut() = head.method?.parse().ok()?;
    *request.uri_mut() = Uri::from_maybe_shared(share_bytes(head.path?.as_bytes())).ok()?;
    *request.headers_mut() = headers;
    Some(request)
}

/// Whether `encode_response` gives a read's `response` as hyper would.
pub(crate) fn is_small_response(response: &Response) -> bool {
    response
        .body()
        .size_hint()
        .exact()
        .is_some_and(|byte_count| (1..=MAX_SMALL_BODY_BYTES).contains(&byte_count))
        && !response.headers().contains_key(header::CONNECTION)
}

/// `None` if the body is a stream.
pub(crate) fn encode_response(mut response: Response) -> Option<Vec<u8>> {
    let body = match Pin::new(response.body_mut()).poll_frame(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(Some(frame)) => frame.ok()?.into_data().ok()?,
        _ => Bytes::new(),
    };
    if !response.body().is_end_stream() {
        return None;
    }
    let (status, mut bytes) = (response.status(), Vec::with_capacity(RESPONSE_CAPACITY_BYTES));
    let mut append_parts = |parts: &[&[u8]]| parts.iter().for_each(|part| bytes.extend_from_slice(part));
    let reason = status.canonical_reason().unwrap_or_default();
    append_parts(&[b"HTTP/1.1 ", status.as_str().as_bytes(), b" ", reason.as_bytes(), b"\r\n"]);
    for (name, value) in response.headers().iter().filter(|(name, _)| *name != header::CONTENT_LENGTH) {
        append_parts(&[name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"]);
    }
    append_parts(&[b"content-length: ", itoa::Buffer::new().format(body.len()).as_bytes(), b"\r\n"]);
    DATE.with_borrow_mut(|(second, date)| {
        let now = SystemTime::now();
        let current_second = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        if std::mem::replace(second, current_second) != current_second {
            *date = format!("date: {}\r\n", httpdate::fmt_http_date(now));
        }
        append_parts(&[date.as_bytes(), b"\r\n", &body]);
    });
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// The body and the unconsumed input, if the request is plain.
    fn decode_post(headers: &str, chunks: &str) -> Option<(Bytes, Vec<u8>)> {
        let mut input =
            format!("POST /write HTTP/1.1\r\nTransfer-Encoding: chunked\r\n{headers}\r\n{chunks}")
                .into_bytes();
        let PlainRequest::Complete(request) = parse_plain_request(&mut input, "/write") else { return None };
        Some((axum::body::to_bytes(request.into_body(), usize::MAX).now_or_never()?.ok()?, input))
    }

    #[test]
    fn chunked_write_is_plain_only_if_it_is_complete_and_unambiguous() {
        const CHUNKS: &str = "A\r\n0123456789\r\n1\r\nx\r\n0\r\n\r\n";
        assert_eq!(decode_post("", &format!("{CHUNKS}GET")), Some(("0123456789x".into(), b"GET".into())));
        assert!((0..CHUNKS.len()).all(|length| decode_post("", &CHUNKS[..length]).is_none()));
        for headers in
            ["Content-Length: 1", "Transfer-Encoding: chunked", "Connection: close", "Expect: 100-continue"]
        {
            assert_eq!(decode_post(&format!("{headers}\r\n"), CHUNKS), None, "headers={headers}");
        }
        for chunks in [
            "1;a\r\nx\r\n0\r\n\r\n",
            "0\r\nA: 1\r\n\r\n",
            "+0\r\n\r\n",
            "\r\n\r\n",
            "1\r\nxy\r\n0\r\n\r\n",
            "10000000000000000\r\n\r\n",
        ] {
            assert_eq!(decode_post("", chunks), None, "chunks={chunks:?}");
        }
    }
}
