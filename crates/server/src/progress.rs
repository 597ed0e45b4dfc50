//! Tells clients how far a node's log reaches, and whether it still grows.
//!
//! A node cannot tell its own isolation from an outage of the network. So it keeps answering reads, and leaves the
//! comparison with other nodes to clients and load balancers.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use wildgate_api::{HEIGHT_HEADER, Problem, STALLED_HEADER, START_HEIGHT_HEADER};

use crate::ChainIndex;

/// Above the interval of an idle network's commits.
const STALLED_COMMIT_AGE: Duration = Duration::from_secs(5);
/// Above an outage of 30 s, during which a load balancer must keep its gateways.
const UNREADY_COMMIT_AGE: Duration = Duration::from_secs(40);

/// Whether a response with `status` is a statement about the node's log, and therefore has the progress headers.
pub fn is_read_result(status: StatusCode) -> bool {
    status.is_success() || matches!(status, StatusCode::NOT_FOUND | StatusCode::GONE)
}

pub(crate) async fn add_progress_headers(
    State(index): State<Arc<ChainIndex>>,
    request: Request,
    next: Next,
) -> Response {
    // The handler reads the log at some height between this one and the one after it.
    let start_height = index.get_committed_height();
    let mut response = next.run(request).await;
    if is_read_result(response.status()) {
        response.headers_mut().insert(START_HEIGHT_HEADER, start_height.0.into());
        response.headers_mut().insert(HEIGHT_HEADER, index.get_committed_height().0.into());
        if index.get_commit_age() > STALLED_COMMIT_AGE {
            response.headers_mut().insert(STALLED_HEADER, HeaderValue::from_static("true"));
        }
    }
    response
}

/// Fails once clients should prefer any other node.
pub(crate) fn check_progress(index: &ChainIndex) -> Result<(), Problem> {
    let commit_age = index.get_commit_age();
    if commit_age <= UNREADY_COMMIT_AGE {
        return Ok(());
    }
    Err(Problem::create_unavailable(format!(
        "the node is not ready: it has seen no commit for {} s, so it is cut off or the network has no quorum",
        commit_age.as_secs()
    )))
}
