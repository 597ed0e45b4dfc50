//! The answers of a node that has no chain yet.

use std::io;
use std::net::TcpListener;
use std::time::Duration;

use axum::Router;
use axum::http::header;
use wildgate_http::serve_http;
use wildgate_node::HttpAccess;

use crate::Readiness;

/// A join usually ends sooner, and the requests that have waited for it then get the node's own answers.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(1);

/// Answers 503 until `join` ends, which it never does in a partition.
pub async fn refuse_requests_during<T>(
    join: impl Future<Output = T>,
    listener: &TcpListener,
    access: &HttpAccess,
) -> io::Result<T> {
    let refuse_request = async || {
        let readiness = Readiness::CatchingUp("fetching a checkpoint from the validators".to_owned());
        ([(header::CONNECTION, "close")], readiness.check_ready())
    };
    let refuse_requests = async {
        tokio::time::sleep(MAX_QUEUE_TIME).await;
        serve_http(listener.try_clone()?, Router::new().fallback(refuse_request), access).await
    };
    tokio::select! {
        output = join => Ok(output),
        Err(error) = refuse_requests => Err(error),
    }
}
