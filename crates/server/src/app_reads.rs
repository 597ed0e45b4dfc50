//! Records the app's first use of the beacon, and its reads from nodes that can lie.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{Method, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use parking_lot::Mutex;
use wildgate_node::{AppEvent, AppRecorder, INTERNAL_USER_AGENT};
use wildgate_types::Peer;

/// The distinct reads that one node records.
const MAX_TARGET_COUNT: usize = 256;
const MAX_TARGET_BYTES: usize = 256;
const LOG_PATH_PREFIXES: [&str; 4] = ["/v1/records", "/v1/heights", "/v1/draws", "/v1/proofs/"];

struct ReadObserver {
    recorder: AppRecorder,
    is_verifying: bool,
    targets: Mutex<BTreeSet<String>>,
}

/// `node` serves `router`.
pub fn observe_app_reads(router: Router, node: Peer, recorder: AppRecorder) -> Router {
    let observer =
        ReadObserver { recorder, is_verifying: matches!(node, Peer::Producer(_)), targets: Mutex::default() };
    router.layer(from_fn_with_state(Arc::new(observer), observe_read))
}

async fn observe_read(State(observer): State<Arc<ReadObserver>>, request: Request, next: Next) -> Response {
    let user_agent = request.headers().get(header::USER_AGENT).map_or(&[][..], |value| value.as_bytes());
    if request.method() != Method::GET || user_agent.starts_with(INTERNAL_USER_AGENT.as_bytes()) {
        return next.run(request).await;
    }
    let path = request.uri().path();
    let is_round = path.contains("/public/");
    if is_round || path == "/v1/heights" || path.ends_with("/health") {
        observer.recorder.record_beacon_use();
    }
    let is_content = is_round || LOG_PATH_PREFIXES.iter().any(|prefix| path.starts_with(prefix));
    if !is_content || observer.is_verifying || !observer.recorder.is_recording() {
        return next.run(request).await;
    }
    let mut target = request.uri().to_string();
    target.truncate(target.floor_char_boundary(MAX_TARGET_BYTES));
    let response = next.run(request).await;
    let mut targets = observer.targets.lock();
    if response.status().is_success() && targets.len() < MAX_TARGET_COUNT && targets.insert(target.clone()) {
        observer.recorder.record_event(AppEvent::DirectRead { target });
    }
    response
}
