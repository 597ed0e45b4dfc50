//! Bounds the memory of the responses that clients have not read yet.
//!
//! Pages shrink while half of the budget fills up, so stalled clients cost the others only throughput.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::Response;
use futures::StreamExt;
use wildgate_api::Problem;

/// A page, or a chunk of a stream, ends with the entry that reaches its size limit, which is in this range.
const MIN_PAGE_BYTES: usize = 16 << 10;
const MAX_PAGE_BYTES: usize = 2 << 20;
/// A page takes at most this fraction of what is free in the first half of the budget.
const PAGE_SHARE_DIVISOR: usize = 4;
/// A forwarded response has a chunk in each of the buffers between the two sockets. A body that is shorter than
/// those takes up to this multiple of its length, because hyper doubles its read buffer after each full read.
const FORWARDING_BUFFER_COUNT: usize = 3;
/// Above the limit of hyper's read buffer.
const MAX_FORWARDED_CHUNK_BYTES: usize = 512 << 10;

/// Clones share the budget. It is an extension of each page's response.
#[derive(Clone)]
pub struct ResponseBudget {
    max_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

/// The extension of a stream's response, with the budget that its chunks count against.
#[derive(Clone)]
pub struct StreamBudget(pub ResponseBudget);

struct Reservation {
    byte_count: usize,
    used_bytes: Arc<AtomicUsize>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// A response body that counts against the budget until the connection has written or dropped it.
struct ChargedBody {
    bytes: Bytes,
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for ChargedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ResponseBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, used_bytes: Arc::default() }
    }

    /// For each of `page_count` pages that are written at once.
    pub fn get_page_limit(&self, page_count: usize) -> usize {
        let free_bytes = (self.max_bytes / 2).saturating_sub(self.used_bytes.load(Ordering::Relaxed));
        (free_bytes / page_count.max(PAGE_SHARE_DIVISOR)).clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES)
    }

    /// Whether unread responses take so much that pages shrink.
    pub(crate) fn is_under_pressure(&self) -> bool {
        self.get_page_limit(1) < MAX_PAGE_BYTES
    }

    /// Admits any `byte_count` unless the budget is used up.
    fn reserve_bytes(&self, byte_count: usize) -> Result<Arc<Reservation>, Problem> {
        let used_bytes = self.used_bytes.fetch_add(byte_count, Ordering::Relaxed);
        let reservation = Reservation { byte_count, used_bytes: self.used_bytes.clone() };
        if used_bytes >= self.max_bytes {
            return Err(Problem::create_unavailable(format!(
                "this node holds {used_bytes} bytes of responses that clients have not read; the limit is {}",
                self.max_bytes
            )));
        }
        Ok(Arc::new(reservation))
    }

    /// Reserves the buffers that forward chunks of up to `chunk_bytes`.
    fn reserve_buffers(&self, chunk_bytes: usize) -> Result<Arc<Reservation>, Problem> {
        self.reserve_bytes(FORWARDING_BUFFER_COUNT * chunk_bytes)
    }

    /// Fails while the budget is used up.
    pub fn check_capacity(&self) -> Result<(), Problem> {
        self.reserve_bytes(0).map(drop)
    }

    pub fn charge_body(&self, bytes: Vec<u8>) -> Result<Bytes, Problem> {
        let _reservation = self.reserve_bytes(bytes.len())?;
        Ok(Bytes::from_owner(ChargedBody { bytes: bytes.into_boxed_slice().into(), _reservation }))
    }

    /// Charges the buffers of a `response` whose body is still arriving from another node. With a `Content-Length`
    /// that happens once, so that it is never truncated. A stream fails at the first chunk that does not fit.
    pub fn charge_forwarded_response(&self, mut response: Response) -> Result<Response, Problem> {
        let length = response.headers().get(header::CONTENT_LENGTH);
        let length = length.and_then(|value| value.to_str().ok()?.parse::<usize>().ok());
        let chunk_bytes = length.map(|length| length.min(MAX_FORWARDED_CHUNK_BYTES));
        let reservation = chunk_bytes.map(|chunk_bytes| self.reserve_buffers(chunk_bytes)).transpose()?;
        if length.is_none() {
            response.extensions_mut().insert(StreamBudget(self.clone()));
        } else {
            response.extensions_mut().insert(self.clone());
        }
        let budget = self.clone();
        let charge_chunk = move |chunk: Result<Bytes, axum::Error>| {
            let bytes = chunk?;
            let _reservation = match &reservation {
                Some(reservation) => reservation.clone(),
                None => budget.reserve_buffers(bytes.len())?,
            };
            Ok::<_, axum::BoxError>(Bytes::from_owner(ChargedBody { bytes, _reservation }))
        };
        Ok(response.map(|body| Body::from_stream(body.into_data_stream().map(charge_chunk))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_pages_shrink_later_ones_until_they_are_refused() {
        let budget = ResponseBudget::new(32 << 20);
        let charge_page = || budget.charge_body(vec![0; budget.get_page_limit(1)]).ok();
        let pages: Vec<_> = std::iter::from_fn(charge_page).collect();
        assert!(pages.is_sorted_by(|earlier, later| earlier.len() >= later.len()));
        assert_eq!((pages[0].len(), pages[100].len()), (MAX_PAGE_BYTES, MIN_PAGE_BYTES));
        assert!(pages.len() > 1_000);
        assert!(pages.iter().map(Bytes::len).sum::<usize>() < (32 << 20) + MIN_PAGE_BYTES);
        drop(pages);
        assert_eq!(charge_page().unwrap().len(), MAX_PAGE_BYTES);
    }

    #[test]
    fn forwarded_pages_count_with_all_of_their_buffers() {
        for (length, expected_count) in [(64 << 10, 1_024), (512 << 10, 128), (2 << 20, 128)] {
            let budget = ResponseBudget::new(192 << 20);
            let charge_page = || {
                let response = Response::builder().header(header::CONTENT_LENGTH, length).body(Body::empty());
                budget.charge_forwarded_response(response.unwrap()).ok()
            };
            let mut pages: Vec<_> = std::iter::from_fn(charge_page).collect();
            assert_eq!(pages.len(), expected_count, "length {length}");
            assert_eq!(budget.check_capacity().unwrap_err().status, 503);
            pages.pop();
            assert!(budget.check_capacity().is_ok());
        }
    }

    #[tokio::test]
    async fn forwarded_responses_count_until_their_last_chunk_is_dropped() {
        for has_length in [true, false] {
            let budget = ResponseBudget::new(4);
            let mut response = Response::new(Body::from("page"));
            response.headers_mut().extend(has_length.then(|| (header::CONTENT_LENGTH, 4.into())));
            let body = budget.charge_forwarded_response(response).unwrap().into_body();
            let chunk = body.into_data_stream().next().await.unwrap().unwrap();
            assert_eq!(budget.charge_body(vec![0]).unwrap_err().status, 503);
            drop(chunk);
            assert!(budget.charge_body(vec![0]).is_ok());
        }
    }
}
