//! The threads that read the log for clients.
//!
//! A reader that catches up keeps a core busy with decompression. At the gateway's own priority it would take that
//! core from the validators, and time out honest leaders. A reader that follows the log needs a steady share instead,
//! which a lower priority does not get on a busy core. See `journal/read-priorities.md`.

use std::io;

use tokio::runtime::{Builder, Handle};
use wildgate_node::{
    BLOCKING_THREAD_KEEP_ALIVE, ThreadPriority, lower_thread_priority, start_blocking_thread,
};
use wildgate_server::ReadLimits;

pub(crate) const MAX_RESPONSE_BYTES: usize = 192 << 20;
/// About two seconds of the log at 20,000 records/s.
const MAX_CACHED_BYTES: usize = 12 << 20;
const MAX_THREAD_COUNT: usize = 8;
/// Bounds what any number of readers near the end of the log take from the validators.
const CORES_PER_TAIL_THREAD: usize = 4;
/// A read that waits for one block's shards must not block all other fetches meanwhile.
const MIN_CONCURRENCY: usize = 2;

/// The runtimes last as long as the process.
pub(crate) fn start_read_runtimes(core_count: usize) -> io::Result<ReadLimits> {
    let thread_count = core_count.min(MAX_THREAD_COUNT);
    Ok(ReadLimits {
        tail_runtime: start_runtime("gateway-tail", thread_count.div_ceil(CORES_PER_TAIL_THREAD), || {})?,
        backlog_runtime: start_runtime("gateway-reads", thread_count, || {
            lower_thread_priority(ThreadPriority::Read)
        })?,
        yield_backlog_core: std::thread::yield_now,
        concurrency: MIN_CONCURRENCY.max(thread_count / 2),
        max_response_bytes: MAX_RESPONSE_BYTES,
        max_cached_bytes: MAX_CACHED_BYTES,
    })
}

fn start_runtime(name: &str, thread_count: usize, set_priority: fn()) -> io::Result<Handle> {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(thread_count)
        .thread_name(name)
        .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
        .on_thread_start(set_priority)
        .enable_all();
    // A build that fails drops its runtime, which panics on a thread of another runtime.
    let thread = std::thread::Builder::new().spawn(move || builder.build())?;
    let runtime = thread.join().expect("a panic ends the process")?;
    start_blocking_thread(runtime.handle());
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}
