//! The threads that serve HTTP connections. Each has a runtime of its own, and a connection stays on one.
//!
//! Work stealing would wake a further thread for nearly every request. See `journal/gateway-per-request.md`.

use std::io;
use std::mem::ManuallyDrop;
use std::thread::Thread;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use wildgate_node::{BLOCKING_THREAD_KEEP_ALIVE, start_blocking_thread};
use wildgate_types::Height;

use crate::wakeup_coalescer::{delay_poll, enable_coalescing, record_poll};

const MAX_THREAD_COUNT: usize = 6;

/// The threads last as long as the process.
pub(crate) fn start_http_threads(
    core_count: usize,
    block_interval: Duration,
) -> io::Result<(Vec<Handle>, Vec<Thread>)> {
    let start_thread = |_| {
        let runtime = Builder::new_current_thread()
            // Receipts and new connections arrive through the global queue, which by default gets one turn in 31.
            .global_queue_interval(8)
            .thread_name("gateway-parse")
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .on_thread_park(delay_poll)
            .on_thread_unpark(record_poll)
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        // If the thread cannot start, dropping the runtime here would panic.
        let runtime = ManuallyDrop::new(runtime);
        let thread = std::thread::Builder::new().name("gateway-http".to_owned()).spawn(move || {
            enable_coalescing(block_interval);
            runtime.block_on(std::future::pending::<()>());
        })?;
        start_blocking_thread(&handle);
        Ok((handle, thread.thread().clone()))
    };
    (0..count_http_threads(core_count)).map(start_thread).collect()
}

/// Ends the `delay_poll` of `threads` at each commit. On the client's thread, it runs after the commit's receipts are sent.
pub(crate) async fn unpark_at_commits(threads: Vec<Thread>, mut commits: watch::Receiver<Height>) {
    while commits.changed().await.is_ok() {
        threads.iter().for_each(Thread::unpark);
    }
}

fn count_http_threads(core_count: usize) -> usize {
    (core_count / 2).max((core_count - 1).min(3)).clamp(1, MAX_THREAD_COUNT)
}
