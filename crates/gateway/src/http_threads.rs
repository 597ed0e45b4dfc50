//! The threads that serve HTTP connections. Each has a runtime of its own, and a connection stays on one.
//!
//! Work stealing would wake a further thread for nearly every request. See `journal/gateway-per-request.md`.

use std::io;
use std::mem::ManuallyDrop;

use tokio::runtime::{Builder, Handle};
use wildgate_node::{BLOCKING_THREAD_KEEP_ALIVE, start_blocking_thread};

const MAX_THREAD_COUNT: usize = 6;

/// The threads last as long as the process.
pub(crate) fn start_http_threads(core_count: usize) -> io::Result<Vec<Handle>> {
    let start_thread = |_| {
        let runtime = Builder::new_current_thread()
            // Receipts and new connections arrive through the global queue, which by default gets one turn in 31.
            .global_queue_interval(8)
            .thread_name("gateway-parse")
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        // If the thread cannot start, dropping the runtime here would panic.
        let runtime = ManuallyDrop::new(runtime);
        let thread = std::thread::Builder::new().name("gateway-http".to_owned());
        thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        start_blocking_thread(&handle);
        Ok(handle)
    };
    (0..count_http_threads(core_count)).map(start_thread).collect()
}

fn count_http_threads(core_count: usize) -> usize {
    (core_count / 2).max((core_count - 1).min(3)).clamp(1, MAX_THREAD_COUNT)
}
