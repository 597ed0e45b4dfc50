//! Moves bulk work off the main thread.

/// Codes or decodes `payload_bytes` without delaying a handshake or a report by more than about a millisecond.
/// Only a large payload goes to another thread, whose stack would otherwise stay resident.
pub(crate) async fn run_computation<T: Send + 'static>(
    payload_bytes: usize,
    compute: impl FnOnce() -> T + Send + 'static,
) -> T {
    const MAX_INLINE_PAYLOAD_BYTES: usize = 128 << 10;
    if payload_bytes > MAX_INLINE_PAYLOAD_BYTES {
        return tokio::task::spawn_blocking(compute).await.expect("the computation does not panic");
    }
    tokio::task::yield_now().await;
    compute()
}
