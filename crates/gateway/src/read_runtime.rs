//! The threads that read the log for clients. They have the priority of a validator.
//!
//! A reader that catches up keeps a core busy with decompression. At the gateway's own priority it would
//! take that core from the validators, and time out honest leaders.

use std::io;

use tokio::runtime::Builder;
use wildgate_node::VALIDATOR_NICE_INCREMENT;
use wildgate_server::ReadLimits;

const MAX_RESPONSE_BYTES: usize = 192 << 20;
/// A read may wait for the validators' shards, so more reads than threads run at once.
const READS_PER_THREAD: usize = 2;

/// The runtime lasts as long as the process.
pub(crate) fn start_read_runtime(thread_count: usize) -> io::Result<ReadLimits> {
    // On Linux the nice value is per thread, and a thread inherits that of the one that starts it.
    let nice_value = rustix::process::getpriority_process(None)? + VALIDATOR_NICE_INCREMENT;
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("gateway-reads")
        .on_thread_start(move || _ = rustix::process::setpriority_process(None, nice_value))
        .enable_all()
        .build()?;
    Ok(ReadLimits {
        runtime: Box::leak(Box::new(runtime)).handle().clone(),
        concurrency: READS_PER_THREAD * thread_count,
        max_response_bytes: MAX_RESPONSE_BYTES,
    })
}
