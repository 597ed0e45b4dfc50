//! Parses large bodies off the threads that send receipts, a few at a time.

use tokio::sync::{Semaphore, SemaphorePermit};
use wildgate_types::limits::MAX_REQUEST_BYTES;

/// A larger body needs `run_large_parse`. Each such parse occupies a further thread with its own allocator arena,
/// so ordinary requests of 1,000 records must stay below this.
pub(crate) const MAX_INLINE_PARSE_BYTES: usize = 1 << 20;
/// The bodies that are being parsed or traced, in total. Small records then take over ten times their text, which no
/// other limit counts.
const MAX_PARSED_BODY_BYTES: usize = MAX_REQUEST_BYTES;

/// If the future is dropped, a parse that has not started is skipped, and any other keeps its share until its result is dropped.
pub(crate) async fn run_large_parse<Output: Send + 'static>(
    body_bytes: usize,
    parse_body: impl FnOnce() -> Output + Send + 'static,
) -> (Output, SemaphorePermit<'static>) {
    static BUDGET: Semaphore = Semaphore::const_new(MAX_PARSED_BODY_BYTES);
    let permit = BUDGET.acquire_many(body_bytes.min(MAX_PARSED_BODY_BYTES) as u32).await;
    let permit = permit.expect("the semaphore is never closed");
    let result = tokio::task::spawn_blocking(move || (parse_body(), permit)).await;
    result.expect("the runtime outlives its requests")
}
