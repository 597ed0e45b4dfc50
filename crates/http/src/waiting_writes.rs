//! Reports the writes that wait behind another request of their connection, since their client may retry them elsewhere.

use std::borrow::Cow;

use axum::body::{Body, Bytes};
use axum::http::{Request, header};
use axum::response::Response;
use futures::FutureExt;

use crate::arrival::InputTimes;
use crate::plain_request::{build_request, is_write, read_body_length};

/// hyper's limit.
const MAX_HEADER_COUNT: usize = 100;

/// The extension of a copy of a pipelined write before its turn. Its handler is polled once, and must not apply it.
#[derive(Clone, Copy)]
pub struct WaitingRequest;

/// A chunk's extensions, and the trailers. Parsers disagree on their syntax.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ChunkMetadata {
    Skipped,
    Refused,
}

/// Returns the content of the chunked body at the start of `input`, and the bytes after its trailers.
pub(crate) fn decode_chunks(mut input: &[u8], metadata: ChunkMetadata) -> Option<(Vec<u8>, &[u8])> {
    let mut body = Vec::new();
    loop {
        let httparse::Status::Complete((line_bytes, chunk_bytes)) = httparse::parse_chunk_size(input).ok()?
        else {
            return None;
        };
        let size_text = input.split_off(..line_bytes)?.strip_suffix(b"\r\n")?;
        let is_bare_size = !size_text.is_empty() && size_text.iter().all(u8::is_ascii_hexdigit);
        (is_bare_size || metadata == ChunkMetadata::Skipped).then_some(())?;
        if chunk_bytes == 0 {
            break;
        }
        let (chunk, remainder) = input.split_at_checked(chunk_bytes.try_into().ok()?)?;
        body.extend_from_slice(chunk);
        input = remainder.strip_prefix(b"\r\n")?;
    }
    if metadata == ChunkMetadata::Refused {
        return Some((body, input.strip_prefix(b"\r\n")?));
    }
    match httparse::parse_headers(input, &mut [httparse::EMPTY_HEADER; MAX_HEADER_COUNT]).ok()? {
        httparse::Status::Complete((trailer_bytes, _)) => Some((body, &input[trailer_bytes..])),
        httparse::Status::Partial => None,
    }
}

/// Splits the `input` that follows `head` after its body. `None` if that is incomplete or invalid.
fn split_body<'a>(head: &httparse::Request<'_, '_>, input: &'a [u8]) -> Option<(Cow<'a, [u8]>, &'a [u8])> {
    let is_chunked = |field: &httparse::Header| {
        field.name.eq_ignore_ascii_case(header::TRANSFER_ENCODING.as_str())
            && field.value.eq_ignore_ascii_case(b"chunked")
    };
    match head.headers.iter().any(is_chunked) {
        true => {
            decode_chunks(input, ChunkMetadata::Skipped).map(|(body, remainder)| (body.into(), remainder))
        }
        false => {
            input.split_at_checked(read_body_length(head)?).map(|(body, remainder)| (body.into(), remainder))
        }
    }
}

/// Removes the requests up to the first `POST` to `path` from `input`. It stops at an incomplete or invalid one.
fn take_next_write(input: &mut &[u8], path: &str) -> Option<Request<Body>> {
    while !input.is_empty() {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut head = httparse::Request::new(&mut headers);
        let httparse::Status::Complete(head_bytes) = head.parse(input).ok()? else { break };
        let (body, remainder) = split_body(&head, &input[head_bytes..])?;
        *input = remainder;
        if is_write(&head, path) {
            return build_request(&head, body.into_owned().into(), Bytes::copy_from_slice);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunked_body_is_decoded_only_if_it_is_complete_and_valid() {
        fn decode_chunks(input: &[u8]) -> Option<(Vec<u8>, &[u8])> {
            super::decode_chunks(input, ChunkMetadata::Skipped)
        }
        for input in ["2\r\nab\r\n1\r\nc\r\n0\r\n\r\n", "3;name=value\r\nabc\r\n0\r\nTrailer: 1\r\n\r\n"] {
            assert_eq!(decode_chunks(format!("{input}GET").as_bytes()), Some((b"abc".to_vec(), &b"GET"[..])));
            assert!((0..input.len()).all(|length| decode_chunks(&input.as_bytes()[..length]).is_none()));
        }
        for input in
            ["ffffffffffffffff\r\na", "1\r\nab\r\n0\r\n\r\n", "x\r\n\r\n", "0\r\nGET / HTTP/1.1\r\n\r\n"]
        {
            assert_eq!(decode_chunks(input.as_bytes()), None, "input={input:?}");
        }
    }
}
