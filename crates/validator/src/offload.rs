//! Moves bulk work to temporary threads, where it does not delay this or other validators' votes.

use std::{io, thread};

use wildgate_node::{ThreadPriority, lower_thread_priority};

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

/// Blocks this validator while `work` runs on spare CPU time, so it is for one that cannot vote yet. At
/// the normal priority, several that start together time out honest leaders. See `journal/long-runs.md`.
pub(crate) fn run_at_low_priority<T: Send>(work: impl FnOnce() -> T + Send) -> io::Result<T> {
    let run_work = || {
        lower_thread_priority(ThreadPriority::Background);
        work()
    };
    thread::scope(|scope| {
        let handle = thread::Builder::new().name("catch-up".to_owned()).spawn_scoped(scope, run_work)?;
        Ok(handle.join().expect("a panic ends the process"))
    })
}
