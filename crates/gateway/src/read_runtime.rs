//! The threads that read the log for clients. They have the priority of a validator.
//!
//! A reader that catches up keeps a core busy with decompression. At the gateway's own priority it would
//! take that core from the validators, and time out honest leaders.

use std::io;

use tokio::runtime::Builder;
use wildgate_node::{
    BLOCKING_THREAD_KEEP_ALIVE, ThreadPriority, lower_thread_priority, start_blocking_thread,
};
use wildgate_server::ReadLimits;

pub(crate) const MAX_RESPONSE_BYTES: usize = 192 << 20;
/// About two seconds of the log at 20,000 records/s.
const MAX_CACHED_BYTES: usize = 12 << 20;
const MAX_THREAD_COUNT: usize = 8;
/// A read that waits for one block's shards must not block all other fetches meanwhile.
const MIN_CONCURRENCY: usize = 2;

/// The runtime lasts as long as the process.
pub(crate) fn start_read_runtime(core_count: usize) -> io::Result<ReadLimits> {
    let thread_count = core_count.min(MAX_THREAD_COUNT);
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(thread_count)
        .thread_name("gateway-reads")
        .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
        .on_thread_start(|| lower_thread_priority(ThreadPriority::Read))
        .enable_all();
    // A build that fails drops its runtime, which panics on a thread of another runtime.
    let thread = std::thread::Builder::new().spawn(move || builder.build())?;
    let runtime = thread.join().expect("a panic ends the process")?;
    start_blocking_thread(runtime.handle());
    Ok(ReadLimits {
        runtime: Box::leak(Box::new(runtime)).handle().clone(),
        concurrency: MIN_CONCURRENCY.max(thread_count / 2),
        max_response_bytes: MAX_RESPONSE_BYTES,
        max_cached_bytes: MAX_CACHED_BYTES,
    })
}
