//! Serves pages of records and draws on threads with the priority of a validator.
//!
//! A reader that catches up keeps a core busy with decompression. At the gateway's own priority it would
//! take that core from the validators, and time out honest leaders.

use std::io;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::FutureExt;
use tokio::runtime::{Builder, Handle, Runtime};
use wildgate_node::VALIDATOR_NICE_INCREMENT;

const PAGE_PATHS: [&str; 2] = [crate::RECORDS_PATH, "/v1/draws"];

pub(crate) fn build_page_runtime(thread_count: usize) -> io::Result<Runtime> {
    // On Linux the nice value is per thread, and a thread inherits that of the one that starts it.
    let nice_value = rustix::process::getpriority_process(None)? + VALIDATOR_NICE_INCREMENT;
    Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("gateway-pages")
        .on_thread_start(move || _ = rustix::process::setpriority_process(None, nice_value))
        .enable_all()
        .build()
}

pub(crate) async fn offload_page(State(runtime): State<Handle>, request: Request, next: Next) -> Response {
    if !PAGE_PATHS.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    // Dropping `response` cancels the task.
    let (task, response) = next.run(request).remote_handle();
    runtime.spawn(task);
    response.await
}
