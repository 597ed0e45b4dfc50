//! Bounds the memory of the responses that clients have not read yet.
//!
//! Pages shrink while half of the budget fills up, so stalled clients cost the others only throughput.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::Bytes;
use wildgate_api::Problem;

/// A page, or a chunk of a stream, ends with the entry that reaches its size limit, which is in this range.
const MIN_PAGE_BYTES: usize = 16 << 10;
const MAX_PAGE_BYTES: usize = 2 << 20;
/// A page takes at most this fraction of what is free in the first half of the budget.
const PAGE_SHARE_DIVISOR: usize = 4;

pub(crate) struct ResponseBudget {
    max_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

/// A response body that counts against the budget until the connection has written or dropped it.
struct ChargedBody {
    bytes: Box<[u8]>,
    used_bytes: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for ChargedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for ChargedBody {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.bytes.len(), Ordering::Relaxed);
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

    /// Admits a body of any size unless the budget is used up.
    pub fn charge_body(&self, bytes: Vec<u8>) -> Result<Bytes, Problem> {
        let used_bytes = self.used_bytes.fetch_add(bytes.len(), Ordering::Relaxed);
        let body = ChargedBody { bytes: bytes.into(), used_bytes: self.used_bytes.clone() };
        if used_bytes >= self.max_bytes {
            return Err(Problem::create_unavailable(format!(
                "this node holds {used_bytes} bytes of responses that clients have not read; the limit is {}",
                self.max_bytes
            )));
        }
        Ok(Bytes::from_owner(body))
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
}
